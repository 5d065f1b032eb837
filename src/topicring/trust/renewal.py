"""Decides which certificates a running peer needs, and signs them for the key that it has."""

import time

from topicring.model.errors import InvalidRequestError
from topicring.trust import certificates
from topicring.trust.authority import PEER_LIFETIME_DAYS, SECONDS_PER_DAY, Authority
from topicring.trust.certificates import NO_LIMITS, Certificate
from topicring.trust.institution_certificates import select_certificates
from topicring.trust.names import is_within
from topicring.trust.revocation import RevocationList

# A certificate is renewed in this last part of its lifetime.
RENEWAL_FRACTION = 1 / 3


class Renewer:
    def __init__(self, authority: Authority) -> None:
        self._authority = authority
        issuances = authority.read_issuances()
        self._lifetimes = {
            issuance.name: issuance.lifetime or PEER_LIFETIME_DAYS * SECONDS_PER_DAY
            for issuance in issuances
            if issuance.is_peer
        }
        self._institution_digests = {issuance.institution_digest for issuance in issuances}
        self._peer_issuances = {
            issuance.name: issuance for issuance in issuances if issuance.is_peer
        }
        self._admissions = {
            issuance.name: issuance for issuance in issuances if issuance.institution_digest
        }
        self._limits = authority.read_institution_limits()
        self._institution_pems = {
            subject.certificate.encode()
            for subject in authority.read_subjects()
            if subject.certificate
        }

    def list_limit_offers(self) -> list[bytes]:
        """Return this directory's newest certificate of each institution that has limits."""
        authority = self._authority
        own_pem = (authority.stored.institution_certificate or "").encode()
        known = select_certificates([own_pem, *self._institution_pems], authority.roots)
        return sorted(
            certificate.pem for certificate in known.values() if certificate.limits.revision
        )

    def list_outdated_peers(self, revocations: RevocationList, is_forced: bool) -> set[str]:
        """Return the names whose last certificate from this directory is valid, and due."""
        now, root_number = time.time(), self._authority.roots.newest_root.number
        subjects = self._authority.read_subjects()
        institutions = {subject.peer_name: subject.institution for subject in subjects}
        return {
            name
            for name, issuance in self._peer_issuances.items()
            if issuance.expires_at > now
            and not revocations.covers_peer(name, institutions.get(name, ""))
            and (
                is_forced
                or issuance.root_number < root_number
                or self._is_due(name, issuance.expires_at)
            )
        }

    def list_institution_offers(self, held_pems: list[bytes]) -> list[bytes]:
        """Return the certificates that a peer with `held_pems` lacks in a root replacement."""
        authority, newest_number = self._authority, self._authority.roots.newest_root.number
        if authority.institution:
            for pem in held_pems:
                self.adopt_state([], pem.decode(errors="replace"))
            own = authority.issuer.certificate
            return [] if self._has_newest_root(own) else [certificates.encode_chain(own).encode()]
        offers, revoked = [], authority.read_revocations().institutions
        known = select_certificates([*held_pems, *self._institution_pems], authority.roots)
        for digest, institution_certificate in known.items():
            if (
                digest not in self._institution_digests
                or institution_certificate.institution in revoked
            ):
                continue
            if institution_certificate.root_number == newest_number:
                offers.append(institution_certificate.pem)
            else:
                renewed = self._certify_institution(
                    _decode_chain(institution_certificate.pem.decode())[0]
                )
                offers.append(certificates.encode_chain(renewed).encode())
        return sorted(set(offers).difference(held_pems))

    def list_outdated_institutions(self, held_pems: list[bytes]) -> set[str]:
        """Return the directory's institutions that have no certificate of the new root."""
        authority, newest_number = self._authority, self._authority.roots.newest_root.number
        if authority.institution:
            is_current = self._has_newest_root(authority.issuer.certificate)
            return set() if is_current else {authority.institution}
        held = select_certificates(held_pems, authority.roots).values()
        names = {
            *self._admissions,
            *(institution_certificate.institution for institution_certificate in held),
        }
        current_names = {
            institution_certificate.institution
            for institution_certificate in held
            if institution_certificate.root_number == newest_number
        }
        return names - current_names - authority.read_revocations().institutions

    def is_responsible(self, name: str) -> bool:
        """The administrator also renews institutions' certificates, but only for a new root."""
        if institution := self._authority.institution:
            return is_within(name, institution)
        return "@" not in name or self._authority.stored.previous_ca_key is not None

    def adopt_state(self, signed_updates: list[str], chain: str) -> None:
        """Take a peer's newer root updates, and an institution's certificate under that root."""
        authority = self._authority
        if not set(signed_updates).issubset(authority.roots.signed_updates):
            with authority.lock_directory():
                roots = authority.roots.add_updates(signed_updates)
                if not set(signed_updates).issubset(roots.signed_updates) or (
                    not authority.institution
                    and roots.newest_root.number != authority.roots.newest_root.number
                ):
                    raise InvalidRequestError(
                        f"it trusts a root that {authority.directory} does not have; use the copy "
                        "of the directory that replaced the root"
                    )
                is_retired = len(roots.current.roots) == 1
                authority.save_changes(
                    root_updates=roots.signed_updates,
                    previous_ca_key=None if is_retired else authority.stored.previous_ca_key,
                )
        if authority.institution and not self._has_newest_root(own := authority.issuer.certificate):
            offered = _decode_chain(chain)[-1]
            is_own = offered.subject == own.subject and offered.public_key() == own.public_key()
            if is_own and self._has_newest_root(offered):
                with authority.lock_directory():
                    pem = certificates.encode_chain(offered)
                    authority.save_changes(institution_certificate=pem)

    def renew_chain(self, name: str, institution: str, chain: str, is_forced: bool) -> str | None:
        """Return the new chain of an authenticated peer, or None if `chain` is still current."""
        authority, (leaf, *intermediates) = self._authority, _decode_chain(chain)
        if intermediates and not authority.institution:
            return self._renew_institution(leaf, intermediates[0], institution)
        # A record shows that this directory issued the name, and not a thief of its keys.
        if (lifetime := self._lifetimes.get(name)) is None:
            raise InvalidRequestError(f"{authority.directory} has no record of it")
        is_due = self._is_due(name, certificates.read_expiry(leaf))
        is_outdated = not certificates.is_issued_by(leaf, authority.issuer.certificate) or (
            not self._has_newest_root([leaf, *intermediates][-1])
            and self._has_newest_root(authority.issuer.certificate)
        )
        if not (is_forced or is_due or is_outdated):
            return None
        key = certificates.get_public_key(leaf)
        return authority.certify_peer(name, institution, key, lifetime)

    def _renew_institution(
        self, leaf: Certificate, intermediate: Certificate, institution: str
    ) -> str | None:
        self._institution_pems.add(certificates.encode_chain(intermediate).encode())
        if self._has_newest_root(intermediate):
            return None
        authority, key = self._authority, certificates.get_public_key(intermediate)
        digest = certificates.compute_institution_digest(institution, key)
        if digest not in self._institution_digests:
            raise InvalidRequestError(f"{authority.directory} has no record of its institution")
        return certificates.encode_chain(leaf, self._certify_institution(intermediate))

    def _certify_institution(self, previous: Certificate) -> Certificate:
        name, key = certificates.read_institution(previous), certificates.get_public_key(previous)
        limits = max(certificates.read_limits(previous), self._limits.get(name, NO_LIMITS))
        issuer = self._authority.issuer
        return certificates.create_institution_certificate(issuer, name, key, limits)

    def _is_due(self, name: str, expires_at: int) -> bool:
        return expires_at - time.time() < self._lifetimes[name] * RENEWAL_FRACTION

    def _has_newest_root(self, certificate: Certificate) -> bool:
        root = self._authority.roots.newest_root.decode_certificate()
        return certificates.is_issued_by(certificate, root)


def _decode_chain(chain: str) -> list[Certificate]:
    try:
        return certificates.decode_chain(chain)
    except ValueError as error:
        raise InvalidRequestError(f"its certificate is invalid: {error}") from error
