"""Predicts which ranges a query needs from the radii of recent queries, to save the second round.

A prediction only decides which ranges are asked first. The coverage proof decides the answer.
"""

import math
from bisect import bisect_left
from collections import deque
from collections.abc import Iterable

# Avoiding a second round is worth this many needless calls, plus a share of the calls that the
# query probably needs (journal/predicted-radius.md).
SECOND_ROUND_COST = 4.0
SECOND_ROUND_COST_PER_RANGE = 0.4
WINDOW_SIZE = 256
MIN_SAMPLE_COUNT = 4
MAX_WINDOW_COUNT = 16
# A speculative request searches RADIUS_MARGIN times this quantile of the radii. Without a limit,
# each range that is not needed would still find and send k hits.
QUANTILE = 0.98
RADIUS_MARGIN = 1.25
# A few queries far from all data must not remove that limit.
MAX_MEDIAN_RATIO = 2.5
# Sorting a full window for each query would cost more than all the rest of the prediction.
UPDATE_INTERVAL = 16


class RadiusDistribution:
    def __init__(self, radii: Iterable[float]) -> None:
        self._radii = radii = sorted(radii)
        quantile, median = radii[int(QUANTILE * len(radii))], radii[len(radii) // 2]
        self._median = median
        self.speculative_radius = RADIUS_MARGIN * min(quantile, MAX_MEDIAN_RATIO * median)

    def choose_range_count(self, ascending_bounds: Iterable[float]) -> int:
        """Return how many of the nearest ranges to ask at once, for the least expected cost.

        Those within the median radius are always asked. A further range is needless if the radius
        is below its bound, and a second round follows if the first omitted range is needed. So the
        count tends to end before a gap in the bounds.
        """
        radii, bounds = self._radii, iter(ascending_bounds)
        next(bounds)  # The home range is always asked.
        count = best_count = 1
        needless_count, best_cost = 0.0, math.inf
        second_round_cost = SECOND_ROUND_COST + SECOND_ROUND_COST_PER_RANGE
        for bound in bounds:
            if bound <= self._median:
                count += 1
                second_round_cost += SECOND_ROUND_COST_PER_RANGE
                continue
            needless_probability = bisect_left(radii, bound) / len(radii)
            cost = needless_count + second_round_cost * (1 - needless_probability)
            if cost < best_cost:
                best_count, best_cost = count, cost
            needless_count += needless_probability
            if needless_count >= best_cost:
                return best_count
            count += 1
        return count


class RadiusPredictor:
    def __init__(self) -> None:
        self._windows: dict[int, _RadiusWindow] = {}  # By k, the least recently used first.

    def get_distribution(self, k: int) -> RadiusDistribution | None:
        window = self._windows.get(k)
        return window.distribution if window else None

    def record_radius(self, k: int, radius: float) -> None:
        if radius == math.inf:
            return
        window = self._windows.pop(k) if k in self._windows else _RadiusWindow()
        self._windows[k] = window
        window.add_sample(radius)
        if len(self._windows) > MAX_WINDOW_COUNT:
            del self._windows[next(iter(self._windows))]


class _RadiusWindow:
    def __init__(self) -> None:
        self.distribution: RadiusDistribution | None = None
        self._radii: deque[float] = deque(maxlen=WINDOW_SIZE)
        self._samples_until_update = MIN_SAMPLE_COUNT

    def add_sample(self, radius: float) -> None:
        self._radii.append(radius)
        self._samples_until_update -= 1
        if not self._samples_until_update:
            self.distribution = RadiusDistribution(self._radii)
            self._samples_until_update = min(len(self._radii), UPDATE_INTERVAL)
