"""The administrator's changes of the root. Each appends an update that peers must then receive."""

import time
from collections.abc import Iterable, Sequence

import msgspec

from topicring.model.errors import InvalidRequestError
from topicring.trust import certificates
from topicring.trust.authority import Authority
from topicring.trust.names import qualify_name
from topicring.trust.revocation import RevocationList, group_publisher_entries
from topicring.trust.roots import Root, RootUpdate


def allow_intermediates(authority: Authority) -> None:
    """Reissue a root certificate of release 0.3.0 or earlier, with the same key and subject."""
    with authority.lock_directory():
        if certificates.allows_intermediates(authority.issuer.certificate):
            return
        root = authority.roots.newest_root
        reissued = _create_root(authority, authority.issuer.key, root.verification_key, root.number)
        authority.save_changes(root_updates=_append_update(authority, [reissued], frozenset()))


def needs_reissued_root(authority: Authority) -> bool:
    """Return whether a peer that missed `allow_intermediates` would reject the next root."""
    first_root = authority.roots.updates[0].roots[0].decode_certificate()
    return not (authority.roots.newest_root.number or certificates.allows_intermediates(first_root))


def introduce_root(authority: Authority) -> None:
    """Create a new root beside the current one, unless a replacement is in progress."""
    authority.check_administrator("replace the root")
    allow_intermediates(authority)
    with authority.lock_directory():
        if authority.stored.previous_ca_key:
            return
        ca_key, signing_key = certificates.generate_key(), certificates.generate_key()
        verification_key = certificates.encode_public_key(signing_key.public_key())
        previous, digests = authority.roots.newest_root, authority.roots.current.institution_digests
        root = _create_root(authority, ca_key, verification_key, previous.number + 1)
        link = certificates.create_cross_certificate(authority.issuer, root.decode_certificate())
        root = msgspec.structs.replace(root, cross_certificate=certificates.encode_chain(link))
        authority.save_changes(
            root_updates=_append_update(authority, [previous, root], digests),
            previous_ca_key=authority.stored.ca_key,
            ca_key=certificates.encode_private_key(ca_key),
            signing_key=certificates.encode_private_key(signing_key),
        )


def retire_root(authority: Authority) -> None:
    # With this entry, a list of the new key displaces all that peers hold of the old one.
    authority.revoke(token_ids=[f"root:{authority.roots.current.roots[0].number}"])
    with authority.lock_directory():
        if not authority.stored.previous_ca_key:
            raise InvalidRequestError("no replacement of the root is in progress")
        revocations = authority.read_revocations()
        revoked = revocations.institutions
        digests = frozenset(
            issuance.institution_digest
            for issuance in authority.read_issuances()
            if issuance.institution_digest and issuance.name not in revoked
        )
        updates = _append_update(authority, [authority.roots.newest_root], digests, revocations)
        authority.save_changes(root_updates=updates, previous_ca_key=None)


def record_receipt(authority: Authority) -> None:
    """State that this institution's directory has the newest root, and a certificate of it."""
    authority.revoke(token_ids=[_format_receipt(authority, authority.institution)])


def list_unmoved_institutions(authority: Authority) -> list[str]:
    """Return the institutions that an earlier root admitted, and whose receipt is missing.

    A certificate that waits for one at the peers is no evidence: a retirement ends its access.
    """
    revocations, newest_number = authority.read_revocations(), authority.roots.newest_root.number
    admissions = [entry for entry in authority.read_issuances() if entry.institution_digest]
    digests = {entry.name: entry.institution_digest for entry in admissions}
    old_digests = {e.institution_digest for e in admissions if e.root_number < newest_number}
    return sorted(
        name
        for name, digest in digests.items()
        if digest in old_digests
        and name not in revocations.institutions
        and _format_receipt(authority, name) not in revocations.token_ids
    )


def _format_receipt(authority: Authority, institution: str) -> str:
    """An entry of its revocation list, which no other institution can sign, and peers store."""
    return qualify_name(f"root:{authority.roots.newest_root.number - 1}", institution)


def list_outdated_publishers(authority: Authority) -> list[str]:
    """Return the publishers whose only valid tokens are signed by the root that will be retired."""
    revoked_ids, now = authority.read_revocations().token_ids, time.time()
    root_numbers = {  # The log is chronological, so the latest token counts.
        issuance.name: issuance.root_number
        for issuance in authority.read_issuances()
        if issuance.token_id and issuance.token_id not in revoked_ids and issuance.expires_at > now
    }
    previous_number = authority.roots.newest_root.number - 1
    return sorted(name for name, number in root_numbers.items() if number == previous_number)


def list_unrecorded_publishers(authority: Authority, publishers: Iterable[str]) -> list[str]:
    """Return those of `publishers` whose tokens another copy of the directory may have issued.

    A publisher whose recorded tokens have all expired may have got a later one from such a copy.
    """
    issuances, revocations, now = (
        authority.read_issuances(),
        authority.read_revocations(),
        time.time(),
    )
    known = {entry.name for entry in issuances if entry.token_id and entry.expires_at > now}
    known.update(publisher for publisher, _ in group_publisher_entries(revocations))
    institutions = {issuance.name for issuance in issuances if issuance.institution_digest}
    institutions |= revocations.institutions
    return sorted(
        name
        for name in publishers
        if name not in known and name.rpartition("@")[2] not in institutions
    )


def _create_root(
    authority: Authority, key: certificates.PrivateKey, verification_key: str, number: int
) -> Root:
    certificate = certificates.create_root_certificate(key, authority.manifest.exchange_id, number)
    return Root(certificates.encode_chain(certificate), verification_key, number)


def _append_update(
    authority: Authority,
    roots: Sequence[Root],
    institution_digests: frozenset[str],
    revocations: RevocationList | None = None,
) -> tuple[str, ...]:
    update = RootUpdate(
        len(authority.roots.updates), tuple(roots), institution_digests, revocations=revocations
    )
    return *authority.roots.signed_updates, authority.sign_document(update, "root-update")
