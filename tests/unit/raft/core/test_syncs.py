import pytest

from tests.support.raft.group import TIMING, Group, create_member
from tests.support.raft.steps import start_selective_group


def count_syncs(group, write_count, is_routine=False):
    group.run_for(2 * TIMING.deferred_sync_delay)
    initial_counts = {server.id: len(server.images) for server in group.running}
    for _ in range(write_count):
        group.commit_write(is_routine=is_routine)
    group.run_for(TIMING.deferred_sync_delay + group[1].local.heartbeat_interval + 0.1)
    assert all(server.log.synced_index == group[1].log.last_index for server in group.running)
    return [len(server.images) - initial_counts[server.id] for server in group.running]


def test_learner_syncs_in_batches():
    assert count_syncs(Group(5, 2).start(), 20) == [20] * 5 + [1] * 2


def test_each_of_three_voters_syncs_every_write():
    assert count_syncs(Group(3, 1).start(), 20)[:3] == [20] * 3


def test_learner_does_not_defer_a_large_entry():
    group = Group(5, 1).start()
    group.commit_write(bytes(1 << 20))
    group.run_until(lambda: group[6].log.synced_index == group[1].log.last_index, timeout=0.01)


def test_promoted_learner_syncs_at_once():
    group = Group(5, 1).start()
    group.commit_write()
    index = group[1].change_members(create_member(member_id, True) for member_id in (1, 2, 3, 4, 6))
    group.run_until(lambda: group[6].log.synced_index >= index, timeout=0.01)


def test_three_fastest_followers_sync_routine_entries():
    assert count_syncs(start_selective_group(), 20, is_routine=True) == [1, 20, 20, 20, 1, 1]


def test_all_voters_of_a_distant_group_sync_routine_entries():
    assert count_syncs(Group(delay=0.04).start(), 10, is_routine=True) == [10] * 5


def test_all_voters_sync_concurrent_entries():
    group = start_selective_group()
    group[1].propose(is_routine=True)
    index = group[1].propose(is_routine=True)
    group.run_until(lambda: group[5].log.synced_index == index, timeout=0.005)


def test_batch_of_routine_entries_takes_the_messages_and_syncs_of_one_entry():
    group = start_selective_group()
    group.run_for(0.01)
    group.counters.clear()
    index = group[1].propose(is_routine=True, entry_count=3)
    group.run_until(lambda: group[1].node.leader.durable_index == index)
    assert group.counters == {"fast_path_appends": 5, "messages": 3 * 5}
    group.run_for(0.1)
    assert [server.id for server in group.running if server.log.synced_index == index] == [2, 3, 4]


@pytest.mark.parametrize("stalled_ids", [(2,), (2, 3), (1, 3)])
def test_stalled_selected_disks_delay_one_write_by_the_timeout(stalled_ids):
    group = start_selective_group()
    for member_id in stalled_ids:
        group[member_id].sync_delay = 60.0
    durations = [group.commit_write(is_routine=True) for _ in range(300)]
    assert TIMING.selected_sync_timeout < durations[0] < TIMING.selected_sync_timeout + 0.008
    assert max(durations[1:]) < TIMING.acknowledgement_delay + 0.003


def test_one_slow_sync_on_two_followers_does_not_select_the_leader():
    group = start_selective_group()
    group[2].sync_delay = group[3].sync_delay = 0.02
    group.commit_write()
    group[2].sync_delay = group[3].sync_delay = 0.001
    assert count_syncs(group, 20, is_routine=True) == [2, 20, 20, 20, 2, 1]


def test_intermittently_slow_disk_delays_under_one_percent_of_writes():
    group = start_selective_group()
    durations = []
    for _ in range(1000):
        group[2].sync_delay = group.rng.choice((0.001, 0.05))
        durations.append(group.commit_write(is_routine=True))
        group.run_for(0.06)
    assert 0 < sum(duration > TIMING.selected_sync_timeout for duration in durations) < 10


def test_disk_that_becomes_slightly_slow_leaves_the_selection():
    group = start_selective_group()
    group[2].sync_delay = 0.008
    durations = [group.commit_write(is_routine=True) for _ in range(200)]
    assert durations[0] > 0.008 > max(durations[130:])


def test_late_learner_does_not_make_the_other_voters_sync():
    group = start_selective_group()
    group[6].paused_until = group.now + 0.04
    assert group.commit_write(is_routine=True) > 0.04
    assert group[5].log.synced_index < group[5].log.last_index


def test_unselected_voter_takes_over_at_once():
    group = start_selective_group()
    group.commit_write(is_routine=True)
    group[1].transfer_leadership(5)
    group.run_until(lambda: group[5].is_leader, timeout=0.05)


def test_write_survives_the_loss_of_two_selected_voters_and_of_all_memory():
    group = start_selective_group()
    group.commit_write(b"kept", is_routine=True)
    index = group[1].log.last_index
    for server in group.running:
        server.crash()
    for member_id in (1, 4, 5):
        group[member_id].start()
    assert group[1].log.last_index == group[5].log.last_index < index
    group.run_until(lambda: group.leader)
    assert b"kept" in [entry.command for entry in group[5].images[-1].entries]


def test_member_that_loses_its_leader_stops_deferring():
    group = start_selective_group()
    group.run_for(2 * TIMING.deferred_sync_delay)
    group.commit_write(is_routine=True)
    group.isolate_members(6)
    group.run_until(lambda: group[6].local.leader_id is None)
    group.run_until(lambda: group[6].log.synced_index == group[6].log.last_index, timeout=0.002)


def test_three_followers_sync_routine_entries_if_all_disks_are_slow():
    group = start_selective_group()
    for server in group.running:
        server.sync_delay = 0.02 + 0.001 * server.id
    for _ in range(200):
        group.commit_write(is_routine=True)
        group.run_for(0.01)
    assert sum(count_syncs(group, 20, is_routine=True)) <= 3 * 20 + 5
