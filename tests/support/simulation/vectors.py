"""Skewed test vectors: a few topics, many exact ties, and some points outside the bounds."""

from topicring.model.vectors import canonicalize_vector

_TOPIC_WEIGHTS = (16, 4, 2, 1, 1)


class VectorSource:
    def __init__(self, manifest, rng, uniform_fraction):
        self._uniform_fraction = uniform_fraction
        self._manifest = manifest
        self._rng = rng
        self._axes = range(manifest.dimensions)
        self._topics = [self._draw_center() for _ in _TOPIC_WEIGHTS]

    def move_hot_topic(self):
        self._topics[0] = self._draw_center()

    def draw_vector(self):
        rng = self._rng
        [center] = rng.choices(self._topics, _TOPIC_WEIGHTS)
        [kind] = rng.choices(("topic", "identical", "lattice", "outlier"), (70, 10, 17, 3))
        if self._uniform_fraction and rng.random() < self._uniform_fraction:
            values = [rng.uniform(*self._manifest.bounds) for _ in self._axes]
        elif kind == "topic":
            values = [rng.gauss(coordinate, 0.05) for coordinate in center]
        elif kind == "identical":
            values = center
        elif kind == "lattice":  # Equal distances, on the bounds and on the curve's central seam.
            values = [rng.choice((-1.0, 0.5, 2.0)) for _ in self._axes]
        else:
            values = [rng.gauss(0.0, 100.0) for _ in self._axes]
        return canonicalize_vector(values, self._manifest.dimensions, self._manifest.metric)

    def _draw_center(self):
        return [self._rng.uniform(-0.5, 1.5) for _ in self._axes]
