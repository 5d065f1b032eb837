"""Two histories of one group meet during a rolling upgrade."""

import asyncio
import contextlib

import pytest

from tests.simulation.recovery_harness import get_keys
from tests.simulation.scheduler import SimulationError
from tests.simulation.test_disk_faults import cut_power, start_nodes
from tests.simulation.test_election_evidence import resume_nodes
from tests.simulation.test_rival_forks import (
    form_second_group,
    grow_from_cold_backup,
    harness,  # noqa: F401
)
from topicring.model.errors import TopicringError
from topicring.model.versions import PROTOCOL_VERSION_5
from topicring.raft.core.forks import ForkGuard, RivalForkError

# ruff: noqa: F811

IGNORES_OLDER_SENDERS = pytest.mark.xfail(
    strict=True,
    raises=SimulationError,
    reason="a group of version 5 drops messages from version 4 before it compares their lineage",
)


async def create_forks(harness, is_upgraded):
    """Return the second group, the current voters and the keys of those voters."""
    harness.exchange.older_names = {f"p{index}" for index in range(7)}
    founders, images, others = await grow_from_cold_backup(harness)
    others += harness.add_nodes(2)
    await harness.wait_until_settled()
    for node in founders:
        cut_power([node])
        await asyncio.sleep(20)  # The group replaces this voter.
    expected_keys = get_keys(others[0])
    for node in founders if is_upgraded else ():
        node.version += 1
    await form_second_group(harness, founders, images, others)
    return founders, others, expected_keys


@pytest.mark.parametrize("is_upgraded", [False, pytest.param(True, marks=IGNORES_OLDER_SENDERS)])
def test_second_group_stops_at_contact_with_voters_of_the_previous_release(harness, is_upgraded):
    @harness.run_test
    async def run_steps():
        founders, others, expected_keys = await create_forks(harness, is_upgraded)
        resume_nodes(others)
        await asyncio.sleep(60)
        assert all(get_keys(node) == expected_keys for node in founders if node.is_ready)


@pytest.mark.xfail(
    strict=True, raises=SimulationError, reason="no recovery reopens the rivals of a live group"
)
def test_closed_rivals_rejoin_a_live_group_of_the_previous_release(harness, monkeypatch):
    accept_lineage = ForkGuard.accept_lineage

    def accept_lineage_by_release(guard, other):
        try:
            return accept_lineage(guard, other)
        except RivalForkError:
            if guard._local.peer.version >= PROTOCOL_VERSION_5:
                raise
            return False  # Release 0.4.0 continues the side with the lower recovery id.

    monkeypatch.setattr(ForkGuard, "accept_lineage", accept_lineage_by_release)

    @harness.run_test
    async def run_steps():
        founders, others, _ = await create_forks(harness, is_upgraded=True)
        cut_power(founders)  # With new ids, they cannot tell which history they served first.
        start_nodes(founders)
        await harness.wait_until(lambda: all(node.is_ready for node in founders))
        resume_nodes(others)
        await others[0].stop()
        others[0].version += 1
        others[0].start()
        await asyncio.sleep(30)
        run, recovery = founders[0].process.run, founders[0].peer.recovery
        with contextlib.suppress(TopicringError):  # The peers may have rejoined without it.
            report = await run(recovery.preview_recovery([others[-1].name]))
            await run(recovery.recover_ranges(report.plan_id, [others[-1].name]))
        await asyncio.sleep(60)
        assert not {node.peer.get_status().unready_reason for node in founders + others} - {None}
