"""`topicring recover` finds every copy on the running peers, and keeps more than one of them."""

import asyncio
import math

import pytest

from tests.support.simulation.recovery_harness import (
    LEADER_LOSS_DELAY,
    get_keys,
    get_replica,
    preview_recovery,
    sort_leader_last,
)
from tests.support.simulation.recovery_steps import split_without_one_member
from topicring.membership.joiner import Joiner
from topicring.model.errors import OutcomeUnknownError, UnavailableError
from topicring.raft.core.errors import StateRollbackError
from topicring.raft.driver.snapshots import SnapshotManager
from topicring.recovery import quarantine


def test_recovery_is_refused_while_the_only_copies_are_on_failed_disks(harness):
    @harness.run_test
    async def run_steps():
        nodes, neighbours = await harness.start_groups(2)
        for node in nodes:
            node.drive.is_failing = True
        await harness.wait_until(lambda: all(node.peer.membership.disk_error for node in nodes))
        with pytest.raises(UnavailableError, match=f"cannot read their copies.*{nodes[0].name}"):
            await harness.recover_ranges(neighbours[0])
        for node in nodes:
            node.drive.is_failing = False
        await harness.check_nothing_is_lost()


def test_a_repeated_recovery_waits_for_the_disk_with_the_best_copy(harness):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        stale, best, *lost = sort_leader_last(nodes)
        stale.kill()
        await harness.register_rows(50)
        await asyncio.sleep(LEADER_LOSS_DELAY)
        harness.destroy_nodes(lost)
        stale.start()
        best.drive.is_failing = True
        with pytest.raises(OutcomeUnknownError):
            await harness.recover_ranges(stale)
        best.drive.is_failing = False
        [takeover] = await harness.recover_ranges(stale)
        assert takeover.peer == best.name
        harness.add_nodes(3)
        await harness.check_nothing_is_lost()


def test_an_older_member_restores_the_keys_that_its_group_gave_away(harness):
    @harness.run_test
    async def run_steps():
        stale, groups = await split_without_one_member(harness, 2)
        for nodes in groups:
            has_survivor = nodes[0].stored_identity.group_id == stale.stored_identity.group_id
            harness.destroy_nodes(nodes[has_survivor:])
        await asyncio.sleep(LEADER_LOSS_DELAY)
        harness.restore_nodes([stale])
        takeovers = await harness.recover_ranges(stale)
        assert not any(takeover.empty_ranges for takeover in takeovers)
        harness.add_nodes(10)
        harness.is_balancing = True
        await harness.check_nothing_is_lost()


@pytest.mark.parametrize("middle_survivor_count", [1, 2, 5], ids=["new", "small", "live"])
def test_one_copy_restores_the_intervals_on_both_sides_of_another_owner(
    harness, middle_survivor_count
):
    @harness.run_test
    async def run_steps():
        stale, (low, middle, high) = await split_without_one_member(harness, 3)
        assert middle[0].stored_identity.group_id != stale.stored_identity.group_id
        if middle_survivor_count < 5:
            harness.destroy_nodes(middle[middle_survivor_count:])
        if middle_survivor_count == 2:
            await harness.recover_ranges(middle[0])
            await harness.wait_until(lambda: all(node.is_ready for node in middle[:2]))
        harness.destroy_nodes(low)
        harness.destroy_nodes(high)
        harness.restore_nodes([stale])
        takeovers = await harness.recover_ranges(stale)
        assert not any(takeover.empty_ranges for takeover in takeovers)
        harness.add_nodes(10)
        harness.is_balancing = True
        await harness.check_nothing_is_lost()


def test_a_group_of_two_takes_over_the_keys_of_a_lost_neighbour(harness):
    @harness.run_test
    async def run_steps():
        nodes, neighbours = await harness.start_groups(2)
        expected_keys = get_keys(nodes[0])
        harness.destroy_nodes(nodes[2:])
        await harness.recover_ranges(nodes[0])
        await harness.wait_until(lambda: all(node.is_ready for node in nodes[:2]))
        harness.destroy_nodes(neighbours)
        [takeover] = await harness.recover_ranges(nodes[0])
        assert not takeover.is_new_group
        await harness.wait_until_stable()
        assert harness.list_stored_keys() == expected_keys


