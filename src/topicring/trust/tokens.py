"""Publisher and administrator tokens, which any peer verifies without asking another."""

import functools
from collections.abc import Callable
from typing import Annotated

import msgspec

from topicring.model.errors import UnauthenticatedError
from topicring.trust import certificates
from topicring.trust.names import is_own_publisher, is_within
from topicring.trust.revocation import (
    PublisherEpoch,
    RevocationList,
    covers_entries,
    group_publisher_entries,
)
from topicring.trust.roots import Root, RootHistory
from topicring.trust.signing import read_signer, sign_document

MAX_TOKEN_LENGTH = 4096
_CACHED_TOKEN_COUNT = 8192  # A leader gets the tokens of all publishers.

MAX_LIMIT = (1 << 63) - 1  # Peers send limits to each other as 64-bit integers.
_Limit = Annotated[int, msgspec.Meta(ge=0, le=MAX_LIMIT)]


class Claims(msgspec.Struct, frozen=True, omit_defaults=True):
    publisher: str = msgspec.field(name="sub")
    token_id: str = msgspec.field(name="jti")
    expires_at: int = msgspec.field(name="exp")  # Unix seconds.
    is_administrator: bool = msgspec.field(name="admin", default=False)
    institution: str = msgspec.field(name="iss", default="")  # "" if the administrator issued it.
    # Limits on all of the publisher's registrations. 0 means none.
    quota: _Limit = 0  # Descriptors.
    write_rate: _Limit = msgspec.field(name="rate", default=0)  # Descriptors per second.
    epoch: PublisherEpoch = ("", ())  # As its issuer knew it.


def decode_token(token: str, roots: RootHistory, *, accepts_retired: bool = False) -> Claims:
    """Check the signature, and that its signer may issue the claims. Raises if not."""
    claims, signer = roots.verify_document(token, Claims, "token", 0 if accepts_retired else -1)
    if signer and not (
        claims.institution == signer
        and is_own_publisher(claims.publisher, signer)
        and is_within(claims.token_id, signer)
        and not claims.is_administrator
    ):
        raise UnauthenticatedError(
            f"institution {signer} cannot issue this token for {claims.publisher!r}: only ordinary "
            f"tokens for {signer} and NAME@{signer}"
        )
    return claims


class TokenVerifier:
    def __init__(self, roots: RootHistory) -> None:
        self.revocations = RevocationList()
        self.has_closing_list = False  # As in `roots.is_closing_list`.
        # By institution. `on_newer_limits` gets the certificate of a token that is ahead of it.
        self.institution_limits: dict[str, certificates.InstitutionLimits] = {}
        self.on_newer_limits: Callable[[bytes], object] = lambda _: None
        self.set_roots(roots)

    @property
    def revocations(self) -> RevocationList:
        return self._revocations

    @revocations.setter
    def revocations(self, revocations: RevocationList) -> None:
        self._revocations, self._entry_ids = revocations, group_publisher_entries(revocations)

    def set_roots(self, roots: RootHistory) -> None:
        self.roots = roots
        # Only the signature check is cached. A failure raises, so forgeries evict nothing.
        self._decode_token = functools.lru_cache(_CACHED_TOKEN_COUNT)(self._decode_new_token)

    def get_limits(self, institution: str) -> certificates.InstitutionLimits:
        return self.institution_limits.get(institution, certificates.NO_LIMITS)

    def _decode_new_token(self, token: str) -> Claims:
        claims = decode_token(token, self.roots)
        signer = read_signer(token) if claims.institution else None
        if signer and certificates.read_limits(signer) > self.get_limits(claims.institution):
            self.on_newer_limits(certificates.encode_chain(signer).encode())
        return claims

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
        entry_ids = self._entry_ids.get((claims.publisher, claims.institution))
        if entry_ids and not covers_entries(claims.epoch, entry_ids):
            raise UnauthenticatedError(
                f"token {claims.token_id} is revoked, with all earlier tokens of publisher "
                f"{claims.publisher!r}. If it is new, its issuer did not know that revocation: "
                "upgrade topicring there if it is 0.4.0, run `topicring revoke --via ADDRESS`, "
                "and issue another"
            )
        if claims.institution in self.revocations.institutions:
            raise UnauthenticatedError(
                f"institution {claims.institution}, which issued the token, is revoked"
            )
        if wall_time >= claims.expires_at:
            raise UnauthenticatedError(
                f"token {claims.token_id} of publisher {claims.publisher!r} expired "
                f"{wall_time - claims.expires_at:.0f} seconds ago"
            )
        return claims


def warm_up_verification() -> None:
    """Verify a token of a temporary key: the first verification initialises two libraries."""
    key = certificates.generate_key()
    signing_key = certificates.encode_private_key(key)
    token = sign_document(Claims("publisher", "id", 1), "token", "warm-up", signing_key)
    root = Root("", certificates.encode_public_key(key.public_key()))
    decode_token(token, RootHistory.load("warm-up", root, ()))
