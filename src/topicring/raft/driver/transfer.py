"""Snapshot transfer: a member pulls a fresh capture of the leader's state, chunk by chunk."""

import asyncio
import math
from collections.abc import Iterable

import msgspec
import xxhash

from topicring.model.errors import OverloadedError, UnavailableError
from topicring.model.ring import VOTER_COUNT, MemberId, PeerInfo
from topicring.raft.core.node import Node
from topicring.raft.driver.applier import Applier
from topicring.raft.driver.messages import FETCH_CHUNK, Chunk, ChunkRequest
from topicring.raft.storage.disk import CorruptDataError, Snapshot
from topicring.runtime.environment import Runtime
from topicring.transport.endpoint import Endpoint

CHUNK_BYTES = 4 << 20
MAX_TRANSFERS = 8
CHUNK_TIMEOUT = 20.0
_MAX_BYTES_PER_SECOND = 200 << 20  # Over all transfers of one source.
# A group that answers queries spaces its transfers to this mean rate, which costs the receivers
# about half a core. See journal/returning-peers.md.
_PACED_BYTES_PER_SECOND = 16 << 20
_MIN_PACED_READ_RATE = 10.0
_MAX_PACED_LOG_BYTES = 32 << 20  # The log is not trimmed while a member waits for its transfer.


class _Checksum:
    def __init__(self) -> None:
        self._hash = xxhash.xxh3_64()

    def add_segments(self, segments: Iterable[bytes]) -> int:
        for segment in segments:
            self._hash.update(len(segment).to_bytes(8, "little"))
            self._hash.update(segment)
        return self._hash.intdigest()


class _Transfer:
    def __init__(self, transfer_id: int, term: int, snapshot: Snapshot) -> None:
        self.id = transfer_id
        self.next_chunk_index = 0
        self.expiry = math.inf  # Infinite while a chunk is being read.
        self._term = term
        self._point = snapshot.point
        self._segments = iter(snapshot.segments)
        self._checksum = _Checksum()

    def read_chunk(self) -> Chunk:
        segments, byte_count = [], 0
        while byte_count < CHUNK_BYTES and (segment := next(self._segments, None)) is not None:
            segments.append(segment)
            byte_count += len(segment)
        checksum = self._checksum.add_segments(segments)
        return Chunk(self._term, self._point, segments, checksum, byte_count < CHUNK_BYTES)


class SnapshotSource:
    def __init__(self, runtime: Runtime, node: Node, applier: Applier) -> None:
        self._node = node
        self._local = node.local
        self._runtime = runtime
        self._applier = applier
        self._transfers: dict[MemberId, _Transfer] = {}
        self._throttled_until = -math.inf
        self._next_paced_start = -math.inf

    async def serve_chunk(self, request: ChunkRequest) -> Chunk:
        transfer = self._claim_transfer(request)
        try:
            chunk = await self._runtime.run_in_worker(transfer.read_chunk)
            await self._throttle_transfer(sum(map(len, chunk.segments)))
        finally:
            transfer.expiry = -math.inf
        if not chunk.is_last:
            transfer.next_chunk_index += 1
            transfer.expiry = self._runtime.get_time() + CHUNK_TIMEOUT
        self.remove_expired_transfers()
        return chunk

    def remove_expired_transfers(self) -> None:
        now, configuration = self._runtime.get_time(), self._local.log.configuration
        self._transfers = {
            member_id: transfer
            for member_id, transfer in self._transfers.items()
            if transfer.expiry > now and configuration.get_member(member_id)
        }

    def _claim_transfer(self, request: ChunkRequest) -> _Transfer:
        if request.chunk_index == 0:
            return self._begin_transfer(request)
        transfer = self._transfers.get(request.sender_id)
        if (
            transfer is None
            or (transfer.id, transfer.next_chunk_index)
            != (request.transfer_id, request.chunk_index)
            or math.isinf(transfer.expiry)
        ):
            raise UnavailableError(f"chunk {request.chunk_index} is not next in any transfer")
        transfer.expiry = math.inf
        return transfer

    def _begin_transfer(self, request: ChunkRequest) -> _Transfer:
        self._transfers.pop(request.sender_id, None)
        self.remove_expired_transfers()
        if len(self._transfers) >= MAX_TRANSFERS:
            raise OverloadedError(f"{MAX_TRANSFERS} snapshot transfers are in progress")
        now = self._runtime.get_time()
        if (self._transfers or now < self._next_paced_start) and self._needs_pacing(now):
            raise OverloadedError("snapshot transfers are paced while the group answers queries")
        self._next_paced_start = now
        transfer = _Transfer(
            request.transfer_id, self._local.term, self._applier.capture_snapshot()
        )
        self._transfers[request.sender_id] = transfer
        return transfer

    def _needs_pacing(self, now: float) -> bool:
        """A group that is short of caught-up members needs the copies more than low latency."""
        if (leader := self._node.leader) is None:
            return False
        followers = leader.tracker.followers.values()
        readers = [
            follower
            for follower in followers
            if leader.tracker.is_reachable(follower, now)
            and leader.health.get_impairment(follower, now) is None
        ]
        return (
            1 + len(readers) >= max(VOTER_COUNT, len(followers) / 2)
            and sum(reader.read_rate for reader in readers) >= _MIN_PACED_READ_RATE
            and self._local.log.byte_count <= _MAX_PACED_LOG_BYTES
        )

    async def _throttle_transfer(self, byte_count: int) -> None:
        self._next_paced_start += byte_count / _PACED_BYTES_PER_SECOND
        now = self._runtime.get_time()
        delay = max(self._throttled_until - now, 0.0)
        self._throttled_until = now + delay + byte_count / _MAX_BYTES_PER_SECOND
        await asyncio.sleep(delay)


async def fetch_snapshot(
    endpoint: Endpoint, source: PeerInfo, request: ChunkRequest
) -> tuple[int, Snapshot]:
    """Return the source's term and its verified snapshot. `request` names the first chunk."""
    segments: list[bytes] = []
    checksum = _Checksum()
    while True:
        chunk = await endpoint.call(source, FETCH_CHUNK, request, CHUNK_TIMEOUT)
        if checksum.add_segments(chunk.segments) != chunk.checksum:
            raise CorruptDataError(f"snapshot chunk {request.chunk_index} fails its checksum")
        segments += chunk.segments
        if chunk.is_last:
            return chunk.term, Snapshot(chunk.point, segments)
        request = msgspec.structs.replace(request, chunk_index=request.chunk_index + 1)
