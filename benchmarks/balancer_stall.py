"""The CPU time of one plan of the balancer, and the longest stall of an event loop beside it.

Usage: python -m benchmarks.balancer_stall [RANGE_COUNT [GROUP_SIZE]]
"""

import asyncio
import gc
import itertools
import operator
import random
import statistics
import sys
import time
from functools import partial

from tests.support.builders import build_interval, build_map
from topicring.balancing.balancer import Balancer
from topicring.membership.planning import run_planner
from topicring.model.capacity import encode_capacity
from topicring.model.manifest import Manifest
from topicring.model.ring import VOTER_COUNT, Member, PeerInfo, RangeLoad, RangeRecord
from topicring.runtime.environment import SystemRuntime
from topicring.server.preparation import _GIL_SWITCH_INTERVAL

ROW_COUNT = 4_000_000
ROW_BYTES = 150
PLAN_COUNT = 30
PLAN_PERIOD = 20  # Long enough for each plan to include the check of the members' placement.
# The range of the peers' capacities in ranges, and of the ranges' sizes relative to ROW_COUNT.
CASES = {
    "ample": ((100, 100), (0.9, 1.1)),
    "ample, skewed": ((100, 100), (0.2, 1.8)),
    "half full": ((2, 2), (0.9, 1.1)),
    "unsorted": ((2, 200), (0.2, 1.8)),
}


def build_records(range_count, group_size, capacities, sizes, rng):
    for index in range(range_count):
        members = []
        for number in range(index * group_size, (index + 1) * group_size):
            ratio = capacities[0] * (capacities[1] / capacities[0]) ** rng.random()
            level = encode_capacity(ratio * ROW_COUNT * ROW_BYTES)
            domains = f"host-{number}", f"region-{number % 4}", f"institution-{number}"
            peer = PeerInfo(f"peer-{number}", "", *domains, 6, "", False, level, level)
            members.append(Member(number + 1, peer, len(members) < VOTER_COUNT))
        row_count = int(ROW_COUNT * rng.uniform(*sizes))
        size = dict.fromkeys(("byte_count", "memory_bytes"), row_count * ROW_BYTES)
        load = RangeLoad(row_count, 0, 150.0, 5.0, **size, merge_memory_bytes=0, merge_disk_bytes=0)
        interval = build_interval(index, index + 1, range_count)
        yield RangeRecord(index + 1, interval, 1, 1, tuple(members), 1, 1, members[0].id, load)


def measure_milliseconds(function, *arguments):
    start = time.thread_time()
    function(*arguments)
    return 1000 * (time.thread_time() - start)


async def measure_stall(runtime, balancer, own, range_map, now):
    """Plan as a leader does. Return the longest interval between two iterations of the loop."""
    times = [time.perf_counter()]
    plan = partial(balancer.plan_action, own, now=now, leaving_count=0)
    task = asyncio.create_task(run_planner(runtime, range_map, plan))
    while not task.done():
        await asyncio.sleep(0)
        times.append(time.perf_counter())
    return 1000 * max(map(operator.sub, times[1:], times))


async def main(range_count=256, group_size=20):
    manifest, rng = Manifest(exchange_id="benchmark", group_size=group_size), random.Random(1)
    runtime, times = SystemRuntime(), itertools.count(step=PLAN_PERIOD)
    runtime.start_threads()
    sys.setswitchinterval(_GIL_SWITCH_INTERVAL)
    gc.freeze()
    for name, (capacities, sizes) in CASES.items():
        records = list(build_records(range_count, group_size, capacities, sizes, rng))
        range_map, balancer, own = build_map(records), Balancer(manifest, rng), records[1]
        stalls = [
            await measure_stall(runtime, balancer, own, range_map, next(times))
            for _ in range(PLAN_COUNT)
        ]
        durations = [
            measure_milliseconds(balancer.plan_action, own, range_map, next(times), 0)
            for _ in range(PLAN_COUNT)
        ]
        print(
            f"{name}: a plan takes {statistics.median(durations):.1f} ms; "
            f"the loop stalls for {statistics.median(stalls):.1f} ms, at most {max(stalls):.1f}"
        )


if __name__ == "__main__":
    asyncio.run(main(*map(int, sys.argv[1:])))
