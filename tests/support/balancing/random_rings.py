"""Random rings, capacities and loads in the ring model. Each must stop moving, and use its room.

Run a campaign from the repository root: python -m tests.support.balancing.random_rings 0 2000
"""

import argparse
import operator
import random
import sys
from collections import deque
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass

from tests.support.balancing.model_group import ROW_BYTES, get_capacity
from tests.support.balancing.model_workload import ModelWorkload
from tests.support.balancing.ring_model import TICK, RingModel
from topicring.model.capacity import encode_capacity
from topicring.model.ring import VOTER_COUNT, PeerInfo
from topicring.model.worker_names import build_worker_name
from topicring.replica.writes.pacing import RowLoad
from topicring.transport.frames import PROTOCOL_VERSION

MIN_CAPACITY = 20_000  # In rows.
QUIET_PERIOD = 130  # Longer than any delay of the balancer in a ring without failures.
SETTLING_TIMEOUT = 900
LOAD_TIMEOUT = 2500
MAX_GROUP_ROW_RATE = 50_000
BATCH_COUNT = 1000  # In a tick. Few batches would each reach the limit of their delay.
MAX_RANGE_USE = 1.0001  # The rows of one tick fill a range only until it refuses them.
MIN_REFUSAL_USE = 0.88  # Of the sum of the ranges' capacities.
PLANNING_DELAY = 10  # Until a full range's leader knows that another has gained capacity.


@dataclass(frozen=True)
class RandomRing:
    seed: int
    credential_count: int
    capacity_distribution: str
    capacity_ratio: float  # Of the largest possible peer to the smallest.
    worker_counts: tuple  # Each credential draws one.
    host_count: int  # 0 gives each credential its own, and likewise for institutions.
    institution_count: int
    region_count: int
    no_vote_share: float
    group_size: int | str
    use: float  # The rows of the load, relative to the capacity of the best groups.
    load_duration: float
    is_sorted: bool
    large_row_factor: float  # The bytes of one topic's rows, relative to the others'.
    disk_ratio: float  # Of each peer's disk to its memory.
    large_row_share: float
    large_row_position: float  # From 0 for the lowest keys to 1 for the highest.
    hot_key_count: int
    hot_key_share: float  # Of the rows, among which the hot keys lie.
    hot_write_rate: float
    query_rate: float  # For each peer.
    disk_spread: float  # Each peer's disk is larger than `disk_ratio` says by up to this factor.
    late_count: int  # The peers that join after the load.
    killed_count: int  # The peers that die after the load.
    has_dead_group: bool  # It loses its majority before the load.

    @property
    def large_row_cost(self):
        return max(1, self.large_row_factor / self.disk_ratio)


def generate_ring(seed):
    rng = random.Random(f"{seed}/ring")
    worker_counts = rng.choice(((1,), (1,), (1,), (1,), (2,), (1, 2, 3), (1, 1, 4)))
    large_row_factor = rng.choice((1, 1, 1, 5, 40))
    return RandomRing(
        seed=seed,
        credential_count=rng.randint(10, 36) if worker_counts == (1,) else rng.randint(5, 12),
        capacity_distribution=rng.choice(("equal", "two_sizes", "log_uniform", "mixed")),
        capacity_ratio=rng.choice((2, 10, 100)),
        worker_counts=worker_counts,
        host_count=rng.choice((0, 0, 0, 1, 4, 12)),
        institution_count=rng.choice((0, 1, 1, 3, 6)),
        region_count=rng.choice((1, 1, 2, 4)),
        no_vote_share=rng.choice((0, 0, 0, 0.2)),
        group_size=rng.choice(("auto", "auto", "auto", 6, 10)),
        use=rng.choice((rng.uniform(0.01, 0.2), rng.uniform(0.2, 0.9), 1.2)),
        load_duration=rng.choice((60, 150, 300)),
        is_sorted=rng.random() < 0.2,
        large_row_factor=large_row_factor,
        disk_ratio=rng.choice((1, large_row_factor / 4, 100)) if large_row_factor > 1 else 1,
        hot_key_count=rng.choice((0, 0, 0, 1, 5, 40, 200)),
        hot_write_rate=rng.choice((150, 400, 1000)),
        query_rate=rng.choice((0, 0, 3, 60)),
        large_row_share=rng.uniform(0.02, 0.3),
        large_row_position=rng.choice((0, rng.random())),
        hot_key_share=rng.choice((0.01, 0.2)),
        disk_spread=rng.choice((1, 1, 1, 10)),
        late_count=rng.choice((0, 0, 2, 5)),
        killed_count=rng.choice((0, 0, 1, 2)),
        has_dead_group=rng.random() < 0.1,
    )


