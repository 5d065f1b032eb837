"""The experiments. Each returns the text of its report."""

import asyncio
import collections
import contextlib
import functools
import itertools
from dataclasses import dataclass, replace

from tests.simulation.load.report import Recorder, count_timely_answers
from tests.simulation.load.ring import (
    create_hosts,
    create_node,
    generate_rows,
    restore_balanced_ring,
)
from tests.simulation.load.traffic import QUERY_TIMEOUT, Traffic
from tests.support.simulation.convergence import find_unconverged_reason
from tests.support.simulation.network import Partition
from topicring.model.ring import COPY_COUNT, VOTER_COUNT

_STARVED_CPU_SHARE = 0.02
_RAMP_FACTOR = 1.25
_RAMP_STEP_DURATION = 4.0
_CROWD_FACTORS = 1, 1.5, 2, 3
_FAILOVER_TIMEOUT = 0.25
_GROWTH_TIMEOUT = 300.0
_LOAD_BATCH_ROWS = 500
_LOAD_CONCURRENCY = 16


@dataclass(frozen=True)
class Durations:
    """Virtual seconds."""

    idle: float = 30.0  # Links open meanwhile.
    healthy: float = 20.0
    fault: float = 40.0
    recovery: float = 20.0


async def run_fault(apply_fault, exchange, layout, durations):
    traffic, recorder = await _start_traffic(exchange, layout, durations)
    with apply_fault(exchange, traffic):
        await recorder.record_phase("fault", durations.fault)
    await recorder.record_phase("recovery", durations.recovery)
    return await _finish_traffic(traffic, recorder)


async def run_overload(exchange, layout, durations):
    """Find the highest rate at which 99% of the answers are in time, then exceed it."""
    traffic, recorder = await _start_traffic(exchange, layout, durations)
    sustainable_factor = traffic.load_factor = 1.0
    while True:
        traffic.load_factor = max(2.0, _RAMP_FACTOR * sustainable_factor)
        [window] = await recorder.record_phase("ramp", _RAMP_STEP_DURATION)
        await asyncio.sleep(0.5)
        samples = window.select_samples(traffic.queries)
        if count_timely_answers(samples) < 0.99 * len(samples):
            break
        sustainable_factor = traffic.load_factor
    phases = {}
    for multiple in (2, 5):
        traffic.load_factor = 1.0
        await recorder.record_phase("recovery", durations.recovery)
        traffic.load_factor = multiple * sustainable_factor
        phases[multiple] = await recorder.record_phase(f"{multiple} times", durations.fault)
    traffic.load_factor = 1.0
    await recorder.record_phase("recovery", durations.recovery)
    lines = [await _finish_traffic(traffic, recorder)]
    lines.append(f"sustainable: {sustainable_factor:.1f} times the peak query rate")
    for multiple, windows in phases.items():
        samples = [s for window in windows for s in window.select_samples(traffic.queries)]
        share = multiple * count_timely_answers(samples) / len(samples)
        lines.append(f"at {multiple} times that rate: {share:.0%} of it answered in time")
    return "\n".join(lines)


async def run_crowd(exchange, layout, durations):
    """Raise the query rate in steps. Clients resend a late query, as those of `bench` can."""
    traffic, recorder = await _start_traffic(exchange, layout, durations)
    traffic.failover_timeout = _FAILOVER_TIMEOUT
    for traffic.load_factor in _CROWD_FACTORS:
        await recorder.record_phase(f"{traffic.load_factor} times", durations.fault)
    return await _finish_traffic(traffic, recorder)


async def run_founding(exchange, layout, durations):
    """Found the ring on one host, and let all other peers join through it at once."""
    recorder = Recorder(exchange, layout)
    summary = await _grow_ring(exchange, layout, recorder, create_hosts(exchange, layout))
    return f"{recorder.format_table()}\n{summary}"


async def run_bulk_load(exchange, layout, durations):
    """Load every row into a ring that has grown without any."""
    await restore_balanced_ring(exchange, layout, is_empty=True)
    recorder = Recorder(exchange, layout)
    await recorder.record_phase("idle", durations.idle)
    traffic, scheduler = Traffic(exchange, layout.profile), exchange.scheduler
    row_count = layout.group_count * layout.rows_per_range
    rows = generate_rows(exchange.manifest, layout.profile, row_count, 0)
    starts = iter(range(0, len(rows), _LOAD_BATCH_ROWS))
    progress_times, loaded_counts, peaks = [scheduler.now], [], collections.Counter()

    async def load_batches():
        for start in starts:
            batch = rows.slice(start, min(start + _LOAD_BATCH_ROWS, len(rows)))
            await traffic.register_rows(batch)
            progress_times.append(scheduler.now)
            loaded_counts.append(len(batch))

    def record_peaks(_):
        views = exchange.monitor.groups.values()
        handoff_count = sum(view.handoff_phases[0] is not None for view in views)
        peaks["handoffs"] = max(peaks["handoffs"], handoff_count)
        peaks["members"] = max(peaks["members"], *(len(view.members) for view in views))

    exchange.monitor.handoff_listeners.append(record_peaks)
    for _ in range(_LOAD_CONCURRENCY):
        scheduler.driver.spawn(load_batches())
    while sum(loaded_counts) < len(rows) and scheduler.now < progress_times[0] + _GROWTH_TIMEOUT:
        await recorder.record_phase("load", 10.0)
    if sum(loaded_counts) < len(rows):
        progress_times.append(scheduler.now)
    duration = progress_times[-1] - progress_times[0]
    stall = max(end - start for start, end in itertools.pairwise(progress_times))
    return (
        f"{recorder.format_table(writes=traffic.writes)}\n"
        f"loaded {sum(loaded_counts) / len(rows):.0%} in {duration:.0f} s; longest stall "
        f"{stall:.1f} s; at most {peaks['handoffs']} handoffs at once, and {peaks['members']} "
        "members in a group"
    )


