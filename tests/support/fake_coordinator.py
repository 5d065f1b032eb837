"""A real coordinator and range map over scripted replicas, in virtual time."""

import asyncio
import collections
import functools
import math
from dataclasses import dataclass, field

import numpy as np
from msgspec.structs import replace

from tests.support.batches import get_payload
from tests.support.simulation.runtime import SimulatedRuntime
from tests.support.simulation.scheduler import Scheduler
from topicring.coordinator.coordinator import Coordinator
from topicring.curve.interval import (
    KEY_SPACE_END,
    KEY_SPACE_START,
    Interval,
    find_shortest_boundary,
    increment_key,
)
from topicring.gossip.range_map import RangeMap
from topicring.index.landmarks import (
    LANDMARK_K,
    choose_landmarks,
    compute_radius_factor,
    encode_landmarks,
)
from topicring.model.batch import DescriptorBatch, build_batch
from topicring.model.errors import OutcomeUnknownError
from topicring.model.keys import decode_keys, sort_unique_keys
from topicring.model.manifest import Manifest
from topicring.model.query import ClientQuery
from topicring.model.read_policy import ReadPolicy
from topicring.model.ring import Member, PeerInfo, RangeLoad, RangeRecord
from topicring.protocol.method import NoReplyError, NotSentError
from topicring.protocol.replica_messages import (
    AUTHORIZED_WRITE,
    GET_LANDMARKS,
    SCAN,
    SEARCH,
    Deletion,
    Landmarks,
    Redirect,
    RowOutcome,
    ScanReply,
    SearchReply,
    WriteReply,
)
from topicring.runtime.overload import OverloadMonitor
from topicring.transport.health import PeerHealth
from topicring.transport.link import PROBE_INTERVAL, STALLED_AFTER

REQUEST_ID = bytes(range(240, 256))  # Its issue time lies in the future, so it is never overdue.
LOCAL = PeerInfo("local", "local:1", "local-host", "west")
REFUSED = NotSentError("connection refused")
SILENT = NoReplyError("timeout")  # Raised only once the call's timeout has passed.

PendingCall = collections.namedtuple("PendingCall", "name request")


def run_in_virtual_time(test):
    @functools.wraps(test)
    def run_test(*args, **kwargs):
        Scheduler(seed=0).run(test(*args, **kwargs))

    return run_test


def get_elapsed_time():
    return asyncio.get_running_loop().scheduler.now


def build_record(group_id, interval, peers):
    members = tuple(Member(index + 1, peer, index < 5) for index, peer in enumerate(peers))
    return RangeRecord(group_id, interval, 1, 1, members, 1, 1, 1, RangeLoad())


def build_peers(prefix, count, region="west"):
    names = [f"{prefix}-{index}" for index in range(count)]
    return [PeerInfo(name, f"{name}:1", f"{name}-host", region) for name in names]


@dataclass
class FakeLink:
    endpoint: "FakeEndpoint"
    name: str

    @property
    def is_withdrawn(self):
        return self.name in self.endpoint.cold_names

    @property
    def pending_count(self):
        return self.endpoint.pending_counts[self.name]

    @property
    def reported_level(self):
        return self.endpoint.reported_levels[self.name]

    @property
    def health(self):
        health = PeerHealth()
        health.round_trip = self.endpoint.round_trips.get(self.name)
        health.suspected_until = math.inf if self.name in self.endpoint.suspected_names else None
        return health

    def is_overdue(self):
        return False

    def send_request(self, method, body, call):
        peer, timeout = call.argument.peer, call.deadline - call.argument.send_time
        request = method.decode_request(body)
        self.endpoint.start_call(peer, method, request, timeout, call.callback, call.argument)


