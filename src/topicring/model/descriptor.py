"""The rules for a descriptor's text fields, and the payload that stores them.

A payload is the JSON object `{"publisher":..,"source":..,"metadata":{..}}`, in exactly this order
and without whitespace. A reply can therefore splice it unparsed, and a filter is a prefix test.
"""

import hashlib
import itertools
import re
import reprlib
import struct
from collections.abc import Iterable, Sequence
from decimal import Context, Decimal

import msgspec

from topicring.curve.interval import DIGEST_BYTES, KEY_BYTES
from topicring.model import error_texts
from topicring.model.errors import ErrorReason, InvalidRequestError

MAX_PUBLISHER_BYTES = 64
MAX_SOURCE_BYTES = 2048
MAX_METADATA_BYTES = 16 << 10
VERSION_5_METADATA_BYTES = 1 << 10  # The limit of release 0.5, whose rows keep their bytes.
MAX_METADATA_DEPTH = 512  # A reader's JSON decoder recurses once for each level.
# Above the largest valid payload, in which JSON escapes double the length of the source.
MAX_PAYLOAD_BYTES = 2 * MAX_SOURCE_BYTES + MAX_METADATA_BYTES + MAX_PUBLISHER_BYTES + 64

EMPTY_METADATA = b"{}"

_PUBLISHER_PATTERN = re.compile(rf"[A-Za-z0-9][A-Za-z0-9._@-]{{0,{MAX_PUBLISHER_BYTES - 1}}}")
_CONTROL_CHARACTER_PATTERN = re.compile(r"[\x00-\x1f\x7f-\x9f]")
# Without the lookbehind, each digit of a long integer would start another scan of it.
_STRING_OR_FLOAT_PATTERN = re.compile(rb'"(?:[^"\\]|\\.)*+"|(\d(?<!\d\d)\d*+[.e][-+.e\d]++)')
_NON_BRACKETS = bytes(set(range(256)) - set(b"[]{}"))
_MAX_NUMBER_EXPANSION = 5  # The encoder writes 1e15 with 18 bytes.
_ID_PATTERN = re.compile(rf"[0-9a-fA-F]{{{2 * KEY_BYTES}}}")
_UINT32 = struct.Struct("<I")


class _Payload(msgspec.Struct, gc=False):
    publisher: msgspec.Raw
    source: msgspec.Raw
    metadata: dict[str, msgspec.Raw]


_PAYLOAD_DECODER = msgspec.json.Decoder(_Payload)


def validate_publisher(name: object) -> None:
    if not isinstance(name, str) or not _PUBLISHER_PATTERN.fullmatch(name):
        raise InvalidRequestError(
            f"{error_texts.INVALID_PUBLISHER}be 1 to {MAX_PUBLISHER_BYTES} ASCII letters, digits "
            f"or '._@-', starting with a letter or digit, got {reprlib.repr(name)}",
            reason=ErrorReason.INVALID_PUBLISHER,
        )


def validate_source(source: object) -> bytes:
    """Check `source` against the data rules and return its UTF-8 encoding."""
    if not isinstance(source, str) or not source:
        raise InvalidRequestError(f"source must be a non-empty string, got {reprlib.repr(source)}")
    try:
        encoded = source.encode()
    except UnicodeEncodeError:
        raise InvalidRequestError(
            f"source must not contain surrogate code points, got {reprlib.repr(source)}"
        ) from None
    if len(encoded) > MAX_SOURCE_BYTES:
        raise InvalidRequestError(
            f"source must be at most {MAX_SOURCE_BYTES} bytes of UTF-8, "
            f"got {len(encoded)} bytes: {reprlib.repr(source)}"
        )
    # `isprintable` is faster than the pattern, and false for every control character.
    if not source.isprintable() and (match := _CONTROL_CHARACTER_PATTERN.search(source)):
        raise InvalidRequestError(
            f"source must not contain control characters, got U+{ord(match[0]):04X} "
            f"at index {match.start()} of {reprlib.repr(source)}"
        )
    return encoded


def encode_metadata(metadata: object, max_bytes: int = MAX_METADATA_BYTES) -> bytes:
    """Return `metadata`, a dict or None, as a compact JSON object."""
    if metadata is None:
        return EMPTY_METADATA
    if not isinstance(metadata, dict):
        raise InvalidRequestError(f"metadata must be a JSON object, got {reprlib.repr(metadata)}")
    try:
        encoded = msgspec.json.encode(metadata)
    except (TypeError, ValueError, RecursionError, msgspec.EncodeError) as error:
        raise InvalidRequestError(
            f"metadata must be encodable as JSON, got {reprlib.repr(metadata)}: {error}"
        ) from None
    if len(encoded) > 2 * MAX_METADATA_DEPTH:
        _check_depth(encoded)
    # Metadata that fits the lower limit with shorter numbers has the bytes that release 0.5 stored.
    for limit in (VERSION_5_METADATA_BYTES, max_bytes):
        if len(encoded) <= limit:
            return encoded
        if _may_shorten(encoded, limit):
            shortened = _STRING_OR_FLOAT_PATTERN.sub(_shorten_float, encoded)
            if len(shortened) <= limit:
                return shortened
    raise InvalidRequestError(
        f"metadata must be at most {max_bytes} bytes of JSON, got {len(encoded)} bytes"
    )


