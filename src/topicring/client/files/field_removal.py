"""A registration replaces all metadata, so the commands first check what it would remove."""

from collections import Counter
from collections.abc import Callable, Collection, Iterable, Sequence
from typing import Any

from topicring.client.errors import PartialResultError
from topicring.client.files.formats import NA_HINT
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
        self.ambiguous_na_fields: Collection[str] = ()  # In which "NA" may be an empty cell.
        self._allowed_names = allowed_names
        self._example_sources: dict[str, str] = {}
        self._na_replacement: str | None = None

    def add_replacement(self, source: str, old: dict[str, Any], new: dict[str, Any]) -> None:
        self.add_replacements(source, [old], [new])

    def add_replacements(
        self, source: str, old: Sequence[dict[str, Any]], new: Sequence[dict[str, Any]]
    ) -> None:
        """Count the fewest removals with which the rows `new` can replace the rows `old`."""
        for name in set[str]().union(*old):
            old_values, new_values = ([row.get(name) for row in rows] for rows in (old, new))
            if old_values == new_values:
                continue
            if removal_count := max(
                _count_losses(old_values, new_values, _is_empty),
                _count_losses(old_values, new_values, lambda value: value is None),
            ):
                self.counts[name] += removal_count
                self._example_sources.setdefault(name, source)
            elif name in self.ambiguous_na_fields and _count_losses(
                old_values, new_values, lambda value: value in (None, "NA")
            ):
                self._na_replacement = f"NA would replace the published {name!r} of {source}"

    def check_allowed(self, remedy: str) -> None:
        """Raise FieldRemovalError. `remedy` says how to supply the fields."""
        if self._na_replacement:
            raise FieldRemovalError(
                f"{self._na_replacement}, and may be text or a missing value; "
                f"nothing was written. To decide, {NA_HINT}"
            )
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


def has_values(metadata: dict[str, Any], names: Iterable[str]) -> bool:
    """Return whether `metadata` removes none of these fields, whatever it replaces."""
    return not any(_is_empty(value := metadata.get(name)) or value == "NA" for name in names)


def _is_empty(value: object) -> bool:
    return not value.strip() if isinstance(value, str) else value in (None, [], {})


def _count_losses(old: list[Any], new: list[Any], is_missing: Callable[[Any], bool]) -> int:
    old_missing, new_missing = sum(map(is_missing, old)), sum(map(is_missing, new))
    lost_count = (len(old) - old_missing) - (len(new) - new_missing)
    if new_missing == len(new):
        return lost_count
    return max(0, min(lost_count, new_missing - old_missing))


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
