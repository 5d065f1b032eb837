"""The seeded fault schedule: when faults start, whom they hit and how long they last."""

import asyncio
import contextlib
import logging
from dataclasses import dataclass

from tests.support.simulation.election_operator import run_cut_off_operator
from tests.support.simulation.fault_model import FaultModel
from tests.support.simulation.faults import FAULTS, HANDOFF_FAULTS, STEP_DISK_FAULTS
from tests.support.simulation.gateways import inject_gateway_faults
from tests.support.simulation.resources import ResourceLimits, wait_for_free_reserves
from topicring.runtime.tasks import Signal, TaskSet

logger = logging.getLogger(__name__)

_HANDOFF_FAULT_PROBABILITY = 0.25
# Each such fault causes several further configurations, so this must be low for a run to progress.
_STEP_DISK_FAULT_PROBABILITY = 0.1
_CHURN_FAULTS = ("join", "leave", "replace")
_BACKUP_INTERVAL = 10.0


@dataclass(frozen=True)
class Backup:
    time: float
    images: dict  # By node label.


class FaultInjector:
    def __init__(self, exchange, model=None):
        self.exchange = exchange
        self.rng = exchange.scheduler.create_rng("faults")
        self.model = model or _create_model(exchange)
        self.is_stopping = False
        self.backups = [self.take_backup()]
        self._stop_signal = Signal()
        self._tasks = TaskSet()
        self._active_faults = []

    def start(self):
        scenario = self.exchange.scenario
        if names := [name for name in scenario.faults if name in FAULTS]:
            self._tasks.spawn(self._draw_faults(names, 1 / scenario.mean_fault_gap))
        if scenario.has_resource_limits:
            self._tasks.spawn(ResourceLimits(self).run())
        if self.exchange.gateways and scenario.faults:
            self._tasks.spawn(inject_gateway_faults(self))
        if scenario.has_cut_off_operator:
            self._tasks.spawn(run_cut_off_operator(self))
        if "old_backup" in scenario.faults:
            self._tasks.spawn(self._take_backups())
        if scenario.hourly_churn:
            rate = scenario.hourly_churn * scenario.peer_count / 3600
            self._tasks.spawn(self._draw_faults(_CHURN_FAULTS, rate))
        if "handoff" in scenario.faults:
            self.exchange.monitor.handoff_listeners.append(self._handle_handoff_step)
        if "disk_at_step" in scenario.faults:
            self.exchange.monitor.handoff_listeners.append(self._draw_disk_fault)
            self.exchange.monitor.configuration_listeners.append(self._draw_disk_fault)

    async def stop(self):
        """Start no more faults, and undo those in progress."""
        logger.info("faults stop")
        self.is_stopping = True
        self._stop_signal.notify()
        active = self._active_faults
        await self.exchange.wait_until_resolved(
            lambda: f"{active[0]} has not returned" if active else None
        )
        self.exchange.replace_stale_seeds()
        if self.exchange.scenario.has_resource_limits:
            await wait_for_free_reserves(self.exchange)

    def inject(self, name, nodes):
        """Start the fault `name`. A fault with a single target takes the first of `nodes`."""
        self._active_faults.append(name)
        self.exchange.scheduler.driver.spawn(self._run_fault(name, nodes))

    def record_fault(self, name, targets):
        self.exchange.counters[f"fault.{name}"] += 1
        logger.info("fault %s: %s", name, " ".join(target.name for target in targets))

    def can_kill(self, node):
        """Return whether a later stage of a fault may kill `node`."""
        return True

    async def hold_fault(self, duration=None):
        """Wait until the faults stop, or for `duration`: by default up to 40 s, mostly less."""
        duration = duration or self.rng.uniform(0, self.rng.choice((0.5, 3.0, 10.0, 10.0, 40.0)))
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(duration):
                await self._stop_signal.wait_until(lambda: self.is_stopping)

    async def restart_later(self, nodes):
        await self.hold_fault()
        for node in nodes:
            node.start()

    def take_backup(self):
        images = {label: node.drive.image for label, node in self.exchange.nodes.items()}
        return Backup(self.exchange.scheduler.now, images)

    def get_members(self, node):
        """Return the members of the group that `node` has stored, if any."""
        identity = node.stored_identity
        view = identity and self.exchange.monitor.groups.get(identity.group_id)
        return view.members if view else ()

    async def _take_backups(self):
        while not self.is_stopping:
            await asyncio.sleep(_BACKUP_INTERVAL)
            self.backups.append(self.take_backup())

    async def _run_fault(self, name, nodes):
        await FAULTS[name](self, nodes)
        logger.debug("fault %s on %s has ended", name, nodes[0].name)
        self._active_faults.remove(name)

    async def _draw_faults(self, names, rate):
        while True:
            await asyncio.sleep(self.rng.expovariate(rate))
            if self.is_stopping:
                return
            self.inject(self.rng.choice(names), self._choose_targets())

    def _choose_targets(self):
        node = self.rng.choice(list(self.exchange.nodes.values()))
        identity = node.stored_identity
        if identity and identity.group_id in self.exchange.monitor.groups:
            return self.rng.choice(([node], self._choose_members(identity.group_id) or [node]))
        return [node]

    def _choose_members(self, group_id):
        """Return one, two or rarely more members, half of the time with the leader first."""
        nodes = self.exchange.get_group_nodes(group_id)
        self.rng.shuffle(nodes)
        if self.rng.random() < 0.5:
            nodes.sort(key=lambda node: not node.is_leader)
        return nodes[: self.rng.choice((1, 1, 1, 2, 2, 2, 3, len(nodes)))]

    def _handle_handoff_step(self, group_id):
        if self.is_stopping or self.rng.random() >= _HANDOFF_FAULT_PROBABILITY:
            return
        groups = self.exchange.monitor.groups
        busy_ids = [key for key, view in groups.items() if view.handoff_phases != (None, None)]
        if nodes := self._choose_members(self.rng.choice([group_id, *busy_ids])):
            self.inject(self.rng.choice(HANDOFF_FAULTS), nodes)

    def _draw_disk_fault(self, group_id, *_):
        is_drawn = not self.is_stopping and self.rng.random() < _STEP_DISK_FAULT_PROBABILITY
        if is_drawn and (nodes := self._choose_members(group_id)):
            self.inject(self.rng.choice(STEP_DISK_FAULTS), nodes)


def _create_model(exchange):
    model = FaultModel(exchange.scheduler, exchange.nodes)
    for group_id, view in exchange.monitor.groups.items():
        model.record_configuration(group_id, view.configuration)
    exchange.monitor.configuration_listeners.append(model.record_configuration)
    return model
