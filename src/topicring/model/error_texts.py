"""The parts of error messages that release 0.5.0 uses instead of an `ErrorReason`.

Its clients search for them, so peers build their messages from them, and none may change. Its peers
send no reason, so `infer_reason` derives one.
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

# The first that matches the start of a message applies.
_PATTERNS = {
    ErrorReason.ABSENT_AFTER_EARLIER_ATTEMPT: f"{NOTHING_DELETED}.*{EARLIER_ATTEMPT}",
    ErrorReason.ABSENT_DESCRIPTOR: f"{ABSENT_DESCRIPTOR}|{NOTHING_DELETED}except ",
    ErrorReason.UNKNOWN_PATH: UNKNOWN_PATH,
    ErrorReason.INCOMPLETE_BODY: INCOMPLETE_BODY,
    ErrorReason.PLAIN_HTTP: f"a token is {PLAIN_HTTP}",
    ErrorReason.INVALID_ITEM: r"row \d+: |descriptors\[\d+\]",
    ErrorReason.INVALID_PUBLISHER: INVALID_PUBLISHER,
    ErrorReason.WRITE_RATE: f"publisher .+ {WRITE_RATE}",
}


def infer_reason(message: str) -> ErrorReason | None:
    return next((reason for reason, text in _PATTERNS.items() if re.match(text, message)), None)


def build_row_error(row_index: int, error: Exception) -> InvalidRequestError:
    return InvalidRequestError(f"row {row_index}: {error}", reason=ErrorReason.INVALID_ITEM)
