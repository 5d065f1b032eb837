"""Reads the directory of a replica or a quarantined copy."""

from topicring.storage.chunk_stream import ChunkStream
from topicring.storage.disk import Snapshot, StoredReplica
from topicring.storage.errors import CorruptDataError
from topicring.storage.file_system import FileSystem, translate_errors
from topicring.storage.legacy.sqlite_log import read_log

LOG_NAME = "log.sqlite"
_READ_BYTES = 1 << 20


def is_legacy_copy(file_system: FileSystem, directory: str) -> bool:
    return file_system.find_status(f"{directory}/{LOG_NAME}") is not None


def read_legacy_copy(file_system: FileSystem, directory: str) -> StoredReplica:
    """Verify the log. The snapshot's chunks are verified as they are iterated."""
    try:
        trailer, entries = read_log(f"{directory}/{LOG_NAME}")
    except CorruptDataError:
        # SQLite reports a failed read as corruption. A lasting read error raises OSError here, and
        # a transient one does not repeat.
        for name in file_system.list_names(directory):
            if name.startswith(LOG_NAME):
                _read_file(file_system, f"{directory}/{name}")
        trailer, entries = read_log(f"{directory}/{LOG_NAME}")
    name, point, byte_count = (
        trailer.snapshot.name,
        trailer.snapshot.point,
        trailer.snapshot.byte_count,
    )
    status = file_system.find_status(path := f"{directory}/{name}")
    if status is None or status.byte_count != byte_count:
        raise CorruptDataError(f"{path} is missing, or does not have {byte_count} bytes")
    handle = file_system.open_file(path)

    def read_at(offset: int, count: int) -> bytes:
        with translate_errors(directory):
            handle.prefetch(offset + count, _READ_BYTES)
            return handle.read_at(offset, count)

    label = f"member {trailer.identity.member_id} snapshot {point.index}"
    snapshot = Snapshot(point, ChunkStream(label, read_at, byte_count))
    return StoredReplica(trailer.identity, trailer.hard_state, snapshot, entries)


def _read_file(file_system: FileSystem, path: str) -> None:
    handle, offset = file_system.open_file(path), 0
    while handle.read_at(offset, _READ_BYTES):
        offset += _READ_BYTES
