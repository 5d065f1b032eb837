"""Random cells and trees of planes."""

import numpy as np

from topicring.curve.cells import build_cell_type
from topicring.curve.paths import MAX_DEPTH, ROOT_PATH
from topicring.curve.planes import build_plane_type


def generate_cells(rng, vectors, count):
    """Return cells whose boundaries pass through `vectors`, with duplicates and near-duplicates."""
    cells = np.zeros(count, build_cell_type(vectors.shape[1]))
    is_wide = cells["weights"].dtype == np.int8
    for index, cell in enumerate(cells):
        other, noise = cells[rng.integers(index + 1)], rng.normal(size=vectors.shape[1])
        weights = other["weights"] + noise * rng.choice([0, 1e-6, 1, 1]) * (40 if is_wide else 1)
        weights = np.clip(weights, -128, 127).astype(cells["weights"].dtype)
        vector = rng.choice(vectors)
        cell["offset"] = compute_score(other, vector) - np.float64(weights) @ vector
        cell["weights"] = weights
    return cells


def compute_score(cell, vector):
    """Follow the documented rule in plain Python."""
    score = float(cell["offset"])
    for weight, coordinate in zip(cell["weights"].tolist(), vector.tolist(), strict=True):
        score += weight * coordinate
    return score


def find_cell(cells, vector):
    scores = [compute_score(cell, vector) for cell in cells]
    return scores.index(max(scores))


def generate_planes(rng, vectors, roots=(ROOT_PATH,)):
    """Return planes through `vectors`: oblique, axis-aligned, and nearly parallel to each other."""
    dimensions = vectors.shape[1]
    starts = [(int(rng.choice(roots)) if roots[1:] else roots[0], n) for n in (1, 3, 3, 4, 5, 6)]
    leaves = [(root << depth | int(rng.integers(1 << depth)), depth) for root, depth in starts]
    paths = {leaf >> shift for leaf, depth in leaves for shift in range(1, depth + 1)}
    common_normal = rng.normal(size=dimensions)

    def generate_plane():
        noise = rng.normal(size=dimensions)
        normal = rng.choice([noise, noise == noise.max(), common_normal + 1e-7 * noise])
        normal = np.float32(rng.choice([-1, 1]) * normal / np.linalg.norm(normal))
        return np.float32(normal.astype(float) @ rng.choice(vectors)), normal

    planes = {path: generate_plane() for path in sorted(paths)}
    while (path := find_leaf(planes, vectors[0], roots[0])).bit_length() <= MAX_DEPTH:
        planes[path] = generate_plane()
    return np.array(
        [(path, *planes[path]) for path in sorted(planes)], build_plane_type(dimensions)
    )


def find_leaf(planes, vector, path=ROOT_PATH):
    """Follow the documented rule in plain Python. `planes` maps a path to (offset, normal)."""
    while path in planes:
        (offset, normal), height = planes[path], 0.0
        for factor, coordinate in zip(normal.tolist(), vector.tolist(), strict=True):
            height += factor * coordinate
        path = 2 * path + (height >= float(offset))
    return path
