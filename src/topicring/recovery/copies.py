"""Reads the copies that a peer offers to a recovery, and sends parts of them to other peers."""

import asyncio
import functools
import math
from collections.abc import AsyncGenerator, Iterable, Iterator

from msgspec.structs import replace

from topicring.curve.interval import KEY_SPACE, Interval
from topicring.fencing.fence import Fence
from topicring.fencing.forgotten_writes import lacks_requests, sample_requests
from topicring.fencing.retention import RetentionSpaceError
from topicring.index.capture import SharedSegments
from topicring.index.segment_file import read_hot_bytes
from topicring.membership.lifecycle import MembershipLifecycle
from topicring.model.errors import UnavailableError
from topicring.model.manifest import Manifest
from topicring.model.request_id import get_issue_time, get_issue_time_ms
from topicring.model.ring import PeerInfo
from topicring.protocol.commands import DecodedCommand, decode_command
from topicring.protocol.method import Sender
from topicring.raft.core.forks import build_lineage
from topicring.raft.core.log import EntryLog
from topicring.raft.driver.machine import MEMORY_MARGIN_BYTES
from topicring.recovery.damage import fetch_unreadable_rows, repair_state, verify_segments
from topicring.recovery.messages import (
    COUNT_LOST_ROWS,
    FETCH_CHUNK,
    FETCH_COPY_ROWS,
    ChunkRequest,
    Import,
    LossReport,
    MemberReport,
    RequestSearch,
    StateSummary,
)
from topicring.recovery.replay import LogReplay
from topicring.replica.context import ReplicaContext
from topicring.replica.replica import Replica
from topicring.replica.row_repair import export_readable_rows, find_unreadable_keys
from topicring.replica.state.history import RequestHistory
from topicring.replica.state.range_state import RangeState
from topicring.replica.state.snapshot import RangeCapture, StreamDecoder, list_segment_files
from topicring.runtime.diagnostics import format_bytes
from topicring.storage.disk import Identity, StoredReplica
from topicring.storage.errors import CorruptDataError, DiskFailedError
from topicring.storage.files import Content, MemoryFileStore

# Covers replaying a log and writing a snapshot.
COPY_TIMEOUT = 120.0
MAX_LISTED_KEY_COUNT = 64  # Of a copy's lost rows. Every peer stores a fence permanently.


