"""Every refusal, with the stable code that crosses the peer protocol and the HTTP API."""

import enum
from typing import ClassVar


class ErrorReason(enum.StrEnum):
    """Tells apart the refusals with one code that a client must treat differently."""

    UNKNOWN_PATH = "unknown_path"
    ABSENT_DESCRIPTOR = "absent_descriptor"
    # The same, for the repeat of a deletion by source whose earlier attempt may have deleted some.
    ABSENT_AFTER_EARLIER_ATTEMPT = "absent_after_earlier_attempt"
    INCOMPLETE_BODY = "incomplete_body"
    PLAIN_HTTP = "plain_http"
    INVALID_ITEM = "invalid_item"
    INVALID_PUBLISHER = "invalid_publisher"
    WRITE_RATE = "write_rate"
    ENCODER_LOADING = "encoder_loading"


class TopicringError(Exception):
    """The root of all topicring exceptions."""

    code: ClassVar[str] = "internal"
    http_status: ClassVar[int] = 500
    reason: str | None = None  # An `ErrorReason`, or a newer peer's.

    def __init__(self, *args: object, reason: str | None = None) -> None:
        super().__init__(*args)
        self.reason = reason


class InvalidRequestError(TopicringError):
    """The input breaks a data rule. Nothing was written."""

    code = "invalid_request"
    http_status = 400


class RequestExpiredError(TopicringError):
    """The idempotency key is older than the deduplication records. Nothing was written."""

    code = "request_expired"
    http_status = 400


class ClockSkewError(TopicringError):
    """The idempotency key is far ahead of the voters' median wall clock. Nothing was written."""

    code = "clock_skew"
    http_status = 400


class UnauthenticatedError(TopicringError):
    """The token is absent, expired, revoked or forged. Nothing was written."""

    code = "unauthenticated"
    http_status = 401


class ForbiddenError(TopicringError):
    """The token does not permit this operation. Nothing was written."""

    code = "forbidden"
    http_status = 403


class QuotaExceededError(TopicringError):
    """The publisher would have more descriptors than its token allows. Nothing was written."""

    code = "quota_exceeded"
    http_status = 403


class NotFoundError(TopicringError):
    """No descriptor has this id."""

    code = "not_found"
    http_status = 404


class TooLargeError(TopicringError):
    """The input is past a stated limit. Nothing was written."""

    code = "too_large"
    http_status = 413


class OverloadedError(TopicringError):
    """A peer has no capacity for the request now. Nothing was written."""

    code = "overloaded"
    http_status = 429


class UnavailableError(TopicringError):
    """The replicas that the request needs are unreachable. Nothing was written."""

    code = "unavailable"
    http_status = 503


class OutcomeUnknownError(TopicringError):
    """The write may or may not take effect. Retry it with the same idempotency key."""

    code = "outcome_unknown"
    http_status = 504


class InsufficientStorageError(TopicringError):
    """The range's disks are nearly full. Nothing was written; deletions and reads still work."""

    code = "insufficient_storage"
    http_status = 507


_ERROR_TYPES = {error_type.code: error_type for error_type in TopicringError.__subclasses__()}
ERROR_CODES = (TopicringError.code, *_ERROR_TYPES)


def build_error(code: str, message: str, reason: str | None = None) -> TopicringError:
    """Return the exception for a received `code`; the root type if the code is unknown."""
    return _ERROR_TYPES.get(code, TopicringError)(message, reason=reason)
