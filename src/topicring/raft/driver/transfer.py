"""Snapshot transfer: a member pulls a fresh capture of another's state, as a stream of bytes.

The leader chooses the source. Any member's applied state is committed, so every later leader has it
in its log, and a transfer outlives an election, unless that is a recovery election.

A part is sized to take a fraction of a second on the receiver's link. The source keeps it until
the next one is requested, so a transfer resumes after a broken connection, and ends only when no
part has arrived for a while.
"""

import asyncio
import math
import threading
from collections.abc import AsyncIterator, Iterable, Iterator

import msgspec

from topicring.model.errors import OverloadedError, UnavailableError
from topicring.model.ring import VOTER_COUNT, Member, MemberId, PeerInfo
from topicring.protocol.method import CallError
from topicring.protocol.raft_methods import (
    FETCH_TRANSFER_PART,
    SourceReply,
    SourceRequest,
    TransferPart,
    TransferPartRequest,
)
from topicring.raft.core.errors import NotLeaderError
from topicring.raft.core.leader import Leader
from topicring.raft.core.node import Node
from topicring.raft.driver.applier import Applier
from topicring.runtime.environment import Runtime
from topicring.storage.chunk_stream import encode_chunks
from topicring.storage.disk import Snapshot
from topicring.transport.endpoint import Endpoint

MAX_TRANSFERS = 8
MIN_PART_BYTES = 32 << 10
MAX_PART_BYTES = 4 << 20
_PART_DURATION = 0.5
# Sending a part holds the source's event loop. So one exceeds this size only as far as the round
# trip requires for this rate.
_SMALL_PART_BYTES = 512 << 10
_TARGET_BYTES_PER_SECOND = 50 << 20
_MAX_PART_GROWTH = 8
_RECONNECT_DELAY = 0.2
# A transfer waits for its next part for as long as it has run, within these bounds.
MIN_STALL_TIMEOUT = 2.0
MAX_FIRST_STALL_TIMEOUT = 20.0  # After failed transfers, the minimum rises to this.
_MAX_STALL_TIMEOUT = 120.0

_MAX_BYTES_PER_SECOND = 200 << 20  # Over all transfers of one source, before compression.
# A group that answers queries spaces its transfers to this mean rate, which costs the receivers
# about half a core. See journal/returning-peers.md.
_PACED_BYTES_PER_SECOND = 16 << 20
_MIN_PACED_READ_RATE = 10.0
_MAX_PACED_LOG_BYTES = 32 << 20  # The log is not trimmed while a member waits for its transfer.
# The leader serves a smaller state itself, which takes less time than a link to another member.
_MIN_DELEGATED_BYTES = 256 << 10


def format_transfer_label(transfer_id: int) -> str:
    return f"transfer {transfer_id}"


def _compute_stall_timeout(elapsed: float, min_timeout: float) -> float:
    return min(max(elapsed, min_timeout), _MAX_STALL_TIMEOUT)


class _Transfer:
    def __init__(self, transfer_id: int, snapshot: Snapshot, now: float) -> None:
        self.id = transfer_id
        self.started_at = now
        self.expiry = math.inf
        self._point = snapshot.point
        self._records = encode_chunks(
            format_transfer_label(transfer_id), self._count_chunks(snapshot.chunks)
        )
        self._chunk_bytes = 0
        self._is_exhausted = False
        self._has_failed = False
        self._offset = 0
        self._buffer = bytearray()  # From `_offset` on.
        self._lock = threading.Lock()  # A retry may arrive while the first request is being read.

    def read_part(self, offset: int, max_bytes: int) -> tuple[TransferPart, int]:
        """Also return the size of the chunks that this call encoded."""
        with self._lock:
            if self._has_failed:  # A generator that has raised looks exhausted.
                raise UnavailableError(f"the snapshot of transfer {self.id:x} could not be read")
            if not self._offset <= offset <= self._offset + len(self._buffer):
                raise UnavailableError(f"offset {offset} is not next in transfer {self.id:x}")
            del self._buffer[: offset - self._offset]
            self._offset, self._chunk_bytes = offset, 0
            while len(self._buffer) < max_bytes and self._chunk_bytes < MAX_PART_BYTES:
                try:
                    record = next(self._records, None)
                    self._buffer += record or b""
                except BaseException:
                    self._has_failed = True
                    raise
                if record is None:
                    self._is_exhausted = True
                    break
            is_last = self._is_exhausted and len(self._buffer) <= max_bytes
            return TransferPart(
                self._point, bytes(self._buffer[:max_bytes]), is_last
            ), self._chunk_bytes

    def _count_chunks(self, chunks: Iterable[bytes]) -> Iterator[bytes]:
        for chunk in chunks:
            self._chunk_bytes += len(chunk)
            yield chunk


