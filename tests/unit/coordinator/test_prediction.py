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

# The speculative radius is then 1.25 times the median.
SPREAD = math.log(1.25) / prediction.SPECULATIVE_SPREAD_COUNT


def build_exchange(monkeypatch, predicted_radius, **options):
    distribution = RadiusDistribution(predicted_radius, SPREAD)
    monkeypatch.setattr(RadiusPredictor, "predict_radius", lambda *_: distribution)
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
    distribution = RadiusDistribution(1.5, 0.05)
    assert distribution.choose_range_count(bounds) == expected_count


def train_predictor(estimates, radii):
    predictor = RadiusPredictor()
    for estimate, radius in zip(estimates, radii, strict=True):
        predictor.record_radius(20, estimate, radius)
    return predictor


@pytest.mark.parametrize("exponent", [0.0, 0.5, 1.0])
def test_prediction_follows_the_estimate_as_far_as_recent_radii_did(exponent):
    rng = np.random.default_rng(0)
    estimates = rng.lognormal(0, 1, 1024)
    radii = 3 * estimates**exponent * np.exp(rng.logistic(0, 0.08, 1024))
    radii[:512] *= 10
    predictor = train_predictor(estimates, radii)
    distribution = predictor.predict_radius(20, 2.0)
    assert distribution.median == pytest.approx(3 * 2**exponent, rel=0.05)
    assert distribution.spread == pytest.approx(0.08, rel=0.25)
    assert predictor.predict_radius(1, 2.0) is None


def test_outliers_raise_the_spread_only_to_its_limit():
    predictor = train_predictor([1.0] * 256, [1.0, 1.0, 1.0, 1e12] * 64)
    distribution = predictor.predict_radius(20, 1.0)
    assert distribution == RadiusDistribution(1.0, prediction.MAX_SPREAD)
    assert distribution.choose_range_count([0.0, 0.5, *range(3, 100)]) == 2


@pytest.mark.parametrize("value", [0.0, math.inf, math.nan])
def test_queries_without_an_estimate_are_predicted_from_each_other(value):
    assert train_predictor([1.0] * 8, [1.0] * 8).predict_radius(20, value) is None
    predictor = train_predictor([value, 1.0] * 8, [1.0, 3.0] * 8)
    assert predictor.predict_radius(20, math.inf).median == 1.0
    assert predictor.predict_radius(20, 1.0).median == pytest.approx(3.0)


@pytest.mark.parametrize("radius", [0.0, math.inf])
def test_radius_without_a_logarithm_is_not_recorded(radius):
    assert train_predictor([1.0] * 8, [radius] * 8).predict_radius(20, 1.0) is None


def test_least_recently_used_k_is_evicted():
    predictor = RadiusPredictor()
    for k in range(1, 100):
        for recorded_k in [k, 20] * prediction.MIN_SAMPLE_COUNT:
            predictor.record_radius(recorded_k, 1.0, 1.0)
    assert predictor.predict_radius(1, 1.0) is None
    assert predictor.predict_radius(20, 1.0) == RadiusDistribution(1.0, prediction.MIN_SPREAD)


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
    assert RadiusDistribution(0.8, SPREAD).speculative_radius == 1.0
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
