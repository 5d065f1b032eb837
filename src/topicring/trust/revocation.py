"""Signed revocation lists. Peers enforce the union of all lists, so no list undoes another.

Institutions and copies of an exchange directory sign independently, so versions do not order lists.
"""

import hashlib
import secrets
from collections import defaultdict
from collections.abc import Collection, Iterable
from typing import Literal

import msgspec

from topicring.model.worker_names import get_credential_name
from topicring.trust.names import is_within, qualify_name

# A digest of a publisher's older revocations, and the ids of the newest, which a peer may lack.
PublisherEpoch = tuple[str, tuple[str, ...]]
_LISTED_ENTRY_COUNT = 16  # Bounds the length of a token.


class RevocationList(msgspec.Struct, frozen=True):
    version: int = 0
    # Also the entries of `create_publisher_entry`, which release 0.4.0 thus stores and forwards.
    token_ids: frozenset[str] = frozenset()
    peer_names: frozenset[str] = frozenset()
    # Each covers the tokens that it issued, and every peer whose certificate names it.
    institutions: frozenset[str] = frozenset()
    format_version: Literal[1, 2] = 1  # 2 with `institutions`, which release 0.3.0 would drop.

    def __post_init__(self) -> None:
        msgspec.structs.force_setattr(self, "format_version", 2 if self.institutions else 1)

    def includes(self, other: "RevocationList") -> bool:
        return (
            self.token_ids >= other.token_ids
            and self.peer_names >= other.peer_names
            and self.institutions >= other.institutions
        )

    def covers_peer(self, name: str, institution: str) -> bool:
        return get_credential_name(name) in self.peer_names or institution in self.institutions

    def restrict_to(self, signer: str) -> "RevocationList":
        """Return the entries that the institution `signer` may revoke; all for ""."""
        if not signer:
            return self
        return RevocationList(
            self.version,
            frozenset(token_id for token_id in self.token_ids if is_within(token_id, signer)),
            frozenset(name for name in self.peer_names if is_within(name, signer)),
        )


class RevocationSet:
    """A grow-only set of verified lists, less those that another list includes.

    Its content does not depend on the order of additions. A list can be combined only with its
    signature, so lists that diverge stay separate until the administrator signs their union.
    """

    def __init__(self) -> None:
        self._lists: dict[bytes, RevocationList] = {}  # By signed form.

    def add_list(self, signed_list: bytes, revocations: RevocationList) -> None:
        for other_signed_list, other in list(self._lists.items()):
            if revocations.includes(other) and (
                not other.includes(revocations) or signed_list > other_signed_list
            ):
                del self._lists[other_signed_list]
        if not any(other.includes(revocations) for other in self._lists.values()):
            self._lists[signed_list] = revocations

    def get_signed_lists(self) -> list[bytes]:
        return sorted(self._lists)

    def compute_union(self) -> RevocationList:
        return unite_lists(self._lists.values())


def create_publisher_entry(publisher: str, issuer: str, list_version: int) -> str:
    """Return an entry of `token_ids` that revokes all of `issuer`'s earlier tokens for `publisher`.

    Earlier are those whose directory lacked the entry, so neither a clock nor a log is needed.
    `list_version` makes a directory's newest entries sort last.
    """
    return qualify_name(f"{list_version:08x}{secrets.token_hex(6)}:{publisher}:", issuer)


def group_publisher_entries(revocations: RevocationList) -> dict[tuple[str, str], set[str]]:
    """Return the ids of the entries, by publisher and issuer."""
    entry_ids = defaultdict(set)
    for entry in revocations.token_ids:
        if len(parts := entry.split(":")) == 3:
            entry_ids[parts[1], parts[2].removeprefix("@")].add(parts[0])
    return dict(entry_ids)


def compute_epoch(entry_ids: Iterable[str]) -> PublisherEpoch:
    ids = sorted(entry_ids)
    return _compute_digest(ids[:-_LISTED_ENTRY_COUNT]), tuple(ids[-_LISTED_ENTRY_COUNT:])


def covers_entries(epoch: PublisherEpoch, entry_ids: set[str]) -> bool:
    """Return whether the issuer of `epoch` knew all of `entry_ids`. It may have known more."""
    digest, listed_ids = epoch
    return _compute_digest(entry_ids.difference(listed_ids)) in ("", digest)


def _compute_digest(entry_ids: Collection[str]) -> str:
    text = " ".join(sorted(entry_ids))
    return hashlib.sha256(text.encode()).hexdigest()[:16] if entry_ids else ""


def unite_lists(revocation_lists: Iterable[RevocationList]) -> RevocationList:
    lists = list(revocation_lists)
    return RevocationList(
        max((revocation_list.version for revocation_list in lists), default=0),
        frozenset().union(*(revocation_list.token_ids for revocation_list in lists)),
        frozenset().union(*(revocation_list.peer_names for revocation_list in lists)),
        frozenset().union(*(revocation_list.institutions for revocation_list in lists)),
    )
