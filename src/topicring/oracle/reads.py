"""Checks answers and listings: what they return is visible, and what they omit may be absent."""

import itertools
import math
from collections import Counter
from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np

from topicring.oracle.distances import Vectors, compute_squared_distances, convert_to_distances
from topicring.oracle.registers import Register, Span, Violation

# Whether a descriptor passes a read's filter while it has the given value.
Selector = Callable[[Register, Any], bool]
Rank = tuple[float, Any]  # (distance, id)
Neighbours = Iterable[tuple[float, Register]]  # Each with its distance.
IdRange = tuple[Any, Any]  # (start, end). The end is exclusive, or None.


def _select_all(register: Register, value: Any) -> bool:
    return True


class Query(NamedTuple):
    """Every option has two rules: in `check_hits`, and in `check_omitted_neighbours`."""

    vector: Vectors  # As stored.
    k: int
    metric: str
    is_selected: Selector = _select_all
    max_distance: float = math.inf
    after: Rank | None = None
    get_source: Callable[[Register], Hashable] | None = None  # Set if sources must be distinct.


class Row(NamedTuple):
    """A returned descriptor. A hit has a distance, and any other row a vector."""

    register: Register | None  # None if no write has this descriptor.
    id: Any
    value: Any
    distance: float = math.nan
    vector: Any = None


def get_last_rank(query: Query, hits: Sequence[Row]) -> Rank:
    """Return the rank before which the answer claims to be complete."""
    if len(hits) >= query.k:
        return max((hit.distance, hit.id) for hit in hits)
    return math.nextafter(query.max_distance, math.inf), None


def check_hits(query: Query, hits: Sequence[Row], span: Span) -> Iterator[Violation]:
    if len(hits) > query.k:
        yield Violation("count", f"{len(hits)} hits are more than k={query.k}")
    yield from check_order([(hit.distance, hit.id) for hit in hits])
    yield from _check_rows(hits, span, query.is_selected)
    if pairs := [(hit, hit.register) for hit in hits if hit.register]:
        yield from _check_options(query, pairs)
        vectors = np.array([register.vector for _, register in pairs])
        squared = compute_squared_distances(vectors, query.vector)
        distances = convert_to_distances(squared, query.metric).tolist()
        for (hit, register), expected in zip(pairs, distances, strict=True):
            if hit.distance != expected:
                problem = f"has distance={hit.distance}, expected {expected}"
                yield register.build_violation("distance", problem)


def _check_options(query: Query, pairs: Sequence[tuple[Row, Register]]) -> Iterator[Violation]:
    sources = set()
    for hit, register in pairs:
        if hit.distance > query.max_distance:
            yield register.build_violation("unselected", f"is beyond {query.max_distance}")
        if query.after and (hit.distance, hit.id) <= query.after:
            yield register.build_violation("unselected", f"does not rank after {query.after}")
        if query.get_source:
            if (source := query.get_source(register)) in sources:
                yield register.build_violation("duplicated", f"repeats the source {source}")
            sources.add(source)


def check_omitted_neighbours(
    query: Query,
    hits: Sequence[Row],
    neighbours: Neighbours,
    span: Span,
    missing_ranges: Sequence[IdRange] = (),
    last_rank: Rank | None = None,
) -> Iterator[Violation]:
    """`neighbours` has the (distance, register) of at least all descriptors up to the last rank.

    Pass `last_rank` if `hits` is only a part of the answer.
    """
    radius, last_id = last_rank or get_last_rank(query, hits)
    if query.after:
        neighbours = _select_later(neighbours, query.after)
    if query.get_source:
        neighbours = _select_unrepresented(neighbours, hits, query.get_source)
    required = (
        register
        for distance, register in neighbours
        if distance < radius
        or (distance == radius and None not in (register.id, last_id) and register.id < last_id)
        if not any(_contains_id(key_range, register.id) for key_range in missing_ranges)
    )
    return check_omissions(hits, required, span, query.is_selected)


