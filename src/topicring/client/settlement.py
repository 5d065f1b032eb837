"""Keeps a write with an unknown outcome from undoing a later write of the same client.

A write counts as such from before its first byte is sent until a peer has proved its outcome.
A copy of such a write may still wait in a proxy or in the network. Before the client writes one of
its descriptors again, it cancels the earlier idempotency key for that descriptor. Only a peer can
compute a descriptor's id, so registrations are compared by the ids that a peer returns. Writes to
other descriptors never depend on the range of the unknown one.
"""

import contextlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, TypeVar
from urllib.parse import urlencode

from topicring.client.effects import Procedure
from topicring.client.encoding import encode_body
from topicring.client.refusals import decode_error
from topicring.client.retry import (
    RequestAttempts,
    RunningWrite,
    Session,
    UnknownWrite,
    is_retryable,
)
from topicring.model import api
from topicring.model.descriptor import parse_id, validate_publisher, validate_source
from topicring.model.errors import (
    ErrorReason,
    InvalidRequestError,
    OutcomeUnknownError,
    TooLargeError,
    TopicringError,
    UnavailableError,
)
from topicring.model.manifest import MAX_DIMENSIONS

T = TypeVar("T")
Item = api.RegisterRequest | str  # A row to register, or an id to delete.

# An older write is cancelled whole, which ends its cost in memory and in extra requests.
RETENTION = 900.0
CLEANUP_TIMEOUT = 1.0
CLEANUP_RETRY_INTERVAL = 60.0
# How long `settle_writes` lets the calls of other threads or tasks run before it cancels them.
RUNNING_WRITE_TIMEOUT = 1.0
RUNNING_WRITE_POLL_INTERVAL = 0.01
MAX_ITEMS_PER_REQUEST = 5_000


@contextlib.contextmanager
def track_write(
    session: Session, call: RequestAttempts, write: RunningWrite
) -> Iterator[RunningWrite]:
    """Enclose the attempts of `call`. The items that `write` has at the end stay unknown."""
    key = call.idempotency_key
    session.running_writes[key] = write
    try:
        yield write
    finally:
        record_unknown_write(session, key)


def record_unknown_write(session: Session, key: str) -> None:
    """Stop waiting for the outcome of the running write with this idempotency key."""
    if (running := session.running_writes.get(key)) and running.items:
        write = _describe_write(session, running.items)
        write.deleted_source = running.deleted_source
        if write.rows or write.ids:
            session.unknown_writes.setdefault(key, write)
    session.running_writes.pop(key, None)  # Last, so that another thread always finds the write.


def send_attempts(
    session: Session, call: RequestAttempts, write: RunningWrite, attempts: Procedure[T]
) -> Procedure[T]:
    """Run `attempts`. Raise a refusal, and clear `write`, only if nothing was written."""
    try:
        return (yield from attempts)
    except OutcomeUnknownError:
        raise
    except TopicringError as error:
        if not (yield from confirm_refusal(session, call, write.items)):
            raise describe_unproven_refusal(error) from error
        write.items = []
        raise


def confirm_refusal(
    session: Session, call: RequestAttempts, items: Iterable[Item]
) -> Procedure[bool]:
    """Return whether no copy of the refused `call` has written `items`, and none ever will."""
    if not call.has_unproven_refusal:
        return True
    write = _describe_write(session, items)
    try:
        yield from _compute_ids(session, call, [write])
        key, ids = call.idempotency_key, write.ids.copy()
        return (yield from _cancel_ids(session, call, key, write, ids))
    except TopicringError:
        return False


def describe_unproven_refusal(error: TopicringError) -> OutcomeUnknownError:
    unknown_outcome = OutcomeUnknownError(
        "the write was refused, but no peer confirmed that a proxy delivered no other copy of it: "
        f"{error}"
    )
    unknown_outcome.__cause__ = error
    return unknown_outcome


def cancel_unknown_writes(
    session: Session, call: RequestAttempts, items: Iterable[Item]
) -> Procedure[None]:
    """Cancel the unknown writes to `items`, within the deadline of the `call` that writes them."""
    yield from _cancel_old_writes(session, call)
    if not (writes := session.unknown_writes.copy()):
        return
    later = _describe_write(session, items)
    writes = {
        key: unknown_write
        for key, unknown_write in writes.items()
        if _may_share_ids(unknown_write, later)
    }
    with _refuse_on_failure():
        # Also without `writes`: while every request fails, unknown registrations do not accumulate.
        yield from _compute_ids(session, call, [*writes.values(), later])
        for key, write in writes.items():
            is_related = write.deleted_source in later.registered_sources
            ids = later.ids if is_related else write.ids & later.ids
            yield from _cancel_write(session, call, key, write, ids)


