"""Open-loop writes to one group whose members have links of 10 Mbit/s."""

import asyncio
import io
import itertools

from tests.support.simulation.scenario import MIN_BYTES_PER_SECOND
from tests.support.simulation.script import run_script
from topicring.model.api import DEFAULT_WRITE_TIMEOUT

MEMBER_COUNT = 11
METADATA_BYTES = 900
COMPRESSED_ROW_BYTES = 510  # The metadata is hexadecimal text.
REQUEST_BYTES = 30  # A request's id, digest and position in a merged entry, compressed.
OVERLOAD_FACTOR = 3
WARMUP_DURATION = 10.0


def compute_capacity(row_count, member_count=MEMBER_COUNT):
    """Return the rows a second that the leader's link can carry to all other members."""
    row_bytes = COMPRESSED_ROW_BYTES + (REQUEST_BYTES if row_count == 1 else 0)
    return MIN_BYTES_PER_SECOND / (member_count - 1) / row_bytes


class OpenLoopWriter:
    def __init__(self, controller, publisher, row_count, row_rate, retry_delays=()):
        self.latencies = []  # Of the acknowledged requests.
        self._controller = controller
        self._publisher = publisher
        self._retry_delays = retry_delays
        self._row_count = row_count
        self._request_rate = row_rate / row_count
        self._rng = controller.exchange.scheduler.create_rng(f"{publisher}/{row_count}")
        self._source_numbers = itertools.count()

    async def run(self, duration):
        """Return the share of the requests that were acknowledged."""
        scheduler, tasks = self._controller.exchange.scheduler, []
        end_time = scheduler.now + duration
        while scheduler.now < end_time:
            tasks.append(asyncio.create_task(self._send_request()))
            await asyncio.sleep(self._rng.expovariate(self._request_rate))
        await asyncio.gather(*tasks)
        return len(self.latencies) / len(tasks)

    async def _send_request(self):
        client, scheduler = self._controller.client, self._controller.exchange.scheduler
        vectors = [[self._rng.random(), self._rng.random()] for _ in range(self._row_count)]
        sources = [f"{self._row_count}/{next(self._source_numbers)}" for _ in vectors]
        request = client.create_registration(self._publisher, vectors, sources)
        start_time = scheduler.now
        for delay in (*self._retry_delays, None):
            if await client.send_write(request, DEFAULT_WRITE_TIMEOUT):
                self.latencies.append(scheduler.now - start_time)
                return
            if delay is not None:
                await asyncio.sleep(delay)


def run_congested_script(script, member_count=MEMBER_COUNT):
    """Run `script` on one group. Check that no member was blamed, and no outcome was unknown."""
    log_stream = io.StringIO()

    async def run_steps(controller):
        exchange = controller.exchange
        for node in exchange.nodes.values():
            exchange.limit_bandwidth(node.host, MIN_BYTES_PER_SECOND)
        await asyncio.sleep(WARMUP_DURATION)
        log_stream.truncate(0)
        await script(controller)
        events = ("demoting", "handing over")
        lines = log_stream.getvalue().splitlines()
        assert [line for line in lines if any(event in line for event in events)] == []
        assert exchange.counters["rows.unknown"] == 0

    options = {"metadata_bytes": METADATA_BYTES, "initial_row_count": 30}
    run_script(run_steps, (member_count,), log_stream, **options)


async def measure_goodput(controller, load, duration):
    """Return the rows a second that are acknowledged in `duration`, while `load` runs."""
    counters, task = controller.exchange.counters, asyncio.ensure_future(load)
    await asyncio.sleep(WARMUP_DURATION)
    initial_count = counters["rows.acknowledged"]
    await asyncio.sleep(duration)
    goodput = (counters["rows.acknowledged"] - initial_count) / duration
    await task
    print(f"goodput: {goodput:.1f} rows/s, {dict(counters)}")
    return goodput