class SnapshotSource:
    def __init__(self, runtime: Runtime, node: Node, applier: Applier) -> None:
        self._node = node
        self._local = node.local
        self._runtime = runtime
        self._applier = applier
        self._transfers: dict[MemberId, _Transfer] = {}
        self._throttled_until = -math.inf
        self._next_paced_start = -math.inf

    def check_receiver(self, peer: PeerInfo) -> None:
        if not self._local.log.configuration.admits_version(peer):
            raise UnavailableError("the group's state needs a later release: upgrade topicring")

    def choose_source(self, request: SourceRequest) -> SourceReply:
        """Prefer a follower in the receiver's region. Only the leader knows who is caught up."""
        local, leader, now = self._local, self._node.leader, self._runtime.get_time()
        if leader is None:
            raise NotLeaderError(f"this member does not lead term {local.term}")
        size = self._applier.estimate_size()
        if not size.fits_in(request.free_memory_bytes, request.free_disk_bytes):
            return SourceReply(None, local.term, 0, size)
        followers = [
            follower
            for follower in leader.tracker.followers.values()
            if leader.tracker.is_reachable(follower, now)
            and leader.health.get_impairment(follower, now) is None
        ]
        read_rates = [follower.read_rate for follower in followers]
        if now < self._next_paced_start and self._needs_pacing(leader, read_rates):
            raise OverloadedError("snapshot transfers are paced while the group answers queries")
        self._next_paced_start = now + size.byte_count / _PACED_BYTES_PER_SECOND

        def rank_source(member: Member) -> tuple[float, ...]:
            is_small = size.byte_count < _MIN_DELEGATED_BYTES
            return (
                member.id == request.sender_id,
                member.id in request.avoided_ids,
                not is_small and member.peer.region != request.region,
                is_small != (member.id == local.id),
                self._runtime.rng.random(),
            )

        members = [each.member for each in (leader.tracker.own, *followers)]
        # Without its admission, a new copy could lack entries that its peer had synced on a lost
        # disk. An index that is not yet applied would block a first commit that needs this copy.
        min_index = max(local.log.base_index, self._applier.configuration.index)
        return SourceReply(min(members, key=rank_source), local.term, min_index, size)

    async def serve_part(self, request: TransferPartRequest) -> TransferPart:
        transfer = self._find_transfer(request) or self._begin_transfer(request)
        try:
            part, byte_count = await self._runtime.run_in_worker(
                lambda: transfer.read_part(request.offset, request.max_bytes)
            )
            await self._throttle_transfer(byte_count)
        finally:
            now = self._runtime.get_time()
            timeout = _compute_stall_timeout(now - transfer.started_at, MAX_FIRST_STALL_TIMEOUT)
            transfer.expiry = now + timeout
        return part

    def end_transfer(self, request: TransferPartRequest) -> None:
        if self._find_transfer(request):
            del self._transfers[request.sender_id]

    def remove_expired_transfers(self) -> None:
        now, configuration = self._runtime.get_time(), self._local.log.configuration
        self._transfers = {
            member_id: transfer
            for member_id, transfer in self._transfers.items()
            if transfer.expiry > now and configuration.get_member(member_id)
        }

    def _find_transfer(self, request: TransferPartRequest) -> _Transfer | None:
        transfer = self._transfers.get(request.sender_id)
        return transfer if transfer is not None and transfer.id == request.transfer_id else None

    def _begin_transfer(self, request: TransferPartRequest) -> _Transfer:
        if request.offset:
            raise UnavailableError(f"transfer {request.transfer_id:x} has expired")
        if (self._local.term, self._local.leader_id) != (request.term, request.leader_id):
            raise UnavailableError(f"this member does not follow the leader of term {request.term}")
        if self._applier.applied_index < request.min_index:
            raise UnavailableError(f"min_index {request.min_index} is not applied yet")
        self._transfers.pop(request.sender_id, None)
        self.remove_expired_transfers()
        if len(self._transfers) >= MAX_TRANSFERS:
            raise OverloadedError(f"{MAX_TRANSFERS} snapshot transfers are in progress")
        transfer = _Transfer(
            request.transfer_id, self._applier.capture_snapshot(), self._runtime.get_time()
        )
        self._transfers[request.sender_id] = transfer
        return transfer

    def _needs_pacing(self, leader: Leader, read_rates: list[float]) -> bool:
        """A group that is short of caught-up members needs the copies more than low latency."""
        return (
            1 + len(read_rates) >= max(VOTER_COUNT, len(leader.tracker.followers) / 2)
            and sum(read_rates) >= _MIN_PACED_READ_RATE
            and self._local.log.byte_count <= _MAX_PACED_LOG_BYTES
        )

    async def _throttle_transfer(self, byte_count: int) -> None:
        now = self._runtime.get_time()
        delay = max(self._throttled_until - now, 0.0)
        self._throttled_until = now + delay + byte_count / _MAX_BYTES_PER_SECOND
        await asyncio.sleep(delay)


