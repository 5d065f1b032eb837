"""Answers a page of a listing from the applied state, unless a pending write could change it."""

import sys

from topicring.curve.interval import KEY_BYTES, Interval, increment_key
from topicring.index.row_selection import encode_source_stub
from topicring.index.scan_page import ScanPage
from topicring.index.table import DescriptorTable
from topicring.model.batch import DescriptorBatch
from topicring.model.descriptor import encode_payload_prefix, encode_source_field
from topicring.model.keys import decode_keys, search_keys
from topicring.protocol.commands import Write
from topicring.protocol.replica_messages import (
    LogPosition,
    NarrowScanRequest,
    ScanReply,
    ScanRequest,
)
from topicring.replica.reads.cold import ColdReply, try_read_rows
from topicring.replica.reads.freshness import Pending, has_any_key
from topicring.replica.state.range_state import RangeState

MAX_SCAN_BYTES = 1 << 20


def scan_table(
    state: RangeState,
    pending: Pending,
    request: ScanRequest,
    interval: Interval,
    position: LogPosition | None = None,
) -> ScanReply | ColdReply[ScanReply] | None:
    page = _select_page(state.table, request, interval)
    if pending and may_change_page(
        pending,
        Interval(interval.start, page.end),
        page.rows.gather_key_data(),
        request.publisher,
        request.source,
    ):
        return None
    if isinstance(request, NarrowScanRequest) and request.returns_digests:
        read, rows = page.read_digests, None if page.rows else page.read_digests()
    else:
        read, rows = page.read_batch, try_read_rows(page)
    if rows is not None:
        return ScanReply(rows.encode(), page.end, position=position)
    byte_count = min(int(page.rows.gather_row_bytes().sum()), MAX_SCAN_BYTES)
    return ColdReply(lambda: ScanReply(read().encode(), page.end, position=position), byte_count)


def _select_page(table: DescriptorTable, request: ScanRequest, interval: Interval) -> ScanPage:
    max_bytes = MAX_SCAN_BYTES
    if isinstance(request, NarrowScanRequest):
        if request.keys is not None:
            key_count = search_keys(decode_keys(request.keys), interval.end)
            rows = table.select_keys(request.keys[: key_count * KEY_BYTES], max_bytes)
            is_full = rows.gather_row_bytes().sum() >= max_bytes
            return ScanPage(rows, increment_key(rows.get_last_key()) if is_full else interval.end)
        if request.returns_digests and request.source is None:
            max_bytes = sys.maxsize
    return table.select_page(interval, request.limit, request.publisher, request.source, max_bytes)


def may_change_page(
    pending: Pending, answered: Interval, key_data: bytes, publisher: str | None, source: str | None
) -> bool:
    """`key_data` includes the keys of all rows in `answered` with `publisher` and `source`."""
    for command in pending:
        if not isinstance(command, Write) or not command.get_span().overlaps(answered):
            continue
        if command.rows is None:
            if has_any_key(command, key_data):
                return True
        elif _may_add_match(command.rows, answered, publisher, source):
            return True
    return False


def _may_add_match(
    rows: DescriptorBatch, interval: Interval, publisher: str | None, source: str | None
) -> bool:
    """A key determines its publisher and source, so a row that replaces a match is one too."""
    keys = decode_keys(rows.key_data)
    start, stop = search_keys(keys, interval.start), search_keys(keys, interval.end)
    fields = [b""]
    if source is not None:  # The rows of an applied deletion are stubs.
        fields = [encode_source_field(source), encode_source_stub(source)]
    elif publisher is not None:
        fields = [encode_payload_prefix(publisher)]
    span = rows.offsets[[start, stop]].tolist()
    return start < stop and any(rows.payloads.find(field, *span) >= 0 for field in fields)