def _select_later(neighbours: Neighbours, rank: Rank) -> Neighbours:
    return (
        neighbour for neighbour in neighbours if _is_before(rank, (neighbour[0], neighbour[1].id))
    )


def _select_unrepresented(
    neighbours: Neighbours, hits: Sequence[Row], get_source: Callable[[Register], Hashable]
) -> Neighbours:
    """A hit excuses the descriptors of its source that rank after it, and no earlier one."""
    ranks = {get_source(hit.register): (hit.distance, hit.id) for hit in hits if hit.register}
    for distance, register in neighbours:
        rank = ranks.get(get_source(register))
        if rank is None or _is_before((distance, register.id), rank):
            yield distance, register


def _is_before(left: Rank, right: Rank) -> bool:
    """False in a tie with an unknown id."""
    return left[0] < right[0] or (None not in (left[1], right[1]) and left < right)


def check_listed_rows(
    rows: Sequence[Row], span: Span, is_selected: Selector = _select_all
) -> Iterator[Violation]:
    yield from check_order([row.id for row in rows])
    yield from _check_rows(rows, span, is_selected)
    if pairs := [(row, row.register) for row in rows if row.register]:
        actual = np.array([row.vector for row, _ in pairs], np.float32)
        expected = np.array([register.vector for _, register in pairs])
        for row, register in itertools.compress(pairs, (actual != expected).any(axis=1)):
            yield register.build_violation("vector", f"has the wrong vector {row.vector}")


def check_omissions(
    rows: Sequence[Row],
    registers: Iterable[Register],
    span: Span,
    is_selected: Selector = _select_all,
) -> Iterator[Violation]:
    """Require that each of `registers` is in `rows`, or may have been absent or unselected."""

    def may_be_omitted(register: Register) -> bool:
        return register.observe_value(
            lambda value: value is None or not is_selected(register, value), span
        )

    returned = {row.register for row in rows}
    for register in registers:
        if register not in returned and not may_be_omitted(register):
            yield register.explain_value(None, span)


def check_order(sort_keys: Sequence[Any]) -> Iterator[Violation]:
    if any(left > right for left, right in itertools.pairwise(sort_keys)):
        yield Violation("order", f"the {len(sort_keys)} rows are unordered")


def check_identity(register: Register, descriptor_id: Any) -> Iterator[Violation]:
    if register.id is not None and descriptor_id not in (None, register.id):
        yield register.build_violation("identity", f"has id {descriptor_id}, not {register.id}")


def _check_rows(rows: Sequence[Row], span: Span, is_selected: Selector) -> Iterator[Violation]:
    for identities in ([row.id for row in rows], [row.register for row in rows if row.register]):
        if len(set(identities)) < len(identities):
            [(identity, count)] = Counter(identities).most_common(1)
            yield Violation("duplicated", f"{identity!r} is repeated {count} times")
            break
    for register, descriptor_id, value, _, _ in rows:
        if register is None:
            yield Violation("unknown", f"{descriptor_id!r} was never written, or is not that near")
            continue
        if descriptor_id != register.id:
            yield from check_identity(register, descriptor_id)
        if value is None:
            yield register.build_violation("unwritten", "is returned without a value")
            continue
        yield from register.check_value(value, span)
        if not is_selected(register, value):
            yield register.build_violation("unselected", "does not match the read's filter")


def _contains_id(id_range: IdRange, descriptor_id: Any) -> bool:
    """An unknown id may be in any range."""
    start, end = id_range
    return descriptor_id is None or (
        start <= descriptor_id and (end is None or descriptor_id < end)
    )


def check_count(count: int, registers: Iterable[Register], span: Span) -> Iterator[Violation]:
    presences = [register.find_presences(span) for register in registers]
    low, high = (
        sum(False not in presence for presence in presences),
        sum(True in presence for presence in presences),
    )
    if not low <= count <= high:
        yield Violation("count", f"the count is {count} instead of {low} to {high}")
