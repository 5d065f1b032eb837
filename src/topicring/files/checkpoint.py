"""The record of an unfinished `sync`, which its repetition needs to apply the same checks.

Between its registrations and its deletions, a source has both its old and its new vectors. Nothing
in the exchange tells that from a source whose other topics a truncated file omits.
"""

import contextlib
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_128_hexdigest

from topicring.runtime.files import get_state_directory, write_private_file

Identities = NDArray[np.bytes_]  # As in `RowTable.hashes`.

_IDENTITY_TYPE = "S16"


class SyncCheckpoint:
    """A missing or unreadable checkpoint is empty, which only makes the checks stricter."""

    def __init__(self, exchange_id: str, publisher: str) -> None:
        name = xxh3_128_hexdigest(f"{exchange_id} {publisher}".encode())
        self._path: Path | None = None
        self._registrations: Identities = np.empty(0, _IDENTITY_TYPE)
        self._deletions = self._registrations
        with contextlib.suppress(OSError, ValueError):
            self._path = get_state_directory() / f"sync-{name}"
            arrays = msgspec.msgpack.decode(self._path.read_bytes(), type=tuple[bytes, bytes])
            self._registrations, self._deletions = (
                np.frombuffer(data, _IDENTITY_TYPE) for data in arrays
            )

    def find_registrations(self, identities: Identities) -> NDArray[np.bool_]:
        """Return which descriptors an unfinished run has added, or was about to."""
        return np.isin(identities, self._registrations)

    def find_deletions(self, identities: Identities) -> NDArray[np.bool_]:
        return np.isin(identities, self._deletions)

    def save_changes(self, registrations: Identities, deletions: Identities) -> None:
        """Call before the first write of a plan that has passed its checks."""
        if self._path is None or not len(registrations):
            return
        arrays = np.union1d(self._registrations, registrations).tobytes(), deletions.tobytes()
        with contextlib.suppress(OSError):  # A read-only home must not stop a sync.
            self._path.parent.mkdir(parents=True, exist_ok=True)
            write_private_file(self._path, msgspec.msgpack.encode(arrays))

    def delete_file(self) -> None:
        if self._path:
            with contextlib.suppress(OSError):
                self._path.unlink()
