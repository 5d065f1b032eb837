"""Small named values that outlive replicas, with blocking operations."""

import contextlib
import random
from urllib.parse import quote

from topicring.runtime.files import TEMPORARY_SUFFIX, is_out_of_space
from topicring.storage.errors import CorruptDataError
from topicring.storage.file_system import (
    FileSystem,
    delete_tree,
    rename_durably,
    truncate_after_failure,
    use_temporary_path,
)
from topicring.storage.records import decode_record, encode_record

RESERVE_NAME = "reserve"
_RESERVE = random.Random(0).randbytes(128 << 10)  # Incompressible.
_PROBE_NAME = "probe"  # 0.4.0 uses the same name, and may have left the file behind.


class ValueStore:
    def __init__(self, file_system: FileSystem, directory: str) -> None:
        self._file_system = file_system
        self._directory = directory
        self._reserve_path = f"{directory}/{RESERVE_NAME}"

    def read_value(self, name: str) -> bytes | None:
        path = self._get_path(name)
        if (status := self._file_system.find_status(path)) is None:
            return None
        record = self._file_system.open_file(path).read_at(0, status.byte_count)
        try:
            return bytes(decode_record(f"value {name}", record))
        except CorruptDataError:
            return None

    def write_value(self, name: str, value: bytes, version: int | None = None) -> None:
        self._replace_file(self._get_path(name), encode_record(f"value {name}", value, version))

    def write_value_with_reserve(self, name: str, value: bytes) -> None:
        """A fence or a revocation must survive a restart even if it arrives on a full disk."""
        try:
            self.write_value(name, value)
        except OSError as error:
            if not is_out_of_space(error):
                raise
            for suffix in ("", TEMPORARY_SUFFIX):
                delete_tree(self._file_system, self._reserve_path + suffix)
            self.write_value(name, value)
        finally:
            self._restore_reserve()

    def probe_space(self, byte_count: int) -> None:
        """Raise unless `byte_count` bytes fit beside the reserve."""
        self._restore_reserve()
        try:
            self.write_value(_PROBE_NAME, bytes(byte_count))
        finally:
            self.delete_probe_files()

    def delete_probe_files(self) -> None:
        for suffix in ("", TEMPORARY_SUFFIX):
            delete_tree(self._file_system, self._get_path(_PROBE_NAME) + suffix)

    def _get_path(self, name: str) -> str:
        return f"{self._directory}/{quote(name, safe='')}.value"

    def _restore_reserve(self) -> None:
        """If only a part fits, it stays under the temporary name, and serves the next value."""
        file_system, partial_path = self._file_system, self._reserve_path + TEMPORARY_SUFFIX
        with contextlib.suppress(OSError):
            if file_system.find_status(self._reserve_path) is not None:
                return
            if status := file_system.find_status(partial_path):
                handle = file_system.open_file(partial_path, is_writable=True)
            else:
                handle = file_system.create_file(partial_path)
            offset = status.byte_count if status else 0
            handle.write_at(offset, _RESERVE[offset:])
            handle.sync()
            rename_durably(file_system, partial_path, self._reserve_path)

    def _replace_file(self, path: str, data: bytes) -> None:
        with (
            use_temporary_path(self._file_system, path) as temporary_path,
            truncate_after_failure(self._file_system, temporary_path),
        ):
            handle = self._file_system.create_file(temporary_path)
            handle.write_at(0, data)
            handle.sync()
            rename_durably(self._file_system, temporary_path, path)