@pytest.mark.parametrize("is_restarted", [False, True])
def test_survivors_restore_the_range_if_its_founder_is_lost_before_they_copy_it(
    harness, monkeypatch, is_restarted
):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        harness.destroy_nodes(nodes[2:])
        with monkeypatch.context() as patch:
            patch.setattr(SnapshotManager, "_needs_download", lambda _: False)
            [takeover] = await harness.recover_ranges(nodes[0])
            survivor, founder = sorted(nodes[:2], key=lambda node: node.name == takeover.peer)
            await harness.wait_until(lambda: survivor.replica)
            harness.destroy_nodes([founder])
        if is_restarted:
            survivor.reboot()
        [takeover] = await harness.recover_ranges(survivor)
        assert takeover.descriptor_count == 200
        harness.add_nodes(2)
        await harness.check_nothing_is_lost()


def limit_disks(nodes):
    """Leave room to copy the range, but not beside a quarantined copy."""
    for node in nodes:
        required_bytes = get_replica(node).machine.estimate_size().required_disk_bytes
        node.drive.capacity_bytes = int(1.375 * required_bytes)


def count_copies(nodes):
    def has_rows(replica):
        return replica is not None and (replica.snapshot.point.index or replica.entries)

    images = (node.drive.image for node in nodes)
    return sum(
        any(map(has_rows, (image.replica, *map(image.load_quarantined, image.quarantined))))
        for image in images
    )


async def reboot_survivors_without_space(harness):
    [[lost, *survivors]] = await harness.start_groups(1)
    await harness.register_rows(2000)
    await harness.wait_until_stable()
    limit_disks(survivors)
    harness.destroy_nodes([lost])
    for node in survivors:
        node.reboot()
    return survivors


def test_survivors_without_space_delete_their_copies_but_always_leave_two(harness):
    @harness.run_test
    async def run_steps():
        survivors = await reboot_survivors_without_space(harness)
        await harness.recover_ranges(survivors[0])

        def have_all_rejoined():
            assert count_copies(survivors) >= 2
            return all(node.is_ready for node in survivors)

        await harness.wait_until(have_all_rejoined, 0.002)
        for node in survivors:
            node.drive.capacity_bytes = math.inf
        await harness.check_nothing_is_lost()


def test_survivors_stay_in_their_new_group_while_they_free_space(harness, monkeypatch):
    async def choose_any_group(joiner, preferred, avoided_ids):
        """The first record of a recovered group understates its size."""
        return preferred or joiner._range_map.get_records()[0]

    @harness.run_test
    async def run_steps():
        survivors = await reboot_survivors_without_space(harness)
        monkeypatch.setattr(Joiner, "_choose_fitting_group", choose_any_group)
        await harness.recover_ranges(survivors[0])
        await harness.wait_until(lambda: all(node.replica for node in survivors), 0.002)
        identities = [node.stored_identity for node in survivors]
        await harness.wait_until(lambda: all(node.is_ready for node in survivors))
        await asyncio.sleep(10)
        assert [node.stored_identity for node in survivors] == identities


@pytest.mark.parametrize("has_lost_entries", [False, True])
def test_a_copy_is_kept_if_its_group_has_lost_its_committed_entries(harness, has_lost_entries):
    @harness.run_test
    async def run_steps():
        [[node, *_]] = map(sort_leader_last, await harness.start_groups(1))
        await harness.register_rows(2000)
        await harness.wait_until_stable()
        node.reboot()  # Its stored id now differs from the one that it uses.
        await harness.wait_until_stable()
        limit_disks([node])
        term, index = node.replica.log.last_position
        error = StateRollbackError((term, index if has_lost_entries else index + 1))
        node.peer.membership.current.end_membership(error)
        await harness.wait_until(lambda: node.drive.image.quarantined, 0.002)
        node.reboot()
        await asyncio.sleep(90)
        assert bool(node.drive.image.quarantined) == has_lost_entries


