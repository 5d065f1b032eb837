"""What the load generator sent and received, as far as the checker needs it.

Times are on the monotonic clock, which all processes of one host share.
"""

import math
import re

import msgspec

from topicring.bench.catalogs import Catalog
from topicring.bench.rows import derive_metadata
from topicring.bench.settings import Settings
from topicring.bench.workload import Vectors, generate_stream_vector
from topicring.model.api import RegisterRequest

_WRITE_SOURCE = re.compile(r"https://benchmark\.example/streams/([0-9a-f]{12})/([0-9]{9})")


class Write(msgspec.Struct, gc=False):
    """One descriptor, registered and later deleted. An event that did not happen is at infinity."""

    source: str
    idempotency_key: str  # Of the registration.
    registration_sent_at: float
    id: str | None = None
    registered_at: float = math.inf
    deletion_sent_at: float = math.inf
    deleted_at: float = math.inf


class Answer(msgspec.Struct, gc=False):
    """A response that claims to be complete."""

    vector: list[float]
    sent_at: float
    answered_at: float
    body: bytes


class History(msgspec.Struct):
    writes: list[Write] = msgspec.field(default_factory=list)
    answers: list[Answer] = msgspec.field(default_factory=list)
    catalogs: list[Catalog] = msgspec.field(default_factory=list)


def format_write_source(stream_id: int, index: int) -> str:
    """The source determines the vector, so any benchmark instance can check any other's hits."""
    return f"https://benchmark.example/streams/{stream_id:012x}/{index:09d}"


def is_write_source(source: str) -> bool:
    return _WRITE_SOURCE.fullmatch(source) is not None


def derive_write_vector(profile: str, source: str) -> Vectors:
    _, stream_id, index = source.rsplit("/", 2)
    return generate_stream_vector(profile, int(stream_id, 16), int(index))


def encode_registration(settings: Settings, source: str) -> bytes:
    vector = derive_write_vector(settings.profile, source)
    metadata = derive_metadata(source, settings.row_size)
    return msgspec.json.encode(RegisterRequest(vector.tolist(), source, metadata))
