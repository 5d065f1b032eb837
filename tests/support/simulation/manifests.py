"""The manifest of a scenario."""

import random

from tests.support.simulation.vectors import VectorSource
from topicring.cluster.manifest import build_manifest
from topicring.model.manifest import Manifest

SAMPLE_ROW_COUNT = 2000


def build_scenario_manifest(scenario):
    """A fit depends on BLAS, so a fitted seed may replay differently on another processor."""
    options = {
        "exchange_id": "simulation",
        "dimensions": scenario.dimensions,
        "metric": scenario.metric,
        "group_size": scenario.group_size,
    }
    manifest = Manifest(**options)
    if not scenario.is_fitted:
        return manifest
    vectors = VectorSource(manifest, random.Random(f"{scenario.seed}/sample"), 0.3)
    sample = [vectors.draw_vector() for _ in range(SAMPLE_ROW_COUNT)]
    options |= {"bounds": manifest.bounds, "sample": sample}
    # Twice the peers, so that a range of a small ring has several cells.
    return build_manifest(options, 2 * scenario.peer_count)
