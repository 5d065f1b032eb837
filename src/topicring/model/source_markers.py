"""The keys under which deletions by source are recorded. No descriptor has such a key.

A publisher's markers share a prefix, and so nearly always a range.
"""

import hashlib

import msgspec

from topicring.curve.interval import CURVE_BYTES, DIGEST_BYTES


class _Origin(msgspec.Struct, gc=False):
    publisher: str
    source: str


_ORIGIN_DECODER = msgspec.json.Decoder(_Origin)


def compute_marker_prefix(publisher: str) -> bytes:
    return hashlib.shake_128(publisher.encode()).digest(CURVE_BYTES)


def compute_marker_key(publisher: str, source: str) -> bytes:
    digest = hashlib.shake_128(f"{publisher} {source}".encode()).digest(DIGEST_BYTES)
    return compute_marker_prefix(publisher) + digest


def compute_payload_marker_key(payload: bytes) -> bytes:
    origin = _ORIGIN_DECODER.decode(payload)
    return compute_marker_key(origin.publisher, origin.source)
