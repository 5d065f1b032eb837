"""Which writers share appends, and how long each waits for that."""

import asyncio
import itertools
import random

import pytest

from tests.support.fake_coordinator import run_in_virtual_time
from topicring.replica.writes.batching import FULL_BATCH_BYTES, WriteBatcher

COMMIT_DURATION = 0.005


class Recorder:
    def __init__(self, period, is_deferrable=False, commit_duration=COMMIT_DURATION):
        self.get_time = asyncio.get_running_loop().time
        self.batcher = WriteBatcher(self.get_time)
        self.append_times, self.delays = set(), []
        self._limits = period, is_deferrable
        self._commit_duration = commit_duration

    async def send_write(self, byte_count=1000):
        start_time = self.get_time()
        if hold := self.batcher.hold_write(byte_count, *self._limits):
            await hold
        self.append_times.add(round(self.get_time(), 4))
        self.delays.append(self.get_time() - start_time)
        await asyncio.sleep(self._commit_duration)
        self.batcher.finish_write()

    async def run_open_loop(self, rate, count, byte_count=1000):
        rng, tasks = random.Random(0), []
        for _ in range(count):
            await asyncio.sleep(rng.expovariate(rate))
            tasks.append(asyncio.create_task(self.send_write(byte_count)))
        await asyncio.gather(*tasks)


@pytest.mark.parametrize(("rate", "period"), [(13, 1.0), (40, 0.25), (500, 0.025)])
@run_in_virtual_time
async def test_small_shares_take_about_one_append_in_each_period(rate, period):
    recorder = Recorder(period, is_deferrable=True)
    await recorder.run_open_loop(rate, 2000)
    assert len(recorder.append_times) < 1.2 * 2000 / (rate * period)
    assert max(recorder.delays) < period + 0.002


@pytest.mark.parametrize("rate", [10, 500, 5000])
@run_in_virtual_time
async def test_write_waits_for_at_most_two_commits(rate):
    recorder = Recorder(1.0)
    await recorder.run_open_loop(rate, 2000)
    assert max(recorder.delays) <= 2 * COMMIT_DURATION + 1e-6
    gaps = [later - earlier for earlier, later in itertools.pairwise(sorted(recorder.append_times))]
    assert min(gaps) > COMMIT_DURATION - 2e-4


@run_in_virtual_time
async def test_busy_group_appends_in_every_other_commit_time():
    recorder = Recorder(0.025)
    await recorder.run_open_loop(500, 2000)
    assert len(recorder.append_times) < 1.1 * (2000 / 500) / (2 * COMMIT_DURATION)


@run_in_virtual_time
async def test_writes_of_a_quiet_group_hardly_ever_wait_for_a_whole_commit():
    recorder = Recorder(0.025)
    await recorder.run_open_loop(10, 2000)
    assert sum(delay > COMMIT_DURATION for delay in recorder.delays) < 10


@pytest.mark.parametrize("commit_duration", [0.15, 3.5])
@run_in_virtual_time
async def test_slow_commits_delay_only_a_write_that_closely_follows_another(commit_duration):
    recorder = Recorder(0.025, commit_duration=commit_duration)
    await recorder.run_open_loop(10, 2000)
    assert max(recorder.delays) <= 0.025 + 1e-6
    assert sum(delay > 0 for delay in recorder.delays) < 0.3 * 2000


@run_in_virtual_time
async def test_hold_of_small_shares_ends_at_its_aligned_time():
    get_time = asyncio.get_running_loop().time
    start_time = get_time()
    batcher = WriteBatcher(get_time, lambda _: start_time + 0.9 - get_time())
    assert batcher.hold_write(1000, 1.0, is_deferrable=True) is None
    hold = batcher.hold_write(1000, 1.0, is_deferrable=True)
    batcher.finish_write()
    await hold
    assert get_time() - start_time == pytest.approx(0.9, abs=0.002)


@pytest.mark.parametrize("byte_count", [1000, FULL_BATCH_BYTES])
@run_in_virtual_time
async def test_large_share_ends_a_hold_of_small_ones(byte_count):
    batcher = WriteBatcher(asyncio.get_running_loop().time)
    holds = [batcher.hold_write(1000, 1.0, is_deferrable=True) for _ in range(3)][1:]
    holds.append(batcher.hold_write(byte_count, 1.0))
    assert [hold.done() for hold in holds] == [byte_count == FULL_BATCH_BYTES] * 3
    batcher.finish_write()
    assert all(hold.done() for hold in holds)


@pytest.mark.parametrize(
    ("writer_count", "is_deferrable", "max_slowdown"),
    [(1, False, 1.02), (1, True, 1.02), (4, False, 1.6), (64, False, 1.6)],
)
@run_in_virtual_time
async def test_writers_that_wait_for_replies_never_wait_out_the_period(
    writer_count, is_deferrable, max_slowdown
):
    recorder, rng = Recorder(1.0, is_deferrable), random.Random(0)

    async def send_writes():
        for _ in range(300):
            await recorder.send_write()
            await asyncio.sleep(rng.uniform(0.001, 0.003))

    start_time = recorder.get_time()
    await asyncio.gather(*(send_writes() for _ in range(writer_count)))
    assert recorder.get_time() - start_time < max_slowdown * 300 * (COMMIT_DURATION + 0.002)


@run_in_virtual_time
async def test_publisher_that_has_become_the_only_one_is_soon_not_held():
    recorder = Recorder(1.0, is_deferrable=True)
    await asyncio.gather(*(recorder.send_write() for _ in range(3)))
    for _ in range(5):
        await recorder.send_write()
    assert recorder.delays[-5:] == pytest.approx([1.0, 1.0, 1.0, 0, 0], abs=0.002)


@run_in_virtual_time
async def test_full_batch_does_not_wait():
    recorder = Recorder(1.0)
    await recorder.run_open_loop(500, 100, FULL_BATCH_BYTES)
    assert max(recorder.delays) == 0


@run_in_virtual_time
async def test_cancelled_write_delays_no_later_one():
    recorder = Recorder(1.0)
    holds = [recorder.batcher.hold_write(1000, 1.0) for _ in range(2)]
    holds[1].cancel()
    for _ in holds:
        recorder.batcher.finish_write()
    await recorder.send_write()
    assert recorder.delays == [0]


@run_in_virtual_time
async def test_another_append_takes_along_only_a_hold_that_is_partly_over():
    batcher = WriteBatcher(asyncio.get_running_loop().time)
    assert not batcher.release_if_due(0.0)
    holds = [batcher.hold_write(1000, 1.0, is_deferrable=True) for _ in range(3)][1:]
    await asyncio.sleep(0.45)
    assert not batcher.release_if_due(0.5) and not any(hold.done() for hold in holds)
    await asyncio.sleep(0.1)
    assert batcher.release_if_due(0.5) and all(hold.done() for hold in holds)
