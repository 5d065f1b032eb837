from tests.unit.consensus.group import TIMING, Group, create_member


def count_syncs(group, write_count):
    group.run_for(5)
    initial_counts = {server.id: len(server.images) for server in group.running}
    for _ in range(write_count):
        group.commit_write()
    group.run_for(TIMING.learner_sync_delay + group[1].local.heartbeat_interval + 0.1)
    assert all(server.log.synced_index == group[1].log.last_index for server in group.running)
    return [len(server.images) - initial_counts[server.id] for server in group.running]


def test_learner_syncs_in_batches():
    assert count_syncs(Group(5, 2).start(), 20) == [20] * 5 + [1] * 2


def test_learner_syncs_every_write_if_it_may_hold_the_third_copy():
    assert count_syncs(Group(3, 1).start(), 20) == [20] * 4


def test_learner_does_not_defer_a_large_entry():
    group = Group(5, 1).start()
    group.commit_write(bytes(1 << 20))
    group.run_until(lambda: group[6].log.synced_index == group[1].log.last_index, timeout=0.01)


def test_promoted_learner_syncs_at_once():
    group = Group(5, 1).start()
    group.commit_write()
    index = group[1].remove_member(5)
    group.run_until(lambda: group[1].log.commit_index == index)
    index = group[1].change_members(create_member(each, True) for each in (1, 2, 3, 4, 6))
    group.run_until(lambda: group[6].log.synced_index == index, timeout=0.01)
