"""Open-loop clients, which enter at random peers of their own region and record each request.

They do not check the content of answers: the seeded runs do that.
"""

import asyncio
import collections
import functools
import itertools
import math
from dataclasses import dataclass

from tests.simulation.load.ring import FULL_PEER_COUNT, LOCAL_ROUND_TRIP, PUBLISHER, generate_rows
from tests.support.simulation.client import serve_request
from tests.support.simulation.loop import ProcessKilledError
from topicring.bench.workload import generate_vectors
from topicring.model.errors import TopicringError
from topicring.model.query import ClientQuery
from topicring.model.request_id import generate_request_id
from topicring.protocol.replica_messages import RowOutcome

QUERY_TIMEOUT = 2.0
WRITE_TIMEOUT = 10.0

_PEAK_QUERY_RATE = 3000 / FULL_PEER_COUNT  # For each peer.
_PEAK_WRITE_RATE = 500 / FULL_PEER_COUNT
_RESULT_COUNT = 20
_CHUNK_ROWS = 1000
_RETRY_DELAY = 0.2
_MAX_RESEND_COUNT = 2
_BODY_BYTES_PER_ROW = 300
_FIRST_SOURCE_INDEX = 10**9


@dataclass(slots=True)
class Sample:
    start_time: float
    region: str
    latency: float = math.inf
    miss: str | None = "pending"  # "partial", or the name of the error.
    round_count: int = 0
    contacted_count: int = 0
    resend_count: int = 0


class Traffic:
    def __init__(self, exchange, profile="topics"):
        self.queries, self.writes = [], []
        self.load_factor = 1.0  # Of the peak query rate. The write rate is constant.
        self.excluded_hosts = set()  # No client enters there.
        self.isolated_region = None  # The report omits its writes.
        self.failover_timeout = None  # A query then goes to another peer, at most twice.
        self._exchange = exchange
        self._profile = profile
        self._scheduler = exchange.scheduler
        self._rng = exchange.scheduler.create_rng("traffic")
        self._nodes = list(exchange.nodes.values())
        self._tasks = []

    def start(self):
        spawn = self._scheduler.driver.spawn
        self._tasks = [spawn(self._generate_queries()), spawn(self._generate_writes())]

    def stop(self):
        for task in self._tasks:
            task.cancel()

    async def register_rows(self, rows):
        await self._send_write("register", len(rows), rows)

    async def _generate_queries(self):
        while True:
            for vector in generate_vectors(self._profile, _CHUNK_ROWS, self._rng.getrandbits(32)):
                rate = self.load_factor * _PEAK_QUERY_RATE * len(self._nodes)
                await asyncio.sleep(self._rng.expovariate(rate))
                self._scheduler.driver.spawn(self._send_query(vector))

    async def _generate_writes(self):
        """Alternate registrations with deletions of earlier ones, so the row count is constant."""
        spawn, keys = self._scheduler.driver.spawn, collections.deque()
        rate = _PEAK_WRITE_RATE * len(self._nodes)
        for first_index in itertools.count(_FIRST_SOURCE_INDEX, _CHUNK_ROWS):
            seed = self._rng.getrandbits(32)
            rows = generate_rows(
                self._exchange.manifest, self._profile, _CHUNK_ROWS, seed, first_index
            )
            for index in range(len(rows)):
                await asyncio.sleep(self._rng.expovariate(rate))
                spawn(self.register_rows(rows.slice(index, index + 1)))
                keys.append(rows.get_key(index))
                if len(keys) > rate:
                    await asyncio.sleep(self._rng.expovariate(rate))
                    spawn(self._send_write("delete", 1, [keys.popleft()], PUBLISHER))

    async def _send_query(self, vector):
        query = ClientQuery(bytes(vector), _RESULT_COUNT)
        node = self._choose_node()
        sample = Sample(self._scheduler.now, node.host.region)
        self.queries.append(sample)
        while True:
            reply = self._call_peer(node, lambda target: target.query(query, QUERY_TIMEOUT))
            may_resend = self.failover_timeout and sample.resend_count < _MAX_RESEND_COUNT
            timeout = self.failover_timeout * (sample.resend_count + 1) if may_resend else None
            if timeout is None or (await asyncio.wait([reply], timeout=timeout))[0]:
                break
            sample.resend_count, node = sample.resend_count + 1, self._choose_node()
        answer = await reply
        sample.latency = self._scheduler.now - sample.start_time
        if isinstance(answer, Exception):
            sample.miss = type(answer).__name__
        else:
            sample.miss = "partial" if answer.missing else None
            sample.round_count, sample.contacted_count = answer.rounds, answer.peers_contacted

    async def _send_write(self, method_name, row_count, *arguments):
        """Retry until every row is acknowledged, so that the latency shows a stall."""
        node = self._choose_node()
        sample = Sample(self._scheduler.now, node.host.region)
        self.writes.append(sample)
        request_id = generate_request_id(self._scheduler.driver.host.get_wall_time(), self._rng)

        def send(coordinator):
            return getattr(coordinator, method_name)(*arguments, request_id, WRITE_TIMEOUT)

        while True:
            results = await self._call_peer(node, send, _BODY_BYTES_PER_ROW * row_count)
            if isinstance(results, list) and all(isinstance(r, RowOutcome) for r in results):
                break
            await asyncio.sleep(_RETRY_DELAY)
        sample.latency, sample.miss = self._scheduler.now - sample.start_time, None

    def _call_peer(self, node, send, body_bytes=None):
        """Return a future of the reply or the error, which includes all delays."""
        scheduler, process = self._scheduler, node.process
        reply = scheduler.driver.create_future()

        async def serve_and_reply():
            try:
                if node.peer is None:
                    raise ProcessKilledError(node.name)
                result = await serve_request(node, send, body_bytes)
            except (TopicringError, ProcessKilledError) as error:
                result = error
            time = max(scheduler.now, process.busy_until) + LOCAL_ROUND_TRIP / 2
            scheduler.deliver_at(time, scheduler.driver, reply.set_result, result)

        def accept_request():
            process.spawn(serve_and_reply())

        scheduler.deliver_at(scheduler.now + LOCAL_ROUND_TRIP / 2, process, accept_request)
        return reply

    def _choose_node(self):
        nodes = iter(functools.partial(self._rng.choice, self._nodes), None)
        return next(node for node in nodes if node.host not in self.excluded_hosts)
