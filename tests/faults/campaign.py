"""Injects every kind of fault into an exchange on several hosts under load, and checks the history.

Usage: unshare -Urn python -m tests.faults.campaign OUTPUT_DIRECTORY [OPTIONS]

It needs `ip` and `nft`. After each fault, all peers must serve in fully replicated groups again.
"""

import argparse
import asyncio
import collections
import functools
import itertools
import json
import math
import random
import signal
import sys
import time
from pathlib import Path

from tests.support.faults.checker import count_outcomes
from tests.support.faults.exchange import get_followers
from tests.support.faults.history import Query
from tests.support.faults.namespaces import FOUNDER_COUNT, NamespaceExchange

LOADED_ROW_COUNT = 20_000
DRIFT_ROW_COUNT = 6000
OVERLAP_DURATION = 60
# Shorter than most faults, so that clients get partial answers and unknown outcomes.
REQUEST_TIMEOUT_MS = 1500


class Faults:
    """Each public method injects one fault into the group of `key_range`, and ends it."""

    def __init__(self, exchange, seed):
        self._exchange = exchange
        self._random = random.Random(seed)
        self._sequence = itertools.count()

    async def kill_majority(self, key_range):
        names = self._choose_voters(key_range, 3)
        await self._exchange.kill_peers(*names)
        await self._sleep(1, 6)
        await self._exchange.start_peers(*names)

    async def pause_voters(self, key_range):
        names = self._choose_voters(key_range, self._random.randint(1, 3))
        self._exchange.send_signal(signal.SIGSTOP, *names)
        await self._sleep(4, 8)
        self._exchange.send_signal(signal.SIGCONT, *names)

    async def partition_two_hosts(self, key_range):
        await self._partition_hosts(self._choose_voters(key_range, 2))

    async def partition_three_hosts(self, key_range):
        await self._partition_hosts(self._choose_voters(key_range, 3))

    async def partition_one_way(self, key_range):
        await self._partition_hosts(self._choose_voters(key_range, 1), is_one_way=True)

    async def partition_leader_from_followers(self, key_range):
        """The followers still reach the institutions whose clocks confirm their leases."""
        leader_host, *hosts = map(self._exchange.get_host, self._choose_voters(key_range, 3))
        leader_host.drop_packets_from(hosts)
        for host in hosts:
            host.drop_packets_from([leader_host])
        await self._sleep(5, 8)
        self._exchange.heal_partitions()

    async def reboot_two_hosts(self, key_range):
        hosts = map(self._exchange.get_host, self._choose_voters(key_range, 2))
        names = self._exchange.list_names(*hosts)
        await self._exchange.cut_power(*names)
        await self._sleep(0, 5)
        await self._exchange.start_peers(*names)

    async def wipe_two_voters(self, key_range):
        names = self._choose_voters(key_range, 2)
        await self._exchange.kill_peers(*names)
        self._exchange.wipe_disks(*names)
        await self._sleep(0, 3)
        await self._exchange.start_peers(*names)

    async def reboot_group_with_two_empty_disks(self, key_range):
        names = key_range["voters"] + key_range["learners"]
        await self._exchange.cut_power(*names)
        self._exchange.wipe_disks(*self._choose_voters(key_range, 2))
        await self._exchange.start_peers(*names)

    async def restore_two_old_disks(self, key_range):
        """Two lagging voters and the two restored ones would be a majority without the writes."""
        exchange = self._exchange
        leader, *followers = self._choose_voters(key_range, 5)
        restored_names, lagging_names = followers[:2], followers[2:]
        copies = {name: self._create_path() for name in restored_names}
        for name, path in copies.items():
            await exchange.copy_disk(name, path)
        await exchange.kill_peers(*lagging_names)
        await self._sleep(5, 7)
        await exchange.kill_peers(leader, restored_names[0])
        await exchange.cut_power(restored_names[1])
        for name, path in copies.items():
            exchange.restore_disk(name, path)
        await exchange.start_peers(*followers)
        await self._sleep(8, 10)
        await exchange.start_peers(leader)

    async def clone_voter(self, key_range):
        """The clone starts on another host, and may be admitted while the original is paused."""
        exchange = self._exchange
        original = exchange.cluster.get_peer(self._random.choice(key_range["voters"]))
        host = self._random.choice([h for h in exchange.cluster.hosts if h != original.host])
        name = f"clone-{next(self._sequence)}"
        clone = exchange.cluster.define_peer(name, host, original.credentials_path)
        clone.python = original.python  # An upgraded clone would make the original a downgrade.
        await exchange.copy_disk(original.name, clone.data_dir)
        await exchange.start_peers(name)
        if self._random.random() < 0.7:
            exchange.send_signal(signal.SIGSTOP, original.name)
        await self._sleep(7, 10)
        exchange.send_signal(signal.SIGCONT, original.name)
        await self._sleep(5, 7)
        await exchange.cut_power(name, original.name)
        await exchange.start_peers(original.name)

    async def stop_clocks_of_two_hosts(self, key_range):
        """They resume in a partition, so that no leader tells them of the writes meanwhile."""
        exchange = self._exchange
        hosts = list(map(exchange.get_host, self._choose_voters(key_range, 2)))
        names = exchange.list_names(*hosts)
        exchange.send_signal(signal.SIGSTOP, *names)
        stop_time = time.monotonic()
        exchange.partition_hosts(hosts)
        await self._sleep(7, 9)
        duration = time.monotonic() - stop_time
        for name in names:
            exchange.set_clock_offset(name, -duration, -duration)
        exchange.send_signal(signal.SIGCONT, *names)
        await self._sleep(2, 3)
        for name in names:
            exchange.set_clock_offset(name, 0)
        exchange.heal_partitions()

    async def add_peers(self, key_range):
        await self._exchange.add_peers(2)

    async def remove_peers(self, key_range):
        seeds = [peer.name for peer in self._exchange.cluster.peers[:FOUNDER_COUNT]]
        candidates = dict.fromkeys(self._choose_voters(key_range, 5) + self._exchange.running_names)
        for name in [name for name in candidates if name not in seeds][:2]:
            await self._exchange.remove_peer(name)

    async def overlap_faults(self, key_range):
        """Faults of any peers overlap. Only two peers have disk faults, as the model allows."""
        exchange = self._exchange
        names, end = list(exchange.running_names), time.monotonic() + OVERLAP_DURATION
        copies = {name: self._create_path() for name in self._choose_voters(key_range, 2)}
        for name, path in copies.items():
            await exchange.copy_disk(name, path)
        other_names = [name for name in names if name not in copies]

        async def repeat_fault(inject_fault, candidates, max_count):
            while time.monotonic() < end:
                count = self._random.randint(1, max_count)
                await inject_fault(self._random.sample(candidates, count))
                await self._sleep(2, 7)

        await asyncio.gather(
            repeat_fault(functools.partial(self._damage_disks, copies), list(copies), 2),
            repeat_fault(self._interrupt_peers, other_names[::2], 3),
            repeat_fault(self._interrupt_peers, other_names[1::2], 3),
            repeat_fault(self._partition_hosts, names, 2),
            repeat_fault(self._skew_wall_clocks, names, len(names)),
        )

    async def _damage_disks(self, copies, names):
        await self._random.choice([self._exchange.kill_peers, self._exchange.cut_power])(*names)
        for name in names:
            self._exchange.restore_disk(name, self._random.choice([copies[name], None]))
        await self._exchange.start_peers(*names)

    async def _interrupt_peers(self, names):
        exchange = self._exchange
        stop_peers = self._random.choice([exchange.kill_peers, exchange.cut_power, None])
        exchange.send_signal(signal.SIGSTOP, *names)
        await self._sleep(0.2, 6)
        if stop_peers is None:
            exchange.send_signal(signal.SIGCONT, *names)
        else:
            await stop_peers(*names)
            await exchange.start_peers(*names)

    async def _skew_wall_clocks(self, names):
        for offset in (self._random.choice([-30, -5, -1, 1, 5, 30]), 0):
            for name in names:
                self._exchange.set_clock_offset(name, offset)
            await self._sleep(1, 4)

    def _choose_voters(self, key_range, count):
        followers = get_followers(key_range)
        return [key_range["leader"], *self._random.sample(followers, count - 1)]

    def _create_path(self):
        return self._exchange.cluster.directory / f"copy-{next(self._sequence)}"

    async def _partition_hosts(self, names, *, is_one_way=False):
        hosts = list(map(self._exchange.get_host, names))
        self._exchange.partition_hosts(hosts, is_one_way=is_one_way)
        await self._sleep(6, 12)
        self._exchange.heal_partitions()

    async def _sleep(self, shortest, longest):
        await asyncio.sleep(self._random.uniform(shortest, longest))


