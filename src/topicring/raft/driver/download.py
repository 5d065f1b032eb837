"""The receiver's side of a snapshot transfer: whether to start one, and what to do if it fails."""

import asyncio
import contextlib
import logging
import math
from collections import deque
from collections.abc import Iterator
from functools import partial

import msgspec

from topicring.model.errors import OverloadedError, TopicringError, UnavailableError
from topicring.model.ring import Member, MemberId, PeerInfo, generate_id
from topicring.protocol.raft_methods import (
    CHOOSE_SOURCE,
    END_TRANSFER,
    FETCH_TRANSFER_PART,
    SourceRequest,
    TransferPartRequest,
)
from topicring.raft.core.local import LocalState
from topicring.raft.driver.file_methods import (
    CHUNKS_LABEL,
    LIST_FILES,
    FileListing,
    FilePartRequest,
)
from topicring.raft.driver.file_receiver import FileReceiver
from topicring.raft.driver.messenger import Messenger
from topicring.raft.driver.parts import (
    MAX_FIRST_STALL_TIMEOUT,
    MIN_PART_BYTES,
    MIN_STALL_TIMEOUT,
    PartFetcher,
)
from topicring.raft.driver.transfer import format_transfer_label
from topicring.runtime.diagnostics import ActiveWarning, format_bytes
from topicring.runtime.environment import Runtime
from topicring.storage.chunk_stream import ChunkStream
from topicring.storage.disk import Disk, Snapshot
from topicring.storage.errors import DiskFailedError, DiskFullError
from topicring.storage.files import FileRef, StoredFile

logger = logging.getLogger(__name__)

