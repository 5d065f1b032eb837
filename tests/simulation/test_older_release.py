"""Once all members have upgraded, no peer of the previous release gets the group's state again."""

import asyncio

import pytest

from tests.support.simulation.recovery_harness import LEADER_LOSS_DELAY, sort_leader_last
from topicring.transport.frames import PROTOCOL_VERSION


@pytest.mark.parametrize("way", ["readmission", "same id", "recovery election"])
def test_the_version_of_a_group_never_falls(harness, way):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        old, *others = sort_leader_last(nodes)
        old.kill()
        old.version -= 1
        if way != "same id":
            old.drive.wipe()
        for node in nodes if way == "recovery election" else ():
            node.reboot()
        old.start()
        await asyncio.sleep(30)
        if way == "recovery election":
            await harness.recover_ranges(others[0])
            await asyncio.sleep(30)
        assert {n.replica.log.latest_configuration.version for n in others} == {PROTOCOL_VERSION}
        assert not old.is_ready
        await harness.register_rows(5)

        old.kill()
        old.version += 1
        old.start()
        await harness.check_nothing_is_lost()


async def check_refusal_and_upgrade(harness, old):
    async with asyncio.timeout(10):
        await harness.exchange.wait_until(
            lambda: old.peer and old.peer.membership.get_join_refusal(), poll_interval=0.01
        )
    assert "upgrade topicring" in old.peer.membership.get_join_refusal()
    assert old.drive.image.quarantined

    old.kill()
    old.version += 1
    old.start()
    await harness.check_nothing_is_lost()


@pytest.mark.parametrize("peer_count", [3, 5])
def test_a_downgraded_peer_with_an_old_directory_learns_why_it_is_refused(harness, peer_count):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1, peer_count)
        old, *_ = sort_leader_last(nodes)
        old.reboot()
        old.version -= 1
        old.start()
        await check_refusal_and_upgrade(harness, old)


@pytest.mark.parametrize("peer_count", [3, 5, 7])
def test_a_downgraded_peer_that_keeps_its_member_id_learns_why_it_is_refused(harness, peer_count):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1, peer_count)
        old, *_ = sort_leader_last(nodes)
        member_id = old.replica.identity.member_id
        await old.stop()
        old.version -= 1
        old.start()
        await harness.exchange.wait_until(lambda: old.replica, poll_interval=0.01)
        assert old.replica.identity.member_id == member_id
        await check_refusal_and_upgrade(harness, old)


@pytest.mark.parametrize("group_count", [1, 3])
def test_an_upgraded_ring_refuses_the_writes_of_a_downgraded_peer(harness, group_count):
    @harness.run_test
    async def run_steps():
        nodes, *_ = await harness.start_groups(group_count)
        old, *_ = sort_leader_last(nodes)
        await old.stop()
        old.version -= 1
        old.start()
        await asyncio.sleep(1)
        requests = [harness.create_registration(1) for _ in range(30)]
        results = await asyncio.gather(
            *(harness.client.send_write(request, timeout=1.0, node=old) for request in requests)
        )
        assert not any(results)

        old.kill()
        old.version += 1
        old.start()
        await harness.wait_until_stable()
        assert await harness.client.send_write(harness.create_registration(30), node=old)
        await harness.check_nothing_is_lost()


def test_a_recovery_in_a_mixed_group_lets_the_older_survivors_rejoin(harness):
    harness.exchange.older_names = {"p0"}

    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        harness.destroy_nodes(nodes[2:])
        await harness.recover_ranges(nodes[1])
        harness.add_nodes(1)
        await harness.check_nothing_is_lost()


def test_older_survivors_rejoin_a_group_that_an_upgraded_peer_has_recovered(harness):
    harness.exchange.older_names = {"p0"}

    @harness.run_test
    async def run_steps():
        [[old, upgraded, *lost]] = await harness.start_groups(1)
        old.kill()
        await harness.register_rows(5)
        await asyncio.sleep(LEADER_LOSS_DELAY)
        harness.destroy_nodes(lost)
        await asyncio.sleep(LEADER_LOSS_DELAY)
        old.start()
        [takeover] = await harness.recover_ranges(upgraded)
        assert takeover.peer == upgraded.name
        await asyncio.sleep(30)
        assert old.is_ready
        harness.add_nodes(1)
        await harness.check_nothing_is_lost()

        await old.stop()
        old.version += 1
        old.start()
        await harness.wait_until(
            lambda: upgraded.replica.log.configuration.version == PROTOCOL_VERSION
        )
