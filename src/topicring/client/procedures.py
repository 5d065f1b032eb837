"""The single-request operations of the API, as procedures that both clients run."""

import bisect
from collections.abc import Iterable, Iterator
from typing import TypeVar
from urllib.parse import urlencode

import msgspec

from topicring.client.effects import Procedure
from topicring.client.encoding import (
    Metadata,
    Vector,
    convert_descriptor,
    encode_body,
)
from topicring.client.retry import RequestAttempts, RunningWrite, Session
from topicring.client.settlement import Item, cancel_unknown_writes, send_attempts, track_write
from topicring.model import api
from topicring.model.descriptor import parse_id, validate_publisher, validate_source
from topicring.model.errors import TooLargeError, TopicringError

T = TypeVar("T")

_DURABLE_VOTER_COUNT = 5


class EncodedPage(msgspec.Struct):
    """A `DescriptorPage` that is decoded one row at a time.

    That takes less than half the time of decoding it whole, because each row reuses the memory of
    the previous one and triggers no garbage collection.
    """

    descriptors: list[msgspec.Raw]
    next_cursor: str | None

    def decode_descriptors(self) -> Iterator[api.Descriptor]:
        try:
            yield from map(msgspec.json.Decoder(api.Descriptor).decode, self.descriptors)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise TopicringError(f"a page has an invalid descriptor: {error}") from None


def register_descriptor(
    session: Session,
    vector: Vector,
    source: str,
    metadata: Metadata | None,
    timeout: float | None,
    topic_space: str | None = None,
) -> Procedure[str]:
    row = convert_descriptor(vector, source, metadata)
    body = encode_body(row)
    call = RequestAttempts(session, timeout, is_write=True, topic_space=topic_space)
    attempts = call.send_request("POST", "/v1/descriptors", body, api.RegisterResponse)
    return (yield from _write_item(session, call, row, attempts)).id


def delete_descriptor(
    session: Session, descriptor_id: str, timeout: float | None
) -> Procedure[bool]:
    path = _build_descriptor_path(descriptor_id)
    call = RequestAttempts(session, timeout, is_write=True)
    attempts = call.send_request("DELETE", path, None, api.DeleteResponse)
    return (yield from _write_item(session, call, descriptor_id, attempts)).deleted


def _write_item(
    session: Session, call: RequestAttempts, item: Item, attempts: Procedure[T]
) -> Procedure[T]:
    yield from call.wait_for_turn()
    if session.unknown_writes:
        yield from cancel_unknown_writes(session, call, [item])
    with track_write(session, call, RunningWrite([item])) as write:
        result = yield from send_attempts(session, call, write, attempts)
        write.items = []
        return result


def get_descriptor(
    session: Session, descriptor_id: str, timeout: float | None
) -> Procedure[api.Descriptor]:
    return get_resource(session, _build_descriptor_path(descriptor_id), api.Descriptor, timeout)


def get_page(
    session: Session,
    cursor: str | None,
    limit: int,
    publisher: str | None,
    source: str | None,
    timeout: float | None,
    is_durable: bool = False,
    key_range: api.KeyRange | None = None,
) -> Procedure[EncodedPage]:
    if publisher is not None:
        validate_publisher(publisher)
    if source is not None:
        validate_source(source)
    parameters = {"limit": limit, "cursor": cursor, "publisher": publisher, "source": source}
    if key_range is not None:
        parameters |= {"start": key_range.start, "end": key_range.end}
    if is_durable:
        parameters["durable"] = "true"
    query = urlencode({name: value for name, value in parameters.items() if value is not None})
    call = RequestAttempts(session, timeout, is_bulk=True)
    return (yield from call.send_request("GET", f"/v1/descriptors?{query}", None, EncodedPage))


class _EncodedLookup(msgspec.Struct):
    descriptors: list[msgspec.Raw]
    next_id: str | None


def get_lookup_page(
    session: Session, ids: list[str], first_id: str, is_durable: bool, timeout: float | None
) -> Procedure[EncodedPage]:
    """Get a page of the ascending `ids`, from `first_id` on. Its cursor is the next `first_id`."""
    start = bisect.bisect_left(ids, first_id)
    stop = min(start + api.MAX_LOOKUP_SIZE, len(ids))
    call = RequestAttempts(session, timeout, is_bulk=True)
    while True:
        body = encode_body(api.LookupRequest(ids[start:stop], is_durable))
        try:
            page = yield from call.send_request("POST", "/v1/descriptors/get", body, _EncodedLookup)
        except TooLargeError:  # A proxy has a lower limit.
            if (stop := (start + stop) // 2) == start:
                raise
        else:
            next_id = page.next_id or (ids[stop] if stop < len(ids) else None)
            return EncodedPage(page.descriptors, next_id)


def get_digest_page(
    session: Session,
    cursor: str | None,
    publisher: str | None,
    is_durable: bool,
    timeout: float | None,
) -> Procedure[api.DigestPage]:
    if publisher is not None:
        validate_publisher(publisher)
    parameters = {"cursor": cursor, "publisher": publisher, "durable": str(is_durable).lower()}
    query = urlencode({name: value for name, value in parameters.items() if value is not None})
    call = RequestAttempts(session, timeout, is_bulk=True)
    return (yield from call.send_request("GET", f"/v1/digests?{query}", None, api.DigestPage))


def is_readable_data_durable(ring: api.Ring) -> bool:
    """A write is readable once a majority has it, which in a smaller group is not 3 disks."""
    return ring.complete and all(len(item.voters) >= _DURABLE_VOTER_COUNT for item in ring.ranges)


def count_descriptors(
    session: Session, publisher: str | None, timeout: float | None
) -> Procedure[dict[str, int]]:
    target = "/v1/publishers"
    if publisher is not None:
        validate_publisher(publisher)
        target += f"?{urlencode({'publisher': publisher})}"
    call = RequestAttempts(session, timeout, is_bulk=True)
    response = yield from call.send_request("GET", target, None, api.PublisherList)
    return {publisher.name: publisher.descriptor_count for publisher in response.publishers}


def check_deletions(
    session: Session,
    since: dict[str, int] | None,
    skipped_ranges: Iterable[api.KeyRange],
    allow_partial: bool,
    timeout: float | None,
) -> Procedure[api.DeletionCheck]:
    body = encode_body(api.DeletionCheckRequest(since, allow_partial, list(skipped_ranges)))
    call = RequestAttempts(session, timeout, is_bulk=True)
    return call.send_request("POST", "/v1/deletion-check", body, api.DeletionCheck)


def get_status(session: Session, memory: bool, timeout: float | None) -> Procedure[api.Status]:
    target = "/v1/status?memory=true" if memory else "/v1/status"
    return get_resource(session, target, api.Status, timeout)


def get_resource(
    session: Session, target: str, response_type: type[T], timeout: float | None
) -> Procedure[T]:
    return RequestAttempts(session, timeout).send_request("GET", target, None, response_type)


def _build_descriptor_path(descriptor_id: str) -> str:
    return f"/v1/descriptors/{parse_id(descriptor_id).hex()}"
