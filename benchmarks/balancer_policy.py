"""Compares balancing policies on the abstract ring model. Prints a Markdown table.

Run from the repository root: python -m benchmarks.balancer_policy --help
"""

import argparse
import contextlib
import itertools
import math
import statistics
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from unittest import mock

from tests.support.balancing.model_workload import ModelWorkload
from tests.support.balancing.ring_model import RingModel
from topicring.balancing.actions import Donate, Merge, Shift, Split
from topicring.balancing.ranges import is_oversized


def find_all_splits(view, plan, available, trigger_ratio):
    return ((math.inf, i) for i in available if is_oversized(view, view.sizes[i], trigger_ratio))


ROWS_PER_PEER = 12_500
ALL_ACTIONS = (Shift, Merge, Split, Donate)
# Each variant: the actions that remain once the ring has formed, and overrides of constants.
VARIANTS = {
    "default": (ALL_ACTIONS, {}),
    "fixed": ((), {}),
    "shifts": ((Shift, Donate), {"ranges._find_splits": lambda *_: ()}),
    "split-merge": (
        (Merge, Split, Donate),
        {"ranges._find_splits": find_all_splits, "history.TRIGGER_RATIO": 1.5},
    ),
    "relaxed": (ALL_ACTIONS, {"history.LOADING_TRIGGER_RATIO": 2.0}),
    "triple-groups": (ALL_ACTIONS, {"members.MAX_MEMBER_RATIO": 3}),
    "deferred": (ALL_ACTIONS, {"history.LOADING_TRIGGER_RATIO": 1e9}),
}


def form_ring(model, peer_count):
    model.add_peers(peer_count - len(model.get_peer_names()))
    return model.run_until_stable()


def measure_settling(model):
    """Return the figures of the ring once it has settled, and reset the counters."""
    start = model.now
    figures = {
        "settle s": model.run_until_stable(),
        "last handoff s": max(0.0, model.last_handoff_time - start),
        "ranges": len(model.ranges),
        "max/mean": model.compute_imbalance(),
        "moved/stored": model.copied_row_count / model.count_stored_rows(),
        **{name: model.action_counts[name] for name in ("Shift", "Split", "Merge", "Donate")},
    }
    model.copied_row_count = 0
    model.action_counts.clear()
    return figures


def run_join(model, options, actions):
    duration = form_ring(model, options.peers)
    counts = [len(group.members) for group in model.ranges]
    figures = {"ranges": len(counts), "min members": min(counts), "max members": max(counts)}
    return {"settle s": duration, **figures, "Donate": model.action_counts["Donate"]}


def run_load(model, options, actions, is_sorted=False):
    form_ring(model, options.peers)
    model.action_counts.clear()
    model.enabled_actions = actions
    row_count = ROWS_PER_PEER * options.peers
    model.run_for(model.workload.start_load(model.now, row_count, options.load_rate, is_sorted))
    return measure_settling(model)


def run_steady(model, options, actions):
    run_load(model, options, actions)
    model.workload.query_rate, model.workload.write_rate = 3 * options.peers, options.peers / 2
    model.run_for(300)
    return measure_settling(model)


def run_flash_crowd(model, options, actions):
    run_load(model, options, actions)
    model.workload.query_rate, model.workload.hot_topic = 3 * options.peers, 5
    before = model.compute_query_imbalance()
    figures = measure_settling(model)
    return {**figures, "searches before": before, "after": model.compute_query_imbalance()}


def run_surge(model, options, actions):
    run_load(model, options, actions)
    model.workload.start_surge(model.now, duration=120, writes_per_second=1000)
    model.run_for(120)
    highest_rate = max(
        model.workload.compute_write_rate(ring_range.interval) for ring_range in model.ranges
    )
    return {**measure_settling(model), "max writes/s at 120 s": highest_rate}


def run_churn(model, options, actions):
    """Each minute, 5% of the peers join and 5% leave or are killed."""
    run_load(model, options, actions)
    for _ in range(options.peers // 2):
        remove_peer = model.rng.choice([model.kill_peer, model.remove_peer])
        remove_peer(model.rng.choice(model.get_peer_names()))
        model.add_peers(1)
        model.run_for(1200 / options.peers)
    return measure_settling(model)


def run_regions(model, options, actions):
    """Sixteen hosts in four regions join one after the other."""
    for index in range(16):
        host, region = f"host{index or ''}", f"region{index // 4 or ''}"
        model.add_peers(options.peers // 16, host, region)
        model.run_for(10)
    duration = model.run_until_stable(quiet_period=40)
    groups = [group.members for group in model.ranges]

    def count_exposed_groups(domain):
        voters = ([getattr(m.peer, domain) for m in members if m.is_voter] for members in groups)
        return sum(max(Counter(domains).values()) > 2 for domains in voters)

    return {
        "settle s": duration,
        "ranges": len(groups),
        "lack a region": sum(len({m.peer.region for m in members}) < 4 for members in groups),
        "3 voters in a region": count_exposed_groups("region"),
        "3 voters on a host": count_exposed_groups("host"),
        "Donate": model.action_counts["Donate"],
    }


SCENARIOS = {
    "join": run_join,
    "load": run_load,
    "sorted-load": partial(run_load, is_sorted=True),
    "steady": run_steady,
    "flash-crowd": run_flash_crowd,
    "surge": run_surge,
    "churn": run_churn,
    "regions": run_regions,
}


def run_case(options, case):
    scenario, variant, seed = case
    actions, overrides = VARIANTS[variant]
    workload = ModelWorkload(options.profile, 100 * options.peers, seed)
    with contextlib.ExitStack() as stack:
        for name, value in overrides.items():
            stack.enter_context(mock.patch(f"topicring.balancing.{name}", value))
        return SCENARIOS[scenario](RingModel(workload, seed, options.slowdown), options, actions)


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    parser.add_argument("--variants", nargs="+", choices=VARIANTS, default=["default"])
    parser.add_argument("--peers", type=int, default=200)
    parser.add_argument("--profile", default="topics")
    parser.add_argument("--load-rate", type=float, default=100_000, help="rows per second")
    parser.add_argument("--slowdown", type=float, default=1.0, help="factor on every copy's time")
    parser.add_argument("--seeds", type=int, default=4)
    parser.add_argument("--jobs", type=int, default=4)
    return parser.parse_args()


def main():
    options = parse_options()
    cases = itertools.product(options.scenarios, options.variants, range(options.seeds))
    with ProcessPoolExecutor(options.jobs) as pool:
        results = pool.map(partial(run_case, options), cases)
        for scenario, variant in itertools.product(options.scenarios, options.variants):
            runs = list(itertools.islice(results, options.seeds))
            if variant == options.variants[0]:
                print(f"\n| {scenario}: mean (max) | {' | '.join(runs[0])} |")
                print("|---" * (1 + len(runs[0])) + "|")
            columns = zip(*(run.values() for run in runs), strict=True)
            cells = [f"{statistics.mean(values):.3g} ({max(values):.3g})" for values in columns]
            print(f"| {variant} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
