from tests.support.open_bugs import mark_open_bug
from tests.support.replica import DAY_MS, ROWS, Group, build_deletion, build_registration
from topicring.replica.state import history


@mark_open_bug("a new request cannot be told from an evicted one")
def test_new_request_is_accepted_in_a_span_that_fast_clocks_have_used(monkeypatch):
    monkeypatch.setattr(history, "SOFT_REQUEST_LIMIT", 1)
    group = Group()
    for step in range(3):
        group.apply_command(build_deletion(DAY_MS + step * 2 * history.RETENTION_MS, ROWS))
    assert group.apply_command(build_registration(DAY_MS, ROWS)) == bytes(len(ROWS)), "open bug"
