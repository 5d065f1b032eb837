"""Two histories of one group meet during a rolling upgrade."""

import asyncio

import pytest

from tests.support.simulation.disk_steps import cut_power
from tests.support.simulation.fork_steps import (
    form_second_group,
    grow_from_cold_backup,
)
from tests.support.simulation.recovery_harness import get_keys
from tests.support.simulation.recovery_steps import resume_nodes


async def create_forks(harness, is_upgraded):
    """Return the second group, the current voters and the keys of those voters."""
    harness.exchange.older_names = {f"p{index}" for index in range(7)}
    founders, images, others = await grow_from_cold_backup(harness)
    others += harness.add_nodes(2)
    await harness.wait_until_stable()
    for node in founders:
        cut_power([node])
        await asyncio.sleep(20)  # The group replaces this voter.
    expected_keys = get_keys(others[0])
    for node in founders if is_upgraded else ():
        node.version += 1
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