def generate_peers(ring):
    """Return the peers that start before the load, with the founders first, and the others."""
    rng = random.Random(f"{ring.seed}/peers")

    def draw_capacity():
        exponents = {"equal": 0, "two_sizes": rng.randint(0, 1), "log_uniform": rng.random()}
        exponent = exponents.get(ring.capacity_distribution, rng.choice((0, 1, rng.random())))
        return MIN_CAPACITY * ring.large_row_cost * ring.capacity_ratio**exponent

    numbered_peers, has_equal_workers = [], rng.random() < 0.7
    for index in range(ring.credential_count):
        host = rng.randrange(ring.host_count) if ring.host_count else index
        institution = rng.randrange(ring.institution_count) if ring.institution_count else index
        avoids_voting = index >= VOTER_COUNT and rng.random() < ring.no_vote_share
        capacity = draw_capacity()
        for number in range(1, rng.choice(ring.worker_counts) + 1):
            name = build_worker_name(f"p{index}", number) if number > 1 else f"p{index}"
            byte_count = ROW_BYTES * (capacity if has_equal_workers else draw_capacity())
            disk_factor = ring.disk_spread ** rng.random()
            peer = PeerInfo(
                name,
                f"{name}:7000",
                f"host{host}",
                f"region{host % ring.region_count}",
                f"institution{institution}",
                PROTOCOL_VERSION,
                avoids_voting=avoids_voting,
                memory_level=encode_capacity(byte_count),
                disk_level=encode_capacity(ring.disk_ratio * disk_factor * byte_count),
            )
            numbered_peers.append((number, peer))
    peers = [peer for _, peer in sorted(numbered_peers, key=lambda pair: pair[0])]
    initial_count = max(2 * VOTER_COUNT, len(peers) - ring.late_count)
    return peers[:initial_count], peers[initial_count:]


def compute_best_capacity(peers):
    """Return the rows that the peers hold if sorted into groups, whatever their domains."""
    capacities = sorted((get_capacity(p) for p in peers if not p.avoids_voting), reverse=True)
    return sum(capacities[VOTER_COUNT - 1 :: VOTER_COUNT])


def start_ring(ring):
    """Return the empty ring, once its peers have joined."""
    peers, _ = generate_peers(ring)
    workload = ModelWorkload(sample_count=5000, seed=ring.seed % 4)
    founders, joiners = peers[:VOTER_COUNT], peers[VOTER_COUNT:]
    model = RingModel(workload, ring.seed, 0.3, ring.group_size, founders=founders)
    model.max_join_use = 1.03  # A joiner needs less of the margin than a voter that accepts rows.
    for peer in joiners:
        model.start_peer(peer)
    model.run_until_stable(quiet_period=15, timeout=100)
    workload.query_rate = ring.query_rate * len(peers)
    if ring.hot_key_count:
        workload.start_updates(ring.hot_key_count, ring.hot_write_rate, ring.hot_key_share)
    return model


