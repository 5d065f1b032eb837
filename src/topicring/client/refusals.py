"""What a peer's refusal of one copy of a write proves about the others that a proxy has sent."""

import re

from topicring.client.claims import decode_claims
from topicring.model import error_texts
from topicring.model.api import ErrorDetail
from topicring.model.errors import (
    ClockSkewError,
    ErrorReason,
    InsufficientStorageError,
    OverloadedError,
    QuotaExceededError,
    RequestExpiredError,
    TopicringError,
    UnauthenticatedError,
    UnavailableError,
    build_error,
)

# Peers refuse a key that is over 60 s ahead of their clocks. The rest allows for their offsets.
EXPIRY_MARGIN = 120.0
_SIGNATURE_LENGTH = 86  # ES256 in base64url.

_STATE_DEPENDENT_REFUSALS = (
    ClockSkewError,
    InsufficientStorageError,
    OverloadedError,
    QuotaExceededError,
    RequestExpiredError,
    UnavailableError,
)
# These share their codes with refusals that every copy gets.
_STATE_DEPENDENT_REASONS = (
    ErrorReason.INCOMPLETE_BODY,
    ErrorReason.PLAIN_HTTP,
    ErrorReason.ABSENT_AFTER_EARLIER_ATTEMPT,
)


def decode_error(detail: ErrorDetail) -> TopicringError:
    reason = detail.reason or error_texts.infer_reason(detail.message)
    return build_error(detail.code, detail.message, reason)


def is_state_dependent(error: object) -> bool:
    """Return whether `error` depends on the time or the peer, so another copy may be applied."""
    return isinstance(error, _STATE_DEPENDENT_REFUSALS) or (
        isinstance(error, TopicringError) and error.reason in _STATE_DEPENDENT_REASONS
    )


def may_have_accepted_token(token: str, error: UnauthenticatedError, wall_time: float) -> bool:
    """Return whether any peer may have accepted the refused `token` since `wall_time`.

    Revocations and new roots carry no time, and reach the peers one by one.
    """
    claims = decode_claims(token)
    if claims is None or len(token.rpartition(".")[2]) < _SIGNATURE_LENGTH:
        return False
    exchange = re.search(rf"{error_texts.WRONG_ISSUER}(\S+) ", str(error))
    if exchange and exchange[1] not in claims.audience:
        return False
    return wall_time - EXPIRY_MARGIN < claims.expires_at
