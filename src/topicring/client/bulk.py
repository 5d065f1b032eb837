"""Bulk writes: streaming rows into batches, retrying failed rows, and accounting for every row."""

import functools
import itertools
from collections.abc import Callable, Iterable, Iterator, Mapping, Sized
from typing import Any, SupportsIndex

from topicring.client.effects import Procedure
from topicring.client.encoding import check_unique_labels, convert_descriptor, encode_body
from topicring.client.errors import BulkWriteError
from topicring.client.ordering import BatchIdentity, get_item_name
from topicring.client.pacing import estimate_item_bytes
from topicring.client.refusals import decode_error, is_state_dependent
from topicring.client.retry import (
    RequestAttempts,
    RunningWrite,
    Session,
    is_retryable,
    merge_errors,
)
from topicring.client.settlement import (
    Item,
    cancel_unknown_writes,
    confirm_refusal,
    describe_unproven_refusal,
    record_unknown_write,
    track_write,
)
from topicring.model import api
from topicring.model.errors import (
    ForbiddenError,
    InsufficientStorageError,
    InvalidRequestError,
    OutcomeUnknownError,
    OverloadedError,
    TooLargeError,
    TopicringError,
    UnavailableError,
)

# A batch ends earlier at the bytes of `BatchSizer`. One that a proxy finds too large is halved.
DEFAULT_BATCH_SIZE = 5_000
DEFAULT_CONCURRENCY = 4
# At a write rate below the default, concurrent batches hold at most this many seconds of it.
MAX_PENDING_SECONDS = 4
# For a batch that waits for an earlier one with the same descriptor.
ORDER_POLL_INTERVAL = 0.002

Row = tuple[Any, ...]
Outcome = api.BatchResult | TopicringError

_MISSING = object()
_NOT_SENT = TopicringError("the row was not sent, because an earlier row failed")
_TIMED_OUT = UnavailableError("the row was not sent, because earlier rows used up the timeout")


class _Batch:
    """The outcomes of one batch's rows so far, and the indices that its call has yet to write."""

    def __init__(self, first_row: int, row_count: int) -> None:
        self.first_row = first_row
        self.row_count = row_count
        self.items: list[Item] = []
        self.byte_count = 0  # Estimated.
        self.call: RequestAttempts | None = None  # Set before its first request is sent.
        self.first_sent_index = 0  # Of that call.
        self.pending = list(range(row_count))
        self.sent: list[int] = []  # The pending rows that the last attempt had.
        self.attempted: set[int] = set()
        self.results: dict[int, api.BatchResult] = {}
        self._errors: dict[int, TopicringError] = {}

    def record_response(self, response: api.BatchResponse, call: RequestAttempts) -> None:
        """`call.unknown_outcome` is of the attempts since the last response, and ends with it."""
        sent = self.sent
        if len(response.results) != len(sent):
            raise OutcomeUnknownError(f"got {len(response.results)} results for {len(sent)} rows")
        self.pending = sorted(set(self.pending).difference(sent))
        for index, result in zip(sent, response.results, strict=True):
            if result.error is None:
                self.results[index] = result
                continue
            error = decode_error(result.error)
            call.record_refusal(error)
            earlier = call.unknown_outcome or self._errors.get(index)
            self._errors[index] = merge_errors(earlier, error)
            if is_retryable(error):
                self.pending.append(index)
        self.pending.sort()
        call.unknown_outcome = None

    def select_next_part(self, max_bytes: int) -> None:
        """Set `sent` to all pending rows, or if those are far too many, to about `max_bytes`."""
        self.sent = self.pending
        if self.estimate_bytes(self.pending) > 2 * max_bytes:
            # Rows of one source may be one descriptor, which a key writes with only one content.
            names, byte_count = set(), 0
            for item in self.get_items(self.pending):
                names.add(get_item_name(item))
                if (byte_count := byte_count + estimate_item_bytes(item)) >= max_bytes:
                    break
            self.sent = [i for i in self.pending if get_item_name(self.items[i]) in names]
        self.attempted.update(self.sent)

    def estimate_bytes(self, indices: list[int]) -> int:
        return self.byte_count * len(indices) // self.row_count

    def count_overloaded_rows(self, indices: list[int]) -> int:
        return sum(isinstance(self._errors.get(index), OverloadedError) for index in indices)

    def get_items(self, indices: Iterable[int]) -> list[Item]:
        return [self.items[index] for index in indices]

    def split_pending_indices(self) -> tuple[list[int], list[int]]:
        middle = len(self.pending) // 2
        return self.pending[:middle], self.pending[middle:]

    def get_unknown_items(self, indices: Iterable[int]) -> list[Item]:
        return self.get_items(
            index for index in indices if isinstance(self.get_outcome(index), OutcomeUnknownError)
        )

    def record_error(self, error: TopicringError, indices: list[int] | None = None) -> None:
        """Record `error` for `indices`, by default the pending rows."""
        if first_row := self.first_row + self.first_sent_index:
            error = type(error)(
                f"in the batch that starts at row {first_row}: {error}", reason=error.reason
            )
        for index in self.pending if indices is None else indices:
            self._errors[index] = merge_errors(self._errors.get(index), error)

    def find_refused_indices(self, indices: Iterable[int]) -> list[int]:
        """Without the rows that a range has forbidden, which it records for every copy."""
        outcomes = {index: self.get_outcome(index) for index in indices}
        return [
            index
            for index, outcome in outcomes.items()
            if not isinstance(outcome, api.BatchResult | OutcomeUnknownError)
            and (not isinstance(outcome, ForbiddenError) or is_state_dependent(outcome))
        ]

    def record_unproven_refusals(self, indices: Iterable[int]) -> None:
        for index in indices:
            refusal = self._errors.get(index) or TooLargeError("the request body is too large")
            self._errors[index] = describe_unproven_refusal(refusal)

    def get_outcome(self, index: int) -> Outcome:
        return self.results.get(index) or self._errors.get(index, _NOT_SENT)


