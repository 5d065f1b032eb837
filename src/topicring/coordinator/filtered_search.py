"""What a search adds if rows can fail to qualify: for a filter, `distinct` or `after`. Facets too.

Its radius is neither predicted nor recorded, because the options change it. It is *wide* while it
lacks k hits and needs WIDE_RANGE_COUNT ranges at once. Admission cannot tell how selective a filter
is, so a wide round waits for one of its client's slots.
"""

from collections.abc import Callable, Sequence
from typing import Any

from topicring.coordinator.context import CoordinatorContext
from topicring.coordinator.fair_queue import Flow
from topicring.coordinator.fanout import Fanout
from topicring.coordinator.search import AnswerCallback, SearchPlan
from topicring.curve.interval import Interval
from topicring.model.descriptor import get_source_field
from topicring.model.errors import InvalidRequestError, OverloadedError
from topicring.model.filters import Filter, list_text_tests
from topicring.model.query import ClientQuery, Query
from topicring.model.ring import RangeRecord, get_live_members
from topicring.model.versions import PROTOCOL_VERSION_7
from topicring.protocol.replica_messages import (
    HITS_DECODER,
    SELECT_OR_SKIP,
    RawHit,
    SelectReply,
    SelectRequest,
)

WIDE_RANGE_COUNT = 8
# A search does not keep its slot for this share of its ranges, which may be unavailable.
STRAGGLER_SHARE = 1 / 4


class SlotClaim:
    """One request's position among the wide searches of its client. A batch has only one."""

    def __init__(self, context: CoordinatorContext, flow: Flow, timeout: float) -> None:
        self.client_id = flow.client_id
        self.half_time = context.runtime.get_time() + timeout / 2
        self.resume_search: Callable[[], None] = lambda: None  # Called when a slot may be free.
        self._context = context
        self._slots = flow.wide_search_slots

    def try_acquire_slot(self) -> bool:
        return self._slots.try_acquire_slot(self._notify_search)

    def release_slot(self) -> None:
        self._slots.release_slot(self._notify_search)

    def has_only_stragglers(self, requested_count: int, open_count: int) -> bool:
        """Return whether every range has been asked, and few of them have yet to reply."""
        range_count = len(self._context.get_partition().intervals)
        return requested_count >= range_count and open_count <= STRAGGLER_SHARE * range_count

    def is_round_over(self, requested_count: int, open_count: int) -> bool:
        """While others need the slot, a round does not wait for its last ranges."""
        return open_count <= STRAGGLER_SHARE * requested_count * self._slots.has_waiters()

    def _notify_search(self) -> None:
        self.resume_search()


def build_select_request(
    interval: Interval,
    queries: list[tuple[Query, int]],
    filters: dict[int, Filter],
    record: RangeRecord,
    timeout: float,
    client_id: int,
) -> SelectRequest:
    version = record.generation, record.configuration_index
    return SelectRequest(interval, queries, filters, version, timeout, False, client_id)


class FilteredSearchPlan(SearchPlan):
    method = SELECT_OR_SKIP
    widening_factor = WIDE_RANGE_COUNT

    def __init__(self, context: CoordinatorContext, query: ClientQuery, claim: SlotClaim) -> None:
        super().__init__(context, query, may_narrow=bool(query.facets))
        self.is_withheld = False  # The last `select_batch` lacked a slot.
        self.request_count = 0
        self._claim = claim
        text_tests = list_text_tests(query.filter)
        self._needs_version_7 = any(test.depends_on_version for test in text_tests)
        self._needed_count = self._last_batch_size = 0

    def start(self, timeout: float, callback: AnswerCallback) -> Fanout[Any, Any]:
        context, self._callback = self._context, callback
        is_long = bool(self.query.facets)
        delay = context.batch_hedge_delay if is_long else context.filtered_search_hedge_delay
        self._fanout = fanout = Fanout(context, self, delay, timeout, self.memory)
        self._claim.resume_search, fanout.on_close = fanout.resume_plan, self._release_claim
        return fanout.start(self._finish_search)

    def is_wide(self, range_count: int) -> bool:
        return range_count >= WIDE_RANGE_COUNT and len(self.hits) < self.query.k

    def find_needed(self) -> list[Interval]:
        needed = super().find_needed()
        self._needed_count = len(needed)
        return needed

    def select_batch(self, unasked: list[Interval], is_round_over: bool) -> Sequence[Interval]:
        """Raise the query's error if it has waited too long, or a replica would refuse it."""
        pending_count = self._needed_count - len(unasked)
        added_count = min(len(unasked), self._batch_size) if is_round_over else 0
        is_wide = added_count > 0 and self.is_wide(pending_count + added_count)
        self.is_withheld = is_wide and not self._claim.try_acquire_slot()
        if self.is_withheld:
            self.was_withheld = True
            if not pending_count and self._context.runtime.get_time() >= self._claim.half_time:
                raise OverloadedError(
                    "this client has its share of queries in flight that need most ranges"
                )
            return ()
        if batch := super().select_batch(unasked, is_round_over):
            self.request_count += len(batch)
            self._last_batch_size = len(batch)
            if self._needs_version_7:
                self._check_versions(batch)
        return batch

    def build_request(self, interval: Interval, record: RangeRecord, timeout: float) -> Any:
        query, client_id = self.query, self._claim.client_id
        queries, filters = [(query.build_replica_query(self.radius), 0)], {0: query.filter}
        return build_select_request(interval, queries, filters, record, timeout, client_id)

    def accept_reply(self, interval: Interval, reply: SelectReply) -> None:
        if len(reply.hits) != 1:
            raise ValueError(f"the reply answers {len(reply.hits)} queries instead of 1")
        answered = self._read_scope(interval, reply)
        if hits := HITS_DECODER.decode(reply.hits[0]):
            self.merge_hits(hits)
        self.answers.append(answered)
        claim, open_count = self._claim, self._fanout.count_open_ranges() - 1
        if len(self.hits) == self.query.k or claim.has_only_stragglers(
            self.request_count, open_count
        ):
            claim.release_slot()
        elif claim.is_round_over(self._last_batch_size, open_count):
            self._fanout.end_round()

    def merge_hits(self, hits: list[RawHit]) -> None:
        if self.query.is_distinct:
            nearest: dict[bytes, RawHit] = {}
            for hit in sorted(hits + self.hits):
                nearest.setdefault(get_source_field(hit[2]), hit)
            hits, self.hits = list(nearest.values()), []
        super().merge_hits(hits)

    def _release_claim(self) -> None:
        self._claim.release_slot()
        del self._claim  # Breaks a reference cycle.

    def _check_versions(self, intervals: Sequence[Interval]) -> None:
        """A member's refusal of a newer condition would count as a failure of its range."""
        for interval in intervals:
            route = self._context.range_map.find_route(interval.start)
            for member in get_live_members(route.record) if route else ():
                if member.peer.version < PROTOCOL_VERSION_7:
                    raise InvalidRequestError(
                        "release 0.6.0 has other rules for words and for time bounds (but not utc "
                        f"bounds), and runs on {member.peer.name}; upgrade that peer"
                    )