def _may_share_ids(first: UnknownWrite, second: UnknownWrite) -> bool:
    """Registrations of different sources have different ids."""
    sources, other_sources = first.registered_sources, second.registered_sources
    return not (sources and other_sources and sources.isdisjoint(other_sources))


def cancel_unknown_source_writes(
    session: Session, call: RequestAttempts, source: str, kept_key: bytes | None
) -> Procedure[None]:
    """Cancel the unknown registrations of `source`, and the unknown deletions by it."""
    yield from _cancel_old_writes(session, call)
    with _refuse_on_failure():
        for key, write in session.unknown_writes.copy().items():
            if source in write.registered_sources or source == write.deleted_source:
                yield from _compute_ids(session, call, [write])
                if kept_key is not None and write.deleted_source is not None:
                    write.ids.add(kept_key.hex())  # The guard key stops no started attempt.
                # Not the other sources of a batch: a full range accepts few cancellations.
                ids = {i for i in write.ids.copy() if write.sources_by_id.get(i, source) == source}
                yield from _cancel_write(session, call, key, write, ids)


@contextlib.contextmanager
def _refuse_on_failure() -> Iterator[None]:
    try:
        yield
    except TopicringError as error:
        error_type = UnavailableError if isinstance(error, OutcomeUnknownError) else type(error)
        raise error_type(
            "nothing was written, because an earlier write with an unknown outcome could not be "
            f"cancelled: {error}"
        ) from error


def settle_writes(session: Session, timeout: float | None) -> Procedure[None]:
    session.settlement_count += 1
    running_keys = set(session.running_writes.copy())
    if not (running_keys or session.unknown_writes):
        return
    call = RequestAttempts(session, timeout, is_write=True)
    deadline = session.clock() + min(RUNNING_WRITE_TIMEOUT, call.get_remaining_time() / 4)
    while not running_keys.isdisjoint(session.running_writes.copy()) and session.clock() < deadline:
        yield RUNNING_WRITE_POLL_INTERVAL
    for key in running_keys:
        record_unknown_write(session, key)
    try:
        yield from _cancel_whole_writes(session, call, session.unknown_writes.copy())
    except TopicringError as error:
        raise OutcomeUnknownError(
            f"{len(session.unknown_writes)} request(s) could not be cancelled, and may still take "
            f"effect: {error}"
        ) from error


def _cancel_whole_writes(
    session: Session, call: RequestAttempts, writes: dict[str, UnknownWrite]
) -> Procedure[None]:
    yield from _compute_ids(session, call, list(writes.values()))
    for key, write in writes.items():
        yield from _cancel_write(session, call, key, write, write.ids.copy())
        if write.deleted_source is not None:
            # Its guard key is taken now, so it can delete only what it has listed already.
            write.ids.update((yield from _list_ids(session, call, write.deleted_source)))
            write.deleted_source = None
            yield from _cancel_write(session, call, key, write, write.ids.copy())


def _cancel_old_writes(session: Session, parent: RequestAttempts) -> Procedure[None]:
    """A failure keeps the writes, and does not fail `parent`, which may need other ranges."""
    now = session.clock()
    if not session.unknown_writes or now < session.next_cleanup_time:
        return
    session.next_cleanup_time = now + CLEANUP_RETRY_INTERVAL
    call = RequestAttempts(
        session, min(CLEANUP_TIMEOUT, parent.get_remaining_time() / 4), is_write=True
    )
    with contextlib.suppress(TopicringError):
        for key, write in session.unknown_writes.copy().items():
            if now - write.recorded_at > RETENTION:
                write.recorded_at = now  # If this fails, the next cleanup starts with another.
                yield from _cancel_whole_writes(session, call, {key: write})


def _describe_write(session: Session, items: Iterable[Item]) -> UnknownWrite:
    """Omit the items that no exchange accepts. They may be too large to be sent for their ids."""
    write = UnknownWrite(session.clock(), [], set())
    for item in items:
        with contextlib.suppress(InvalidRequestError):
            if not isinstance(item, api.RegisterRequest):
                write.ids.add(parse_id(item).hex())
            elif len(item.vector) <= MAX_DIMENSIONS:
                validate_source(item.source)
                if (publisher := item.publisher) is not None:
                    validate_publisher(publisher)
                write.rows.append(api.RegisterRequest(item.vector, item.source, None, publisher))
    write.registered_sources = frozenset(row.source for row in write.rows)
    return write


