"""A registration replaces all metadata, so the commands first check what it would remove."""

from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from typing import Any

from topicring.client.errors import PartialResultError
from topicring.client.sync_client import Client
from topicring.files.formats import NA_HINT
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
        self.struct_fields: Collection[str] = ()  # In which an absent member is a null.
        self._allowed_prefixes = tuple(f"{name}." for name in allowed_names)
        self._example_sources: dict[str, str] = {}
        self._refused_paths: set[str] = set()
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
            is_struct = name in self.struct_fields or ANY_FIELD in self.struct_fields
            if removals := dict(_find_removals(name, old_values, new_values, is_struct)):
                for path, removal_count in removals.items():
                    self.counts[path] += min(removal_count, len(old))
                    self._example_sources.setdefault(path, source)
                    if not self._is_allowed(name, path):
                        self._refused_paths.add(path)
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
        names = sorted(self._refused_paths)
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

    def _is_allowed(self, name: str, path: str) -> bool:
        """`path` is in the field `name`. The option `dc` does not cover a field `dc.title`."""
        return any(
            len(prefix) > len(name) and f"{path}.".startswith(prefix)
            for prefix in self._allowed_prefixes
        )


def has_values(metadata: dict[str, Any], names: Iterable[str]) -> bool:
    """Return whether `metadata` removes none of these fields, whatever it replaces."""
    return not any(
        isinstance(value, dict | list) or _is_empty(value) or value == "NA"
        for value in map(metadata.get, names)
    )


def _find_removals(
    path: str, old: list[Any], new: list[Any], is_struct: bool
) -> Iterator[tuple[str, int]]:
    """Yield the outermost paths that lose values, with their counts. A list's items share one."""
    if old == new:
        return
    if removal_count := max(
        _count_losses(old, new, _is_empty), _count_losses(old, new, lambda value: value is None)
    ):
        yield path, removal_count
        return
    old_items, new_items = (
        [item for value in values if isinstance(value, list) for item in value]
        for values in (old, new)
    )
    added_items = set(map(repr, new_items)).difference(map(repr, old_items))
    if added_items or len(new_items) >= len(old_items):  # Otherwise the list is only shortened.
        yield from _find_removals(path, old_items, new_items, is_struct)
    old, new = ([value for value in values if isinstance(value, dict)] for values in (old, new))
    old_keys, new_keys = set[str]().union(*old), set[str]().union(*new)
    # An object that gains a value may be a map whose entries are replaced.
    may_be_map = not is_struct and any(
        not _is_empty(value[key]) for value in new for key in value.keys() - old_keys
    )
    for key in old_keys if new and not may_be_map else old_keys & new_keys:
        old_values, new_values = ([value.get(key) for value in values] for values in (old, new))
        yield from _find_removals(f"{path}.{key}", old_values, new_values, is_struct)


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
