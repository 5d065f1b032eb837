import asyncio
import math

import msgspec
import pytest

from tests.support.replica import (
    Group,
    build_deletion,
    build_registration,
    generate_rows,
    list_keys,
    search_group,
)
from topicring.curve.interval import KEY_SPACE, KEY_SPACE_END, KEY_SPACE_START, Interval
from topicring.model.ring import RangeLoad, RangeRecord
from topicring.protocol import steps
from topicring.protocol.handoff_messages import HandoffRefusedError
from topicring.protocol.raft_state import Entry
from topicring.protocol.replica_messages import SearchRequest
from topicring.replica.handoff import copier
from topicring.replica.reads.freshness import find_readable_interval
from topicring.replica.state.range_state import WriteRejection
from topicring.runtime.environment import SystemRuntime

ROWS = generate_rows(100)
KEPT = Interval(KEY_SPACE_START, ROWS.get_key(30))
MOVED = Interval(ROWS.get_key(30), ROWS.get_key(80))
HANDOFF = steps.Handoff(7, MOVED, steps.Participant(1, 3, ()), steps.Participant(2, 5, ()))
TARGET_RECORD = RangeRecord(
    2, Interval(MOVED.start, KEY_SPACE_END), 6, 1, (), 1, 0, None, RangeLoad()
)
RELEASE = steps.Release(7, TARGET_RECORD)


@pytest.fixture
def source():
    group = Group(Interval(KEY_SPACE_START, MOVED.end), generation=3)
    group.apply_command(build_registration(1, ROWS.slice(0, 70)))
    assert group.apply_command(steps.Begin(7, HANDOFF))
    return group


@pytest.fixture
def target():
    group = Group(Interval(MOVED.end, KEY_SPACE_END), generation=5)
    group.apply_command(build_registration(1, ROWS.slice(80, 100)))
    assert group.apply_command(steps.Reserve(7, HANDOFF, 3))
    return group


async def copy_and_seal(source, target, concurrent_writes=()):
    """Deliver every stage twice, and apply one concurrent write after each."""
    writes = list(concurrent_writes)

    async def send_stage(stage, *_):
        assert target.apply_command(stage)
        assert target.apply_command(stage)
        if writes:
            source.apply_command(writes.pop(0))

    copy = copier.Copier(SystemRuntime(), source.state, HANDOFF, send_stage)
    source.machine.captured_writes = copy.captured_writes
    await copy.copy_interval()
    assert not writes
    assert source.apply_command(steps.Freeze(7))
    await copy.copy_changes()
    return copy.build_seal()


async def test_handoff_moves_rows_written_during_copy_and_their_request_records(
    source, target, monkeypatch
):
    monkeypatch.setattr(copier, "ROWS_PER_STAGE", 8)
    writes = [build_deletion(2, ROWS.slice(28, 34)), build_registration(3, ROWS.slice(70, 80))]
    seal = await copy_and_seal(source, target, writes)
    moved_row = build_registration(4, ROWS.slice(50, 51))
    for group, step in [
        (target, seal),
        (source, steps.Commit(7)),
        (target, steps.Adopt(7)),
        (source, RELEASE),
    ]:
        assert group.apply_command(step)
        group.reload_snapshot()
        assert source.apply_command(moved_row) is WriteRejection.NOT_WRITABLE
        assert target.apply_command(moved_row) is WriteRejection.NOT_WRITABLE
        assert source.state.interval.covers(MOVED) or target.state.interval.covers(MOVED)
    assert target.apply_command(steps.Activate(7))
    assert source.apply_command(steps.Finish(7))

    assert target.apply_command(build_registration(1, ROWS.slice(30, 70))) == bytes(40)
    assert source.list_keys() == list_keys(ROWS)[:28]
    assert target.list_keys() == list_keys(ROWS)[34:]
    assert (source.state.interval, target.state.interval) == (KEPT, TARGET_RECORD.interval)
    assert source.state.generation == target.state.generation == 6
    assert not target.apply_command(steps.Reserve(7, HANDOFF, 3))


