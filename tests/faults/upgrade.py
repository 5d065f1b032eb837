"""Upgrades two groups of an earlier release one peer at a time, under load and faults.

Usage: unshare -Urn python -m tests.faults.upgrade OUTPUT_DIRECTORY PYTHON

PYTHON is the interpreter that has the earlier release. Unlike in the campaign, the order is fixed,
so that a copy and a handoff pass from each release to the other.
"""

import asyncio
import sys
from pathlib import Path

from tests.faults.campaign import REQUEST_TIMEOUT_MS, Faults
from tests.support.faults.exchange import get_members, wait_until
from tests.support.faults.history import contains_id
from tests.support.faults.namespaces import NamespaceExchange

PEER_COUNT = 10
HOST_COUNT = 5
LOADED_ROW_COUNT = 6000
MAX_GROWTH_STEPS = 20


class RollingUpgrade:
    def __init__(self, exchange, group_ids):
        self._exchange = exchange
        self._faults = Faults(exchange, seed=0)
        self._first_id, self._second_id = group_ids

    async def run_steps(self):
        first_id, second_id, faults = self._first_id, self._second_id, self._faults
        [name] = await self._upgrade_members(first_id, 1)
        await self._copy_range(name, first_id)  # From the earlier release to this one.
        await self._inject_fault(faults.kill_majority, first_id)
        await self._upgrade_members(first_id, 2)
        await self._inject_fault(faults.partition_two_hosts, first_id)
        await self._upgrade_members(first_id, 1)
        [name] = await self._list_outdated_members(first_id)
        await self._copy_range(name, first_id)  # From this release to the earlier one.
        await self._upgrade_members(first_id, 1)

        await self._shift_keys(first_id, second_id)
        await self._shift_keys(second_id, first_id)

        for fault in (faults.pause_voters, faults.reboot_two_hosts, faults.restore_two_old_disks):
            await self._upgrade_members(second_id, 1)
            await self._inject_fault(fault, second_id)
        await self._upgrade_members(second_id, 1)
        await self._inject_fault(faults.reboot_group_with_two_empty_disks, second_id)
        for name in self._exchange.list_outdated_names():
            await self._exchange.upgrade_peer(name)
        await self._exchange.verify_promises()
        ring = await self._exchange.fetch_ring(name)
        assert list(ring["protocol_versions"].values()) == [PEER_COUNT], ring

    async def _fetch_range(self, group_id):
        ranges = await self._exchange.wait_until_healthy()
        [key_range] = [ring_range for ring_range in ranges if ring_range["group"] == group_id]
        return key_range

    async def _list_outdated_members(self, group_id):
        members = get_members(await self._fetch_range(group_id))
        return [name for name in self._exchange.list_outdated_names() if name in members]

    async def _upgrade_members(self, group_id, count):
        names = (await self._list_outdated_members(group_id))[:count]
        for name in names:
            print(f"upgrading {name}", flush=True)
            await self._exchange.upgrade_peer(name)
            await self._exchange.wait_until_healthy()
            await self._exchange.wait_for_progress()
        return names

    async def _inject_fault(self, fault, group_id):
        print(fault.__name__, flush=True)
        await fault(await self._fetch_range(group_id))
        await self._exchange.wait_until_healthy()
        await self._exchange.wait_for_progress()

    async def _copy_range(self, name, group_id):
        """Empty the disk of the only member of its release, so that another release sends it."""
        print(f"emptying the disk of {name}", flush=True)
        exchange = self._exchange
        await exchange.kill_peers(name)
        exchange.wipe_disks(name)
        await exchange.start_peers(name)
        assert name in get_members(await self._fetch_range(group_id))
        assert (await exchange.fetch_status(name))["descriptor_count"] > LOADED_ROW_COUNT / 10

    async def _shift_keys(self, source_id, target_id):
        """Grow the source's range until the target, of the other release, owns some of its rows."""
        print(f"shifting keys from group {source_id} to {target_id}", flush=True)
        exchange, source = self._exchange, await self._fetch_range(source_id)
        rows = [row for row in exchange.loaded_rows if contains_id(source, row.id)]

        async def has_target_adopted_rows():
            target = await self._fetch_range(target_id)
            return any(contains_id(target, row.id) for row in rows)

        for _ in range(MAX_GROWTH_STEPS):
            await exchange.load_vectors([row.vector for row in rows[:2000]])
            await asyncio.sleep(2)
            if await has_target_adopted_rows():
                break
        await wait_until(has_target_adopted_rows, "the keys have moved")
        assert not await self._list_outdated_members(self._first_id)
        second_members = get_members(await self._fetch_range(self._second_id))
        assert await self._list_outdated_members(self._second_id) == sorted(
            second_members, key=exchange.running_names.index
        )


async def run_upgrade(output_directory, python):
    institutions = [f"institution-{index}" for index in range(HOST_COUNT)]
    exchange = await NamespaceExchange.create(PEER_COUNT, output_directory, institutions, python)

    async def fetch_two_ranges():
        ranges = await exchange.wait_until_healthy()
        return len(ranges) == 2 and ranges

    try:
        await exchange.wait_until_healthy()
        await exchange.start_load(LOADED_ROW_COUNT, 40, 20)
        exchange.recorder.timeout_ms = REQUEST_TIMEOUT_MS
        ranges = await wait_until(fetch_two_ranges, "the first range has split")
        await RollingUpgrade(exchange, [ring_range["group"] for ring_range in ranges]).run_steps()
        assert not exchange.list_exited_names()
    finally:
        await exchange.close()


if __name__ == "__main__":
    asyncio.run(run_upgrade(Path(sys.argv[1]), sys.argv[2]))
