"""The leader's stream of appends to each member: batching, flow control and retransmission.

Nothing is retransmitted on a timeout. Each heartbeat names the last entry that was sent, so a
member that has missed an entry rejects it, and the stream is rewound.
"""

import msgspec

from topicring.model.ring import MemberId
from topicring.protocol.raft_messages import MAX_UNSYNCED_BYTES, Append, ShortAppend, Status
from topicring.protocol.raft_state import Entry
from topicring.raft.core.local import LocalState
from topicring.raft.core.progress import Progress

_MAX_BATCH_BYTES = 256 << 10
_MIN_BULK_BYTES = 64 << 10
_MAX_BULK_BYTES_PER_CALL = 512 << 10
_MEMBER_WINDOW_BYTES = 8 << 20
_GROUP_WINDOW_BYTES = 96 << 20


class _Batch(msgspec.Struct, frozen=True, gc=False):
    """The part of an append that is the same for all members at one position in the log."""

    previous_index: int = 0
    previous_term: int = 0
    previous_digest: int = 0
    entries: tuple[Entry, ...] = ()
    byte_count: int = 0
    is_bulk: bool = False


class AppendSender:
    def __init__(self, local: LocalState) -> None:
        self._local = local
        self._window_bytes = _MEMBER_WINDOW_BYTES
        self._batch = _Batch()
        self._batch_round = -1
        self.round = 0
        self.round_time = 0.0
        self.group_time: float | None = None  # At the start of the round.
        self.bulk_queue: dict[MemberId, Progress] = {}

    def set_member_count(self, member_count: int) -> None:
        self._window_bytes = min(_MEMBER_WINDOW_BYTES, _GROUP_WINDOW_BYTES // member_count)

    def handle_status(self, follower: Progress, status: Status) -> None:
        rejection = status.rejection
        if rejection is not None and rejection.round > follower.stream.rewind_round:
            index = self._local.log.find_possible_match(rejection.index, rejection.term)
            follower.stream.window_index = index
            follower.stream.next_index = index + 1
            follower.stream.bulk_index = follower.stream.timed_index = 0
            follower.stream.rewind_round = self.round
            follower.needs_heartbeat = True

    def needs_snapshot(self, follower: Progress) -> bool:
        return follower.stream.next_index <= self._local.log.base_index

    def send_entries(self, follower: Progress) -> bool:
        """Send a small batch, which is also a heartbeat, and return True; queue a large one."""
        if not self._can_send_entries(follower):
            return False
        batch = self._get_batch(follower.stream.next_index - 1)
        # A small append follows unacknowledged bulk ones on their connection, to stay in order.
        if batch.is_bulk or follower.stream.bulk_index > follower.appended_index:
            self.bulk_queue[follower.member.id] = follower
            return False
        self._send_append(follower, batch, batch.entries[-1].index != follower.selected_index)
        return True

    def send_short_appends(
        self, followers: dict[MemberId, Progress], previous_index: int
    ) -> dict[MemberId, Progress]:
        """Send the routine entries after `previous_index`. Return those who need an `Append`."""
        local, log, batch = self._local, self._local.log, self._get_batch(previous_index)
        if batch.is_bulk:
            return followers
        last_index, commit_index = log.last_index, log.commit_index
        fields = local.term, batch.entries, commit_index, local.acknowledged_index
        appends = [
            ShortAppend(*fields, needs_sync, self.group_time) for needs_sync in (False, True)
        ]
        remaining = {}
        for member_id, follower in followers.items():
            stream, is_selected = follower.stream, follower.selected_index == last_index
            if (
                follower.appended_index == previous_index == stream.next_index - 1
                and not (follower.needs_heartbeat or follower.is_urgent or follower.is_closed)
                and (
                    is_selected
                    or follower.sync_index <= previous_index
                    or not follower.member.is_voter
                )
            ):
                stream.next_index, stream.sent_commit_index = last_index + 1, commit_index
                local.outbox.append((member_id, appends[is_selected], False))
            else:
                remaining[member_id] = follower
        return remaining

    def send_bulk_entries(self) -> None:
        """Serve the queue round-robin, up to a byte limit that keeps the event loop responsive."""
        byte_count = 0
        while self.bulk_queue and byte_count < _MAX_BULK_BYTES_PER_CALL:
            follower = self.bulk_queue.pop(next(iter(self.bulk_queue)))
            if self._can_send_entries(follower):
                batch = self._get_batch(follower.stream.next_index - 1)
                needs_reply = batch.entries[-1].index != follower.selected_index
                self._send_append(follower, batch, needs_reply, is_bulk=True)
                byte_count += batch.byte_count
                follower.stream.bulk_index = follower.stream.next_index - 1
                self.bulk_queue[follower.member.id] = follower

    def send_heartbeat(self, follower: Progress, needs_reply: bool) -> None:
        log = self._local.log
        previous_index = max(follower.stream.next_index - 1, log.base_index)
        batch = _Batch(previous_index, log.get_term(previous_index), log.get_digest(previous_index))
        if follower.stream.bulk_index > follower.appended_index:
            # The heartbeat may overtake bulk appends, so the check for a loss follows them.
            if needs_reply:
                self._send_append(follower, batch, needs_reply=False, is_bulk=True)
            batch = _Batch()
        self._send_append(follower, batch, needs_reply)

    def _can_send_entries(self, follower: Progress) -> bool:
        log = self._local.log
        if not log.base_index < follower.stream.next_index <= log.last_index:
            return False
        window_bytes = min(self._window_bytes, follower.window.max_bytes, follower.spare_bytes)
        if log.count_bytes(follower.synced_index, log.last_index) < window_bytes:
            return True
        in_flight_bytes = log.count_bytes(
            follower.stream.window_index, follower.stream.next_index - 1
        )
        unsynced_bytes = log.count_bytes(follower.synced_index, follower.appended_index)
        return in_flight_bytes < window_bytes and unsynced_bytes < MAX_UNSYNCED_BYTES

    def _get_batch(self, previous_index: int) -> _Batch:
        """Reuse the last batch within a round: the log does not grow between its appends."""
        if self._batch_round != self.round or self._batch.previous_index != previous_index:
            log = self._local.log
            entries = log.get_batch(previous_index, _MAX_BATCH_BYTES)
            self._batch_round = self.round
            self._batch = _Batch(
                previous_index,
                log.get_term(previous_index),
                log.get_digest(previous_index),
                entries,
                log.count_bytes(previous_index, entries[-1].index),
                is_bulk=log.count_bytes(previous_index, log.last_index) >= _MIN_BULK_BYTES,
            )
        return self._batch

    def _send_append(
        self, follower: Progress, batch: _Batch, needs_reply: bool, is_bulk: bool = False
    ) -> None:
        local, log = self._local, self._local.log
        append = Append(
            term=local.term,
            round=self.round,
            previous_index=batch.previous_index,
            previous_term=batch.previous_term,
            entries=batch.entries,
            commit_index=log.commit_index,
            acknowledged_index=local.acknowledged_index,
            trim_index=local.trim_index,
            sync_index=follower.sync_index,
            needs_reply=needs_reply,
            is_low_latency=local.is_low_latency,
            is_log_start=not batch.entries and self.needs_snapshot(follower),
            highest_deadline=local.highest_deadline,
            voter_time=local.voter_time,
            impairment=follower.monitor.impairment,
            incarnation=follower.incarnation,
            grant=follower.grant,
            reported_index=max(follower.synced_index, follower.earlier_synced_index),
            group_time=self.group_time,
            previous_digest=batch.previous_digest,
            max_clock_offset=follower.max_clock_offset,
            min_clock_offset=follower.min_clock_offset,
            is_deferred=follower.is_deferred,
        )
        # If this append is lost, the next status sets them again.
        follower.min_clock_offset = follower.max_clock_offset = None
        stream = follower.stream
        stream.next_index += len(batch.entries)
        stream.sent_commit_index = log.commit_index
        if batch.entries and not stream.timed_index:
            byte_count = log.count_bytes(stream.window_index, stream.next_index - 1)
            if byte_count >= _MIN_BULK_BYTES:
                stream.timed_index, stream.timed_bytes = stream.next_index - 1, byte_count
                stream.timed_since = self.round_time
        local.outbox.append((follower.member.id, append, is_bulk))
