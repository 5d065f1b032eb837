"""A burst of requests, slow clients and a bulk load, all aimed at a leader."""

import asyncio
import contextlib
import json
import re
import resource
from collections import Counter
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.support.faults.exchange import wait_until
from tests.support.faults.network import parse_address

MIB = 1 << 20
# Far more queries with k = 1,000 than `admission.MAX_COST` admits, but below the connection limit.
BURST_CONNECTION_COUNT = 2048


def read_peak_memory(pid):
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return 1024 * next(int(line.split()[1]) for line in lines if line.startswith("VmHWM"))


@pytest.fixture
async def exchange(start_exchange):
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    return await start_exchange(5)


@contextlib.asynccontextmanager
async def open_connections(url, count):
    """Raw streams cost the client less than a request costs the peer, so the peer saturates."""
    connections = [await asyncio.open_connection(*parse_address(url)) for _ in range(count)]
    try:
        yield connections
    finally:
        for _, writer in connections:
            writer.transport.abort()


def build_headers(exchange, path, content_length):
    return (
        f"POST {path} HTTP/1.1\r\nHost: peer\r\nContent-Length: {content_length}\r\n"
        f"Authorization: Bearer {exchange.cluster.token}\r\n\r\n"
    ).encode()


async def read_response(reader):
    """Return the status code."""
    headers = (await reader.readuntil(b"\r\n\r\n")).lower()
    await reader.readexactly(int(re.search(rb"content-length: (\d+)", headers)[1]))
    status = int(headers.split()[1])
    assert status != 429 or re.search(rb"retry-after: \d+", headers)
    return status


@contextlib.asynccontextmanager
async def monitor_leader(exchange, max_memory_growth):
    """Yield the leader's URL; then require the promises, no election and bounded memory."""
    [key_range] = await exchange.wait_until_healthy()
    status = await exchange.fetch_status(key_range["leader"])
    initial_memory = read_peak_memory(status["pid"])
    yield exchange.get_url(status["name"])
    await exchange.verify_promises()
    assert {status["term"] for status in await exchange.fetch_statuses()} == {status["term"]}
    assert read_peak_memory(status["pid"]) - initial_memory < max_memory_growth


async def test_excess_queries_are_refused(exchange):
    # Long sources and the largest k make each query expensive.
    rows = [exchange.workload.create_row([9.0] * 16) for _ in range(1000)]
    await exchange.write_rows([replace(row, source=row.source.ljust(1000, "x")) for row in rows])
    body = json.dumps({"vector": rows[0].vector, "k": 1000}).encode()
    request = build_headers(exchange, "/v1/query", len(body)) + body
    status_counts = Counter()
    async with (
        monitor_leader(exchange, max_memory_growth=300 * MIB) as url,
        open_connections(url, BURST_CONNECTION_COUNT) as connections,
    ):
        for _ in range(10):
            for _, writer in connections:
                writer.write(request)
            reads = [read_response(reader) for reader, _ in connections]
            status_counts.update(await asyncio.gather(*reads))
    assert {200, 429} <= status_counts.keys() <= {200, 429, 503}


async def test_stalled_uploads_use_bounded_memory(exchange):
    unfinished_body = b'{"descriptors": [' + b" " * (16 * MIB)
    async with (
        monitor_leader(exchange, max_memory_growth=256 * MIB) as url,
        open_connections(url, 32) as connections,
    ):
        reads = [asyncio.create_task(read_response(reader)) for reader, _ in connections]
        for _, writer in connections:
            writer.write(build_headers(exchange, "/v1/descriptors/batch", 17 * MIB))
            writer.write(unfinished_body)
            with contextlib.suppress(ConnectionError):
                await writer.drain()
        assert (await exchange.recorder.send_query([0.0] * 16, url=url)).is_complete
        await exchange.write_rows([exchange.workload.create_row()], url=url)
        await wait_until(lambda: all(read.done() for read in reads), "the peer ends every upload")
    outcomes = await asyncio.gather(*reads, return_exceptions=True)
    for outcome in outcomes:
        assert outcome in (400, 429) or isinstance(outcome, ConnectionError | EOFError)
    # A body that is kept until it times out gets 400. At most 8 fit in the documented 128 MiB.
    assert outcomes.count(400) <= 8


async def test_bulk_load_causes_no_election(exchange):
    workload = exchange.workload
    batches = [[workload.create_row() for _ in range(10_000)] for _ in range(8)]
    async with monitor_leader(exchange, max_memory_growth=512 * MIB) as url:
        writes = await asyncio.gather(*(exchange.write_rows(rows, url=url) for rows in batches))
        exchange.loaded_rows += [row for write in writes for row in write.rows]