class CopyReader:
    def __init__(self, context: ReplicaContext, membership: MembershipLifecycle) -> None:
        self._context = context
        self._membership = membership
        self._exports: dict[ChunkRequest, Iterator[bytes]] = {}  # By the next expected request.
        # A read delays the log's writes, and a peer that waits to delete a copy repeats its survey.
        self._reports: dict[object, list[MemberReport]] = {}  # By the state of the quarantine.
        self._has_omitted_copy = False  # Whether `_reports` lack one because of a read error.
        self._inspection_lock = asyncio.Lock()  # A survey inspects all copies of a peer at once.
        context.endpoint.register(FETCH_CHUNK, self._handle_chunk_request)
        context.endpoint.register(FETCH_COPY_ROWS, self._handle_row_request)
        context.endpoint.register(COUNT_LOST_ROWS, self._handle_loss_request)

    def get_replica(self) -> Replica | None:
        return self._membership.replica or self._membership.fenced_replica

    async def describe_quarantined_copies(
        self, omits_unreadable: bool = False
    ) -> list[MemberReport]:
        """Return every intact copy that this peer has given up, oldest first.

        A copy with a read error may be intact, so that raises unless it `omits_unreadable`.
        """
        local, replica = self._context.endpoint.local, self._membership.replica
        # It may still be catching up. Without a leader, the survey inspects the replica itself.
        retention = self._membership.retention
        is_unsaved = replica and not await retention.save_capture(replica)
        if is_unsaved and replica and replica.log.leader:
            # As its write barrier would, which a snapshot that does not fit never reaches.
            current = self._membership.current
            if current and current.replica is replica and retention.is_capture_stored:
                current.end_membership(RetentionSpaceError())
            raise UnavailableError(
                f"peer {local.name} is catching up, and has no disk space to keep its old copy "
                "beside the new one; retry in a few seconds"
            )
        if self._membership.is_copy_inaccessible:
            return []
        key = self._membership.quarantine.added_count, *await self._context.disk.list_quarantined()
        reports = self._reports.get(key)
        if reports is None or (self._has_omitted_copy and not omits_unreadable):
            omitted_names: list[str] = []
            copies = self._load_copies(omitted_names if omits_unreadable else None)
            reports = [describe_stored_copy(copy, local) async for copy in copies]
            self._reports, self._has_omitted_copy = {key: reports}, bool(omitted_names)
        return reports

    def clear_reports(self) -> None:
        """An operator may have replaced a directory under the same name."""
        self._reports = {}

    async def _load_copies(
        self, omitted_names: list[str] | None = None
    ) -> AsyncGenerator[StoredReplica]:
        """With `omitted_names`, a read error adds the copy's name to it instead of raising."""
        disk, ring_id = self._context.disk, self._context.endpoint.ring_id
        for name in await disk.list_quarantined():
            try:
                stored = await load_quarantined_copy(self._context, name)
            except CorruptDataError:
                continue
            except DiskFailedError:
                if omitted_names is None:
                    raise
                omitted_names.append(name)
            else:
                has_data = stored.snapshot.point.index or stored.entries
                if has_data and stored.identity.ring_id == ring_id:
                    yield stored

    async def _find_copy(self, identity: Identity) -> StoredReplica | None:
        """Of two copies with one identity, as from a restored directory, the longer log counts."""
        local = self._context.endpoint.local
        copies = [copy async for copy in self._load_copies() if copy.identity == identity]
        return max(copies, key=lambda x: describe_stored_copy(x, local).last_position, default=None)

    async def load_state(
        self, identity: Identity | None, max_lost_count: float = math.inf
    ) -> RangeState:
        """Return an intact copy of the state with all entries applied: any may be acknowledged."""
        replay, _ = await self._replay_log(identity)
        # Other copies count as redundant unless the fence states a loss, so it bounds that too.
        fences = self._membership.fences.fences[:1]
        stated_count = sum(f.get_lost_row_count(identity.member_id) for f in fences if identity)
        peers = (peer for fence in fences for peer in fence.peers)  # All that may have these rows.
        await repair_state(self._context, replay, peers, min(max_lost_count, stated_count))
        return replay.state

    async def inspect_copy(
        self, identity: Identity, log: StoredReplica | None = None
    ) -> StateSummary:
        """With the copy's `log`, it reads no segment, and its counts of rows are invalid."""
        async with self._inspection_lock:
            replay, committed_requests = await self._replay_log(identity, log is None, log)
            state = replay.state
            unreadable_keys = await self._context.runtime.run_in_worker(
                functools.partial(find_unreadable_keys, state)
            )
            fences = self._membership.fences.fences
            unwritten_intervals = await self._context.runtime.run_in_worker(
                lambda: list(_find_unwritten_intervals(state.history, fences))
            )
            return replace(
                summarize_state(state),
                committed_requests=committed_requests,
                unwritten_intervals=unwritten_intervals,
                damaged_row_count=len(unreadable_keys) + replay.omitted_row_count,
                has_lost_records=replay.has_lost_records,
                last_write_index=state.last_write_index,
            )

    async def has_any_key(self, identity: Identity, keys: bytes) -> bool:
        async with self._inspection_lock:
            replay, _ = await self._replay_log(identity)
            return bool(replay.omitted_row_count) or replay.state.has_any_key(keys)

    async def find_missing_requests(self, search: RequestSearch) -> list[bool]:
        replay, _ = await self._replay_log(search.identity, has_rows=False)
        return [lacks_requests(replay.state.history, sample) for sample in search.samples]

    async def _replay_log(
        self, identity: Identity | None, has_rows: bool = True, stored: StoredReplica | None = None
    ) -> tuple[LogReplay, dict[bytes, int]]:
        """Return the finished replay of all entries, and its `StateSummary.committed_requests`.

        It shares the segments that the open replica has, so only the others take memory.
        `stored` is the quarantined copy of `identity`, if the caller has loaded it.
        """
        manifest, replica = self._context.manifest, self.get_replica()
        run_in_worker = self._context.runtime.run_in_worker
        commands: Iterable[tuple[int, DecodedCommand]]
        if identity is None:
            return LogReplay(manifest, Content(())), {}
        if stored is None and replica and replica.identity == identity:
            capture, commands = RangeCapture(replica.state), [*replica.machine.pending.items()]
            acknowledged_index = replica.log.acknowledged_index
            # A survey writes nothing, because the disk may be full or failing.
            content = await run_in_worker(lambda: capture.persist(MemoryFileStore()))
            shared = capture.get_shared_segments()
        elif stored := stored or await self._find_copy(identity):
            content = Content(stored.snapshot.chunks, stored.snapshot.files)
            commands = list_commands(stored, manifest)
            acknowledged_index = stored.hard_state.acknowledged_index
            shared = replica.state.get_shared_segments() if replica else {}
            if has_rows and (
                byte_count := await run_in_worker(lambda: _count_new_bytes(content, shared))
            ):
                await self._check_memory(
                    byte_count, f"its quarantined copy of group {identity.group_id:016x}"
                )
        else:
            self.clear_reports()
            name = self._context.endpoint.local.name
            raise UnavailableError(f"peer {name} has changed its group since the survey")

        def build_state() -> tuple[LogReplay, dict[bytes, int]]:
            replay, sample = LogReplay(manifest, content, shared, has_rows), None
            for index, command in commands:
                if sample is None and index > acknowledged_index:
                    sample = sample_requests(replay.state.history)
                replay.apply_command(command, index)
            state = replay.finish()
            return replay, sample_requests(state.history) if sample is None else sample

        return await run_in_worker(build_state)

    async def _check_memory(self, byte_count: int, subject: str) -> None:
        """Raise unless `byte_count` more bytes fit. Otherwise the kernel would end the peer."""
        measure_free_bytes = self._context.runtime.measure_available_memory
        required_bytes = byte_count + MEMORY_MARGIN_BYTES
        if measure_free_bytes() < required_bytes and self._membership.release_memory:
            await self._membership.release_memory()  # An earlier inspection may have left garbage.
        if (free_bytes := measure_free_bytes()) < required_bytes:
            raise UnavailableError(
                f"peer {self._context.endpoint.local.name} needs {format_bytes(required_bytes)} "
                f"of memory to read {subject}, but only {format_bytes(free_bytes)} are free; "
                "restart it with more memory or a higher --max-memory"
            )

    async def fetch_state(self, source: Import) -> RangeState:
        """Return a state with the rows of `source.interval`."""
        context = self._context
        decoder, index = StreamDecoder(context.manifest, context.disk.files), 0
        while True:
            request = ChunkRequest(source.identity, source.interval, index)
            chunk = await context.endpoint.call(source.peer, FETCH_CHUNK, request, COPY_TIMEOUT)
            if chunk is None:
                return await context.runtime.run_in_worker(decoder.finish)
            await self._check_memory(len(chunk), f"more of the rows from peer {source.peer.name}")
            await context.runtime.run_in_worker(functools.partial(decoder.add_chunk, chunk))
            index += 1

    def cancel_exports(self) -> None:
        self._exports.clear()

    async def _handle_chunk_request(self, request: ChunkRequest, _: Sender) -> bytes | None:
        if request.index == 0:
            chunks = await self._export_interval(request.identity, request.interval)
        elif request in self._exports:
            chunks = self._exports.pop(request)
        else:
            raise UnavailableError(f"the transfer of {request.interval} was interrupted")
        chunk = await self._context.runtime.run_in_worker(lambda: next(chunks, None))
        if chunk is not None:
            successor = ChunkRequest(request.identity, request.interval, request.index + 1)
            self._exports[successor] = chunks
        return chunk

    async def _handle_loss_request(
        self, request: tuple[Identity, list[PeerInfo]], _: Sender
    ) -> LossReport:
        identity, peers = request
        replay, _sample = await self._replay_log(identity)
        missing_keys, names = await fetch_unreadable_rows(self._context, replay.state, peers)
        if replay.omitted_row_count:  # Any other copy may have applied those.
            names = [self._context.endpoint.local.name]
        is_listed = not replay.omitted_row_count and len(missing_keys) <= MAX_LISTED_KEY_COUNT
        keys = b"".join(sorted(missing_keys)) if is_listed else b""
        return LossReport(len(missing_keys) + replay.omitted_row_count, names, keys)

    async def _handle_row_request(self, keys: bytes, _: Sender) -> list[bytes]:
        if self._membership.is_copy_inaccessible:  # A reply would say that it lacks the rows.
            raise UnavailableError(f"peer {self._context.endpoint.local.name} cannot read its disk")

        async def read_rows(state: RangeState) -> bytes:
            return await self._context.runtime.run_in_worker(export_readable_rows(state, keys))

        batches = [await read_rows(replica.state)] if (replica := self.get_replica()) else []
        for report in await self.describe_quarantined_copies():
            async with self._inspection_lock:
                batches.append(await read_rows((await self._replay_log(report.identity))[0].state))
        return batches

    async def _export_interval(self, identity: Identity, interval: Interval) -> Iterator[bytes]:
        state = await self.load_state(identity)
        state.delete_rows_outside(interval)
        return RangeCapture(state).export_chunks()


