"""The window of reads, over a model of one uplink with a FIFO queue."""

import asyncio
import collections
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import pytest

from tests.support.fake_coordinator import get_elapsed_time, run_in_virtual_time
from tests.support.lagging_runtime import LaggingRuntime
from tests.support.waiting import wait_until
from topicring.model.errors import OverloadedError
from topicring.server.http.read_window import (
    INITIAL_WINDOW,
    MAX_RETRY_AFTER_SECONDS,
    MIN_WINDOW,
    ReadWindow,
)
from topicring.server.http.responses import build_error_response

RESPONSES_PER_SECOND = 75  # Of 16 KB at 10 Mbit/s.


@dataclass(eq=False)
class Connection:
    delivery_time: float = 0.0

    def has_unacknowledged_bytes(self):
        return get_elapsed_time() < self.delivery_time


class Uplink:
    def __init__(self, rate=RESPONSES_PER_SECOND, search_duration=0.002):
        self.counts, self.max_delay, self.refusal = collections.Counter(), 0.0, None
        self._rate, self._search_duration, self._idle_time = rate, search_duration, 0.0
        monitor = LaggingRuntime().monitor
        monitor.has_remote_peers = True
        self._window = ReadWindow(monitor, get_elapsed_time, lambda: self.get_delay() > 0.05)

    def get_delay(self):
        return max(self._idle_time - get_elapsed_time(), 0.0)

    async def send_read(self, client):
        connection, window = Connection(), self._window
        if not window.try_admit_read(connection, client, get_elapsed_time()):
            self.counts["waits"] += 1
            try:
                await window.wait_for_slot(connection, client, 1.0)
            except OverloadedError as error:
                self.refusal = error
                return
        await asyncio.sleep(self._search_duration)
        self.max_delay = max(self.max_delay, self.get_delay())
        self._idle_time = get_elapsed_time() + self.get_delay() + 1 / self._rate
        connection.delivery_time = self._idle_time
        window.record_response(connection)
        self.counts[client] += 1

    async def send_reads(self, client, rate, duration):
        tasks = []
        for _ in range(int(rate * duration)):
            tasks.append(asyncio.create_task(self.send_read(client)))
            await asyncio.sleep(1 / rate)
        await asyncio.gather(*tasks)


@pytest.mark.parametrize("factor", [1.5, 3, 20])
@run_in_virtual_time
async def test_overload_fills_the_link_without_a_long_queue_and_ends_with_its_cause(factor):
    uplink = Uplink()
    await asyncio.gather(
        uplink.send_reads("heavy", factor * RESPONSES_PER_SECOND, 10),
        uplink.send_reads("light", 5, 10),
    )
    assert uplink.counts["heavy"] > 0.8 * 10 * RESPONSES_PER_SECOND
    assert uplink.counts["light"] == 50
    assert uplink.max_delay < 0.3
    uplink.counts.clear()
    await uplink.send_reads("heavy", 0.8 * RESPONSES_PER_SECOND, 5)
    assert uplink.counts["heavy"] == 0.8 * 5 * RESPONSES_PER_SECOND


@pytest.mark.parametrize(("factor", "expected"), [(1.5, 1), (10, MAX_RETRY_AFTER_SECONDS)])
@run_in_virtual_time
async def test_retry_after_rises_with_the_overload(factor, expected):
    uplink, refusals = Uplink(), []
    asyncio.get_running_loop().call_later(4, lambda: refusals.append(uplink.refusal))
    await uplink.send_reads("client", factor * RESPONSES_PER_SECOND, 5)
    assert ("Retry-After", str(expected)) in build_error_response(refusals[0]).headers


@run_in_virtual_time
async def test_slow_searches_on_a_free_link_are_never_refused():
    uplink = Uplink(rate=100_000, search_duration=2.0)
    await asyncio.gather(*(uplink.send_read("burst") for _ in range(1600)))
    await uplink.send_reads("steady", 500, 5)
    assert (uplink.counts["burst"], uplink.counts["steady"]) == (1600, 2500)


@run_in_virtual_time
async def test_burst_of_fast_reads_is_not_limited_by_the_polls():
    uplink = Uplink(rate=1_000_000, search_duration=0.001)
    await asyncio.gather(*(uplink.send_read("burst") for _ in range(10_000)))
    assert uplink.counts["burst"] == 10_000


@run_in_virtual_time
async def test_few_concurrent_reads_never_wait_on_a_congested_link():
    uplink = Uplink(rate=1)
    for _ in range(5):
        await asyncio.gather(*(uplink.send_read("client") for _ in range(MIN_WINDOW)))
        await asyncio.sleep(uplink.get_delay() + 0.001)
    assert uplink.counts == {"client": 5 * MIN_WINDOW}


def test_server_refuses_reads_but_not_writes_while_the_window_is_full(server, monkeypatch):
    server.coordinator.admission.monitor.has_remote_peers = True
    server.peer.is_network_congested = True
    answer_query, is_released = server.coordinator.query, threading.Event()

    async def answer_later(*arguments):
        await asyncio.to_thread(is_released.wait, 60)
        return await answer_query(*arguments)

    def send_query(timeout_ms):
        path = f"/v1/query?timeout_ms={timeout_ms}"
        return server.send_request("POST", path, {"vector": [0, 0, 0]}).status

    assert server.openapi  # The harness fetches it once.
    monkeypatch.setattr(server.coordinator, "query", answer_later)
    with ThreadPoolExecutor(INITIAL_WINDOW) as pool:
        statuses = pool.map(send_query, [120_000] * INITIAL_WINDOW)
        try:
            wait_until(server.coordinator.admission.monitor.is_network_congested)
            assert send_query(100) == 429
            server.register_descriptor([0, 0, 0], "source")
        finally:
            is_released.set()
        assert set(statuses) == {200}