class FakeEndpoint:
    def __init__(self, handle_call=None, local=LOCAL):
        self.local = local
        self.ring_id = None
        self.calls = []
        self.faults = {}  # Peer name -> the error or reply of every call.
        self.scripts = collections.defaultdict(list)  # Peer name -> those of its next calls.
        self.delays = collections.defaultdict(lambda: 0.001)
        self.round_trips = {}
        self.pending_counts = collections.Counter()
        self.reported_levels = collections.Counter()
        self.suspected_names = set()
        self.cold_names = set()
        self._handle_call = handle_call

    def register(self, method, handler):
        """No peer calls the coordinator."""

    def call(self, peer, method, request, timeout, hold_duration=0.0, on_sent=None):
        loop, name = asyncio.get_running_loop(), peer.name
        future = loop.create_future()
        fault = self.scripts[name].pop(0) if self.scripts[name] else self.faults.get(name)
        if self.delays[name] > timeout:
            fault = SILENT

        def complete_call():
            self.pending_counts[name] -= 1
            self.suspected_names.discard(name)
            if fault in (SILENT, REFUSED):
                self.suspected_names.add(name)
            result = fault or self._handle_call(peer, method, request)
            if isinstance(result, Exception):
                future.set_exception(type(result)(str(result)))
            else:
                future.set_result(result)

        self.calls.append(PendingCall(name, request))
        self.pending_counts[name] += 1
        if fault is SILENT and method.ends_on_stall:
            timeout = min(timeout, hold_duration + PROBE_INTERVAL + STALLED_AFTER)
            if name in self.suspected_names:  # A stalled link refuses further writes.
                fault = REFUSED
        loop.call_later(timeout if fault is SILENT else self.delays[name], complete_call)
        return future

    def start_call(self, peer, method, request, timeout, callback, argument):
        self.call(peer, method, request, timeout).add_done_callback(
            lambda future: callback(argument, future.exception() or future.result())
        )

    def watch_blocked_links(self, callback):
        """No link is ever blocked."""

    def is_receiving(self, name):
        return False

    def report_late_call(self, name):
        """No call takes a relay."""

    def get_backlogged_links(self):
        return ()

    def get_link(self, name):
        return None if name in self.cold_names else FakeLink(self, name)

    def is_connected(self, peer):
        return peer.name not in self.cold_names

    def is_suspected(self, peer):
        return peer.name in self.suspected_names

    def get_round_trip(self, peer):
        return self.round_trips.get(peer.name) if self.is_connected(peer) else None

    def get_pending_count(self, peer):
        return self.pending_counts[peer.name]


@dataclass
class FakeGossip:
    true_map: RangeMap
    range_map: RangeMap = field(default_factory=RangeMap)
    can_refresh: bool = True
    is_gateway = False
    local_group_id: int | None = None

    def merge_records(self, records):
        return sum(map(self.range_map.merge_record, records)) > 0

    async def refresh_routes(self, interval, timeout):
        await asyncio.sleep(0.01)
        if self.can_refresh:
            self.merge_records(self.true_map.get_records(interval))


