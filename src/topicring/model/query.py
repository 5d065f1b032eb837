"""A validated query with its options, as coordinators, replicas and tables pass it on."""

import math

import msgspec

from topicring.model.filters import Field, Filter

# In place of the values of a facet's hit, once those of the nearer hits have filled a reply.
UNSENT_VALUES = b"?"


class Query(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True, gc=False):
    vector: bytes  # Canonical little-endian float32.
    k: int
    radius: float = math.inf  # Inclusive.
    is_distinct: bool = False  # Only the first qualifying descriptor of each source.
    after: tuple[float, bytes] | None = None  # A (distance, key) that every hit must exceed.
    filter: Filter = ()
    fields: tuple[str, ...] | None = None  # The top-level metadata keys that a payload keeps.
    facets: tuple[Field, ...] = ()  # A payload becomes a line with the JSON text of each.

    @property
    def is_plain(self) -> bool:
        """Whether its hits are the nearest rows, with their own payloads or `fields`."""
        return not (self.filter or self.is_distinct or self.facets)


class ClientQuery(Query, frozen=True, kw_only=True, gc=False):
    """A query with the options that only its coordinator applies. It is never sent to a peer."""

    max_ranges: int | None = None  # Search only this many, the most promising first.
    is_explained: bool = False  # The answer lists the calls.

    def build_replica_query(self, radius: float) -> Query:
        """Return the query for a request, which carries its filter separately."""
        options = self.is_distinct, self.after, (), self.fields, self.facets
        return Query(self.vector, self.k, radius, *options)
