"""Time the Hilbert encoder, the range bounds and the coordinator's own share of a query.

    python -m benchmarks.coordinator_cpu [--ranges 200] [--profile blob]

Replies are computed once and then replayed from memory, so the figures exclude the transport and
the replicas. Caches are warm.
"""

import asyncio
import time
from types import SimpleNamespace

import click
import uvloop

from tests.support.batches import encode_vectors
from topicring.bench.workload import DIMENSIONS, PROFILES, generate_vectors, get_bounds, get_metric
from topicring.coordinator.coordinator import Coordinator
from topicring.coordinator.coverage import build_partition
from topicring.curve.grid import Grid
from topicring.curve.interval import KEY_SPACE, Interval, find_shortest_boundary
from topicring.gossip.range_map import RangeMap
from topicring.index.table import DescriptorTable
from topicring.model.batch import build_batch
from topicring.model.keys import search_keys, sort_unique_keys
from topicring.model.manifest import Manifest
from topicring.model.ring import Member, PeerInfo, RangeLoad, RangeRecord
from topicring.protocol.replica_messages import SearchReply
from topicring.runtime.environment import SystemRuntime
from topicring.runtime.overload import OverloadMonitor
from topicring.transport.health import PeerHealth

QUERY_COUNT = 2000
GROUP_SIZE = 10


class ReplayEndpoint:
    def __init__(self, tables):
        self.overload = OverloadMonitor(SystemRuntime())
        self._tables = tables
        self._replies = {}
        self._link = SimpleNamespace(pending_count=0, health=PeerHealth())

    def register(self, method, handler):
        pass

    def watch_blocked_links(self, callback):
        pass

    def start_call(self, peer, method, request, timeout, callback, argument):
        vector, interval = key = request.vector, request.interval
        if (reply := self._replies.get(key)) is None:
            hits = self._tables[interval].search(vector, request.k, request.radius, interval)
            reply = self._replies[key] = SearchReply(interval, hits)
        asyncio.get_running_loop().call_soon(callback, argument, reply)

    def get_link(self, name):
        return self._link

    def is_connected(self, peer):
        return True

    def is_suspected(self, peer):
        return False

    def get_round_trip(self, peer):
        return 0.0

    def get_pending_count(self, peer):
        return 0


def build_tables(manifest, vectors, range_count):
    rows = build_batch(manifest, "publisher", vectors, ["source"] * len(vectors))
    rows = rows.take(sort_unique_keys(rows.keys)[0])
    size = len(rows) // range_count
    slack = int(0.15 * size)
    inner = [
        find_shortest_boundary(rows.get_key(cut - slack), rows.get_key(cut + slack))
        for cut in range(size, size * range_count, size)
    ]
    tables = {}
    for interval in map(Interval, [KEY_SPACE.start, *inner], [*inner, KEY_SPACE.end]):
        start, stop = (search_keys(rows.keys, key) for key in (interval.start, interval.end))
        tables[interval] = DescriptorTable(manifest)
        tables[interval].upsert(rows.slice(start, stop))
    return tables


def build_range_map(intervals):
    range_map = RangeMap()
    for group_id, interval in enumerate(intervals):
        members = tuple(
            Member(
                index,
                PeerInfo(f"{group_id}-{index}", "", f"host-{index}", "region"),
                True,
                slot=index,
            )
            for index in range(GROUP_SIZE)
        )
        range_map.merge_record(RangeRecord(group_id, interval, 1, 1, members, 1, 1, 0, RangeLoad()))
    return range_map


def print_timings(label, function, operation_count):
    function()
    timings = []
    for _ in range(5):
        start_time = time.thread_time()
        function()
        timings.append(1e6 * (time.thread_time() - start_time) / operation_count)
    click.echo(f"{label}: {' '.join(f'{timing:.3g}' for timing in sorted(timings))} us")


@click.command()
@click.option("--profile", type=click.Choice(PROFILES), default="topics")
@click.option("--descriptors", default=1_000_000)
@click.option("--ranges", default=100)
def main(profile, descriptors, ranges):
    manifest = Manifest(exchange_id="bench", metric=get_metric(profile), bounds=get_bounds(profile))
    vectors = generate_vectors(profile, descriptors, seed=1)
    queries = list(generate_vectors(profile, QUERY_COUNT, seed=2))
    tables = build_tables(manifest, vectors, ranges)
    grid, partition = Grid(DIMENSIONS, manifest.bounds), build_partition(manifest, list(tables))
    gossip, endpoint = SimpleNamespace(range_map=build_range_map(tables)), ReplayEndpoint(tables)
    record = gossip.range_map.routes[0].record
    endpoint.local = record.members[0].peer
    gossip.local_group_id, gossip.local_members = record.group_id, record.members
    coordinator = Coordinator(SystemRuntime(), endpoint, manifest, gossip)

    def compute_bounds():
        for query in queries:
            partition.rank_intervals(query.tobytes())

    async def run_queries():
        return [(await coordinator.query(query, 20, 60.0)).ranges_searched for query in queries]

    run = uvloop.new_event_loop().run_until_complete
    click.echo(f"ranges searched per query: {sum(run(run_queries())) / QUERY_COUNT:.1f}")
    print_timings("encode one vector", lambda: encode_vectors(grid, vectors), descriptors)
    print_timings("bound and sort all ranges", compute_bounds, QUERY_COUNT)
    print_timings("coordinate one query", lambda: run(run_queries()), QUERY_COUNT)


if __name__ == "__main__":
    main()
