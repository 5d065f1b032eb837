"""Random trees of planes."""

import numpy as np

from topicring.curve.paths import MAX_DEPTH, ROOT_PATH
from topicring.curve.planes import build_plane_type


def generate_planes(rng, vectors):
    """Return planes through `vectors`: oblique, axis-aligned, and nearly parallel to each other."""
    dimensions = vectors.shape[1]
    leaves = [ROOT_PATH << depth | int(rng.integers(1 << depth)) for depth in (1, 3, 3, 4, 5, 6)]
    paths = {leaf >> shift for leaf in leaves for shift in range(1, leaf.bit_length())}
    common_normal = rng.normal(size=dimensions)

    def generate_plane():
        noise = rng.normal(size=dimensions)
        normal = rng.choice([noise, noise == noise.max(), common_normal + 1e-7 * noise])
        normal = np.float32(rng.choice([-1, 1]) * normal / np.linalg.norm(normal))
        return np.float32(normal.astype(float) @ rng.choice(vectors)), normal

    planes = {path: generate_plane() for path in sorted(paths)}
    while (path := find_leaf(planes, vectors[0])).bit_length() <= MAX_DEPTH:
        planes[path] = generate_plane()
    return np.array(
        [(path, *planes[path]) for path in sorted(planes)], build_plane_type(dimensions)
    )


def find_leaf(planes, vector):
    """Follow the documented rule in plain Python. `planes` maps a path to (offset, normal)."""
    path = ROOT_PATH
    while path in planes:
        (offset, normal), height = planes[path], 0.0
        for factor, coordinate in zip(normal.tolist(), vector.tolist(), strict=True):
            height += factor * coordinate
        path = 2 * path + (height >= float(offset))
    return path
