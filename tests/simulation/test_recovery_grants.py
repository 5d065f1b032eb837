"""A peer publishes a fence only for the very plan that the administrator has granted."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.support.open_bugs import mark_open_bug
from tests.support.simulation.network import Partition
from tests.support.simulation.recovery_harness import (
    LEADER_LOSS_DELAY,
    RecoveryHarness,
    get_keys,
    sort_leader_last,
)
from tests.support.simulation.recovery_operator import (
    create_grant,
    execute_grant,
    execute_plan,
    preview_recovery,
)
from topicring.balancing import placement
from topicring.model.errors import InvalidRequestError, TopicringError, UnavailableError
from topicring.model.recovery import GRANT_LIFETIME


@pytest.fixture
def harness(monkeypatch):
    return RecoveryHarness(0, monkeypatch)


async def lose_majority(harness):
    """Return the only survivor of a ring with one range, and the lost nodes."""
    [nodes] = await harness.start_groups(1)
    survivor, *lost = sort_leader_last(nodes)
    harness.destroy_nodes(lost)
    await asyncio.sleep(LEADER_LOSS_DELAY)
    return survivor, lost


async def check_grant_is_refused(node, grant, error_type, message):
    fences = node.peer.membership.fences.fences
    with pytest.raises(error_type, match=message):
        await execute_grant(node, grant)
    assert node.peer.membership.fences.fences == fences


def test_an_edited_request_is_refused(harness):
    @harness.run_test
    async def run_steps():
        survivor, lost = await lose_majority(harness)
        report = await preview_recovery(survivor)
        assert report.stopped_peers == sorted(node.name for node in lost)
        [takeover] = report.takeovers
        takeover_edits = [
            {"descriptor_count": 201},
            {"last_write_time": takeover.last_write_time + 60},
            {"peer": lost[0].name},
            {"is_new_group": False},
            {"restored_ranges": []},
        ]
        for edit, message in [
            ({"ring_id": "0" * 16}, "is for ring"),
            ({"stopped_peers": report.stopped_peers[1:]}, f"give up {report.stopped_peers[0]}"),
            ({"lost_groups": []}, "does not give up the groups"),
            ({"is_minority": False}, "at most half of the ranges"),
            ({"plan_id": "0" * 16}, "not those of the grant"),
            ({"takeovers": []}, "not those of the grant"),
            *(({"takeovers": [replace(takeover, **x)]}, "not those") for x in takeover_edits),
        ]:
            grant = create_grant(survivor, replace(report, **edit))
            await check_grant_is_refused(survivor, grant, TopicringError, message)
        await execute_plan(survivor, report)
        assert len(get_keys(survivor)) == 200


def test_a_grant_is_spent_by_its_fence_even_if_the_recovery_fails(harness):
    @harness.run_test
    async def run_steps():
        survivor, lost = await lose_majority(harness)
        grant = create_grant(survivor, await preview_recovery(survivor))
        execution = execute_grant(survivor, grant)
        await harness.wait_until(lambda: survivor.peer.membership.fences.fences)
        harness.restore_nodes(lost[:1])
        with pytest.raises(UnavailableError, match="a peer has returned"):
            await execution
        lost[0].decommission()
        await check_grant_is_refused(survivor, grant, UnavailableError, "already used")


@mark_open_bug("10.563: the fence has stopped the survivors, and has spent the grant")
@pytest.mark.parametrize("interruption", ["return", "crash"])
def test_interrupted_recovery_needs_no_second_grant(harness, interruption):
    @harness.run_test
    async def run_steps():
        survivor, lost = await lose_majority(harness)
        grant = create_grant(survivor, await preview_recovery(survivor))
        execution = asyncio.ensure_future(execute_grant(survivor, grant))
        await harness.wait_until(lambda: survivor.peer.membership.fences.fences)
        if interruption == "return":
            harness.restore_nodes(lost[:1])
            await asyncio.gather(execution, return_exceptions=True)
        else:
            await asyncio.sleep(1)  # The fence is stored.
            execution.cancel()
            survivor.kill()
            survivor.start()
        harness.add_nodes(3)
        await asyncio.sleep(120)
        has_resumed = any(node.is_leader for node in harness.exchange.nodes.values())
        if not has_resumed:
            await harness.recover_ranges(survivor)
        await harness.check_nothing_is_lost()
        assert has_resumed, "open bug"


def test_a_grant_expires_after_an_hour(harness):
    @harness.run_test
    async def run_steps():
        survivor, _ = await lose_majority(harness)
        grant = create_grant(survivor, await preview_recovery(survivor))

        def backdate_grant(age):
            request = replace(grant.request, survey_time=grant.request.survey_time - age)
            return replace(grant, request=request, issued_at=grant.issued_at - age)

        expired = backdate_grant(GRANT_LIFETIME + 1)
        await check_grant_is_refused(survivor, expired, InvalidRequestError, "expired")
        await execute_grant(survivor, backdate_grant(GRANT_LIFETIME - 100))


@pytest.mark.parametrize(("error", "message"), [(70.0, "ahead of"), (-70.0, "behind")])
def test_a_recovery_is_refused_if_its_time_is_far_from_the_administrators(harness, error, message):
    @harness.run_test
    async def run_steps():
        survivor, _ = await lose_majority(harness)
        survivor.host.wall_clock_error = error
        await asyncio.sleep(LEADER_LOSS_DELAY)  # The step makes it reopen its replica.
        grant = create_grant(survivor, await preview_recovery(survivor))
        await check_grant_is_refused(survivor, grant, InvalidRequestError, message)


def test_a_grant_is_refused_once_a_peer_that_it_calls_stopped_is_running(harness):
    @harness.run_test
    async def run_steps():
        survivor, lost = await lose_majority(harness)
        grant = create_grant(survivor, await preview_recovery(survivor))
        lost[0].drive.wipe()
        harness.restore_nodes(lost[:1])
        await asyncio.sleep(LEADER_LOSS_DELAY)
        await check_grant_is_refused(survivor, grant, UnavailableError, f"{lost[0].name} stopped")


def test_a_grant_outlasts_writes_joins_and_failures_in_a_live_group(harness):
    @harness.run_test
    async def run_steps():
        nodes, neighbours, others = await harness.start_groups(3)
        harness.destroy_nodes(nodes[2:])
        await asyncio.sleep(LEADER_LOSS_DELAY)
        report = await preview_recovery(neighbours[0])
        assert not report.is_minority
        grant = create_grant(neighbours[0], report)
        sort_leader_last(others)[-1].kill()
        harness.add_nodes(1)
        assert not await harness.client.send_write(harness.create_registration(50))
        await asyncio.sleep(60)
        executed = await execute_grant(neighbours[0], grant)
        assert executed.stopped_peers == sorted(node.name for node in nodes[2:])


@pytest.mark.parametrize("group_count", [1, 2])
def test_the_plan_of_a_cut_off_peer_is_that_of_a_minority(harness, group_count):
    @harness.run_test
    async def run_steps():
        isolated, *others = (n for nodes in await harness.start_groups(group_count) for n in nodes)
        harness.exchange.fabric.add_partition(Partition(frozenset([isolated.name])))
        await harness.wait_until(isolated.peer.may_be_cut_off)
        assert "recover" not in isolated.peer.get_status().unready_reason
        assert not any(node.peer.may_be_cut_off() for node in others)
        report = await preview_recovery(isolated)
        assert report.is_minority
        assert report.stopped_peers == sorted(node.name for node in others)


async def fail_disk(harness, node):
    node.drive.is_failing = True
    await harness.client.send_write(harness.create_registration(20))
    await harness.wait_until(lambda: node.peer.membership.disk_error)


@pytest.mark.parametrize("is_removed", [False, True], ids=["absent", "removed"])
@pytest.mark.parametrize("fault", ["failed disk", "hung start"])
def test_an_unreadable_peer_of_another_group_blocks_no_recovery(
    harness, monkeypatch, fault, is_removed
):
    if is_removed:
        monkeypatch.setattr(placement, "REMOVE_AFTER", placement.ABSENT_AFTER)

    @harness.run_test
    async def run_steps():
        await harness.start_groups(2)
        harness.add_nodes(1)
        await harness.wait_until_stable()
        nodes, neighbours = sorted(harness.get_groups(), key=len)
        bystander, *_, leader = sort_leader_last(neighbours)
        if fault == "failed disk":
            await fail_disk(harness, bystander)
        else:
            bystander.kill()
            bystander.drive.mean_latency = 1e9
            bystander.start()
        await harness.wait_until(
            lambda: all(
                member.peer.name != bystander.name or (member.is_absent and not is_removed)
                for member in leader.replica.log.configuration.members
            )
        )
        harness.destroy_nodes(nodes[2:])
        expected_keys = harness.list_stored_keys()
        await asyncio.sleep(LEADER_LOSS_DELAY)
        report = await preview_recovery(leader)
        assert report.running_peers == ([bystander.name] if is_removed else [])
        await execute_plan(leader, report)
        await harness.wait_until(lambda: all(node.is_ready for node in nodes[:2]))
        assert harness.list_stored_keys() == expected_keys


def test_a_grant_can_give_up_a_running_member_that_cannot_read_its_copy(harness):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        survivor, failed, *lost = sort_leader_last(nodes)
        await fail_disk(harness, failed)
        harness.destroy_nodes(lost)
        with pytest.raises(UnavailableError, match=f"{failed.name}.*--give-up"):
            await harness.recover_ranges(survivor)
        report = await preview_recovery(survivor, given_up_names=[failed.name])
        assert report.running_peers == [failed.name]
        grant = create_grant(survivor, replace(report, running_peers=[]))
        await check_grant_is_refused(survivor, grant, UnavailableError, "cannot read their copies")
        await execute_plan(survivor, report)
        harness.add_nodes(2)
        failed.drive.is_failing = False
        await harness.check_nothing_is_lost()
