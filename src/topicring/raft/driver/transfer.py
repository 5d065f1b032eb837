"""The source of a transfer: a member pulls a fresh capture of another's state.

The leader chooses the source. Any member's applied state is committed, so every later leader has it
in its log, and a transfer outlives an election, unless that is a recovery election.

It pulls the files that it lacks. If the source has no space for new files, it pulls one stream of
chunks, whose last part the source keeps until the next one is requested.
"""

import asyncio
import contextlib
import math
import threading
from collections.abc import Iterable, Iterator

import zstandard

from topicring.model.errors import InvalidRequestError, OverloadedError, UnavailableError
from topicring.model.ring import VOTER_COUNT, Member, MemberId, PeerInfo
from topicring.protocol.raft_methods import (
    SourceReply,
    SourceRequest,
    TransferPart,
    TransferPartRequest,
)
from topicring.raft.core.errors import NotLeaderError
from topicring.raft.core.leader import Leader
from topicring.raft.core.node import Node
from topicring.raft.driver.applier import Applier, CapturedState
from topicring.raft.driver.file_methods import CHUNKS_LABEL, FileListing, FilePartRequest
from topicring.raft.driver.parts import (
    MAX_FIRST_STALL_TIMEOUT,
    MAX_PART_BYTES,
    compute_stall_timeout,
)
from topicring.runtime.environment import Runtime
from topicring.storage.chunk_stream import encode_chunks
from topicring.storage.disk import Disk
from topicring.storage.errors import CorruptDataError, DiskFailedError, DiskFullError
from topicring.storage.files import FileRef, FileStore, MemoryFileStore, StoredFile, write_file
from topicring.transport.bandwidth import get_limit

MAX_TRANSFERS = 8
_PART_COMPRESSION_LEVEL = 1
# Over all transfers of one source. A stream counts before compression.
_MAX_STREAM_BYTES_PER_SECOND = 200 << 20
_MAX_FILE_BYTES_PER_SECOND = 600 << 20
# A group that answers queries spaces its transfers to this mean rate, which costs the receivers
# about half a core. See journal/returning-peers.md.
_PACED_FILE_BYTES_PER_SECOND = 96 << 20
_MIN_PACED_READ_RATE = 10.0
_MAX_PACED_LOG_BYTES = 32 << 20  # The log is not trimmed while a member waits for its transfer.
# The leader serves a smaller state itself, which takes less time than a link to another member.
_MIN_DELEGATED_BYTES = 256 << 10


def format_transfer_label(transfer_id: int) -> str:
    return f"transfer {transfer_id}"


class _Transfer:
    def __init__(self, transfer_id: int, captured: CapturedState, now: float) -> None:
        self.id = transfer_id
        self.started_at = now
        self.expiry = math.inf
        self.captured = captured
        self.files: dict[FileRef, StoredFile] = {}
        self._records: Iterator[bytes] | None = None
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
            if self._records is None:
                chunks = self._count_chunks(self.captured.capture.export_chunks())
                self._records = encode_chunks(format_transfer_label(self.id), chunks)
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
            part = TransferPart(self.captured.point, bytes(self._buffer[:max_bytes]), is_last)
            return part, self._chunk_bytes

    def list_files(self, store: FileStore) -> FileListing:
        chunks, files = self.captured.capture.persist(store)
        files = [file for file in files if not file.is_optional]  # The receiver may lack the space.
        if damaged := next((file for file in files if file.damage), None):
            raise UnavailableError(f"the file {damaged.ref.name} of this member is damaged")
        chunk_file = write_file(MemoryFileStore(), encode_chunks(CHUNKS_LABEL, chunks))
        self.files |= {file.ref: file for file in (chunk_file, *files)}
        return FileListing(self.captured.point, chunk_file.ref, tuple(file.ref for file in files))

    def _count_chunks(self, chunks: Iterable[bytes]) -> Iterator[bytes]:
        for chunk in chunks:
            self._chunk_bytes += len(chunk)
            yield chunk


