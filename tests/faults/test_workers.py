"""Hosts that run several workers, under recorded load."""

import asyncio
import os
import signal

from tests.support.faults.exchange import get_members, run_command, wait_until
from topicring.model.worker_names import get_credential_name


async def restart_with_workers(exchange, name, worker_count):
    exchange.running_names.remove(name)
    await exchange.stop_peer(name)
    process = exchange.spawn_peer(name, "--workers", str(worker_count))
    await wait_until(lambda: exchange.fetch_status(name), f"{name} serves")
    return process


async def wait_for_layout(exchange, range_count, peer_count):
    async def has_layout():
        ranges = await exchange.wait_until_healthy()
        for key_range in ranges:
            credential_names = list(map(get_credential_name, key_range["voters"]))
            assert len(set(credential_names)) == len(credential_names), key_range
        member_count = sum(len(get_members(key_range)) for key_range in ranges)
        status_count = len(await exchange.fetch_statuses())
        return (len(ranges), member_count, status_count) == (range_count, peer_count, peer_count)

    await wait_until(has_layout, f"{peer_count} peers hold {range_count} ranges")


async def fetch_worker_pids(exchange, name):
    status = await exchange.fetch_status(name) or {}
    return [worker["pid"] for worker in status.get("workers", ())]


async def test_no_write_is_lost_with_two_hosts_or_a_changed_worker_count(start_exchange):
    exchange = await start_exchange(5)
    names = first, second, third, fourth, fifth = list(exchange.running_names)
    for batch in (names[:2], names[2:4], names[4:]):
        await asyncio.gather(*(restart_with_workers(exchange, name, 2) for name in batch))
    await wait_for_layout(exchange, range_count=2, peer_count=10)

    killed_pid = (await fetch_worker_pids(exchange, third))[1]
    os.kill(killed_pid, signal.SIGKILL)

    async def is_restarted():
        pids = await fetch_worker_pids(exchange, third)
        return len(pids) == 2 and killed_pid not in pids

    await wait_until(is_restarted, "the supervisor has restarted its worker")
    await exchange.wait_until_healthy()

    await exchange.kill_peers(first, second)
    await exchange.wait_for_progress()
    exchange.wipe_disks(first, second)
    for name in (first, second):
        exchange.spawn_peer(
            name, "--workers", "2", "--join", exchange.cluster.get_peer(third).address
        )
    await wait_for_layout(exchange, range_count=2, peer_count=10)

    # A crash interrupts the second worker's leave, which needs a merge of the two ranges.
    await restart_with_workers(exchange, fourth, 1)
    await exchange.kill_peers(fourth)
    exchange.spawn_peer(fourth)
    await wait_for_layout(exchange, range_count=1, peer_count=9)
    assert (exchange.get_data_directory(fourth) / "workers" / "2" / "retired").exists()

    supervisor = exchange.get_process(fifth)
    await run_command("leave", "--data-dir", exchange.get_data_directory(fifth))
    exchange.running_names.remove(fifth)
    assert supervisor.poll() == 0
    await wait_for_layout(exchange, range_count=1, peer_count=7)
    await exchange.verify_promises()
