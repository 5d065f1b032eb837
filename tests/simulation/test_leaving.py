"""A `leave` that shrinks the only group, just after failures that the leader has not detected."""

import asyncio

from tests.simulation.script import define_script_test


@define_script_test(5)
async def test_leave_after_two_undetected_failures_is_refused(controller):
    _, _, leaving, *failed = controller.get_voters(controller.get_group_ids()[0])
    for node in failed:
        node.decommission()
    await asyncio.sleep(0.1)
    await asyncio.wait_for(leaving.leave(), 60)
    assert leaving.is_ready


@define_script_test(5)
async def test_leave_after_an_undetected_failure_removes_the_failed_voter_first(controller):
    leader, _, _, leaving, failed = controller.get_voters(controller.get_group_ids()[0])
    log, failed_id = leader.replica.log, failed.stored_identity.member_id
    failed.decommission()
    await asyncio.sleep(0.1)
    leave = asyncio.create_task(leaving.leave())
    await controller.exchange.wait_until(
        lambda: log.latest_configuration.is_joint, poll_interval=0.0005
    )
    assert failed_id not in log.latest_configuration.get_voter_sets()[0]
    await leave
    assert not leaving.is_running


@define_script_test(6)
async def test_leave_request_interrupts_the_long_wait_of_a_healthy_group(controller):
    leader, leaving, *_ = controller.get_voters(controller.get_group_ids()[0])
    await asyncio.sleep(20)
    log = leader.replica.log
    configuration = log.configuration
    leave = asyncio.create_task(leaving.leave())
    await asyncio.sleep(0.1)
    assert log.configuration != configuration
    await leave
