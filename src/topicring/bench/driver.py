"""One process's share of an open-loop stage: requests leave on schedule, whatever the responses."""

import asyncio
import functools
import gc
import random
import time
from collections import deque
from dataclasses import dataclass

import msgspec
import numpy as np

from topicring.bench import api
from topicring.bench.entry_pool import EntryPool
from topicring.bench.history import (
    Answer,
    History,
    Write,
    derive_write_vector,
    encode_registration,
    format_write_source,
)
from topicring.bench.http_client import HttpClient, Server
from topicring.bench.measurements import Traffic, increment_count, record_latency
from topicring.bench.schedule import Schedule, build_schedule
from topicring.bench.settings import Settings, Target
from topicring.model.api import DEFAULT_READ_TIMEOUT, QueryRequest, QueryStats, RegisterResponse
from topicring.runtime.tasks import TaskSet

LATENCY_LIMIT = 0.3
QUERY_TIMEOUT = DEFAULT_READ_TIMEOUT + 1.0
WRITE_TIMEOUT = 30.0
WRITE_FAILOVER_TIMEOUT = 3.0  # An entry peer that has lost power closes no connection.
MAX_QUERY_ATTEMPTS = 4
MAX_PENDING_REQUESTS = 8192
MIN_DESCRIPTOR_LIFETIME = 1.0
# With this many URLs for each process, they are divided up, which keeps connections few and warm.
MIN_URLS_PER_PROCESS = 16
_TIMER_RESOLUTION = 0.001


class _QueryOutcome(msgspec.Struct, gc=False):
    partial: bool
    stats: QueryStats


@dataclass(slots=True)
class _Query:
    vector: list[float]
    scheduled_at: float
    is_timed: bool
    is_checked: bool
    attempt_count: int = 0
    sent_at: float = 0.0  # Of the last attempt.


async def drive_share(
    target: Target, settings: Settings, stage_index: int, start_time: float, worker_index: int
) -> tuple[Traffic, History]:
    """Run the warm-up, then the timed requests from `start_time` on the monotonic clock."""
    schedule = build_schedule(settings, stage_index, worker_index)
    urls = target.entry_urls
    if len(urls) >= MIN_URLS_PER_PROCESS * settings.process_count:
        urls = urls[worker_index :: settings.process_count]
    gc.disable()  # A collection would count as the exchange's latency.
    try:
        async with HttpClient(urls) as client:
            driver = _Driver(client, target, settings, start_time)
            await driver.run_schedule(schedule)
    finally:
        gc.enable()
    return driver.traffic, driver.history


