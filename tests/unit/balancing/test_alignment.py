"""Fitted rings in the ring model. All durations are model seconds."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.support.balancing.model_workload import ModelWorkload, sample_vectors
from tests.support.balancing.ring_model import RingModel
from topicring.balancing.balancer import MAX_ALIGNMENT_BACKOFF
from topicring.balancing.counts import MAX_RANGE_COUNT, compute_range_count
from topicring.cluster.manifest import build_manifest

PEER_COUNT, RANGE_COUNT, ROW_COUNT = 110, 20, 1_500_000
HANDOFF_NAMES = ("Shift", "Align", "Split", "Merge")


@pytest.fixture(scope="module")
def manifest():
    """Fitted to the model's own rows, so that every tile is small enough to be a range."""
    vectors, _ = sample_vectors("topics", 20_000, np.random.default_rng(0))
    return build_manifest({"sample": vectors}, PEER_COUNT)


def build_model(manifest, peer_count=PEER_COUNT, profile="topics"):
    model = RingModel(ModelWorkload(profile, manifest=manifest), manifest=manifest)
    model.add_peers(peer_count - 5)
    model.run_until_stable()
    model.action_counts.clear()
    return model


def load_rows(model, is_sorted=False):
    model.run_for(model.workload.start_load(model.now, ROW_COUNT, 100_000, is_sorted))
    assert model.run_until_stable() < 200


def count_misaligned(model):
    goals = model.manifest.get_tiles().compute_boundaries(len(model.ranges))
    return sum(group.interval.start not in goals for group in model.ranges)


def count_handoffs(model):
    return sum(model.action_counts[name] for name in HANDOFF_NAMES)


def test_empty_ring_splits_at_the_tiles_and_a_load_moves_no_row(manifest):
    model = build_model(manifest)
    assert (len(model.ranges), count_misaligned(model)) == (RANGE_COUNT, 0)
    load_rows(model)
    assert not count_handoffs(model)


@pytest.mark.parametrize("initial_peer_count", [35, PEER_COUNT])
def test_ring_aligns_after_a_sorted_load_and_growth(manifest, initial_peer_count):
    model = build_model(manifest, initial_peer_count)
    load_rows(model, is_sorted=True)
    model.add_peers(PEER_COUNT - initial_peer_count)
    # A range whose last alignments found no room may be quiet for the whole backoff.
    assert model.run_until_stable(MAX_ALIGNMENT_BACKOFF, timeout=900) < 400
    assert (len(model.ranges), count_misaligned(model)) == (RANGE_COUNT, 0)
    assert model.compute_imbalance() <= 1.25


@pytest.mark.parametrize("profile", ["blob", "uniform"])
def test_other_data_than_the_sample_is_balanced_and_then_stays(manifest, profile):
    model = build_model(manifest, profile=profile)
    load_rows(model)
    assert model.compute_imbalance() <= 1.25
    assert model.copied_row_count < 4 * model.count_stored_rows()
    model.action_counts.clear()
    model.run_for(200)
    assert not count_handoffs(model)


def test_alignment_does_not_undo_the_balancing_of_a_growing_topic(manifest):
    model = build_model(manifest)
    load_rows(model)
    model.workload.start_surge(model.now, duration=600, writes_per_second=90)
    model.run_for(600)
    assert model.compute_imbalance() <= 1.25
    assert model.action_counts["Shift"]
    assert model.action_counts["Align"] <= model.action_counts["Shift"] / 10


@pytest.mark.parametrize("group_size", ["auto", 10])
def test_range_count_rises_gradually_and_rests_at_aligned_counts(manifest, group_size):
    fit = replace(manifest.fit, tile_paths=tuple(range(128, 256)))
    fitted = replace(manifest, fit=fit, group_size=group_size)
    counts = [compute_range_count(fitted, peer_count) for peer_count in range(15_000)]
    assert set(np.diff(counts)) <= {0, 1, 2, 3}
    peers_per_range = 20 if group_size == "auto" else group_size
    for range_count in (64, 128, 256, 512):
        peer_count = range_count * peers_per_range
        expected = min(range_count, MAX_RANGE_COUNT) if group_size == "auto" else range_count
        assert counts[int(0.97 * peer_count)] == counts[int(1.03 * peer_count)] == expected
