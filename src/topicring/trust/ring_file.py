"""`ring.json`: the ring that the administrator's directory has last founded or reached."""

from typing import Annotated, Literal

import msgspec

from topicring.model.errors import InvalidRequestError
from topicring.runtime.files import write_private_file
from topicring.trust.authority import AUTHORITY_FILE, Authority

RING_FILE = "ring.json"

_HexId = Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{16}$")]


class RingFile(msgspec.Struct, frozen=True):
    ring_id: _HexId
    addresses: tuple[str, ...]  # Of its founders, or of some later members.
    is_confirmed: bool = True  # False from before any founder stores the ring until all have.
    replaced_ids: tuple[_HexId, ...] = ()  # The earlier rings that `bootstrap` has replaced.
    format_version: Literal[1] = 1


def read_ring_file(authority: Authority) -> RingFile | None:
    path = authority.directory / RING_FILE
    try:
        return msgspec.json.decode(path.read_bytes(), type=RingFile)
    except FileNotFoundError:
        return None
    except ValueError as error:
        raise InvalidRequestError(f"cannot read {path}: {error}") from error


def write_ring_file(authority: Authority, ring: RingFile) -> None:
    directory, content = authority.directory, msgspec.json.encode(ring)
    write_private_file(directory / RING_FILE, content, owner_path=directory / AUTHORITY_FILE)
