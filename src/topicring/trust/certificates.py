"""X.509 certificates: the exchange's CA, and peer certificates that name a peer, not an address.

Keys are P-256, which had the cheapest mutual handshake (journal/peer-certificates.md). The
extensions are those that `ssl.VERIFY_X509_STRICT` requires.
"""

import re
from datetime import UTC, datetime, timedelta

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from topicring.model.errors import InvalidRequestError

PrivateKey = ec.EllipticCurvePrivateKey

_CA_LIFETIME = timedelta(days=100 * 365)
# A peer whose wall clock is behind, by any amount, must still accept a new certificate.
_VALID_FROM = datetime(1970, 1, 1, tzinfo=UTC)
# X.509 limits a common name to 64 characters. Names also become file names.
_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,63}")


def validate_name(name: str, kind: str) -> None:
    """`kind` is "peer" or "institution"."""
    if not _NAME.fullmatch(name):
        raise InvalidRequestError(
            f"{kind} name must be 1 to 64 letters, digits, '.', '_' or '-', starting with a letter "
            f"or digit, got {name!r}"
        )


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


def encode_public_key(key: PrivateKey) -> str:
    key_format = serialization.PublicFormat.SubjectPublicKeyInfo
    return key.public_key().public_bytes(serialization.Encoding.PEM, key_format).decode()


def create_ca_certificate(ca_key: PrivateKey, exchange_id: str) -> str:
    subject = _build_ca_name(exchange_id)
    builder = _start_certificate(subject, ca_key, datetime.now(UTC) + _CA_LIFETIME, is_ca=True)
    return _sign_certificate(builder, ca_key, exchange_id)


def create_peer_certificate(
    ca_key: PrivateKey,
    exchange_id: str,
    name: str,
    institution: str,
    peer_key: PrivateKey,
    expires_at: int,
) -> str:
    validate_name(name, "peer")
    attributes = [x509.NameAttribute(NameOID.COMMON_NAME, name)]
    if institution:
        validate_name(institution, "institution")
        attributes.insert(0, x509.NameAttribute(NameOID.ORGANIZATION_NAME, institution))
    subject = x509.Name(attributes)
    expiry = datetime.fromtimestamp(expires_at, UTC)
    purposes = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    builder = _start_certificate(subject, peer_key, expiry, is_ca=False).add_extension(
        x509.ExtendedKeyUsage(purposes), critical=False
    )
    return _sign_certificate(builder, ca_key, exchange_id)


def read_subject(certificate: str) -> tuple[str, str]:
    """Return the peer name and the institution of a certificate; "" for one that is absent."""
    subject = x509.load_pem_x509_certificate(certificate.encode()).subject
    values = {attribute.oid: str(attribute.value) for attribute in subject}
    return values.get(NameOID.COMMON_NAME, ""), values.get(NameOID.ORGANIZATION_NAME, "")


def read_expiry(certificate: str) -> int:
    return int(x509.load_pem_x509_certificate(certificate.encode()).not_valid_after_utc.timestamp())


def _build_ca_name(exchange_id: str) -> x509.Name:
    return x509.Name(
        [
            x509.NameAttribute(NameOID.ORGANIZATION_NAME, "topicring"),
            x509.NameAttribute(NameOID.COMMON_NAME, exchange_id),
        ]
    )


def _start_certificate(
    subject: x509.Name, key: PrivateKey, expiry: datetime, *, is_ca: bool
) -> x509.CertificateBuilder:
    usage = x509.KeyUsage(
        digital_signature=not is_ca,
        key_cert_sign=is_ca,
        crl_sign=is_ca,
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
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(_VALID_FROM)
        .not_valid_after(expiry)
        .add_extension(x509.BasicConstraints(is_ca, path_length=None), critical=True)
        .add_extension(usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _sign_certificate(
    builder: x509.CertificateBuilder, ca_key: PrivateKey, exchange_id: str
) -> str:
    key_identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(ca_key.public_key())
    certificate = (
        builder.issuer_name(_build_ca_name(exchange_id))
        .add_extension(key_identifier, critical=False)
        .sign(ca_key, hashes.SHA256())
    )
    return certificate.public_bytes(serialization.Encoding.PEM).decode()
