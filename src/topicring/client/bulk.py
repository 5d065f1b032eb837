"""Bulk writes: streaming rows into batches, retrying failed rows, and accounting for every row."""

import functools
import itertools
from collections.abc import Callable, Iterable, Iterator, Sized
from typing import Any, SupportsIndex

from topicring.client.effects import Procedure
from topicring.client.encoding import convert_descriptor, encode_body
from topicring.client.errors import BulkWriteError
from topicring.client.retry import Call, Session, is_retryable, merge_errors
from topicring.model import api
from topicring.model.errors import (
    InvalidRequestError,
    OutcomeUnknownError,
    TopicringError,
    build_error,
)

# Even rows of the largest valid size keep such a batch below the body limit.
DEFAULT_BATCH_SIZE = 5_000
DEFAULT_CONCURRENCY = 4

Row = tuple[Any, ...]
Outcome = api.BatchResult | TopicringError

_MISSING = object()


class _BatchProgress:
    """The outcomes of one batch's rows so far, and the indices that are still to be sent."""

    def __init__(self, row_count: int) -> None:
        self.pending = list(range(row_count))
        self.results: dict[int, api.BatchResult] = {}
        self._errors: dict[int, TopicringError] = {}

    def record_response(
        self, response: api.BatchResponse, unknown_outcome: OutcomeUnknownError | None
    ) -> None:
        """A pending row was in every earlier attempt, so `unknown_outcome` applies to it."""
        sent = self.pending
        if len(response.results) != len(sent):
            raise OutcomeUnknownError(f"got {len(response.results)} results for {len(sent)} rows")
        self.pending = []
        for index, result in zip(sent, response.results, strict=True):
            if result.error is None:
                self.results[index] = result
                continue
            error = build_error(result.error.code, result.error.message)
            self._errors[index] = merge_errors(unknown_outcome or self._errors.get(index), error)
            if is_retryable(error):
                self.pending.append(index)

    def record_error(self, error: TopicringError) -> None:
        for index in self.pending:
            self._errors[index] = merge_errors(self._errors.get(index), error)

    def get_outcome(self, index: int) -> Outcome:
        return self.results.get(index) or self._errors[index]


