"""Documents that the administrator or an institution signs, as JSON Web Tokens.

The audience names the exchange and the kind of document, so neither can be substituted. An
institution adds its certificate, in the header `x5c`.
"""

import base64
from collections.abc import Iterable
from typing import Literal, TypeVar

import jwt
import msgspec
from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives.serialization import Encoding

from topicring.model import error_texts
from topicring.model.errors import UnauthenticatedError

Document = TypeVar("Document", bound=msgspec.Struct)
DocumentKind = Literal["token", "revocation-list", "root-update", "recovery-grant"]

_ALGORITHM = "ES256"
DECODE_ERRORS = (
    jwt.PyJWTError,
    ValueError,
    TypeError,  # From a certificate's name, which is parsed on access.
    KeyError,
    x509.DuplicateExtension,
    x509.UnsupportedGeneralNameType,
    RecursionError,
    x509.InvalidVersion,
    UnsupportedAlgorithm,
)


class _Header(msgspec.Struct):
    x5c: tuple[str] | None = None


def sign_document(
    document: msgspec.Struct,
    kind: DocumentKind,
    exchange_id: str,
    signing_key: str,
    certificate: x509.Certificate | None = None,
) -> str:
    payload = {**msgspec.to_builtins(document), "aud": _build_audience(kind, exchange_id)}
    headers = {}
    if certificate is not None:
        headers["x5c"] = [base64.b64encode(certificate.public_bytes(Encoding.DER)).decode()]
    return jwt.encode(payload, jwt.Key.load(signing_key, _ALGORITHM), _ALGORITHM, headers=headers)


def read_signer(signed_document: str | bytes) -> x509.Certificate | None:
    """Return the unverified certificate in the header. Raises one of `DECODE_ERRORS`."""
    chain = msgspec.convert(jwt.get_unverified_header(signed_document), _Header).x5c
    return x509.load_der_x509_certificate(base64.b64decode(chain[0])) if chain else None


def verify_document(
    signed_document: str | bytes,
    document_type: type[Document],
    kind: DocumentKind,
    exchange_id: str,
    verification_keys: Iterable[str],
) -> Document:
    """Check the signature and the audience. The caller checks expiry, on the injected clock."""
    for key in verification_keys:
        try:
            payload = jwt.decode(
                signed_document,
                jwt.Key.load(key, _ALGORITHM),
                algorithms=[_ALGORITHM],
                audience=_build_audience(kind, exchange_id),
                options={"verify_exp": False},
            )
            return msgspec.convert(payload, document_type)
        except DECODE_ERRORS:
            continue
    raise UnauthenticatedError(
        f"the {kind} is malformed, or was {error_texts.WRONG_ISSUER}{exchange_id} "
        "under a current key"
    )


def _build_audience(kind: DocumentKind, exchange_id: str) -> str:
    return f"topicring:{exchange_id}:{kind}"