FAULT_NAMES = [name for name in vars(Faults) if not name.startswith("_")]


async def upgrade_peers(exchange, remaining_fault_count, generator):
    """Upgrade an equal share before each fault, so that the last fault meets no outdated peer."""
    names = exchange.list_outdated_names()
    for name in generator.sample(names, math.ceil(len(names) / remaining_fault_count)):
        await exchange.upgrade_peer(name)
        await exchange.wait_until_healthy()
        print(f"  upgraded {name}; {len(exchange.list_outdated_names())} remain", flush=True)


async def inject_faults(exchange, fault_names, seed):
    faults, generator = Faults(exchange, seed), random.Random(seed)
    for index, fault_name in enumerate(generator.sample(fault_names, len(fault_names))):
        await upgrade_peers(exchange, len(fault_names) - index, generator)
        ranges = await exchange.wait_until_healthy()
        start = time.monotonic()
        modes = collections.Counter(s and s["read_mode"] for s in await exchange.fetch_statuses())
        print(f"{start:.1f} {fault_name}: {len(ranges)} ranges, {dict(modes)}", flush=True)
        await getattr(faults, fault_name)(generator.choice(ranges))
        end = time.monotonic()
        await exchange.wait_until_healthy()
        print(f"  lasted {end - start:.1f} s; healthy {time.monotonic() - end:.1f} s later")
        await exchange.wait_for_progress()


