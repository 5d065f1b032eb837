"""The institutions' certificates that peers hold: those with limits, and all in a root replacement.

Peers share the former because a token carries the certificate of its time, whose limits may be
outdated. In a replacement, an institution deposits its old certificate, and the administrator a
new one for the same key. So it moves to the new root through any peer, even if it runs none.
"""

import contextlib
from collections.abc import Iterable
from dataclasses import dataclass

from topicring.trust import certificates
from topicring.trust.roots import RootHistory
from topicring.trust.signing import DECODE_ERRORS


@dataclass(frozen=True, order=True)
class InstitutionCertificate:
    root_number: int
    limits: certificates.InstitutionLimits
    pem: bytes
    institution: str


def select_certificates(
    pems: Iterable[bytes], roots: RootHistory
) -> dict[str, InstitutionCertificate]:
    """Return the newest certificate of a trusted root for each institution digest."""
    selected: dict[str, InstitutionCertificate] = {}
    issuers = {root.number: root.decode_certificate() for root in roots.current.roots}
    for pem in pems:
        with contextlib.suppress(*DECODE_ERRORS):
            [certificate] = certificates.decode_chain(pem.decode())
            name = certificates.read_institution(certificate)
            key = certificates.get_public_key(certificate)
            digest = certificates.compute_institution_digest(name, key)
            for number, issuer in issuers.items():
                if name and certificates.is_issued_by(certificate, issuer):
                    found = InstitutionCertificate(
                        number, certificates.read_limits(certificate), pem, name
                    )
                    selected[digest] = max(found, selected.get(digest, found))
    return selected
