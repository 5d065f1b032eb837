"""Tests the payloads of encoded hits against a query's options. *Work* is in units of 20 ns."""

import numpy as np
from numpy.typing import NDArray

from topicring.curve.jit import bind_on_first_call, compile_kernel
from topicring.index.columns import Rows
from topicring.index.hits import LIST_HEADER_BYTES, find_payload, write_list_header
from topicring.index.records import are_bytes_equal, find_source_field, hash_bytes
from topicring.index.spans import Bytes, copy_bytes
from topicring.index.values import BUFFER_BYTES, BYTES_PER_WORK, PAYLOAD_WORK, matches_filter


@bind_on_first_call
@compile_kernel(nogil=True)
def append_matches(
    match_data: bytes,
    page_data: bytes,
    k: int,
    is_distinct: bool,
    data: Bytes,
    offsets: Rows,
    clauses: NDArray[np.int64],
) -> tuple[bytes, int, int, int]:
    """Append the hits of `page_data` that satisfy a `Program` to `match_data`, up to `k` in all.

    Return the encoded hits and their count, the number of tested hits, and the work.
    """
    matches, page = np.frombuffer(match_data, np.uint8), np.frombuffer(page_data, np.uint8)
    output, key = np.empty(len(matches) + len(page), np.uint8), np.empty(BUFFER_BYTES, np.uint8)
    sources, source_hashes = np.empty((k, 2), np.int64), np.empty(k, np.uint32)
    output_stop = copy_bytes(matches, 0, len(matches), output, 0)
    offset, match_count, tested_count, work = LIST_HEADER_BYTES, 0, 0, 0
    while offset < len(matches):
        start, offset = find_payload(matches, offset)
        if is_distinct:
            first, last = find_source_field(matches, start, offset)
            sources[match_count, 0], sources[match_count, 1] = first, last - first
            source_hashes[match_count] = hash_bytes(matches, first, last)
        match_count += 1
    stop = LIST_HEADER_BYTES
    while stop < len(page) and match_count < k:
        offset = stop
        start, stop = find_payload(page, offset)
        tested_count += 1
        work += PAYLOAD_WORK + (stop - start) * max(len(clauses), 1) // BYTES_PER_WORK
        if not matches_filter(page[start:stop], stop - start, data, offsets, clauses, key):
            continue
        if is_distinct:
            first, last = find_source_field(page, start, stop)
            source_hash, is_repeated = hash_bytes(page, first, last), False
            work += match_count // BYTES_PER_WORK
            for index in range(match_count):
                if source_hashes[index] == source_hash and sources[index, 1] == last - first:
                    is_repeated |= are_bytes_equal(
                        output, sources[index, 0], page, first, last - first
                    )
            if is_repeated:
                continue
            sources[match_count, 0] = output_stop + first - offset
            sources[match_count, 1], source_hashes[match_count] = last - first, source_hash
        output_stop = copy_bytes(page, offset, stop, output, output_stop)
        match_count += 1
    write_list_header(output, match_count)
    return output[:output_stop].tobytes(), match_count, tested_count, work
