"""Atomic, durable writes of files that only their owner may read."""

import os
import tempfile
from pathlib import Path

from topicring.runtime.files import sync_directory


def write_private_file(path: Path, content: bytes, *, overwrite: bool = True) -> None:
    """Write `path` with mode 0600. Raises `FileExistsError` if it exists and not `overwrite`."""
    descriptor, temporary_name = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.")
    temporary_path = Path(temporary_name)
    try:
        with os.fdopen(descriptor, "wb") as file:
            file.write(content)
            file.flush()
            os.fsync(descriptor)
        if overwrite:
            temporary_path.replace(path)
        else:
            # Unlike a rename, a link fails if the target exists.
            path.hardlink_to(temporary_path)
    finally:
        temporary_path.unlink(missing_ok=True)
    sync_directory(path.parent)
