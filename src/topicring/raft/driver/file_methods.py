"""The remote methods by which members copy files and stored entries."""

import msgspec

from topicring.model.ring import GroupId, MemberId
from topicring.protocol.method import Method
from topicring.protocol.raft_methods import TransferPartRequest
from topicring.protocol.raft_state import Entry, SnapshotPoint
from topicring.storage.files import FileRef

CHUNKS_LABEL = "listed chunks"


class FileListing(msgspec.Struct, frozen=True, array_like=True):
    point: SnapshotPoint
    chunks: FileRef  # The snapshot's chunks, as a `ChunkStream` with `CHUNKS_LABEL`.
    files: tuple[FileRef, ...]


class FilePartRequest(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    group_id: GroupId
    receiver_id: MemberId
    sender_id: MemberId
    transfer_id: int  # 0 for the files of the source's checkpoint.
    spans: tuple[tuple[FileRef, int, int], ...]  # Each with an offset and a byte count.
    is_compressed: bool = False  # Each span of the reply is then a zstd frame.


class EntryRequest(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    group_id: GroupId
    receiver_id: MemberId  # It must lead `term`.
    sender_id: MemberId
    term: int
    previous_index: int
    max_bytes: int


class EntryBatch(msgspec.Struct, frozen=True, array_like=True):
    previous_term: int
    entries: tuple[Entry, ...]  # Committed. Empty if the leader's disk has no later one yet.


# Begins a transfer. None if the source has no space for its new files: it then serves the stream.
LIST_FILES: Method[TransferPartRequest, FileListing | None] = Method(
    170, TransferPartRequest, FileListing | None, is_bulk=True
)
FETCH_FILE_PART: Method[FilePartRequest, list[bytes]] = Method(
    171, FilePartRequest, list[bytes], is_bulk=True, is_background=True
)
# None if the leader's disk lacks the entries, or a copy of the state is smaller.
FETCH_ENTRIES: Method[EntryRequest, EntryBatch | None] = Method(
    172, EntryRequest, EntryBatch | None, is_bulk=True, is_background=True
)
