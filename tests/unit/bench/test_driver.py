"""The load generator against scripted HTTP servers."""

import asyncio
import contextlib
import time

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from topicring.bench.driver import QUERY_TIMEOUT, drive_share
from topicring.bench.loader import load_share
from topicring.bench.measurements import add_counts
from topicring.bench.settings import BenchmarkError, Settings, Target

STATS = {"peers_contacted": 3, "ranges_searched": 3, "rounds": 2}
ANSWER = {"results": [], "partial": False, "missing_ranges": [], "stats": STATS}
QUERY_COUNT = 40


@contextlib.asynccontextmanager
async def start_servers(*handlers):
    async with contextlib.AsyncExitStack() as stack:
        servers = [await stack.enter_async_context(RawTestServer(item)) for item in handlers]
        urls = [str(server.make_url("")) for server in servers]
        yield Target(urls, urls, "token")


async def drive_servers(*handlers, **options):
    options = {"query_rates": (200,), "write_rate": 0, **options}
    settings = Settings(warmup=0, duration=0.2, process_count=1, **options)
    async with start_servers(*handlers) as target:
        return await drive_share(target, settings, 0, time.monotonic(), 0)


async def answer_query(request):
    return web.json_response(ANSWER)


async def test_queries_are_sent_without_waiting_for_responses():
    all_arrived = asyncio.Barrier(QUERY_COUNT)

    async def answer_together(request):
        if request.path == "/v1/query":
            await all_arrived.wait()
        return await answer_query(request)

    traffic, history = await drive_servers(answer_together, check_count=10)
    assert (traffic.query_misses, traffic.peers_contacted) == ({}, {3: QUERY_COUNT})
    assert len(history.answers) == 10


@pytest.mark.parametrize(
    ("status", "body", "cause"),
    [
        (200, ANSWER | {"partial": True}, "partial"),
        (429, {"error": {"code": "overloaded", "message": ""}}, "overloaded"),
    ],
)
async def test_miss_is_counted_by_cause_and_as_slow(status, body, cause):
    async def send_miss(request):
        return web.json_response(body, status=status)

    traffic, history = await drive_servers(send_miss)
    assert (traffic.query_misses, history.answers) == ({cause: QUERY_COUNT}, [])
    assert min(add_counts(traffic.query_latencies.values())) >= QUERY_TIMEOUT * 1e6


async def test_query_fails_over_when_a_connection_closes():
    async def close_connection(request):
        if request.path != "/livez":
            request.transport.abort()
        return web.Response()

    traffic, _ = await drive_servers(close_connection, answer_query)
    assert (traffic.query_misses, traffic.rounds) == ({}, {2: QUERY_COUNT})
    assert traffic.retries["query connection_failed"] >= 1


async def test_write_is_retried_with_the_same_key():
    keys = set()

    async def accept_second_attempt(request):
        key = request.headers.get("Idempotency-Key")
        if key is None or key in keys:
            return web.json_response({"id": key})
        keys.add(key)
        return web.json_response({"error": {"code": "outcome_unknown"}}, status=504)

    options = {"query_rates": (0,), "write_rate": 50, "check_count": 0}
    traffic, history = await drive_servers(accept_second_attempt, **options)
    assert (traffic.retries, traffic.write_misses) == ({"write outcome_unknown": 10}, {})
    assert all(write.id == write.idempotency_key for write in history.writes)


async def test_load_retries_a_partly_failed_batch_but_not_a_refused_token():
    statuses, keys, sources = [207, 429, 401], [], []

    async def send_next_status(request):
        keys.append(request.headers["Idempotency-Key"])
        sources.append(
            [descriptor["source"] for descriptor in (await request.json())["descriptors"]]
        )
        failure = {"id": "", "error": {"code": "overloaded", "message": ""}}
        body = {"results": [{"id": ""}, failure] * 5} if statuses[0] == 207 else {}
        return web.json_response(body, status=statuses.pop(0))

    async with start_servers(send_next_status) as target:
        with pytest.raises(BenchmarkError, match="http_401"):
            await load_share(target, Settings(descriptor_count=10, process_count=1), 0)
    assert keys == [keys[0]] * 3
    assert sources[1] == sources[2] == sources[0][1::2]
