"""The revocation list: numbered, signed, and complete, so that the newest replaces all others."""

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
