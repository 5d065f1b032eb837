"""A replica's log in SQLite: one row per entry, followed by one trailer row.

The trailer holds the identity, the hard state and the snapshot reference. Each append overwrites it
and writes a new one, so the usual append is one statement that changes one page, and a log that
has lost its last rows has no trailer. Rows that the snapshot includes are garbage, which is deleted
in small steps.

Only one connection may use the WAL: up to SQLite 3.51.2, two can race on its reset.
"""

import sqlite3
from collections import deque
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec
import zstandard
from msgspec.structs import replace

from topicring.protocol.raft_state import Entry, HardState
from topicring.runtime.files import find_status
from topicring.storage.disk import Identity
from topicring.storage.errors import CorruptDataError
from topicring.storage.records import decode_record, encode_record
from topicring.storage.snapshot_file import COMPRESSION_LEVEL, SnapshotFile

_MAX_WAL_BYTES = 2 << 20
_SETTINGS = f"""
    PRAGMA locking_mode = EXCLUSIVE;  -- Before WAL is used: no shared memory, no lock calls.
    PRAGMA synchronous = FULL;        -- In WAL mode, NORMAL does not sync a commit.
    PRAGMA secure_delete = OFF;       -- Some builds default to overwriting every freed page.
    PRAGMA temp_store = MEMORY;       -- A write must need no new file descriptor.
    PRAGMA cache_size = 64;
    PRAGMA wal_autocheckpoint = 0;    -- SQLite ignores the errors of an automatic checkpoint.
    PRAGMA journal_size_limit = {_MAX_WAL_BYTES};
"""
_SCHEMA = """
    PRAGMA auto_vacuum = FULL;
    PRAGMA journal_mode = WAL;
    CREATE TABLE log (position INTEGER PRIMARY KEY, record BLOB NOT NULL);
"""
# The first of the rows up to a position that have about 1 MiB together.
_FIND_GARBAGE = """
    SELECT min(position) FROM (
        SELECT position, sum(size) OVER (ORDER BY position DESC) - size AS later_bytes FROM (
            SELECT position, length(record) AS size FROM log
            WHERE position <= ? ORDER BY position DESC LIMIT 2048
        )
    ) WHERE later_bytes < 1048576
"""
_VERSION_SLICE, _WAL_VERSIONS = slice(18, 20), b"\2\2"  # For writing and reading, in the header.
_ROWS_PER_STATEMENT = 256
# SQLite writes each byte twice, and rows compress to half. A smaller entry would save no page.
_MIN_COMPRESSED_BYTES = 4096

_Statement = tuple[str, Sequence[int | bytes]]


class Trailer(msgspec.Struct, frozen=True, array_like=True):
    identity: Identity
    hard_state: HardState
    snapshot: SnapshotFile
    last_term: int


