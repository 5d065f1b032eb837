"""Stored segments: they reopen whole, and no damage reaches an answer."""

import json
import math
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import numpy as np
import pytest

from tests.support.reference_table import (
    ReferenceTable,
    build_sorted_batch,
    compact_table,
    list_rows,
)
from tests.support.segment_files import RecordingStore, load_hits, search_table, use_small_segments
from tests.support.tables import search_view
from topicring.curve.interval import KEY_SPACE, Interval
from topicring.index import segment_file
from topicring.index.building import choose_dictionary
from topicring.index.hits import PendingHits
from topicring.index.merge_policy import IDLE_POLICY
from topicring.index.records import hash_source
from topicring.index.table import DescriptorTable
from topicring.model.descriptor import encode_source_field
from topicring.model.filters import compile_filter
from topicring.model.manifest import Manifest
from topicring.model.query import Query
from topicring.protocol.replica_messages import HITS_DECODER
from topicring.storage.errors import CorruptDataError, DiskFullError
from topicring.storage.files import Content, MemoryFile

MANIFEST = Manifest(exchange_id="test", dimensions=2)
ORIGIN = bytes(8)
WORDS = [f"word{number}" for number in range(50)]


@pytest.fixture(autouse=True)
def small_segments():
    with use_small_segments():
        yield


def generate_batch(row_count, seed=0):
    """One row in five is inline."""
    rng = np.random.default_rng(seed)
    metadata = [
        {"n": row % 7, "text": " ".join(rng.choice(WORDS, 40 * bool(row % 5)))}
        for row in range(row_count)
    ]
    return build_sorted_batch(MANIFEST, rng.random((row_count, 2)), metadata=metadata)


def store_rows(batch):
    """Return a table that was opened from its files, and its content."""
    store = RecordingStore()
    parts = (part.encode() for part in batch.split(10_000))
    content = DescriptorTable.from_batches(MANIFEST, parts, store).capture().persist(store)
    return DescriptorTable.open(MANIFEST, content), content


def read_answers(table):
    query = Query(ORIGIN, 1000, filter=compile_filter({"metadata.n": 3}))
    return (
        search_table(table, ORIGIN, 1000, math.inf, KEY_SPACE),
        table.scan(KEY_SPACE, 1000),
        search_view(table.freeze_view(), query, KEY_SPACE),
        list(table.capture().export_batches()),
        table.compute_checksum(KEY_SPACE),
    )


@pytest.mark.parametrize("row_count", [20, 120], ids=["uncompressed", "compressed"])
def test_flipped_bit_in_any_part_is_reported_and_reaches_no_answer(row_count):
    table, content = store_rows(generate_batch(row_count))
    assert bool(table._segments[0].dictionary) == (row_count == 120)
    [file], expected = content.files, read_answers(table)
    rng, size = np.random.default_rng(0), len(file.data)
    for offset in {*rng.integers(size, size=300).tolist(), *range(size - 500, size)}:
        bit, file.damage = 1 << offset % 8, None
        file.data[offset] ^= bit
        with pytest.raises(CorruptDataError):
            read_answers(DescriptorTable.open(MANIFEST, content))
        assert file.damage
        file.data[offset] ^= bit
    assert read_answers(table) == expected


def test_each_kind_of_read_fails_on_a_damaged_block_and_works_after_the_repair():
    table, content = store_rows(generate_batch(120))
    [file], expected = content.files, read_answers(table)
    query = Query(ORIGIN, 1000, filter=compile_filter({"metadata.n": 3}))
    file.data[100] ^= 1
    assert table.try_search(query, KEY_SPACE, 1 << 40) is None
    for read in (
        table.search(ORIGIN, 1000, math.inf, KEY_SPACE).load_payloads,
        lambda: table.scan(KEY_SPACE, 1000),
        lambda: search_view(table.freeze_view(), query, KEY_SPACE),
        lambda: list(table.capture().export_batches()),
    ):
        with pytest.raises(CorruptDataError, match="block at offset 0"):
            read()
    file.data[100] ^= 1
    assert read_answers(table) == expected


def test_short_file_is_refused():
    _, content = store_rows(generate_batch(20))
    [file] = content.files
    while file.data:
        del file.data[-97:]
        with pytest.raises(CorruptDataError):
            DescriptorTable.open(MANIFEST, content)


