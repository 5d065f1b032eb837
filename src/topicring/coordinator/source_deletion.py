"""Deletes one publisher's descriptors of one source, in three steps.

1. List every range, with the log position of each answer.
2. Record a random attempt id under the request's *guard key* and under the kept key, by a deletion
   that matches no descriptor. Only the first attempt of a request gets past this step.
3. Delete each listed key, unless it was registered, or kept by a step 2, since its position.

So no version that is newer than the first recorded attempt is deleted. Of overlapping updates, take
the one whose step 2 is the last to find its kept key. Any deletion that another has yet to make was
listed before that step, so that key remains. Neither argument involves a clock.

After a complete listing, step 3 also records a marker for the source: see `source_markers`.
Without it the deletion is partial, because a late registration could undo it.
"""

import asyncio
import itertools
from dataclasses import dataclass

from topicring.coordinator.context import CoordinatorContext
from topicring.coordinator.scan import run_scan
from topicring.coordinator.writes import AbandonmentCheck, RowResult, SupersededError, delete_keys
from topicring.curve.interval import KEY_SPACE_END, KEY_SPACE_START, Interval, increment_key
from topicring.curve.interval_set import IntervalSet
from topicring.model import error_texts
from topicring.model.api import MAX_BATCH_SIZE
from topicring.model.errors import (
    ErrorReason,
    InvalidRequestError,
    NotFoundError,
    OutcomeUnknownError,
    OverloadedError,
    RequestExpiredError,
    TopicringError,
    UnavailableError,
)
from topicring.model.keys import split_keys
from topicring.model.request_id import compute_guard_key
from topicring.model.source_markers import compute_marker_key
from topicring.protocol.replica_messages import (
    GUARD_PREFIX,
    MARKER_PUBLISHER,
    LogPosition,
    RowOutcome,
    ScanRequest,
)

# Of the request's timeout. An unreachable range must leave time to delete in the others.
LISTING_TIMEOUT_FRACTION = 1 / 3
PAGE_SIZE = 256  # Every range may return a page at once.

_REPEAT_MESSAGE = (
    "an earlier attempt with this Idempotency-Key was recorded or cancelled, so this one deleted "
    "nothing. To delete this descriptor, send a new key"
)


@dataclass(frozen=True, slots=True)
class SourceSelector:
    publisher: str
    source: str
    kept_key: bytes | None = None
    # Keep the descriptors whose registration has a later request id. Unless this peer issued the
    # id, a proxy may have held the request.
    is_ordered_by_issue_time: bool = False

    def build_scan(self, interval: Interval, limit: int, timeout: float) -> ScanRequest:
        """The response acknowledges the absence of each key that the scan omits."""
        return ScanRequest(interval, limit, self.publisher, self.source, timeout, needs_copies=True)


