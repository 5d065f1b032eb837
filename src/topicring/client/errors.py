"""The exceptions and the warning that only a client produces."""

from topicring.model.api import QueryResponse
from topicring.model.errors import TopicringError


class PartialResultWarning(UserWarning):
    """A query's answer lacks ranges that could hold nearer descriptors."""


class PartialResultError(TopicringError):
    """A query with `allow_partial=False` got a partial answer, which is kept in `answer`."""

    code = "partial_result"

    def __init__(self, answer: QueryResponse) -> None:
        super().__init__(answer)
        self.answer = answer

    def __str__(self) -> str:
        return (
            f"the answer is partial: {len(self.answer.missing_ranges)} missing "
            "range(s) could hold nearer descriptors"
        )


class BulkWriteError(TopicringError):
    """Some rows of a bulk call failed. Each mapping is keyed by the row's index in the input.

    `saved` holds the ids of the acknowledged rows. Nothing was written for a row in `refused`.
    A row in `unknown` may or may not take effect. Rows that were never read from an iterator are
    in none of them.
    """

    code = "bulk_write_failed"

    def __init__(
        self,
        saved: dict[int, str],
        refused: dict[int, TopicringError],
        unknown: dict[int, TopicringError],
    ) -> None:
        super().__init__(saved, refused, unknown)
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
