"""The exceptions and the warning that only a client produces."""

from typing import Any

from topicring.model.api import FacetResponse, KeyRange, QueryResponse
from topicring.model.errors import OutcomeUnknownError, TopicringError


class PartialResultWarning(UserWarning):
    """A query's answer lacks ranges that could hold nearer descriptors."""


class PartialResultError(TopicringError):
    """A query with `allow_partial=False` got a partial answer, which is kept in `answer`."""

    code = "partial_result"

    def __init__(self, answer: QueryResponse | FacetResponse) -> None:
        super().__init__(answer)
        self.answer: Any = answer  # Of the type that the method returns.

    def __str__(self) -> str:
        return (
            f"the answer is partial: {len(self.answer.missing_ranges)} missing "
            "range(s) could hold nearer descriptors"
        )


class PartialDeletionError(TopicringError):
    """A deletion by source may have left descriptors. Calling it again continues it.

    `deleted` holds the ids that it deleted. An id in `refused` was kept, and one in `unknown` may
    or may not be deleted. `missing_ranges` were not listed, and may hold more.
    """

    code = "partial_deletion"

    def __init__(
        self,
        deleted: list[str],
        refused: dict[str, TopicringError],
        unknown: dict[str, TopicringError],
        missing_ranges: list[KeyRange],
    ) -> None:
        super().__init__(deleted, refused, unknown, missing_ranges)
        self.deleted = deleted
        self.refused = refused
        self.unknown = unknown
        self.missing_ranges = missing_ranges

    def __str__(self) -> str:
        return (
            f"the deletion is partial: {len(self.deleted)} deleted, {len(self.refused)} refused, "
            f"{len(self.unknown)} unknown, and {len(self.missing_ranges)} missing range(s) may "
            "hold more; repeat it to finish"
        )


class PartialReplacementError(OutcomeUnknownError):
    """`register(text=...)` has stored the descriptor `id`, and its deletion of the others failed.

    `__cause__` is the error of that deletion. Repeating the call finishes the replacement.
    """

    def __init__(self, descriptor_id: str, deletion_failure: str) -> None:
        super().__init__(descriptor_id, deletion_failure)
        self.id = descriptor_id

    def __str__(self) -> str:
        return (
            f"descriptor {self.id} was registered, but other descriptors of its source may remain; "
            f"repeat the registration to finish. Their deletion failed: {self.args[1]}"
        )


class BulkWriteError(TopicringError):
    """Some rows of a bulk call failed. Each mapping is keyed by the row's index in the input.

    `saved` holds the ids of the acknowledged rows. Nothing was written for a row in `refused`.
    A row in `unknown` may or may not take effect. Rows that were never read from an iterator are
    in none of them. After `delete_many`, `deleted` says whether each acknowledged row was present.
    """

    code = "bulk_write_failed"

    def __init__(
        self,
        saved: dict[int, str],
        refused: dict[int, TopicringError],
        unknown: dict[int, TopicringError],
    ) -> None:
        super().__init__(saved, refused, unknown)
        self.deleted: dict[int, bool] = {}
        self.saved = saved
        self.refused = refused
        self.unknown = unknown

    def __str__(self) -> str:
        failures = self.refused | self.unknown
        return (
            f"{len(self.saved)} rows saved, {len(self.refused)} refused, "
            f"{len(self.unknown)} unknown; first error: {failures[min(failures)]}"
        )

    def __repr__(self) -> str:
        return f"BulkWriteError({str(self)!r})"
