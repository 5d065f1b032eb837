"""Request ids: UUIDv7 values (RFC 9562), whose first 48 bits are the issue time.

Between peers, the *scope* of the id's token follows its 16 bytes, so that equal ids of two
publishers are two requests. A log from protocol version 4 has ids without a scope.
"""

import hashlib
import random
import re

from topicring.curve.interval import CURVE_BYTES, KEY_BYTES
from topicring.model.errors import InvalidRequestError

REQUEST_ID_BYTES = 16
ISSUE_TIME_BYTES = 6
ADMINISTRATOR_SCOPE = b"*"  # No publisher has this name.

UUID7_PATTERN = re.compile("X{8}-?X{4}-?7X{3}-?[89abAB]X{3}-?X{12}".replace("X", "[0-9a-fA-F]"))
_JAVASCRIPT_EXPRESSION = (
    "Date.now().toString(16).padStart(12, '0') + '7' + crypto.randomUUID().slice(15)"
)


def generate_request_id(wall_time: float, rng: random.Random) -> bytes:
    milliseconds = min(max(int(wall_time * 1000), 0), (1 << 48) - 1)
    version_field = 0x7 << 12 | rng.getrandbits(12)
    variant_field = 0b10 << 62 | rng.getrandbits(62)
    return (milliseconds << 80 | version_field << 64 | variant_field).to_bytes(REQUEST_ID_BYTES)


def parse_request_id(text: str) -> bytes:
    if not UUID7_PATTERN.fullmatch(text):
        raise InvalidRequestError(
            f"Idempotency-Key must be a UUIDv7, got {text[:80]!r}. Peers use its timestamp to "
            "refuse a retry that is older than their deduplication records, and a UUIDv4, as from "
            f"crypto.randomUUID(), has none. In JavaScript: {_JAVASCRIPT_EXPRESSION}"
        )
    return bytes.fromhex(text.replace("-", ""))


def add_request_scope(request_id: bytes, publisher: str | None) -> bytes:
    """`publisher` is None for an administrator."""
    return request_id + (ADMINISTRATOR_SCOPE if publisher is None else publisher.encode())


def format_request_id(request_id: bytes) -> str:
    digits = request_id.hex()
    return f"{digits[:8]}-{digits[8:12]}-{digits[12:16]}-{digits[16:20]}-{digits[20:]}"


def compute_guard_key(request_id: bytes, kept_key: bytes | None) -> bytes:
    """Return the key under which a deletion by source records its listing. No descriptor has it.

    It is beside `kept_key`, whose range the request needs anyway.
    """
    prefix = (kept_key or b"")[:CURVE_BYTES]
    return prefix + hashlib.shake_128(request_id[:REQUEST_ID_BYTES]).digest(KEY_BYTES - len(prefix))


def get_issue_time_ms(request_id: bytes) -> int:
    return int.from_bytes(request_id[:ISSUE_TIME_BYTES])


def get_issue_time(request_id: bytes) -> float:
    """Return the issue time in Unix seconds, by the issuer's wall clock."""
    return get_issue_time_ms(request_id) / 1000
