"""The receiver's side of a snapshot transfer: whether to start one, and what to do if it fails."""

import asyncio
import logging
import math
from collections import deque
from functools import partial

import msgspec

from topicring.model.errors import OverloadedError, TopicringError, UnavailableError
from topicring.model.ring import MemberId, PeerInfo, generate_id
from topicring.protocol.raft_methods import (
    CHOOSE_SOURCE,
    END_TRANSFER,
    SourceRequest,
    TransferPartRequest,
)
from topicring.raft.core.local import LocalState
from topicring.raft.driver.messenger import Messenger
from topicring.raft.driver.transfer import (
    MAX_FIRST_STALL_TIMEOUT,
    MIN_PART_BYTES,
    MIN_STALL_TIMEOUT,
    fetch_parts,
    format_transfer_label,
)
from topicring.runtime.diagnostics import ActiveWarning, format_bytes
from topicring.runtime.environment import Runtime
from topicring.storage.chunk_stream import ChunkStream
from topicring.storage.disk import Disk, Snapshot
from topicring.storage.errors import DiskFailedError

logger = logging.getLogger(__name__)

_MIN_RETRY_DELAY = 0.05
_MAX_RETRY_DELAY = 1.0
_CAPACITY_RETRY_DELAY = 5.0
_MAX_AVOIDED_SOURCES = 3
_WARNING_DELAY = 20.0

# The kernel ends a process that runs out of memory, so only its next start can report that.
_INSTALLS_NAME = "unfinished-installs-v1"
MIN_RECORDED_MEMORY_BYTES = 16 << 20
_FIRST_CRASH_DELAY = 30.0
_MAX_CRASH_DELAY = 900.0
_ADDED_MEMORY_RATIO = 1.2


class _UnfinishedInstalls(msgspec.Struct, array_like=True):
    count: int = 0
    free_memory_bytes: int = 0  # Before the last one.


