"""The parameters of one run. A seed determines all of them, and any can be overridden."""

import random
from dataclasses import dataclass, replace

from tests.support.simulation.faults import DEFAULT_FAULTS, ISOLATED_FAULTS, WORKER_FAULTS
from tests.support.simulation.mistaken_recovery import MISTAKEN_RECOVERY
from tests.support.simulation.recoveries import RECOVERY_FAULTS
from tests.support.simulation.rollbacks import ROLLBACK_FAULTS
from topicring.balancing.placement import REMOVE_AFTER

MIN_BYTES_PER_SECOND = 1.25e6  # The documented minimum bandwidth.
WIDE_DIMENSIONS = 72  # Two stages of the wide kernel.


@dataclass(frozen=True)
class Scenario:
    seed: int | str
    peer_count: int
    founder_fraction: float  # The other peers join. At least 3 peers are founders.
    peers_per_host: int
    region_count: int
    dimensions: int
    metric: str
    group_size: int | str
    initial_row_count: int
    request_rate: float  # Per virtual second.
    duration: float  # Virtual seconds of load and faults.
    faults: tuple
    mean_fault_gap: float
    hourly_churn: float = (
        0.0  # The fraction of peers that join, leave or die permanently each hour.
    )
    is_fitted: bool = False  # To a sample of other topics than those of the workload.
    is_restored: bool = False  # Start from the disks of a ring that has already split.
    is_key_set_fixed: bool = False  # Only the initial rows are updated, deleted and restored.
    uniform_fraction: float = 0.0  # Of the vectors. The others are skewed.
    metadata_bytes: int = 0  # Added to each row.
    is_metadata_compressible: bool = False
    has_small_files: bool = False  # See small_files.py.
    has_held_writes: bool = False  # See held_writes.py.
    worker_counts: tuple = ()  # Of the hosts in turn, each with one credential.
    gateway_count: int = 0
    max_bandwidths: tuple = ()  # Of the peers in turn, in bytes a second. 0 for no limit.
    no_vote_fraction: float = 0.0  # Of the peers.
    trusted_fraction: float = 0.0  # Of the peers, which run with `--trust-disk`.
    has_cut_off_operator: bool = False  # Runs each `recover` that needs no grant.
    has_resource_limits: bool = False  # See resources.py.
    min_capacity_bytes: int = 0  # If set, the peers publish up to 100 times this capacity.
    link_bytes_per_second: float | None = None  # Of each host, each way.
    convergence_timeout: float = 600.0
    institution_count: int = 0  # Hosts belong to them in turn. 0 gives each host its own.
    isolated_faults: tuple = ()  # One of them runs alone, after the ring has converged.
    recovery_fault: str | None = None  # Runs last.
    update_share: float = 0.0  # The rate of the operations in `updates`, over `request_rate`.

    def get_institution(self, host_index):
        if self.institution_count == 1:
            return ""  # As in certificates that name none.
        return f"institution{host_index % (self.institution_count or host_index + 1)}"


def generate_scenario(seed, extra_faults=(), **overrides):
    rng = random.Random(f"{seed}/scenario")
    # Each seed enables a subset of the faults: with all enabled, frequent ones mask the rare ones.
    fault_probability = rng.choice((0.15, 0.4, 0.8))
    scenario = Scenario(
        seed=seed,
        peer_count=rng.choice((3, 4, 5, 7, 9, 10, 11, 12, 15, 16, 20)),
        founder_fraction=rng.choice((0.0, 0.0, 0.5, 1.0)),
        peers_per_host=rng.choice((1, 1, 1, 2, 4, 100)),
        region_count=rng.choice((1, 1, 2, 4)),
        dimensions=rng.choice((2, 3, 16, 16)),
        metric=rng.choice(("l2", "l2", "cosine")),
        group_size=rng.choice(("auto", "auto", "auto", 6)),
        initial_row_count=rng.choice((0, 30, 300, 3000)),
        request_rate=rng.choice((3.0, 10.0, 20.0)),
        duration=rng.choice((30.0, 60.0, 90.0)),
        faults=tuple(name for name in DEFAULT_FAULTS if rng.random() < fault_probability),
        mean_fault_gap=rng.choice((1.0, 3.0, 8.0)),
        institution_count=rng.choice((0, 0, 0, 6, 3, 1)),
        isolated_faults=ISOLATED_FAULTS,
        update_share=0.1,
        recovery_fault=random.Random(f"{seed}/recovery").choice(
            (*RECOVERY_FAULTS, *ROLLBACK_FAULTS, MISTAKEN_RECOVERY, *[None] * 4)
        ),
    )
    if "faults" in overrides:
        scenario = replace(scenario, isolated_faults=(), recovery_fault=None)
    else:
        scenario = _draw_storage(_draw_operators(_draw_constraints(scenario, rng)))
        scenario = _draw_capacities(_draw_layout(scenario))
        if "peer_count" not in overrides:
            scenario = _draw_workers(scenario)
        scenario = _draw_networks(scenario)
    scenario = replace(scenario, **overrides)
    if scenario.worker_counts:
        scenario = _adapt_to_workers(scenario, overrides)
    if scenario.recovery_fault:  # It restores any disk, or lets peers return that were given up.
        scenario = replace(scenario, trusted_fraction=0.0)
    return replace(scenario, faults=(*scenario.faults, *extra_faults))