async def delete_source(
    context: CoordinatorContext,
    selector: SourceSelector,
    request_id: bytes,
    timeout: float,
    is_abandoned: AbandonmentCheck,
    token: str,
) -> tuple[dict[bytes, RowResult], list[Interval]]:
    """Return each listed key's result, and the intervals that failed. An error deletes nothing."""
    if timeout <= 0:
        raise UnavailableError("nothing was deleted: the timeout passed before the request started")
    context.write_clock.read_wall_time()  # A jump of the clock during the listing must show.
    arrival_time = context.runtime.get_time()
    deadline = arrival_time + timeout

    def get_timeout() -> float:
        return deadline - context.runtime.get_time()

    positions: dict[bytes, LogPosition] = {}
    keys, missing = await _list_keys(
        context, selector, LISTING_TIMEOUT_FRACTION * timeout, positions
    )
    kept_key = selector.kept_key
    guard_keys, is_kept_key_absent = [compute_guard_key(request_id, kept_key)], False
    if kept_key is not None:
        if kept_key not in positions:
            is_kept_key_absent = not await _has_key(context, selector, kept_key, get_timeout())
        if keys and not is_kept_key_absent:
            guard_keys.append(kept_key)
    attempt_name = f"{GUARD_PREFIX}{context.runtime.rng.getrandbits(64):x}"
    guards = await delete_keys(
        context,
        guard_keys,
        attempt_name,
        request_id,
        get_timeout(),
        is_abandoned,
        token=token,
        arrival_time=arrival_time,
    )
    for guard in guards:
        if isinstance(guard, OutcomeUnknownError):
            raise UnavailableError(
                "nothing was deleted: the range that records this request is silent"
            )
        if isinstance(guard, TopicringError) and not isinstance(guard, InvalidRequestError):
            raise guard
    is_repeat = any(isinstance(guard, InvalidRequestError) for guard in guards)
    if kept_key is not None and (is_kept_key_absent or RowOutcome.ABSENT in guards[1:]):
        suffix = f"; {error_texts.EARLIER_ATTEMPT}, and may have deleted some" if is_repeat else ""
        raise NotFoundError(
            f"{error_texts.NOTHING_DELETED}except must be the id of one of "
            f"{selector.publisher}'s descriptors of this source, got {kept_key.hex()}{suffix}",
            reason=ErrorReason.ABSENT_AFTER_EARLIER_ATTEMPT
            if is_repeat
            else ErrorReason.ABSENT_DESCRIPTOR,
        )
    if keys and is_repeat:
        return dict.fromkeys(keys, InvalidRequestError(_REPEAT_MESSAGE)), missing
    marker_key = compute_marker_key(selector.publisher, selector.source)
    marker_keys = [] if missing else [marker_key]
    marker = delete_keys(
        context,
        marker_keys,
        MARKER_PUBLISHER,
        request_id,
        get_timeout(),
        is_abandoned,
        token=token,
        arrival_time=arrival_time,
    )
    deletion = delete_keys(
        context,
        keys,
        selector.publisher,
        request_id,
        get_timeout(),
        is_abandoned,
        read_positions=positions,
        is_ordered_by_issue_time=selector.is_ordered_by_issue_time,
        token=token,
        arrival_time=arrival_time,
    )
    markers, results = await asyncio.gather(marker, deletion)
    # A range in which `request_id` has expired reports every source as marked at that time.
    if markers and not isinstance(markers[0], RowOutcome | RequestExpiredError):
        route = context.range_map.find_route(marker_key)
        missing = [route.interval if route else Interval(marker_key, increment_key(marker_key))]
    # Clients continue with a new key after this error.
    results = [
        InvalidRequestError(str(result)) if isinstance(result, SupersededError) else result
        for result in results
    ]
    return dict(zip(keys, results, strict=True)), missing


async def _list_keys(
    context: CoordinatorContext,
    selector: SourceSelector,
    timeout: float,
    positions: dict[bytes, LogPosition],
) -> tuple[list[bytes], list[Interval]]:
    """Return up to MAX_BATCH_SIZE ascending keys, and the intervals that may hold more."""
    keys: list[bytes] = []
    missing = IntervalSet()
    deadline = context.runtime.get_time() + timeout

    async def list_interval(start: bytes, end: bytes) -> None:
        while start < end:
            interval, remaining = Interval(start, end), deadline - context.runtime.get_time()
            if remaining <= 0 or len(keys) >= MAX_BATCH_SIZE:
                return missing.add(interval)
            request = selector.build_scan(interval, PAGE_SIZE, remaining)
            try:
                rows, next_start = await run_scan(context, request, positions)
            except (UnavailableError, OverloadedError):
                return missing.add(interval)
            page = [key for key in split_keys(rows.key_data) if key != selector.kept_key]
            if len(keys) + len(page) > MAX_BATCH_SIZE:
                return missing.add(interval)
            keys.extend(page)
            start = next_start or KEY_SPACE_END
        return None

    starts = (route.interval.start for route in context.range_map.routes)
    boundaries = sorted({KEY_SPACE_START, *starts, KEY_SPACE_END})
    await asyncio.gather(*itertools.starmap(list_interval, itertools.pairwise(boundaries)))
    return sorted(keys), list(missing)


async def _has_key(
    context: CoordinatorContext, selector: SourceSelector, key: bytes, timeout: float
) -> bool:
    interval = Interval(key, increment_key(key))
    request = selector.build_scan(interval, 1, max(timeout, 0.001))
    rows, _ = await run_scan(context, request)
    return len(rows) > 0