async def fetch_parts(
    runtime: Runtime,
    endpoint: Endpoint,
    source: PeerInfo,
    request: TransferPartRequest,
    min_stall_timeout: float,
) -> AsyncIterator[TransferPart]:
    """Yield the parts from `request` on. Raises `UnavailableError` if they stop arriving."""
    started_at, round_trip = runtime.get_time(), math.inf
    while True:
        sent_at = runtime.get_time()
        timeout = _compute_stall_timeout(sent_at - started_at, min_stall_timeout)
        part = await _fetch_part(endpoint, source, request, timeout)
        duration = max(runtime.get_time() - sent_at, 1e-6)
        round_trip = min(round_trip, duration)
        yield part
        if part.is_last:
            return
        max_bytes = min(
            int(len(part.data) * min(_PART_DURATION / duration, _MAX_PART_GROWTH)),
            max(int(round_trip * _TARGET_BYTES_PER_SECOND), _SMALL_PART_BYTES),
        )
        request = msgspec.structs.replace(
            request,
            offset=request.offset + len(part.data),
            max_bytes=min(max(max_bytes, MIN_PART_BYTES), MAX_PART_BYTES),
        )


async def _fetch_part(
    endpoint: Endpoint, source: PeerInfo, request: TransferPartRequest, timeout: float
) -> TransferPart:
    """Ask again only after a connection has failed, so that no part is in flight twice."""
    reason = "the link is open, but a chunk does not pass"
    try:
        async with asyncio.timeout(timeout):
            while True:
                try:
                    return await endpoint.call(source, FETCH_TRANSFER_PART, request, 2 * timeout)
                except CallError as error:
                    reason = str(error)
                await asyncio.sleep(_RECONNECT_DELAY)
    except TimeoutError:
        raise UnavailableError(f"no data arrived for {timeout:.0f} s: {reason}") from None
