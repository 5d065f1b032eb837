"""A state as a checkpoint and as a stream."""

from unittest import mock

import pytest

from tests.support.replica import MANIFEST, Group, build_deletion, build_registration, generate_rows
from tests.support.segment_files import RecordingStore, use_small_segments
from topicring.curve.interval import KEY_SPACE
from topicring.protocol import steps
from topicring.replica.state import snapshot
from topicring.replica.state.snapshot import RangeCapture, StreamDecoder, convert_stream, open_state
from topicring.storage.errors import DiskFullError
from topicring.storage.files import Content, MemoryFileStore

ROWS = generate_rows(900, metadata={"title": "too long for the hot part " * 8})


def describe_state(state):
    history = state.history
    records = sorted(history.capture().export_records())
    rows = state.table.scan(KEY_SPACE, 10_000).encode()
    return state.interval, state.outgoing, history.floor, history.evicted_spans, records, rows


@pytest.fixture
def group():
    with use_small_segments():
        group = Group()
        for number in range(3):
            group.apply_command(build_registration(5 + number, ROWS.take(range(number, 900, 3))))
        group.apply_command(build_deletion(9, ROWS.slice(100, 200)))
        group.state.history.raise_floor((2).to_bytes(6) + bytes(10))
        group.state.history.add_evicted_spans([(3, 4)])
        participants = steps.Participant(1, 1, ()), steps.Participant(2, 1, ())
        group.apply_command(steps.Begin(1, steps.Handoff(1, KEY_SPACE, *participants)))
        yield group


def test_every_form_of_a_capture_has_the_state_of_that_moment(group):
    capture, store = RangeCapture(group.state), MemoryFileStore()
    expected = describe_state(open_state(MANIFEST, capture.persist(store), None))
    assert expected == describe_state(group.state)
    group.apply_command(build_deletion(10, ROWS))
    group.apply_command(steps.Freeze(1))
    for content in (
        capture.persist(store),
        Content(capture.export_chunks()),
        convert_stream(MANIFEST, capture.export_chunks(), store),
    ):
        assert describe_state(open_state(MANIFEST, content, store)) == expected


@pytest.mark.parametrize("is_disk_full", [False, True])
def test_decoder_moves_payloads_to_the_disk_as_they_arrive(group, is_disk_full):
    store = (
        mock.Mock(**{"create_file.side_effect": DiskFullError})
        if is_disk_full
        else RecordingStore()
    )
    decoder = StreamDecoder(MANIFEST, store)
    with mock.patch.object(snapshot, "_MAX_BUFFERED_BYTES", 10_000):
        for chunk in RangeCapture(group.state).export_chunks():
            decoder.add_chunk(chunk)
    assert store.create_file.called if is_disk_full else store.files
    assert describe_state(decoder.finish()) == describe_state(group.state)