class BulkWrite:
    """One bulk call. The shell runs the procedures of `plan_batches`, several at a time."""

    def __init__(
        self,
        session: Session,
        path: str,
        columns: dict[str, Iterable[Any]],
        convert_row: Callable[[int, Row], Item],
        request_type: Callable[[list[Any]], object],
        batch_size: int,
        timeout: float | None,
        write_rate: int = 0,
    ) -> None:
        if not (isinstance(batch_size, SupportsIndex) and 1 <= batch_size <= api.MAX_BATCH_SIZE):
            raise InvalidRequestError(
                f"batch_size must be an integer in 1..{api.MAX_BATCH_SIZE}, got {batch_size!r}"
            )
        session.check_write_access()
        self._session = session
        self._close_count = session.close_count
        self._path = path
        self._columns = columns
        self._row_count = _count_rows(columns)
        self._convert_row = convert_row
        self._request_type = request_type
        self._batch_size = batch_size
        self._timeout = timeout
        self._write_rate = write_rate
        self._max_body_bytes = api.MAX_BODY_BYTES  # Lowered by a proxy's refusal.
        self._running: dict[_Batch, BatchIdentity] = {}
        self._outcomes: dict[int, list[Outcome]] = {}  # By the batch's first row.
        self._has_failed = False
        self._is_abandoned = False

    def limit_concurrency(self, concurrency: int) -> int:
        """Of several batches that compete for a low rate, one could lose until its deadline."""
        if concurrency < 1:
            raise InvalidRequestError(f"concurrency must be at least 1, got {concurrency}")
        if not 0 < self._write_rate < DEFAULT_BATCH_SIZE:
            return concurrency
        return max(1, min(concurrency, MAX_PENDING_SECONDS * self._write_rate // self._batch_size))

    def plan_batches(self) -> Iterator[Procedure[None]]:
        """Read the input one batch at a time. Stop once a batch has failed."""
        rows = itertools.zip_longest(*self._columns.values(), fillvalue=_MISSING)
        first_row = 0
        while not self._has_failed and (batch := self._read_batch(rows, first_row)):
            first_row += batch.row_count
            identity = BatchIdentity(batch.items)
            running = self._running.copy().items()
            earlier = [
                other
                for other, batch_identity in running
                if batch_identity.may_share_descriptor(identity)
            ]
            self._running[batch] = identity
            yield self._write_batch(batch, earlier)

    def extend_deadlines(self, duration: float) -> None:
        """Discount `duration`, for which the input has blocked the batches in flight."""
        for batch in self._running:
            if batch.call:
                batch.call.extend_deadline(duration)

    def abandon_batches(self) -> None:
        """Record that the batches in flight, which the shell no longer runs, may be written."""
        self._is_abandoned = True
        for batch in self._running.copy():
            if call := batch.call:
                record_unknown_write(self._session, call.idempotency_key)

    def collect_results(self) -> list[api.BatchResult]:
        """Return the results in input order once every batch has ended, or raise."""
        outcomes = [outcome for row in sorted(self._outcomes) for outcome in self._outcomes[row]]
        if not self._has_failed:
            return [outcome for outcome in outcomes if isinstance(outcome, api.BatchResult)]
        outcomes += [_NOT_SENT] * (self._row_count - len(outcomes))
        error = BulkWriteError({}, {}, {})
        for row, outcome in enumerate(outcomes):
            if isinstance(outcome, api.BatchResult):
                error.saved[row] = outcome.id
                if outcome.deleted is not None:
                    error.deleted[row] = outcome.deleted
            elif isinstance(outcome, OutcomeUnknownError):
                error.unknown[row] = outcome
            else:
                error.refused[row] = outcome
        raise error

    def _read_batch(self, rows: Iterator[Row], first_row: int) -> _Batch | None:
        """Copy each row before the next is read, since an iterator may reuse its buffers."""
        items: list[Item] = []
        byte_count, max_bytes = 0, self._session.batch_sizer.get_max_bytes(self._session.clock())
        batch_rows = itertools.islice(rows, self._batch_size)
        for index, row in enumerate(batch_rows):
            try:
                self._check_lengths(row)
                items.append(self._convert_row(index, row))
            except TopicringError as error:
                batch = _Batch(first_row, index + 1 + sum(1 for _ in batch_rows))
                batch.record_error(error)
                self._finish_batch(batch)
                return None
            if (byte_count := byte_count + estimate_item_bytes(items[-1])) >= max_bytes:
                break
        batch = _Batch(first_row, len(items))
        batch.items, batch.byte_count = items, byte_count
        return batch if items else None

    def _write_batch(self, batch: _Batch, earlier: list[_Batch]) -> Procedure[None]:
        while any(other in self._running for other in earlier):
            yield ORDER_POLL_INTERVAL
        try:
            if not self._has_failed:
                yield from self._write_rows(batch, batch.pending)
        finally:
            self._finish_batch(batch)

    def _write_rows(self, batch: _Batch, indices: list[int]) -> Procedure[None]:
        """Write the rows with one call, or as two halves in turn if they are too many for one."""
        call = RequestAttempts(self._session, self._timeout, is_write=True, is_bulk=True)
        batch.pending, batch.first_sent_index = indices, indices[0]
        is_too_large, is_deletion = False, isinstance(batch.items[0], str)
        write = RunningWrite(batch.get_items(indices))
        try:
            self._session.check_open(self._close_count)
            yield from call.wait_for_turn()
            if self._has_failed and not batch.attempted:
                return
            are_cancelled = yield from self._cancel_unknown_rows(call, write.items)
        except TopicringError as error:
            batch.record_error(error)
            return
        if not are_cancelled:
            yield from self._write_halves(batch)
            return
        with track_write(self._session, call, write):
            batch.call = call
            if self._is_abandoned:  # Otherwise `abandon_batches` will find `batch.call`.
                write.items = []
                return
            try:
                yield from (self._send_ids if is_deletion else self._send_pending_rows)(batch, call)
            except TopicringError as error:
                is_too_large = not is_deletion and _is_too_large(error) and len(batch.pending) > 1
                if not is_too_large or isinstance(error, OutcomeUnknownError):
                    batch.record_error(error)
            failed = [index for index in indices if index not in batch.results]
            refused = batch.find_refused_indices(filter(batch.attempted.__contains__, failed))
            if not (yield from confirm_refusal(self._session, call, batch.get_items(refused))):
                batch.record_unproven_refusals(refused)
            write.items = batch.get_unknown_items(failed)
        if is_too_large:
            yield from self._write_halves(batch)

    def _cancel_unknown_rows(self, call: RequestAttempts, items: list[Item]) -> Procedure[bool]:
        """Return False if `items` are too many deletions for a full range to cancel at once.

        Each deletion refunds its cancellation, so even a single one waits for the other batches.
        """
        while True:
            try:
                yield from cancel_unknown_writes(self._session, call, items)
            except InsufficientStorageError:
                if not isinstance(items[0], str):
                    raise
                if len(items) > 1:
                    return False
                if not (yield from call.wait_for_retry()):
                    raise
            else:
                return True

    def _write_halves(self, batch: _Batch) -> Procedure[None]:
        first_half, second_half = batch.split_pending_indices()
        yield from self._write_rows(batch, first_half)
        if all(index in batch.results for index in first_half):
            yield from self._write_rows(batch, second_half)

    def _send_ids(self, batch: _Batch, call: RequestAttempts) -> Procedure[None]:
        """Halves keep the key, whose record has the `deleted` flags of any applied attempt."""
        try:
            return (yield from self._send_pending_rows(batch, call))
        except TopicringError as error:
            if not (_is_too_large(error) and len(batch.pending) > 1):
                raise
            if isinstance(error, OutcomeUnknownError):
                batch.record_error(error)
        first_half, second_half = batch.split_pending_indices()
        batch.pending = first_half
        try:
            yield from self._send_ids(batch, call)
        finally:
            batch.pending = batch.pending + second_half
        if all(index in batch.results for index in first_half):
            yield from self._send_ids(batch, call)

    def _send_pending_rows(self, batch: _Batch, call: RequestAttempts) -> Procedure[None]:
        """Rows that have become too many for one attempt are sent in parts, under the same key."""
        while True:
            yield from self._send_part(batch, call)
            if not batch.pending:
                return
            if failed := sorted(set(batch.pending).intersection(batch.sent)):
                overloaded_count = batch.count_overloaded_rows(failed)
                if overloaded_count:
                    call.record_overload(overloaded_count / len(batch.sent))
                if overloaded_count < len(failed):
                    call.avoid_peer()  # This peer may be partitioned, rather than the ranges.
                may_continue = yield from call.wait_for_retry()
            else:
                may_continue = call.has_time_for_attempt(is_congested=True)
            if not may_continue:
                batch.record_error(
                    _TIMED_OUT, [i for i in batch.pending if i not in batch.attempted]
                )
                return

    def _send_part(self, batch: _Batch, call: RequestAttempts) -> Procedure[None]:
        """Send until one attempt gets a result for each of its rows."""
        sizer, clock = self._session.batch_sizer, self._session.clock
        body_bytes, start_time = 0, 0.0

        def record_attempt(failed_share: float) -> None:
            byte_count, now = batch.estimate_bytes(batch.sent), clock()
            sizer.record_attempt(byte_count, failed_share, now - start_time, now)

        def build_body() -> bytes:
            nonlocal body_bytes, start_time
            if body_bytes:
                if not call.is_rate_limited:  # Parts would only need more attempts.
                    record_attempt(failed_share=1.0)
                # The next part may lack some of these rows.
                batch.record_error(call.unknown_outcome or _NOT_SENT, batch.sent)
            batch.select_next_part(sizer.get_max_bytes(start_time := clock()))
            body = encode_body(self._request_type(batch.get_items(batch.sent)))
            body_bytes = len(body)
            if body_bytes > self._max_body_bytes and len(batch.pending) > 1:
                unsent_bytes, body_bytes = body_bytes, 0
                raise merge_errors(call.unknown_outcome, TooLargeError(f"{unsent_bytes} bytes"))
            return body

        batch.sent = batch.pending
        try:
            response = yield from call.send_request(
                "POST", self._path, build_body, api.BatchResponse
            )
            batch.record_response(response, call)
        except TopicringError as error:
            if not _is_too_large(error):
                batch.pending = batch.sent  # The others keep their own outcomes.
            elif body_bytes:  # Later batches of about this size are split unsent.
                self._max_body_bytes = min(self._max_body_bytes, body_bytes * 3 // 4)
            raise
        record_attempt(len(set(batch.pending).intersection(batch.sent)) / len(batch.sent))

    def _finish_batch(self, batch: _Batch) -> None:
        self._outcomes[batch.first_row] = list(map(batch.get_outcome, range(batch.row_count)))
        if len(batch.results) < batch.row_count:
            self._has_failed = True
        self._running.pop(batch, None)

    def _check_lengths(self, row: Row) -> None:
        for index, value in enumerate(row):
            if value is _MISSING:
                name = list(self._columns)[index]
                raise InvalidRequestError(f"{name} has fewer rows than the other arguments")


def _is_too_large(error: TopicringError) -> bool:
    """Also if `merge_errors` has kept an earlier unknown outcome in its place."""
    return isinstance(error.__cause__ or error, TooLargeError)


def plan_registration(
    session: Session,
    vectors: Any,
    sources: Iterable[str],
    metadata: Any,
    publishers: Iterable[str] | None,
    batch_size: int,
    timeout: float | None,
) -> BulkWrite:
    columns: dict[str, Iterable[Any]] = {
        "vectors": vectors.to_numpy() if _is_data_frame(vectors) else vectors,
        "sources": sources,
    }
    if _is_data_frame(metadata):
        check_unique_labels(metadata.columns)
        columns["metadata"] = metadata.to_dict("records")
    elif metadata is not None:
        columns["metadata"] = metadata
    if publishers is not None:
        columns["publishers"] = publishers
    has_metadata = metadata is not None
    convert_row = functools.partial(_convert_descriptor_row, has_metadata=has_metadata)
    return BulkWrite(
        session,
        "/v1/descriptors/batch",
        columns,
        convert_row,
        api.BatchRegisterRequest,
        batch_size,
        timeout,
        session.write_rate,
    )


def plan_deletion(
    session: Session, ids: Iterable[str], batch_size: int, timeout: float | None
) -> BulkWrite:
    return BulkWrite(
        session,
        "/v1/descriptors/delete",
        {"ids": ids},
        lambda _, row: row[0],
        api.BatchDeleteRequest,
        batch_size,
        timeout,
    )


def _convert_descriptor_row(index: int, row: Row, has_metadata: bool) -> api.RegisterRequest:
    if not has_metadata:
        row = (*row[:2], None, *row[2:])
    try:
        return convert_descriptor(*row)
    except InvalidRequestError as error:
        raise InvalidRequestError(f"descriptors[{index}].{error}") from None


def _is_data_frame(value: object) -> bool:
    return hasattr(type(value), "itertuples")


def _count_rows(columns: dict[str, Iterable[Any]]) -> int:
    """Return the common length of the columns that have one; 0 if none has."""
    for name, column in columns.items():
        is_table = hasattr(type(column), "columns")  # Iteration would give columns, not rows.
        if (
            is_table
            or isinstance(column, str | bytes | Mapping)
            or not isinstance(column, Iterable)
        ):
            raise InvalidRequestError(
                f"{name} must hold one value for each row, got a single {type(column).__name__}"
            )
        if isinstance(column, set | frozenset) and len(columns) > 1:
            raise InvalidRequestError(f"{name} must be in row order, got an unordered set")
    lengths = {name: len(column) for name, column in columns.items() if isinstance(column, Sized)}
    if len(set(lengths.values())) > 1:
        raise InvalidRequestError(f"the arguments must have equal lengths, got {lengths}")
    return max(lengths.values(), default=0)
