"""The real HTTP server on a thread, in front of an in-memory coordinator."""

import asyncio
import contextlib
import itertools
import json
import threading
from collections import Counter
from types import SimpleNamespace

import numpy as np
import uvloop

from tests.support.batches import get_payload
from topicring.coordinator.admission import Admission
from topicring.coordinator.deletions import DeletionCheck
from topicring.coordinator.search import QueryAnswer
from topicring.curve.interval import KEY_BYTES, KEY_SPACE, KEY_SPACE_END, Interval
from topicring.gossip.range_map import RangeMap
from topicring.health.survey import Survey
from topicring.model.batch import DescriptorBatch, build_batch, compute_payload_digests
from topicring.model.errors import UnavailableError
from topicring.model.keys import split_keys
from topicring.model.ring import Member, PeerInfo, RangeLoad, RangeRecord
from topicring.model.status import PeerStatus
from topicring.oracle.filters import get_value
from topicring.protocol.replica_messages import RowOutcome
from topicring.routing.hedging import RetryBudget
from topicring.runtime.environment import SystemRuntime
from topicring.runtime.overload import OverloadMonitor
from topicring.runtime.tasks import TaskSet
from topicring.server.http.server import HttpServer
from topicring.transport.network import Traffic


def encode_values(payload, fields):
    """Return what a replica sends for facets that are not nested."""
    descriptor = json.loads(payload)
    keys = (".".join(json.loads(step[:-1]) for step in field if step) for field in fields)
    return "\n".join(json.dumps(get_value(key, descriptor)) for key in keys).encode()


class FakeCoordinator:
    def __init__(self, runtime, dimensions):
        self.admission = Admission(runtime, OverloadMonitor(runtime))
        self.retry_budget = RetryBudget(0.0)
        self.delegated_count = 0
        self.dimensions = dimensions
        self.rows = {}
        self.missing = []
        self.unreachable = []  # The intervals that fail a listing and a deletion check.
        self.deleting_publishers = []  # One for each deleted row.
        self.searched = [KEY_SPACE]
        self.error = None  # Raised by every call.
        self.row_errors = []  # One is consumed for each written row; None lets the row through.
        self.durability_error = None  # Raised by a listing that needs 3 disks.
        self.request_ids = []
        self.fetched_keys = []
        self.cancelled = []
        self.charges = []
        self.charge_error = None
        self.timeouts = []
        self.filters = []
        self.tasks = TaskSet()

    async def query(self, query, timeout, ticket, is_batched=False):
        """Record the filter, which is tested on real peers, and apply only `is_distinct`."""
        assert ticket is not None
        self._record_call(timeout)
        if (is_batched or query.filter or query.is_distinct or query.after) and not query.facets:
            self.filters.append(query.filter)
        vector, hits = np.frombuffer(query.vector, np.float32), {}
        for hit in sorted(
            (float(np.linalg.norm(row.vectors[0].astype(float) - vector)), key, get_payload(row, 0))
            for key, row in self.rows.items()
        ):
            hits.setdefault(json.loads(hit[2])["source"] if query.is_distinct else hit[1], hit)
        if query.facets:
            hits = {
                key: (*hit[:2], encode_values(hit[2], query.facets)) for key, hit in hits.items()
            }
        return QueryAnswer(
            hits=list(hits.values())[: query.k],
            missing=self.missing,
            peers_contacted=len(self.searched) + 1,
            rounds=1,
            searched=self.searched,
            has_failed_range=bool(self.missing),
        )

    def start_query(self, query, timeout, ticket, callback):
        async def run_query():
            try:
                result = await self.query(query, timeout, ticket)
            except Exception as error:
                result = error
            callback(result)

        self.tasks.spawn(run_query())
        return SimpleNamespace(attempts=[])

    async def query_many(self, queries, timeout, ticket):
        return [await self.query(query, timeout, ticket, True) for query in queries]

    async def register(self, batch, request_id, timeout, is_abandoned, full_timeout, token):
        self._record_call(timeout, request_id)
        return [
            self._take_row_error() or self._store_row(batch.slice(row, row + 1))
            for row in range(len(batch))
        ]

    async def delete(self, keys, publisher, request_id, timeout, is_abandoned, *_):
        self._record_call(timeout, request_id)
        return [self._take_row_error() or self._delete_row(key, publisher) for key in keys]

    async def delete_source(self, selector, request_id, timeout, is_abandoned, token):
        rows, _ = await self.list_descriptors(
            b"", len(self.rows), selector.publisher, selector.source, timeout
        )
        keys = [key for key in split_keys(rows.key_data) if key != selector.kept_key]
        results = await self.delete(keys, selector.publisher, request_id, timeout, is_abandoned)
        return dict(zip(keys, results, strict=True)), self.missing

    async def cancel_request(self, keys, request_id, timeout, token):
        self._record_call(timeout)
        errors = [self._take_row_error() for _ in keys]
        self.cancelled += [(request_id, key.hex()) for key in keys]
        return errors

    async def get_descriptor(self, key, timeout):
        self._record_call(timeout)
        return self.rows.get(key) or DescriptorBatch.concatenate([], self.dimensions)

    async def list_descriptors(
        self, start, limit, publisher, source, timeout, needs_copies=False, end=KEY_SPACE_END
    ):
        self._record_call(timeout)
        if any(Interval(start, end).overlaps(interval) for interval in self.unreachable):
            raise UnavailableError("a range is unreachable")
        if needs_copies and self.durability_error:
            raise self.durability_error
        payloads = {key: json.loads(get_payload(row, 0)) for key, row in self.rows.items()}
        keys = sorted(
            key
            for key, payload in payloads.items()
            if start <= key < end
            and publisher in (None, payload["publisher"])
            and source in (None, payload["source"])
        )
        page = DescriptorBatch.concatenate(map(self.rows.get, keys[:limit]), self.dimensions)
        return page, keys[limit] if len(keys) > limit else None

    async def list_digests(self, start, limit, publisher, timeout, needs_copies):
        rows, end = await self.list_descriptors(
            start, limit, publisher, None, timeout, needs_copies
        )
        return DescriptorBatch.from_digests(rows.key_data, compute_payload_digests(rows)), end

    async def get_descriptors(self, keys, timeout, needs_copies):
        self._record_call(timeout)
        if needs_copies and self.durability_error:
            raise self.durability_error
        keys, omitted_keys = keys[:100], keys[100:]  # A short page, as with large rows.
        self.fetched_keys += keys
        rows = (self.rows[key] for key in keys if key in self.rows)
        return DescriptorBatch.concatenate(rows, self.dimensions), min(omitted_keys, default=None)

    async def count_descriptors(self, publisher, timeout):
        names = (json.loads(get_payload(row, 0))["publisher"] for row in self.rows.values())
        return Counter(name for name in names if publisher in (None, name))

    async def check_deletions(self, since, skipped, allows_partial, timeout):
        missing = [interval for interval in self.unreachable if interval not in skipped]
        if missing and not allows_partial:
            raise UnavailableError("a range is unreachable")
        names = None if since is None else sorted(set(self.deleting_publishers[since[1] :]))
        return DeletionCheck({1: len(self.deleting_publishers)}, names, missing)

    async def charge_accounts(self, charges, timeout):
        [charge] = charges
        return await self.charge_rows(charge, timeout)

    async def charge_rows(self, charge, timeout):
        self.charges.append(charge)
        if self.charge_error is not None:
            raise self.charge_error

    def _record_call(self, timeout, request_id=None):
        self.timeouts.append(timeout)
        if request_id is not None:
            self.request_ids.append(request_id)
        if self.error is not None:
            raise self.error

    def _take_row_error(self):
        return self.row_errors.pop(0) if self.row_errors else None

    def _store_row(self, row):
        self.rows[row.get_key(0)] = row
        return RowOutcome.APPLIED

    def _delete_row(self, key, publisher):
        if key not in self.rows:
            return RowOutcome.ABSENT
        owner = json.loads(get_payload(self.rows[key], 0))["publisher"]
        if publisher not in (None, owner):
            return RowOutcome.FORBIDDEN
        self.deleting_publishers.append(owner)
        del self.rows[key]
        return RowOutcome.APPLIED


