"""The claims of a token, without verification: the peer does that for each write."""

import base64

import msgspec


class UnverifiedClaims(msgspec.Struct, frozen=True):
    publisher: str = msgspec.field(name="sub")
    is_administrator: bool = msgspec.field(name="admin", default=False)
    quota: int = 0
    write_rate: int = msgspec.field(name="rate", default=0)
    expires_at: int = msgspec.field(name="exp", default=0)  # Unix seconds.
    audience: str = msgspec.field(name="aud", default="")  # topicring:EXCHANGE_ID:token


def decode_claims(token: str) -> UnverifiedClaims | None:
    """Return None if `token` is not a JWT with a publisher."""
    try:
        _, claims, _ = token.split(".")
        return msgspec.json.decode(base64.urlsafe_b64decode(claims + "=="), type=UnverifiedClaims)
    except (ValueError, msgspec.DecodeError):
        return None
