"""The parts of error messages that tell a client more than the code does.

Peers build their messages from these, and clients search for them. They are part of the protocol:
other releases send and expect the same texts, so none may change.
"""

import re

# Each `not_found` of a peer starts with one of these. With any other, the response is a gateway's.
UNKNOWN_PATH = "unknown path "
ABSENT_DESCRIPTOR = "no descriptor has id "
NOTHING_DELETED = "nothing was deleted: "

# Another copy of the request may be applied, although these refusals have a permanent code.
INCOMPLETE_BODY = "body is incomplete after "
PLAIN_HTTP = "not accepted over plain HTTP"
EARLIER_ATTEMPT = "an earlier attempt was recorded"

WRONG_ISSUER = "not issued by exchange "  # The exchange's id and a space follow.
UNKNOWN_PARAMETER = "unknown query parameter "  # Its name follows, in single quotes.
# Only from release 0.5.0.
UNKNOWN_TIME_BOUND_PATTERN = re.compile(r"must be a UTC time with|or a number, got \{'time': ")

INVALID_PUBLISHER = "publisher must "
# Matches a refusal for the content of a row. The decoder names a row by its JSON path.
INVALID_ROW_PATTERN = re.compile(rf"row \d+: |descriptors\[\d+\]|{INVALID_PUBLISHER}")


def describe_invalid_row(row_index: int, error: Exception) -> str:
    return f"row {row_index}: {error}"
