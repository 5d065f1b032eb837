"""The liveness check: beside one faulty machine, the writes of all others resume within 10 s."""

import asyncio
import logging
import math

from tests.support.simulation.faults import FAULTS
from tests.support.simulation.history import ViolationError
from tests.support.simulation.injector import FaultInjector
from topicring.model.ring import COPY_COUNT

logger = logging.getLogger(__name__)

MAX_WRITE_STALL = 10.0
# A large batch takes other links than a small one, and the writes behind it wait for it.
_PROBE_ROW_COUNTS = (5, 1000, 5, 5, 40, 5, 5, 5)
_PROBE_INTERVAL = 2.0
_RETRY_DELAY = 0.2


async def check_writes_resume(workload, nodes, rng):
    """Write through `nodes` for about 15 s, and return the longest stall. Raises at the limit."""
    longest_stall = 0.0
    for row_count in _PROBE_ROW_COUNTS:
        request, node = workload.create_new_rows(row_count), rng.choice(nodes)
        scheduler = node.host.scheduler
        deadline = scheduler.now + MAX_WRITE_STALL
        while not await workload.client.send_write(request, deadline - scheduler.now, node):
            await asyncio.sleep(_RETRY_DELAY)
            if scheduler.now >= deadline:
                raise ViolationError(
                    f"a write of {row_count} rows through {node.name} was not acknowledged "
                    f"within {MAX_WRITE_STALL} s"
                )
        stall = scheduler.now - deadline + MAX_WRITE_STALL
        logger.info("%d rows through %s took %.1f s", row_count, node.name, stall)
        longest_stall = max(longest_stall, stall)
        await asyncio.sleep(_PROBE_INTERVAL)
    return longest_stall


class IsolatedInjector(FaultInjector):
    """Injects one fault into a converged, idle ring, and holds it during the liveness check."""

    def __init__(self, exchange, workload, model=None):
        """`model` has the earlier faults: a destroyed voter may still await its replacement."""
        super().__init__(exchange, model)
        self._workload = workload
        self.longest_stall = None  # None unless the check has run.
        self._name = None
        self._faulty_names = set()  # Of processes and hosts.
        self._voter_sets = {}  # Of names, by group id, before the fault.

    async def run_fault(self, name):
        exchange = self.exchange
        self._name = name
        self._voter_sets = self._find_voter_sets()
        nodes = list(exchange.nodes.values())
        leaders = [node for node in nodes if node.is_leader]
        await FAULTS[name](self, [self.rng.choice(self.rng.choice((leaders or nodes, nodes)))])

    def record_fault(self, name, targets):
        super().record_fault(name, targets)
        self._faulty_names.update(target.name for target in targets)

    def can_kill(self, node):
        """A split or a promotion during the fault may have made `node` a necessary voter."""
        nodes = self.exchange.nodes.values()
        running_names = {
            other_node.name
            for other_node in nodes
            if other_node.is_running and other_node is not node
        }
        return all(
            len(voters & running_names) >= COPY_COUNT
            for group_id, voters in self._find_voter_sets().items()
            if node.name in voters and node.name not in self._voter_sets.get(group_id, ())
        )

    async def hold_fault(self, duration=None):
        if duration is not None:
            await asyncio.sleep(duration)
            return
        nodes = self.exchange.nodes.values()
        healthy = [
            node for node in nodes if self._faulty_names.isdisjoint((node.name, node.host.name))
        ]
        healthy_names = {node.name for node in healthy}
        if any(len(voters & healthy_names) < COPY_COUNT for voters in self._voter_sets.values()):
            self.exchange.counters["isolated.skipped"] += 1  # No write can reach enough disks.
            return
        try:
            self.longest_stall = await check_writes_resume(self._workload, healthy, self.rng)
        except ViolationError as error:
            faulty_names = " ".join(sorted(self._faulty_names))
            raise ViolationError(f"with only {self._name} on {faulty_names}: {error}") from error
        self.exchange.counters[f"isolated.{self._name}"] += 1
        self.exchange.counters[f"stalls.up_to_{math.ceil(self.longest_stall):02}s"] += 1

    def _find_voter_sets(self):
        return {
            group_id: {member.peer.name for member in view.members if member.is_voter}
            for group_id, view in self.exchange.monitor.groups.items()
            if view.state.interval is not None
        }
