"""A large file reaches the device in pieces, so that it delays no sync of the log for long."""

import ctypes
import errno
import os

import pytest

from topicring.storage import os_file_system
from topicring.storage.file_store import DiskFileStore
from topicring.storage.files import write_file
from topicring.storage.os_file_system import WRITE_BACK_BYTES, OsFileSystem


@pytest.fixture
def store(tmp_path):
    return DiskFileStore(OsFileSystem(), str(tmp_path), lambda: None)


def fail_write_back(monkeypatch, code):
    def sync_file_range(*_):
        ctypes.set_errno(code)
        return -1

    monkeypatch.setattr(os_file_system, "_load_sync_file_range", lambda: sync_file_range)


def test_sync_finds_no_unwritten_bytes(store, monkeypatch):
    written_bytes, unwritten_counts = 0, []
    sync_file_range = os_file_system._load_sync_file_range()

    def record_piece(descriptor, offset, byte_count, flags):
        nonlocal written_bytes
        assert offset <= written_bytes
        assert byte_count <= WRITE_BACK_BYTES
        written_bytes = offset + byte_count
        return sync_file_range(descriptor, offset, byte_count, flags)

    def record_sync(descriptor):
        unwritten_counts.append(max(os.fstat(descriptor).st_size - written_bytes, 0))

    monkeypatch.setattr(os_file_system, "_load_sync_file_range", lambda: record_piece)
    monkeypatch.setattr(os, "fdatasync", record_sync)
    write_file(store, [bytes(1_000_000)] * 20).sync()
    assert unwritten_counts == [0, 0, 0]


def test_failed_write_back_counts_as_a_failed_sync(store, monkeypatch):
    """The kernel reports an error once, so a later `fdatasync` would succeed."""
    file = write_file(store, [b"content"])
    fail_write_back(monkeypatch, errno.EIO)
    with pytest.raises(OSError, match="Input/output"):
        file.sync()
    assert file.has_failed_sync


def test_sync_needs_no_support_for_write_back(store, monkeypatch):
    file = write_file(store, [b"content"])
    fail_write_back(monkeypatch, errno.ENOSYS)
    file.sync()
    assert file.is_synced
