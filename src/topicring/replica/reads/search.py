"""One attempt at a search: the keys that it answers for, its hits, and the pending writes."""

import functools
import operator
from collections.abc import Awaitable
from dataclasses import dataclass

import msgspec

from topicring.curve.interval import Interval
from topicring.index.hits import NO_HITS, PendingHits
from topicring.index.pending_search import PendingSearch
from topicring.index.view import MAX_STEP_BYTES, TableView, WorkLimitError
from topicring.model.descriptor import select_fields
from topicring.model.ring import RangeRecord
from topicring.protocol.commands import Write
from topicring.protocol.replica_messages import (
    HITS_DECODER,
    LeaseClaim,
    RawHit,
    Redirect,
    SearchReply,
    SearchRequest,
)
from topicring.replica.reads.cold import ColdReply
from topicring.replica.reads.freshness import find_readable_interval, has_any_key
from topicring.replica.replica import Replica
from topicring.replica.state.pending import PendingCommands
from topicring.replica.state.range_state import RangeState

# In the units of `index.view`: about 2 ms. A search beyond it starts again in a thread.
MAX_HANDLER_WORK = 100_000

_get_key = operator.itemgetter(1)


@dataclass(slots=True)
class FrozenSearch:
    """Stands for a reply whose search must still run, on rows that no later write changes."""

    rows: PendingSearch | TableView  # For wide vectors, or short ones.
    interval: Interval
    answered: Interval | None
    records: tuple[RangeRecord, ...]
    writes: PendingCommands  # Those that were pending.
    lease: LeaseClaim | None = None

    def build_reply(self, encoded_hits: bytes) -> SearchReply:
        reply = _build_reply(self.answered, encoded_hits, self.records)
        reply.lease = self.lease
        return reply


def attempt_search(
    replica: Replica, request: SearchRequest, pending: PendingCommands
) -> SearchReply | ColdReply[SearchReply] | FrozenSearch | Redirect | None:
    """The `ReadAttempt` of a query without a filter."""
    state, answered = replica.machine.state, None
    if state.table.is_wide:
        return freeze_search(replica, request, pending)
    interval = state.interval
    records: tuple[RangeRecord, ...] = ()
    # Nearly every request names exactly the keys and the version that this replica has.
    if (
        interval is None
        or interval.start != request.start
        or interval.end != request.end
        or request.generation != state.generation
        or request.configuration_index != replica.log.configuration.index
        or (pending and pending.releases)
    ):
        version = request.generation, request.configuration_index
        interval, records = find_scope(replica, request.interval, version, pending)
        if interval is None:
            return Redirect(records)
        answered = None if interval == request.interval else interval
    try:
        result = state.table.search_encoded(
            request.vector, request.k, request.radius, interval, MAX_HANDLER_WORK, MAX_STEP_BYTES
        )
    except WorkLimitError:
        return freeze_search(replica, request, pending)
    if result is NO_HITS:
        if pending and may_change_hits(state, pending, request.vector, [], request.radius):
            return None
        return SearchReply(answered, [], records)
    encoded = result.encoded if isinstance(result, PendingHits) else result
    if pending:
        hits = HITS_DECODER.decode(encoded)
        radius = hits[-1][0] if len(hits) == request.k else request.radius
        if may_change_hits(state, pending, request.vector, hits, radius):
            return None
    if not isinstance(result, PendingHits):
        return _build_reply(answered, encoded, records)
    load = functools.partial(_load_reply, answered, result, records)
    try_load = functools.partial(_try_load_reply, answered, result, records)
    return ColdReply(load, len(encoded), try_load if result.is_in_flight else None)


def freeze_search(
    replica: Replica,
    request: SearchRequest,
    pending: PendingCommands,
    previous: tuple[list[RawHit], float] | None = None,
) -> FrozenSearch | Redirect | None:
    """A `ReadAttempt`. The hits and the radius of a `previous` one predict which writes matter."""
    version, table = (request.generation, request.configuration_index), replica.state.table
    interval, records = find_scope(replica, request.interval, version, pending)
    if interval is None:
        return Redirect(records)
    writes = PendingCommands(command for command in pending if isinstance(command, Write))
    if previous and may_change_hits(replica.state, writes, request.vector, *previous):
        return None
    arguments = request.vector, request.k, request.radius, interval
    rows = table.freeze_search(*arguments) if table.is_wide else table.freeze_view()
    answered = None if interval == request.interval else interval
    return FrozenSearch(rows, interval, answered, records, writes)


def get_fields(request: SearchRequest) -> tuple[str, ...] | None:
    return getattr(request, "fields", None)


def restrict_reply(
    result: SearchReply | Redirect | Awaitable[SearchReply | Redirect], fields: tuple[str, ...]
) -> SearchReply | Redirect | Awaitable[SearchReply | Redirect]:
    """Return the result of a search, with only `fields` in each hit's metadata."""

    def restrict(reply: SearchReply | Redirect) -> SearchReply | Redirect:
        if isinstance(reply, SearchReply):
            hits = reply.hits
            hits = HITS_DECODER.decode(hits) if isinstance(hits, msgspec.Raw) else hits
            reply.hits = select_fields(hits, fields)
        return reply

    async def await_and_restrict(
        reply: Awaitable[SearchReply | Redirect],
    ) -> SearchReply | Redirect:
        return restrict(await reply)

    return (
        restrict(result)
        if isinstance(result, SearchReply | Redirect)
        else await_and_restrict(result)
    )


def find_scope(
    replica: Replica, requested: Interval, version: tuple[int, int], pending: PendingCommands
) -> tuple[Interval | None, tuple[RangeRecord, ...]]:
    """Return the `requested` keys that `replica` can answer for, and the records its caller lacks.

    `version` is that of the record by which the caller has routed.
    """
    state = replica.state
    readable = find_readable_interval(state, pending)
    interval = None if readable is None else readable.intersect(requested)
    if interval == requested and version >= (state.generation, replica.log.configuration.index):
        return interval, ()
    return interval, replica.range_map.get_records(requested)


def may_change_hits(
    state: RangeState, pending: PendingCommands, vector: bytes, hits: list[RawHit], radius: float
) -> bool:
    """Valid with any options: a change of metadata is a registration at the row's own vector."""
    if pending.vector_data and state.table.is_any_within(vector, pending.vector_data, radius):
        return True
    if hits and pending.deleted_keys and not pending.deleted_keys.isdisjoint(map(_get_key, hits)):
        return True
    for write in pending.large_writes:
        if write.rows is not None:
            if state.table.is_any_within(vector, write.rows.vector_data, radius):
                return True
        elif hits and has_any_key(write, b"".join(map(_get_key, hits))):
            return True
    return False


def _build_reply(
    answered: Interval | None, encoded_hits: bytes | bytearray, records: tuple[RangeRecord, ...]
) -> SearchReply:
    """The transport sends a `Raw` as it is, and the caller decodes it as a list of hits."""
    return SearchReply(answered, msgspec.Raw(encoded_hits), records)  # type: ignore[arg-type]


def _load_reply(
    answered: Interval | None, hits: PendingHits, records: tuple[RangeRecord, ...]
) -> SearchReply:
    hits.load_payloads()
    return _build_reply(answered, hits.encoded, records)


def _try_load_reply(
    answered: Interval | None, hits: PendingHits, records: tuple[RangeRecord, ...]
) -> SearchReply | None:
    return _build_reply(answered, hits.encoded, records) if hits.try_load() else None