class LogFile:
    """Not thread-safe. After a failed write, it must be closed and opened again."""

    trailer: Trailer

    def __init__(self, path: Path, *, is_immutable: bool = False) -> None:
        """An immutable one reads the database file alone: it takes no lock, and ignores the WAL."""
        self._database = sqlite3.connect(
            f"{path.absolute().as_uri()}?immutable={is_immutable:d}",
            isolation_level=None,
            check_same_thread=False,
            cached_statements=8,
            uri=True,
        )
        self.is_checkpoint_deferred = False  # Appends then leave the database file unchanged.
        self._path = path
        self._wal_path = path.with_name(f"{path.name}-wal")
        self._terms: list[int] = []  # Of the snapshot's last entry, then of each entry in the log.
        # `trailer.snapshot` lists all members, and encoding them would slow each append.
        self._encoded_snapshot: tuple[SnapshotFile | None, msgspec.Raw] = None, msgspec.Raw()

    def initialize(self, identity: Identity, hard_state: HardState, snapshot: SnapshotFile) -> None:
        self._database.executescript(_SETTINGS + _SCHEMA)
        self.trailer = Trailer(identity, hard_state, snapshot, snapshot.point.term)
        self._terms = [snapshot.point.term]
        self._commit_rows([], [])

    def load_entries(self) -> list[Entry]:
        return list(self.iterate_entries())

    def iterate_entries(self) -> Iterator[Entry]:
        """Verify the whole log, set `trailer` and yield the entries. Read it to the end."""
        self._database.executescript(_SETTINGS)
        # The integrity check does not cover the header's versions, which select these properties.
        (journal_mode,) = self._database.execute("PRAGMA journal_mode").fetchone()
        if journal_mode != "wal":
            raise CorruptDataError(f"the log has journal_mode {journal_mode}, expected wal")
        self._database.executescript("BEGIN; DELETE FROM log WHERE position < 0; ROLLBACK;")
        return self._read_entries()

    def verify_database_file(self, trailer: Trailer, last_index: int) -> None:
        """Make the checks of `iterate_entries` on an immutable log that must end as given."""
        with self._path.open("rb") as file:
            if (versions := file.read(_VERSION_SLICE.stop)[_VERSION_SLICE]) != _WAL_VERSIONS:
                raise CorruptDataError(f"the log's header has the versions {list(versions)}")
        deque(self._read_entries(), 0)
        if (self.trailer, self.last_index) != (trailer, last_index):
            raise CorruptDataError(f"the log {self._path} has lost its last writes")

    def _read_entries(self) -> Iterator[Entry]:
        (check_result,) = self._database.execute("PRAGMA quick_check(1)").fetchone()
        if check_result != "ok":
            raise CorruptDataError(f"the log fails SQLite's integrity check: {check_result}")
        rows = self._database.execute("SELECT position, record FROM log ORDER BY 1 DESC")
        trailer_position, record = rows.fetchone() or (0, None)
        payload = decode_record(f"trailer {trailer_position}", record)
        self.trailer = msgspec.msgpack.decode(payload, type=Trailer)
        rows.close()

        point = self.trailer.snapshot.point
        self._terms = [point.term]
        query = "SELECT position, record FROM log WHERE position > ? AND position < ? ORDER BY 1"
        for position, record in self._database.execute(query, [point.index, trailer_position]):
            if position != self._next_index:
                raise CorruptDataError(f"the log has row {position}, expected {self._next_index}")
            payload = decode_record(self._format_next_label(), record)
            entry = _decode_entry(payload)
            self._terms.append(entry.term)
            yield entry
        if (self._next_index, self._terms[-1]) != (trailer_position, self.trailer.last_term):
            raise CorruptDataError(f"entry {trailer_position - 1} is missing or outdated")

    def append_entries(self, hard_state: HardState, entries: Sequence[Entry]) -> None:
        trailer, terms = self.trailer, self._terms
        snapshot_index = trailer.snapshot.point.index
        deletions: list[_Statement] = []
        if entries and snapshot_index < entries[0].index < self._next_index:
            deletions.append(("DELETE FROM log WHERE position >= ?", [entries[0].index]))
            del terms[entries[0].index - snapshot_index :]
        values: list[int | bytes] = []
        for entry in entries:
            if entry.index != self._next_index:
                raise ValueError(
                    f"entries must be consecutive: expected {self._next_index}, got {entry.index}"
                )
            values += entry.index, encode_record(self._format_next_label(), _encode_entry(entry))
            terms.append(entry.term)
        self.trailer = Trailer(trailer.identity, hard_state, trailer.snapshot, terms[-1])
        self._commit_rows(deletions, values)
        wal_status = None if self.is_checkpoint_deferred else find_status(self._wal_path)
        if wal_status and wal_status.st_size > _MAX_WAL_BYTES:
            self.checkpoint_wal()  # The next commit truncates the WAL to `journal_size_limit`.

    def set_snapshot(self, snapshot: SnapshotFile, *, keep_later_entries: bool) -> None:
        point, old_index = snapshot.point, self.trailer.snapshot.point.index
        if keep_later_entries and not old_index <= point.index < self._next_index:
            raise ValueError(
                f"snapshot index must be in {old_index}..{self._next_index - 1}, got {point.index}"
            )
        last_deleted = point.index if keep_later_entries else self._next_index
        self._terms = [point.term, *self._terms[last_deleted - old_index + 1 :]]
        self.trailer = replace(self.trailer, snapshot=snapshot, last_term=self._terms[-1])
        deletion = ("DELETE FROM log WHERE position > ?", [point.index])
        self._commit_rows([] if keep_later_entries else [deletion], [])

    def delete_some_garbage(self) -> bool:
        """Return False if there was none. The newest rows go first, because they end the file."""
        last_index = self.trailer.snapshot.point.index
        (first_index,) = self._database.execute(_FIND_GARBAGE, [last_index]).fetchone()
        if first_index is None:
            return False
        statement = "DELETE FROM log WHERE position BETWEEN ? AND ?"
        if not self._database.execute(statement, [first_index, last_index]).rowcount:
            # Its key is damaged, and the caller would repeat this call without end.
            raise sqlite3.DatabaseError(f"row {first_index} is out of order")
        self.checkpoint_wal()
        return True

    def checkpoint_wal(self) -> None:
        """Copy the WAL into the database file, sync both, and release the space of deleted rows."""
        self._database.execute("PRAGMA wal_checkpoint(RESTART)").fetchall()

    def close(self) -> None:
        self._database.close()

    @property
    def last_index(self) -> int:
        return self._next_index - 1

    @property
    def _next_index(self) -> int:
        return self.trailer.snapshot.point.index + len(self._terms)

    def _format_next_label(self) -> str:
        # The previous term chains the entries, so one that was overwritten cannot reappear.
        member_id = self.trailer.identity.member_id
        return f"member {member_id} entry {self._next_index} after term {self._terms[-1]}"

    def _encode_trailer(self) -> bytes:
        snapshot = self.trailer.snapshot
        if self._encoded_snapshot[0] is not snapshot:
            self._encoded_snapshot = snapshot, msgspec.Raw(msgspec.msgpack.encode(snapshot))
        return msgspec.msgpack.encode(replace(self.trailer, snapshot=self._encoded_snapshot[1]))

    def _commit_rows(self, statements: list[_Statement], values: list[int | bytes]) -> None:
        """Run `statements`, then write rows and the trailer, all in one transaction.

        `values` holds each row's position and record in turn.
        """
        position = self._next_index
        values += position, encode_record(f"trailer {position}", self._encode_trailer())
        # Each statement has to retake the GIL from the event loop, so rows share a statement.
        for start in range(0, len(values), 2 * _ROWS_PER_STATEMENT):
            chunk = values[start : start + 2 * _ROWS_PER_STATEMENT]
            text = "INSERT OR REPLACE INTO log VALUES (?,?)" + ",(?,?)" * (len(chunk) // 2 - 1)
            statements.append((text, chunk))
        if len(statements) > 1:
            statements = [("BEGIN", []), *statements, ("COMMIT", [])]
        for text, parameters in statements:
            self._database.execute(text, parameters)


def _encode_entry(entry: Entry) -> bytes:
    payload = msgspec.msgpack.encode(entry)
    if len(payload) < _MIN_COMPRESSED_BYTES:
        return payload
    return zstandard.compress(payload, COMPRESSION_LEVEL)


def _decode_entry(payload: memoryview) -> Entry:
    # In MessagePack, the first byte of a zstd frame is an integer, which starts no entry.
    is_compressed = payload[: len(zstandard.FRAME_HEADER)] == zstandard.FRAME_HEADER
    encoded = zstandard.decompress(payload) if is_compressed else payload
    return msgspec.msgpack.decode(encoded, type=Entry)
