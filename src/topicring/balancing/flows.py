"""How many rows should cross each boundary of consecutive ranges.

Measure a boundary by the number of rows below it. The layouts in which no range exceeds a capacity
are then a convex set, and the *flows* lead to its nearest point. Any boundary can follow its flow
at any time: that reduces the distance to the set, provided that the cut's error is smaller than the
flow. So shifts run concurrently, in any order, and cannot pass rows back and forth forever.
"""

from collections.abc import Iterable, Sequence
from itertools import accumulate


def compute_flows(excesses: Sequence[float]) -> list[float]:
    """Return the rows that should cross each boundary toward higher keys; negative toward lower.

    Range i lies between boundaries i and i + 1, and has `excesses[i]` rows more than its capacity.
    If the rows do not fit, every range keeps an equal share of the total excess.
    """
    retained_excess = max(0.0, sum(excesses) / len(excesses))
    # No range exceeds its capacity if and only if these sums never increase.
    sums = list(accumulate((excess - retained_excess for excess in excesses), initial=0.0))
    inner_flows = [
        total - min(0.0, max(sums[-1], fitted))  # Clipped, as the outer boundaries cannot move.
        for total, fitted in zip(sums[1:-1], _fit_non_increasing(sums[1:-1]), strict=True)
    ]
    return [0.0, *inner_flows, 0.0]


def _fit_non_increasing(values: Iterable[float]) -> list[float]:
    """Return the least-squares isotonic regression, by pooling adjacent violators."""
    pools: list[tuple[float, int]] = []  # The sum and the count of each run of pooled values.
    for value in values:
        total, count = value, 1
        while pools and pools[-1][0] / pools[-1][1] < total / count:
            previous_total, previous_count = pools.pop()
            total, count = total + previous_total, count + previous_count
        pools.append((total, count))
    return [total / count for total, count in pools for _ in range(count)]