class FakeExchange:
    """Equal-count ranges over `rows`. Group ids are 0, 1, ... in key order."""

    def __init__(self, range_count=8, row_count=800, vectors=None, dimensions=4, metric="l2"):
        self.manifest = Manifest(exchange_id="test", dimensions=dimensions, metric=metric)
        self.rng = np.random.default_rng(0)
        if vectors is None:
            vectors = self.rng.random((row_count, dimensions))
        sources = [f"source-{row}" for row in range(len(vectors))]
        rows = build_batch(self.manifest, "publisher", vectors, sources)
        self.rows = rows.take(sort_unique_keys(rows.keys)[0])
        self.keys = [self.rows.get_key(row) for row in range(len(rows))]
        self.written = {}  # Key -> payload. Reads see only `rows`.
        self.read_policy = ReadPolicy()
        self.true_map = RangeMap()
        cuts = [len(rows) * index // range_count for index in range(1, range_count)]
        inner = [find_shortest_boundary(self.keys[cut - 1], self.keys[cut]) for cut in cuts]
        edges = [KEY_SPACE_START, *inner, KEY_SPACE_END]
        for index, interval in enumerate(map(Interval, edges, edges[1:])):
            self.true_map.merge_record(build_record(index, interval, build_peers(f"g{index}", 5)))
        self.gossip = FakeGossip(self.true_map)
        self.gossip.merge_records(self.true_map.get_records())
        self.endpoint = FakeEndpoint(self._handle_call)

    @functools.cached_property
    def coordinator(self):
        runtime = SimulatedRuntime(asyncio.get_running_loop())
        self.endpoint.overload = OverloadMonitor(runtime)
        return Coordinator(runtime, self.endpoint, self.manifest, self.gossip, self.read_policy)

    async def query(self, vector, k, timeout, **options):
        return await self.coordinator.query(ClientQuery(bytes(vector), k, **options), timeout)

    def join_group(self, group_id):
        """Make the coordinator a member, so that it has partners. Call before the first request."""
        self.endpoint.local = self.true_map.get_record(group_id).members[-1].peer
        self.gossip.local_group_id = group_id

    def get_interval(self, group_id):
        return self.true_map.get_record(group_id).interval

    def get_names(self, *group_ids):
        records = map(self.true_map.get_record, group_ids)
        return [member.peer.name for record in records for member in record.members]

    def get_vector(self, group_id):
        """Return a stored vector from the middle of the group's range."""
        rows = self.find_rows(self.get_interval(group_id))
        return self.rows.vectors[rows[len(rows) // 2]]

    def find_rows(self, interval):
        return [row for row, key in enumerate(self.keys) if key in interval]

    def fail_group(self, group_id, fault):
        self.endpoint.faults.update(dict.fromkeys(self.get_names(group_id), fault))

    def remove_route(self, group_id):
        """Leave a gap in the coordinator's map. Call before the first request."""
        self.gossip.range_map = RangeMap()
        records = self.true_map.get_records()
        self.gossip.merge_records(record for record in records if record.group_id != group_id)

    def update_group(self, group_id, **changes):
        """Change a group without notifying the coordinator."""
        generation = max(record.generation for record in self.true_map.get_records()) + 1
        record = self.true_map.get_record(group_id)
        self.true_map.merge_record(replace(record, generation=generation, **changes))

    def replace_members(self, group_id):
        record = build_record(group_id, None, build_peers(f"new{group_id}", 5))
        self.update_group(group_id, members=record.members)

    def move_boundary(self, group_id, row):
        """Make the key of `row` the boundary between `group_id` and the next group."""
        start, end = self.get_interval(group_id).start, self.get_interval(group_id + 1).end
        self.update_group(group_id, interval=Interval(start, self.keys[row]))
        self.update_group(group_id + 1, interval=Interval(self.keys[row], end))

    def compute_hits(self, vector, k, excluded=()):
        """Return the brute-force top `k` of the rows outside the `excluded` intervals."""
        differences = self.rows.vectors.astype(np.float64) - vector.astype(np.float64)
        squares = np.cumsum(differences**2, axis=1)[:, -1]
        distances = squares / 2 if self.manifest.metric == "cosine" else np.sqrt(squares)
        hits = []
        for row in distances.argsort(kind="stable").tolist():
            if len(hits) < k and not any(self.keys[row] in interval for interval in excluded):
                hits.append((float(distances[row]), self.keys[row], get_payload(self.rows, row)))
        return hits

    def _handle_call(self, peer, method, request):
        handler = {
            SEARCH: self._search_rows,
            SCAN: self._scan_rows,
            AUTHORIZED_WRITE: self._write_rows,
            GET_LANDMARKS: self._get_landmarks,
        }
        for record in self.true_map.get_records():
            if any(member.peer == peer for member in record.members):
                reply = handler[method](record, peer, request)
                return reply or Redirect(self.true_map.get_records())
        return Redirect(())

    def _search_rows(self, record, peer, request):
        interval = record.interval.intersect(request.interval)
        if interval is None:
            return None
        outside = Interval(KEY_SPACE_START, KEY_SPACE_END).subtract(interval)
        hits = self.compute_hits(np.frombuffer(request.vector, np.float32), request.k, outside)
        records = (record,) if request.generation < record.generation else ()
        hits = [hit for hit in hits if hit[0] <= request.radius]
        return SearchReply(None if interval == request.interval else interval, hits, records)

    def _get_landmarks(self, record, peer, group_id):
        points = choose_landmarks(self.rows.vectors[self.find_rows(record.interval)], 4)
        radii = [self.compute_hits(point, LANDMARK_K)[-1][0] for point in points]
        data = encode_landmarks(points, radii, self.manifest.metric == "cosine")
        queries = self.rows.vectors[self.find_rows(record.interval)]
        radii = [self.compute_hits(query, LANDMARK_K + 1)[-1][0] for query in queries]
        factor = compute_radius_factor(queries, radii, data, self.manifest.metric == "cosine")
        row_count = record.load.descriptor_count
        return Landmarks(record.group_id, record.generation, row_count, data, factor)

    def _scan_rows(self, record, peer, request):
        if request.interval.start not in record.interval:
            return None
        interval = record.interval.intersect(request.interval)
        rows = self.find_rows(interval)
        if request.source is not None:
            source = f'"{request.source}"'.encode()
            rows = [row for row in rows if source in get_payload(self.rows, row)]
        rows = rows[: request.limit]
        end = increment_key(self.keys[rows[-1]]) if len(rows) == request.limit else interval.end
        return ScanReply(self.rows.take(rows).encode(), end)

    def _write_rows(self, record, peer, request):
        if isinstance(request.write, Deletion):
            rows = {key.tobytes(): None for key in decode_keys(request.write.keys)}
        else:
            batch = DescriptorBatch.decode(request.write.rows, self.manifest.dimensions)
            rows = {batch.get_key(row): get_payload(batch, row) for row in range(len(batch))}
        assert list(rows) == sorted(rows)
        if not all(key in record.interval for key in rows):
            return None
        leader = record.get_leader()
        if peer != leader and (fault := self.endpoint.faults.get(leader.name)):
            relay_results = {REFUSED: Redirect((), leader), SILENT: OutcomeUnknownError("timeout")}
            return relay_results.get(fault, fault)
        return WriteReply(bytes(self._apply_row(key, payload) for key, payload in rows.items()))

    def _apply_row(self, key, payload):
        if payload is None:
            return RowOutcome.APPLIED if self.written.pop(key, None) else RowOutcome.ABSENT
        self.written[key] = payload
        return RowOutcome.APPLIED
