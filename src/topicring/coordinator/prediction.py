"""Predicts which ranges a query needs, to save the second round.

The landmarks of the home range give an estimate of the radius. Recent queries with the same k show
how radii are distributed around their estimates. A prediction only decides which ranges are asked
first; the coverage proof decides the answer. See journal/predicted-radius.md.
"""

import math
from collections import deque
from collections.abc import Iterable

import msgspec
import numpy as np

# Avoiding a second round is worth this many needless calls, plus some for each range that the
# query probably needs.
SECOND_ROUND_COST = 32.0
SECOND_ROUND_COST_PER_RANGE = 2.0
# A speculative request searches this many spreads above the median, the 99.3rd percentile.
# Without a limit, each range that is not needed would still find and send k hits.
SPECULATIVE_SPREAD_COUNT = 5.0
MIN_SPREAD = 0.03
# A few queries far from all data must not remove that limit.
MAX_SPREAD = 0.2
WINDOW_SIZE = 256
MIN_SAMPLE_COUNT = 4
MAX_MODEL_COUNT = 16
# Fitting a full window for each query would cost more than all the rest of the prediction.
UPDATE_INTERVAL = 32


class RadiusDistribution(msgspec.Struct, frozen=True, gc=False):
    """The logarithm of one query's radius has a logistic distribution with scale `spread`."""

    median: float
    spread: float

    @property
    def speculative_radius(self) -> float:
        return self.median * math.exp(SPECULATIVE_SPREAD_COUNT * self.spread)

    def choose_range_count(self, ascending_bounds: Iterable[float]) -> int:
        """Return how many of the nearest ranges to ask at once, for the least expected cost.

        Those within the median radius are always asked. A further range is needless if the radius
        is below its bound, and a second round follows if the first omitted range is needed. So the
        count tends to end before a gap in the bounds.
        """
        bounds = iter(ascending_bounds)
        next(bounds)  # The home range is always asked.
        count = best_count = 1
        needless_count, best_cost = 0.0, math.inf
        second_round_cost = SECOND_ROUND_COST + SECOND_ROUND_COST_PER_RANGE
        for bound in bounds:
            if bound <= self.median:
                count += 1
                second_round_cost += SECOND_ROUND_COST_PER_RANGE
                continue
            needless_probability = 1 / (1 + (self.median / bound) ** (1 / self.spread))
            cost = needless_count + second_round_cost * (1 - needless_probability)
            if cost < best_cost:
                best_count, best_cost = count, cost
            needless_count += needless_probability
            if needless_count >= best_cost:
                return best_count
            count += 1
        return count


class RadiusPredictor:
    """Queries without a usable estimate have models of their own, with a constant estimate."""

    def __init__(self) -> None:
        # By (k, has_estimate), the least recently used first.
        self._models: dict[tuple[int, bool], _RadiusModel] = {}

    def predict_radius(self, k: int, estimate: float) -> RadiusDistribution | None:
        has_estimate = 0 < estimate < math.inf
        model = self._models.get((k, has_estimate))
        if model is None or model.factor is None:
            return None
        scale = estimate**model.exponent if has_estimate else 1.0
        return RadiusDistribution(model.factor * scale, model.spread)

    def record_radius(self, k: int, estimate: float, radius: float) -> None:
        if not 0 < radius < math.inf:
            return
        has_estimate = 0 < estimate < math.inf
        model = self._models.pop((k, has_estimate), None) or _RadiusModel()
        self._models[k, has_estimate] = model
        model.add_sample(estimate if has_estimate else 1.0, radius)
        if len(self._models) > MAX_MODEL_COUNT:
            del self._models[next(iter(self._models))]


class _RadiusModel:
    """Fits the median radius as `factor * estimate ** exponent` to a window of queries."""

    def __init__(self) -> None:
        self.factor: float | None = None
        self.exponent = 1.0  # Falls toward 0 for data that the landmarks describe badly.
        self.spread = MAX_SPREAD
        self._samples: deque[tuple[float, float]] = deque(maxlen=WINDOW_SIZE)
        self._samples_until_update = MIN_SAMPLE_COUNT

    def add_sample(self, estimate: float, radius: float) -> None:
        self._samples.append((estimate, radius))
        self._samples_until_update -= 1
        if not self._samples_until_update:
            self._fit_samples()
            self._samples_until_update = min(len(self._samples), UPDATE_INTERVAL)

    def _fit_samples(self) -> None:
        log_estimates, log_radii = np.log(self._samples).T
        deviations = log_estimates - log_estimates.mean()
        # Ridge regression toward 1, which a few similar samples cannot refute.
        slope = (deviations @ log_radii + 1) / (deviations @ deviations + 1)
        self.exponent = min(max(float(slope), 0.0), 1.0)
        residuals = np.sort(log_radii - self.exponent * log_estimates).tolist()
        median, upper_decile = residuals[len(residuals) // 2], residuals[len(residuals) * 9 // 10]
        self.factor = math.exp(median)
        # Only underestimates cause a second round, so only the upper half counts.
        self.spread = min(max((upper_decile - median) / math.log(9), MIN_SPREAD), MAX_SPREAD)
