"""A validated query with its options, as coordinators, replicas and tables pass it on."""

import math

import msgspec

from topicring.model.filters import Filter


class Query(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True, gc=False):
    vector: bytes  # Canonical little-endian float32.
    k: int
    radius: float = math.inf  # Inclusive.
    is_distinct: bool = False  # Only the first qualifying descriptor of each source.
    after: tuple[float, bytes] | None = None  # A (distance, key) that every hit must exceed.
    filter: Filter = ()
