"""X.509 certificates of the root, of institutions and of peers. They name no address.

An institution's certificate is an intermediate whose name constraint permits only its own subject
as a prefix. Keys are P-256, which had the cheapest mutual handshake (journal/peer-certificates.md).
The extensions are those that `ssl.VERIFY_X509_STRICT` requires.
"""

import hashlib
import re
from datetime import UTC, datetime, timedelta
from typing import NamedTuple

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from topicring.trust.names import identify_peer, validate_admitted_name, validate_name

PrivateKey = ec.EllipticCurvePrivateKey
PublicKey = ec.EllipticCurvePublicKey
Certificate = x509.Certificate

_CA_LIFETIME = timedelta(days=100 * 365)
# A peer whose wall clock is behind, by any amount, must still accept a new certificate.
_VALID_FROM = datetime(1970, 1, 1, tzinfo=UTC)
_INSTITUTION_UNIT = "institution"
# An alternative name, which TLS and release 0.5 ignore, and `openssl x509 -text` shows.
_LIMITS_URI = "urn:topicring:limits:revision={};max-descriptors={};max-peers={}"
_LIMITS_PATTERN = re.compile(_LIMITS_URI.replace("{}", r"(\d{1,18})"))


class Issuer(NamedTuple):
    key: PrivateKey
    certificate: Certificate


class InstitutionLimits(NamedTuple):
    """Of an institution's certificates, the one with the highest `revision` is in force."""

    revision: int = 0  # 0 if the institution has never had limits.
    max_descriptors: int = 0  # 0 means no limit, as in `max_peers`.
    max_peers: int = 0


NO_LIMITS = InstitutionLimits()


def generate_key() -> PrivateKey:
    return ec.generate_private_key(ec.SECP256R1())


def encode_private_key(key: PrivateKey) -> str:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    ).decode()


def decode_private_key(pem: str) -> PrivateKey:
    key = serialization.load_pem_private_key(pem.encode(), password=None)
    if not isinstance(key, PrivateKey):
        raise ValueError(f"expected an elliptic-curve key, got {type(key).__name__}")
    return key


def encode_public_key(key: PublicKey) -> str:
    key_format = serialization.PublicFormat.SubjectPublicKeyInfo
    return key.public_bytes(serialization.Encoding.PEM, key_format).decode()


def encode_chain(*chain: Certificate) -> str:
    return "".join(
        certificate.public_bytes(serialization.Encoding.PEM).decode() for certificate in chain
    )


def decode_chain(pem: str) -> list[Certificate]:
    return x509.load_pem_x509_certificates(pem.encode())


def get_public_key(holder: Certificate | x509.CertificateSigningRequest) -> PublicKey:
    key = holder.public_key()
    if not (isinstance(key, PublicKey) and isinstance(key.curve, ec.SECP256R1)):
        raise ValueError("the key must be on the curve P-256")
    return key


def create_root_certificate(key: PrivateKey, exchange_id: str, number: int) -> Certificate:
    """`number` counts the replacements of the root's key."""
    attributes = [
        x509.NameAttribute(NameOID.ORGANIZATION_NAME, "topicring"),
        x509.NameAttribute(NameOID.COMMON_NAME, exchange_id),
    ]
    if number:
        attributes.append(x509.NameAttribute(NameOID.SERIAL_NUMBER, str(number)))
    subject, constraints = x509.Name(attributes), x509.BasicConstraints(True, None)
    expiry = datetime.now(UTC) + _CA_LIFETIME
    builder = _start_certificate(subject, key.public_key(), expiry, constraints)
    return _sign_certificate(builder, key, subject)


def create_cross_certificate(issuer: Issuer, root: Certificate) -> Certificate:
    expiry, constraints = issuer.certificate.not_valid_after_utc, x509.BasicConstraints(True, None)
    builder = _start_certificate(root.subject, get_public_key(root), expiry, constraints)
    return _sign_certificate(builder, issuer.key, issuer.certificate.subject)


def create_signing_request(institution: str, key: PrivateKey) -> str:
    builder = x509.CertificateSigningRequestBuilder(_build_institution_subject(institution))
    return builder.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM).decode()


def read_signing_request(pem: bytes) -> tuple[str, PublicKey]:
    """Return the institution's name and key. Raises `ValueError`."""
    request = x509.load_pem_x509_csr(pem)
    if not request.is_signature_valid:
        raise ValueError("its signature is invalid")
    return _get_attribute(request.subject, NameOID.ORGANIZATION_NAME), get_public_key(request)


