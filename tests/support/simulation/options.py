"""Random queries with options, alone and in batches, around the descriptors that changed last."""

import math

from topicring.oracle.distances import compute_squared_distances, convert_to_distances


class OptionSource:
    def __init__(self, exchange, client):
        self._client = client
        self._metric = exchange.manifest.metric
        self._rng = exchange.scheduler.create_rng("options")
        self._version_6_rng = exchange.scheduler.create_rng("version 6 options")
        self._exchange = exchange

    def draw_queries(self, choose_key):
        """Return the (vector, k, options) of one query, or of a batch."""
        queries = []
        for _ in range(self._rng.choice((1, 1, 1, 2, 12))):
            key, k = choose_key(), self._rng.choice((1, 3, 20, 200))
            vector = self._client.history.get_vector(key)
            queries.append((vector, k, self._draw_options(key, vector, choose_key())))
        return queries

    def _draw_options(self, key, vector, other_key):
        rng, options = self._rng, {}
        other_vector = self._client.history.get_vector(other_key)
        distance = convert_to_distances(
            compute_squared_distances(other_vector, vector), self._metric
        )
        if rng.random() < 0.7:
            options["filter"] = self._extend_filter(self._draw_filter(key), key)
        if rng.random() < 0.3:
            options["max_distance"] = rng.choice((float(distance), 0.0, math.inf))
        if rng.random() < 0.4:
            options["distinct"] = "source"
        elif rng.random() < 0.4:
            options["after"] = rng.choice(((0.0, key), (float(distance), other_key)))
        return options

    def _extend_filter(self, conditions, key):
        """Add conditions that a peer of the previous release cannot evaluate."""
        if self._exchange.older_names or self._version_6_rng.random() < 0.5:
            return conditions
        words = {"source": {"words": self._client.origins[key][1][:40]}}
        pointers = {name.replace(".", "/"): value for name, value in conditions.items()}
        return self._version_6_rng.choice(
            [
                conditions | words,
                {"any_of": [pointers, words]},
                pointers | {"metadata/request/0": {"exists": False}},
                {"metadata/request": {"exists": True}, "any_of": [conditions]},
            ]
        )

    def _draw_filter(self, key):
        """Each write gives `request` a random hexadecimal value, and so may change what matches."""
        publisher, source = self._client.origins[key]
        digit = self._rng.choice("0123456789abcdef")
        conditions = [
            ("metadata.request", {self._rng.choice(("lt", "gte")): "8"}),
            ("metadata.request", {"prefix": digit}),
            ("publisher", self._rng.choice((publisher, {"not_in": [publisher]}))),
            ("source", self._rng.choice((source, {"prefix": source[:8]}))),
        ]
        return dict(self._rng.choices(conditions, (4, 2, 2, 1), k=self._rng.choice((1, 1, 2))))
