"""Keeps a write with an unknown outcome from undoing a later write of the same client.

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
from topicring.client.retry import Call, Session, UnknownWrite, is_retryable
from topicring.model import api
from topicring.model.descriptor import parse_id
from topicring.model.errors import (
    InvalidRequestError,
    OutcomeUnknownError,
    TooLargeError,
    TopicringError,
    UnavailableError,
    build_error,
)

T = TypeVar("T")
Item = api.RegisterRequest | str  # A row to register, or an id to delete.

# Bounds the memory and the extra requests. Linux retransmits a segment for about this long.
RETENTION = 900.0
MAX_ITEMS_PER_REQUEST = 5_000


def record_unknown_write(session: Session, call: Call, items: Iterable[Item]) -> None:
    write = _describe_write(session, items)
    if write.rows or write.ids:
        session.unknown_writes[call.idempotency_key] = write


def settle_items(session: Session, call: Call, items: Iterable[Item]) -> Procedure[None]:
    """Cancel the unknown writes to `items`, within the deadline of the `call` that writes them."""
    if not (writes := _get_retained_writes(session)):
        return
    later = _describe_write(session, items)
    with _refuse_on_failure():
        yield from _compute_ids(session, call, [*writes.values(), later])
        for key, write in writes.items():
            is_related = write.deleted_source in later.registered_sources
            ids = later.ids if is_related else write.ids & later.ids
            yield from _cancel_write(session, call, key, write, ids)


def settle_source(session: Session, call: Call, source: str) -> Procedure[None]:
    """Cancel the unknown registrations of `source`, and the unknown deletions by it."""
    with _refuse_on_failure():
        for key, write in _get_retained_writes(session).items():
            # The guard key of an earlier deletion keeps it from deleting what this one keeps.
            if source in write.registered_sources or source == write.deleted_source:
                yield from _compute_ids(session, call, [write])
                yield from _cancel_write(session, call, key, write, write.ids.copy())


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
    if not (writes := _get_retained_writes(session)):
        return
    call = Call(session, timeout, is_write=True)
    try:
        yield from _compute_ids(session, call, list(writes.values()))
        for key, write in writes.items():
            yield from _cancel_write(session, call, key, write, write.ids.copy())
            if write.deleted_source is not None:
                # Its guard key is taken now, so it can delete only what it has listed already.
                write.ids.update((yield from _list_ids(session, call, write.deleted_source)))
                write.deleted_source = None
                yield from _cancel_write(session, call, key, write, write.ids.copy())
    except TopicringError as error:
        raise OutcomeUnknownError(
            f"{len(session.unknown_writes)} request(s) could not be cancelled, and may still take "
            f"effect: {error}"
        ) from error


def _describe_write(session: Session, items: Iterable[Item]) -> UnknownWrite:
    write = UnknownWrite(session.clock(), [], set())
    for item in items:
        if isinstance(item, api.RegisterRequest):
            write.rows.append(api.RegisterRequest(item.vector, item.source, None, item.publisher))
        else:
            with contextlib.suppress(InvalidRequestError):  # No peer accepts such a deletion.
                write.ids.add(parse_id(item).hex())
    write.registered_sources = frozenset(row.source for row in write.rows)
    return write


def _list_ids(session: Session, parent: Call, source: str) -> Procedure[list[str]]:
    ids: list[str] = []
    cursor: str | None = ""
    while cursor is not None:
        call = Call(session, parent.get_remaining_time(), is_bulk=True)
        target = f"/v1/descriptors?{urlencode({'source': source, 'cursor': cursor})}"
        page: api.DescriptorPage = yield from call.send_request(
            "GET", target, None, api.DescriptorPage
        )
        ids += [descriptor.id for descriptor in page.descriptors]
        cursor = page.next_cursor
    return ids


def _get_retained_writes(session: Session) -> dict[str, UnknownWrite]:
    for key, write in session.unknown_writes.copy().items():
        if session.clock() - write.recorded_at > RETENTION:
            session.unknown_writes.pop(key, None)
    return session.unknown_writes.copy()


def _compute_ids(session: Session, parent: Call, writes: list[UnknownWrite]) -> Procedure[None]:
    """Replace the `rows` of each write by their `ids`."""

    def post_rows(rows: Sequence[api.RegisterRequest]) -> Procedure[list[str]]:
        call = Call(session, parent.get_remaining_time(), is_write=True)
        body = encode_body(api.BatchRegisterRequest(list(rows)))
        reply = yield from call.send_request("POST", "/v1/descriptors/ids", body, api.BatchResponse)
        return [result.id for result in reply.results]

    owned_rows = [(write, row) for write in writes for row in write.rows]
    try:
        ids = yield from _post_in_parts(post_rows, [row for _, row in owned_rows])
    except (InvalidRequestError, TooLargeError):
        if len(writes) > 1:
            yield from _compute_ids(session, parent, writes[: len(writes) // 2])
            yield from _compute_ids(session, parent, writes[len(writes) // 2 :])
        # Otherwise the write has an invalid row, for which a peer refuses all of it.
    else:
        for (write, _), descriptor_id in zip(owned_rows, ids, strict=True):
            write.ids.add(descriptor_id)
    for write in writes:
        write.rows = []  # Last, so that another thread always finds the rows or their ids.


def _cancel_write(
    session: Session, parent: Call, key: str, write: UnknownWrite, ids: set[str]
) -> Procedure[None]:
    def post_ids(part: Sequence[str]) -> Procedure[list[None]]:
        call = Call(session, parent.get_remaining_time(), is_write=True, idempotency_key=key)
        while True:
            body = encode_body(api.BatchDeleteRequest(list(part)))
            path = "/v1/descriptors/cancel"
            results = (yield from call.send_request("POST", path, body, api.BatchResponse)).results
            write.ids.difference_update([result.id for result in results if not result.error])
            failures = {result.id: result.error for result in results if result.error}
            if not failures:
                return []
            part = list(failures)
            error = build_error(failures[part[0]].code, failures[part[0]].message)
            if not (is_retryable(error) and (yield from call.wait_for_retry())):
                raise error

    yield from _post_in_parts(post_ids, sorted(ids))
    if not write.ids and write.deleted_source is None:
        session.unknown_writes.pop(key, None)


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
