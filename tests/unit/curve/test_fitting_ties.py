"""A fit ends, with a tree that follows the sample's size, even if no plane separates its rows."""

import numpy as np
import pytest

from topicring.cluster.manifest import build_manifest
from topicring.curve.fitting import subdivision


@pytest.mark.parametrize("corner_count", [1, 4])
@pytest.mark.parametrize("spread_row_count", [0, 300])
def test_rows_that_tie_in_float64_are_fitted(monkeypatch, corner_count, spread_row_count):
    def count_nodes(*arguments):
        nonlocal node_count
        node_count += 1
        assert node_count < len(sample) // 4
        return choose_normal(*arguments)

    rng = np.random.default_rng(0)
    sample = 10 ** rng.uniform(-30, -18, (1_500, 4))
    sample[np.arange(len(sample)), rng.integers(corner_count, size=len(sample))] = 1
    sample[:spread_row_count] = rng.dirichlet([0.5] * 4, spread_row_count)
    node_count, choose_normal = 0, subdivision.choose_normal
    monkeypatch.setattr(subdivision, "choose_normal", count_nodes)
    assert build_manifest({"dimensions": 4, "sample": sample}).fit
