"""Benchmark data: clustered 16-dimension topic vectors.

Profiles:
    topics     2,000 Gaussian topics with Zipf-distributed sizes; 100 of them share one orthant and
               hold 40% of the descriptors.
    blob       The same, with the hot 40% in a single Gaussian.
    uniform    No clusters: the worst case for an exact index.
    sphere     Separate topics of unit vectors, with most coordinates near zero.
    embedding  Unit vectors from a mixture of overlapping Gaussians, which
               benchmarks/fit_embedding_profile.py fitted to sentence embeddings of real text.

The topic model is fixed; `seed` selects the sample.
"""

import functools
from collections.abc import Iterator
from dataclasses import dataclass
from importlib import resources
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from topicring.model.manifest import Metric

DIMENSIONS = 16
PROFILES = ("topics", "blob", "uniform", "sphere", "embedding")
HOT_FRACTION = 0.4
COLD_TOPIC_COUNT = 1900
MODEL_SEED = 20270108
PART_ROW_COUNT = 1 << 24
_BLOCK_ROW_COUNT = 4096
_STREAM_BLOCK_ROWS = 256

Vectors = NDArray[np.float32]


@dataclass(frozen=True)
class TopicModel:
    centers: Vectors
    # Each topic's deviation on each axis. For `embedding`, Cholesky factors, with the topic last.
    scales: Vectors
    weights: NDArray[np.float64]


class Part(NamedTuple):
    """Loaded rows with a seed of their own, so that several machines can generate them at once."""

    first_row: int
    row_count: int
    seed: int


def list_parts(row_count: int, seed: int) -> list[Part]:
    return [
        Part(first_row, min(PART_ROW_COUNT, row_count - first_row), seed + (index << 40))
        for index, first_row in enumerate(range(0, row_count, PART_ROW_COUNT))
    ]


def get_metric(profile: str) -> Metric:
    return "cosine" if profile in ("sphere", "embedding") else "l2"


def get_bounds(profile: str) -> tuple[float, float]:
    return (-1.0, 2.0) if get_metric(profile) == "cosine" else (0.0, 1.0)


def compute_zipf_weights(count: int, exponent: float) -> NDArray[np.float64]:
    weights = np.arange(1, count + 1, dtype=np.float64) ** -exponent
    weights /= weights.sum()
    return weights


@functools.cache
def build_topic_model(profile: str) -> TopicModel:
    if profile == "embedding":
        return _read_embedding_model()
    rng = np.random.default_rng(MODEL_SEED)
    hot_count = 1 if profile == "blob" else 100
    hot_centers = rng.uniform(0.1, 0.4, (hot_count, DIMENSIONS))
    centers = np.vstack([hot_centers, rng.uniform(0.1, 0.9, (COLD_TOPIC_COUNT, DIMENSIONS))])
    scales = rng.uniform(0.015, 0.04, (len(centers), 1)) * rng.lognormal(0.0, 0.3, centers.shape)
    if profile == "sphere":
        centers = rng.standard_t(2, centers.shape) * np.arange(1, DIMENSIONS + 1) ** -0.5
        centers /= np.linalg.norm(centers, axis=1, keepdims=True)
    hot_weights = HOT_FRACTION * compute_zipf_weights(hot_count, 0.8)
    cold_weights = (1 - HOT_FRACTION) * compute_zipf_weights(COLD_TOPIC_COUNT, 0.8)
    weights = np.concatenate([hot_weights, cold_weights])
    return TopicModel(centers.astype(np.float32), scales.astype(np.float32), weights)


def generate_vector_chunks(
    profile: str, count: int, seed: int, chunk_size: int = 1 << 16
) -> Iterator[Vectors]:
    """Yield the rows of `generate_vectors` in order, keeping only 2 bytes for each other row."""
    rng = np.random.default_rng(seed)
    sizes = [min(chunk_size, count - start) for start in range(0, count, chunk_size)]
    if profile == "uniform":
        for size in sizes:
            yield rng.random((size, DIMENSIONS), dtype=np.float32)
        return
    model = build_topic_model(profile)
    # All topics are drawn before any coordinate, so the rows do not depend on chunk_size.
    for topics in [_draw_topics(model, size, rng) for size in sizes]:
        yield _sample_topics(profile, model, topics, rng)


