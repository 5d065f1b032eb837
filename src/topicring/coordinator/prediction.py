"""Corrects the radius that the home range's landmarks predict, for this coordinator's queries.

A prediction only decides which ranges are asked first; the coverage proof decides the answer.
See journal/predicted-radius.md.
"""

from topicring.index.landmarks import LANDMARK_K, PREDICTED_QUANTILE

# Before the first correction, the radius is taken to grow with this power of k.
K_EXPONENT = 0.1
# The two steps balance when PREDICTED_QUANTILE of the radii are within their prediction.
GROWTH = 1.02
DECAY = GROWTH ** (1 - 1 / PREDICTED_QUANTILE)
# Queries that are far from all data must not make every other query contact the whole ring.
MAX_CORRECTION = 2.0


class RadiusPredictor:
    def __init__(self) -> None:
        self._corrections: dict[int, float] = {}  # By the bit length of k.

    def predict_radius(self, k: int, estimate: float) -> float:
        """`estimate` is for LANDMARK_K hits."""
        scale: float = (k / LANDMARK_K) ** K_EXPONENT
        return estimate * scale * self._corrections.get(k.bit_length(), 1.0)

    def record_radius(self, k: int, predicted_radius: float, radius: float) -> None:
        correction = self._corrections.get(k.bit_length(), 1.0)
        if radius > predicted_radius:
            self._corrections[k.bit_length()] = min(correction * GROWTH, MAX_CORRECTION)
        else:
            self._corrections[k.bit_length()] = max(correction * DECAY, 1 / MAX_CORRECTION)
