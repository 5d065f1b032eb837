"""Counts the values of fields over a query's hits, which carry only those values."""

import hashlib
import heapq
import itertools
import json
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence
from decimal import Decimal
from typing import Any, TypeVar

import msgspec

from topicring.coordinator.search import QueryAnswer
from topicring.model import api
from topicring.model.errors import TooLargeError
from topicring.model.filters import encode_key
from topicring.model.query import UNSENT_VALUES
from topicring.runtime.memory_budget import Reservation
from topicring.server.http.responses import encode_json

SLICE_VALUE_COUNT = 500  # Between two yields to the event loop.
SLICE_ITEM_COUNT = 2048  # Likewise, for the cheaper steps before and after the count.
# A distinct value is held as its text, as its sort key and in the response.
VALUE_COPY_COUNT = 3
VALUE_OVERHEAD_BYTES = 400

_ELEMENTS_DECODER = msgspec.json.Decoder(list[msgspec.Raw])
_CONTAINER_TAG = b"\xff"  # After the tags of all value keys.
_ORDERED_CONTAINER_BYTES = 64
_BYTES_PER_VALUE = 64
_RANK_BYTES = 4

T = TypeVar("T")


async def encode_facets(
    names: Sequence[str],
    answer: QueryAnswer,
    yield_to_queries: Callable[[], Awaitable[None]],
    memory: Reservation,
) -> bytes:
    """Return the JSON of a `FacetResponse`. Each hit has a line for each of `names`."""
    if len(answer.hits) > api.MAX_FACET_HITS:
        raise TooLargeError(
            f"over {api.MAX_FACET_HITS} descriptors are within max_distance; lower it, or give k"
        )
    hit_counts, byte_count = Counter[bytes](), 0
    for hits in _split_items(answer.hits):
        hit_counts.update(lines := [values for _, _, values in hits])
        byte_count += sum(map(len, lines))
        await yield_to_queries()
    if byte_count > api.MAX_RESULT_BYTES or UNSENT_VALUES in hit_counts:
        raise TooLargeError(
            f"the values of facets exceed {api.MAX_RESULT_BYTES} bytes over the "
            f"{len(answer.hits)} results; lower k, or name fields with shorter values"
        )
    counters = [_ValueCounter() for _ in names]
    value_count, other_bytes = 0, memory.byte_count

    def reserve_memory() -> None:
        counted_bytes = sum(counter.byte_count for counter in counters)
        memory.add_bytes(other_bytes + counted_bytes - memory.byte_count)

    for values, count in hit_counts.items():
        for counter, text in zip(counters, values.split(b"\n"), strict=False):
            value_count += counter.add_value(text, count)
            if value_count >= SLICE_VALUE_COUNT:
                value_count = 0
                reserve_memory()
                await yield_to_queries()
    reserve_memory()
    facets: dict[str, Any] = {}
    for name in names:  # Each counter is freed in a slice of its own.
        facets[name] = msgspec.Raw(await counters.pop(0).encode_counts(yield_to_queries))
    missing_ranges = list(map(api.describe_interval, answer.missing))
    return encode_json(
        api.FacetResponse(len(answer.hits), facets, bool(missing_ranges), missing_ranges)
    )


class _ValueCounter:
    """Values are equal as in a filter, so 2 and 2.0 share a count. A count is of descriptors."""

    def __init__(self) -> None:
        self.byte_count = 0
        self._counts: Counter[bytes] = Counter()  # By sort key.
        self._keys: dict[bytes, bytes] = {}  # By JSON text.
        self._texts: dict[bytes, bytes] = {}  # The first of each sort key.

    def add_value(self, text: bytes, count: int) -> int:
        """Count a field's JSON text, which is empty for null. Return its cost, in values."""
        is_list = text.startswith(b"[")
        elements = list(map(bytes, _ELEMENTS_DECODER.decode(text))) if is_list else [text]
        for key in {
            self._get_key(element) for element in elements if element not in (b"", b"null")
        }:
            self._counts[key] += count
        return len(elements) + 1 + len(text) // _BYTES_PER_VALUE

    async def encode_counts(self, yield_to_queries: Callable[[], Awaitable[None]]) -> bytes:
        """Return the JSON of a list of `FacetCount`, most frequent first and then by sort key."""
        counts, runs, parts = self._counts, [], []
        for items in _split_items(counts.items()):
            ranks = ((api.MAX_FACET_HITS - n).to_bytes(_RANK_BYTES) + key for key, n in items)
            runs.append(sorted(ranks))
            await yield_to_queries()
        for ranked_keys in _split_items(heapq.merge(*runs)):
            keys = (ranked_key[_RANK_BYTES:] for ranked_key in ranked_keys)
            values = [api.FacetCount(msgspec.Raw(self._texts[key]), counts[key]) for key in keys]
            parts.append(encode_json(values)[1:-1])
            await yield_to_queries()
        return b"[%b]" % b",".join(parts)

    def _get_key(self, text: bytes) -> bytes:
        if (key := self._keys.get(text)) is None:
            self.byte_count += VALUE_OVERHEAD_BYTES + VALUE_COPY_COUNT * len(text)
            if text.startswith((b"[", b"{")):
                key = _encode_container_key(text)
            else:
                key = encode_key(json.loads(text), "a stored value")
            self._keys[text] = key
            self._texts.setdefault(key, text)
        return key


def _split_items(items: Iterable[T]) -> Iterator[list[T]]:
    iterator = iter(items)
    while part := list(itertools.islice(iterator, SLICE_ITEM_COUNT)):
        yield part


def _encode_container_key(text: bytes) -> bytes:
    """The key is short, although 1e300 becomes an integer of 301 digits."""
    canonical = json.dumps(json.loads(text, parse_float=_parse_float), sort_keys=True).encode()
    digest = hashlib.sha256(canonical).digest()
    return _CONTAINER_TAG + canonical[:_ORDERED_CONTAINER_BYTES] + digest


def _parse_float(text: str) -> float:
    """Return an integer for a number that a filter would find equal to one."""
    return int(Decimal(text)) if (value := float(text)).is_integer() else value
