"""Faults of all workers of one credential."""

import asyncio

from tests.support.simulation.faults.processes import crash_nodes, remove_node

_MAX_WORKER_COUNT = 5


async def crash_supervisor(injector, nodes):
    workers = injector.exchange.get_workers(nodes[0])
    await crash_nodes(injector, [node for node in workers if injector.can_kill(node)])


async def change_worker_count(injector, nodes):
    exchange = injector.exchange
    workers, count = exchange.get_workers(nodes[0]), injector.rng.randint(1, _MAX_WORKER_COUNT)
    if not workers or len(exchange.nodes) + count - len(workers) > 2 * exchange.scenario.peer_count:
        return
    added = [exchange.add_worker(workers[0]) for _ in range(count - len(workers))]
    injector.record_fault("worker_count", added or workers[count:])
    await asyncio.gather(*(remove_node(injector, [node]) for node in workers[count:]))


async def replace_host(injector, nodes):
    """Destroy all workers of a credential, and later add a host with any number."""
    workers = injector.exchange.get_workers(nodes[0])
    if workers and injector.model.admit_destruction(*workers):
        injector.record_fault("host_loss", workers)
        for node in workers:
            node.decommission()
        await injector.hold_fault()
        injector.exchange.add_credential()


FAULTS = {
    "supervisor_crash": crash_supervisor,
    "worker_count": change_worker_count,
    "host_loss": replace_host,
}
