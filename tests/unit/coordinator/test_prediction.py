import asyncio
import math
import random

import numpy as np
import pytest

from tests.support.fake_coordinator import REFUSED, SILENT, FakeExchange, run_in_virtual_time
from tests.support.query_checks import check_query
from tests.support.simulation.runtime import SimulatedRuntime
from topicring.coordinator import prediction, search
from topicring.coordinator.prediction import RadiusPredictor
from topicring.model.read_policy import ReadPolicy


def build_exchange(monkeypatch, predicted_radius, **options):
    monkeypatch.setattr(RadiusPredictor, "predict_radius", lambda *_: predicted_radius)
    exchange = FakeExchange(16, **options)
    exchange.coordinator._context.landmarks.is_predicting = True
    return exchange


async def count_second_rounds(exchange, query_count):
    vectors = exchange.rng.random((query_count, 4), np.float32)
    return sum([(await check_query(exchange, vector)).rounds > 1 for vector in vectors])


def measure_exceeded_share(predictor, radii, k=20):
    exceeded_count = 0
    for radius in radii:
        predicted_radius = predictor.predict_radius(k, 1.0)
        predictor.record_radius(k, predicted_radius, radius)
        exceeded_count += radius > predicted_radius
    return exceeded_count / len(radii)


@pytest.mark.parametrize("median", [0.6, 1.0, 1.5])
def test_correction_converges_to_the_predicted_quantile(median):
    predictor, radii = RadiusPredictor(), np.random.default_rng(0).lognormal(0, 0.1, 8000)
    measure_exceeded_share(predictor, median * radii[:2000])
    assert measure_exceeded_share(predictor, median * radii[2000:]) == pytest.approx(0.02, rel=0.2)
    assert predictor.predict_radius(1, 1.0) == RadiusPredictor().predict_radius(1, 1.0)


@pytest.mark.parametrize("radius", [1e12, math.inf])
def test_outliers_raise_the_correction_only_to_its_limit(radius):
    predictor = RadiusPredictor()
    measure_exceeded_share(predictor, [1.0, 1.0, 1.0, radius] * 200)
    assert predictor.predict_radius(20, 1.0) == prediction.MAX_CORRECTION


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
    assert search.MAX_SPECULATIVE_FACTOR * 0.8 == 1.0
    for vector in np.unique(vectors, axis=0):
        for k in (1, 20, 70):
            await check_query(exchange, vector, k)


@pytest.mark.parametrize("fault", [REFUSED, SILENT])
@pytest.mark.parametrize("predicted_radius", [0.1, 0.2, 0.5])
@run_in_virtual_time
async def test_partial_answer_is_exact_for_the_other_keys(monkeypatch, predicted_radius, fault):
    exchange = build_exchange(monkeypatch, predicted_radius)
    exchange.fail_group(3, fault)
    answer = await exchange.query(exchange.get_vector(3), 20, 2.0)
    assert answer.missing == [exchange.get_interval(3)]
    assert answer.hits == exchange.compute_hits(exchange.get_vector(3), 20, answer.missing)


@pytest.mark.parametrize(
    ("mode", "round_trip", "service_time", "busy_share", "is_predicted"),
    [
        ("auto", 0.02, 0.001, 0.4, True),
        ("auto", 0.0005, 0.001, 0.4, False),
        ("auto", 0.02, 0.05, 0.4, True),
        ("auto", 0.02, 0.001, 0.8, False),
        ("always", 0.0005, 0.001, 0.8, True),
        ("never", 0.02, 0.001, 0.4, False),
    ],
)
@run_in_virtual_time
async def test_mode_decides_the_round_count(
    monkeypatch, mode, round_trip, service_time, busy_share, is_predicted
):
    monkeypatch.setattr(
        SimulatedRuntime, "get_host_busy_time", lambda self: busy_share * self.get_time()
    )
    exchange = FakeExchange()
    exchange.read_policy = ReadPolicy(mode)
    exchange.join_group(0)
    # The first measurements are high, because all peers are opening links.
    exchange.endpoint.round_trips = dict.fromkeys(exchange.get_names(*range(8)), 0.015)
    exchange.coordinator.start()
    await asyncio.sleep(60)
    for name in exchange.endpoint.round_trips:
        exchange.endpoint.round_trips[name] = round_trip
        exchange.endpoint.delays[name] = round_trip + service_time
    await asyncio.sleep(60)
    await count_second_rounds(exchange, 1)
    await asyncio.sleep(10)
    second_round_count = await count_second_rounds(exchange, 50)
    assert second_round_count <= 5 if is_predicted else second_round_count >= 40
    await exchange.coordinator.close()