class _Driver:
    def __init__(
        self, client: HttpClient, target: Target, settings: Settings, start_time: float
    ) -> None:
        self.traffic = Traffic()
        self.history = History()
        self._client = client
        self._token = target.token
        self._registration_path = api.declare_topic_space("/v1/descriptors", target.topic_space)
        self._settings = settings
        self._start_time = start_time
        self._rng = random.Random()
        self._entries = EntryPool(client, self._rng)
        # Not derived from the seed: an interrupted run may have left its descriptors behind.
        self._stream_id = self._rng.getrandbits(48)
        self._registered: deque[Write] = deque()
        self._was_registration = False
        self._pending_count = 0
        self._tasks = TaskSet()
        self._decode_outcome = msgspec.json.Decoder(_QueryOutcome).decode

    async def run_schedule(self, schedule: Schedule) -> None:
        await self._entries.open_connections()
        times = (schedule.offsets + self._start_time).tolist()
        # A process that starts late shortens its warm-up instead of sending a burst.
        first_index = np.searchsorted(schedule.offsets, min(time.monotonic() - self._start_time, 0))
        for index in range(first_index, len(times)):
            scheduled_at = times[index]
            while (delay := scheduled_at - time.monotonic()) > 0:
                await asyncio.sleep(max(delay, _TIMER_RESOLUTION))
            if index % 64 == 0:
                await asyncio.sleep(0)  # Reads responses even when sending is behind schedule.
            self._start_request(schedule, index, scheduled_at, -delay)
        while self._pending_count:
            await asyncio.sleep(0.01)
        await self._entries.close()

    def _start_request(
        self, schedule: Schedule, index: int, scheduled_at: float, lag: float
    ) -> None:
        is_timed = scheduled_at >= self._start_time
        is_write, is_checked = schedule.is_write[index], schedule.is_checked[index]
        if is_timed:
            record_latency(self.traffic.send_delays, lag)
        self._pending_count += 1
        if is_write:
            self._tasks.spawn(self._run_write(scheduled_at, is_checked))
            return
        query = _Query(schedule.vectors[index].tolist(), scheduled_at, is_timed, is_checked)
        if self._pending_count > MAX_PENDING_REQUESTS:
            self._finish_query(query, "not_sent")
        else:
            self._send_query(query)

    def _send_query(self, query: _Query) -> None:
        server = self._entries.choose_server()
        body = msgspec.json.encode(QueryRequest(vector=query.vector, k=self._settings.k))
        query.attempt_count += 1
        query.sent_at = time.monotonic()
        deadline = query.scheduled_at + QUERY_TIMEOUT
        if self._settings.failover_timeout and query.attempt_count < MAX_QUERY_ATTEMPTS:
            timeout = self._settings.failover_timeout * query.attempt_count
            deadline = min(deadline, query.sent_at + timeout)
        request = server.format_request("POST", "/v1/query", body)
        handler = functools.partial(self._handle_query_response, query, server)
        self._client.send_request(server, request, deadline, handler)

    def _handle_query_response(
        self, query: _Query, server: Server, status: int, body: bytes
    ) -> None:
        if status == 200:
            self._finish_query(query, self._record_answer(query, body))
            return
        cause = api.get_failure_cause(status, body)
        if status < 0:
            self._entries.suspend_server(server)
            is_expired = time.monotonic() >= query.scheduled_at + QUERY_TIMEOUT
            if query.attempt_count < MAX_QUERY_ATTEMPTS and not is_expired:
                if query.is_timed:
                    increment_count(self.traffic.retries, f"query {cause}")
                self._send_query(query)
                return
        self._finish_query(query, cause)

    def _record_answer(self, query: _Query, body: bytes) -> str | None:
        """Return the cause if the answer is a miss."""
        try:
            outcome = self._decode_outcome(body)
        except msgspec.DecodeError:
            self._keep_answer(query, body)  # The checker reports it as wrong.
            return "malformed_response"
        if query.is_timed:
            increment_count(self.traffic.peers_contacted, outcome.stats.peers_contacted)
            increment_count(self.traffic.rounds, outcome.stats.rounds)
        if outcome.partial:
            return "partial"
        if query.is_checked:
            self._keep_answer(query, body)
        return None

    def _keep_answer(self, query: _Query, body: bytes) -> None:
        self.history.answers.append(Answer(query.vector, query.sent_at, time.monotonic(), body))

    def _finish_query(self, query: _Query, miss_cause: str | None) -> None:
        self._pending_count -= 1
        if not query.is_timed:
            return
        latency = time.monotonic() - query.scheduled_at
        if miss_cause is not None:
            increment_count(self.traffic.query_misses, miss_cause)
            latency = max(latency, QUERY_TIMEOUT)  # A quick refusal must not improve a quantile.
        elif latency < LATENCY_LIMIT:
            self.traffic.answered_in_time_count += 1
        second = int(query.scheduled_at - self._start_time)
        record_latency(self.traffic.query_latencies.setdefault(second, {}), latency)

    async def _run_write(self, scheduled_at: float, is_checked: bool) -> None:
        """Alternate between registering a new descriptor and deleting the oldest one."""
        try:
            cutoff = time.monotonic() - MIN_DESCRIPTOR_LIFETIME
            can_delete = self._registered and self._registered[0].registered_at < cutoff
            self._was_registration = not (self._was_registration and can_delete)
            if self._was_registration:
                write = await self._register_descriptor(scheduled_at)
            else:
                write = await self._delete_descriptor(scheduled_at)
            if is_checked:
                # A stale replica shows best in an immediate query for the written vector.
                vector = derive_write_vector(self._settings.profile, write.source).tolist()
                self._pending_count += 1
                self._send_query(_Query(vector, time.monotonic(), is_timed=False, is_checked=True))
        finally:
            self._pending_count -= 1

    async def _register_descriptor(self, scheduled_at: float) -> Write:
        source = format_write_source(self._stream_id, len(self.history.writes))
        key = api.generate_idempotency_key(self._rng)
        write = Write(source, key, time.monotonic())
        self.history.writes.append(write)
        body = encode_registration(self._settings, source)
        if response := await self._send_write(
            "POST", self._registration_path, body, key, scheduled_at
        ):
            write.registered_at = time.monotonic()
            write.id = msgspec.json.decode(response, type=RegisterResponse).id
            self._registered.append(write)
        return write

    async def _delete_descriptor(self, scheduled_at: float) -> Write:
        write = self._registered.popleft()
        write.deletion_sent_at = time.monotonic()
        key = api.generate_idempotency_key(self._rng)
        if await self._send_write("DELETE", f"/v1/descriptors/{write.id}", b"", key, scheduled_at):
            write.deleted_at = time.monotonic()
        return write

    async def _send_write(
        self, method: str, path: str, body: bytes, key: str, scheduled_at: float
    ) -> bytes | None:
        """Retry until acknowledged, so that a write's latency spans any stall. None is a miss."""
        traffic = self.traffic if scheduled_at >= self._start_time else Traffic()
        headers = api.format_write_headers(self._token, key)
        deadline = scheduled_at + WRITE_TIMEOUT
        failure_count = 0
        while True:
            server = self._entries.choose_server()
            request = server.format_request(method, path, body, headers)
            timeout = min(WRITE_FAILOVER_TIMEOUT * (failure_count + 1), deadline - time.monotonic())
            status, response = await self._client.fetch_response(server, request, timeout)
            if status == 200:
                record_latency(traffic.write_latencies, time.monotonic() - scheduled_at)
                return response
            cause = api.get_failure_cause(status, response)
            if status < 0:
                self._entries.suspend_server(server)
            is_expired = time.monotonic() + api.MAX_RETRY_DELAY >= deadline
            is_saturated = self._pending_count > MAX_PENDING_REQUESTS
            if is_expired or is_saturated or not api.is_retryable(status):
                increment_count(traffic.write_misses, cause)
                record_latency(traffic.write_latencies, WRITE_TIMEOUT)
                return None
            increment_count(traffic.retries, f"write {cause}")
            await asyncio.sleep(api.compute_retry_delay(failure_count, self._rng))
            failure_count += 1