class SnapshotDownloader:
    def __init__(
        self, runtime: Runtime, disk: Disk, local: LocalState, messenger: Messenger
    ) -> None:
        self.warning = ActiveWarning(logger)
        self.lacks_capacity = False  # The last attempt found too little memory or disk space.
        self._runtime = runtime
        self._disk = disk
        self._local = local
        self._messenger = messenger
        self._avoided_ids: deque[MemberId] = deque(maxlen=_MAX_AVOIDED_SOURCES)
        self._installs: _UnfinishedInstalls | None = None  # None until it is read from the disk.
        self._retry_delay = _MIN_RETRY_DELAY
        self._stall_timeout = MIN_STALL_TIMEOUT
        self._failing_since = math.inf

    async def download_snapshot(self, replaced_memory_bytes: int) -> Snapshot | None:
        """Make one attempt. The chunks are read from a temporary file."""
        await self._wait_after_crashes()
        try:
            return await self._fetch_snapshot(replaced_memory_bytes)
        except DiskFailedError:
            raise
        except TopicringError as error:
            await self.handle_failure(error)
            return None

    async def handle_failure(self, error: TopicringError) -> None:
        """Return when the next attempt is due."""
        logger.info("could not fetch a snapshot: %s", error)
        now = self._runtime.get_time()
        is_waiting = isinstance(error, OverloadedError)
        self._failing_since = math.inf if is_waiting else min(self._failing_since, now)
        if now - self._failing_since >= _WARNING_DELAY:
            self.warning.set(
                f"cannot fetch the range's snapshot ({error}); check the bandwidth and firewall "
                "of this peer's link, and that packets of its full MTU pass"
            )
        await asyncio.sleep(self._retry_delay * self._runtime.rng.uniform(0.5, 1.5))
        self._retry_delay = min(2 * self._retry_delay, _MAX_RETRY_DELAY)

    async def finish_install(self) -> None:
        self._retry_delay = _MIN_RETRY_DELAY
        self._stall_timeout = MIN_STALL_TIMEOUT
        self._failing_since = math.inf
        self._avoided_ids.clear()
        self.warning.clear()
        if self._installs and self._installs.count:
            await self._save_installs(_UnfinishedInstalls())

    async def _fetch_snapshot(self, replaced_memory_bytes: int) -> Snapshot | None:
        identity, endpoint = self._messenger.identity, self._messenger.endpoint
        space = await self._disk.measure_space()
        memory_bytes = self._runtime.measure_available_memory()
        if (leader_id := self._local.leader_id) is None:
            return None
        request = SourceRequest(
            group_id=identity.group_id,
            receiver_id=leader_id,
            sender_id=identity.member_id,
            region=endpoint.local.region,
            avoided_ids=tuple(self._avoided_ids),
            free_memory_bytes=memory_bytes + replaced_memory_bytes,
            free_disk_bytes=space.free_bytes + space.replica_bytes,
        )
        leader = self._get_peer(leader_id)
        reply = await endpoint.call(leader, CHOOSE_SOURCE, request, self._stall_timeout)
        if reply.term > self._local.term:
            # A leader of the local term may lack entries that the later term has committed.
            raise UnavailableError(f"this member has not entered the leader's term {reply.term}")
        size, source = reply.size, reply.source
        # The old copy counts as free, but stays until the new one is complete.
        shortage = _describe_shortage(
            "memory",
            max(size.memory_bytes, size.required_memory_bytes - replaced_memory_bytes),
            memory_bytes,
        ) or _describe_shortage(
            "disk space",
            max(size.snapshot_bytes, size.required_disk_bytes - space.replica_bytes),
            space.free_bytes,
        )
        self.lacks_capacity = shortage is not None
        if shortage or source is None:
            self.warning.set(
                shortage or "the leader finds the range's snapshot too large for this peer"
            )
            await asyncio.sleep(_CAPACITY_RETRY_DELAY)
            return None
        self._avoided_ids.append(source.id)  # Until an install succeeds.
        first_request = TransferPartRequest(
            group_id=identity.group_id,
            receiver_id=source.id,
            sender_id=identity.member_id,
            transfer_id=generate_id(self._runtime.rng),
            term=reply.term,
            leader_id=leader_id,
            min_index=reply.min_index,
            offset=0,
            max_bytes=MIN_PART_BYTES,
        )
        peer = self._messenger.get_peer(source.id) or source.peer
        snapshot = await self._receive_parts(peer, first_request)
        if self._installs and reply.size.memory_bytes >= MIN_RECORDED_MEMORY_BYTES:
            await self._save_installs(_UnfinishedInstalls(self._installs.count + 1, memory_bytes))
        return snapshot

    async def _receive_parts(self, source: PeerInfo, request: TransferPartRequest) -> Snapshot:
        runtime, endpoint = self._runtime, self._messenger.endpoint
        writer = await runtime.run_in_worker(self._disk.files.create_file)
        started_at, byte_count = runtime.get_time(), 0
        try:
            async for part in fetch_parts(runtime, endpoint, source, request, self._stall_timeout):
                await runtime.run_in_worker(partial(writer.write, part.data))
                byte_count += len(part.data)
                if (elapsed := runtime.get_time() - started_at) >= _WARNING_DELAY:
                    self.warning.set(
                        f"the range's snapshot arrives from {source.name} at only "
                        f"{byte_count / elapsed / 1000:,.0f} kB/s ({format_bytes(byte_count)} so "
                        "far); this peer serves once it is complete, or sooner on a faster link"
                    )
        except UnavailableError as error:
            if runtime.get_time() - started_at >= self._stall_timeout:
                self._stall_timeout = min(2 * self._stall_timeout, MAX_FIRST_STALL_TIMEOUT)
            raise UnavailableError(f"from {source.name}, {error}") from error
        finally:
            endpoint.send(source, END_TRANSFER, request)
        label = format_transfer_label(request.transfer_id)
        return Snapshot(part.point, ChunkStream(label, writer.finish().read_at, byte_count))

    def _get_peer(self, member_id: MemberId) -> PeerInfo:
        if (peer := self._messenger.get_peer(member_id)) is None:
            raise UnavailableError(f"the address of member {member_id:x} is not known")
        return peer

    async def _wait_after_crashes(self) -> None:
        """Otherwise a supervisor's restarts would download the snapshot again and again."""
        if self._installs is not None:
            return
        stored = await self._disk.read_value(_INSTALLS_NAME)
        installs = self._installs = (
            msgspec.msgpack.decode(stored, type=_UnfinishedInstalls)
            if stored
            else _UnfinishedInstalls()
        )
        memory_bytes = self._runtime.measure_available_memory()
        if installs.count > 1 and memory_bytes < _ADDED_MEMORY_RATIO * installs.free_memory_bytes:
            delay = min(_FIRST_CRASH_DELAY * 2 ** min(installs.count - 2, 16), _MAX_CRASH_DELAY)
            self.warning.set(
                f"the last {installs.count} installs of a snapshot did not finish, probably for "
                f"lack of memory; add memory and restart the peer, or it retries in {delay:.0f} s"
            )
            await asyncio.sleep(delay)

    async def _save_installs(self, installs: _UnfinishedInstalls) -> None:
        self._installs = installs
        await self._disk.write_value(_INSTALLS_NAME, msgspec.msgpack.encode(installs))


def _describe_shortage(resource: str, required_bytes: int, free_bytes: int) -> str | None:
    if required_bytes <= free_bytes:
        return None
    return (
        f"the range's snapshot needs {format_bytes(required_bytes)} of {resource}, but only "
        f"{format_bytes(free_bytes)} are free; this peer fetches it once it has more {resource}"
    )
