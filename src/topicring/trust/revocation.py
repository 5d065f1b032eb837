"""Signed revocation lists. Peers enforce the union of all lists, so no list undoes another.

Institutions and copies of an exchange directory sign independently, so versions do not order lists.
"""

from collections.abc import Iterable
from typing import Literal

import msgspec

from topicring.trust.names import is_within
from topicring.trust.roots import RootHistory


class RevocationList(msgspec.Struct, frozen=True):
    version: int = 0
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
        return name in self.peer_names or institution in self.institutions

    def restrict_to(self, signer: str) -> "RevocationList":
        """Return the entries that the institution `signer` may revoke; all for ""."""
        if not signer:
            return self
        return RevocationList(
            self.version,
            frozenset(each for each in self.token_ids if is_within(each, signer)),
            frozenset(each for each in self.peer_names if is_within(each, signer)),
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


def unite_lists(revocation_lists: Iterable[RevocationList]) -> RevocationList:
    lists = list(revocation_lists)
    return RevocationList(
        max((each.version for each in lists), default=0),
        frozenset().union(*(each.token_ids for each in lists)),
        frozenset().union(*(each.peer_names for each in lists)),
        frozenset().union(*(each.institutions for each in lists)),
    )


def verify_revocations(signed_list: bytes, roots: RootHistory) -> RevocationList:
    """Decode `signed_list`; empty bytes stand for version 0. Raises `UnauthenticatedError`.

    A list stays valid after its key is retired. Only an admitted peer can deliver a new one.
    """
    if not signed_list:
        return RevocationList()
    revocations, signer = roots.verify_document(
        signed_list, RevocationList, "revocation-list", accepts_retired=True
    )
    return revocations.restrict_to(signer)
