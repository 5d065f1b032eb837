"""Serves coordinators from whichever replica this peer holds now."""

import math
from collections.abc import Awaitable

from topicring.curve.interval import DIGEST_BYTES, KEY_SPACE, Interval
from topicring.model.clocks import ClockReading
from topicring.model.errors import UnavailableError
from topicring.model.ring import GroupId, MemberId, PeerInfo
from topicring.protocol.commands import RowHash
from topicring.protocol.method import Sender
from topicring.protocol.replica_messages import (
    AUTHORIZED_BULK_WRITE,
    AUTHORIZED_WRITE,
    CHECK_DELETIONS,
    COUNT_ROWS,
    GET_LANDMARKS,
    LIST_MARKERS,
    NARROW_SCAN,
    READ_CLOCK,
    SCAN,
    SEARCH,
    SELECT_OR_SKIP,
    CountReply,
    CountRequest,
    DeletionCheckReply,
    DeletionCheckRequest,
    Landmarks,
    LogPosition,
    MarkerReply,
    MarkerRequest,
    Redirect,
    Registration,
    ScanReply,
    ScanRequest,
    SearchReply,
    SearchRequest,
    SelectReply,
    SelectRequest,
    WriteRequest,
    WriteResult,
)
from topicring.replica.context import ReplicaContext
from topicring.replica.reads.backlog import check_disk_backlog, check_reply_backlog
from topicring.replica.reads.cold import ColdReply, complete_reply, load_from_disk
from topicring.replica.reads.filtered_search import FilteredSearchService
from topicring.replica.reads.freshness import (
    Pending,
    find_readable_interval,
    may_add_marker,
    may_change_count,
    read_acknowledged,
    read_fresh,
)
from topicring.replica.reads.frozen_search import FrozenSearchService
from topicring.replica.reads.landmarks import LandmarkBuilder
from topicring.replica.reads.publishers import PublisherCounter
from topicring.replica.reads.scans import scan_table
from topicring.replica.reads.search import attempt_search
from topicring.replica.replica import Replica
from topicring.replica.row_repair import FETCH_ROWS, MAX_REPLY_BYTES, encode_readable_rows
from topicring.replica.space import REPORT_LOW_SPACE, REPORT_SPARE_BYTES
from topicring.replica.state.deletions import may_change_deletions
from topicring.replica.verification import GET_ROW_HASH
from topicring.replica.writes.checks import compute_max_issue_time_ms
from topicring.replica.writes.commit import (
    commit_write,
    validate_write,
)
from topicring.replica.writes.late_writes import find_marked_keys
from topicring.replica.writes.relay import relay_write
from topicring.runtime.memory_budget import Reservation
from topicring.transport.frames import PROTOCOL_VERSION


