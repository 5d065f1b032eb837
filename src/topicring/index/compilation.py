"""Compiles or loads every kernel of the index, so that none compiles while a peer serves.

`python -m topicring.index.compilation INDEX...` runs independent JOBS, which together put the
slowest kernels into numba's cache.
"""

import math
import sys

import numpy as np

from topicring.curve.interval import KEY_BYTES, KEY_SPACE
from topicring.index.building import build_segment
from topicring.index.columns import MAX_INLINE_BYTES
from topicring.index.compaction import Compaction
from topicring.index.compression import Dictionary
from topicring.index.field_index import ensure_index
from topicring.index.field_lookup import RowLookup
from topicring.index.filtered_search import extract_values, match_hits
from topicring.index.hits import encode_hits
from topicring.index.merge_policy import MergePlan
from topicring.index.row_selection import encode_source_stub
from topicring.index.sealing import seal_batch
from topicring.index.search.searcher import HIT_DTYPE, warm_up_search
from topicring.index.search.wide_encoding import warm_up_clustering
from topicring.index.segment import Segment, list_columns
from topicring.index.table import DescriptorTable
from topicring.model.batch import DescriptorBatch, build_batch, compute_payload_digests
from topicring.model.descriptor import encode_metadata, encode_payload
from topicring.model.filters import compile_filter
from topicring.model.manifest import Manifest
from topicring.model.stepwise import finish_steps

_CONDITIONS = {"source": {"words": "source", "prefix": "s"}}


def warm_up_kernels(manifest: Manifest) -> None:
    for job in JOBS:
        job()
    batch = build_batch(manifest, "publisher", np.ones((1, manifest.dimensions)), ["source"])
    table = DescriptorTable.from_batches(manifest, [batch.take([0]).encode()])
    if table.is_wide:
        table.freeze_search(batch.vector_data, 1, math.inf, KEY_SPACE).load()
        warm_up_clustering()
    else:
        table.search(batch.vector_data, 1, math.inf, KEY_SPACE)
    table.select_keys(batch.key_data).read_stubs()
    encode_source_stub("source")
    table.upsert(batch)
    table.scan(KEY_SPACE, 1, source="source")
    table.sample_rows(KEY_SPACE, 1)
    table.compute_checksum(KEY_SPACE)
    table.capture().count_publishers()


def _build_example(
    key_byte: int = 0, dictionary: Dictionary | None = None, title_bytes: int = MAX_INLINE_BYTES
) -> Segment:
    metadata = encode_metadata({"title": "x" * title_bytes})
    payload = encode_payload("publisher", "source", metadata)
    offsets = np.array([0, len(payload)], np.uint32).tobytes()
    batch = DescriptorBatch(1, bytes([key_byte]) * KEY_BYTES, bytes(4), offsets, payload)
    if dictionary is not None:
        compute_payload_digests(seal_batch(batch, dictionary))
    return build_segment([batch], (0.0, 1.0), None, None, dictionary)


def _warm_up_hits() -> None:
    encoded, _ = encode_hits(
        list_columns([_build_example(title_bytes=1)]), bytes(HIT_DTYPE.itemsize), sys.maxsize
    )
    clauses = compile_filter(_CONDITIONS)
    finish_steps(match_hits(clauses, encoded, np.ones(1, np.bool_), lambda _: None))
    extract_values((clauses[0].field,), encoded)


def _warm_up_merges() -> None:
    dictionary = Dictionary(bytes(64), 1.0)
    compaction = Compaction(MergePlan([_build_example(0), _build_example(1, dictionary)]))
    compaction.sources[0].find_live_interval()
    compaction.run()
    compaction.move_rows()


def _warm_up_field_indexes() -> None:
    ensure_index(segment := _build_example(), None)
    for clauses in (compile_filter(_CONDITIONS), compile_filter({"source": "source"})):
        lookup = RowLookup(segment, 0, True, lambda _: None)
        finish_steps(lookup.narrow_segment(segment.search_segment, clauses))


JOBS = (warm_up_search, _warm_up_hits, _warm_up_merges, _warm_up_field_indexes)

if __name__ == "__main__":
    for argument in sys.argv[1:]:
        JOBS[int(argument)]()
