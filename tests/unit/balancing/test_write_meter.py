"""The write rates that a leader publishes, and the cut that follows from its sample."""

from types import SimpleNamespace

import pytest

from tests.support.builders import build_interval
from topicring.balancing.actions import Cut
from topicring.balancing.cuts import find_edge
from topicring.balancing.view import MIN_HOT_WRITE_RATE
from topicring.curve.interval import KEY_BYTES, KEY_SPACE
from topicring.replica.meter import WriteMeter

KEYS = [bytes([index]).ljust(KEY_BYTES, b"\1") for index in range(256)]
REQUEST_RATE = 500


class Leader:
    def __init__(self):
        self.now = 0.0
        self.meter = WriteMeter(lambda: self.now)

    def write_keys(self, keys, duration, rate=REQUEST_RATE):
        for _ in range(duration):
            for index in range(rate):
                self.now += 1 / rate
                self.meter.count_write(keys[index % len(keys)])
            self.meter.update_rates()


@pytest.mark.parametrize(("key_count", "is_hot"), [(1, False), (15, False), (250, True)])
def test_only_writes_of_many_keys_count_for_a_split(key_count, is_hot):
    leader = Leader()
    leader.write_keys(KEYS[:key_count], duration=60)
    assert leader.meter.requests.rate == pytest.approx(REQUEST_RATE, rel=0.01)
    assert (leader.meter.distinct_writes.rate > MIN_HOT_WRITE_RATE) == is_hot


def test_rate_after_a_handoff_is_estimated_from_the_sample_and_then_measured():
    leader = Leader()
    leader.write_keys(KEYS[:250], duration=60)
    leader.meter.restart_averages(build_interval(0, 1, 4))
    assert leader.meter.requests.rate == pytest.approx(REQUEST_RATE / 4, rel=0.1)
    leader.write_keys(KEYS[:50], duration=2, rate=400)
    assert leader.meter.requests.rate == pytest.approx(400, rel=0.01)


def test_cut_divides_the_writes_and_not_the_written_keys():
    sample = KEYS[:20] * 8 + KEYS[20:120]
    rows = SimpleNamespace(count_rows=lambda _: 1000)
    edge = find_edge(Cut("high", 0.45, 0.55, "writes"), KEY_SPACE, rows, sample)
    assert 0.4 <= sum(key in edge for key in sample) / len(sample) <= 0.6
