from tests.support.replica import Group, build_deletion, build_registration, generate_rows
from topicring.curve.interval import KEY_SPACE
from topicring.protocol.commands import Takeover
from topicring.replica.state import deletions


def create_group(publishers):
    """Return a group whose entries 2, 3, ... register one row of each publisher, and those rows."""
    group, rows = Group(), {name: generate_rows(1, publisher=name) for name in publishers}
    group.reload_snapshot()
    for number, batch in enumerate(rows.values()):
        group.apply_command(build_registration(number, batch))
    return group, rows


def find_publishers(group, since_index, applied_index=1000):
    return group.machine.recent_deletions.find_changes(since_index, applied_index)[0]


def test_only_a_deletion_that_removes_a_row_counts_and_for_its_owner():
    group, rows = create_group("abc")
    group.apply_command(build_deletion(10, rows["a"], "c"))
    group.apply_command(build_deletion(11, generate_rows(1), "a"))
    assert find_publishers(group, 1) == []
    group.apply_command(build_deletion(12, rows["a"], "a"))
    group.apply_command(build_deletion(13, rows["b"], None))
    assert [find_publishers(group, index) for index in (6, 7, 8)] == [["a", "b"], ["b"], []]


def test_deletions_before_a_snapshot_are_unknown():
    group, rows = create_group("ab")
    group.apply_command(build_deletion(10, rows["a"], "a"))
    group.reload_snapshot()
    assert [find_publishers(group, index, 4) for index in (3, 4)] == [None, []]
    group.apply_command(build_deletion(11, rows["b"], "b"))
    assert [find_publishers(group, index, 5) for index in (3, 4)] == [None, ["b"]]


def test_deletions_before_a_takeover_are_unknown():
    group, _ = create_group("a")
    assert group.apply_command(Takeover(1, 2, KEY_SPACE, (), b""))
    assert [find_publishers(group, index) for index in (2, 3)] == [None, []]


def test_evicted_deletions_are_unknown(monkeypatch):
    monkeypatch.setattr(deletions, "MAX_ENTRY_COUNT", 2)
    group, rows = create_group("abc")
    for number, name in enumerate(rows):
        group.apply_command(build_deletion(10 + number, rows[name], name))
    assert [find_publishers(group, index) for index in (4, 5)] == [None, ["b", "c"]]
