"""Stored copies are damaged while their peers run."""

import asyncio

from tests.simulation.script import define_script_test
from tests.simulation.test_disk_faults import cut_power, get_voters, start_nodes


@define_script_test(3, request_rate=3.0)
async def test_damaged_copies_are_rewritten_before_a_restart_needs_them(controller):
    voters = get_voters(controller)
    for node in voters:
        node.drive.corrupt()
    await asyncio.sleep(150)
    assert not any(node.drive.image.is_corrupt for node in voters)
    cut_power(voters)
    start_nodes(voters)
