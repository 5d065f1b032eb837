"""A merged entry has the effects of its requests' own entries."""

import asyncio
import random
from unittest import mock

import pytest

from tests.support.replica import MANIFEST, Group, build_request_id, generate_rows
from topicring.curve.interval import KEY_SPACE, Interval
from topicring.model.batch import DescriptorBatch
from topicring.model.errors import UnavailableError
from topicring.model.keys import sort_unique_keys
from topicring.protocol.commands import (
    AttributedWrite,
    MergedWrite,
    decode_command,
    decode_write,
    encode_command,
)
from topicring.protocol.replica_messages import Deletion, Registration, WriteCondition
from topicring.replica.writes.appender import WriteAppender, merge_writes

PUBLISHERS = "alice", "bob"
_PARTS = [generate_rows(15, publisher=name) for name in PUBLISHERS]
_UNSORTED = DescriptorBatch.concatenate(_PARTS, MANIFEST.dimensions)
ROWS = _UNSORTED.take(sort_unique_keys(_UNSORTED.keys)[0])


def build_pair(issue_time_ms, indices, kind="registration", publisher="alice"):
    rows = ROWS.take(sorted(indices))
    request_id = build_request_id(issue_time_ms) + (publisher or "*").encode()
    message = Registration(request_id, rows.encode())
    if kind == "deletion":
        message = Deletion(request_id, rows.key_data, publisher)
    return AttributedWrite(message, 0, "p0"), decode_write(message, MANIFEST.dimensions)


def describe_state(group):
    records = dict(group.state.history.capture().export_records())
    return group.state.table.scan(KEY_SPACE, 100), records, group.state.history.request_count


@pytest.mark.parametrize("seed", range(10))
def test_merged_entry_equals_separate_entries(seed):
    rng, merged, separate = random.Random(seed), Group(), Group()
    for step in range(40):
        indices, kind = rng.sample(range(len(ROWS)), 9), rng.choice(["registration", "deletion"])
        names = rng.choice([PUBLISHERS, PUBLISHERS, [None]])
        # Some requests reuse an id, some are expired, and some are outside the interval.
        times = [
            rng.randrange(1, 20) if rng.random() < 0.2 else 20 + 3 * step + i for i in range(3)
        ]
        pairs = [build_pair(times[i], indices[i::3], kind, rng.choice(names)) for i in range(3)]
        interval = KEY_SPACE if rng.random() < 0.8 else Interval(ROWS.get_key(3), KEY_SPACE.end)
        for group in (merged, separate):
            group.state.interval = interval
            group.state.history.add_evicted_spans([(1, 5)])
        command, write = merge_writes(pairs)
        write.last_issue_time_ms = 0
        assert decode_command(encode_command(command), MANIFEST.dimensions) == write
        expected = [separate.apply_command(own_command) for own_command, _ in pairs]
        assert merged.apply_command(command) == expected
        assert describe_state(merged) == describe_state(separate)


def test_merged_deletion_names_its_publishers():
    group = Group()
    group.apply_command(build_pair(1, range(len(ROWS)))[0])
    pairs = [build_pair(2 + i, range(i, 20, 2), "deletion", PUBLISHERS[i]) for i in range(2)]
    group.apply_command(merge_writes(pairs)[0])
    assert group.machine.recent_deletions.find_changes(2, 3)[0] == list(PUBLISHERS)


def test_overdue_write_is_compared_with_each_request_of_a_pending_entry():
    group = Group()
    group.append_command(merge_writes([build_pair(10, [0]), build_pair(30, [1])])[0])
    overdue = build_pair(20, [0, 1], "deletion")[0].write
    assert group.find_superseded_rows(overdue, WriteCondition(None, True)) == [False, True]


def create_appender():
    log, commands = mock.Mock(), []
    log.submit_command.side_effect = lambda *_, **__: asyncio.get_running_loop().create_future()
    return WriteAppender(log, Group().machine, commands.append), log, commands


def merge_pair(appender, pair):
    appender.prepare_merge(pair[1], 1)
    return appender.merge_write(*pair)


async def test_writes_of_one_key_keep_their_order():
    appender, _, commands = create_appender()
    pairs = [build_pair(1, [0], "deletion"), *(build_pair(2 + i, [1 + i]) for i in range(3))]
    later_pairs = [build_pair(9, [1], "deletion"), build_pair(10, [1])]
    for pair in pairs + later_pairs:
        merge_pair(appender, pair)
    await asyncio.sleep(0)
    assert type(commands.pop(1)) is MergedWrite
    assert commands == [command for command, _ in [pairs[0], *later_pairs]]


async def test_refused_append_fails_each_of_its_writes():
    appender, log, _ = create_appender()
    log.submit_command.side_effect = UnavailableError("no majority")
    results = [merge_pair(appender, build_pair(1 + i, [i])) for i in range(3)]
    errors = await asyncio.gather(*results, return_exceptions=True)
    assert list(map(type, errors)) == [UnavailableError] * 3
