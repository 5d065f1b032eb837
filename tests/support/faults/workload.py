"""An open-loop workload of queries, registrations, replacements, deletions and duplicates."""

import asyncio
import contextlib
import itertools
import math
import time
import uuid
from collections import deque

import numpy as np
from msgspec.structs import replace

from tests.support.faults import updates
from tests.support.faults.history import PART_SEPARATOR, Query, Row

WRITE_ATTEMPTS = 5
RETRY_DELAY = 0.2
# The share of acknowledged writes that are never overwritten, so that their loss stays observable.
FINAL_WRITE_SHARE = 0.25
# The share of writes that are also followed by queries with options.
OPTION_QUERY_SHARE = 0.25
TOPIC_COUNT = 64
BOUNDS = (-1.0, 2.0)
SPREAD = 0.1  # Of a topic, relative to that of the topics.
DRIFT_TOPIC_COUNT = 6
DRIFT_BATCH_SIZE = 100
DRIFT_BATCH_INTERVAL = 0.1


def create_topics(manifest):
    """Return the same topic centres in every process, so that each reads the others' writes."""
    shape = (TOPIC_COUNT, manifest["dimensions"])
    return np.random.default_rng(0).uniform(*manifest["bounds"], shape)


def create_sample(dimensions):
    """Return vectors near the topics of an exchange with BOUNDS, to fit it to."""
    topics, rng = (
        create_topics({"dimensions": dimensions, "bounds": BOUNDS}),
        np.random.default_rng(1),
    )
    return rng.normal(rng.choice(topics, 2000), SPREAD * np.std(topics))


