"""An open-loop mix of reads and writes, concentrated on the keys that changed last."""

import asyncio
import bisect
import collections
import itertools
import math

from tests.support.simulation.client import WRITE_TIMEOUT, CheckedClient
from tests.support.simulation.history import ViolationError
from tests.support.simulation.options import OptionSource
from tests.support.simulation.updates import UpdateSource
from tests.support.simulation.vectors import VectorSource
from topicring.curve.interval import KEY_SPACE_START
from topicring.runtime.tasks import TaskSet

_PUBLISHERS = ("alpha", "alpha2", "beta")
_MAX_BATCH_ROWS = 1000
_MAX_ATTEMPTS = 4
_LARGE_DELETION_KEY_COUNTS = (65, 300)
_FINAL_REQUEST_COUNT = 5
_FINAL_TIMEOUT = 60.0


class Workload:
    def __init__(self, exchange):
        self.client = CheckedClient(exchange)
        self._exchange = exchange
        self._history = self.client.history
        self._rng = exchange.scheduler.create_rng("workload")
        self._vectors = VectorSource(
            exchange.manifest, self._rng, exchange.scenario.uniform_fraction
        )
        self._options = OptionSource(exchange, self.client)
        self._source_numbers = itertools.count()
        self._recent_keys = collections.deque(maxlen=8)
        self._requests = []
        self._source_deletions = []
        self._tasks = TaskSet()
        self._initial_requests = []
        self._initial_load = None
        self._active_count = 0
        self._is_stopping = False

    def start(self):
        self._initial_load = self._start_operation(self._load_initial_rows)
        self.resume()

    def resume(self):
        self._is_stopping = False
        if self._exchange.scenario.request_rate:
            self._tasks.spawn(self._generate_operations())
            self._tasks.spawn(self._generate_updates())

    async def wait_for_initial_rows(self):
        """A row of unknown outcome may take effect at any time, and would excuse a stale read."""
        await self._initial_load
        for request in self._initial_requests:
            is_unconfirmed = any(write.acknowledged_at == math.inf for write in request.writes)
            if is_unconfirmed and not await self.client.send_write(request, _FINAL_TIMEOUT):
                raise ViolationError("the initial rows were not acknowledged")

    async def stop(self):
        self._is_stopping = True
        await self._exchange.wait_until_resolved(
            lambda: f"{self._active_count} requests are pending" if self._active_count else None
        )

    async def check_service(self):
        """Check that a converged exchange takes writes, answers in full and lists every row."""
        for _ in range(_FINAL_REQUEST_COUNT):
            if not await self.client.send_write(self.create_new_rows(5), _FINAL_TIMEOUT):
                raise ViolationError("a write failed after convergence")
            if not await self.client.query(self._vectors.draw_vector(), 20, _FINAL_TIMEOUT):
                raise ViolationError("a query failed or was partial after convergence")
            queries = self._options.draw_queries(self._choose_key_at_random)
            answers = await self.client.query_many(queries, _FINAL_TIMEOUT)
            if not all(answer and not answer.missing for answer in answers):
                raise ViolationError("a query with options failed or was partial after convergence")
        start = KEY_SPACE_START
        while start is not None:
            next_start = await self.client.list_page(start, 500, timeout=_FINAL_TIMEOUT)
            if next_start == start:
                raise ViolationError("a listing failed after convergence")
            start = next_start

    async def _generate_operations(self):
        key_changes = {self._register_row: 15, self._register_batch: 3, self._register_surge: 0.2}
        key_changes[self._register_same_source] = 4
        key_changes |= {self._delete_source: 3, self._repeat_source_deletion: 1.5}
        weights = {
            **({} if self._exchange.scenario.is_key_set_fixed else key_changes),
            self._register_again: 12,
            self._delete_rows: 10,
            self._delete_and_restore_many_rows: 0.5,
            self._delete_as_other_publisher: 1,
            self._repeat_old_request: 6,
            self._query_topic: 15,
            self._read_known_key: 30,
            self._query_with_options: 6,
            self._list_page: 4,
        }
        while True:
            await asyncio.sleep(self._rng.expovariate(self._exchange.scenario.request_rate))
            if self._is_stopping:
                return
            [operation] = self._rng.choices(list(weights), list(weights.values()))
            self._start_operation(operation if self._recent_keys else self._register_row)

    async def _generate_updates(self):
        scenario = self._exchange.scenario
        rate = 0 if scenario.is_key_set_fixed else scenario.update_share * scenario.request_rate
        updates = UpdateSource(self._exchange, self.client, self._vectors)
        while rate and not self._is_stopping:
            self._start_operation(updates.run_operation)
            await asyncio.sleep(updates.rng.expovariate(rate))

    def _start_operation(self, operation):
        async def run_operation():
            await operation()
            self._active_count -= 1

        self._active_count += 1
        return self._tasks.spawn(run_operation())

    async def _load_initial_rows(self):
        for remaining in range(self._exchange.scenario.initial_row_count, 0, -_MAX_BATCH_ROWS):
            self._initial_requests.append(self.create_new_rows(min(remaining, _MAX_BATCH_ROWS)))
            await self._send_write(self._initial_requests[-1])

    async def _register_row(self):
        await self._send_write(self.create_new_rows(1))

    async def _register_batch(self):
        await self._send_write(self.create_new_rows(self._rng.randint(2, 40)))

    async def _register_surge(self):
        self._vectors.move_hot_topic()
        await self._send_write(self.create_new_rows(self._rng.randint(100, _MAX_BATCH_ROWS)))

    async def _register_same_source(self):
        publisher, source = self.client.origins[self._choose_key()]
        vectors = {tuple(self._vectors.draw_vector()): None for _ in range(4)}
        publisher = self._rng.choice((publisher, *_PUBLISHERS))
        request = self.client.create_registration(publisher, list(vectors), [source] * len(vectors))
        await self._send_write(request)

    async def _register_again(self):
        await self._send_write(self.client.create_update(self._choose_key()))

    async def _delete_rows(self):
        key_count = self._rng.choice((1, 1, 1, 10))
        keys = list(dict.fromkeys(self._choose_key() for _ in range(key_count)))
        publisher = self.client.origins[keys[0]][0] if len(keys) == 1 else None
        await self._send_write(self.client.create_deletion(keys, publisher))

    async def _delete_and_restore_many_rows(self):
        """Take adjacent keys, so that most go to one range, in one command."""
        keys = sorted(self._history.keys)
        start = bisect.bisect_left(keys, self._choose_key())
        keys = keys[start : start + self._rng.randint(*_LARGE_DELETION_KEY_COUNTS)]
        await self._send_write(self.client.create_deletion(keys, None), read_count=4)
        origins = self.client.origins
        publishers = list(dict.fromkeys(origins[key][0] for key in keys))
        # With a fixed key set, no range may stay much smaller than the others.
        for publisher in publishers if self._exchange.scenario.is_key_set_fixed else publishers[:1]:
            own_keys = [key for key in keys if origins[key][0] == publisher]
            vectors = [self._history.get_vector(key) for key in own_keys]
            sources = [origins[key][1] for key in own_keys]
            await self._send_write(self.client.create_registration(publisher, vectors, sources))

    async def _delete_source(self):
        key = self._choose_key()
        kept_key = self._rng.choice((None, key))
        request = self.client.create_source_deletion(*self.client.origins[key], kept_key)
        self._source_deletions.append((request, key))
        await self._send_with_retries(self.client.send_source_deletion, request)
        await self._read_key(self._rng.choice([key, *request.writes]))

    async def _repeat_source_deletion(self):
        if self._source_deletions:
            request, key = self._rng.choice(self._source_deletions[-5:])
            await self.client.send_source_deletion(request)
            await self._read_key(self._rng.choice([key, *request.writes]))

    async def _delete_as_other_publisher(self):
        await self.client.delete_as_other_publisher(self._choose_key())

    async def _repeat_old_request(self):
        request = self._rng.choice(self._requests[-self._rng.choice((5, 30, 10_000)) :])
        await self.client.send_write(request)
        await self._read_key(self._rng.choice(request.writes).key)

    async def _query_topic(self):
        k = self._rng.choices((1, 5, 20, 100, 1000), (5, 5, 10, 2, 1))[0]
        await self.client.query(self._vectors.draw_vector(), k)

    async def _query_with_options(self):
        await self.client.query_many(self._options.draw_queries(self._choose_key))

    async def _read_known_key(self):
        await self._read_key(self._choose_key())

    async def _list_page(self):
        key = self._choose_key()
        publisher, source = self.client.origins[key]
        await self.client.list_page(
            self._rng.choice((KEY_SPACE_START, key)),
            self._rng.choice((1, 10, 200)),
            self._rng.choice((None, publisher)),
            self._rng.choice((None, None, None, source)),
        )

    async def _send_write(self, request, read_count=1):
        """Send `request` with retries under one id, then read `read_count` of its keys at once."""
        keys = [write.key for write in self._rng.choices(request.writes, k=read_count)]
        key = keys[0]
        self._requests.append(request)
        self._recent_keys.append(key)
        await self._send_with_retries(self.client.send_write, request)
        self._recent_keys.append(key)
        await asyncio.gather(*map(self._read_key, keys))

    async def _send_with_retries(self, send, request):
        for _ in range(self._rng.randint(1, _MAX_ATTEMPTS)):
            timeout = self._rng.choice((0.05, 1.0, WRITE_TIMEOUT, WRITE_TIMEOUT))
            if await send(request, timeout):
                break
            await asyncio.sleep(self._rng.expovariate(2.0))

    async def _read_key(self, key):
        if (choice := self._rng.random()) < 0.25:
            await self.client.get_descriptor(key)
        elif choice < 0.35:
            await self.client.query_many(self._options.draw_queries(lambda: key))
        else:
            await self.client.query(self._history.get_vector(key), self._rng.choice((1, 3, 20)))

    def create_new_rows(self, row_count):
        vectors = [self._vectors.draw_vector() for _ in range(row_count)]
        sources = [f"source-{next(self._source_numbers)}" for _ in range(row_count)]
        return self.client.create_registration(self._rng.choice(_PUBLISHERS), vectors, sources)

    def _choose_key_at_random(self):
        return self._rng.choice(self._history.keys)

    def _choose_key(self):
        is_recent = self._rng.random() < 0.7
        return self._rng.choice(self._recent_keys if is_recent else self._history.keys)