def test_a_running_member_that_is_fenced_frees_its_space_without_a_timeout(harness, monkeypatch):
    monkeypatch.setattr(quarantine, "MAX_DELAY", 3600.0)

    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        isolated, *lost, survivor = sort_leader_last(nodes)
        await harness.register_rows(2000)
        await harness.wait_until_stable()
        limit_disks([isolated])
        with harness.refuse_connections([isolated]):
            harness.destroy_nodes(lost)
            await harness.recover_ranges(survivor)
            added = harness.add_nodes(3)
            await harness.wait_until(lambda: all(node.is_ready for node in added))
        await harness.wait_until(lambda: isolated.drive.image.quarantined, 0.01)
        await asyncio.sleep(60)
        assert not isolated.drive.image.quarantined


def test_a_quarantined_copy_with_lost_writes_is_kept_and_named(harness):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        stale, *lost = sort_leader_last(nodes)
        await harness.register_rows(2000)
        await harness.wait_until_stable()
        stale.kill()
        await harness.register_rows(5)
        await asyncio.sleep(LEADER_LOSS_DELAY)
        limit_disks(lost[:1])
        harness.destroy_nodes(lost)
        stale.start()
        await harness.recover_ranges(stale)
        harness.add_nodes(3)
        await harness.wait_until_stable()
        harness.restore_nodes(lost[:1])
        await asyncio.sleep(60)
        assert lost[0].drive.image.quarantined
        assert any("quarantine-" in warning for warning in lost[0].peer.get_status().warnings)
        assert (await preview_recovery(stale)).takeovers == []


def test_a_corrupt_copy_does_not_keep_its_peer_from_rejoining(harness):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        await harness.register_rows(2000)
        await harness.wait_until_stable()
        limit_disks(nodes[:1])
        nodes[0].kill()
        nodes[0].drive.corrupt()
        nodes[0].start()
        await harness.wait_until_stable()


def test_a_corrupt_copy_is_kept_until_every_key_has_a_live_majority(harness, monkeypatch):
    monkeypatch.setattr(quarantine.QuarantineCleaner, "_lacks_space", lambda _: True)

    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        for node in nodes:
            node.kill()
        damaged, running, *stopped = nodes
        damaged.drive.corrupt()
        damaged.start()
        running.start()
        await harness.wait_until(lambda: damaged.drive.image.quarantined, 0.002)
        # A range record outlives its group's majority, and no peer may have noticed the loss yet.
        monkeypatch.setattr(quarantine, "find_leaderless_ids", lambda *_: [])
        await asyncio.sleep(4 * quarantine.MAX_DELAY)
        assert damaged.peer.gossip.range_map.is_complete
        assert damaged.drive.image.quarantined
        for node in stopped:
            node.start()
        await harness.wait_until(lambda: not damaged.drive.image.quarantined)


def test_a_later_term_is_preferred_to_a_longer_log(harness):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        current, *lost, deposed = sort_leader_last(nodes)
        with harness.refuse_connections([deposed]):
            for _ in range(20):
                assert not await harness.client.send_write(
                    harness.create_registration(1), 0.02, deposed
                )
            _, deposed_index = get_replica(deposed).log.last_position
            deposed.kill()
        await harness.register_rows(50)
        await asyncio.sleep(LEADER_LOSS_DELAY)
        assert get_replica(current).log.last_position[1] + 5 < deposed_index
        harness.destroy_nodes(lost)
        await asyncio.sleep(LEADER_LOSS_DELAY)  # No leader may repair the longer log.
        deposed.start()
        [takeover] = await harness.recover_ranges(deposed)
        assert takeover.peer == current.name
        harness.add_nodes(3)
        await harness.check_nothing_is_lost()