_MIN_RETRY_DELAY = 0.05
_MAX_RETRY_DELAY = 1.0
_CAPACITY_RETRY_DELAY = 5.0
_MAX_AVOIDED_SOURCES = 3
_WARNING_DELAY = 20.0
_MIN_RESUMED_BYTES = 8 << 20  # After this much, the next attempt asks for the same source.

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
        self._would_fit = False  # In place of the old copy, as of the last attempt.
        self._runtime = runtime
        self._disk = disk
        self._local = local
        self._messenger = messenger
        self._avoided_ids: deque[MemberId] = deque(maxlen=_MAX_AVOIDED_SOURCES)
        self._resumed_id: MemberId | None = (
            None  # Only this source is likely to have the same files.
        )
        self._receiver = FileReceiver(disk)
        self._installs: _UnfinishedInstalls | None = None  # None until it is read from the disk.
        self._retry_delay = _MIN_RETRY_DELAY
        self._stall_timeout = MIN_STALL_TIMEOUT
        self._failing_since = math.inf

    @property
    def is_blocked_by_old_copy(self) -> bool:
        return self.lacks_capacity and self._would_fit

    async def download_snapshot(self, replaced_memory_bytes: int) -> Snapshot | None:
        """Make one attempt. The next one continues with the files that this one has received."""
        await self._wait_after_crashes()
        try:
            return await self._fetch_snapshot(replaced_memory_bytes)
        except TopicringError as error:
            _raise_disk_failure(error)
            await self.handle_failure(error)
            return None

    async def fetch_file(self, ref: FileRef) -> StoredFile | None:
        """Return the file `ref` from the checkpoint of any other member that has it."""
        receiver = FileReceiver(self._disk)
        for member in self._list_repair_sources():
            try:
                spans = await receiver.find_missing_spans([ref], ())
                request = self._build_file_request(member.id, 0)
                return (await receiver.fetch_spans(self._create_fetcher(member), request, spans))[
                    ref
                ]
            except TopicringError as error:
                _raise_disk_failure(error)
        return None

    async def download_repair(self, min_index: int) -> Snapshot | None:
        """Return the files of any other member's state from `min_index` on, beside the own ones."""
        for member in self._list_repair_sources():
            if (leader_id := self._local.leader_id) is None:
                break
            request = self._build_request(member.id, self._local.term, leader_id, min_index)
            try:
                with self._run_transfer(member, request) as fetcher:
                    if listing := await fetcher.fetch_part(LIST_FILES, request):
                        return await self._receive_files(fetcher, request, listing)
            except TopicringError as error:
                _raise_disk_failure(error)
                logger.info("could not copy the range for a repair: %s", error)
        return None

    def drop_files(self) -> None:
        """Free what earlier attempts have received."""
        self._receiver.clear()

    def cancel_download(self) -> None:
        """Forget the earlier attempts, because this member needs no snapshot any more."""
        self.lacks_capacity = False
        self._failing_since = math.inf
        self.drop_files()
        self.warning.clear()

    async def handle_failure(self, error: TopicringError) -> None:
        """Return when the next attempt is due."""
        if isinstance(error, DiskFullError):
            self.lacks_capacity = True
            await self._wait_for_capacity(str(error))
            return
        now, is_waiting = self._runtime.get_time(), isinstance(error, OverloadedError)
        level = logging.DEBUG if is_waiting else logging.INFO
        logger.log(level, "could not fetch a snapshot: %s", error)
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
        self._avoided_ids.clear()
        self.cancel_download()
        if self._installs and self._installs.count:
            await self._save_installs(_UnfinishedInstalls())

    async def _fetch_snapshot(self, replaced_memory_bytes: int) -> Snapshot | None:
        identity, endpoint = self._messenger.identity, self._messenger.endpoint
        space = await self._disk.measure_space()
        memory_bytes = self._runtime.measure_available_memory()
        if (leader_id := self._local.leader_id) is None:
            return None
        avoided_ids, resumed_id, self._resumed_id = tuple(self._avoided_ids), self._resumed_id, None
        if resumed_id is not None:
            avoided_ids = tuple(
                member.id
                for member in self._local.log.configuration.members
                if member.id != resumed_id
            )
        free_disk_bytes = space.free_bytes + self._receiver.count_bytes()
        request = SourceRequest(
            group_id=identity.group_id,
            receiver_id=leader_id,
            sender_id=identity.member_id,
            region=endpoint.local.region,
            avoided_ids=avoided_ids,
            free_memory_bytes=memory_bytes + replaced_memory_bytes,
            free_disk_bytes=free_disk_bytes + space.replica_bytes,
        )
        leader = self._get_peer(leader_id)
        reply = await endpoint.call(leader, CHOOSE_SOURCE, request, self._stall_timeout)
        if reply.term > self._local.term:
            # A leader of the local term may lack entries that the later term has committed.
            raise UnavailableError(f"this member has not entered the leader's term {reply.term}")
        size, source = reply.size, reply.source
        self._would_fit = source is not None
        # The old copy counts as free, although it stays until the new one is complete.
        shortage = _describe_shortage(
            "memory",
            max(size.memory_bytes, size.required_memory_bytes - replaced_memory_bytes),
            memory_bytes,
        ) or _describe_shortage(
            "disk space",
            size.required_disk_bytes - space.replica_bytes,
            free_disk_bytes,
        )
        if shortage or source is None:
            self.lacks_capacity = shortage is not None
            await self._wait_for_capacity(
                shortage or "the leader finds the range's snapshot too large for this peer"
            )
            return None
        self._avoided_ids.append(source.id)  # Until an install succeeds.
        part_request = self._build_request(source.id, reply.term, leader_id, reply.min_index)
        with self._run_transfer(source, part_request) as fetcher:
            listing = await fetcher.fetch_part(LIST_FILES, part_request)
            if listing is not None:
                snapshot = await self._receive_files(fetcher, part_request, listing)
            else:
                self.drop_files()
                await self._check_disk_space(size.snapshot_bytes)
                snapshot = await self._receive_stream(fetcher, part_request)
        if self._installs and reply.size.memory_bytes >= MIN_RECORDED_MEMORY_BYTES:
            await self._save_installs(_UnfinishedInstalls(self._installs.count + 1, memory_bytes))
        return snapshot

    @contextlib.contextmanager
    def _run_transfer(self, source: Member, request: TransferPartRequest) -> Iterator[PartFetcher]:
        fetcher = self._create_fetcher(source)
        try:
            yield fetcher
        except UnavailableError as error:
            if fetcher.elapsed >= self._stall_timeout:
                self._stall_timeout = min(2 * self._stall_timeout, MAX_FIRST_STALL_TIMEOUT)
            if min(fetcher.byte_count, self._receiver.count_bytes()) >= _MIN_RESUMED_BYTES:
                self._resumed_id = source.id
            raise UnavailableError(f"from {fetcher.source.name}, {error}") from error
        finally:
            self._messenger.endpoint.send(fetcher.source, END_TRANSFER, request)

    async def _receive_files(
        self, fetcher: PartFetcher, request: TransferPartRequest, listing: FileListing
    ) -> Snapshot:
        refs = [listing.chunks, *listing.files]
        spans = await self._receiver.find_missing_spans(refs, self._disk.list_files())
        await self._check_disk_space(sum(byte_count for _, _, byte_count in spans))
        file_request = self._build_file_request(request.receiver_id, request.transfer_id)
        on_part = partial(self._report_progress, fetcher)
        files = await self._receiver.fetch_spans(fetcher, file_request, spans, on_part)
        chunks = ChunkStream(CHUNKS_LABEL, files[listing.chunks].read_at, listing.chunks.byte_count)
        return Snapshot(listing.point, chunks, [files[ref] for ref in listing.files])

    async def _receive_stream(self, fetcher: PartFetcher, request: TransferPartRequest) -> Snapshot:
        writer = await self._disk.write_files(lambda store: store.create_file())
        while True:
            part = await fetcher.fetch_part(FETCH_TRANSFER_PART, request)
            fetcher.record_part(len(part.data))
            await self._disk.write_files(partial(lambda data, _: writer.write(data), part.data))
            self._report_progress(fetcher)
            if part.is_last:
                label, read_at = format_transfer_label(request.transfer_id), writer.finish().read_at
                return Snapshot(part.point, ChunkStream(label, read_at, fetcher.byte_count))
            request = msgspec.structs.replace(
                request, offset=fetcher.byte_count, max_bytes=fetcher.max_bytes
            )

    async def _check_disk_space(self, byte_count: int) -> None:
        """The old copy stays until the new one is complete."""
        await self._disk.free_files()
        space = await self._disk.measure_space()
        shortage = _describe_shortage("disk space", byte_count, space.free_bytes)
        self.lacks_capacity = shortage is not None
        if shortage:
            raise DiskFullError(shortage)

    def _report_progress(self, fetcher: PartFetcher) -> None:
        if fetcher.elapsed >= _WARNING_DELAY and not fetcher.is_limited:
            self.warning.set(
                f"the range's snapshot arrives from {fetcher.source.name} at only "
                f"{fetcher.byte_count / fetcher.elapsed / 1000:,.0f} kB/s "
                f"({format_bytes(fetcher.byte_count)} so far); this peer serves once it is "
                "complete, or sooner on a faster link"
            )

    def _list_repair_sources(self) -> list[Member]:
        local = self._local
        members = [
            member
            for member in local.log.configuration.members
            if member.id != local.id and not member.is_absent
        ]
        return sorted(members, key=lambda member: member.peer.region != local.peer.region)

    def _create_fetcher(self, source: Member) -> PartFetcher:
        peer = self._messenger.get_peer(source.id) or source.peer
        return PartFetcher(self._runtime, self._messenger.endpoint, peer, self._stall_timeout)

    def _build_request(
        self, source_id: MemberId, term: int, leader_id: MemberId, min_index: int
    ) -> TransferPartRequest:
        return TransferPartRequest(
            group_id=self._messenger.identity.group_id,
            receiver_id=source_id,
            sender_id=self._messenger.identity.member_id,
            transfer_id=generate_id(self._runtime.rng),
            term=term,
            leader_id=leader_id,
            min_index=min_index,
            offset=0,
            max_bytes=MIN_PART_BYTES,
        )

    def _build_file_request(self, source_id: MemberId, transfer_id: int) -> FilePartRequest:
        identity = self._messenger.identity
        return FilePartRequest(identity.group_id, source_id, identity.member_id, transfer_id, ())

    async def _wait_for_capacity(self, message: str) -> None:
        self.warning.set(message)
        self.drop_files()
        await self._disk.free_files()
        await asyncio.sleep(_CAPACITY_RETRY_DELAY)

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


def _raise_disk_failure(error: TopicringError) -> None:
    if isinstance(error, DiskFailedError) and not isinstance(error, DiskFullError):
        raise error


def _describe_shortage(resource: str, required_bytes: int, free_bytes: int) -> str | None:
    if required_bytes <= free_bytes:
        return None
    return (
        f"the range's snapshot needs {format_bytes(required_bytes)} of {resource}, but only "
        f"{format_bytes(free_bytes)} are free; this peer fetches it once it has more {resource}"
    )
