"""The benchmark profiles, and distributions that are hard for a space-filling curve.

overlap    Zero-centred unit vectors: 500 overlapping topics along rotated principal axes.
seams      1,000 topics with half of their coordinates on the first seam of the default grid.
dirichlet  Sparse topic mixtures, as a topic model produces them.
scaled     700 heavy-tailed topics far from the default bounds, with axis scales from 1 to 30.
nested     50,000 small topics around 200 larger subjects.
"""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np

from topicring.bench import workload
from topicring.bench.workload import DIMENSIONS, compute_zipf_weights

MODEL_SEED = 7


class Distribution(NamedTuple):
    generate_vectors: Callable  # Maps (count, seed) to float32 rows.
    metric: str = "l2"
    bounds: tuple[float, float] = (-1.0, 2.0)


def draw_centers(centers, count, rng):
    weights = compute_zipf_weights(len(centers), 0.8)
    return centers.astype(np.float32)[rng.choice(len(centers), count, p=weights)]


def draw_noise(count, rng):
    return rng.standard_normal((count, DIMENSIONS), np.float32)


def generate_overlap(count, seed):
    model, rng = np.random.default_rng(MODEL_SEED), np.random.default_rng(seed)
    rotation = np.linalg.qr(model.standard_normal((DIMENSIONS, DIMENSIONS)))[0]
    transform = np.arange(1, DIMENSIONS + 1)[:, None] ** -0.5 * rotation
    vectors = draw_centers(draw_noise(500, model), count, rng) + 0.6 * draw_noise(count, rng)
    vectors = vectors @ transform.astype(np.float32)
    return vectors / np.linalg.norm(vectors, axis=1, keepdims=True)


def generate_seams(count, seed):
    model, rng = np.random.default_rng(MODEL_SEED), np.random.default_rng(seed)
    centers = model.uniform(0.1, 0.9, (1000, DIMENSIONS))
    centers[model.random(centers.shape) < 0.5] = 0.5
    return draw_centers(centers, count, rng) + 0.03 * draw_noise(count, rng)


def generate_dirichlet(count, seed):
    concentrations = 2 * compute_zipf_weights(DIMENSIONS, 0.5)
    return np.random.default_rng(seed).dirichlet(concentrations, count).astype(np.float32)


def generate_scaled(count, seed):
    model, rng = np.random.default_rng(MODEL_SEED), np.random.default_rng(seed)
    vectors = draw_centers(draw_noise(700, model), count, rng)
    vectors += 0.15 * draw_noise(count, rng) / np.sqrt(rng.chisquare(5, (count, 1)) / 5)
    vectors *= model.permutation(np.geomspace(1, 30, DIMENSIONS))
    vectors += model.uniform(50, 200, DIMENSIONS)
    return vectors


def generate_nested(count, seed):
    model, rng = np.random.default_rng(MODEL_SEED), np.random.default_rng(seed)
    subjects = model.uniform(0.1, 0.9, (200, DIMENSIONS))
    centers = draw_centers(subjects, 50_000, model) + 0.1 * draw_noise(50_000, model)
    return draw_centers(centers, count, rng) + 0.025 * draw_noise(count, rng)


DISTRIBUTIONS = {
    profile: Distribution(
        partial(workload.generate_vectors, profile),
        workload.get_metric(profile),
        workload.get_bounds(profile),
    )
    for profile in workload.PROFILES
} | {
    "overlap": Distribution(generate_overlap, "cosine"),
    "seams": Distribution(generate_seams),
    "dirichlet": Distribution(generate_dirichlet),
    "scaled": Distribution(generate_scaled),
    "nested": Distribution(generate_nested),
}
