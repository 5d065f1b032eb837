"""A rolling upgrade to the version of next_version.py, and rollbacks, under load."""

import random
import time

from tests.support.faults import next_version
from tests.support.faults.checker import count_outcomes
from tests.support.faults.exchange import TOPICRING, fetch_json, wait_until
from tests.support.faults.trust import read_log

OLD, NEW = str(next_version.VERSION - 1), str(next_version.VERSION)


async def stop_peer(exchange, name):
    """Stop it as an operator does: take it out of the load balancer, and send SIGTERM."""
    exchange.running_names.remove(name)
    await exchange.wait_for_progress(3)
    await exchange.stop_peer(name)


async def restart_peer(exchange, name, program):
    await stop_peer(exchange, name)
    exchange.spawn_peer(name, program=program)
    exchange.running_names.remove(name)
    url = exchange.get_url(name) + "/readyz"
    await wait_until(lambda: fetch_json(exchange.session, url), f"{name} is ready")
    exchange.running_names.append(name)
    await exchange.wait_until_healthy()


async def wait_for_versions(exchange, expected):
    async def has_versions():
        ring = await exchange.fetch_ring(exchange.running_names[0])
        return ring["protocol_versions"] == expected and ring

    return await wait_until(has_versions, f"the ring reports the versions {expected}")


async def test_rolling_upgrade_and_rollback_fail_no_request(start_exchange):
    exchange = await start_exchange(5)
    names, start = random.Random(1).sample(exchange.running_names, 5), time.monotonic()

    def count_logs(message):
        return sum(message in read_log(exchange, name) for name in names)

    for name in names[:4]:
        await restart_peer(exchange, name, next_version.PROGRAM)
    assert (await wait_for_versions(exchange, {OLD: 1, NEW: 4}))["outdated_peers"] == names[4:]
    await restart_peer(exchange, names[0], TOPICRING)
    await restart_peer(exchange, names[4], next_version.PROGRAM)
    assert (await wait_for_versions(exchange, {OLD: 1, NEW: 4}))["outdated_peers"] == names[:1]
    await wait_until(lambda: count_logs(next_version.FIELD_MESSAGE), "the new field is used")
    assert count_logs(next_version.COMMAND_MESSAGE) == 0
    await restart_peer(exchange, names[0], next_version.PROGRAM)
    await wait_until(lambda: count_logs(next_version.COMMAND_MESSAGE) == 5, "the command is used")
    outcomes = count_outcomes(call for call in exchange.calls if call.start > start)
    assert set(outcomes) <= {"Query ok", "Write ok", "Lookup ok", "Lookup not_found"}, outcomes

    # Its log has the new command now, so this release must refuse it, and lose nothing.
    await stop_peer(exchange, names[1])
    process = exchange.spawn_peer(names[1])
    exchange.running_names.remove(names[1])
    await wait_until(lambda: process.poll() is not None, "the rolled-back peer exits")
    assert process.returncode == 1
    assert "of a later release" in read_log(exchange, names[1]).splitlines()[-1]
    exchange.spawn_peer(names[1], program=next_version.PROGRAM)
    await exchange.verify_promises()
