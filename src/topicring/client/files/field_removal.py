"""A registration replaces all metadata, so the commands first check what it would remove."""

from collections import Counter
from collections.abc import Collection, Sequence
from typing import Any

from topicring.client.errors import PartialResultError
from topicring.client.sync_client import Client
from topicring.model import api
from topicring.model.errors import InvalidRequestError, UnavailableError

ANY_FIELD = "*"

_MAX_REPORTED_FIELDS = 10


class FieldRemovalError(InvalidRequestError):
    """A write would remove metadata fields without an explicit request. Nothing was written."""


class FieldRemovals:
    """Counts the descriptors that would lose each field."""

    def __init__(self, allowed_names: Collection[str]) -> None:
        self.is_any_allowed = ANY_FIELD in allowed_names
        self.counts: Counter[str] = Counter()
        self._allowed_names = allowed_names
        self._example_sources: dict[str, str] = {}

    def add_replacement(self, source: str, old: dict[str, Any], new_names: Collection[str]) -> None:
        for name, value in old.items():
            if name not in new_names and value is not None:
                self.counts[name] += 1
                self._example_sources.setdefault(name, source)

    def check_allowed(self, remedy: str) -> None:
        """Raise FieldRemovalError. `remedy` says how to supply the fields."""
        names = sorted(name for name in self.counts if name not in self._allowed_names)
        if self.is_any_allowed or not names:
            return
        names = names[:_MAX_REPORTED_FIELDS]
        removals = ", ".join(
            f"{name!r} from {self.counts[name]:,} (such as {self._example_sources[name]})"
            for name in names
        )
        options = " ".join(f"--remove-field {name!r}" for name in names)
        raise FieldRemovalError(
            f"this would remove metadata fields from published descriptors: {removals}; nothing "
            f"was written. To keep them, {remedy}. To remove them, pass {options}"
        )


def fetch_metadata(
    client: Client, publisher: str, source: str, vector: Sequence[float]
) -> dict[str, Any]:
    """Return the metadata of one descriptor, or {} if it is not published.

    A client cannot compute the id. A query reads about one range, and a listing reads all.
    """
    for k in (2, api.MAX_K):
        try:
            answer = client.query(vector, k, allow_partial=False)
        except PartialResultError as error:
            answer = error.answer
        ties = [hit for hit in answer.results if hit.distance == 0]
        for hit in ties:
            if (hit.publisher, hit.source) == (publisher, source):
                return hit.metadata
        if answer.partial:
            raise UnavailableError(
                f"cannot read the published metadata of {source}, because a range is unavailable; "
                f"nothing was written. To replace it unread, pass --remove-field '{ANY_FIELD}'"
            )
        if len(ties) < k:
            return {}
    stored_vector = client.get(ties[0].id).vector
    descriptors = client.list_descriptors(publisher=publisher, source=source)
    return next((item.metadata for item in descriptors if item.vector == stored_vector), {})
