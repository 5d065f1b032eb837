"""The faults that need `topicring recover`.

One of them ends a random run. Each leaves a current copy, so that nothing may be lost.
"""

import asyncio
import logging

from tests.support.simulation.network import Partition
from tests.support.simulation.recovery_operator import recover_ranges
from tests.support.simulation.resources import wait_for_free_reserves

logger = logging.getLogger(__name__)

SYNC_DELAY = 8.0  # Until every member has synced all entries.


async def run_recovery_fault(exchange, workload):
    rng, name = exchange.scheduler.create_rng("recovery"), exchange.scenario.recovery_fault
    await asyncio.sleep(SYNC_DELAY)
    await exchange.wait_until_converged()
    group_id = rng.choice(list(exchange.nodes.values())).stored_identity.group_id
    nodes = exchange.get_group_nodes(group_id)
    voter_names = {m.peer.name for m in nodes[0].replica.log.configuration.get_slots()}
    voters = [node for node in nodes if node.name in voter_names]
    survivors = rng.sample(voters, len(voter_names) // 2)
    absent = [node for node in nodes if node not in survivors]
    logger.info("fault %s: %s survive", name, " ".join(node.name for node in survivors))
    for node in absent:
        rng.choice((node.kill, node.kill, node.process.pause))()
    workload.resume()
    await RECOVERY_FAULTS[name](exchange, rng, survivors)
    for _ in range(rng.randint(0, 3)):
        exchange.add_node()
    await asyncio.sleep(rng.uniform(0, 15))

    partition = Partition(frozenset(node.name for node in absent))
    exchange.fabric.add_partition(partition)
    for node in absent:
        node.process.resume() if node.is_running else node.start()
    await asyncio.sleep(rng.choice((0, 10)))
    exchange.fabric.remove_partition(partition)
    await asyncio.sleep(5)
    await workload.stop()
    await exchange.wait_until_converged()
    if name == "rival_recoveries" and exchange.scenario.has_resource_limits:
        await wait_for_free_reserves(exchange)


async def _recover_once(exchange, rng, survivors):
    exchange.counters["fault.recover"] += 1
    return await recover_ranges(exchange, survivors[0])


async def _lose_founder(exchange, rng, survivors):
    takeovers = await _recover_once(exchange, rng, survivors)
    if len(survivors) > 1:
        exchange.counters["fault.lost_founder"] += 1
        other, founder = sorted(survivors, key=lambda node: node.name == takeovers[0].peer)
        await exchange.wait_until(lambda: not other.peer.membership.fenced_replica, 0.001)
        await asyncio.sleep(rng.uniform(0, rng.choice((0.01, 0.1))))
        founder.kill()
        await recover_ranges(exchange, other)
        founder.drive.wipe()
        founder.start()


async def _fail_disk(exchange, rng, survivors):
    exchange.counters["fault.recover_on_failed_disk"] += 1
    drive = rng.choice(survivors).drive
    drive.is_failing = True
    exchange.scheduler.call_later(rng.uniform(5, 60), setattr, drive, "is_failing", False)
    await _recover_once(exchange, rng, survivors)


async def _recover_twice(exchange, rng, survivors):
    """With other ranges, their peers would tell the second recovery of the first."""
    if len(survivors) < 2 or len(exchange.monitor.get_owning_states()) > 1:
        await _recover_once(exchange, rng, survivors)
        return
    exchange.counters["fault.rival_recoveries"] += 1
    for gateway in exchange.gateways:  # So would these. The final check starts them again.
        gateway.kill()
    first, second = survivors
    second.kill()
    await asyncio.sleep(1)
    await recover_ranges(exchange, first)
    exchange.monitor.fence_group(first.stored_identity.group_id)
    exchange.losing_group_ids.add(first.stored_identity.group_id)
    first.kill()
    second.start()
    await recover_ranges(exchange, second)
    fence_count = len(second.peer.membership.fences.fences)
    for _ in range(3):
        exchange.add_node()
    await asyncio.sleep(rng.uniform(0, 20))
    first.start()
    await exchange.wait_until(lambda: len(second.peer.membership.fences.fences) > fence_count)
    await recover_ranges(exchange, second, [second.name])


RECOVERY_FAULTS = {
    "recover": _recover_once,
    "lost_founder": _lose_founder,
    "recover_on_failed_disk": _fail_disk,
    "rival_recoveries": _recover_twice,
}
