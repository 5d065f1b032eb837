"""Publisher and administrator tokens, which any peer verifies without asking another."""

import functools

import msgspec

from topicring.model.errors import UnauthenticatedError
from topicring.trust.certificates import encode_private_key, encode_public_key, generate_key
from topicring.trust.revocation import RevocationList
from topicring.trust.signing import sign_document, verify_document

MAX_TOKEN_LENGTH = 2048
_CACHED_TOKEN_COUNT = 1024


class Claims(msgspec.Struct, frozen=True):
    publisher: str = msgspec.field(name="sub")
    token_id: str = msgspec.field(name="jti")
    expires_at: int = msgspec.field(name="exp")  # Unix seconds.
    is_administrator: bool = msgspec.field(name="admin", default=False)


class TokenVerifier:
    def __init__(self, exchange_id: str, verification_key: str) -> None:
        self.revocations = RevocationList()

        # Only the signature check is cached. A failure raises, so forgeries evict nothing.
        @functools.lru_cache(_CACHED_TOKEN_COUNT)
        def decode_token(token: str) -> Claims:
            return verify_document(token, Claims, "token", exchange_id, verification_key)

        self._decode_token = decode_token

    def verify_token(self, token: str, wall_time: float) -> Claims:
        """Return the claims of `token`. Raises `UnauthenticatedError` unless it is valid now."""
        if len(token) > MAX_TOKEN_LENGTH:
            raise UnauthenticatedError(
                f"a token has at most {MAX_TOKEN_LENGTH} characters, got {len(token)}"
            )
        claims = self._decode_token(token)
        if claims.token_id in self.revocations.token_ids:
            raise UnauthenticatedError(
                f"token {claims.token_id} of publisher {claims.publisher!r} is revoked"
            )
        if wall_time >= claims.expires_at:
            raise UnauthenticatedError(
                f"token {claims.token_id} of publisher {claims.publisher!r} expired "
                f"{wall_time - claims.expires_at:.0f} seconds ago"
            )
        return claims


def warm_up_verification() -> None:
    """Verify a token of a temporary key: the first verification initialises two libraries."""
    key = generate_key()
    token = sign_document(Claims("publisher", "id", 1), "token", "warm-up", encode_private_key(key))
    TokenVerifier("warm-up", encode_public_key(key)).verify_token(token, wall_time=0)
