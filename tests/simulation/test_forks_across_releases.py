"""Two histories of one group meet during a rolling upgrade."""

import asyncio

import pytest

from tests.simulation.recovery_harness import get_keys, sort_leader_last
from tests.simulation.test_disk_faults import cut_power, start_nodes
from tests.simulation.test_election_evidence import resume_nodes
from tests.simulation.test_rival_forks import (
    form_second_group,
    grow_from_cold_backup,
    harness,  # noqa: F401
)
from topicring.model.errors import UnavailableError
from topicring.model.versions import PROTOCOL_VERSION_5
from topicring.raft.core.forks import ForkGuard, RivalForkError

# ruff: noqa: F811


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
        node.version += 2
    await form_second_group(harness, founders, images, others)
    return founders, others, expected_keys


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_second_group_stops_at_contact_with_voters_of_the_previous_release(harness, is_upgraded):
    @harness.run_test
    async def run_steps():
        founders, others, expected_keys = await create_forks(harness, is_upgraded)
        resume_nodes(others)
        await asyncio.sleep(60)
        assert all(get_keys(node) == expected_keys for node in founders if node.is_ready)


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
        founders, others, expected_keys = await create_forks(harness, is_upgraded=True)
        cut_power(founders)  # With new ids, they cannot tell which history they served first.
        start_nodes(founders)
        await harness.wait_until(lambda: all(node.is_ready for node in founders))
        resume_nodes(others)
        await others[0].stop()
        others[0].version += 2
        others[0].start()
        await asyncio.sleep(30)
        run, recovery = founders[0].process.run, founders[0].peer.recovery
        leader, kept = sort_leader_last(others[1:])[-1], others[-1]
        # Of equal logs, the survey then inspects the leader's.
        member_id = kept.replica.identity.member_id
        if leader is not kept:
            await leader.process.run(leader.replica.log.transfer_leadership(member_id))
        await harness.wait_until(lambda: kept.is_leader)
        with pytest.raises(UnavailableError, match="--keep"):
            await run(recovery.preview_recovery())
        report = await run(recovery.preview_recovery([kept.name]))
        await run(recovery.recover_ranges(report.plan_id, [kept.name]))
        await asyncio.sleep(60)
        assert not {node.peer.get_status().unready_reason for node in founders + others} - {None}
        assert all(get_keys(node) == expected_keys for node in founders + others)
