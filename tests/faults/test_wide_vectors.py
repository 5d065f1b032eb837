"""The promises on a ring whose vectors are on disk, and whose queries search every range."""

from tests.support.faults.exchange import wait_until
from tests.support.faults.workload import BOUNDS, create_sample


async def test_wide_ring_survives_a_split_lost_replicas_and_a_restart(start_exchange):
    exchange = await start_exchange(
        9, has_load=False, dimensions=384, bounds=BOUNDS, sample=create_sample(384)
    )
    exchange.workload.has_newer_filters = True
    await exchange.start_load(row_count=4000, drift_row_count=500)
    await exchange.add_peers(1)  # A group of 10 splits.

    async def has_split():
        ranges = await exchange.wait_until_healthy()
        return len(ranges) == 2 and ranges

    ranges = await wait_until(has_split, "the range has split")
    names = ranges[0]["voters"][:2]
    await exchange.kill_peers(*names)
    exchange.wipe_disks(*names)
    await exchange.start_peers(*names)
    await exchange.wait_until_healthy()
    names = list(exchange.running_names)
    await exchange.kill_peers(*names)
    await exchange.start_peers(*names)
    await exchange.verify_promises()
