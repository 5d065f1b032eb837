"""Documents that the administrator signs, as JSON Web Tokens.

The audience names the exchange and the kind of document, so neither can be substituted.
"""

from typing import Literal, TypeVar

import jwt
import msgspec

from topicring.model.errors import UnauthenticatedError

Document = TypeVar("Document", bound=msgspec.Struct)
DocumentKind = Literal["token", "revocation-list"]

_ALGORITHM = "ES256"


def sign_document(
    document: msgspec.Struct, kind: DocumentKind, exchange_id: str, signing_key: str
) -> str:
    payload = {**msgspec.to_builtins(document), "aud": _build_audience(kind, exchange_id)}
    return jwt.encode(payload, jwt.Key.load(signing_key, _ALGORITHM), _ALGORITHM)


def verify_document(
    signed_document: str | bytes,
    document_type: type[Document],
    kind: DocumentKind,
    exchange_id: str,
    verification_key: str,
) -> Document:
    """Check the signature and the audience. The caller checks expiry, on the injected clock."""
    try:
        payload = jwt.decode(
            signed_document,
            jwt.Key.load(verification_key, _ALGORITHM),
            algorithms=[_ALGORITHM],
            audience=_build_audience(kind, exchange_id),
            options={"verify_exp": False},
        )
        return msgspec.convert(payload, document_type)
    except (jwt.PyJWTError, ValueError, RecursionError) as error:
        raise UnauthenticatedError(
            f"the {kind} is malformed, or was not issued by exchange {exchange_id}"
        ) from error


def _build_audience(kind: DocumentKind, exchange_id: str) -> str:
    return f"topicring:{exchange_id}:{kind}"