class SnapshotSource:
    def __init__(self, runtime: Runtime, disk: Disk, node: Node, applier: Applier) -> None:
        self._disk = disk
        self._node = node
        self._local = node.local
        self._runtime = runtime
        self._applier = applier
        self._transfers: dict[MemberId, _Transfer] = {}
        self._throttled_until = -math.inf
        self._next_paced_start = -math.inf
        self._paced_id: MemberId | None = None  # It may resume until `_next_paced_start`.

    def check_receiver(self, peer: PeerInfo) -> None:
        if not self._local.log.configuration.admits_version(peer):
            raise UnavailableError("the group's state needs a later release: upgrade topicring")

    def choose_source(self, request: SourceRequest) -> SourceReply:
        """Prefer a follower in the receiver's region. Only the leader knows who is caught up."""
        local, leader, now = self._local, self._node.leader, self._runtime.get_time()
        if leader is None:
            raise NotLeaderError(f"this member does not lead term {local.term}")
        size = self._applier.machine.estimate_size()
        paced_duration = size.snapshot_bytes / _PACED_FILE_BYTES_PER_SECOND
        if not size.fits_in(request.free_memory_bytes, request.free_disk_bytes):
            return SourceReply(None, local.term, 0, size)
        followers = [
            follower
            for follower in leader.tracker.followers.values()
            if leader.tracker.is_reachable(follower, now)
            and leader.health.get_impairment(follower, now) is None
        ]
        read_rates = [follower.read_rate for follower in followers]
        is_paced = now < self._next_paced_start and request.sender_id != self._paced_id
        if is_paced and self._needs_pacing(leader, read_rates):
            raise OverloadedError("snapshot transfers are paced while the group answers queries")
        if request.sender_id != self._paced_id or now >= self._next_paced_start:
            self._next_paced_start = now + paced_duration
            self._paced_id = request.sender_id

        def rank_source(member: Member) -> tuple[float, ...]:
            is_small = size.byte_count < _MIN_DELEGATED_BYTES
            return (
                member.id == request.sender_id,
                member.id in request.avoided_ids,
                not is_small and member.peer.region != request.region,
                not is_small and -get_limit(member.peer),
                is_small != (member.id == local.id),
                self._runtime.rng.random(),
            )

        # Without its admission, a new copy could lack entries that its peer had synced on a lost
        # disk. An index that is not yet applied would block a first commit that needs this copy.
        min_index = max(local.log.base_index, self._applier.configuration.index)
        # A standby member learns of commits late.
        sources = (
            f for f in followers if not f.is_deferred or f.stream.sent_commit_index >= min_index
        )
        members = [progress.member for progress in (leader.tracker.own, *sources)]
        return SourceReply(min(members, key=rank_source), local.term, min_index, size)

    async def serve_part(self, request: TransferPartRequest) -> TransferPart:
        transfer = self._find_transfer(request) or self._begin_transfer(request)
        with self._keep_transfer(transfer):
            part, byte_count = await self._runtime.run_in_worker(
                lambda: transfer.read_part(request.offset, request.max_bytes)
            )
            await self._throttle_transfer(byte_count / _MAX_STREAM_BYTES_PER_SECOND)
        return part

    async def list_files(self, request: TransferPartRequest) -> FileListing | None:
        transfer = self._find_transfer(request) or self._begin_transfer(request)
        with self._keep_transfer(transfer), contextlib.suppress(DiskFullError):
            return await self._disk.write_files(transfer.list_files)
        return None

    async def serve_files(self, request: FilePartRequest) -> list[bytes]:
        transfer = self._find_transfer(request)
        files = transfer.files if transfer else {file.ref: file for file in self._disk.list_files()}
        if (byte_count := sum(count for _, _, count in request.spans)) > MAX_PART_BYTES:
            raise InvalidRequestError(f"spans must have at most {MAX_PART_BYTES} bytes in all")
        for ref, offset, count in request.spans:
            if not 0 <= offset <= offset + count <= ref.byte_count:
                raise InvalidRequestError(f"{count} bytes at {offset} are outside {ref.name}")
            if ref not in files or files[ref].damage:
                raise UnavailableError(f"this member has no intact file {ref.name}")

        def read_spans() -> list[bytes]:
            parts = [files[ref].read_at(offset, count) for ref, offset, count in request.spans]
            for ref, offset, count in request.spans[-1:]:
                files[ref].prefetch(offset + count, MAX_PART_BYTES)
            if request.is_compressed:
                return [zstandard.compress(part, _PART_COMPRESSION_LEVEL) for part in parts]
            return parts

        with self._keep_transfer(transfer):
            parts = await self._runtime.run_in_worker(read_spans)
            await self._throttle_transfer(byte_count / _MAX_FILE_BYTES_PER_SECOND)
        return parts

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

    @contextlib.contextmanager
    def _keep_transfer(self, transfer: _Transfer | None) -> Iterator[None]:
        """Surround a request. A failure of this member's disk is none of the receiver's."""
        try:
            yield
        except (CorruptDataError, DiskFailedError) as error:
            raise UnavailableError(f"the source cannot read its state: {error}") from None
        finally:
            if transfer is not None:
                now = self._runtime.get_time()
                timeout = compute_stall_timeout(now - transfer.started_at, MAX_FIRST_STALL_TIMEOUT)
                transfer.expiry = now + timeout

    def _find_transfer(self, request: TransferPartRequest | FilePartRequest) -> _Transfer | None:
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
            request.transfer_id, self._applier.capture_state(), self._runtime.get_time()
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

    async def _throttle_transfer(self, duration: float) -> None:
        now = self._runtime.get_time()
        delay = max(self._throttled_until - now, 0.0)
        self._throttled_until = now + delay + duration
        await asyncio.sleep(delay)