def load_ring(model, ring):
    """Grow the rows exponentially, until the load ends or is refused. Return any violation."""
    workload, large_share = model.workload, ring.large_row_share
    start_share = ring.large_row_position * (1 - large_share)
    workload.enlarge_rows(start_share, start_share + large_share, ring.large_row_factor)
    row_cost = 1 - large_share + large_share * ring.large_row_cost
    row_count = ring.use * compute_best_capacity(generate_peers(ring)[0]) / row_cost
    share = min(1, MIN_CAPACITY / row_count) / 10
    growth = share ** (-TICK / ring.load_duration)

    def measure_ranges(share):
        workload.set_loaded_share(share, row_count, ring.is_sorted)
        return [(group.measure_rows(), group.compute_refusal_use()) for group in model.ranges]

    deadline = model.now + LOAD_TIMEOUT
    recent_uses = deque(maxlen=round(PLANNING_DELAY / TICK))
    while share < 1:
        step = min(1, growth * share) - share
        before, after = measure_ranges(share), measure_ranges(share + step)
        share += step * min(map(_compute_accepted_share, model.ranges, before, after))
        measure_ranges(share)
        model.run_for(TICK)
        recent_uses.append(model.compute_ring_use())
        if any(map(_is_refusing_rows, model.ranges)):
            use = max(recent_uses)
            return f"a range refused rows at a use of {use:.0%}" if use < MIN_REFUSAL_USE else None
        if model.now > deadline:
            return f"the load stalled at a use of {recent_uses[-1]:.0%}"
    return None


def _is_refusing_rows(group):
    """Return whether writers get `insufficient_storage`, and not `overloaded`."""
    return group.is_full and not group.growth_limit.expects_free_space(group.measure_rows())


def _compute_accepted_share(group, before, after):
    """Return the share of a tick's rows that `group` takes. Batches wait for the slowest range."""
    (old_rows, old_use), (new_rows, new_use) = before, after
    limit, added = group.growth_limit, RowLoad(*map(operator.sub, new_rows, old_rows))

    def compute_paced_share(stored):
        batch = RowLoad(*(value / BATCH_COUNT for value in added))
        return TICK / max(TICK, BATCH_COUNT * limit.compute_delay(stored, batch))

    unpaced_use = max(0, limit.max_use - limit.compute_use(old_rows))
    return min(
        compute_paced_share(old_rows),
        unpaced_use / max(1e-9, limit.compute_use(added)) + compute_paced_share(new_rows),
        MAX_GROUP_ROW_RATE * TICK / max(1, added.row_count),
        max(0, MAX_RANGE_USE - old_use) / max(1e-9, new_use - old_use),
    )


def find_violation(seed):
    """Return how the ring of `seed` fails, or None."""
    ring = generate_ring(seed)
    model = start_ring(ring)
    if ring.has_dead_group:
        for member in model.rng.choice(model.ranges).members[:VOTER_COUNT]:
            model.kill_peer(member.peer.name)
        report_dead_groups(model)
    violation = load_ring(model, ring)
    if violation and not ring.has_dead_group:  # No rows can cross the range of a dead group.
        return violation
    for peer in generate_peers(ring)[1]:
        model.start_peer(peer)
    for name in model.rng.sample(model.get_peer_names(), ring.killed_count):
        model.kill_peer(name)
    return None if run_until_unchanged(model) else "ranges or members keep changing"


def run_until_unchanged(model):
    """Return False on a timeout. A joiner that waits, or an aborted handoff, changes nothing."""
    deadline, versions, change_time = model.now + SETTLING_TIMEOUT, None, model.now
    while model.now < min(deadline, change_time + QUIET_PERIOD):
        model.run_for(5)
        report_dead_groups(model)
        current = [
            (group.state.generation, group.log.configuration.index) for group in model.ranges
        ]
        if current != versions:
            versions, change_time = current, model.now
    return model.now < deadline


def report_dead_groups(model):
    model.leaderless_groups = tuple(
        (group.id, group.log.term) for group in model.ranges if group.process is None
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first_seed", type=int)
    parser.add_argument("seed_count", type=int)
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.seed_count)
    failure_count = 0
    with ProcessPoolExecutor(options.jobs) as pool:
        for seed, violation in zip(seeds, pool.map(find_violation, seeds), strict=True):
            if violation:
                failure_count += 1
                print(f"FAIL {seed}: {violation}; {generate_ring(seed)}", flush=True)
    print(f"{len(seeds) - failure_count} of {len(seeds)} rings passed")
    sys.exit(failure_count > 0)


if __name__ == "__main__":
    main()
