"""Occupies a coordinator's admission control, and sets its overload level."""

import asyncio
import contextlib

from topicring.coordinator.admission import (
    SLOW_READ_DURATION,
    estimate_read,
)
from topicring.model.errors import OverloadedError


async def report_level(exchange, names, level):
    await run_reads(exchange.coordinator.admission)
    monitor = exchange.coordinator.admission.monitor
    for name in names:
        monitor.record_report(name, name, level, asyncio.get_running_loop().time())


QUERY, LARGE_QUERY = estimate_read(20), estimate_read(1000)


@contextlib.contextmanager
def hold_request(admission, demand=QUERY, client="client"):
    ticket = admission.admit_request(client, demand, admission._runtime.get_time())
    try:
        yield ticket
    finally:
        admission.release_request(ticket)


async def run_reads(admission, read_count=2, duration=4 * SLOW_READ_DURATION):
    with contextlib.suppress(OverloadedError), contextlib.ExitStack() as stack:
        for _ in range(read_count):
            stack.enter_context(hold_request(admission))
            await asyncio.sleep(duration / read_count)