@contextlib.contextmanager
def _delay_host(exchange, traffic):
    host = _exclude_host(exchange, traffic)
    exchange.fabric.update_interface(host, extra_delay=0.15, packet_loss_rate=0.02)
    yield
    exchange.fabric.update_interface(host, extra_delay=0.0, packet_loss_rate=0.0)


@contextlib.contextmanager
def _starve_host(exchange, traffic):
    processes = list(_exclude_host(exchange, traffic).processes)
    for process in processes:
        process.set_cpu_share(_STARVED_CPU_SHARE)
    yield
    for process in processes:
        process.set_cpu_share(1.0)


def _silence_host(exchange, traffic):
    return _isolate_hosts(exchange, [_exclude_host(exchange, traffic)])


def _cut_region(exchange, traffic):
    """The clients of the first region go on sending to its peers."""
    traffic.isolated_region = "region0"
    return _isolate_hosts(exchange, [host for host in exchange.hosts if host.region == "region0"])


@contextlib.contextmanager
def _isolate_hosts(exchange, hosts):
    partition = Partition(frozenset(process.name for host in hosts for process in host.processes))
    exchange.fabric.add_partition(partition)
    yield
    exchange.fabric.remove_partition(partition)


def _exclude_host(exchange, traffic):
    """Return a host of the first region, with a leader if possible. Its clients go elsewhere."""
    nodes = [node for node in exchange.nodes.values() if node.host.region == "region0"]
    host = max(nodes, key=lambda node: node.is_leader).host
    traffic.excluded_hosts.add(host)
    return host


async def _start_traffic(exchange, layout, durations):
    # The weight would only prolong the first opening of the links.
    await restore_balanced_ring(exchange, replace(layout, link_weight=1.0))
    traffic, recorder = Traffic(exchange, layout.profile), Recorder(exchange, layout)
    await recorder.record_phase("idle", durations.idle)
    for index, host in enumerate(exchange.hosts):
        host.processor.costs = layout.build_costs(host_index=index)
    traffic.start()
    await recorder.record_phase("healthy", durations.healthy)
    return traffic, recorder


async def _finish_traffic(traffic, recorder):
    traffic.stop()
    await asyncio.sleep(QUERY_TIMEOUT + 1)
    writes = [sample for sample in traffic.writes if sample.region != traffic.isolated_region]
    return recorder.format_table(traffic.queries, writes)


async def _grow_ring(exchange, layout, recorder, hosts):
    """Return how long the ring took until every group was healthy and spread, or what it lacks."""
    seed_host, *other_hosts = itertools.chain.from_iterable(zip(*hosts, strict=True))
    founder_count = max(COPY_COUNT, layout.peer_count // len(exchange.hosts))
    founders = [create_node(exchange, seed_host) for _ in range(founder_count)]
    for node in founders:
        node.start()
    await exchange.wait_until(lambda: all(node.peer for node in founders))
    await exchange.run_bootstrap(founders)
    await exchange.wait_until_converged()
    for host in itertools.islice(itertools.cycle(other_hosts), layout.peer_count - founder_count):
        create_node(exchange, host).start()
    start_time = exchange.scheduler.now
    while (problem := _find_growth_problem(exchange, layout)) is not None:
        if exchange.scheduler.now > start_time + _GROWTH_TIMEOUT:
            return f"not grown within {_GROWTH_TIMEOUT:.0f} s: {problem}"
        await recorder.record_phase("growth", 10.0)
    return f"every group was healthy and spread within {exchange.scheduler.now - start_time:.0f} s"


def _find_growth_problem(exchange, layout):
    views = [view for view in exchange.monitor.groups.values() if view.state.interval is not None]
    if len(views) < layout.group_count // 2:
        return f"{len(views)} of {layout.group_count} ranges exist"
    for view in views:
        counts = collections.Counter(member.peer.host for member in view.members if member.is_voter)
        [(host_name, voter_count)] = counts.most_common(1)
        if voter_count > VOTER_COUNT - COPY_COUNT:
            return f"a group has {voter_count} voters on {host_name}"
    return find_unconverged_reason({name: node.peer for name, node in exchange.nodes.items()})


EXPERIMENTS = {
    "slow-host": functools.partial(run_fault, _delay_host),
    "starved-host": functools.partial(run_fault, _starve_host),
    "silent-host": functools.partial(run_fault, _silence_host),
    "region-cut": functools.partial(run_fault, _cut_region),
    "overload": run_overload,
    "crowd": run_crowd,
    "founding": run_founding,
    "bulk-load": run_bulk_load,
}
