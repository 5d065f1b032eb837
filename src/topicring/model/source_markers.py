"""The keys under which deletions by source are recorded. No descriptor has such a key.

A publisher's markers share a prefix, and so nearly always a range.
"""

import hashlib
import itertools
from collections.abc import Iterable

import msgspec

from topicring.curve.interval import CURVE_BYTES, DIGEST_BYTES

# The marker of this source stands for every source of its publisher.
ALL_SOURCES = "urn:topicring:all-sources"


class _Origin(msgspec.Struct, gc=False):
    publisher: str
    source: str


_ORIGIN_DECODER = msgspec.json.Decoder(_Origin)


def compute_marker_prefix(publisher: str) -> bytes:
    return hashlib.shake_128(publisher.encode()).digest(CURVE_BYTES)


def compute_marker_key(publisher: str, source: str) -> bytes:
    digest = hashlib.shake_128(f"{publisher} {source}".encode()).digest(DIGEST_BYTES)
    return compute_marker_prefix(publisher) + digest


def decode_origin(payload: bytes) -> tuple[str, str]:
    """Return the publisher and the source."""
    origin = _ORIGIN_DECODER.decode(payload)
    return origin.publisher, origin.source


def decode_sources(payloads: bytes, offsets: Iterable[int]) -> list[bytes]:
    """Return the UTF-8 source of each payload. Raises `ValueError` unless each is valid JSON."""
    decode, spans = _ORIGIN_DECODER.decode, itertools.pairwise(offsets)
    return [decode(payloads[start:stop]).source.encode() for start, stop in spans]