def create_institution_certificate(
    root: Issuer, institution: str, key: PublicKey, limits: InstitutionLimits = NO_LIMITS
) -> Certificate:
    subject, expiry = _build_institution_subject(institution), root.certificate.not_valid_after_utc
    builder = _start_certificate(subject, key, expiry, x509.BasicConstraints(True, 0))
    builder = builder.add_extension(
        x509.NameConstraints([x509.DirectoryName(subject)], None), critical=True
    )
    if limits.revision:
        uri = x509.UniformResourceIdentifier(_LIMITS_URI.format(*limits))
        builder = builder.add_extension(x509.SubjectAlternativeName([uri]), critical=False)
    return _sign_certificate(builder, root.key, root.certificate.subject)


def create_peer_certificate(
    issuer: Issuer, name: str, institution: str, key: PublicKey, expires_at: int
) -> Certificate:
    if read_institution(issuer.certificate):
        name, attributes = name.removesuffix(f"@{institution}"), list(issuer.certificate.subject)
    elif institution:
        validate_name(institution, "institution")
        attributes = [x509.NameAttribute(NameOID.ORGANIZATION_NAME, institution)]
    else:
        attributes = []
    validate_name(name, "peer")
    subject = x509.Name([*attributes, x509.NameAttribute(NameOID.COMMON_NAME, name)])
    expiry = datetime.fromtimestamp(expires_at, UTC)
    purposes = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    builder = _start_certificate(subject, key, expiry, x509.BasicConstraints(False, None))
    builder = builder.add_extension(x509.ExtendedKeyUsage(purposes), critical=False)
    return _sign_certificate(builder, issuer.key, issuer.certificate.subject)


def read_subject(certificate: Certificate) -> tuple[str, str]:
    """Return the peer name and the institution, which is "" if the certificate names none."""
    subject = certificate.subject
    return identify_peer(
        _get_attribute(subject, NameOID.COMMON_NAME),
        _get_attribute(subject, NameOID.ORGANIZATION_NAME),
        bool(_get_attribute(subject, NameOID.ORGANIZATIONAL_UNIT_NAME)),
    )


def read_institution(certificate: Certificate) -> str:
    """Return the name in an institution's own certificate, and "" for any other certificate."""
    subject = certificate.subject
    if _get_attribute(subject, NameOID.COMMON_NAME):
        return ""
    return _get_attribute(subject, NameOID.ORGANIZATION_NAME)


def read_limits(certificate: Certificate) -> InstitutionLimits:
    try:
        names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    except x509.ExtensionNotFound:
        return NO_LIMITS
    for uri in names.get_values_for_type(x509.UniformResourceIdentifier):
        if match := _LIMITS_PATTERN.fullmatch(uri):
            return InstitutionLimits(*map(int, match.groups()))
    return NO_LIMITS


def read_expiry(certificate: Certificate) -> int:
    return int(certificate.not_valid_after_utc.timestamp())


def compute_institution_digest(institution: str, key: PublicKey) -> str:
    return hashlib.sha256(f"{institution}\n{encode_public_key(key)}".encode()).hexdigest()[:32]


def allows_intermediates(root: Certificate) -> bool:
    return root.extensions.get_extension_for_class(x509.BasicConstraints).value.path_length != 0


def is_issued_by(certificate: Certificate, issuer: Certificate) -> bool:
    try:
        certificate.verify_directly_issued_by(issuer)
    except (ValueError, TypeError, InvalidSignature):
        return False
    return True


def _get_attribute(name: x509.Name, oid: x509.ObjectIdentifier) -> str:
    return next((str(attribute.value) for attribute in name.get_attributes_for_oid(oid)), "")


def _build_institution_subject(institution: str) -> x509.Name:
    validate_admitted_name(institution)
    return x509.Name(
        [
            x509.NameAttribute(NameOID.ORGANIZATION_NAME, institution),
            x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, _INSTITUTION_UNIT),
        ]
    )


def _start_certificate(
    subject: x509.Name, key: PublicKey, expiry: datetime, constraints: x509.BasicConstraints
) -> x509.CertificateBuilder:
    usage = x509.KeyUsage(
        # An institution's key also signs tokens. The root has a second key for that.
        digital_signature=not constraints.ca or constraints.path_length == 0,
        key_cert_sign=constraints.ca,
        crl_sign=constraints.ca,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .public_key(key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(_VALID_FROM)
        .not_valid_after(expiry)
        .add_extension(constraints, critical=True)
        .add_extension(usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key), critical=False)
    )


def _sign_certificate(
    builder: x509.CertificateBuilder, key: PrivateKey, issuer_name: x509.Name
) -> Certificate:
    key_identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(key.public_key())
    builder = builder.issuer_name(issuer_name).add_extension(key_identifier, critical=False)
    return builder.sign(key, hashes.SHA256())
