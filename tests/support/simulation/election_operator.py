"""The operator's part when a group needs only a confirmation of its disks, and no grant."""

import asyncio
import contextlib
import logging

from tests.support.simulation.faults.processes import cut_power, get_hosts
from tests.support.simulation.loop import ProcessKilledError
from tests.support.simulation.network import Partition
from topicring.model.errors import TopicringError

logger = logging.getLogger(__name__)

_RETRY_DELAY = 2.0
_MEAN_OUTAGE_GAP = 15.0


async def plan_election(node):
    return await node.process.run(node.peer.election.plan_election())


async def confirm_election(node, is_true=lambda plan: True):
    """Run `recover` without a grant on `node`. Return the plan, if it applied and was confirmed."""
    plan = await plan_election(node)
    if plan is None or node.peer is None or not is_true(plan):
        return None
    logger.info("recover on %s confirms %s", node.label, " ".join(plan.electors))
    if error := await node.process.run(_capture_error(node.peer.election, plan)):
        raise error
    return plan


async def _capture_error(election, plan):
    """Return the election's error. Raised in the peer, it would outlive a cancelled operator."""
    try:
        await election.run_election(plan.plan_id)
    except TopicringError as error:
        return error
    return None


async def attempt_election(node, is_true=lambda plan: True):
    """Like `confirm_election`, but any fault may interrupt it. Return whether it succeeded."""
    with contextlib.suppress(TopicringError, ProcessKilledError):
        return bool(node.peer and await confirm_election(node, is_true))
    return False


async def wait_for_election(exchange, node):
    """Repeat `recover` on `node` until its group has elected a leader."""
    async with asyncio.timeout(exchange.scenario.convergence_timeout):
        while not (node.replica and node.replica.log.is_current()):
            await asyncio.sleep(_RETRY_DELAY)
            await attempt_election(node)


async def run_cut_off_operator(injector):
    """Cut off some members of a group, often reboot them, and run `recover` among them."""
    exchange, model = injector.exchange, injector.model
    rng = exchange.scheduler.create_rng("cut-off operator")

    async def repeat_recover(node):
        while True:
            await asyncio.sleep(_RETRY_DELAY)
            if await attempt_election(node, lambda plan: model.admit_confirmation(plan.electors)):
                exchange.counters["cut_off_elections"] += 1

    while True:
        await injector.hold_fault(rng.expovariate(1 / _MEAN_OUTAGE_GAP))
        if injector.is_stopping:
            return
        node = rng.choice(list(exchange.nodes.values()))
        names = {member.peer.name for member in injector.get_members(node)}
        others = [
            other_node
            for other_node in exchange.nodes.values()
            if other_node.name in names - {node.name}
        ]
        nodes = [node, *rng.sample(others, rng.randint(0, len(others)))]
        injector.record_fault("cut_off_operator", nodes)
        partition = Partition(frozenset(node.label for node in nodes))
        exchange.fabric.add_partition(partition)
        if rng.random() < 0.7:
            await cut_power(injector, "power_loss", get_hosts(nodes), rng.uniform(0.1, 2.0))
        operator = asyncio.create_task(repeat_recover(node))
        await injector.hold_fault(rng.uniform(10.0, 40.0))
        operator.cancel()
        exchange.fabric.remove_partition(partition)
