"""Predicts a query's radius from those of recent queries, so that one round usually suffices.

A prediction only decides which ranges are asked first. The coverage proof decides the answer.
"""

import math
from collections import deque

WINDOW_SIZE = 256
MIN_SAMPLE_COUNT = 4
MAX_WINDOW_COUNT = 16
QUANTILE = 0.98
# A few queries far from all data must not make every other query ask every range.
MAX_MEDIAN_RATIO = 2.5
# Sorting a full window for each query would cost more than all the rest of the prediction.
UPDATE_INTERVAL = 16


class RadiusPredictor:
    def __init__(self) -> None:
        self._windows: dict[int, _RadiusWindow] = {}  # By k, the least recently used first.

    def predict_radius(self, k: int) -> float | None:
        window = self._windows.get(k)
        return window.prediction if window else None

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
        self.prediction: float | None = None
        self._radii: deque[float] = deque(maxlen=WINDOW_SIZE)
        self._samples_until_update = MIN_SAMPLE_COUNT

    def add_sample(self, radius: float) -> None:
        self._radii.append(radius)
        self._samples_until_update -= 1
        if self._samples_until_update:
            return
        radii, count = sorted(self._radii), len(self._radii)
        self.prediction = min(radii[int(QUANTILE * count)], MAX_MEDIAN_RATIO * radii[count // 2])
        self._samples_until_update = min(count, UPDATE_INTERVAL)
