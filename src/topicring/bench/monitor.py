"""Observation of the exchange: the ring's layout, and each peer's CPU time and memory."""

import asyncio
import time

import msgspec

from topicring.bench.api import ExchangeApi
from topicring.bench.http_client import HttpClient, Server
from topicring.bench.settings import Settings
from topicring.model.api import Ring, Status, WorkerStatus

POLL_INTERVAL = 0.5
STATUS_TIMEOUT = 3.0
STATUS_SPACING = 0.001  # A burst of status requests would show in the measured latency.
MAX_IDLE_WINDOWS = 8


async def wait_until_settled(api: ExchangeApi, settings: Settings) -> tuple[Ring, float | None]:
    """Return the ring, and the seconds until its last change; None if it is still changing."""
    started_at = changed_at = time.monotonic()
    # Each poll asks another peer, whose map may be older: only a new generation is a change.
    known_generations: set[tuple[str, int]] = set()
    while True:
        ring = await api.read_json("/v1/ring", Ring)
        now = time.monotonic()
        generations = {(entry.group, entry.generation) for entry in ring.ranges}
        is_moving = not ring.complete or any(entry.handoff for entry in ring.ranges)
        if is_moving or (known_generations and not generations <= known_generations):
            changed_at = now
        known_generations |= generations
        if now - changed_at >= settings.settle_time:
            return ring, changed_at - started_at
        if now - started_at >= settings.settle_timeout:
            return ring, None
        await asyncio.sleep(POLL_INTERVAL)


async def measure_cpu(client: HttpClient, duration: float) -> dict[str, float]:
    """Return the cores that each peer uses over the next `duration` seconds, unless it restarts."""
    before, _ = await asyncio.gather(read_statuses(client), asyncio.sleep(duration))
    cores = {}
    for name, (end_time, end) in (await read_statuses(client)).items():
        if name in before and before[name][1].pid == end.pid:
            start_time, start = before[name]
            cores[name] = (end.cpu_seconds - start.cpu_seconds) / (end_time - start_time)
    return cores


async def measure_idle_cpu(client: HttpClient, duration: float) -> dict[str, float]:
    """Measure until two windows agree, since compactions and snapshots outlast a load."""
    cores = await measure_cpu(client, duration)
    for _ in range(MAX_IDLE_WINDOWS - 1):
        previous, cores = cores, await measure_cpu(client, duration)
        if abs(sum(cores.values()) - sum(previous.values())) <= 0.2 * sum(previous.values()):
            break
    return cores


async def read_statuses(
    client: HttpClient, query: str = ""
) -> dict[str, tuple[float, WorkerStatus]]:
    """Return the time and status of each peer that responds, by name."""
    statuses: dict[str, tuple[float, WorkerStatus]] = {}

    async def read_status(index: int, server: Server) -> None:
        await asyncio.sleep(index * STATUS_SPACING)
        request = server.format_request("GET", f"/v1/status{query}")
        http_status, body = await client.fetch_response(server, request, STATUS_TIMEOUT)
        if http_status == 200:
            status = msgspec.json.decode(body, type=Status)
            for worker in status.workers or [status]:
                statuses[worker.name] = time.monotonic(), worker

    await asyncio.gather(*(read_status(*item) for item in enumerate(client.servers)))
    return statuses
