"""Turns go to the client, and then to the job, that has used the least time."""

import asyncio
import contextlib

import pytest

from tests.support.fake_coordinator import run_in_virtual_time
from topicring.model.errors import OverloadedError
from topicring.runtime.scheduler import SLICE_DURATION, FairScheduler


class Worker:
    """A scheduler whose clock only the steps advance."""

    def __init__(self):
        self.now = 0.0
        self.scheduler = FairScheduler(lambda: self.now, self._run_in_thread)

    async def _run_in_thread(self, function):
        await asyncio.sleep(0.001)
        return function()

    def _iterate_steps(self, slice_count):
        for _ in range(slice_count):
            self.now += 1.001 * SLICE_DURATION
            yield
        return self.now

    def start_job(self, client_id, slice_count):
        """Return a task whose result is the number of slices that all jobs have had at its end."""

        async def run_job():
            with self.scheduler.open_job(client_id) as job:
                end_time = await self.scheduler.run_steps(job, self._iterate_steps(slice_count))
            return int(end_time / SLICE_DURATION)

        return asyncio.create_task(run_job())


@pytest.mark.parametrize("heavy_job_count", [1, 50])
@run_in_virtual_time
async def test_client_gets_half_of_the_time_beside_any_number_of_jobs(heavy_job_count):
    worker = Worker()
    heavy_jobs = [worker.start_job("heavy", 100) for _ in range(heavy_job_count)]
    await asyncio.sleep(0.02)
    first_slice = worker.now / SLICE_DURATION
    assert 18 <= await worker.start_job("light", 10) - first_slice <= 23
    await asyncio.gather(*heavy_jobs)


@run_in_virtual_time
async def test_cheap_job_precedes_the_costly_ones_of_its_client_which_end_one_by_one():
    worker = Worker()
    costly_jobs = [worker.start_job("client", 60) for _ in range(10)]
    await asyncio.sleep(0.05)
    first_slice = worker.now / SLICE_DURATION
    assert await worker.start_job("client", 2) - first_slice <= 7  # It needs 3 turns.
    assert min(await asyncio.gather(*costly_jobs)) < 0.5 * 10 * 60


@pytest.mark.parametrize("iteration_count", range(8))
@run_in_virtual_time
async def test_job_that_is_cancelled_around_its_grant_passes_the_turn_on(iteration_count):
    worker = Worker()
    with worker.scheduler.open_job("first") as job:
        async with worker.scheduler.take_turn(job):
            cancelled, other = worker.start_job("second", 5), worker.start_job("third", 5)
            await asyncio.sleep(0)
    for _ in range(iteration_count):
        await asyncio.sleep(0)
    cancelled.cancel()
    assert await asyncio.wait_for(other, 1.0) == 5
    assert not worker.scheduler.job_count


def test_clients_leave_jobs_for_a_new_one():
    scheduler = Worker().scheduler
    with contextlib.ExitStack() as jobs:
        for client_id in ("first", "second", "third"):
            with pytest.raises(OverloadedError):
                while True:
                    scheduler.check_job_limit(client_id, 32)
                    jobs.enter_context(scheduler.open_job(client_id))
        scheduler.check_job_limit("fourth", 32)


@run_in_virtual_time
async def test_some_jobs_end_in_time_in_a_lasting_overload():
    """A turn takes 1 ms, so this load is 5 times the capacity."""
    worker, tasks = Worker(), []
    for _ in range(100):
        tasks.append(asyncio.create_task(asyncio.wait_for(worker.start_job("client", 49), 0.2)))
        await asyncio.sleep(0.01)
    results = await asyncio.gather(*tasks, return_exceptions=True)
    assert sum(isinstance(result, int) for result in results) >= 8
