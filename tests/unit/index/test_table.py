"""The table against a dict, with compactions and captures interleaved with mutations."""

import contextlib
import json
import math
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import numpy as np
import pytest
from numba.core.dispatcher import Dispatcher

from tests.support.batches import assemble_batch, get_payload
from tests.support.reference_table import (
    DISTRIBUTIONS,
    ReferenceTable,
    build_sorted_batch,
    choose_interval,
    compact_table,
    list_rows,
)
from tests.support.segment_files import RecordingStore, search_table, use_small_segments
from tests.support.tables import build_table, search_view
from topicring.cluster.manifest import build_manifest
from topicring.curve.interval import KEY_SPACE
from topicring.index.buffer import MAX_SEARCHED_ROWS
from topicring.index.capture import EXPORT_BATCH_BYTES
from topicring.index.compilation import warm_up_kernels
from topicring.index.compression import Dictionary
from topicring.index.memory import allocate_memory
from topicring.index.merge_policy import BULK_POLICY, IDLE_POLICY, LOAD_POLICY, STEADY_POLICY
from topicring.index.sealing import seal_batch
from topicring.index.table import DescriptorTable
from topicring.model.batch import DescriptorBatch, compute_payload_digests
from topicring.model.descriptor import encode_metadata, encode_payload
from topicring.model.filters import compile_filter
from topicring.model.keys import decode_keys, sort_unique_keys
from topicring.model.manifest import Manifest
from topicring.model.query import Query

MANIFEST = Manifest(exchange_id="test", dimensions=3)
WIDE_MANIFEST = Manifest(exchange_id="test", dimensions=130)
PUBLISHERS = ["al", "alice", "bob"]
POLICIES = [LOAD_POLICY, BULK_POLICY, STEADY_POLICY, IDLE_POLICY]
DICTIONARIES = [Dictionary(text * 20, 1.0) for text in (b'{"title":"tttt', b"publisher")]
SOURCES = ["a", "ab", 'quote",\\', "ü" * 300, *(f"https://data.example/{n}" for n in range(30))]


