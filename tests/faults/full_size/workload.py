"""The queries of `topicring bench`, with recorded attempts and the latency of each operation."""

import asyncio
import contextlib
import itertools
import time

import msgspec
import numpy as np

from tests.faults.full_size.digest import reduce_answer
from tests.support.faults.exchange import fetch_json
from tests.support.faults.history import Query
from tests.support.faults.workload import RETRY_DELAY, Workload
from topicring.bench.workload import generate_vectors
from topicring.server.http.cursor import encode_cursor

# Four decimals keep the histories small, and are far below the spread of a topic.
DECIMALS = 4
QUERY_ATTEMPTS = 4
QUERY_TIMEOUT = 3.0
WRITE_TIMEOUT = 30.0
WRITE_FAILOVER_TIMEOUT = 3.0
PROBE_INTERVAL = 1.0
GROWTH_VECTORS = 10
GROWTH_COPIES = 50


class Operation(msgspec.Struct, array_like=True):
    """A query or a write with all its attempts. `scheduled_at` is a Unix time."""

    kind: str
    scheduled_at: float
    latency: float
    is_complete: bool


class ProfileWorkload(Workload):
    """Avoids a peer that gave no response until it is ready. `failover_timeout` may be None."""

    max_operations_in_flight = 4096
    write_row_counts = (1,) * 49 + (4,)
    has_shared_sources = False

    def __init__(self, recorder, manifest, seed, *, failover_timeout, operations_directory):
        if (manifest["metric"], manifest["bounds"]) != ("l2", [0, 1]):
            raise ValueError(f"the exchange must have metric l2 and bounds 0 1, got {manifest}")
        super().__init__(recorder, np.zeros(1), seed)
        self._failover_timeout = failover_timeout
        self._operations_path = operations_directory / f"{self._source_prefix[-12:]}.operations"
        self._operations = bytearray()
        self._vectors = []
        self._all_urls, self._record_call = recorder.get_urls(), recorder.record_call
        self._ready_urls, self._initial_urls = [], []
        recorder.get_urls = lambda: self._ready_urls or self._initial_urls or self._all_urls
        recorder.record_call = self._reduce_call

    def create_vector(self, topic=None):
        if not self._vectors:
            vectors = generate_vectors("topics", 256, self._random.integers(1 << 62))
            self._vectors = vectors.astype(float).round(DECIMALS).tolist()
        return self._vectors.pop()

    async def generate_load(self, *load):
        await self._probe_urls()
        self._initial_urls += self._ready_urls
        probing = asyncio.create_task(self._probe_periodically())
        await super().generate_load(*load)
        probing.cancel()
        self._operations_path.write_bytes(self._operations)

    async def _probe_urls(self):
        async def probe_url(url):
            document = await fetch_json(self.recorder.session, url + "/v1/status")
            if document and document["ready"]:
                self._ready_urls.append(url)

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(PROBE_INTERVAL):
                await asyncio.gather(*map(probe_url, set(self._all_urls) - set(self._ready_urls)))

    async def _probe_periodically(self):
        while True:
            await asyncio.sleep(PROBE_INTERVAL)
            await self._probe_urls()

    def _choose_url(self):
        return self._choose_item(self.recorder.get_urls())

    def _reduce_call(self, call):
        if isinstance(call, Query) and call.status == 200:
            reduce_answer(call)
        if call.status is None and call.url in self._ready_urls:
            self._ready_urls.remove(call.url)
        call.start, call.end = round(call.start, 6), round(call.end, 6)
        self._record_call(call)

    def _record_operation(self, kind, scheduled_time, is_complete):
        latency = time.monotonic() - scheduled_time
        operation = Operation(kind, round(time.time() - latency, 1), round(latency, 4), is_complete)
        self._operations += msgspec.json.encode(operation) + b"\n"

    async def _run_query(self, scheduled_time, vector=None):
        vector, options = vector or self.create_vector(), {}
        for attempt in range(1, QUERY_ATTEMPTS + 1):
            if self._failover_timeout:
                options["url"] = self._choose_url()
                timeout = attempt * self._failover_timeout
                options["response_timeout"] = timeout if attempt < QUERY_ATTEMPTS else QUERY_TIMEOUT
            query = await self.recorder.send_query(vector, **options)
            if query.status or query.end > scheduled_time + QUERY_TIMEOUT:
                break
        is_complete = query.is_complete and query.end < scheduled_time + QUERY_TIMEOUT
        self._record_operation("query", scheduled_time, is_complete)

    async def _run_write(self, scheduled_time):
        if self._acknowledged_writes and self._random.random() < 0.05:
            original = self._choose_item(self._acknowledged_writes)
            write = await self.recorder.send_write(original.rows, original.idempotency_key)
        else:
            write = await self._write_with_retries(self._choose_rows())
            self._record_operation("write", scheduled_time, write.status == 200)
        row = write.rows[0]
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._run_query(time.monotonic(), row.vector))
            if row.id:
                tasks.create_task(self.recorder.send_lookup(row))

    async def _write_with_retries(self, rows):
        deadline, key, options = time.monotonic() + WRITE_TIMEOUT, None, {}
        for attempt in itertools.count(1):
            if self._failover_timeout:
                timeout = attempt * WRITE_FAILOVER_TIMEOUT
                options = {"timeout_ms": 15_000, "response_timeout": timeout}
                options["url"] = self._choose_url()
            write = await self.recorder.send_write(rows, key, **options)
            if write.status in (200, 400) or write.end > deadline:
                break
            key = write.idempotency_key
            await asyncio.sleep(RETRY_DELAY * min(attempt, 10))
        if write.status == 200:
            self._remember_write(write)
        return write

    async def _generate_drift(self, row_rate):
        """Add `row_rate` rows a second to the largest range, which makes the ranges shift."""
        await self._schedule_operations(self._grow_range, row_rate / GROWTH_VECTORS / GROWTH_COPIES)

    async def _grow_range(self, scheduled_time):
        session, url = self.recorder.session, self._choose_url()
        ring = await fetch_json(session, url + "/v1/ring") or {"ranges": []}
        if not (ranges := [entry for entry in ring["ranges"] if not entry["handoff"]]):
            return
        largest = max(ranges, key=lambda entry: entry["descriptor_count"])
        cursor = encode_cursor(bytes.fromhex(largest["start"]), None, None)
        page = await fetch_json(session, f"{url}/v1/descriptors?limit=100&cursor={cursor}")
        if page and page["descriptors"]:
            centres = [self._choose_item(page["descriptors"])["vector"]] * GROWTH_VECTORS
            vectors = self._random.normal(centres, 0.001).round(DECIMALS).tolist()
            rows = [self.create_row(vector) for vector in vectors for _ in range(GROWTH_COPIES)]
            await self.recorder.send_write(rows)
