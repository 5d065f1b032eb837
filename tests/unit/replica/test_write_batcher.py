"""Which writers share appends, and how long each waits for that."""

import asyncio
import random

import pytest

from tests.support.fake_coordinator import run_in_virtual_time
from topicring.replica.writes.batching import FULL_BATCH_BYTES, WriteBatcher

COMMIT_DURATION = 0.005


class Recorder:
    def __init__(self, period, min_duration=0.0):
        self.get_time = asyncio.get_running_loop().time
        self.batcher = WriteBatcher(self.get_time)
        self.append_times, self.delays = set(), []
        self._limits = period, min_duration

    async def send_write(self, byte_count=1000):
        start_time = self.get_time()
        if hold := self.batcher.hold_write(byte_count, *self._limits):
            await hold
        self.append_times.add(round(self.get_time(), 4))
        self.delays.append(self.get_time() - start_time)
        await asyncio.sleep(COMMIT_DURATION)
        self.batcher.finish_write()

    async def run_open_loop(self, rate, count, byte_count=1000):
        rng, tasks = random.Random(0), []
        for _ in range(count):
            await asyncio.sleep(rng.expovariate(rate))
            tasks.append(asyncio.create_task(self.send_write(byte_count)))
        await asyncio.gather(*tasks)


@pytest.mark.parametrize(("rate", "period"), [(7, 1.0), (10, 0.25), (500, 0.025)])
@run_in_virtual_time
async def test_independent_writers_share_about_one_append_in_each_period(rate, period):
    recorder = Recorder(period)
    await recorder.run_open_loop(rate, 2000)
    assert len(recorder.append_times) < 1.2 * 2000 / (rate * period)
    assert max(recorder.delays) < period + 0.002


@run_in_virtual_time
async def test_writes_of_a_quiet_group_hardly_ever_wait():
    recorder = Recorder(0.025)
    await recorder.run_open_loop(10, 2000)
    assert sum(delay > 0 for delay in recorder.delays) < 10


@run_in_virtual_time
async def test_short_hold_saves_a_fifth_of_the_appends_from_25_writes_a_second():
    recorder = Recorder(0.025)
    await recorder.run_open_loop(25, 2000)
    assert len(recorder.append_times) < 0.8 * 2000


@run_in_virtual_time
async def test_write_after_a_pause_does_not_wait():
    recorder = Recorder(1.0)
    await recorder.run_open_loop(7, 50)
    await asyncio.sleep(2.5)
    await recorder.send_write()
    assert recorder.delays[-1] == 0


@pytest.mark.parametrize(("min_duration", "expected_end"), [(0.0, 0.45), (1.0, 0.9)])
@run_in_virtual_time
async def test_hold_ends_after_a_pause_or_at_its_aligned_time(min_duration, expected_end):
    get_time = asyncio.get_running_loop().time
    batcher, start_time = (
        WriteBatcher(get_time, lambda _: start_time + 0.9 - get_time()),
        get_time(),
    )
    for _ in range(6):
        if not (hold := batcher.hold_write(1000, 1.0, min_duration)):
            batcher.finish_write()
        await asyncio.sleep(0.05)
    await hold
    assert get_time() - start_time == pytest.approx(expected_end, abs=0.005)


@pytest.mark.parametrize("byte_count", [1000, FULL_BATCH_BYTES // 8])
@pytest.mark.parametrize(("min_duration", "append_rates"), [(0.0, (3, 15)), (1.0, (0.9, 1.2))])
@run_in_virtual_time
async def test_full_hold_ends_only_after_its_min_duration(byte_count, min_duration, append_rates):
    recorder = Recorder(1.0, min_duration)
    start_time = recorder.get_time()
    await recorder.run_open_loop(100, 3000, byte_count)
    append_rate = len(recorder.append_times) / (recorder.get_time() - start_time)
    assert append_rates[0] < append_rate < append_rates[1]


@pytest.mark.parametrize(("writer_count", "max_slowdown"), [(1, 1.02), (4, 1.6), (64, 1.6)])
@run_in_virtual_time
async def test_writers_that_wait_for_replies_never_wait_out_the_period(writer_count, max_slowdown):
    recorder, rng = Recorder(1.0), random.Random(0)

    async def send_writes():
        for _ in range(300):
            await recorder.send_write()
            await asyncio.sleep(rng.uniform(0.001, 0.003))

    start_time = recorder.get_time()
    await asyncio.gather(*(send_writes() for _ in range(writer_count)))
    assert recorder.get_time() - start_time < max_slowdown * 300 * (COMMIT_DURATION + 0.002)


@run_in_virtual_time
async def test_full_batch_does_not_wait():
    recorder = Recorder(1.0)
    await recorder.run_open_loop(7, 100, FULL_BATCH_BYTES)
    assert max(recorder.delays) == 0


@run_in_virtual_time
async def test_another_append_takes_along_only_a_hold_that_is_nearly_over():
    recorder = Recorder(1.0)
    holds = []
    for _ in range(10):
        holds.append(recorder.batcher.hold_write(1000, 1.0))
        recorder.batcher.release_if_due(0.8)
        await asyncio.sleep(0.11)
    holds = list(filter(None, holds))
    assert holds and not any(hold.done() for hold in holds)
    await asyncio.sleep(0.1)
    recorder.batcher.release_if_due(0.8)
    assert all(hold.done() for hold in holds)