def test_marks_that_are_damaged_or_of_another_file_are_refused():
    table, (chunks, files) = store_rows(generate_batch(400))
    expected = read_answers(table)
    for wrong_chunks in (chunks[::-1], chunks[1:]):
        with pytest.raises(CorruptDataError):
            DescriptorTable.open(MANIFEST, Content(wrong_chunks, files))
    for offset in range(len(chunks[0])):
        chunk = bytearray(chunks[0])
        chunk[offset] ^= 1 << offset % 8
        try:
            opened = DescriptorTable.open(MANIFEST, Content([bytes(chunk), *chunks[1:]], files))
        except CorruptDataError:
            continue
        assert read_answers(opened) == expected  # zstd has an unused bit.


def test_merge_does_not_copy_a_damaged_block_and_loses_no_row():
    batch = generate_batch(120)
    table, content = store_rows(batch)
    table.delete(batch.slice(60, 120).key_data, None)
    content.files[0].data[100] ^= 1
    compaction = table.plan_compaction(IDLE_POLICY)
    with pytest.raises(CorruptDataError):
        compaction.run(RecordingStore())
    table.finish_compaction(compaction)
    content.files[0].data[100] ^= 1
    assert table.scan(KEY_SPACE, 1000) == batch.slice(0, 60)


def test_failed_writes_leave_the_rows_in_memory_and_can_be_repeated():
    batch, table, store = generate_batch(120), DescriptorTable(MANIFEST), RecordingStore()
    table.upsert(batch)
    capture = table.capture()
    with mock.patch.object(MemoryFile, "finish", side_effect=DiskFullError("full")):
        with pytest.raises(DiskFullError):
            capture.persist(store)
        table.delete(batch.slice(60, 120).key_data, None)
        compaction = table.plan_compaction(IDLE_POLICY)
        with pytest.raises(DiskFullError):
            compaction.run(store)
        table.finish_compaction(compaction)
    assert table.scan(KEY_SPACE, 1000) == batch.slice(0, 60)
    assert DescriptorTable.open(MANIFEST, capture.persist(store)).scan(KEY_SPACE, 1000) == batch


def test_checkpoint_writes_only_new_segments_also_from_two_threads():
    table, store = DescriptorTable(MANIFEST), RecordingStore()
    table.upsert(generate_batch(200))
    with ThreadPoolExecutor(2) as executor:
        first, second = executor.map(table.capture().persist, [store, store])
    assert first.files == second.files == store.files
    table.upsert(generate_batch(10, seed=1))
    assert table.capture().persist(store).files == [*first.files, store.files[1]] == store.files


def test_uncached_payloads_are_requested_together_and_only_by_the_blocking_read():
    batch, reference = generate_batch(120), ReferenceTable(MANIFEST)
    reference.upsert(batch)
    table, content = store_rows(batch)
    [file], calls = content.files, mock.Mock()
    file.is_cached = False
    calls.read_at.side_effect = file.read_at
    with mock.patch.multiple(file, read_at=calls.read_at, prefetch=calls.prefetch):
        pending = table.search(ORIGIN, 20, math.inf, KEY_SPACE)
        assert table.try_search(Query(ORIGIN, 20), KEY_SPACE, 1 << 40) is None
        assert table.delete(batch.key_data, "bob") == b"\x02" * len(batch)
        assert table.select_keys(batch.key_data).gather_publishers() == ["alice"] * len(batch)
        assert table.capture().count_publishers() == {"alice": len(batch)}
        table.select_page(KEY_SPACE, 1000, "alice").read_digests()
        table.compute_checksum(KEY_SPACE)
        table.upsert(batch.slice(0, 60))
        table.delete_interval(KEY_SPACE)
        assert isinstance(pending, PendingHits) and not calls.mock_calls
        expected, count = reference.search(ORIGIN)[:20], pending.missing_count
        unread_hits = HITS_DECODER.decode(pending.encoded)
        assert [hit[:2] for hit in unread_hits] == [hit[:2] for hit in expected]
        assert load_hits(pending) == expected
    assert [call[0] for call in calls.mock_calls] == ["prefetch"] * count + ["read_at"] * count


def test_reads_count_as_in_flight_only_once_the_file_has_served_a_nonblocking_one():
    table, content = store_rows(generate_batch(120))
    [file], search = content.files, (ORIGIN, 20, math.inf, KEY_SPACE)
    file.is_cached = False
    assert not table.search(*search).is_in_flight
    file.is_cached = True
    expected = table.search(*search)
    file.is_cached = False
    pending = table.search(*search)
    assert pending.is_in_flight and not pending.try_load()
    file.is_cached = True
    assert pending.try_load() and HITS_DECODER.decode(pending.encoded) == expected


