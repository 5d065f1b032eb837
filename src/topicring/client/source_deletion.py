"""Deletion by source, as a procedure that both clients run."""

from urllib.parse import urlencode

from topicring.client import procedures
from topicring.client.effects import Procedure
from topicring.client.errors import PartialDeletionError
from topicring.client.refusals import decode_error
from topicring.client.retry import URLS_PER_ROUND, RequestAttempts, RunningWrite, Session
from topicring.client.settlement import cancel_unknown_source_writes, send_attempts, track_write
from topicring.model import api
from topicring.model.descriptor import parse_id, validate_publisher, validate_source
from topicring.model.errors import (
    InvalidRequestError,
    NotFoundError,
    OutcomeUnknownError,
    TopicringError,
)
from topicring.model.request_id import compute_guard_key, parse_request_id

# Of the call's timeout. An unreachable range must leave time to delete in the others.
_LISTING_TIMEOUT_FRACTION = 1 / 8


def delete_source(
    session: Session,
    source: str,
    keep: str | None,
    publisher: str | None,
    timeout: float | None,
    needs_ids: bool = False,
) -> Procedure[list[str]]:
    """Return the deleted ids. Unless `needs_ids`, omit those of a request without a response.

    A response names only what its own copy of the request has deleted. A lost attempt, or a copy
    that a proxy sent, shows in the ids that a listing had before, and the response does not have.
    """
    validate_source(source)
    parameters, kept_key = {"source": source}, None
    if keep is not None:
        kept_key = parse_id(keep, "keep")
        parameters["except"] = keep
    if publisher is not None:
        validate_publisher(publisher)
        parameters["publisher"] = publisher
    target = f"/v1/descriptors?{urlencode(parameters)}"
    call = RequestAttempts(session, timeout, is_write=True)
    yield from cancel_unknown_source_writes(session, call, source, kept_key)
    listed_ids: list[str] | None = []
    if needs_ids:
        listed_ids = yield from _list_ids(session, call, source, kept_key, publisher)
    has_lost_attempt = False
    deleted: list[str] = []
    partial_error: PartialDeletionError | None = None
    untried_url_count = min(len(session.write_urls), URLS_PER_ROUND)

    def check_deleted_ids(state: str) -> None:
        if has_lost_attempt and listed_ids is None:
            raise OutcomeUnknownError(
                f"the deletion is {state}, but its ids are unknown: {len(deleted)} were "
                "deleted, and perhaps more by an attempt whose response was lost"
            ) from partial_error

    while True:
        try:
            response = yield from _send_deletion(session, call, target, source, kept_key)
        except TopicringError as error:
            if partial_error is None:
                raise
            if isinstance(error, OutcomeUnknownError):
                raise OutcomeUnknownError(f"{len(deleted)} deleted, and then {error}") from error
            check_deleted_ids("partial")
            if isinstance(error, NotFoundError) and not (deleted or partial_error.unknown):
                raise  # An overlapping update has replaced `keep`.
            raise partial_error from error
        deleted += [result.id for result in response.results if result.deleted]
        has_lost_attempt |= call.unknown_outcome is not None
        errors = {
            result.id: decode_error(result.error) for result in response.results if result.error
        }
        if listed_ids:
            resolved_ids = {*deleted, *(item.id for item in response.results if not item.error)}
            listed_ids = [key for key in listed_ids if key not in resolved_ids]
        missing_intervals = list(map(api.parse_key_range, response.missing_ranges))
        for key in listed_ids or ():
            if key in errors:
                continue
            if not any(parse_id(key) in interval for interval in missing_intervals):
                deleted.append(key)
            elif call.unknown_outcome:
                errors[key] = call.unknown_outcome
        if not response.partial:
            check_deleted_ids("complete")
            return deleted
        unknown = {
            key: error
            for key, error in errors.items()
            if call.unknown_outcome or not call.is_direct or isinstance(error, OutcomeUnknownError)
        }
        refused = {key: error for key, error in errors.items() if key not in unknown}
        if partial_error is not None:
            earlier = partial_error.unknown
            unknown |= {key: earlier[key] for key in earlier if key not in deleted}
            refused = {key: error for key, error in refused.items() if key not in unknown}
        partial_error = PartialDeletionError(deleted, refused, unknown, response.missing_ranges)
        # One request deletes from one listing of limited length, so the rest needs a new key.
        has_progress = any(result.deleted for result in response.results)
        is_repeat = any(isinstance(error, InvalidRequestError) for error in errors.values())
        if not (has_progress or is_repeat):
            call.avoid_peer()  # It may be this peer that is partitioned, rather than the ranges.
            untried_url_count -= 1
        if not (untried_url_count and (yield from call.wait_for_retry())):
            check_deleted_ids("partial")
            raise partial_error
        call.renew_key()


def _list_ids(
    session: Session,
    call: RequestAttempts,
    source: str,
    kept_key: bytes | None,
    publisher: str | None,
) -> Procedure[list[str] | None]:
    """Return the ids that `call` is to delete, or None if the listing fails."""
    deadline = session.clock() + _LISTING_TIMEOUT_FRACTION * call.get_remaining_time()
    ids, cursor = list[str](), None
    try:
        publisher = publisher or session.get_publisher()
        while (timeout := deadline - session.clock()) > 0:
            page = yield from procedures.get_page(
                session, cursor, api.DEFAULT_PAGE_SIZE, publisher, source, timeout
            )
            ids += [item.id for item in page.decode_descriptors() if parse_id(item.id) != kept_key]
            if (cursor := page.next_cursor) is None:
                return ids
    except TopicringError:
        pass  # The deletion reports an outage by range.
    return None


def _send_deletion(
    session: Session, call: RequestAttempts, target: str, source: str, kept_key: bytes | None
) -> Procedure[api.SourceDeletionResponse]:
    guard_key = compute_guard_key(parse_request_id(call.idempotency_key), kept_key)
    attempts = call.send_request("DELETE", target, None, api.SourceDeletionResponse)
    with track_write(session, call, RunningWrite([guard_key.hex()], source)) as write:
        response = yield from send_attempts(session, call, write, attempts)
        # A response covers only its own listing, not that of another copy.
        if not call.unknown_outcome and (call.is_direct or not response.partial):
            write.items = [
                result.id
                for result in response.results
                if result.error and result.error.code == OutcomeUnknownError.code
            ]
            write.deleted_source = None
        return response