@pytest.mark.parametrize("cause", ["eviction", "recovery"])
async def test_target_refuses_requests_whose_records_the_source_lost(source, target, cause):
    if cause == "eviction":
        source.state.history.add_evicted_spans([(5, 9)])
    else:
        source.state.history.raise_floor((9).to_bytes(6))
    for step in (await copy_and_seal(source, target), steps.Adopt(7), steps.Activate(7)):
        assert target.apply_command(step)
    assert target.apply_command(build_deletion(9, ROWS.slice(50, 51))) is WriteRejection.EXPIRED


async def test_copier_repeats_stages_that_overtook_a_delayed_one(source, target, monkeypatch):
    refused_sequences = []
    window_filled = asyncio.Event()

    async def send_stage(stage, *_):
        if stage.sequence == 0:
            await window_filled.wait()
        if stage.sequence == copier.MAX_STAGES_IN_FLIGHT - 1:
            window_filled.set()
        if not target.apply_command(stage):
            refused_sequences.append(stage.sequence)
            raise HandoffRefusedError("out of sequence")

    monkeypatch.setattr(copier, "ROWS_PER_STAGE", 2)
    copy = copier.Copier(SystemRuntime(), source.state, HANDOFF, send_stage)
    await copy.copy_interval()
    assert refused_sequences == list(range(1, copier.MAX_STAGES_IN_FLIGHT))
    assert target.apply_command(copy.build_seal())


async def test_copier_fails_if_the_target_keeps_refusing(source):
    async def refuse_stage(stage, *_):
        raise HandoffRefusedError("cancelled")

    with pytest.raises(HandoffRefusedError):
        await copier.Copier(SystemRuntime(), source.state, HANDOFF, refuse_stage).copy_interval()


@pytest.mark.parametrize("field", ["stage_count", "row_count", "checksum"])
async def test_seal_refuses_copy_that_differs(source, target, field):
    seal = await copy_and_seal(source, target)
    assert not target.apply_command(
        msgspec.structs.replace(seal, **{field: getattr(seal, field) ^ 1})
    )
    assert not target.apply_command(steps.Adopt(7))


async def test_abort_unfreezes_source_and_cancel_deletes_staged_rows(source, target):
    assert target.apply_command(await copy_and_seal(source, target))
    assert source.apply_command(steps.Abort(7))
    assert not source.apply_command(steps.Commit(7))
    assert target.apply_command(steps.Cancel(7))
    assert source.state.writable_interval.covers(MOVED)
    assert target.list_keys() == list_keys(ROWS)[80:]


def test_commit_excludes_abort(source):
    assert source.apply_command(steps.Freeze(7))
    assert source.apply_command(steps.Commit(7))
    assert not source.apply_command(steps.Abort(7))


def test_group_takes_part_in_one_handoff(source, target):
    other = msgspec.structs.replace(HANDOFF, id=8)
    assert not source.apply_command(steps.Begin(8, other))
    assert not target.apply_command(steps.Reserve(8, other, 4))


def test_reader_honours_pending_release_until_it_is_truncated(source):
    pending = source.machine.pending.values()
    entry = source.append_command(RELEASE)
    assert find_readable_interval(source.state, pending) == KEPT
    assert source.directory.records == [TARGET_RECORD]
    source.machine.track_entries([Entry(entry.index, 2)])
    assert find_readable_interval(source.state, pending) == source.state.interval


def test_reader_serves_no_key_while_both_begin_and_release_are_pending():
    group = Group(Interval(KEY_SPACE_START, MOVED.end), generation=3)
    for step in (steps.Begin(7, HANDOFF), steps.Freeze(7), steps.Commit(7), RELEASE):
        group.append_command(step)
    assert find_readable_interval(group.state, group.machine.pending.values()) is None


def test_reader_waits_only_for_pending_write_that_changes_its_answer():
    request = SearchRequest(
        ROWS.vectors[10].tobytes(), 1, math.inf, KEY_SPACE.start, KEY_SPACE.end, 1, 1, 1.0
    )
    for build_write in (build_registration, build_deletion):
        group = Group()
        group.apply_command(build_registration(1, ROWS))
        group.append_command(build_write(2, ROWS.slice(11, 20)))
        assert search_group(group, request)[0][1] == ROWS.get_key(10)
        group.append_command(build_write(3, ROWS.slice(10, 11)))
        assert search_group(group, request) is None
