"""The one-use permission to found an exchange's first ring.

A copy of the exchange directory that predates the ring equals a new one, so nothing in it can show
that no ring exists. The ticket is therefore kept outside, where no copy or backup restores it.
A backup of the whole home directory does, but no restore of files can set their change times.
"""

import contextlib
import fcntl
import os
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO, NoReturn

from topicring.model.errors import InvalidRequestError
from topicring.runtime.files import (
    create_directory,
    get_state_directory,
    sync_directory,
    write_private_file,
)
from topicring.trust.authority import Authority
from topicring.trust.ring_file import RING_FILE, RingFile


def create_ticket(authority: Authority) -> None:
    """Store the ticket of a new exchange. Raises `OSError` if it cannot."""
    path = _get_ticket_path(authority)
    if path.resolve().is_relative_to(authority.directory.resolve()):
        raise OSError(f"{path.parent} is inside the exchange directory")
    create_directory(path.parent)
    write_private_file(path, b"")
    write_private_file(_get_stamp_path(path), b"%d" % path.stat().st_ctime_ns)


def check_declarations(
    authority: Authority, ring: RingFile | None, first_ring: bool, replace_ring: bool
) -> bool:
    """Check `--first-ring` and `--replace-ring`, and return whether a new ring needs the ticket.

    Raises if that is missing. The caller must check that the recorded `ring`, if any, is gone.
    """
    if first_ring and replace_ring:
        raise InvalidRequestError("--first-ring and --replace-ring exclude each other")
    if first_ring and ring and ring.is_confirmed:
        raise InvalidRequestError(
            f"--first-ring is refused, because {authority.directory / RING_FILE} records ring "
            f"{ring.ring_id}. Start further peers with --join. Only if no peer has that ring's "
            "data any more, pass --replace-ring instead"
        )
    if ring or first_ring or replace_ring:
        return False
    with _open_ticket(authority):
        return True


@contextlib.contextmanager
def spend_ticket(authority: Authority) -> Iterator[None]:
    """Run the block, and delete the ticket if it succeeds. Of concurrent callers, one runs it."""
    with _open_ticket(authority) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        if not os.fstat(file.fileno()).st_nlink:
            _raise_missing_ticket(authority)
        yield
        _delete_ticket(authority)


def discard_ticket(authority: Authority) -> None:
    """Delete the ticket, if any, of an exchange that has a ring which was founded without it."""
    with contextlib.suppress(OSError):
        _delete_ticket(authority)


def _delete_ticket(authority: Authority) -> None:
    path = _get_ticket_path(authority)
    path.unlink(missing_ok=True)
    _get_stamp_path(path).unlink(missing_ok=True)
    sync_directory(path.parent)  # Otherwise a power loss restores it.


def _get_ticket_path(authority: Authority) -> Path:
    return get_state_directory() / f"founding-ticket-{authority.manifest.exchange_id}"


def _get_stamp_path(ticket_path: Path) -> Path:
    """The ticket cannot hold its own change time, because writing that would change it."""
    return ticket_path.with_name(f"{ticket_path.name}.ctime")


def _open_ticket(authority: Authority) -> BinaryIO:
    path = _get_ticket_path(authority)
    try:
        if _get_stamp_path(path).read_bytes() != b"%d" % path.stat().st_ctime_ns:
            _raise_missing_ticket(authority)
        return path.open("r+b")
    except OSError:
        _raise_missing_ticket(authority)


def _raise_missing_ticket(authority: Authority) -> NoReturn:
    raise InvalidRequestError(
        f"exchange {authority.manifest.exchange_id} may have a ring, although "
        f"{authority.directory} has no {RING_FILE}: this user has no unspent founding ticket from "
        "`topicring init` on this host, or only a copied or altered one. A second ring would lack "
        "the first one's descriptors, so start further peers with --join. Pass --first-ring only "
        "if the exchange has never had a ring, or --replace-ring if no peer has its ring's data "
        "any more"
    )
