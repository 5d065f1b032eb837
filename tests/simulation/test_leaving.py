"""A `leave` just after failures: undetected ones, and those of the leaving peer itself."""

import asyncio

import pytest

from tests.support.simulation.script import define_script_test, run_script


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


@pytest.mark.parametrize("group_sizes", [[4], [5], [6, 6]])
@pytest.mark.parametrize("is_power_cut", [False, True])
def test_voter_that_lost_its_disk_leaves_only_once_it_has_no_slot(group_sizes, is_power_cut):
    async def leave_without_copy(controller):
        exchange, group_id = controller.exchange, controller.get_group_ids()[0]
        *others, leaving = controller.get_voters(group_id)
        leaving.kill()
        leaving.drive.wipe()
        for node in others if is_power_cut else ():
            node.host.power_off()
        leaving.start()
        await exchange.wait_until(lambda: leaving.peer, poll_interval=0.001)
        leave = asyncio.create_task(leaving.leave())
        await asyncio.sleep(2)
        for node in others if is_power_cut else ():
            node.host.power_on()
            node.start()
        await asyncio.wait_for(leave, 60)
        assert not leaving.is_running
        slots = exchange.monitor.groups[group_id].configuration.get_slots()
        assert leaving.name not in {member.peer.name for member in slots}

    run_script(leave_without_copy, group_sizes)


@define_script_test(5)
async def test_leave_just_after_a_reboot_shrinks_the_only_group(controller):
    *_, leaving = controller.get_voters(controller.get_group_ids()[0])
    leaving.reboot()
    await controller.exchange.wait_until(lambda: leaving.replica, poll_interval=0.001)
    await asyncio.wait_for(leaving.leave(), 30)
    assert not leaving.is_running


@define_script_test(5)
async def test_leave_of_an_empty_peer_that_cannot_reach_the_ring_is_refused(controller):
    *others, leaving = controller.get_voters(controller.get_group_ids()[0])
    with controller.partition_nodes([leaving], others):
        leaving.kill()
        leaving.drive.wipe()
        leaving.start()
        await controller.exchange.wait_until(lambda: leaving.peer, poll_interval=0.001)
        await asyncio.wait_for(leaving.leave(), 10)
        assert leaving.is_running


@define_script_test(4)
async def test_removed_voter_deletes_no_copy_while_the_group_has_only_two_others(controller):
    leader, _, failed, leaving = controller.get_voters(controller.get_group_ids()[0])
    log, drive = leader.replica.log, leaving.drive
    leave = asyncio.create_task(leaving.leave())
    await controller.exchange.wait_until(
        lambda: log.latest_configuration.is_joint, poll_interval=0.0005
    )
    failed.kill()
    await leave
    assert drive.image.quarantined
    failed.start()


@define_script_test(6, 6)
async def test_empty_peer_whose_promotion_is_not_in_the_record_stays_for_the_election(controller):
    exchange, group_id = controller.exchange, controller.get_group_ids()[0]
    leader, *_, replaced = voters = controller.get_voters(group_id)
    [promoted] = (node for node in exchange.get_group_nodes(group_id) if node not in voters)
    replacement = asyncio.create_task(replaced.leave())
    await exchange.wait_until(
        lambda: any(
            entry.settings and entry.settings.old_voter_ids
            for entry in leader.drive.image.replica.entries
        ),
        poll_interval=0.00005,
    )
    for node in (*voters, promoted):
        node.host.power_off()
    await replacement
    promoted.drive.wipe()
    promoted.host.power_on()
    promoted.start()
    await exchange.wait_until(lambda: promoted.is_ready)
    leave = asyncio.create_task(promoted.leave())
    await asyncio.sleep(30)
    assert promoted.is_running
    for node in voters:
        node.host.power_on()
        node.start()
    # If `replaced` now joins the other group, only a donation can replace `promoted`.
    controller.is_balancer_enabled = True
    await asyncio.wait_for(leave, 60)


@define_script_test(5, 5)
async def test_cancelled_leave_does_not_end_another_one(controller):
    node = controller.get_voters(controller.get_group_ids()[0])[1]

    async def leave_with_timeout():
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(node.peer.leave(), 2.0)

    second_leave = asyncio.create_task(node.leave())
    await node.process.run(leave_with_timeout())
    controller.is_balancer_enabled = True
    await asyncio.wait_for(second_leave, 60)
    assert not node.is_running


@define_script_test(5)
async def test_peer_that_no_range_fits_can_leave(controller):
    node = controller.exchange.create_node()
    node.drive.max_bytes = 1000
    await asyncio.sleep(5.0)  # The leader publishes the range's size.
    node.start()
    await asyncio.sleep(5.0)
    assert node.peer.membership.get_capacity_warning()
    await asyncio.wait_for(node.leave(), 60)
    assert not node.is_running
