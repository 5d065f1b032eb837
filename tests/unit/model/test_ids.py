"""The published id test vectors, against the product and an implementation of the manual."""

import hashlib
import json
import math
import struct
from pathlib import Path

import pytest
from hilbertcurve.hilbertcurve import HilbertCurve

from topicring.model.batch import build_batch
from topicring.model.manifest import Manifest

MANUAL = (Path(__file__).parents[3] / "docs" / "descriptors.md").read_text(encoding="utf-8")
CASES = json.loads(MANUAL.split("```json")[1].split("```")[0])


def round_to_float32(value):
    return struct.unpack("<f", struct.pack("<f", value))[0] + 0.0


def compute_id(metric, bounds, publisher, source, vector, **_):
    vector = [round_to_float32(value) for value in vector]
    norm = math.hypot(*vector)
    if metric == "cosine" and abs(norm - 1) > 1e-6:
        vector = [round_to_float32(value / norm) for value in vector]
    (low, high), bits = bounds, min(256 // len(vector), 32)
    cells = [math.floor((value - low) / (high - low) * 2**bits) for value in vector]
    cells = [min(max(cell, 0), 2**bits - 1) for cell in cells]
    index = HilbertCurve(bits, len(vector)).distance_from_point(cells)
    fields = (publisher.encode(), source.encode(), struct.pack(f"<{len(vector)}f", *vector))
    message = b"".join(struct.pack("<I", len(field)) + field for field in fields)
    digest = hashlib.blake2b(message, digest_size=16).hexdigest()
    return f"{index << (256 - bits * len(vector)):064x}{digest}"


@pytest.mark.parametrize("case", CASES, ids=lambda case: f"{case['metric']}-{len(case['vector'])}")
def test_published_id_matches_both_implementations(case):
    manifest = Manifest(
        exchange_id="test",
        dimensions=len(case["vector"]),
        metric=case["metric"],
        bounds=tuple(case["bounds"]),
    )
    batch = build_batch(manifest, case["publisher"], [case["vector"]], [case["source"]])
    assert batch.get_key(0).hex() == compute_id(**case) == case["id"]