class TableModel:
    """Applies each random operation to a table and to the reference, and compares the results."""

    def __init__(self, seed, manifest=MANIFEST):
        self.manifest = manifest
        self.rng = np.random.default_rng(seed)
        self.generate_vectors = list(DISTRIBUTIONS.values())[seed % len(DISTRIBUTIONS)]
        self.table, self.reference = DescriptorTable(self.manifest), ReferenceTable(self.manifest)
        self.written = self.generate_batch(1)  # Every row so far, deleted ones included.
        self.compaction_steps = iter(())
        self.capture = (self.table.capture(), [])
        self.store = RecordingStore()
        self.dictionary = None

    def run_operations(self, count):
        operations = [
            *[self.insert_rows, self.advance_compaction] * 5,
            *[self.replace_rows, self.delete_rows, self.check_search] * 3,
            *[self.check_scan, self.check_statistics, self.check_lookup, self.check_capture],
            *[self.delete_interval, self.reopen_table, self.adopt_rows, self.evict_files],
            self.change_dictionary,
        ]
        for _ in range(count):
            self.choose_item(operations)()
        assert list_rows(self.table.scan(KEY_SPACE, 10**6)) == self.reference.scan()

    def choose_item(self, items):
        return items[self.rng.integers(len(items))]

    def choose_interval(self):
        return choose_interval(self.rng, list(self.reference.rows))

    def choose_written_rows(self):
        count = self.choose_item([1, 5, 100])
        batch = self.written.take(self.rng.integers(len(self.written), size=count))
        return batch.take(sort_unique_keys(batch.keys)[0])

    def generate_batch(self, count):
        sources = [self.choose_item(SOURCES) for _ in range(count)]
        vectors = self.generate_vectors(self.rng, (count, self.manifest.dimensions))
        lengths = self.rng.choice(self.choose_item([[0], [0, 100, 400]]), count)
        metadata = [{"title": "t" * length} if length else None for length in lengths]
        publisher = self.choose_item(PUBLISHERS)
        return build_sorted_batch(self.manifest, vectors, sources, publisher, metadata)

    def insert_rows(self):
        batch = self.generate_batch(self.choose_item([0, 1, 1, 1, 7, 128, 200]))
        self.written = DescriptorBatch.concatenate([self.written, batch], self.manifest.dimensions)
        self.upsert_rows(batch)

    def replace_rows(self):
        batch = self.choose_written_rows()
        metadata = encode_metadata({"title": "x" * self.choose_item([0, 3, 900])})
        fields = [json.loads(payload) for _, _, payload in list_rows(batch)]
        payloads = [encode_payload(row["publisher"], row["source"], metadata) for row in fields]
        batch = assemble_batch(batch.keys, batch.vectors, payloads)
        self.upsert_rows(batch)

    def upsert_rows(self, batch):
        self.reference.upsert(batch)
        if self.dictionary and self.rng.random() < 0.7:
            digests, batch = compute_payload_digests(batch), seal_batch(batch, self.dictionary)
            assert compute_payload_digests(batch) == digests
        self.table.upsert(batch, self.dictionary)

    def change_dictionary(self):
        self.dictionary = self.choose_item([None, *DICTIONARIES])

    def delete_rows(self):
        keys = self.choose_written_rows().keys.repeat(self.choose_item([1, 2]), axis=0).tobytes()
        publisher = self.choose_item([None, *PUBLISHERS])
        assert self.table.delete(keys, publisher) == self.reference.delete(keys, publisher)

    def delete_interval(self):
        interval = self.choose_interval()
        self.table.delete_interval(interval)
        self.reference.delete_interval(interval)

    def reopen_table(self):
        content = self.table.capture().persist(self.store)
        if self.rng.random() < 0.3:
            self.table, self.compaction_steps = (
                DescriptorTable.open(self.manifest, content),
                iter(()),
            )

    def adopt_rows(self):
        """Replace some rows with those of the last capture, as files."""
        capture, interval = self.capture[0], self.choose_interval()
        old_table = DescriptorTable.open(self.manifest, capture.persist(self.store))
        self.reference.rows.update((row[0], row) for row in self.capture[1] if row[0] in interval)
        content = old_table.capture(interval).persist(self.store)
        self.table.upsert_table(DescriptorTable.open(self.manifest, content))

    def evict_files(self):
        for file in self.store.files:
            file.is_cached = self.rng.random() < 0.5

    def advance_compaction(self):
        if step := next(self.compaction_steps, None):
            assert self.table.plan_compaction(IDLE_POLICY) is None
            step()
        elif compaction := self.table.plan_compaction(self.choose_item(POLICIES)):
            steps = [
                lambda: compaction.run(self.store),
                lambda: self.table.finish_compaction(compaction),
            ]
            is_abandoned = self.rng.random() < 0.1
            self.compaction_steps = iter(steps[1:] if is_abandoned else steps)

    def check_search(self):
        vector, interval = self.generate_batch(1).vectors.tobytes(), self.choose_interval()
        k = self.choose_item([1, 2, 20, 1000])
        expected = self.reference.search(vector, interval)[:k]
        assert search_table(self.table, vector, k, math.inf, interval) == expected

    def check_scan(self):
        interval, limit = self.choose_interval(), self.choose_item([1, 10, 10_000])
        for publisher in (None, self.choose_item([*PUBLISHERS, "", 'al","source":"a'])):
            for source in (None, self.choose_item(["", *SOURCES[:6]])):
                expected = self.reference.scan(interval, publisher, source)[:limit]
                assert list_rows(self.table.scan(interval, limit, publisher, source)) == expected
                max_bytes = self.choose_item([1, 300, 5000])
                page = self.table.scan(interval, limit, publisher, source, max_bytes)
                assert list_rows(page) == expected[: len(page)]
                assert len(page) == len(expected) or page.byte_count >= max_bytes
                assert page.slice(0, -1).byte_count < max_bytes + 12  # A batch's header.

    def check_statistics(self):
        interval = self.choose_interval()
        rows = self.reference.scan(interval)
        assert self.table.count_rows(interval) == len(rows)
        assert self.table.row_count == len(self.reference.rows)
        publishers = Counter(json.loads(row[2])["publisher"] for row in rows)
        assert self.table.capture(interval).count_publishers() == publishers
        page = self.table.scan(interval, 50, "bob")
        digests = DescriptorBatch.from_digests(page.key_data, compute_payload_digests(page))
        assert self.table.select_page(interval, 50, "bob").read_digests() == digests
        vectors = np.frombuffer(b"".join(row[1] for row in rows), np.float32).reshape(
            -1, self.manifest.dimensions
        )
        low, high = map(np.float64, self.manifest.bounds)
        outside_count = ((vectors < low) | (vectors > high)).any(axis=1).sum()
        assert self.table.count_outside_bounds(interval) == outside_count
        for rank in (0, len(rows) // 3, len(rows) - 1) if rows else ():
            assert self.table.get_key_at_rank(interval, rank) == rows[rank][0]
        with pytest.raises(IndexError, match="rank"):
            self.table.get_key_at_rank(interval, len(rows))

    def check_lookup(self):
        keys, rows = self.choose_written_rows().keys, self.reference.rows
        expected = [rows[key] for key in map(bytes, keys) if key in rows]
        assert list_rows(self.table.select_keys(keys.tobytes()).read_batch()) == expected

    def check_capture(self):
        """Read the previous capture, which the mutations since then must not have changed."""
        capture, expected = self.capture
        for restored in (
            DescriptorTable.from_batches(self.manifest, capture.export_batches(), self.store),
            DescriptorTable.open(self.manifest, capture.persist(self.store)),
        ):
            assert list_rows(restored.scan(KEY_SPACE, 10**6)) == expected
        self.capture = (self.table.capture(), self.reference.scan())
        copy = DescriptorTable.from_batches(self.manifest, self.capture[0].export_batches())
        interval = self.choose_interval()
        assert copy.compute_checksum(interval) == self.table.compute_checksum(interval)


def generate_batch(row_count):
    return build_sorted_batch(MANIFEST, np.random.default_rng(0).normal(size=(row_count, 3)))


def create_table(*batches):
    table = DescriptorTable(MANIFEST)
    for batch in batches:
        table.upsert(batch)
    return table


@pytest.mark.parametrize("seed", range(16))
def test_random_operations_match_the_reference(seed):
    with use_small_segments() if seed % 4 else contextlib.nullcontext():
        TableModel(seed).run_operations(400)


@pytest.mark.parametrize("seed", [0, 2, 5])
def test_random_operations_on_wide_vectors_match_the_reference(seed):
    with use_small_segments():
        TableModel(seed, build_wide_manifest() if seed else WIDE_MANIFEST).run_operations(300)


def build_wide_manifest():
    sample = np.random.default_rng(0).normal(size=(2000, WIDE_MANIFEST.dimensions))
    return build_manifest({"dimensions": WIDE_MANIFEST.dimensions, "sample": sample})


def test_deletions_during_a_threaded_compaction_are_kept():
    batch = generate_batch(20_000)
    table = create_table()
    for start in range(4):
        table.upsert(batch.take(range(start, 20_000, 4)))
        assert table.count_rows(KEY_SPACE) == 5000 * (start + 1)  # It flushes the buffer.
    compaction = table.plan_compaction(BULK_POLICY)
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(compaction.run)
        for start in range(0, 10_000, 20):
            assert table.delete(batch.slice(start, start + 20).key_data, "alice") == bytes(20)
        future.result()
    table.finish_compaction(compaction)
    assert len(table._segments) == 1
    assert table.scan(KEY_SPACE, 20_000).encode() == batch.slice(10_000, 20_000).encode()


def test_segment_count_stays_logarithmic():
    batch, table = generate_batch(3000), create_table()
    for row in range(len(batch)):
        table.upsert(batch.slice(row, row + 1))
        compact_table(table, BULK_POLICY)
        assert len(table._segments) <= 18
    compact_table(table)
    assert len(table._segments) <= 3


def test_single_rows_are_buffered_until_the_buffer_is_full():
    batch = generate_batch(MAX_SEARCHED_ROWS)
    table = create_table(*(batch.slice(row, row + 1) for row in range(1, len(batch))))
    assert table.count_rows(KEY_SPACE) == table.row_count == len(batch) - 1
    assert len(table._segments) == 0
    table.upsert(batch.slice(0, 1))
    assert len(table._segments) == 1
    assert table.scan(KEY_SPACE, len(batch)) == batch


def test_search_flushes_the_buffer_only_for_a_row_within_its_radius():
    tied = build_sorted_batch(MANIFEST, np.ones((2, 3)))
    table = create_table(tied.slice(1, 2))
    assert table.search(bytes(12), 1, math.inf, KEY_SPACE)[0][1] == tied.get_key(1)
    table.upsert(build_sorted_batch(MANIFEST, np.full((1, 3), 2.0)))
    assert table.search(bytes(12), 1, math.inf, KEY_SPACE)[0][1] == tied.get_key(1)
    assert len(table._segments) == 1
    table.upsert(tied.slice(0, 1))
    assert table.search(bytes(12), 1, math.inf, KEY_SPACE)[0][1] == tied.get_key(0)


def test_count_outside_bounds_flushes_the_buffer_only_for_a_row_outside():
    table = create_table(build_sorted_batch(MANIFEST, np.array([[-1.0, 0.0, 2.0]])))
    assert table.count_outside_bounds(KEY_SPACE) == len(table._segments) == 0
    table.upsert(build_sorted_batch(MANIFEST, np.array([[0.0, 0.0, 2.5]])))
    assert table.count_outside_bounds(KEY_SPACE) == 1


def test_replaced_and_deleted_rows_of_buffered_batches_are_not_found():
    batch = generate_batch(10)
    table = create_table(batch.slice(0, 6), batch.slice(4, 10))
    assert table.delete(batch.slice(3, 6).key_data, "alice") == bytes(3)
    assert (table.row_count, len(table._segments)) == (7, 0)
    hits = table.search(bytes(12), 10, math.inf, KEY_SPACE)
    assert sorted(hit[1] for hit in hits) == [batch.get_key(row) for row in (0, 1, 2, 6, 7, 8, 9)]


def test_buffered_row_is_deleted_only_by_its_publisher_and_only_once():
    batch = generate_batch(2)
    table = DescriptorTable.from_batches(MANIFEST, [batch.encode()])
    table.upsert(batch.slice(0, 1))
    outcomes = [table.delete(batch.get_key(0), name) for name in ("al", "alice", "alice")]
    assert outcomes == [b"\x02", b"\x00", b"\x01"]
    assert table.scan(KEY_SPACE, 2) == batch.slice(1, 2)


def test_buffered_batches_become_one_segment_with_the_last_row_of_each_key():
    old = generate_batch(300)
    new = assemble_batch(old.keys, old.vectors, [b"new"] * 300)
    table = create_table(
        new.slice(0, 1), old, new.slice(100, 300), new.slice(99, 100), old.slice(200, 300)
    )
    assert len(table._segments) == 0
    expected = list_rows(old)[:99] + list_rows(new)[99:200] + list_rows(old)[200:]
    assert list_rows(table.scan(KEY_SPACE, 1000)) == expected
    assert len(table._segments) == 1


def test_checksum_depends_on_every_key_and_payload():
    batch = generate_batch(3)
    first, second, third = (get_payload(batch, row) for row in range(3))
    other_keys = batch.keys.copy()
    other_keys[2, -1] ^= 1
    variants = [
        batch,
        batch.slice(0, 2),
        assemble_batch(other_keys, batch.vectors, [first, second, third]),
        assemble_batch(batch.keys, batch.vectors, [second, first, third]),
        assemble_batch(batch.keys, batch.vectors, [first, second, third + b" "]),
    ]
    checksums = {create_table(variant).compute_checksum(KEY_SPACE) for variant in variants}
    assert len(checksums) == len(variants)


def test_arbitrary_payloads_and_many_publishers_survive_a_merge():
    rng, batch = np.random.default_rng(0), generate_batch(3000)
    payloads = [encode_payload(f"publisher-{row % 700}", f"source-{row}") for row in range(1000)]
    payloads += [b"a" * length for length in rng.integers(0, 700, 1000)]
    payloads += [rng.bytes(length) for length in rng.integers(0, 4, 1000)]
    batch = assemble_batch(batch.keys, batch.vectors, payloads[::-1])
    table = DescriptorTable.from_batches(MANIFEST, [batch.slice(0, 1000).encode()])
    table.upsert(batch.slice(1000, 3000))
    compact_table(table)
    assert table.scan(KEY_SPACE, 3000).encode() == batch.encode()


def test_payloads_that_differ_in_a_few_bytes_are_restored():
    rng, batch = np.random.default_rng(0), generate_batch(2000)
    template, payloads = rng.bytes(900), []
    for _ in range(len(batch)):
        payload = bytearray(template)
        for position in rng.integers(0, 900, rng.integers(6)):
            payload[position : position + 1] = rng.bytes(rng.choice([0, 1, 1, 1, 2]))
        payloads.append(b"publisher," + payload)
    batch = assemble_batch(batch.keys, batch.vectors, payloads)
    assert create_table(batch).scan(KEY_SPACE, 2000) == batch


def test_lowest_and_highest_keys_are_stored():
    keys = decode_keys(bytes(48) + b"\xff" * 48)
    batch = assemble_batch(keys, np.zeros((2, 3), np.float32), [b"low", b"high"])
    table = create_table(batch)
    assert list_rows(table.scan(KEY_SPACE, 1)) == list_rows(batch)[:1]
    assert [hit[2] for hit in table.search(bytes(12), 5, 0.0, KEY_SPACE)] == [b"low", b"high"]


def test_captured_batches_are_bounded_in_size():
    sources = [f"{row:02000d}" for row in range(1500)]
    table = create_table(build_sorted_batch(MANIFEST, np.ones((1500, 3)), sources))
    sizes = [len(data) for data in table.capture().export_batches()]
    assert max(sizes) <= EXPORT_BATCH_BYTES < sum(sizes)


def test_restore_builds_one_segment_from_each_ascending_run():
    old = generate_batch(6000)
    new = assemble_batch(old.keys, old.vectors, [b"new"] * 6000)
    parts = [old.slice(0, 3000), old.slice(3000, 6000), new.slice(10, 200), new.slice(200, 400)]
    table = DescriptorTable.from_batches(MANIFEST, (part.encode() for part in parts))
    assert [len(segment.states) for segment in table._segments] == [6000, 390]
    expected = list_rows(old)[:10] + list_rows(new)[10:400] + list_rows(old)[400:]
    assert list_rows(table.scan(KEY_SPACE, 10_000)) == expected


def test_large_memory_is_released_only_after_its_last_view():
    with mock.patch("_thread.start_new_thread") as start_thread:
        view = allocate_memory(9 << 20)[64:].view(np.uint32)[1:]
        view[:] = 7
        start_thread.assert_not_called()
        del view
        release_pages, (mapping,) = start_thread.call_args.args
    assert mapping[68] == mapping[-4] == 7
    release_pages(mapping)
    assert mapping[68] == mapping[-4] == 0


def test_invalid_mutations_are_refused_and_change_nothing():
    batch = generate_batch(5)
    table = create_table(batch)
    for rows in ([1, 0], [1, 1]):
        with pytest.raises(ValueError, match="strictly ascending"):
            table.upsert(batch.take(rows))
    with pytest.raises(ValueError, match="dimensions must be 3, got 16"):
        table.upsert(build_sorted_batch(Manifest(exchange_id="test"), np.ones((1, 16))))
    with pytest.raises(ValueError, match="keys must be a multiple of 48 bytes"):
        table.delete(batch.key_data[:-1], None)
    assert list_rows(table.scan(KEY_SPACE, 10)) == list_rows(batch)


def count_signatures():
    return {
        (module_name, name): len(value.signatures)
        for module_name, module in sys.modules.items()
        if module_name.startswith("topicring.")
        for name, value in vars(module).items()
        if isinstance(value, Dispatcher)
    }


def check_warm_up():
    warm_up_kernels(Manifest(exchange_id="test"))
    warm_up_kernels(WIDE_MANIFEST)
    expected = count_signatures()
    with use_small_segments():
        TableModel(0).run_operations(400)
        TableModel(0, WIDE_MANIFEST).run_operations(200)
    table = build_table([{"n": row, "text": "x" * (row % 400)} for row in range(600)])
    table.capture().persist(RecordingStore())
    for conditions in ({"metadata.n": 7}, {"publisher": "b"}, {"source": "source"}):
        view = table.freeze_view()
        for _ in range(2):
            search_view(
                view, Query(bytes(8), 5, 9.0, True, None, compile_filter(conditions)), KEY_SPACE
            )
            view.work += 1 << 40  # Masks are due.
    create_table().is_any_within(bytes(12), bytes(24), 1)
    assert count_signatures() == expected


def test_nothing_compiles_after_warm_up():
    """Uses a new process, because other tests load kernels into this one."""
    code = f"from {__name__} import check_warm_up; check_warm_up()"
    subprocess.run([sys.executable, "-c", code], cwd=Path(__file__).parents[3], check=True)
