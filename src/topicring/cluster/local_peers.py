"""`local-peers.jsonl` in an exchange directory: where local clusters keep their peers' data.

A deleted cluster is as silent as a stopped one, but only the latter still has its directories.
"""

import os
import socket
from collections.abc import Sequence
from itertools import dropwhile
from pathlib import Path
from typing import Literal

import msgspec

from topicring.cluster.state import ClusterPeer
from topicring.model.errors import InvalidRequestError
from topicring.runtime.files import path_exists
from topicring.trust.authority import AUTHORITY_FILE, Authority
from topicring.trust.issuances import append_issuance, read_issuances
from topicring.trust.ring_file import RING_FILE, read_ring_file

_FILE_NAME = "local-peers.jsonl"
_MAX_LISTED_LOCATIONS = 3


class _LocalPeers(msgspec.Struct, frozen=True):
    hostname: str
    peers: list[tuple[str, str, str]]  # The name, the address and the data directory.
    format_version: Literal[1] = 1
    mount_points: frozenset[str] = frozenset()  # Of the data directories and their parents.


def record_local_peers(authority: Authority, peers: Sequence[ClusterPeer]) -> None:
    parents = {str(parent) for peer in peers for parent in Path(peer.data_dir).parents}
    line = _LocalPeers(
        socket.gethostname(),
        [(peer.name, peer.address, peer.data_dir) for peer in peers],
        mount_points=frozenset(filter(os.path.ismount, parents)),
    )
    append_issuance(authority.directory / _FILE_NAME, line, authority.directory / AUTHORITY_FILE)


def check_ring_is_deleted(authority: Authority) -> None:
    """Raise unless all known peers of the recorded ring were of deleted clusters on this host."""
    if (ring := read_ring_file(authority)) is None:
        return
    lines = read_issuances(authority.directory / _FILE_NAME, _LocalPeers)
    peers = [peer for line in lines if line.hostname == socket.gethostname() for peer in line.peers]
    names = {each.name for each in authority.read_issuances() if each.token_id is None}
    locations = {
        data_directory for *_, data_directory in peers if path_exists(Path(data_directory))
    }
    # The lines before the first with a recorded address are of replaced rings.
    ring_lines = dropwhile(lambda line: all(p[1] not in ring.addresses for p in line.peers), lines)
    locations |= {
        f"the file system that was mounted at {path}"
        for line in ring_lines
        for path in line.mount_points
        if not os.path.ismount(path)
    }
    locations |= set(ring.addresses) - {address for _, address, _ in peers}
    locations |= names - {name for name, _, _ in peers}
    if locations:
        raise InvalidRequestError(
            f"{authority.directory} already belongs to ring {ring.ring_id}, which may still exist, "
            f"such as on {', '.join(sorted(locations)[:_MAX_LISTED_LOCATIONS])}. A second ring "
            "would lack its descriptors, so start that ring and pass --join. Only if its data is "
            f"no longer needed, delete {authority.directory / RING_FILE}"
        )