def _list_ids(session: Session, parent: RequestAttempts, source: str) -> Procedure[list[str]]:
    ids: list[str] = []
    cursor: str | None = ""
    while cursor is not None:
        call = RequestAttempts(session, parent.get_remaining_time(), is_bulk=True)
        target = f"/v1/descriptors?{urlencode({'source': source, 'cursor': cursor})}"
        page: api.DescriptorPage = yield from call.send_request(
            "GET", target, None, api.DescriptorPage
        )
        ids += [descriptor.id for descriptor in page.descriptors]
        cursor = page.next_cursor
    return ids


def compute_row_ids(
    session: Session, rows: Sequence[api.RegisterRequest], get_timeout: Callable[[], float | None]
) -> Procedure[list[str]]:
    """Return the ids that a registration would give `rows`."""

    def post_rows(part: Sequence[api.RegisterRequest]) -> Procedure[list[str]]:
        call = RequestAttempts(session, get_timeout(), is_write=True)
        body = encode_body(api.BatchRegisterRequest(list(part)))
        reply = yield from call.send_request("POST", "/v1/descriptors/ids", body, api.BatchResponse)
        return [result.id for result in reply.results]

    return _post_in_parts(post_rows, rows)


def _compute_ids(
    session: Session, parent: RequestAttempts, writes: list[UnknownWrite]
) -> Procedure[None]:
    """Replace the `rows` of each write by their `ids`."""

    owned_rows = [(write, row) for write in writes for row in write.rows]
    try:
        rows = [row for _, row in owned_rows]
        ids = yield from compute_row_ids(session, rows, parent.get_remaining_time)
    except (InvalidRequestError, TooLargeError) as error:
        # A stalled upload has the same code, but proves nothing.
        if error.reason not in (ErrorReason.INVALID_ITEM, ErrorReason.INVALID_PUBLISHER):
            raise
        if len(writes) > 1:
            yield from _compute_ids(session, parent, writes[: len(writes) // 2])
            yield from _compute_ids(session, parent, writes[len(writes) // 2 :])
        # Otherwise the write has an invalid row, for which a peer refuses all of it.
    else:
        for (write, row), descriptor_id in zip(owned_rows, ids, strict=True):
            write.sources_by_id[descriptor_id] = row.source
            write.ids.add(descriptor_id)
    for write in writes:
        write.rows = []  # Last, so that another thread always finds the rows or their ids.


def _cancel_write(
    session: Session, parent: RequestAttempts, key: str, write: UnknownWrite, ids: set[str]
) -> Procedure[None]:
    yield from _cancel_ids(session, parent, key, write, ids)
    if not write.ids and write.deleted_source is None:
        session.unknown_writes.pop(key, None)


def _cancel_ids(
    session: Session, parent: RequestAttempts, key: str, write: UnknownWrite, ids: set[str]
) -> Procedure[bool]:
    """Remove `ids` from `write`. Return whether it is known to have changed none of them."""

    def post_ids(part: Sequence[str]) -> Procedure[list[api.BatchResult]]:
        successes: list[api.BatchResult] = []
        call = RequestAttempts(
            session, parent.get_remaining_time(), is_write=True, idempotency_key=key
        )
        while True:
            body = encode_body(api.BatchDeleteRequest(list(part)))
            path = "/v1/descriptors/cancel"
            results = (yield from call.send_request("POST", path, body, api.BatchResponse)).results
            if [result.id for result in results] != list(part):
                raise TopicringError(f"the response does not match the {len(part)} cancelled ids")
            successes += [result for result in results if not result.error]
            write.ids.difference_update([result.id for result in successes])
            failures = {result.id: result.error for result in results if result.error}
            if not failures:
                return successes
            call.avoid_peer()  # It may be this peer that is partitioned, rather than the range.
            part = list(failures)
            error = decode_error(failures[part[0]])
            if not (is_retryable(error) and (yield from call.wait_for_retry())):
                raise error

    results = yield from _post_in_parts(post_ids, sorted(ids))
    return all(result.prevented for result in results)


def _post_in_parts(
    post_items: Callable[[Sequence[Any]], Procedure[list[T]]], items: Sequence[Any]
) -> Procedure[list[T]]:
    if not items:
        return []
    if len(items) <= MAX_ITEMS_PER_REQUEST:
        try:
            return (yield from post_items(items))
        except TooLargeError:  # A proxy may have a lower limit than a peer.
            if len(items) == 1:
                raise
    first_results = yield from _post_in_parts(post_items, items[: len(items) // 2])
    return first_results + (yield from _post_in_parts(post_items, items[len(items) // 2 :]))
