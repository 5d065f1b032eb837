"""The watermark file: one small record on tmpfs, which survives the process but not the host."""

import os
from pathlib import Path

from topicring.raft.storage.disk import CorruptDataError
from topicring.raft.storage.records import decode_record, encode_record

# One write within one page: a killed process completes it or does not start it.
FILE_BYTES = 512

_LABEL = "watermark"
_LENGTH_BYTES = 2


class WatermarkFile:
    def __init__(self, path: Path) -> None:
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        # Every user can write to /dev/shm, so another one could have created the file.
        self._descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
        if os.fstat(self._descriptor).st_uid != os.geteuid():
            self.close()
            raise PermissionError(f"the watermark file {path} belongs to another user")

    def read(self) -> bytes | None:
        data = os.pread(self._descriptor, FILE_BYTES, 0)
        length = int.from_bytes(data[:_LENGTH_BYTES], "little")
        try:
            return bytes(decode_record(_LABEL, data[_LENGTH_BYTES : _LENGTH_BYTES + length]))
        except CorruptDataError:
            return None

    def write(self, watermark: bytes) -> None:
        record = encode_record(_LABEL, watermark)
        if _LENGTH_BYTES + len(record) > FILE_BYTES:
            raise ValueError(f"a watermark of {len(watermark)} bytes does not fit in {FILE_BYTES}")
        data = len(record).to_bytes(_LENGTH_BYTES, "little") + record
        if os.pwrite(self._descriptor, data, 0) != len(data):
            raise OSError("the write of the watermark was incomplete")

    def close(self) -> None:
        os.close(self._descriptor)
        self._descriptor = -1  # A late write must fail, and not reach a reused descriptor.