def generate_part_chunks(profile: str, parts: list[Part]) -> Iterator[Vectors]:
    for _, row_count, seed in parts:
        yield from generate_vector_chunks(profile, row_count, seed)


def generate_vectors(profile: str, count: int, seed: int) -> Vectors:
    """Return `count` vectors. As queries, they hit each topic in proportion to its size."""
    chunks = generate_vector_chunks(profile, count, seed, chunk_size=max(count, 1))
    return next(chunks, np.empty((0, DIMENSIONS), np.float32))


def generate_topics(profile: str, count: int, seed: int) -> NDArray[np.uint16]:
    """Return the topic of each row of `generate_vectors`; arbitrary numbers for `uniform`."""
    return _draw_topics(build_topic_model(profile), count, np.random.default_rng(seed))


def generate_topic_vectors(profile: str, topic: int, count: int, seed: int) -> Vectors:
    """Return `count` vectors of one topic. `uniform` has none, and uses those of `topics`."""
    model = build_topic_model(profile)
    topics = np.full(count, topic % len(model.weights), np.uint16)
    return _sample_topics(profile, model, topics, np.random.default_rng(seed))


def generate_stream_vector(profile: str, stream_id: int, index: int) -> Vectors:
    """Return one vector of an endless stream, which any process can compute from its id."""
    block, row = divmod(index, _STREAM_BLOCK_ROWS)
    vector: Vectors = _generate_stream_block(profile, stream_id << 32 | block)[row]
    return vector


@functools.lru_cache(maxsize=4096)
def _generate_stream_block(profile: str, seed: int) -> Vectors:
    return generate_vectors(profile, _STREAM_BLOCK_ROWS, seed)


def format_source(index: int) -> str:
    """Return a unique source address of realistic length (about 60 bytes)."""
    return f"https://data.institute-{index % 4000:04d}.example/datasets/{index:012d}"


def _read_embedding_model() -> TopicModel:
    """Each row has a component's size, its mean, and the lower triangle of its Cholesky factor."""
    with resources.files("topicring.bench").joinpath("embedding.npy").open("rb") as file:
        sizes, centers, triangles = np.hsplit(np.load(file).astype(np.float32), [1, 1 + DIMENSIONS])
    factors = np.zeros((DIMENSIONS, DIMENSIONS, len(sizes)), np.float32)
    factors[np.tril_indices(DIMENSIONS)] = triangles.T
    return TopicModel(
        centers, factors, sizes[:, 0].astype(np.float64) / sizes.sum(dtype=np.float64)
    )


def _correlate_noise(noise: Vectors, factors: Vectors, topics: NDArray[np.uint16]) -> None:
    """Multiply each row by its topic's factor, in an order that every machine rounds alike."""
    for start in range(0, len(noise), _BLOCK_ROW_COUNT):
        rows = slice(start, start + _BLOCK_ROW_COUNT)
        columns, indices = noise[rows].T.copy(), topics[rows].astype(np.intp)
        products = np.zeros_like(columns)
        for output_axis, input_axis in zip(*np.tril_indices(DIMENSIONS), strict=True):
            products[output_axis] += (
                factors[output_axis, input_axis].take(indices) * columns[input_axis]
            )
        noise[rows] = products.T


def _draw_topics(model: TopicModel, count: int, rng: np.random.Generator) -> NDArray[np.uint16]:
    return rng.choice(len(model.weights), count, p=model.weights).astype(np.uint16)


def _sample_topics(
    profile: str, model: TopicModel, topics: NDArray[np.uint16], rng: np.random.Generator
) -> Vectors:
    vectors = rng.standard_normal((len(topics), DIMENSIONS), dtype=np.float32)
    if profile == "embedding":
        _correlate_noise(vectors, model.scales, topics)
    else:
        vectors *= model.scales[topics]
    vectors += model.centers[topics]
    if get_metric(profile) == "cosine":
        vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
    return vectors