class ReplicaService:
    def __init__(self, context: ReplicaContext) -> None:
        self.replica: Replica | None = None
        self._context = context
        self._range_map = context.directory.range_map
        self._overload = context.endpoint.overload
        self._backlogged_links = context.endpoint.get_backlogged_links()
        self._counters = context.counters
        self._landmark_builder = LandmarkBuilder(context)
        self._filtered_searches = FilteredSearchService(context)
        self._frozen_searches = FrozenSearchService(context.runtime)
        self._publisher_counter = PublisherCounter(context.runtime)
        context.endpoint.register(SEARCH, self._handle_search)
        context.endpoint.register(SELECT_OR_SKIP, self._handle_filtered_search)
        context.endpoint.register(SCAN, self._handle_scan)
        context.endpoint.register(NARROW_SCAN, self._handle_scan)
        context.endpoint.register(READ_CLOCK, lambda *_: self.read_clock())
        for method in (AUTHORIZED_WRITE, AUTHORIZED_BULK_WRITE):
            context.endpoint.register(method, self._handle_write)
            context.endpoint.set_relay_check(method, self._check_writer_version)
        context.endpoint.register(GET_ROW_HASH, self._handle_row_hash)
        context.endpoint.register(FETCH_ROWS, self._handle_row_fetch)
        context.endpoint.register(GET_LANDMARKS, self._handle_landmarks)
        context.endpoint.register(COUNT_ROWS, self._handle_count)
        context.endpoint.register(CHECK_DELETIONS, self._handle_deletion_check)
        context.endpoint.register(LIST_MARKERS, self._handle_markers)
        context.endpoint.register(REPORT_LOW_SPACE, self._handle_low_space)
        context.endpoint.register(REPORT_SPARE_BYTES, self._handle_spare_bytes)

    def get_replica(self, group_id: GroupId) -> Replica | None:
        replica = self.replica
        return replica if replica and replica.identity.group_id == group_id else None

    def read_clock(self) -> ClockReading | None:
        return None if self.replica is None else self.replica.log.read_clock()

    def get_voter_offset(self) -> float:
        return math.inf if self.replica is None else self.replica.log.voter_offset

    def get_clock_error(self) -> float:
        return 0.0 if self.replica is None else self.replica.log.clock_error or 0.0

    def redirect_to_leader(self, group_id: GroupId) -> Redirect:
        record = self._range_map.get_record(group_id)
        return Redirect((record,) if record else (), _get_leader(self.get_replica(group_id)))

    def _redirect_to_owners(self, interval: Interval) -> Redirect:
        return Redirect(self._range_map.get_records(interval))

    def _handle_search(
        self, request: SearchRequest, sender: Sender
    ) -> SearchReply | Redirect | Awaitable[SearchReply | Redirect]:
        replica = self.replica
        if replica is None:
            return self._redirect_to_owners(request.interval)
        self._overload.admit_remote_read()
        check_disk_backlog(self._context.runtime, request.timeout)
        if self._backlogged_links:
            check_reply_backlog(self._context, replica, sender.peer, request.k, request.timeout)
        self._counters.search_count += 1
        replica.search_meter.count_search()
        result = read_fresh(replica, request, attempt_search)
        if type(result) is SearchReply and getattr(request, "fields", None) is None:
            return result
        client_id = getattr(request, "client_id", 0) or sender.peer.name
        return self._frozen_searches.complete_search(replica, request, client_id, result)

    def _handle_filtered_search(
        self, request: SelectRequest, sender: Sender
    ) -> SelectReply | Redirect | Awaitable[SelectReply | Redirect]:
        replica = self.replica
        if replica is None:
            return self._redirect_to_owners(request.interval)
        self._overload.admit_remote_read()
        check_disk_backlog(self._context.runtime, request.timeout)
        if self._backlogged_links:
            hit_count = sum(query.k for query, _ in request.queries)
            check_reply_backlog(self._context, replica, sender.peer, hit_count, request.timeout)
        self._counters.search_count += len(request.queries)
        replica.search_meter.count_search()  # The balancer follows calls, not one batch's burst.
        return self._filtered_searches.select_hits(replica, request)

    def _handle_scan(
        self, request: ScanRequest, sender: Sender
    ) -> ScanReply | Redirect | Awaitable[ScanReply | Redirect]:
        replica = self.replica
        if replica is None:
            return self._redirect_to_owners(request.interval)
        self._overload.admit_remote_read()
        check_disk_backlog(self._context.runtime, request.timeout)
        if self._backlogged_links:
            check_reply_backlog(self._context, replica, sender.peer, request.limit, request.timeout)
        read = read_acknowledged if request.needs_copies else read_fresh
        result = read(replica, request, self._attempt_scan)
        return complete_reply(self._context.runtime, result, request.timeout)

    def _attempt_scan(
        self, replica: Replica, request: ScanRequest, pending: Pending
    ) -> ScanReply | ColdReply[ScanReply] | Redirect | None:
        readable = find_readable_interval(replica.state, pending)
        if (interval := _find_answerable_interval(readable, request.interval)) is None:
            return self._redirect_to_owners(request.interval)
        position = LogPosition(replica.identity.group_id, replica.log.applied_index)
        return scan_table(replica.state, pending, request, interval, position)

    async def _handle_count(self, request: CountRequest, _: Sender) -> CountReply | Redirect:
        replica = self.replica
        if replica is None:
            return self._redirect_to_owners(request.interval)
        result = read_fresh(replica, request, self._attempt_count)
        reply = await result if isinstance(result, Awaitable) else result
        if isinstance(reply, CountReply):
            interval = Interval(request.interval.start, reply.end)
            counter = self._publisher_counter
            reply.counts = await counter.count_rows(replica, interval, request.publisher)
        return reply

    def _attempt_count(
        self, replica: Replica, request: CountRequest, pending: Pending
    ) -> CountReply | Redirect | None:
        """Return a reply without counts. Any later state is fresh too, so a worker can count it."""
        if may_change_count(pending, request.publisher):
            return None
        if (
            interval := _find_answerable_interval(replica.state.interval, request.interval)
        ) is None:
            return self._redirect_to_owners(request.interval)
        return CountReply({}, interval.end)

    def _handle_deletion_check(
        self, request: DeletionCheckRequest, _: Sender
    ) -> DeletionCheckReply | Redirect | Awaitable[DeletionCheckReply | Redirect]:
        if self.replica is None:
            return self._redirect_to_owners(request.interval)
        return read_fresh(self.replica, request, self._attempt_deletion_check)

    def _attempt_deletion_check(
        self, replica: Replica, request: DeletionCheckRequest, pending: Pending
    ) -> DeletionCheckReply | Redirect | None:
        if may_change_deletions(pending):
            return None
        if (
            interval := _find_answerable_interval(replica.state.interval, request.interval)
        ) is None:
            return self._redirect_to_owners(request.interval)
        position = LogPosition(replica.identity.group_id, replica.log.applied_index)
        if (since := request.since) is None:
            return DeletionCheckReply(interval.end, position, None, [])
        since_index = since.index if since.group_id == position.group_id else 0
        changes = replica.machine.recent_deletions.find_changes(since_index, position.index)
        return DeletionCheckReply(interval.end, position, *changes)

    def _handle_markers(
        self, request: MarkerRequest, _: Sender
    ) -> MarkerReply | Redirect | Awaitable[MarkerReply | Redirect]:
        if self.replica is None:
            return self._redirect_to_owners(request.interval)
        return read_fresh(self.replica, request, self._attempt_markers)

    def _attempt_markers(
        self, replica: Replica, request: MarkerRequest, pending: Pending
    ) -> MarkerReply | Redirect | None:
        readable = find_readable_interval(replica.state, pending)
        if readable is None or not readable.covers(request.interval):
            return self._redirect_to_owners(request.interval)
        starts = range(0, len(request.digests), DIGEST_BYTES)
        keys = [request.prefix + request.digests[start : start + DIGEST_BYTES] for start in starts]
        if may_add_marker(pending, set(keys)):
            return None
        # Only a leader knows the voters' time, and so which markers are from corrected clocks.
        max_time_ms = compute_max_issue_time_ms(replica) if replica.log.is_leader else math.inf
        keys = find_marked_keys(replica.state.history, keys, request.issue_time_ms, max_time_ms)
        return MarkerReply(b"".join(keys))

    async def _handle_landmarks(self, group_id: GroupId, _: Sender) -> Landmarks:
        replica = self.get_replica(group_id)
        if replica is None or (record := replica.build_record()) is None:
            raise UnavailableError(f"this peer holds no range of group {group_id:x}")
        # After a restart, its table lacks the rows of its log.
        if not (replica.log.is_current() and replica.log.has_applied_earlier_terms()):
            raise UnavailableError(f"this peer has not caught up with group {group_id:x}")
        if replica.is_loading:  # They would be outdated in seconds.
            raise UnavailableError(f"group {group_id:x} takes a bulk load, and no queries")
        return await self._landmark_builder.load_landmarks(replica.state.table, record)

    async def _handle_row_hash(self, check_id: int, _: Sender) -> RowHash | None:
        return await self.replica.verifier.wait_for_hash(check_id) if self.replica else None

    async def _handle_row_fetch(self, request: tuple[GroupId, bytes], _: Sender) -> bytes:
        group_id, keys = request
        if (replica := self.get_replica(group_id)) is None:
            raise UnavailableError(f"this peer holds no range of group {group_id:x}")
        rows = replica.state.table.select_keys(keys, MAX_REPLY_BYTES)
        return await load_from_disk(self._context.runtime, lambda: encode_readable_rows(rows))

    def _handle_low_space(self, ids: tuple[GroupId, MemberId], _: Sender) -> None:
        group_id, member_id = ids
        if replica := self.get_replica(group_id):
            replica.space.record_report(member_id)

    def _handle_spare_bytes(self, report: tuple[GroupId, MemberId, int], _: Sender) -> None:
        group_id, member_id, byte_count = report
        if replica := self.get_replica(group_id):
            replica.space.record_spare_bytes(member_id, byte_count)

    def _check_writer_version(self, sender: Sender) -> None:
        """An older peer coordinates writes even if no group admits it, without the newer rules."""
        peer, range_map = sender.peer, self._range_map
        if peer.version >= PROTOCOL_VERSION or not range_map.is_complete:
            return
        version = min(record.protocol_version for record in range_map.get_records(KEY_SPACE))
        if version > peer.version:
            raise UnavailableError(
                f"all groups have protocol version {version}, and {peer.name} has "
                f"{peer.version}: upgrade topicring"
            )

    async def _handle_write(self, request: WriteRequest, sender: Sender) -> WriteResult:
        self._check_writer_version(sender)
        replica, write = self.replica, request.write
        memory = Reservation(self._context.runtime.memory_budget, "writes")
        # The message, and its decoded rows. The log counts them from their append on.
        memory.expect_bytes(2 * len(write.rows if isinstance(write, Registration) else write.keys))
        try:
            if request.may_relay and replica and not replica.log.is_leader and replica.log.leader:
                endpoint = self._context.endpoint
                return await relay_write(endpoint, replica, replica.log.leader, request)
            return await self._commit_or_redirect(request)
        finally:
            memory.release()

    async def _commit_or_redirect(self, request: WriteRequest) -> WriteResult:
        write = validate_write(request.write, self._context.manifest.dimensions)
        replica = self.replica
        if replica and (reply := await commit_write(self._context, replica, request, write)):
            return reply
        redirect = self._redirect_to_owners(write.get_span())
        if replica and write.is_within(replica.state.interval):
            redirect.leader = _get_leader(replica)
        return redirect


def _find_answerable_interval(owned: Interval | None, requested: Interval) -> Interval | None:
    """Return the owned part of `requested`, or None unless it includes the first key."""
    return owned.intersect(requested) if owned and requested.start in owned else None


def _get_leader(replica: Replica | None) -> PeerInfo | None:
    return replica.log.leader.peer if replica and replica.log.leader else None