def list_commands(
    stored: StoredReplica, manifest: Manifest
) -> Iterator[tuple[int, DecodedCommand]]:
    for entry in stored.entries:
        if entry.command:
            yield entry.index, decode_command(entry.command, manifest.dimensions)


def _count_new_bytes(content: Content, shared: SharedSegments) -> int:
    files = list_segment_files(content)
    return sum(read_hot_bytes(file) for file in files if file.ref not in shared)


def _find_unwritten_intervals(
    history: RequestHistory, fences: Iterable[Fence]
) -> Iterator[tuple[int, Interval]]:
    """Each write after a recovery has a later issue time, and its record moves with its keys."""
    for fence in fences:
        if fence.survey_time is None:
            continue
        floor_ms = int(fence.survey_time * 1000)
        has_evicted_records = any(last > floor_ms for _, last in history.evicted_spans)
        if has_evicted_records or get_issue_time_ms(history.floor) < floor_ms:
            continue
        for restoration in fence.restorations:
            records = history.capture().export_records(restoration.interval)
            if all(get_issue_time_ms(request_key) <= floor_ms for request_key, _ in records):
                yield fence.generation, restoration.interval


def summarize_state(state: RangeState) -> StateSummary:
    last_request = state.history.get_last_request_key()
    return StateSummary(
        state.interval,
        state.generation,
        state.outgoing,
        state.incoming,
        state.rows.count_rows(KEY_SPACE),
        get_issue_time(last_request) if last_request else None,
    )


