"""`issued.jsonl`: one line for each certificate and token of a directory, without secrets."""

import contextlib
import fcntl
import os
from pathlib import Path
from typing import Literal, TypeVar

import msgspec

from topicring.model.errors import InvalidRequestError
from topicring.runtime.files import path_exists, sync_directory, write_private_file


class Issuance(msgspec.Struct, frozen=True):
    name: str  # Of the peer, the publisher or the institution.
    expires_at: int
    token_id: str | None = None
    format_version: Literal[1] = 1
    institution_digest: str | None = None  # Set for an admission.
    lifetime: int | None = None  # Of a peer's certificate, in seconds. 0.3.0 stored none.
    root_number: int = 0  # Of the root that was the newest.

    @property
    def is_peer(self) -> bool:
        return self.token_id is None and self.institution_digest is None


class Subject(msgspec.Struct, frozen=True):
    """A line of `subjects.jsonl`. It is a separate file so that 0.4.0 can use the directory."""

    institution: str
    peer_name: str | None = None
    certificate: str | None = None  # The institution's, for an admission.
    format_version: Literal[1] = 1


_Line = TypeVar("_Line", bound=msgspec.Struct)


def read_issuances(path: Path, line_type: type[_Line]) -> list[_Line]:
    try:
        return msgspec.json.Decoder(line_type).decode_lines(_remove_torn_line(path.read_bytes()))
    except FileNotFoundError:
        return []
    except ValueError as error:
        raise InvalidRequestError(f"cannot read {path}: {error}") from error


def append_issuance(path: Path, issuance: msgspec.Struct, owner_path: Path) -> None:
    """Without its record, a token would escape the revocation of its publisher."""
    if not path_exists(path):
        with contextlib.suppress(FileExistsError):  # From a concurrent command.
            write_private_file(path, b"", overwrite=False, owner_path=owner_path)
    with path.open("a+b") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        file.seek(max(0, file.tell() - 1))
        if file.read() not in (b"", b"\n"):
            file.seek(0)
            lines = _remove_torn_line(file.read())
            file.truncate(len(lines))
            file.write(b"\n" if lines.rpartition(b"\n")[2] else b"")
        file.write(msgspec.json.encode(issuance) + b"\n")
        file.flush()
        os.fsync(file.fileno())
    sync_directory(path.parent)


def _remove_torn_line(lines: bytes) -> bytes:
    """An interrupted write leaves part of a line, whose token or certificate nobody received."""
    last_line = lines.rpartition(b"\n")[2]
    try:
        msgspec.json.decode(last_line)
    except ValueError:
        return lines.removesuffix(last_line)
    return lines
