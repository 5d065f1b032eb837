"""The leader's queue in front of a log that commits at a fixed rate."""

import asyncio
import math

import pytest

from tests.support.fake_coordinator import run_in_virtual_time
from topicring.model.errors import OverloadedError
from topicring.replica.writes.queue import QUEUE_DURATION, Ticket, WriteQueue

ROUND_TRIP = 0.02


class Log:
    def __init__(self, bytes_per_second):
        self.get_time = asyncio.get_running_loop().time
        self.queue = WriteQueue(self.get_time, lambda: False)
        self.bytes_per_second = bytes_per_second
        self.busy_until = -math.inf

    async def send_write(self, cost, timeout=10.0, publisher=b"", pacing_duration=0.0):
        """Return the outcome, and the seconds until it was known."""
        start_time = self.get_time()
        deadline = start_time + timeout
        ticket = Ticket(publisher, cost > 10_000, cost, deadline, deadline, pacing_duration)
        try:
            self.queue.add_ticket(ticket)
        except OverloadedError:
            return "refused", 0.0
        outcome = "refused"
        try:
            if ticket.turn:
                await ticket.turn
            outcome = "expired"
            if ticket.release_time is not None:
                send_time = max(self.busy_until, self.get_time())
                self.busy_until = send_time + cost / self.bytes_per_second
                await asyncio.sleep(self.busy_until + ROUND_TRIP - self.get_time())
                outcome = "committed" if self.get_time() < ticket.deadline else "unknown"
        except OverloadedError:
            pass
        finally:
            self.queue.finish_ticket(ticket, outcome in ("committed", "unknown"))
        return outcome, self.get_time() - start_time

    async def offer_writes(self, count, rate, cost, **options):
        tasks = []
        for _ in range(count):
            tasks.append(asyncio.create_task(self.send_write(cost, **options)))
            await asyncio.sleep(1 / rate)
        return await asyncio.gather(*tasks)


def list_outcomes(results):
    return [outcome for outcome, _ in results]


@pytest.mark.parametrize(("capacity", "cost"), [(1e5, 1000), (1e5, 250_000), (1e7, 250_000)])
@run_in_virtual_time
async def test_overload_commits_the_capacity_and_refuses_the_rest_on_arrival(capacity, cost):
    log, rate = Log(capacity), 3 * capacity / cost
    results = await log.offer_writes(round(40 * rate), rate, cost, timeout=6.0)
    outcomes = list_outcomes(results)
    assert set(outcomes) == {"committed", "refused"}
    assert outcomes.count("committed") > len(outcomes) / 3
    delays = [delay for outcome, delay in results[len(results) // 4 :] if outcome == "refused"]
    assert delays.count(0.0) > 0.9 * len(delays)


@run_in_virtual_time
async def test_burst_after_small_writes_is_admitted_whole():
    log = Log(5e7)
    await log.offer_writes(50, 10, 300)
    results = await asyncio.gather(*(log.send_write(250_000) for _ in range(400)))
    assert set(list_outcomes(results)) == {"committed"}
    assert max(delay for _, delay in results) < 1.2 * 400 * 250_000 / 5e7


@run_in_virtual_time
async def test_stall_refuses_no_write():
    log = Log(1e7)
    log.busy_until = log.get_time() + 3.5
    results = await log.offer_writes(100, 10, 100_000)
    assert set(list_outcomes(results)) == {"committed"}


@run_in_virtual_time
async def test_write_that_a_stall_keeps_queued_expires_and_may_be_retried():
    log = Log(1e7)
    log.busy_until = log.get_time() + 3.5
    results = await log.offer_writes(2, 100, 250_000, timeout=2.0)
    assert list_outcomes(results) == ["unknown", "expired"]


@run_in_virtual_time
async def test_small_writes_and_other_publishers_pass_an_overloading_publisher():
    log = Log(1e6)
    _, small, other = await asyncio.gather(
        log.offer_writes(900, 30, 100_000),
        log.offer_writes(300, 10, 1000),
        log.offer_writes(30, 1, 100_000, publisher=b"other"),
    )
    assert set(list_outcomes(small + other)) == {"committed"}
    assert max(delay for _, delay in small + other) < 2 * QUEUE_DURATION


@run_in_virtual_time
async def test_paced_writes_pass_in_bursts_and_are_refused_beyond_their_deadline():
    log = Log(1e9)
    results = await log.offer_writes(60, 3, 20_000, timeout=5.0, pacing_duration=1.0)
    assert [delay for _, delay in results[:3]] == pytest.approx([0, 0, 4 / 3], abs=0.05)
    assert set(list_outcomes(results)) == {"committed", "refused"}
    assert 20 <= list_outcomes(results).count("committed") <= 25


@run_in_virtual_time
async def test_cancelled_write_leaves_the_queue():
    log = Log(1e6)
    tasks = [asyncio.create_task(log.send_write(250_000)) for _ in range(3)]
    await asyncio.sleep(0.1)
    tasks[1].cancel()
    assert await tasks[2] == ("committed", pytest.approx(0.5 + 2 * ROUND_TRIP, abs=0.01))