class FakePeer:
    def __init__(self, manifest):
        self.runtime = SystemRuntime()
        self.manifest = manifest
        self.coordinator = FakeCoordinator(self.runtime, manifest.dimensions)
        self.unready_reason = None
        self.leaderless_ids = set()
        self.is_network_congested = False
        self.traffic = Traffic()
        self.endpoint = SimpleNamespace(
            get_connected_peers=list,
            local=create_peer_info(0),
            probe_congestion=lambda: self.is_network_congested,
        )
        self.roster_entries, self.silent_ids, self.surveyor = [], set(), self
        self.membership = SimpleNamespace(replica=None)
        self.set_records([create_record(0, KEY_SPACE)])
        build_batch(manifest, "alice", [[1] * manifest.dimensions], ["load-kernels"])

    def set_records(self, records):
        range_map = RangeMap()
        for record in records:
            range_map.merge_record(record)
        roster = SimpleNamespace(list_entries=lambda: self.roster_entries, entries={})
        self.gossip = SimpleNamespace(
            range_map=range_map, has_shared_sets=True, roster=roster, is_gateway=False
        )

    async def survey_ring(self):
        return Survey(self.runtime.get_wall_time(), self.silent_ids)

    def apply_logged_members(self, record):
        return record

    def may_be_cut_off(self):
        return False

    def find_leaderless_ids(self):
        return self.leaderless_ids

    def get_status(self):
        return PeerStatus(
            peer=create_peer_info(0),
            role="leader",
            unready_reason=self.unready_reason,
            ring_id=2**62,
            group_id=1,
            interval=KEY_SPACE,
            descriptor_count=len(self.coordinator.rows),
        )


def create_peer_info(number):
    return PeerInfo(f"peer-{number}", f"peer-{number}.test:1", "host", "region")


def create_intervals(count):
    starts = [(index * 65536 // count).to_bytes(2) + bytes(KEY_BYTES - 2) for index in range(count)]
    return list(itertools.starmap(Interval, itertools.pairwise([*starts, KEY_SPACE_END])))


def create_record(index, interval, member_count=6, **load):
    """Return the record of group `index + 1`, whose member ids count from `40 * index`."""
    ids = range(40 * index, 40 * index + member_count)
    members = tuple(Member(number, create_peer_info(number), number in ids[:5]) for number in ids)
    return RangeRecord(index + 1, interval, 1, 1, members, 1, 1, ids[0], RangeLoad(**load))


@contextlib.contextmanager
def serve_peer(peer, verifier, ssl_context=None, is_behind_tls_proxy=False, cors_origins=()):
    """Yield the loopback port on which `peer` is served."""
    loop = uvloop.new_event_loop()
    server = HttpServer(
        peer, verifier, "127.0.0.1:0", ssl_context, is_behind_tls_proxy, cors_origins=cors_origins
    )
    thread = threading.Thread(target=loop.run_forever)
    thread.start()
    try:
        asyncio.run_coroutine_threadsafe(server.start(), loop).result()
        yield server.port
    finally:
        asyncio.run_coroutine_threadsafe(server.close(), loop).result()
        asyncio.run_coroutine_threadsafe(peer.coordinator.tasks.close(), loop).result()
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        loop.close()
