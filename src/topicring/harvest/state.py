"""The database of a publisher's interrupted harvest. It is a cache, so a damaged one is emptied."""

import contextlib
import hashlib
import os
import sqlite3
from collections.abc import Iterator
from pathlib import Path

from topicring.model.errors import TopicringError

_DAMAGE_CODES = sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB


@contextlib.contextmanager
def open_state(key: str, keeps_state: bool) -> Iterator[sqlite3.Connection]:
    """Open the database of the harvest `key`, exclusively. Delete it if the block succeeds."""
    cache_directory = Path(os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache"))  # noqa: PTH111
    name = hashlib.sha256(os.fsencode(key)).hexdigest()[:32]
    path = cache_directory / "topicring" / f"harvest-{name}.sqlite"
    try:
        path.parent.mkdir(0o700, parents=True, exist_ok=True)
    except OSError as error:
        raise TopicringError(f"{error}; set XDG_CACHE_HOME to a writable directory") from None
    try:
        with contextlib.closing(_connect_intact(path)) as database:
            yield database
            if not keeps_state:
                path.unlink()
    except sqlite3.DatabaseError as error:
        if error.sqlite_errorcode == sqlite3.SQLITE_BUSY:
            raise TopicringError("another harvest of this publisher is running") from None
        raise TopicringError(
            f"cannot use {path}: {error}; nothing was written. Delete that file, or set "
            "XDG_CACHE_HOME to another directory"
        ) from None


def _connect_intact(path: Path) -> sqlite3.Connection:
    try:
        database = _connect_exclusively(path)
        with contextlib.ExitStack() as stack:
            stack.callback(database.close)
            if database.execute("PRAGMA integrity_check(1)").fetchall() == [("ok",)]:
                stack.pop_all()
                return database
    except sqlite3.DatabaseError as error:
        if error.sqlite_errorcode & 0xFF not in _DAMAGE_CODES:
            raise
    path.unlink()  # SQLite discards the journal of an empty database.
    return _connect_exclusively(path)


def _connect_exclusively(path: Path) -> sqlite3.Connection:
    database = sqlite3.connect(path, timeout=0)
    try:
        # With NORMAL, a power loss can leave a torn journal that passes its checksum.
        database.executescript(
            "PRAGMA synchronous = FULL; PRAGMA locking_mode = EXCLUSIVE; BEGIN EXCLUSIVE; COMMIT"
        )
    except sqlite3.DatabaseError:
        database.close()
        raise
    return database
