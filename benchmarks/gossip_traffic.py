"""Measures the traffic and delay of gossip in the simulator, over four regions.

Run from the repository root: python -m benchmarks.gossip_traffic RANGE_COUNT GROUP_SIZE
"""

import asyncio
import statistics
import sys

from msgspec.structs import replace

from tests.support.gossip_ring import GossipRing
from tests.support.simulation.scheduler import Scheduler
from topicring.model.ring import generate_id

# A peer that is replaced causes an admission, a promotion and a removal at most.
CHANGES_PER_REPLACEMENT = 3


def readmit_member(ring):
    index = ring.rng.randrange(len(ring.records))
    *members, last = ring.records[index].members
    ring.publish_members(index, (*members, replace(last, id=generate_id(ring.rng))))


async def change_members(ring, hourly_churn):
    rate = CHANGES_PER_REPLACEMENT * hourly_churn * len(ring.nodes) / 3600
    while True:
        await asyncio.sleep(ring.rng.expovariate(rate))
        readmit_member(ring)


async def print_delays(ring):
    leader_delays, peer_delays = [], []
    for _ in range(5):
        readmit_member(ring)
        leader_delays.append(await ring.wait_until_known(60, ring.get_leaders()))
        peer_delays.append(leader_delays[-1] + await ring.wait_until_known(60))
    for name, delays in (("leaders", leader_delays), ("peers", peer_delays)):
        print(f"all {name} know: mean {statistics.mean(delays):.1f} s, max {max(delays):.1f} s")


async def print_traffic(ring, label, *arguments):
    frame_rate, byte_rate = await ring.measure_traffic(*arguments)
    print(f"{label}: {frame_rate:.2f} frames/s and {byte_rate:.0f} B/s sent per peer", flush=True)


async def run_benchmark(ring):
    await ring.start()
    await asyncio.sleep(40)
    await print_traffic(ring, "idle", 40)
    await print_delays(ring)
    await print_traffic(ring, "steady traffic", 70, ring.publish_steady_loads)
    for hourly_churn in (0.05, 0.5):
        task = asyncio.create_task(change_members(ring, hourly_churn))
        label = f"steady traffic and {hourly_churn:.0%} churn an hour"
        await print_traffic(ring, label, 70, ring.publish_steady_loads)
        task.cancel()


if __name__ == "__main__":
    scheduler = Scheduler(seed=1)
    scheduler.run(run_benchmark(GossipRing(scheduler, *map(int, sys.argv[1:]))))
