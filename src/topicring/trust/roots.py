"""The roots of trust of an exchange: the first one, and a chain of signed updates.

As in The Update Framework, the newest key of each state signs the next. A replacement takes two
updates: the old key introduces the new one, which then retires the old. So once a peer has the
first update, the old key can no longer change which keys that peer trusts.
"""

from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass
from typing import Literal

import msgspec

from topicring.model.errors import UnauthenticatedError
from topicring.trust import certificates
from topicring.trust.revocation import RevocationList
from topicring.trust.signing import (
    DECODE_ERRORS,
    Document,
    DocumentKind,
    read_signer,
    verify_document,
)


class Root(msgspec.Struct, frozen=True):
    certificate: str  # PEM, like the key.
    verification_key: str  # For tokens, revocation lists and updates.
    number: int = 0  # Counts the replacements.
    # Signed by the previous root. Peers present it while both are trusted, so that a peer or an
    # institution that has missed the update can still connect, and learn it.
    cross_certificate: str = ""

    def decode_certificate(self) -> certificates.Certificate:
        return certificates.decode_chain(self.certificate)[0]


class RootUpdate(msgspec.Struct, frozen=True):
    sequence: int
    roots: tuple[Root, ...]  # All that are trusted from now on, oldest first.
    # The institutions that a retired root admitted. Their tokens carry its signature.
    institution_digests: frozenset[str] = frozenset()
    format_version: Literal[1] = 1
    # In a retirement, all that was revoked until then. It replaces the lists of the retired keys.
    revocations: RevocationList | None = None


@dataclass(frozen=True)
class RootHistory:
    exchange_id: str
    updates: tuple[RootUpdate, ...]  # The first is the unsigned state that `init` created.
    signed_updates: tuple[str, ...] = ()

    @classmethod
    def load(cls, exchange_id: str, first: Root, signed_updates: Iterable[str]) -> "RootHistory":
        return cls(exchange_id, (RootUpdate(0, (first,)),)).add_updates(signed_updates)

    @property
    def current(self) -> RootUpdate:
        return self.updates[-1]

    @property
    def newest_root(self) -> Root:
        return self.current.roots[-1]

    @property
    def last_retirement(self) -> RootUpdate:
        """The newest update with `revocations`, or else the first. Release 0.4.0 signed none."""
        retirements = (update for update in self.updates[::-1] if update.revocations is not None)
        return next(retirements, self.updates[0])

    @property
    def accepts_retired_lists(self) -> bool:
        """Whether a retirement without `revocations` has left a retired key able to revoke."""
        return self.last_retirement.roots[0].number < self.current.roots[0].number

    @property
    def closing_entry(self) -> str:
        """In a list of a current key, it ends the lists of keys that `accepts_retired_lists` left.

        A further root update could not do that: two copies of a directory might sign rival ones.
        """
        return f"closed-root:{self.current.roots[0].number - 1}"

    def add_updates(self, signed_updates: Iterable[str]) -> "RootHistory":
        """Return the history with those of `signed_updates` that continue it, in any order."""
        unknown = sorted(set(signed_updates).difference(self.signed_updates))
        keys = [self.newest_root.verification_key]
        for signed in unknown:
            with suppress(UnauthenticatedError):
                update = verify_document(signed, RootUpdate, "root-update", self.exchange_id, keys)
                if update.sequence == len(self.updates) and update.roots:
                    updates, signed_updates = (*self.updates, update), self.signed_updates
                    extended = RootHistory(self.exchange_id, updates, (*signed_updates, signed))
                    return extended.add_updates(unknown)
        return self

    def verify_document(
        self,
        signed_document: str | bytes,
        document_type: type[Document],
        kind: DocumentKind,
        first_sequence: int = -1,
    ) -> tuple[Document, str]:
        """Return the document, and the institution that signed it; "" for the administrator.

        Valid are the roots of the updates from `first_sequence` on; by default, the current ones.
        """
        updates = self.updates[first_sequence:]
        roots = {root.number: root for update in reversed(updates) for root in update.roots[::-1]}
        institution, keys = "", []
        with suppress(*DECODE_ERRORS):
            if (signer := read_signer(signed_document)) is None:
                keys = [root.verification_key for root in roots.values()]
            elif self._is_admitted(signer, roots.values()):
                institution = certificates.read_institution(signer)
                keys = [certificates.encode_public_key(certificates.get_public_key(signer))]
        document = verify_document(signed_document, document_type, kind, self.exchange_id, keys)
        return document, institution

    def _is_admitted(self, signer: certificates.Certificate, roots: Iterable[Root]) -> bool:
        if not (institution := certificates.read_institution(signer)):
            return False
        key = certificates.get_public_key(signer)
        digest = certificates.compute_institution_digest(institution, key)
        return digest in self.current.institution_digests or any(
            certificates.is_issued_by(signer, root.decode_certificate()) for root in roots
        )


def verify_revocations(
    signed_list: bytes, roots: RootHistory, *, is_local: bool = False, is_closed: bool = False
) -> RevocationList:
    """Decode `signed_list`; empty bytes stand for version 0. Raises `UnauthenticatedError`.

    Only a directory's own file stays valid once an update has replaced the lists of its key.
    `is_closed` states that the caller has a list for which `is_closing_list` is true.
    """
    if not signed_list:
        return RevocationList()
    first_sequence = 0 if is_local else -1 if is_closed else roots.last_retirement.sequence
    revocations, signer = roots.verify_document(
        signed_list, RevocationList, "revocation-list", first_sequence
    )
    return revocations.restrict_to(signer)


def is_closing_list(signed_list: bytes, roots: RootHistory) -> bool:
    """Return whether the administrator has signed `closing_entry` with a current key."""
    with suppress(UnauthenticatedError):
        if roots.accepts_retired_lists:
            revocations = verify_revocations(signed_list, roots, is_closed=True)
            return roots.closing_entry in revocations.token_ids  # No institution can sign it.
    return False
