"""A run of committed entries has the effects of applying them one by one."""

import random
from unittest import mock

import pytest

from tests.support.replica import MANIFEST, Group, build_request_id, generate_rows
from topicring.curve.interval import KEY_SPACE, Interval
from topicring.index import buffer
from topicring.model.batch import DescriptorBatch
from topicring.model.keys import sort_unique_keys
from topicring.protocol.commands import AttributedWrite, StrictEviction, decode_write
from topicring.protocol.replica_messages import (
    MARKER_PUBLISHER,
    NO_PUBLISHER,
    Deletion,
    Registration,
)
from topicring.replica.state import history, record_run
from topicring.replica.state.range_state import RangeState
from topicring.replica.writes.appender import merge_writes

PUBLISHERS = "alice", "bob"


def generate_revision(number):
    parts = [generate_rows(20, publisher=name, metadata={"n": number}) for name in PUBLISHERS]
    rows = DescriptorBatch.concatenate(parts, MANIFEST.dimensions)
    return rows.take(sort_unique_keys(rows.keys)[0])


REVISIONS = [generate_revision(number) for number in range(3)]


def generate_write(rng, now_ms, indices, is_deletion, publisher):
    """A few requests repeat an id, are expired, or come from a fast clock."""
    offset_ms = rng.choice([-rng.randrange(60), 400]) if rng.random() < 0.08 else rng.randrange(3)
    request_id = build_request_id(now_ms + offset_ms) + rng.choice([*PUBLISHERS, "*"]).encode()
    rows = rng.choice(REVISIONS).take(sorted(indices))
    message = Registration(request_id, rows.encode())
    if is_deletion:
        message = Deletion(request_id, rows.key_data, publisher)
    return AttributedWrite(message, now_ms - rng.choice([2, 20, 20, 50]), "p0")


def generate_command(rng, now_ms):
    indices, is_deletion = rng.sample(range(40), rng.choice([1, 3, 9])), rng.random() < 0.5
    if (draw := rng.random()) < 0.02:
        return StrictEviction(now_ms + rng.choice([-30, -30, 500]))
    if draw < 0.2 and len(indices) > 1:
        writes = [
            generate_write(rng, now_ms + 3 * i, indices[i::3], is_deletion, rng.choice(PUBLISHERS))
            for i in range(3)
        ]
        return merge_writes([(w, decode_write(w.write, MANIFEST.dimensions)) for w in writes])[0]
    publisher = rng.choice([*PUBLISHERS * 8, None, NO_PUBLISHER, MARKER_PUBLISHER, "#guard"])
    write = generate_write(rng, now_ms, indices, is_deletion, publisher)
    return write.write if draw > 0.97 else write  # As releases up to 0.4 have logged it.


def describe_group(group, first_index):
    state, machine = group.state, group.machine
    return (
        state.table.scan(KEY_SPACE, 100),
        dict(state.history.capture().export_records()),
        state.history.evicted_spans,
        [state.history.get_usage(scope) for scope in (b"", b"alice", b"bob")],
        state.last_write_index,
        machine.recent_deletions.find_changes(first_index, state.last_write_index),
        list(machine.unacknowledged),
    )


@pytest.mark.parametrize("seed", range(30))
def test_run_equals_separate_entries(monkeypatch, seed):
    rng, together, separate = random.Random(seed), Group(), Group()
    for module, name, values in (
        (history, "SOFT_REQUEST_LIMIT", [2, 10, 1000]),
        (history, "SOFT_ROW_LIMIT", [20, 60]),
        (history, "HARD_REQUEST_LIMIT", [5, 1000]),
        (history, "MAX_EVICTIONS_PER_WRITE", [1, 64]),
        (history, "RETENTION_MS", [15, 1000]),
        (record_run, "MAX_PART_COUNT", [3, 1000]),
        (buffer, "MAX_UNSEARCHED_BYTES", [2000, 1 << 20]),
    ):
        monkeypatch.setattr(module, name, rng.choice(values))
    now_ms, run_lengths = 1000, []
    for _ in range(25):
        now_ms += rng.choice([0, 0, 600])
        commands = [generate_command(rng, now_ms := now_ms + 9) for _ in range(rng.randint(1, 20))]
        entries = list(map(separate.append_command, commands))
        together.machine.track_entries(entries)
        first_index, last_index = entries[0].index, entries[-1].index
        acknowledged_index = last_index - rng.choice([0, 0, 0, 3])
        start = KEY_SPACE.start if rng.random() < 0.9 else REVISIONS[0].get_key(2)
        for group in (together, separate):
            group.state.interval = Interval(start, KEY_SPACE.end)
            group.machine.get_acknowledged_index = lambda index=acknowledged_index: index
        expected, results = list(map(separate.machine.apply_entry, entries)), []
        while len(results) < len(entries):
            results += (run := together.machine.apply_entries(entries[len(results) :]))
            run_lengths.append(len(run))
        assert results == expected
        for group in (together, separate):
            group.machine.list_unacknowledged()  # It prunes them.
        assert describe_group(together, first_index) == describe_group(separate, first_index)
    assert max(run_lengths) >= 5


def test_new_writes_of_a_delivery_take_one_step():
    group, rows = Group(), REVISIONS[0]
    entries = [
        group.append_command(
            AttributedWrite(
                Registration(build_request_id(1 + row), rows.take([row]).encode()), 0, ""
            )
        )
        for row in range(len(rows))
    ]
    with mock.patch.object(RangeState, "apply_write") as apply_write:
        assert group.machine.apply_entries(entries) == [b"\0"] * len(rows)
    assert not apply_write.called and group.state.table.scan(KEY_SPACE, 100) == rows