def _draw_workers(scenario):
    rng = random.Random(f"{scenario.seed}/workers")
    if rng.random() >= 0.2:
        return scenario
    host_count = rng.choice((3, 4, 5, 5, 5, 6, 7, 9))
    choices = rng.choice(((2,), (3,), (1, 2, 3), (1, 1, 4)))
    return replace(scenario, worker_counts=tuple(rng.choice(choices) for _ in range(host_count)))


def _adapt_to_workers(scenario, overrides):
    return replace(
        scenario,
        peer_count=overrides.get("peer_count", sum(scenario.worker_counts)),
        faults=overrides.get("faults", (*scenario.faults, *WORKER_FAULTS)),
        # After the loss of a host, each round of merges may wait for its return.
        convergence_timeout=scenario.convergence_timeout + 4 * REMOVE_AFTER,
    )


def _draw_networks(scenario):
    rng = random.Random(f"{scenario.seed}/gateways")
    return replace(
        scenario,
        gateway_count=rng.choice((0, 0, 0, 0, 1, 2)),
        max_bandwidths=rng.choice(((500_000,), (0, 0, 125_000), *[()] * 10)),
    )


def _draw_capacities(scenario):
    """The smallest peers hold from a tenth of the initial rows to all of them."""
    rng = random.Random(f"{scenario.seed}/capacities")
    if scenario.initial_row_count < 3000 or rng.random() < 0.3:
        return scenario
    row_bytes = 400 + 8 * scenario.dimensions + 2 * scenario.metadata_bytes
    byte_count = rng.choice((0.1, 0.3, 1.0)) * scenario.initial_row_count * row_bytes
    return replace(scenario, min_capacity_bytes=int(byte_count))


def _draw_layout(scenario):
    rng = random.Random(f"{scenario.seed}/layouts")
    dimensions = WIDE_DIMENSIONS if rng.random() < 0.15 else scenario.dimensions
    return replace(scenario, dimensions=dimensions, is_fitted=rng.random() < 0.3)


def _draw_storage(scenario):
    rng = random.Random(f"{scenario.seed}/storage")
    if scenario.metadata_bytes or rng.random() < 0.5:
        return scenario
    faults = ("file_damage",) * rng.choice((0, 2))
    return replace(scenario, has_small_files=True, faults=scenario.faults + faults)


def _draw_operators(scenario):
    rng = random.Random(f"{scenario.seed}/operators")
    return replace(
        scenario,
        trusted_fraction=rng.choice((0.0, 0.7, 1.0)),
        has_cut_off_operator=rng.random() < 0.4,
        has_held_writes=rng.random() < 0.25,
    )


def _draw_constraints(scenario, rng):
    """The isolated fault's limit of 10 s assumes that the other peers have room and fast links."""
    if rng.random() < 0.2:
        scenario = replace(scenario, no_vote_fraction=rng.choice((0.2, 0.5)))
    if rng.random() < 0.2:
        scenario = replace(scenario, has_resource_limits=True, isolated_faults=())
    if rng.random() < 0.1:
        scenario = replace(
            scenario,
            link_bytes_per_second=MIN_BYTES_PER_SECOND,
            initial_row_count=8000,
            metadata_bytes=900,
            isolated_faults=(),
        )
    return scenario


def build_plain_scenario(**overrides):
    """Return a scenario for a script: by default one region, no faults and no random requests."""
    scenario = Scenario(
        seed=0,
        peer_count=5,
        founder_fraction=0.0,
        peers_per_host=1,
        region_count=1,
        dimensions=2,
        metric="l2",
        group_size="auto",
        initial_row_count=300,
        request_rate=0.0,
        duration=0.0,
        faults=(),
        mean_fault_gap=1.0,
    )
    return replace(scenario, **overrides)
