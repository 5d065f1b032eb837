"""An administrator confirms a partition as a loss, and later keeps the side that was serving.

It ends a random run. Clients use only the serving side until the sides have met, because the other
side cannot know that its answers are wrong.
"""

import asyncio
import contextlib
import logging

from tests.support.simulation.history import ViolationError
from tests.support.simulation.network import Partition
from tests.support.simulation.recoveries import SYNC_DELAY
from tests.support.simulation.recovery_operator import recover_ranges
from tests.support.simulation.resources import wait_for_free_reserves, wait_for_redundant_copies
from topicring.model.errors import TopicringError
from topicring.model.request_id import generate_request_id

logger = logging.getLogger(__name__)

MISTAKEN_RECOVERY = "mistaken_recovery"
# From the first dispute until no peer answers for any key that a serving group has lost.
SPREAD_DURATION = 10.0


async def run_mistaken_recovery(exchange, workload):
    rng, client = exchange.scheduler.create_rng("mistaken recovery"), workload.client
    await asyncio.sleep(SYNC_DELAY)
    await exchange.wait_until_converged()
    exchange.counters[f"fault.{MISTAKEN_RECOVERY}"] += 1
    group_id = rng.choice(list(exchange.nodes.values())).stored_identity.group_id
    while _count_spare_voters(exchange, group_id) < 1:
        exchange.add_node()
        await exchange.wait_until_converged()
    interval = exchange.monitor.groups[group_id].state.interval
    cut_off = _choose_cut_off_nodes(exchange, rng, group_id)
    serving = [node for node in exchange.nodes.values() if node not in cut_off]
    logger.info("fault %s: %s are cut off", MISTAKEN_RECOVERY, " ".join(n.name for n in cut_off))
    partition = Partition(frozenset(node.name for node in cut_off))
    exchange.fabric.add_partition(partition)
    exchange.monitor.is_suspended, client.excluded_nodes = True, cut_off
    workload.resume()
    await recover_ranges(exchange, cut_off[0], allows_empty=True)
    await asyncio.sleep(rng.uniform(0, 20))
    await _delete_keys(cut_off[0], rng, [key for key in client.history.keys if key in interval])
    identities = filter(None, (node.stored_identity for node in cut_off))
    exchange.losing_group_ids |= {identity.group_id for identity in identities} - {group_id}
    await workload.stop()
    _restart_followers(rng, serving)
    await asyncio.sleep(rng.choice((0, 1, 10)))

    exchange.fabric.remove_partition(partition)
    await exchange.wait_until(lambda: any(map(_is_disputing, serving)), 0.05)
    kept = next(filter(_is_disputing, serving))
    await asyncio.sleep(SPREAD_DURATION)
    client.excluded_nodes = ()
    workload.resume()
    await asyncio.sleep(rng.uniform(5, 30))
    for node in rng.sample(list(exchange.nodes.values()), rng.randint(0, 3)):
        node.kill()
        node.start()
    await asyncio.sleep(rng.uniform(5, 30))
    if not await recover_ranges(exchange, rng.choice(cut_off + serving), [kept.name]):
        raise ViolationError("the disputed keys got an owner without an operator")
    exchange.monitor.resume([node.replica for node in exchange.nodes.values() if node.replica])
    await asyncio.sleep(5)
    await workload.stop()
    await exchange.wait_until_converged()
    await wait_for_redundant_copies(exchange, group_id)
    if exchange.scenario.has_resource_limits:  # The limits follow the rows that the monitor sees.
        await wait_for_free_reserves(exchange)


def _get_slot_names(exchange, group_id):
    log = exchange.get_group_nodes(group_id)[0].replica.log
    return {member.peer.name for member in log.configuration.get_slots()}


def _count_spare_voters(exchange, group_id):
    """Count the live voters beyond a majority. A destroyed one keeps its slot until replaced."""
    names = _get_slot_names(exchange, group_id)
    return len(names.intersection(exchange.nodes)) - (len(names) // 2 + 1)


def _choose_cut_off_nodes(exchange, rng, group_id):
    """Return any peers without which `group_id` still has a majority."""
    voter_names = _get_slot_names(exchange, group_id)
    voters = [node for node in exchange.get_group_nodes(group_id) if node.name in voter_names]
    others = [node for node in exchange.nodes.values() if node not in voters]
    fraction = rng.choice((0.0, 0.3, 0.7, 1.0))
    cut_off = rng.sample(voters, rng.randint(0, _count_spare_voters(exchange, group_id)))
    cut_off += (node for node in others if rng.random() < fraction)
    rng.shuffle(cut_off)
    return cut_off or voters[:1]


async def _delete_keys(node, rng, keys):
    """Write to the recovered range. The history omits it, so no later read may show it."""
    request_id = generate_request_id(node.host.get_wall_time(), rng)
    with contextlib.suppress(TopicringError):
        if keys := sorted(rng.sample(keys, min(len(keys), 20))):
            await node.process.run(node.peer.coordinator.delete(keys, None, request_id, 5.0))


def _restart_followers(rng, nodes):
    """They forget that they heard a leader."""
    fraction = rng.choice((0.0, 0.3, 1.0))
    for node in nodes:
        if not node.is_leader and rng.random() < fraction:
            node.kill()
            node.start()


def _is_disputing(node):
    if node.peer is None or (replica := node.peer.membership.fenced_replica) is None:
        return False
    disputes = (d for fence in node.peer.membership.fences.fences for d in fence.disputes)
    return any(dispute.group_id == replica.identity.group_id for dispute in disputes)