class BulkWrite:
    """One bulk call. The shell runs the procedures of `plan_batches`, several at a time."""

    def __init__(
        self,
        session: Session,
        path: str,
        columns: dict[str, Iterable[Any]],
        build_request: Callable[[list[Row]], object],
        batch_size: int,
        timeout: float | None,
    ) -> None:
        if not (isinstance(batch_size, SupportsIndex) and 1 <= batch_size <= api.MAX_BATCH_SIZE):
            raise InvalidRequestError(
                f"batch_size must be an integer in 1..{api.MAX_BATCH_SIZE}, got {batch_size!r}"
            )
        session.check_write_access()
        self._session = session
        self._path = path
        self._columns = columns
        self._row_count = _count_rows(columns)
        self._build_request = build_request
        self._batch_size = batch_size
        self._timeout = timeout
        self._outcomes: dict[int, list[Outcome]] = {}  # By the batch's first row.
        self._has_failed = False

    def plan_batches(self) -> Iterator[Procedure[None]]:
        """Read the input one batch at a time. Stop once a batch has failed."""
        rows = itertools.zip_longest(*self._columns.values(), fillvalue=_MISSING)
        first_row = 0
        while not self._has_failed and (batch := list(itertools.islice(rows, self._batch_size))):
            yield self._write_batch(first_row, batch)
            first_row += len(batch)

    def collect_results(self) -> list[api.BatchResult]:
        """Return the results in input order once every batch has ended, or raise."""
        outcomes = [outcome for row in sorted(self._outcomes) for outcome in self._outcomes[row]]
        if not self._has_failed:
            return [outcome for outcome in outcomes if isinstance(outcome, api.BatchResult)]
        not_sent = TopicringError("the row was not sent, because an earlier row failed")
        outcomes += [not_sent] * (self._row_count - len(outcomes))
        error = BulkWriteError({}, {}, {})
        for row, outcome in enumerate(outcomes):
            if isinstance(outcome, api.BatchResult):
                error.saved[row] = outcome.id
            elif isinstance(outcome, OutcomeUnknownError):
                error.unknown[row] = outcome
            else:
                error.refused[row] = outcome
        raise error

    def _write_batch(self, first_row: int, rows: list[Row]) -> Procedure[None]:
        call = Call(self._session, self._timeout, is_write=True, is_bulk=True)
        batch = _BatchProgress(len(rows))
        try:
            while True:
                body = self._encode_rows([rows[index] for index in batch.pending])
                response = yield from call.send_request("POST", self._path, body, api.BatchResponse)
                batch.record_response(response, call.unknown_outcome)
                if not batch.pending or not (yield from call.wait_for_retry()):
                    break
        except TopicringError as error:
            prefix = f"in the batch that starts at row {first_row}: " if first_row else ""
            batch.record_error(type(error)(f"{prefix}{error}"))
        self._outcomes[first_row] = [batch.get_outcome(index) for index in range(len(rows))]
        if len(batch.results) < len(rows):
            self._has_failed = True

    def _encode_rows(self, rows: list[Row]) -> bytes:
        for name, value in zip(self._columns, rows[-1], strict=True):
            if value is _MISSING:
                raise InvalidRequestError(f"{name} has fewer rows than the other arguments")
        return encode_body(self._build_request(rows))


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
    if metadata is not None:
        columns["metadata"] = metadata.to_dict("records") if _is_data_frame(metadata) else metadata
    if publishers is not None:
        columns["publishers"] = publishers
    has_metadata = metadata is not None
    build_request = functools.partial(_build_registration, has_metadata=has_metadata)
    return BulkWrite(session, "/v1/descriptors/batch", columns, build_request, batch_size, timeout)


def plan_deletion(
    session: Session, ids: Iterable[str], batch_size: int, timeout: float | None
) -> BulkWrite:
    return BulkWrite(
        session, "/v1/descriptors/delete", {"ids": ids}, _build_deletion, batch_size, timeout
    )


def check_concurrency(concurrency: int) -> None:
    if concurrency < 1:
        raise InvalidRequestError(f"concurrency must be at least 1, got {concurrency}")


def _build_registration(rows: list[Row], has_metadata: bool) -> api.BatchRegisterRequest:
    if not has_metadata:
        rows = [(*row[:2], None, *row[2:]) for row in rows]
    items: list[api.RegisterRequest] = []
    try:
        for row in rows:
            items.append(convert_descriptor(*row))
    except InvalidRequestError as error:
        raise InvalidRequestError(f"descriptors[{len(items)}].{error}") from None
    return api.BatchRegisterRequest(items)


def _build_deletion(rows: list[Row]) -> api.BatchDeleteRequest:
    return api.BatchDeleteRequest([descriptor_id for (descriptor_id,) in rows])


def _is_data_frame(value: object) -> bool:
    return hasattr(type(value), "itertuples")


def _count_rows(columns: dict[str, Iterable[Any]]) -> int:
    """Return the common length of the columns that have one; 0 if none has."""
    for name, column in columns.items():
        is_table = hasattr(type(column), "columns")  # Iteration would give columns, not rows.
        if is_table or isinstance(column, str | bytes | dict) or not isinstance(column, Iterable):
            raise InvalidRequestError(
                f"{name} must hold one value for each row, got a single {type(column).__name__}"
            )
        if isinstance(column, set | frozenset) and len(columns) > 1:
            raise InvalidRequestError(f"{name} must be in row order, got an unordered set")
    lengths = {name: len(column) for name, column in columns.items() if isinstance(column, Sized)}
    if len(set(lengths.values())) > 1:
        raise InvalidRequestError(f"the arguments must have equal lengths, got {lengths}")
    return max(lengths.values(), default=0)
