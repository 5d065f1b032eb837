"""Sends requests through the peers' coordinators, records them, and checks every reply."""

import logging
import math
from dataclasses import dataclass

from tests.support.batches import get_payload
from tests.support.simulation.history import History, Outcome, ViolationError, format_key
from tests.support.simulation.invariants import check_durability
from tests.support.simulation.loop import ProcessKilledError
from tests.support.simulation.source_deletions import SourceDeletion
from topicring.coordinator.admission import estimate_read, estimate_write
from topicring.coordinator.source_deletion import SourceSelector
from topicring.curve.interval import KEY_SPACE_END, Interval
from topicring.model import errors
from topicring.model.api import DEFAULT_K, DEFAULT_READ_TIMEOUT, DEFAULT_WRITE_TIMEOUT
from topicring.model.batch import build_batch
from topicring.model.filters import compile_filter
from topicring.model.keys import split_keys
from topicring.model.query import ClientQuery
from topicring.model.request_id import add_request_scope, generate_request_id
from topicring.protocol.replica_messages import RowOutcome

logger = logging.getLogger(__name__)

READ_TIMEOUT = 2.0
WRITE_TIMEOUT = 15.0
_BODY_BYTES_PER_ROW = 300

_REFUSALS = (
    errors.UnavailableError,
    errors.OverloadedError,
    errors.RequestExpiredError,
    errors.ClockSkewError,
    errors.InsufficientStorageError,
)
_MAX_SINGLE_WRITE_BYTES = 500
_EXPECTED_ERRORS = (*_REFUSALS, errors.OutcomeUnknownError, ProcessKilledError)


@dataclass
class WriteRequest:
    id: bytes
    writes: list  # One for each row.
    send: object  # Takes a coordinator and a timeout, and returns the coroutine of one attempt.
    creation_time: float
    has_acknowledgement: bool = False
    may_be_cancelled: bool = False


