from topicring.protocol.commands import Write
from topicring.protocol.steps import Adopt
from topicring.replica.state import conditions
from topicring.replica.state.conditions import RecentChanges

KEYS = [bytes([index]) * 48 for index in range(3)]


def create_guard(index):
    return Write(b"", KEYS[index], 1, None, "#attempt")


def find_changed_rows(changes, read_index, pending=None):
    deletion = Write(b"", b"".join(KEYS), len(KEYS), None, "lab")
    return changes.find_changed_rows(deletion, read_index, pending or {}).tolist()


def test_applied_and_pending_entries_after_the_read_count():
    changes = RecentChanges()
    changes.record_entry(1, create_guard(0))
    changes.record_entry(2, create_guard(1))
    assert find_changed_rows(changes, 1) == [False, True, False]
    assert find_changed_rows(changes, 2, {3: create_guard(2)}) == [False, False, True]


def test_every_key_counts_as_changed_before_the_known_entries(monkeypatch):
    monkeypatch.setattr(conditions, "MAX_RECENT_ENTRIES", 1)
    changes = RecentChanges()
    assert all(find_changed_rows(changes, 9))
    for index, command in enumerate([create_guard(0), create_guard(0)], 10):
        changes.record_entry(index, command)
        assert all(find_changed_rows(changes, index - 2))
        assert find_changed_rows(changes, index - 1) == [True, False, False]
    changes.record_entry(12, Adopt(1))
    assert all(find_changed_rows(changes, 11)) and not any(find_changed_rows(changes, 12))
