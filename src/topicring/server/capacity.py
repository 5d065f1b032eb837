"""Measures the memory and the disk space that this process can give to a range."""

import contextlib
import sys
from pathlib import Path

import psutil
from msgspec.structs import replace

from topicring.model.capacity import encode_capacity
from topicring.model.ring import PeerInfo
from topicring.raft.driver.machine import MEMORY_MARGIN_BYTES
from topicring.runtime.host import measure_total_memory
from topicring.server.settings import ProcessSettings
from topicring.storage.disk import get_margin_bytes
from topicring.storage.file_system import measure_files
from topicring.storage.os_file_system import OsFileSystem

# What a peer's links, buffers and deduplication records add to its memory during a bulk load.
WORKING_MEMORY_BYTES = 48 << 20


def measure_disk_capacity(settings: ProcessSettings, *other_directories: Path) -> int:
    """The files of the data directory, and of `other_directories`, count as free space."""
    file_system, directory = OsFileSystem(), str(settings.data_directory)
    disk_bytes = settings.max_disk_bytes or sys.maxsize
    with contextlib.suppress(OSError):  # The peer reports a failed disk when it first uses it.
        paths = (directory, *map(str, other_directories))
        used_bytes = sum(sum(measure_files(file_system, path).values()) for path in paths)
        disk_bytes = min(disk_bytes, file_system.measure_capacity(directory)[0] + used_bytes)
    return disk_bytes


def add_capacity(peer: PeerInfo, settings: ProcessSettings) -> PeerInfo:
    """Return `peer` with its capacity. Call it before the replica is loaded into memory."""
    memory_bytes = measure_total_memory(settings.max_memory_bytes)
    memory_bytes -= psutil.Process().memory_info().rss + MEMORY_MARGIN_BYTES
    memory_bytes -= min(WORKING_MEMORY_BYTES, memory_bytes // 2)
    disk_bytes = measure_disk_capacity(settings)
    return replace(
        peer,
        memory_level=encode_capacity(memory_bytes),
        disk_level=encode_capacity(disk_bytes - get_margin_bytes(disk_bytes)),
    )
