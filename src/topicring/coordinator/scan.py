"""Reads descriptors in key order, one range after another, and never skips a key."""

from collections.abc import Sequence

import msgspec

from topicring.coordinator.context import CoordinatorContext
from topicring.coordinator.fanout import Fanout
from topicring.curve.interval import KEY_BYTES, Interval
from topicring.model.batch import DescriptorBatch
from topicring.model.errors import UnavailableError
from topicring.model.keys import decode_keys, search_keys, split_keys
from topicring.model.ring import RangeRecord
from topicring.protocol.replica_messages import (
    NARROW_SCAN,
    SCAN,
    LogPosition,
    NarrowScanRequest,
    ScanReply,
    ScanRequest,
)
from topicring.runtime.memory_budget import Reservation

MAX_PAGE_BYTES = 2 << 20  # The event loop copies a page several times.


async def run_scan(
    context: CoordinatorContext,
    request: ScanRequest,
    positions: dict[bytes, LogPosition] | None = None,
) -> tuple[DescriptorBatch, bytes | None]:
    """Return one page of matches and the key that follows it; None at the end of the interval.

    Add to `positions` the log position at which each match was read.
    """
    plan = ScanPlan(context, request)
    fanout = Fanout(context, plan, context.scan_hedge_delay, request.timeout, plan.memory)
    try:
        missing = await fanout.run()
    finally:
        plan.memory.release()  # The caller counts the page for as long as it holds it.
    if missing:
        raise UnavailableError(f"range {missing[0]} is unreachable: {fanout.last_failure}")
    for batch, position in zip(plan.batches, plan.positions, strict=True):
        if positions is not None and position is not None:
            positions.update(dict.fromkeys(split_keys(batch.key_data), position))
    rows = DescriptorBatch.concatenate(plan.batches, plan.dimensions)
    return rows, None if plan.cursor == request.interval.end else plan.cursor


class ScanPlan:
    """The `ReadPlan` of a page. `batches` holds every match below `cursor`."""

    def __init__(self, context: CoordinatorContext, request: ScanRequest) -> None:
        narrowing = request if isinstance(request, NarrowScanRequest) else None
        self.method = NARROW_SCAN if narrowing else SCAN
        self.dimensions = (
            0 if narrowing and narrowing.returns_digests else context.manifest.dimensions
        )
        self._keys = narrowing.keys if narrowing else None
        self.batches: list[DescriptorBatch] = []
        self.positions: list[LogPosition | None] = []
        self.cursor = request.interval.start
        self.memory = Reservation(context.runtime.memory_budget, "scans")
        self._context = context
        self._request = request
        self._row_count = 0
        self._byte_count = 0
        # A selective filter may need more ranges than fit the timeout; it gets a short page.
        self._page_end_time = context.runtime.get_time() + request.timeout / 2
        self._is_complete = False

    def find_needed(self) -> list[Interval]:
        if self._is_complete:
            return []
        remainder = Interval(self.cursor, self._request.interval.end)
        route = self._context.range_map.find_route(self.cursor)
        return [(route and remainder.intersect(route.interval)) or remainder]

    def select_batch(self, unasked: list[Interval], is_round_over: bool) -> Sequence[Interval]:
        return unasked

    def build_request(self, interval: Interval, record: RangeRecord, timeout: float) -> ScanRequest:
        limit = self._request.limit - self._row_count
        request = msgspec.structs.replace(
            self._request, interval=interval, limit=limit, timeout=timeout
        )
        if isinstance(request, NarrowScanRequest) and (keys := self._keys):
            request.keys = keys[
                _find_offset(keys, interval.start) : _find_offset(keys, interval.end)
            ]
        return request

    def accept_reply(self, interval: Interval, reply: ScanReply) -> None:
        answered = Interval(interval.start, reply.end)
        if not interval.covers(answered):
            raise ValueError(f"the reply for {answered} exceeds the requested {interval}")
        rows = DescriptorBatch.decode(reply.rows, self.dimensions)
        self.memory.add_bytes(rows.byte_count)
        self.batches.append(rows)
        self.positions.append(reply.position)
        self.cursor = reply.end
        if keys := self._keys:  # Skips the ranges that have none of them.
            offset = _find_offset(keys, reply.end)
            self.cursor = keys[offset : offset + KEY_BYTES] or self._request.interval.end
        self._row_count += len(rows)
        self._byte_count += rows.byte_count
        self._is_complete = (
            self.cursor == self._request.interval.end
            or self._row_count >= self._request.limit
            or self._byte_count >= MAX_PAGE_BYTES
            or self._context.runtime.get_time() >= self._page_end_time
        )


def _find_offset(keys: bytes, boundary: bytes) -> int:
    """Return the byte count of the ascending, concatenated `keys` that are below `boundary`."""
    return KEY_BYTES * search_keys(decode_keys(keys), boundary)
