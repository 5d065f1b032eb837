"""Finds the batches of one bulk call that may name the same descriptor, and so must not overlap."""

import math
import operator
from collections import defaultdict
from collections.abc import Sequence

from topicring.client.settlement import Item
from topicring.model.api import RegisterRequest

# Past this many pairs of rows with equal sources, waiting is cheaper than comparing their vectors.
MAX_COMPARED_PAIRS = 10_000
# Far above the differences that rounding to float32 removes.
MAX_COSINE_DISTANCE = 1e-9
MIN_COMPARED_NORM = 1e-30


def get_item_name(item: Item) -> str:
    """Items with different names are different descriptors."""
    return item.source if isinstance(item, RegisterRequest) else str(item).lower()


class BatchIdentity:
    """The sources or ids of a batch. Only a peer knows which vectors have equal stored forms."""

    def __init__(self, items: Sequence[Item]) -> None:
        self._items = items
        self._names = set(map(get_item_name, items))

    def may_share_descriptor(self, other: "BatchIdentity") -> bool:
        if not (names := self._names & other._names):
            return False
        vectors, other_vectors = self._group_vectors(names), other._group_vectors(names)
        pair_count = sum(len(vectors[name]) * len(other_vectors[name]) for name in names)
        if not 0 < pair_count <= MAX_COMPARED_PAIRS:  # A deletion has no vectors.
            return True
        return any(
            _may_be_equal(vector, other_vector)
            for name in names
            for vector in vectors[name]
            for other_vector in other_vectors[name]
        )

    def _group_vectors(self, sources: set[str]) -> defaultdict[str, list[list[float]]]:
        vectors = defaultdict(list)
        for item in self._items:
            if isinstance(item, RegisterRequest) and item.source in sources:
                vectors[item.source].append(item.vector)
        return vectors


def _may_be_equal(first: list[float], second: list[float]) -> bool:
    """Compare directions, because an exchange with the cosine metric stores unit vectors."""
    norms = math.hypot(*first), math.hypot(*second)
    if min(norms) < MIN_COMPARED_NORM:
        return True
    dot_product: float = sum(map(operator.mul, map(float, first), map(float, second)))
    return not dot_product / math.prod(norms) < 1 - MAX_COSINE_DISTANCE  # True for NaN.
