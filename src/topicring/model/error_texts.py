"""The parts of error messages that clients search for, so none may change.

Two kinds of refusal can come without an `ErrorReason`, which `infer_reason` then derives.
"""

import re

from topicring.model.errors import ErrorReason, InvalidRequestError

UNKNOWN_PATH = "unknown path "
ABSENT_DESCRIPTOR = "no descriptor has id "
NOTHING_DELETED = "nothing was deleted: "
INCOMPLETE_BODY = "body is incomplete after "
PLAIN_HTTP = "not accepted over plain HTTP"
EARLIER_ATTEMPT = "an earlier attempt was recorded"
INVALID_PUBLISHER = "publisher must "
UNKNOWN_PARAMETER = "unknown query parameter "  # Its name follows, in single quotes.
# No release sends a reason with it, since the error of a quota owner crosses a link without one.
WRITE_RATE = "has exceeded its token's write rate"

WRONG_ISSUER = "not issued by exchange "  # The exchange's id and a space follow.

# Each matches the start of a message.
_PATTERNS = {
    # The registration of a batch names an invalid row's field without a reason.
    ErrorReason.INVALID_ITEM: r"row \d+: |descriptors\[\d+\]",
    ErrorReason.WRITE_RATE: f"publisher .+ {WRITE_RATE}",
}


def infer_reason(message: str) -> ErrorReason | None:
    return next((reason for reason, text in _PATTERNS.items() if re.match(text, message)), None)


def build_row_error(row_index: int, error: Exception) -> InvalidRequestError:
    return InvalidRequestError(f"row {row_index}: {error}", reason=ErrorReason.INVALID_ITEM)