async def load_quarantined_copy(context: ReplicaContext, name: str) -> StoredReplica:
    """A read error fails the survey of another peer, so its message names this one."""
    try:
        return await context.disk.load_quarantined(name, verify_segments)
    except DiskFailedError as error:
        raise DiskFailedError(
            f"peer {context.endpoint.local.name} cannot read {format_paths(context, name)} in its "
            f"data directory ({error}); repair it, or move it elsewhere to give up that copy"
        ) from error


def format_paths(context: ReplicaContext, *names: str) -> str:
    """Each worker of a host may have a quarantined copy of the same name."""
    return ", ".join(f"{context.disk.path_prefix}{name}" for name in names)


async def load_quarantined_log(context: ReplicaContext, name: str) -> StoredReplica:
    """Verify only the log. It says which writes the copy has, whatever the damage to its files."""
    return await context.disk.load_quarantined(name, lambda _: None)


def describe_stored_copy(stored: StoredReplica, peer: PeerInfo) -> MemberReport:
    log = EntryLog(stored.snapshot.point, stored.entries)
    return MemberReport(
        identity=stored.identity,
        peer=peer,
        last_position=log.last_position,
        lost_position=stored.lost_position,
        configuration=log.configuration,
        lineage=build_lineage(log, stored.hard_state.acknowledged_index),
        has_leader=False,
        is_fenced=True,
        confirmed_state=None,
    )
