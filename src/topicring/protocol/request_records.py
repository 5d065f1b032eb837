"""The parts of a deduplication record that commands and handoff steps carry or compute."""

from itertools import pairwise

import msgspec
import numpy as np
from xxhash import xxh3_64_intdigest

from topicring.model.batch import DescriptorBatch
from topicring.model.request_id import REQUEST_ID_BYTES

SCOPE_OFFSET = REQUEST_ID_BYTES + 1  # In a request key.
TimeSpan = tuple[int, int]  # The first and the last issue time, in Unix milliseconds.
DIGEST_BYTES = 7


def compute_digests(rows: DescriptorBatch) -> bytes:
    """Return the concatenated digests of the payloads. A key already determines its vector."""
    payloads = rows.payloads
    if len(rows) == 1:
        return compute_digest(payloads)
    spans = pairwise(rows.offsets.tolist())
    hashes = np.array([xxh3_64_intdigest(payloads[start:stop]) for start, stop in spans], "<u8")
    return hashes.view(np.uint8).reshape(-1, 8)[:, :DIGEST_BYTES].tobytes()


def compute_digest(content: bytes) -> bytes:
    return xxh3_64_intdigest(content).to_bytes(8, "little")[:DIGEST_BYTES]


def compute_deletion_digest(publisher: str | None) -> bytes:
    return compute_digest(msgspec.msgpack.encode(publisher))