class CheckedClient:
    def __init__(self, exchange):
        self.history = History(exchange.manifest.dimensions, exchange.manifest.metric)
        self.origins = {}  # The (publisher, source) of each key.
        self.excluded_nodes = ()  # No request goes through them.
        self._exchange = exchange
        self._rng = exchange.scheduler.create_rng("client")
        self._source_deletions = []  # Once for each attempt in flight.

    def create_registration(self, publisher, vectors, sources):
        """Return a request whose metadata is unique, so that a read identifies its write."""
        request_id = self._generate_request_id()
        metadata = [{"request": request_id[-4:].hex()}] * len(sources)
        if byte_count := self._exchange.scenario.metadata_bytes:
            padding = (self._rng.randbytes(byte_count // 2).hex() for _ in sources)
            if self._exchange.scenario.is_metadata_compressible:
                padding = [next(padding)] * len(sources)
            metadata = [{**metadata[0], "padding": text} for text in padding]
        batch = build_batch(self._exchange.manifest, publisher, vectors, sources, metadata)
        writes = []
        for index, source in enumerate(sources):
            key = batch.get_key(index)
            self.origins[key] = (publisher, source)
            self.history.add_key(key, batch.vectors[index])
            writes.append(self.history.add_write(key, get_payload(batch, index)))
            for deletion in self._source_deletions:
                deletion.add_key(self.history, key, self.origins[key])

        def send(coordinator, timeout):
            scoped_id = add_request_scope(request_id, publisher)
            return coordinator.register(batch, scoped_id, timeout, token=publisher)

        return WriteRequest(request_id, writes, send, self._exchange.scheduler.now)

    def create_update(self, key):
        """Return a request that changes a descriptor's metadata, or restores a deleted one."""
        publisher, source = self.origins[key]
        return self.create_registration(publisher, [self.history.get_vector(key)], [source])

    def create_deletion(self, keys, publisher):
        request_id = self._generate_request_id()
        writes = [self.history.add_write(key, None) for key in keys]

        def send(coordinator, timeout):
            scoped_id = add_request_scope(request_id, publisher)
            return coordinator.delete(keys, publisher, scoped_id, timeout, token=publisher or "")

        return WriteRequest(request_id, writes, send, self._exchange.scheduler.now)

    def create_source_deletion(self, publisher, source, kept_key=None):
        selector = SourceSelector(publisher, source, kept_key)
        return SourceDeletion(self._generate_request_id(), selector)

    async def send_write(self, request, timeout=WRITE_TIMEOUT, node=None):
        """Make one attempt, and return whether every row was acknowledged."""
        tick = self.history.begin_attempt(request.writes)
        label = f"write {request.id[-4:].hex()}"
        reply = await self._call_coordinator(
            label,
            tick,
            node,
            lambda target: request.send(target, timeout),
            body_bytes=_BODY_BYTES_PER_ROW * len(request.writes),
        )
        results = [reply] * len(request.writes) if isinstance(reply, Exception) else reply
        if request.may_be_cancelled:
            results = list(map(_convert_conflict, results))
        acknowledged = self._record_results(label, tick, request.writes, results)
        if acknowledged and not request.has_acknowledgement:
            request.has_acknowledgement = True
            for write in self._rng.sample(acknowledged, min(len(acknowledged), 4)):
                check_durability(self._exchange.drives, request.id, write, request.creation_time)
        return len(acknowledged) == len(results)

    async def send_source_deletion(self, request, timeout=WRITE_TIMEOUT, node=None):
        """Make one attempt, and return whether it reported that no selected descriptor remains."""
        history, tick = self.history, self.history.take_tick()
        label = f"source deletion {request.id[-4:].hex()}"
        request.attempts[tick] = {}
        for key, origin in self.origins.items():
            request.add_key(history, key, origin)
        self._source_deletions.append(request)
        refusals = (*_REFUSALS, errors.NotFoundError)
        request_id = add_request_scope(request.id, request.selector.publisher)
        reply = await self._call_coordinator(
            label,
            tick,
            node,
            lambda target: target.delete_source(
                request.selector, request_id, timeout, token=request.selector.publisher
            ),
            body_bytes=_BODY_BYTES_PER_ROW,
            refusals=refusals,
        )
        self._source_deletions.remove(request)
        if isinstance(reply, Exception):
            outcome = Outcome.REFUSED if isinstance(reply, refusals) else Outcome.UNKNOWN
            self._exchange.counters[f"source_deletions.{outcome.value}"] += 1
            request.fail_attempt(history, tick, outcome)
            if isinstance(reply, errors.NotFoundError):
                history.check_value(request.selector.kept_key, None, tick)
            return False
        results, missing = reply
        writes = request.finish_attempt(history, tick, results.keys(), missing)
        outcomes = list(map(_convert_conflict, results.values()))
        if request.recorded_at < tick and any(
            isinstance(outcome, RowOutcome) for outcome in outcomes
        ):
            raise ViolationError(f"{label} deleted in a repeat after its first response")
        request.recorded_at = min(request.recorded_at, history.take_tick())
        is_complete = self._record_results(label, tick, writes, outcomes) == writes and not missing
        self._exchange.counters[f"source_deletions.{'complete' if is_complete else 'partial'}"] += 1
        for write in () if request.attempts else request.writes.values():
            history.close_write(write)
        return is_complete

    async def cancel_write(self, request, publisher):
        """Cancel a request of one row, which has no attempt in flight."""
        [write], request.may_be_cancelled = request.writes, True
        request_id = add_request_scope(request.id, publisher)
        reply = await self._call_coordinator(
            f"cancellation {request.id[-4:].hex()}",
            self.history.take_tick(),
            None,
            lambda target: target.cancel_request(
                [write.key], request_id, WRITE_TIMEOUT, publisher or ""
            ),
            body_bytes=_BODY_BYTES_PER_ROW,
        )
        if reply == [None]:
            self._exchange.counters["cancellations.prevented"] += 1
            if write.acknowledged_at < math.inf:
                raise ViolationError(
                    f"an acknowledged write of {format_key(write.key)} was prevented"
                )
            for tick in write.attempt_starts.copy():
                self.history.end_attempt(write, tick, Outcome.REFUSED)
        elif reply == [RowOutcome.CONFLICT]:
            self.history.close_write(write)
        return reply == [None]

    async def count_descriptors(self, publisher):
        tick = self.history.take_tick()
        counts = await self._call_coordinator(
            "count", tick, None, lambda target: target.count_descriptors(publisher, READ_TIMEOUT)
        )
        if not isinstance(counts, Exception):
            self._exchange.counters["counts"] += 1
            keys = [key for key, (name, _) in self.origins.items() if publisher in (None, name)]
            self.history.check_count(counts.total(), keys, tick)

    async def delete_as_other_publisher(self, key):
        """Send a deletion that must have no effect; the history therefore omits it."""
        scoped_id = add_request_scope(self._generate_request_id(), "other")
        reply = await self._call_coordinator(
            "forbidden deletion",
            self.history.take_tick(),
            None,
            lambda target: target.delete([key], "other", scoped_id, WRITE_TIMEOUT, token="other"),
            body_bytes=_BODY_BYTES_PER_ROW,
        )
        if reply == [RowOutcome.APPLIED]:
            raise ViolationError(f"key {format_key(key)} was deleted by another publisher")

    async def query(self, vector, k, timeout=READ_TIMEOUT, node=None):
        """Return whether the answer was complete."""
        tick, query = self.history.take_tick(), ClientQuery(bytes(vector), k)
        answer = await self._call_coordinator(
            f"query {k=}", tick, node, lambda target: target.query(query, timeout)
        )
        if isinstance(answer, Exception):
            self._exchange.counters["queries.failed"] += 1
            return False
        self._exchange.counters["queries.partial" if answer.missing else "queries.complete"] += 1
        self.history.check_query(vector, k, answer.hits, answer.missing, tick)
        return not answer.missing

    async def query_many(self, queries, timeout=READ_TIMEOUT, node=None):
        """Each query is (vector, k, options). Return its answer, or None after an error."""
        tick, compiled = self.history.take_tick(), [_compile_query(*query) for query in queries]

        async def send_queries(target):
            if len(compiled) == 1:
                return [await target.query(compiled[0], timeout)]
            return await target.query_many(compiled, timeout)

        label = f"queries {[query[1:] for query in queries]}"
        results = await self._call_coordinator(label, tick, node, send_queries)
        if isinstance(results, Exception):
            results = [results] * len(queries)
        for (vector, k, options), result in zip(queries, results, strict=True):
            if isinstance(result, _EXPECTED_ERRORS):
                outcome = getattr(result, "code", "killed")
            else:
                outcome = "partial" if result.missing else "complete"
                self.history.check_query(vector, k, result.hits, result.missing, tick, options)
            self._exchange.counters[f"selections.{outcome}"] += 1
        return [None if isinstance(result, Exception) else result for result in results]

    async def get_descriptor(self, key, node=None):
        """Return whether the descriptor is present, or None after an error."""
        tick = self.history.take_tick()
        rows = await self._call_coordinator(
            "get", tick, node, lambda target: target.get_descriptor(key, READ_TIMEOUT)
        )
        if not isinstance(rows, Exception):
            self._exchange.counters["lookups"] += 1
            self.history.check_value(key, get_payload(rows, 0) if len(rows) else None, tick)
            return len(rows) > 0
        return None

    async def list_page(
        self, start, limit, publisher=None, source=None, timeout=READ_TIMEOUT, on_keys=None
    ):
        """Return the start of the next page: None after the last, and `start` after an error."""
        tick = self.history.take_tick()
        reply = await self._call_coordinator(
            "list",
            tick,
            None,
            lambda target: target.list_descriptors(start, limit, publisher, source, timeout),
        )
        if isinstance(reply, Exception):
            return start
        rows, next_start = reply
        if len(rows) > limit:
            raise ViolationError(f"a listing with {limit=} returned {len(rows)} rows")

        def is_match(key):
            key_publisher, key_source = self.origins[key]
            return publisher in (None, key_publisher) and source in (None, key_source)

        self._exchange.counters["listings"] += 1
        interval = Interval(start, next_start or KEY_SPACE_END)
        self.history.check_listing(interval, rows, tick, is_match)
        if on_keys:
            on_keys(split_keys(rows.key_data))
        return next_start

    async def check_deletions(self, since, timeout, node=None):
        """Return the result of the coordinator, or None after an error."""
        check = await self._call_coordinator(
            "deletion check",
            self.history.take_tick(),
            node,
            lambda target: target.check_deletions(since, (), False, timeout),
        )
        return None if isinstance(check, Exception) else check

    def _record_results(self, label, tick, writes, results):
        """End the attempt that began at `tick`, and return the acknowledged `writes`."""
        acknowledged = []
        for write, result in zip(writes, results, strict=True):
            outcome = _classify_result(write, result)
            logger.debug("%s: %s %s: %r", label, format_key(write.key), write.payload, result)
            self._exchange.counters[f"rows.{outcome.value}"] += 1
            self.history.end_attempt(write, tick, outcome)
            if outcome is Outcome.ACKNOWLEDGED:
                acknowledged.append(write)
                if write.payload is None:
                    self.history.check_deletion_result(write, result == RowOutcome.APPLIED)
        return acknowledged

    async def _call_coordinator(self, label, tick, node, send, body_bytes=None, refusals=()):
        """Run `send(coordinator)` on `node` or a random one. Returns an expected error too."""
        node = node or self._choose_node()
        if node.peer is None:
            return errors.UnavailableError(f"peer {node.name} refused the connection")
        logger.debug("tick %d: %s through %s", tick, label, node.name)
        try:
            reply = await node.process.run(serve_request(node, send, body_bytes))
        except (*_EXPECTED_ERRORS, *refusals) as error:
            logger.debug("tick %d: %s failed: %r", tick, label, error)
            return error
        logger.debug("tick %d: %s returned", tick, label)
        return reply

    def _choose_node(self):
        nodes = [node for node in self._exchange.nodes.values() if node not in self.excluded_nodes]
        if not self.excluded_nodes:  # A gateway may reach the ring only through those.
            nodes += self._exchange.gateways * (1 + len(nodes) // 4)
        candidates = self._rng.choices(nodes, k=3)
        return next((node for node in candidates if node.peer is not None), candidates[0])

    def _generate_request_id(self):
        # Clients' clocks differ, so issue times do not order requests.
        # A peer issues the id of a request without one, by a clock that may be faulty.
        issuer = (
            self._choose_node() if self._rng.random() < 0.2 else self._exchange.scheduler.driver
        )
        wall_time = issuer.host.get_wall_time() + self._rng.uniform(-2, 2)
        return generate_request_id(wall_time, self._rng)


def serve_request(node, send, body_bytes=None):
    """Return a coroutine that admits a request as the HTTP server does, and then awaits `send`.

    `body_bytes` is None for a read.
    """
    process, coordinator = node.process, node.peer.coordinator

    async def admit_and_send():
        process.charge_operation("http_request")
        admission = coordinator.admission
        if body_bytes is None:
            demand, timeout = estimate_read(DEFAULT_K), DEFAULT_READ_TIMEOUT
        else:
            demand = estimate_write(body_bytes, is_batch=body_bytes > _MAX_SINGLE_WRITE_BYTES)
            timeout = DEFAULT_WRITE_TIMEOUT
        ticket = admission.admit_request("client", demand, process.time())
        try:
            await ticket.wait_for_turn(timeout)
            process.charge_operation("coordination")
            return await send(coordinator)
        finally:
            admission.release_request(ticket)

    return admit_and_send()


def _compile_query(vector, k, options):
    radius, clauses = options.get("max_distance", math.inf), options.get("filter", {})
    is_distinct, after = "distinct" in options, options.get("after")
    return ClientQuery(vector.tobytes(), k, radius, is_distinct, after, compile_filter(clauses))


def _convert_conflict(result):
    """A repeated or cancelled request refuses its keys as invalid."""
    is_conflict = isinstance(result, errors.InvalidRequestError)
    return errors.UnavailableError(str(result)) if is_conflict else result


def _classify_result(write, result):
    if isinstance(result, _REFUSALS):
        return Outcome.REFUSED
    if isinstance(result, _EXPECTED_ERRORS):
        return Outcome.UNKNOWN
    if result == RowOutcome.APPLIED or (result == RowOutcome.ABSENT and write.payload is None):
        return Outcome.ACKNOWLEDGED
    raise ViolationError(f"key {format_key(write.key)}: unexpected write result {result!r}")
