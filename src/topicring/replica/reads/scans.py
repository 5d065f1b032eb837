"""Answers a page of a listing from the applied state, unless a pending write could change it."""

from topicring.curve.interval import Interval
from topicring.index.row_selection import encode_source_stub
from topicring.model.batch import DescriptorBatch
from topicring.model.descriptor import encode_payload_prefix, encode_source_field
from topicring.model.keys import decode_keys, search_keys
from topicring.protocol.commands import Write
from topicring.protocol.replica_messages import LogPosition, ScanReply, ScanRequest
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
    page = state.table.select_page(
        interval, request.limit, request.publisher, request.source, MAX_SCAN_BYTES
    )
    if pending and may_change_page(
        pending,
        Interval(interval.start, page.end),
        page.rows.gather_key_data(),
        request.publisher,
        request.source,
    ):
        return None
    if (rows := try_read_rows(page)) is not None:
        return ScanReply(rows.encode(), page.end, position=position)
    return ColdReply(lambda: ScanReply(page.read_batch().encode(), page.end, position=position))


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
