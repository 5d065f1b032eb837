import random

import pytest

from topicring.balancing.flows import compute_flows


@pytest.mark.parametrize(
    ("excesses", "expected"),
    [
        ([5], []),
        ([-1, 0, -3], [0, 0]),
        ([-9, 4, -9], [-2, 2]),
        ([4, 0, -1, -9], [4, 4, 3]),
        ([-1, 4, 0, -9], [-1, 3, 3]),
        ([0, 0, 6], [-2, -4]),
    ],
)
def test_flows_lead_to_the_nearest_capacity(excesses, expected):
    assert compute_flows(excesses) == pytest.approx([0, *expected, 0])


def test_flows_remove_every_excess_and_shrink_with_any_shift():
    rng = random.Random(1)
    for _ in range(300):
        excesses = [rng.uniform(-1, 0.8) for _ in range(rng.randint(2, 20))]
        mean_excess = sum(excesses) / len(excesses)
        flows = compute_flows(excesses)
        for index, excess in enumerate(excesses):
            assert excess + flows[index] - flows[index + 1] < max(0, mean_excess) + 1e-9

        boundary = rng.randrange(1, len(excesses))
        excesses[boundary - 1] -= flows[boundary]
        excesses[boundary] += flows[boundary]
        remaining = sum(flow**2 for flow in flows) - flows[boundary] ** 2
        assert sum(flow**2 for flow in compute_flows(excesses)) < remaining + 1e-9
