import asyncio
import math
import random

import numpy as np
import pytest

from tests.unit.coordinator.fakes import REFUSED, SILENT, FakeExchange, run_in_virtual_time
from tests.unit.coordinator.test_search import check_query
from topicring.coordinator import prediction
from topicring.coordinator.prediction import RadiusDistribution, RadiusPredictor
from topicring.model.read_policy import ReadPolicy


def build_exchange(monkeypatch, predicted_radius, **options):
    distribution = RadiusDistribution([predicted_radius])
    monkeypatch.setattr(RadiusPredictor, "get_distribution", lambda self, k: distribution)
    exchange = FakeExchange(16, **options)
    exchange.read_policy = ReadPolicy("always")
    return exchange


async def count_second_rounds(exchange, query_count):
    vectors = exchange.rng.random((query_count, 4), np.float32)
    return sum([(await check_query(exchange, vector)).rounds > 1 for vector in vectors])


@pytest.mark.parametrize(
    ("bounds", "expected_count"),
    [
        pytest.param([0.0], 1, id="one-range"),
        pytest.param([0.0, 0.5, 0.9], 3, id="all-needed"),
        pytest.param([5.0, 6.0], 1, id="none-needed"),
        pytest.param([0.0, 0.5, 1.7, 3.0], 3, id="one-doubtful-range"),
        pytest.param([0.0, 0.5, *[1.7] * 10, 3.0], 2, id="many-doubtful-ranges"),
    ],
)
def test_range_count_weighs_needless_calls_against_a_second_round(bounds, expected_count):
    distribution = RadiusDistribution(np.linspace(1, 2, 256).tolist())
    assert distribution.choose_range_count(bounds) == expected_count


def test_speculative_radius_exceeds_a_high_quantile_of_the_recent_radii_for_the_same_k():
    predictor = RadiusPredictor()
    for radius in [9.0] * 256 + [math.inf] + np.linspace(1, 2, 256).tolist():
        predictor.record_radius(20, radius)
    expected_radius = pytest.approx(prediction.RADIUS_MARGIN * (1 + prediction.QUANTILE), abs=0.01)
    assert predictor.get_distribution(20).speculative_radius == expected_radius
    assert predictor.get_distribution(1) is None


def test_outliers_add_no_ranges_and_raise_the_radius_only_to_a_multiple_of_the_median():
    distribution = RadiusDistribution([1.0, 1.0, 1.0, 1e12] * 64)
    assert distribution.choose_range_count([0.0, 0.5, *range(2, 100)]) == 2
    assert distribution.speculative_radius == prediction.RADIUS_MARGIN * prediction.MAX_MEDIAN_RATIO


def test_least_recently_used_k_is_evicted():
    predictor = RadiusPredictor()
    for k in range(1, 100):
        for recorded_k in [k, 20] * prediction.MIN_SAMPLE_COUNT:
            predictor.record_radius(recorded_k, 1.0)
    assert predictor.get_distribution(1) is None
    assert predictor.get_distribution(20).speculative_radius == prediction.RADIUS_MARGIN


@pytest.mark.parametrize("predicted_radius", [0.0, 0.1, 0.2, 0.25, 0.4, 10.0])
@run_in_virtual_time
async def test_any_prediction_is_exact_in_any_order_of_replies(monkeypatch, predicted_radius):
    exchange, rng = build_exchange(monkeypatch, predicted_radius), random.Random(1)
    for vector in exchange.rng.random((40, 4), np.float32):
        for name in exchange.get_names(*range(16)):
            exchange.endpoint.delays[name] = rng.choice([0.001, 0.005, 0.05, 0.4]) * rng.random()
        group_id = rng.randrange(15)
        exchange.move_boundary(group_id, 50 * (group_id + 1) + rng.randrange(-20, 20))
        await check_query(exchange, vector, rng.choice([1, 20, 20, 70]), timeout=5.0)


@pytest.mark.parametrize("predicted_radius", [0.0, 0.8, 1.0])
@run_in_virtual_time
async def test_ties_at_the_speculative_radius_are_ordered_by_key(monkeypatch, predicted_radius):
    vectors = np.random.default_rng(1).choice([-1, 0, 1, 2], (400, 2)).astype(np.float32)
    exchange = build_exchange(monkeypatch, predicted_radius, vectors=vectors, dimensions=2)
    for vector in np.unique(vectors, axis=0):
        for k in (1, 20, 70):
            await check_query(exchange, vector, k)


@pytest.mark.parametrize("fault", [REFUSED, SILENT])
@pytest.mark.parametrize("predicted_radius", [0.1, 0.2, 0.5])
@run_in_virtual_time
async def test_partial_answer_is_exact_for_the_other_keys(monkeypatch, predicted_radius, fault):
    exchange = build_exchange(monkeypatch, predicted_radius)
    exchange.fail_group(3, fault)
    answer = await exchange.coordinator.query(exchange.get_vector(3), 20, 2.0)
    assert answer.missing == [exchange.get_interval(3)]
    assert answer.hits == exchange.compute_hits(exchange.get_vector(3), 20, answer.missing)


@pytest.mark.parametrize(
    ("mode", "round_trip", "service_time", "is_predicted"),
    [
        ("auto", 0.02, 0.001, True),
        ("auto", 0.0005, 0.001, False),
        ("auto", 0.02, 0.05, False),
        ("always", 0.0005, 0.001, True),
        ("never", 0.02, 0.001, False),
    ],
)
@run_in_virtual_time
async def test_mode_decides_the_round_count(mode, round_trip, service_time, is_predicted):
    exchange = FakeExchange()
    exchange.read_policy = ReadPolicy(mode)
    # The first measurements are high, because all peers are opening links.
    exchange.endpoint.round_trips = dict.fromkeys(exchange.get_names(*range(8)), 0.015)
    exchange.coordinator.start()
    await asyncio.sleep(60)
    for name in exchange.endpoint.round_trips:
        exchange.endpoint.round_trips[name] = round_trip
        exchange.endpoint.delays[name] = round_trip + service_time
    await asyncio.sleep(60)
    await count_second_rounds(exchange, 50)
    second_round_count = await count_second_rounds(exchange, 50)
    assert second_round_count <= 5 if is_predicted else second_round_count >= 40
    await exchange.coordinator.close()
