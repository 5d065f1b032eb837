from types import SimpleNamespace

import pytest

from topicring.replica.meter import SearchMeter


def create_meter():
    clock, reports = SimpleNamespace(now=0.0), []
    return SearchMeter(lambda: clock.now, lambda *load: reports.append(load)), clock, reports


def test_high_rate_is_reported_without_a_periodic_update():
    meter, clock, reports = create_meter()
    for _ in range(50_000):
        clock.now += 0.001
        meter.count_search()
    assert reports[-1] == pytest.approx((1000, 0), rel=0.01)


def test_costly_searches_are_reported_as_a_share_of_the_time():
    meter, clock, reports = create_meter()
    for _ in range(500):
        clock.now += 0.08
        meter.count_search()
        with meter.time_search():
            clock.now += 0.02
    assert reports[-1] == pytest.approx((10, 0.2), rel=0.01)