def test_structure_of_an_unknown_version_is_rebuilt():
    with mock.patch.object(segment_file, "STRUCTURE_VERSION", 1000):
        table, content = store_rows(generate_batch(120))
    section = segment_file._read_header(content.files[0]).sections["structure"]
    content.files[0].data[section.offset : section.offset + 64] = b"\xff" * 64
    assert read_answers(DescriptorTable.open(MANIFEST, content)) == read_answers(table)


def test_wide_vectors_are_cold_and_verified_one_by_one():
    manifest, store = Manifest(exchange_id="test", dimensions=40), RecordingStore()
    batch = build_sorted_batch(manifest, np.random.default_rng(0).random((200, 40)))
    table = DescriptorTable(manifest)
    for first_row in range(2):
        table.upsert(batch.take(range(first_row, 200, 2)))
        table.capture().persist(store)
    compact_table(table, store=store)
    table = DescriptorTable.open(manifest, table.capture().persist(store))
    [segment], rows = table._segments, np.array([150, 3, 4, 77])
    assert len(store.files) == 3 and not segment.arrays.vectors.size
    assert table.scan(KEY_SPACE, 1000) == batch
    store.files[-1].data[5 * 160] ^= 1
    assert (segment.read_vectors(rows) == batch.vectors[rows]).all()
    with pytest.raises(CorruptDataError):
        segment.read_vectors(np.array([5]))


def test_split_hands_over_whole_files():
    batch = generate_batch(1000)
    table, content = store_rows(batch)
    first_count = len(DescriptorTable.open(MANIFEST, content).capture().spans[0].states)
    starts = sorted(segment.get_key(0) for segment in table._segments)
    last_row = [batch.get_key(row) for row in range(len(batch))].index(starts[2]) + 10
    assert len(starts) > 3 and first_count > 20
    store = RecordingStore()
    capture = table.capture(Interval(KEY_SPACE.start, batch.get_key(last_row)))
    handed = capture.persist(store)
    assert not store.files and len(set(handed.files) & set(content.files)) == 3
    target = DescriptorTable(MANIFEST)
    target.upsert(batch.slice(900, 1000))
    target.upsert_table(DescriptorTable.open(MANIFEST, handed))
    rows = list_rows(batch)
    assert list_rows(target.scan(KEY_SPACE, 1000)) == rows[:last_row] + rows[900:]


def test_sources_with_equal_hashes_are_told_apart():
    sources_by_hash = {}
    for number in range(1_000_000):
        source = f"https://data.example/{number}"
        other = sources_by_hash.setdefault(hash_source(encode_source_field(source)), source)
        if other != source:
            break
    assert other != source
    vectors = np.random.default_rng(0).random((600, 2))
    sources = [source, other, *map(str, range(598))]
    table, _ = store_rows(build_sorted_batch(MANIFEST, vectors, sources))
    assert len(table.select_page(KEY_SPACE, 10, source=source).rows) == 2
    [(_, _, payload)] = list_rows(table.scan(KEY_SPACE, 10, source=source))
    assert json.loads(payload)["source"] == source
    for options, count in (
        ({"filter": compile_filter({"source": source})}, 1),
        ({"filter": compile_filter({"source": {"in": [source, other]}})}, 2),
        ({"is_distinct": True}, 600),
    ):
        result = search_view(table.freeze_view(), Query(ORIGIN, 1000, **options), KEY_SPACE)
        assert len(HITS_DECODER.decode(result.encoded_hits)) == count


def test_dictionary_stays_until_the_payloads_change():
    table, _ = store_rows(generate_batch(120))
    store, dictionary = RecordingStore(), table._segments[0].dictionary
    table.upsert(generate_batch(30, seed=1))
    table.capture()
    compact_table(table, store=store)
    assert [segment.dictionary for segment in table._segments] == [dictionary]
    assert choose_dictionary(table.sample_rows(KEY_SPACE, 1000), [dictionary]) is dictionary
    rng = np.random.default_rng(2)
    metadata = [{"text": rng.bytes(100).hex()} for _ in range(100)]
    table.upsert(build_sorted_batch(MANIFEST, rng.random((100, 2)), metadata=metadata))
    expected = table.scan(KEY_SPACE, 1000)
    new_dictionary = choose_dictionary(table.sample_rows(KEY_SPACE, 1000), [dictionary])
    table.upsert(expected.slice(0, 1), new_dictionary)
    compact_table(table, store=store)
    assert table._segments[0].dictionary is new_dictionary not in (None, dictionary)
    assert table.scan(KEY_SPACE, 1000) == expected
