"""Waits out a lack of file descriptors, which says nothing about the disk."""

import errno
import itertools
import logging
import sqlite3
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import TypeVar

logger = logging.getLogger(__name__)

T = TypeVar("T")

_RETRY_DELAY = 0.05
_SQLITE_DESCRIPTOR_COUNT = 3  # The database, its journal and their directory.
# Another thread may take a descriptor between the probe and SQLite's next attempt.
_MAX_SQLITE_ATTEMPTS = 20


def retry_without_descriptors(step: Callable[[], T], database_directory: Path | None = None) -> T:
    """Repeat the blocking `step` until it does not fail with EMFILE or ENFILE.

    Pass `database_directory` if `step` opens a SQLite database there, because SQLite does not say
    why it cannot open a file.
    """
    sqlite_attempts = itertools.count(1)
    has_warned = False
    while True:
        try:
            return step()
        except OSError as error:
            if error.errno not in (errno.EMFILE, errno.ENFILE):
                raise
            if not has_warned:
                has_warned = True
                logger.warning("waiting for a file descriptor (%s); raise `ulimit -n`", error)
            time.sleep(_RETRY_DELAY)
        except sqlite3.Error as error:
            if (
                database_directory is None
                or getattr(error, "sqlite_errorcode", 0) & 0xFF != sqlite3.SQLITE_CANTOPEN
                or next(sqlite_attempts) == _MAX_SQLITE_ATTEMPTS
            ):
                raise
            retry_without_descriptors(lambda: _open_probe_files(database_directory))


def _open_probe_files(directory: Path) -> None:
    with ExitStack() as files:
        for _ in range(_SQLITE_DESCRIPTOR_COUNT):
            files.enter_context(tempfile.TemporaryFile(dir=directory))