class Workload:
    max_operations_in_flight = 256
    write_row_counts = (1, 1, 1, 4)
    has_shared_sources = True
    has_newer_filters = False  # A ring with a peer of release 0.6.0 refuses `words`.

    def __init__(self, recorder, topics, seed):
        self.recorder = recorder
        self.topics = topics
        self.skipped_count = 0
        self._spread = SPREAD * float(np.std(topics[:10_000]))
        self._random = np.random.default_rng(seed)
        self._option_random = self._random.spawn(1)[0]
        self._source_prefix = f"urn:faults:{uuid.uuid4().hex[:12]}"
        self._sequence = itertools.count(1)
        # The last acknowledged row of each descriptor that has no write in flight.
        self.idle_rows = []
        self._acknowledged_writes = deque(maxlen=200)
        self._is_stopped = asyncio.Event()

    def create_vector(self, topic=None):
        topic = self._choose_item(self.topics) if topic is None else topic
        return self._random.normal(topic, self._spread).tolist()

    def create_row(self, vector=None):
        number = next(self._sequence)
        return Row(f"{self._source_prefix}:{number}", number, vector=vector or self.create_vector())

    async def generate_load(self, query_rate, write_rate, drift_row_count=0):
        """Run until `stop_load`, then wait for the operations in flight."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._schedule_operations(self._run_query, query_rate))
            tasks.create_task(self._schedule_operations(self._run_write, write_rate))
            tasks.create_task(self._generate_drift(drift_row_count))

    async def generate_updates(self, rate, is_stopped=None):
        """Run the operations of `updates` until `is_stopped` is set, or else until `stop_load`."""
        rates = {
            lambda _: updates.run_overlapping_updates(self): rate,
            lambda _: updates.run_cancellation(self): rate,
            lambda _: self.recorder.fetch_count(): min(rate, updates.COUNT_RATE),
        }
        await asyncio.gather(
            *(self._schedule_operations(*arguments, is_stopped) for arguments in rates.items())
        )

    def stop_load(self):
        self._is_stopped.set()

    def _choose_item(self, items):
        return items[self._random.integers(len(items))]

    async def _schedule_operations(self, run_operation, rate, is_stopped=None):
        in_flight, is_stopped = set(), is_stopped or self._is_stopped
        next_time = time.monotonic()
        async with asyncio.TaskGroup() as tasks:
            while rate and not is_stopped.is_set():
                if len(in_flight) < max(self.max_operations_in_flight, rate):
                    task = tasks.create_task(run_operation(next_time))
                    in_flight.add(task)
                    task.add_done_callback(in_flight.remove)
                else:
                    self.skipped_count += 1
                next_time += self._random.exponential(1 / rate)
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(next_time - time.monotonic()):
                        await is_stopped.wait()

    async def _generate_drift(self, row_count):
        """Move `row_count` descriptors from topic to topic, so that range boundaries follow."""
        batch_count = math.ceil(row_count / DRIFT_BATCH_SIZE)
        bounds = self.topics[:10_000].min(0), self.topics[:10_000].max(0)
        batches = deque(
            [self.create_row(self.create_vector(topic)) for _ in range(DRIFT_BATCH_SIZE)]
            for topic in (self._random.uniform(*bounds) for _ in range(DRIFT_TOPIC_COUNT))
            for _ in range(batch_count)
        )
        while batches and not self._is_stopped.is_set():
            version = next(self._sequence)
            rows = [replace(row, version=version) for row in batches.popleft()]
            batches.append((await self._write_with_retries(rows)).rows)
            if rows := [replace(row, version=None) for row in batches[-1 - batch_count] if row.id]:
                await self._write_with_retries(rows)
            await asyncio.sleep(DRIFT_BATCH_INTERVAL)

    async def _run_query(self, scheduled_time):
        await self.recorder.send_query(self.create_vector(), self._choose_item([1, 20, 20, 100]))

    async def _run_write(self, scheduled_time):
        if self._acknowledged_writes and self._random.random() < 0.1:
            original = self._choose_item(self._acknowledged_writes)
            write = await self.recorder.send_write(original.rows, original.idempotency_key)
        else:
            write = await self._write_with_retries(self._choose_rows())
        # A stale replica is most likely to be observed right after the response. The reads are
        # concurrent, because the first one makes the leader send a deferred commit notification.
        row = write.rows[0]
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.recorder.send_query(row.vector, k=5))
            if row.id:
                tasks.create_task(self.recorder.send_lookup(row))
            if self._option_random.random() < OPTION_QUERY_SHARE:
                tasks.create_task(self._run_option_queries(row))

    async def _run_option_queries(self, row):
        """Versions ascend, so a replacement moves `row` across the bound of these filters."""
        bound, prefix = row.version or 0, {"prefix": self._source_prefix}
        choices = [
            {"filter": {"metadata.version": {"gte": bound}, "source": prefix}},
            {"filter": {"metadata.version": {"lt": bound}}, "max_distance": 5 * self._spread},
            {"filter": {"metadata.version": {"not_in": [bound]}}, "distinct": "source"},
            {"distinct": "source"},
            {"after": {"distance": 0.0, "id": row.id or "0" * 96}},
        ]
        if self.has_newer_filters:
            alternatives = [{"source": {"words": row.source}}, {"metadata/version": {"gt": bound}}]
            choices += [
                {"filter": alternatives[0]},
                {"filter": {"any_of": alternatives}},
                {"filter": {"metadata/version": {"exists": False}}},
            ]
        if self._option_random.random() < 0.25:
            queries = [Query(row.vector, 5, options=options) for options in [{}, *choices]]
            await self.recorder.send_query_batch(queries)
        else:
            options = choices[self._option_random.integers(len(choices))]
            await self.recorder.send_query(row.vector, 5, options)

    def _create_rows(self, row_count):
        """Some writes give all their rows one source."""
        rows = [self.create_row() for _ in range(row_count)]
        if row_count == 1 or not self.has_shared_sources or self._option_random.random() < 0.5:
            return rows
        offsets = self._option_random.normal(0, self._spread / 10, (row_count, len(rows[0].vector)))
        return [
            Row(f"{rows[0].source}{PART_SEPARATOR}{part}", row.version, vector=vector.tolist())
            for part, (row, vector) in enumerate(zip(rows, offsets + rows[0].vector, strict=True))
        ]

    def _choose_rows(self):
        row_count = self._choose_item(self.write_row_counts)
        if len(self.idle_rows) < 20 or self._random.random() < 0.4:
            return self._create_rows(row_count)
        version = None if self._random.random() < 0.6 else next(self._sequence)
        rows = [self.idle_rows.pop(-self._random.integers(1, 16)) for _ in range(row_count)]
        return [replace(row, version=version) for row in rows]

    async def _write_with_retries(self, rows):
        write = await self.recorder.send_write(rows)
        for _ in range(WRITE_ATTEMPTS - 1):
            if write.status in (200, 400):
                break
            await asyncio.sleep(RETRY_DELAY)
            write = await self.recorder.send_write(rows, write.idempotency_key)
        if write.status == 200:
            self._remember_write(write)
        return write

    def _remember_write(self, write):
        if self._random.random() >= FINAL_WRITE_SHARE:
            self.idle_rows += write.rows
        self._acknowledged_writes.append(write)
