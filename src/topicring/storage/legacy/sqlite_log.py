"""Reads a log in SQLite: one row for each entry, followed by one trailer row.

Rows that the snapshot includes may precede them. A log that has lost its last rows has no trailer.
"""

import contextlib
import sqlite3

import msgspec
import zstandard

from topicring.protocol.raft_state import Entry, HardState, SnapshotPoint
from topicring.storage.disk import Identity
from topicring.storage.errors import CorruptDataError, DiskFailedError
from topicring.storage.records import decode_record

# These say nothing about the stored bytes, so they must not cause a quarantine.
_ENVIRONMENT_ERROR_CODES = (
    sqlite3.SQLITE_IOERR,
    sqlite3.SQLITE_FULL,
    sqlite3.SQLITE_CANTOPEN,
    sqlite3.SQLITE_PERM,
    sqlite3.SQLITE_BUSY,
    sqlite3.SQLITE_READONLY,
)


class SnapshotFile(msgspec.Struct, frozen=True, array_like=True):
    name: str
    point: SnapshotPoint
    byte_count: int


class Trailer(msgspec.Struct, frozen=True, array_like=True):
    identity: Identity
    hard_state: HardState
    snapshot: SnapshotFile
    last_term: int


def read_log(path: str) -> tuple[Trailer, list[Entry]]:
    """Verify the log at `path`. Closing it may move the WAL into the database file."""
    try:
        with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as database:
            return _read_rows(database)
    except (sqlite3.Error, UnicodeDecodeError) as error:  # A message may quote a damaged schema.
        code = getattr(error, "sqlite_errorcode", 0)
        # Newer SQLite versions report a short read for an overflow page past the file's end.
        if code & 0xFF in _ENVIRONMENT_ERROR_CODES and code != sqlite3.SQLITE_IOERR_SHORT_READ:
            raise DiskFailedError(f"cannot read {path}: {error}") from error
        raise CorruptDataError(f"{path} is damaged: {error}") from error


def _read_rows(database: sqlite3.Connection) -> tuple[Trailer, list[Entry]]:
    database.execute("PRAGMA locking_mode = EXCLUSIVE")  # The WAL then needs no shared memory file.
    (check_result,) = database.execute("PRAGMA quick_check(1)").fetchone()
    if check_result != "ok":
        raise CorruptDataError(f"the log fails SQLite's integrity check: {check_result}")
    rows = database.execute("SELECT position, record FROM log ORDER BY 1 DESC")
    trailer_position, record = rows.fetchone() or (0, None)
    rows.close()
    payload = decode_record(f"trailer {trailer_position}", record)
    trailer = msgspec.msgpack.decode(payload, type=Trailer)

    entries, point = [], trailer.snapshot.point
    index, term = point.index + 1, point.term
    query = "SELECT position, record FROM log WHERE position > ? AND position < ? ORDER BY 1"
    for position, record in database.execute(query, [point.index, trailer_position]):
        if position != index:
            raise CorruptDataError(f"the log has row {position}, expected {index}")
        label = f"member {trailer.identity.member_id} entry {index} after term {term}"
        entries.append(_decode_entry(decode_record(label, record)))
        index, term = index + 1, entries[-1].term
    if (index, term) != (trailer_position, trailer.last_term):
        raise CorruptDataError(f"entry {trailer_position - 1} is missing or outdated")
    return trailer, entries


def _decode_entry(payload: memoryview) -> Entry:
    # In MessagePack, the first byte of a zstd frame is an integer, which starts no entry.
    is_compressed = payload[: len(zstandard.FRAME_HEADER)] == zstandard.FRAME_HEADER
    encoded = zstandard.decompress(payload) if is_compressed else payload
    return msgspec.msgpack.decode(encoded, type=Entry)