def _check_depth(encoded: bytes) -> None:
    if encoded.count(b"[") + encoded.count(b"{") <= MAX_METADATA_DEPTH:
        return
    brackets = _STRING_OR_FLOAT_PATTERN.sub(b"", encoded).translate(None, _NON_BRACKETS)
    depth = max(itertools.accumulate(1 if byte in b"[{" else -1 for byte in brackets))
    if depth > MAX_METADATA_DEPTH:
        raise InvalidRequestError(
            f"metadata must nest at most {MAX_METADATA_DEPTH} levels deep, got {depth}"
        )


def _may_shorten(encoded: bytes, limit: int) -> bool:
    """A number loses only zeros, a plus sign, its point, and one digit of its exponent."""
    if len(encoded) > _MAX_NUMBER_EXPANSION * limit:
        return False
    saved_bytes = encoded.count(b"0") + encoded.count(b"+") + 2 * encoded.count(b".")
    return len(encoded) - saved_bytes <= limit


def _shorten_float(match: re.Match[bytes]) -> bytes:
    if match[1] is None:
        return match[0]
    _, digits, exponent = Decimal(match[1].decode()).normalize(Context(prec=20)).as_tuple()
    return min(match[1], f"{''.join(map(str, digits))}e{exponent}".encode(), key=len)


def parse_id(text: object, field: str = "id") -> bytes:
    """Return the key that the hexadecimal `text` denotes."""
    if not isinstance(text, str) or not _ID_PATTERN.fullmatch(text):
        raise InvalidRequestError(
            f"{field} must be {2 * KEY_BYTES} hexadecimal digits, got {reprlib.repr(text)}"
        )
    return bytes.fromhex(text)


def compute_digests(
    publishers: Sequence[str], sources: Sequence[bytes], vector_data: bytes
) -> list[bytes]:
    """Return the last bytes of each row's id, which are the same in every exchange.

    They hash the publisher, source and vector, each prefixed with its u32 length in bytes.
    """
    vector_bytes = len(vector_data) // max(len(sources), 1)
    pack_length = _UINT32.pack
    vector_prefix = pack_length(vector_bytes)
    initial_states = {}
    for publisher in set(publishers):
        name = publisher.encode()
        prefix = pack_length(len(name)) + name
        initial_states[publisher] = hashlib.blake2b(prefix, digest_size=DIGEST_BYTES)
    digests = []
    for row, source in enumerate(sources):
        vector = vector_data[row * vector_bytes : (row + 1) * vector_bytes]
        state = initial_states[publishers[row]].copy()
        state.update(b"".join((pack_length(len(source)), source, vector_prefix, vector)))
        digests.append(state.digest())
    return digests


def encode_payload(publisher: str, source: str, metadata: bytes = EMPTY_METADATA) -> bytes:
    """Return the payload of validated fields. `metadata` is a result of `encode_metadata`."""
    return b'{"publisher":"%b","source":%b,"metadata":%b}' % (
        publisher.encode(),
        msgspec.json.encode(str(source)),  # msgspec refuses subclasses such as `numpy.str_`.
        metadata,
    )


def encode_payload_prefix(publisher: str) -> bytes:
    """Return the bytes that start a payload if and only if it is `publisher`'s."""
    return b'{"publisher":%b' % msgspec.json.encode(publisher)


def read_publisher(payloads: bytes, offset: int) -> str:
    """Return the publisher of the payload that starts at `offset`."""
    start = offset + len(b'{"publisher":"')
    return payloads[start : payloads.index(b'"', start)].decode()


def count_metadata_bytes(payloads: bytes, start: int, stop: int) -> int:
    """Return the size of the metadata of the payload `payloads[start:stop]`."""
    member = b',"metadata":'  # Every quote inside the source follows a backslash.
    return stop - len(b"}") - payloads.index(member, start, stop) - len(member)


def get_source_field(payload: bytes) -> bytes:
    """A publisher has no comma, and a quote inside a source is escaped."""
    return payload[payload.index(b",") : payload.index(b',"metadata":')]


def select_fields(
    hits: Iterable[tuple[float, bytes, bytes]], fields: Iterable[str]
) -> list[tuple[float, bytes, bytes]]:
    """Return `hits` with only those top-level metadata keys. A value keeps its stored text."""
    names, selected = set(fields), []
    for distance, key, data in hits:
        payload = _PAYLOAD_DECODER.decode(data)
        payload.metadata = {name: text for name, text in payload.metadata.items() if name in names}
        selected.append((distance, key, msgspec.json.encode(payload)))
    return selected


def encode_source_field(source: str) -> bytes:
    """Return the bytes that start at a payload's first comma if and only if it has `source`."""
    return b',"source":%b' % msgspec.json.encode(source)
