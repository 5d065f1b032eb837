"""The interface to one peer's durable state. `DataDirectory` implements it."""

import asyncio
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from typing import NamedTuple, Protocol, TypeVar

import msgspec

from topicring.model.ring import GroupId, MemberId, RingId
from topicring.protocol.raft_state import Entry, HardState, IdOrigin, Position, SnapshotPoint
from topicring.protocol.state_size import StateSize
from topicring.storage.files import Content, FileStore, StoredFile

T = TypeVar("T")

# Turns the chunks of a snapshot of formats 1 to 3 into this format's content. It may block.
Converter = Callable[[Iterable[bytes], FileStore], Content]
# Reads the files of a snapshot, and raises `CorruptDataError` for damage that a reader cannot bear.
ContentVerifier = Callable[[Content], None]


class Identity(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """The membership that a stored replica belongs to."""

    ring_id: RingId
    group_id: GroupId
    member_id: MemberId


@dataclass(frozen=True)
class Snapshot:
    point: SnapshotPoint
    # Opaque, a few MiB each at most. May be lazy: iterate once, and off the event loop.
    chunks: Iterable[bytes]
    files: Sequence[StoredFile] = ()


@dataclass(frozen=True)
class StoredReplica:
    identity: Identity
    hard_state: HardState
    snapshot: Snapshot
    entries: Sequence[Entry]  # Consecutive, from snapshot.point.index + 1.
    # Not stored with the replica: `LocalState` describes them.
    lost_position: Position = (0, 0)
    min_position: Position = (0, 0)
    id_origin: IdOrigin = IdOrigin.START
    group_clock_offset: float | None = None


class StoredEntries(NamedTuple):
    previous_term: int
    entries: list[Entry]
    remaining_bytes: int  # On the disk, from the first of `entries` to the end of the log.


@dataclass(frozen=True)
class DiskSpace:
    free_bytes: int
    total_bytes: int
    used_bytes: int = 0  # By this peer's files.
    is_over_limit: bool = False  # Over the operator's limit, which the other fields respect.
    replica_bytes: int = 0  # Of the open replica's files and log.
    checkpoint_bytes: int = 0  # Of the new files that no checkpoint names yet.
    old_log_bytes: int = 0  # See `Disk.limit_old_logs`.
    optional_bytes: int = 0  # The part of `replica_bytes` in files that are `is_optional`.

    @property
    def margin_bytes(self) -> int:
        return get_margin_bytes(self.total_bytes)

    def count_reserve_bytes(self, size: StateSize) -> int:
        """Return what must stay free for a replica of `size`. Its log may be more compact."""
        growth_bytes = max(0, size.snapshot_bytes - self.replica_bytes + self.optional_bytes)
        return growth_bytes + size.reserve_disk_bytes + self.margin_bytes

    def count_spare_bytes(self, size: StateSize) -> int:
        """Return the space beyond the reserve. New files use the reserve.

        Old logs and optional files give way.
        """
        temporary_bytes = self.checkpoint_bytes + self.old_log_bytes + self.optional_bytes
        return self.free_bytes + temporary_bytes - self.count_reserve_bytes(size)


def get_margin_bytes(total_bytes: int) -> int:
    """Return the space for the entries in flight, and for those of later deletions."""
    return min(64 << 20, total_bytes // 4)


class Disk(Protocol):
    """Holds at most one replica. Each operation is atomic, and durable once it completes.

    Operations take effect in call order, even if the caller is cancelled, except that `append`
    does not wait for a `save_snapshot` in progress. Any write may raise `DiskFailedError`.
    `append` and `save_snapshot` raise `CorruptDataError` once the log is found to be damaged, and
    until `create` replaces it.
    """

    watermark_path: str | None
    path_prefix: str  # Makes a name in this directory relative to `--data-dir`, for messages.
    # Whether the host has resumed from a memory snapshot since the last `load`. That voids the
    # watermark, as a reboot does. None if the hypervisor does not tell.
    has_vm_resumed: Callable[[], bool] | None
    is_from_release_0_3: bool  # No later release has loaded a replica from this directory.

    @property
    def files(self) -> FileStore: ...

    async def load(self, convert: Converter | None = None) -> StoredReplica | None:
        """Return the replica, or None if there is none. Raises `CorruptDataError`.

        It verifies the log. The readers of the files verify those; each read of a missing or short
        one fails. It first migrates a replica of an earlier format, by default keeping its chunks.
        """

    async def create(
        self,
        identity: Identity,
        hard_state: HardState,
        snapshot: Snapshot,
        entries: Sequence[Entry] = (),
    ) -> None:
        """Store a new replica, in place of any existing one."""

    def append(self, hard_state: HardState, entries: Sequence[Entry]) -> asyncio.Future[None]:
        """Store `hard_state` and `entries`, which replace all from `entries[0].index` on."""

    async def save_snapshot(self, snapshot: Snapshot, *, keep_later_entries: bool) -> None:
        """Replace the snapshot, and delete the entries that it includes, or else all entries.

        After `DiskFullError`, the replica stays open as it was.
        """

    async def verify_replica(self, max_bytes: int = ...) -> None:
        """Read the next `max_bytes` of the replica from the device. It delays no `append`.

        Raises `CorruptDataError` for a damaged log. `list_damaged_files` has the other damage.
        """

    def write_files(self, function: Callable[[FileStore], T]) -> asyncio.Future[T]:
        """Call `function` on the disk's background thread, where it delays no read or append."""

    async def stage_files(self, files: Sequence[StoredFile]) -> list[StoredFile]:
        """Return other references to `files`, which `create` can link even after `delete`."""

    def limit_old_logs(self, spare_bytes: int, max_bytes: int, needed_index: int | None) -> None:
        """Keep `spare_bytes` of the logs that checkpoints replace, until the next `load`.

        Keep up to `max_bytes` as far as they have entries after `needed_index`.
        """

    async def read_entries(
        self, previous_index: int, last_index: int, max_bytes: int
    ) -> StoredEntries | None:
        """Return some entries after `previous_index`; None if they are gone or unreadable.

        All up to `last_index` must be committed and stored.
        """

    def get_first_index(self) -> int:
        """Return the lowest `previous_index` that `read_entries` can serve."""

    def list_files(self) -> list[StoredFile]:
        """Return the files of the stored snapshot."""

    def list_damaged_files(self) -> list[StoredFile]:
        """Return those files of the stored snapshot in which any reader has found damage."""

    async def repair_file(self, file: StoredFile, replacement: StoredFile | None) -> None:
        """Give `file` the content of `replacement`. Without one, check if the damage has lasted."""

    async def delete(self) -> None:
        """Delete the replica, whose data is committed elsewhere."""

    async def quarantine(self, is_corrupt: bool = False) -> None:
        """Rename an untrusted replica, for inspection; `load` then returns None.

        If it `is_corrupt`, its files are closed, and every later read of them fails.
        """

    async def save_quarantined(self, stored: StoredReplica) -> None:
        """Add a quarantined copy. It neither delays an `append`, nor closes the log if it fails."""

    async def list_quarantined(self) -> list[str]:
        """Return the names of the quarantined copies, oldest first."""

    async def load_quarantined(self, name: str, verify: ContentVerifier = ...) -> StoredReplica:
        """Like `load`, but it changes nothing, and closes no replica.

        By default it verifies every byte. A read error raises `DiskFailedError`.
        """

    async def read_quarantined_group_id(self, name: str) -> GroupId | None:
        """Read only the header of the copy's log. Return None if that is unreadable."""

    async def delete_quarantined(self, name: str) -> None: ...

    async def free_files(self) -> None:
        """Free the space of the files that have lost their last reference."""

    async def measure_space(self) -> DiskSpace:
        """Also raises `DiskFailedError` if the replica's files are no longer at their paths.

        Like `write_watermark`, it does so until a `load` if another process took the watermark.
        """

    def read_watermark(self) -> bytes | None:
        """Return the value that survives a process restart but not a host restart."""

    def write_watermark(self, watermark: bytes) -> None: ...

    async def read_value(self, name: str) -> bytes | None:
        """Return a small value that outlives replicas; None if it is absent or corrupt."""

    async def write_value(self, name: str, value: bytes) -> None: ...

    async def probe_space(self, byte_count: int) -> None:
        """Write and sync `byte_count` bytes. They occupy no space afterwards, even if it fails."""

    async def close(self) -> None: ...
