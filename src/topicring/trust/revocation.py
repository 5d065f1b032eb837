"""Signed revocation lists. Peers enforce the union of all lists, so no list undoes another.

Copies of an exchange directory sign independently, so versions do not order lists.
"""

from typing import Literal

import msgspec

from topicring.trust.signing import sign_document, verify_document


class RevocationList(msgspec.Struct, frozen=True):
    version: int = 0
    token_ids: frozenset[str] = frozenset()
    peer_names: frozenset[str] = frozenset()
    format_version: Literal[1] = 1

    def includes(self, other: "RevocationList") -> bool:
        return self.token_ids >= other.token_ids and self.peer_names >= other.peer_names


class RevocationSet:
    """A grow-only set of verified lists, less those that another list includes.

    Its content does not depend on the order of additions. A list can be combined only with its
    signature, so lists that diverge stay separate until a signer issues their union.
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
        lists = self._lists.values()
        return RevocationList(
            max((each.version for each in lists), default=0),
            frozenset().union(*(each.token_ids for each in lists)),
            frozenset().union(*(each.peer_names for each in lists)),
        )


def sign_revocations(revocations: RevocationList, exchange_id: str, signing_key: str) -> bytes:
    return sign_document(revocations, "revocation-list", exchange_id, signing_key).encode()


def verify_revocations(
    signed_list: bytes, exchange_id: str, verification_key: str
) -> RevocationList:
    """Decode `signed_list`; empty bytes stand for version 0. Raises `UnauthenticatedError`."""
    if not signed_list:
        return RevocationList()
    return verify_document(
        signed_list, RevocationList, "revocation-list", exchange_id, verification_key
    )
