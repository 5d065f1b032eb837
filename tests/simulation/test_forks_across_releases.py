"""Two histories of one group meet during a rolling upgrade."""

import asyncio

import pytest

from tests.simulation.recovery_harness import get_keys
from tests.simulation.scheduler import SimulationError
from tests.simulation.test_disk_faults import cut_power
from tests.simulation.test_election_evidence import resume_nodes
from tests.simulation.test_rival_forks import (
    form_second_group,
    grow_from_cold_backup,
    harness,  # noqa: F401
)

# ruff: noqa: F811

IGNORES_OLDER_SENDERS = pytest.mark.xfail(
    strict=True,
    raises=SimulationError,
    reason="a group of version 5 drops messages from version 4 before it compares their lineage",
)


@pytest.mark.parametrize("is_upgraded", [False, pytest.param(True, marks=IGNORES_OLDER_SENDERS)])
def test_second_group_stops_at_contact_with_voters_of_the_previous_release(harness, is_upgraded):
    harness.exchange.older_names = {f"p{index}" for index in range(7)}

    @harness.run_test
    async def run_steps():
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
        resume_nodes(others)
        await asyncio.sleep(60)
        assert all(get_keys(node) == expected_keys for node in founders if node.is_ready)
