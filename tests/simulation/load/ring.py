"""A scale model of 4,000 peers on 64 four-core hosts, in four regions.

It keeps the hosts, the group size, the round trips, and each peer's request rate and share of a
core. It has fewer groups, and so fewer links.
"""

import dataclasses
import itertools
from dataclasses import dataclass

import numpy as np

from tests.support.simulation.cpu import Costs, Processor
from tests.support.simulation.exchange import divide_key_space
from tests.support.simulation.scenario import build_plain_scenario
from topicring.balancing.counts import compute_range_count
from topicring.bench.workload import DIMENSIONS, format_source, generate_vectors
from topicring.curve.interval import KEY_SPACE_END, KEY_SPACE_START, Interval
from topicring.model.batch import build_batch
from topicring.model.read_policy import ReadPolicy
from topicring.model.ring import VOTER_COUNT, generate_id

FULL_PEER_COUNT = 4000
FULL_RANGE_ROW_COUNT = 250_000
LOCAL_ROUND_TRIP = 0.02
PUBLISHER = "load"

_FULL_CORE_COUNT = 256
_WIDE_ROUND_TRIPS = (0.08, 0.12, 0.16, 0.16, 0.12, 0.08)  # In the order of the pairs of regions.
_JITTER = 0.25
# Hosts at full size also ran the network stack. With this factor, the cores at peak load and
# the healthy p99 are near the measured ones. See journal/simulator.md.
_CONTENTION_FACTOR = 2.0
_CONTENDED_COSTS = ("event", "frame", "http_request", "coordination", "search", "sync")


@dataclass(frozen=True)
class Layout:
    region_count: int = 4
    group_count: int = 16
    hosts_per_region: int = 16
    rows_per_range: int = 4000
    profile: str = "topics"
    max_slowdown: float = 1.0  # Of a host's CPU. A quarter of the hosts are slower than 1.
    link_weight: float = 1.0  # The handshakes for which each simulated one is charged.

    @property
    def group_size(self):
        return VOTER_COUNT * self.region_count

    @property
    def peer_count(self):
        return self.group_count * self.group_size

    @property
    def cost_factor(self):
        """A host has one core. This factor gives each peer the CPU that it has at full size."""
        cores_per_peer = self.region_count * self.hosts_per_region / self.peer_count
        return cores_per_peer / (_FULL_CORE_COUNT / FULL_PEER_COUNT)

    @property
    def row_weight(self):
        """The rows for which each simulated one stands, when it is copied or loaded in bulk."""
        return FULL_RANGE_ROW_COUNT / self.rows_per_range

    def build_scenario(self, seed):
        return build_plain_scenario(
            seed=seed, peer_count=self.peer_count, dimensions=DIMENSIONS, group_size=self.group_size
        )

    def build_costs(self, is_bulk_load=False, host_index=0):
        costs = dataclasses.asdict(Costs())
        for name in _CONTENDED_COSTS:
            costs[name] *= _CONTENTION_FACTOR
        costs["handshake"] *= self.link_weight
        costs["copied_row"] *= self.row_weight
        costs["stored_row"] *= self.row_weight if is_bulk_load else 1
        excess = max(4 * (host_index % self.hosts_per_region + 1) / self.hosts_per_region - 3, 0)
        factor = self.cost_factor * (1 + excess * (self.max_slowdown - 1))
        return Costs(**{name: factor * cost for name, cost in costs.items()})


def create_hosts(exchange, layout, is_bulk_load=False):
    """Return the hosts of each region. Each host is an institution."""
    fabric, costs = exchange.fabric, layout.build_costs(is_bulk_load)
    regions = [f"region{index}" for index in range(layout.region_count)]
    fabric.conditions.region_delay, fabric.conditions.jitter = LOCAL_ROUND_TRIP / 2, _JITTER
    for pair, round_trip in zip(
        itertools.combinations(regions, 2), _WIDE_ROUND_TRIPS, strict=False
    ):
        fabric.wide_area_delays[frozenset(pair)] = round_trip / 2
    indices = range(layout.hosts_per_region)
    hosts = [[exchange.add_host(name, f"{name}-{index}") for index in indices] for name in regions]
    for host in exchange.hosts:
        host.processor = Processor(exchange.scheduler, 1, costs)
    return hosts


def create_node(exchange, host):
    node = exchange.create_node(host)
    node.read_policy = ReadPolicy()
    return node


def generate_rows(manifest, profile, row_count, seed, first_index=0):
    sources = [format_source(first_index + index) for index in range(row_count)]
    return build_batch(manifest, PUBLISHER, generate_vectors(profile, row_count, seed), sources)


async def restore_balanced_ring(exchange, layout, is_empty=False):
    """Start a ring whose ranges hold equal numbers of rows, and whose groups span the regions.

    With `is_empty`, the ranges have equal widths instead, and the costs are those of a bulk load.
    """
    hosts = create_hosts(exchange, layout, is_bulk_load=is_empty)
    rng = exchange.scheduler.create_rng("layout")
    # With another count, the balancer would first merge or split ranges.
    range_count = compute_range_count(exchange.manifest, layout.peer_count)
    size = layout.rows_per_range
    rows = generate_rows(exchange.manifest, layout.profile, range_count * size, rng.getrandbits(32))
    rows = rows.take(np.array(sorted(range(len(rows)), key=rows.get_key)))
    starts = [rows.get_key(index) for index in range(size, len(rows), size)]
    boundaries = itertools.pairwise([KEY_SPACE_START, *starts, KEY_SPACE_END])
    intervals = (
        divide_key_space(range_count) if is_empty else itertools.starmap(Interval, boundaries)
    )
    ring_id, host_cycles = generate_id(rng), [_cycle_shuffled(host, rng) for host in hosts]
    for index, interval in enumerate(intervals):
        member_count = (layout.peer_count + index) // range_count
        region_indices = ((index + offset) % len(hosts) for offset in range(member_count))
        nodes = [create_node(exchange, next(host_cycles[index])) for index in region_indices]
        range_rows = None if is_empty else rows.slice(index * size, (index + 1) * size)
        await exchange.store_group(ring_id, interval, nodes, range_rows)
    for node in exchange.nodes.values():
        node.start()
    await exchange.wait_until_converged()


def _cycle_shuffled(hosts, rng):
    """In a fixed order, the slow hosts would all share the same groups."""
    while True:
        yield from rng.sample(hosts, len(hosts))