async def run_campaign(options):
    institutions = [f"institution-{i % options.institutions}" for i in range(options.hosts)]
    exchange = await NamespaceExchange.create(
        options.peers,
        options.output_directory,
        institutions,
        options.upgrade_from,
        options.dimensions,
    )
    try:
        await exchange.wait_until_healthy()
        await exchange.start_load(LOADED_ROW_COUNT, 100, 40, DRIFT_ROW_COUNT)
        exchange.recorder.timeout_ms = REQUEST_TIMEOUT_MS
        await inject_faults(exchange, options.faults or FAULT_NAMES, options.seed)
        await exchange.verify_promises()
        queries = [call for call in exchange.calls if isinstance(call, Query) and call.options]
        print("With options:", json.dumps(count_outcomes(queries)))
    finally:
        print("Peers that exited by themselves:", exchange.list_exited_names())
        await exchange.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("output_directory", type=Path, help="receives the history and the logs")
    parser.add_argument("--peers", type=int, default=21)
    parser.add_argument("--hosts", type=int, default=7)
    parser.add_argument("--institutions", type=int, default=7, help="under 5 means quorum reads")
    parser.add_argument(
        "--dimensions", type=int, help="of a fitted exchange; default: 16, unfitted"
    )
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--faults", nargs="+", choices=FAULT_NAMES, help="default: each one once")
    parser.add_argument(
        "--upgrade-from",
        metavar="PYTHON",
        default=sys.executable,
        help="start on the release of this interpreter, and upgrade peers between the faults",
    )
    asyncio.run(run_campaign(parser.parse_args()))


if __name__ == "__main__":
    main()
