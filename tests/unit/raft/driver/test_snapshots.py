import asyncio
import itertools
from unittest import mock

import pytest

from tests.support.raft.cluster import ListMachine, run_in_simulation
from topicring.protocol.state_size import StateSize
from topicring.raft.driver import checkpoints, transfer
from topicring.raft.driver.transfer import MAX_TRANSFERS

_command_numbers = itertools.count()


def build_large_command():
    """Return 1 MiB. Equal commands would share one file."""
    return next(_command_numbers).to_bytes(1 << 20, "little")


@run_in_simulation
async def test_checkpoints_bound_the_log_and_restore_the_state(cluster):
    await cluster.found_group(3)
    snapshot_indices = set()
    for _ in range(36):
        await cluster[1].propose(build_large_command())
        snapshot_indices.add(cluster[2].drive.image.replica.snapshot.point.index)
        await asyncio.sleep(0.05)
    # The founder's, and then one after each 4 to 12 MiB.
    indices = sorted(snapshot_indices)[1:]
    assert len(indices) >= 2
    assert all(4 <= later - earlier <= 13 for earlier, later in itertools.pairwise([2, *indices]))
    await cluster[2].restart()
    assert cluster[2].log.applied_index == max(snapshot_indices)
    await cluster.wait_until_converged()


@run_in_simulation
async def test_checkpoint_soon_after_the_last_waits_for_more_entries(cluster):
    def count_unsaved_entries():
        return cluster[2].log.last_index - cluster[2].drive.image.replica.snapshot.point.index

    with mock.patch.object(checkpoints, "_EARLY_COST_FACTOR", 4):
        await cluster.found_group(3)
        for _ in range(14):
            await cluster[1].propose(build_large_command())
        await asyncio.sleep(50)
        assert count_unsaved_entries() >= 14
        await asyncio.sleep(200)
        assert count_unsaved_entries() == 0


@pytest.mark.parametrize(("merged_mib", "is_due"), [(40, False), (5, True)])
def test_merge_calls_for_a_checkpoint_only_if_that_frees_space(merged_mib, is_due):
    disk, applier = mock.Mock(), mock.Mock(replay_cost=0, applied_index=1)
    disk.list_files.return_value = [mock.Mock(ref=mock.Mock(byte_count=40 << 20))]
    applier.count_unapplied_bytes.return_value = 0
    applier.machine.list_files.return_value = []
    applier.machine.estimate_size.return_value = StateSize(merged_mib << 20, merged_mib << 20)
    assert checkpoints.CheckpointSchedule("p1", disk, applier).is_due(0.0) == is_due


@pytest.mark.parametrize(
    ("standby_duration", "state_mib", "log_mib", "expected_delay"),
    [(0, 50, 48, 0), (9000, 50, 48, 480), (100, 50, 48, 220), (9000, 50, 70, 0), (9000, 5, 48, 0)],
)
def test_standby_member_stores_a_load_later(standby_duration, state_mib, log_mib, expected_delay):
    disk, applier, now = mock.Mock(), mock.Mock(replay_cost=0, applied_index=1), -1000
    disk.list_files.return_value = applier.machine.list_files.return_value = []
    applier.count_unapplied_bytes.return_value = 0
    applier.machine.estimate_size.return_value = StateSize(state_mib << 20, state_mib << 20)
    schedule = checkpoints.CheckpointSchedule(
        "p1", disk, applier, lambda: standby_duration > max(now, 0)
    )
    schedule.factor = 1.0
    while not schedule.is_due(now):
        applier.replay_cost = log_mib << 20 if (now := now + 10) >= 0 else 0
    assert expected_delay - 10 <= now <= expected_delay


@run_in_simulation
async def test_restarts_cause_no_checkpoint(cluster):
    def list_snapshot_indices():
        return [server.drive.image.replica.snapshot.point.index for server in cluster.running]

    await cluster.found_group()
    for _ in range(7):
        await cluster[1].propose(build_large_command())
    await asyncio.sleep(20)
    snapshot_indices = list_snapshot_indices()
    for server in 3 * list(cluster.running):
        await server.restart()
        await cluster.wait_until_converged()
        await asyncio.sleep(1)
    assert list_snapshot_indices() == snapshot_indices


@run_in_simulation
async def test_learner_needs_one_snapshot_during_a_bulk_load(cluster):
    await cluster.found_group(3)
    for _ in range(10):
        await cluster[1].propose(build_large_command())
    (learner,) = await cluster.add_learners(1)
    learner.drive.mean_latency = 0.2
    snapshot_sizes = []

    def open_state(content, store):
        snapshot_sizes.append(len(content.files))
        return ListMachine.open_state(learner.machine, content, store)

    learner.machine.open_state = open_state
    for _ in range(40):
        await cluster[1].propose(build_large_command())
        await asyncio.sleep(0.02)
    await cluster.wait_until_converged()
    assert len(snapshot_sizes) == 1
    assert cluster[1].log.term == 2


@run_in_simulation
async def test_download_continues_from_the_next_leader(cluster):
    await cluster.found_group()
    for _ in range(10):
        await cluster[1].propose(build_large_command())
    (learner,) = await cluster.add_learners(1)
    await asyncio.sleep(0.06)
    assert learner.log.applied_index == 0
    cluster[1].host.power_off()
    await cluster.wait_until_converged(timeout=2.0)


@run_in_simulation
async def test_two_hundred_learners_join_at_once(cluster):
    await cluster.found_group()
    await cluster.add_learners(200)
    await cluster.wait_until_converged(timeout=2.0)


@run_in_simulation
async def test_removed_members_release_their_transfers(cluster):
    await cluster.found_group(3)
    for _ in range(10):
        await cluster[1].propose(build_large_command())
    voters = cluster[1].log.configuration.members
    learners = await cluster.add_learners(MAX_TRANSFERS)
    await asyncio.sleep(0.1)
    for learner in learners:
        assert learner.log.applied_index == 0
        learner.process.kill()
    await cluster[1].process.run(cluster[1].log.change_members(voters, b""))
    await cluster.add_learners(1)
    await cluster.wait_until_converged(timeout=2.0)


@pytest.mark.parametrize(
    ("voter_count", "read_rate", "is_paced"), [(5, 100.0, True), (5, 0.0, False), (3, 100.0, False)]
)
def test_only_a_complete_group_with_queries_paces_transfers(
    voter_count, read_rate, is_paced, monkeypatch
):
    monkeypatch.setattr(transfer, "_PACED_FILE_BYTES_PER_SECOND", 16 << 20)  # 1 s a copy.

    @run_in_simulation
    async def add_learners(cluster):
        await cluster.found_group(voter_count)
        cluster[2].log.set_read_load(read_rate, 0.0)
        for _ in range(16):
            await cluster[1].propose(build_large_command())
        learners = await cluster.add_learners(4)
        await asyncio.sleep(2.0)
        assert any(learner.log.applied_index for learner in learners)
        assert all(learner.log.applied_index for learner in learners) is not is_paced
        await cluster.wait_until_converged(timeout=6.0)

    add_learners()
