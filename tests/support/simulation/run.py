"""One simulation: found a ring, load it under faults, stop the faults, and check the result."""

import asyncio
import contextlib
import itertools
import logging
from collections import Counter
from dataclasses import dataclass

from tests.support.row_changes import use_short_period
from tests.support.simulation.availability import IsolatedInjector
from tests.support.simulation.bootstrap import bootstrap_ring_with_crashes
from tests.support.simulation.cpu import charge_table_operations
from tests.support.simulation.disk import forbid_unexplained_damage
from tests.support.simulation.exchange import Exchange
from tests.support.simulation.gateways import add_random_gateways, check_gateways
from tests.support.simulation.held_writes import hold_all_writes
from tests.support.simulation.injector import FaultInjector
from tests.support.simulation.invariants import check_rollback, check_stored_rows
from tests.support.simulation.logs import capture_logs
from tests.support.simulation.mistaken_recovery import MISTAKEN_RECOVERY, run_mistaken_recovery
from tests.support.simulation.random_balancer import patch_balancer
from tests.support.simulation.recoveries import run_recovery_fault
from tests.support.simulation.recovery_operator import recover_blocked_groups
from tests.support.simulation.rollbacks import ROLLBACK_FAULTS, run_rollback_fault
from tests.support.simulation.row_checks import forbid_false_mismatches
from tests.support.simulation.scheduler import Scheduler
from tests.support.simulation.small_files import use_small_files
from tests.support.simulation.workload import Workload
from topicring.balancing.counts import compute_range_count
from topicring.model.ring import COPY_COUNT
from topicring.storage.errors import CorruptDataError

logger = logging.getLogger(__name__)

_MAX_FOUNDERS = 40
_AUDIT_INTERVAL = 5.0
_IDLE_DURATION = 10.0
_REPAIR_DURATION = 90.0


@dataclass(frozen=True)
class Report:
    digest: str
    virtual_seconds: float
    callback_count: int
    peer_count: int
    range_count: int
    # By phase, the bytes that a peer sends each second, without TLS and TCP overhead.
    traffic: dict
    counters: Counter


def run_scenario(scenario, log_stream=None, script=None):
    """Run `script(exchange)`, by default random faults. Raises `SimulationError` on a failure."""
    scheduler = Scheduler(scenario.seed)
    exchange = Exchange(scheduler, scenario)
    thresholds = use_small_files() if scenario.has_small_files else contextlib.nullcontext()
    with (
        capture_logs(scheduler, log_stream),
        charge_table_operations(scheduler),
        thresholds,
        hold_all_writes() if scenario.has_held_writes else contextlib.nullcontext(),
        forbid_unexplained_damage(scheduler),
        forbid_false_mismatches(exchange),
        contextlib.nullcontext() if script else use_short_period(),
    ):
        logger.info("%s", scenario)
        scheduler.run((script or run_random_faults)(exchange))
    return Report(
        digest=scheduler.compute_digest(),
        virtual_seconds=scheduler.now,
        callback_count=scheduler.callback_count,
        peer_count=len(exchange.nodes),
        range_count=len(exchange.monitor.get_owning_states()),
        traffic=exchange.traffic,
        counters=exchange.counters,
    )


async def start_ring(exchange):
    scenario = exchange.scenario
    if scenario.is_restored:
        count = compute_range_count(exchange.manifest, scenario.peer_count)
        await exchange.restore_ring([(scenario.peer_count + i) // count for i in range(count)])
        return
    founder_count = round(scenario.founder_fraction * min(scenario.peer_count, _MAX_FOUNDERS))
    founder_count = max(founder_count, COPY_COUNT)
    if "bootstrap_crash" in scenario.faults:
        await bootstrap_ring_with_crashes(exchange, founder_count)
    else:
        await exchange.bootstrap_ring(founder_count)
    for _ in range(scenario.peer_count - max(founder_count, len(exchange.nodes))):
        exchange.add_node()


async def run_random_faults(exchange):
    await start_ring(exchange)
    add_random_gateways(exchange)
    async with apply_load(exchange), contextlib.AsyncExitStack() as stack:
        if "random_balancer" in exchange.scenario.faults:
            stack.enter_context(patch_balancer(exchange.scheduler.create_rng("balancer")))
        await _measure_traffic(exchange, "loaded", exchange.scenario.duration)
    await _measure_traffic(exchange, "idle", _IDLE_DURATION)
    if "excess_damage" not in exchange.scenario.faults:
        await exchange.wait_until_stable()


@contextlib.asynccontextmanager
async def apply_load(exchange):
    """Run the workload and the scenario's faults during the block, then check the final state."""
    workload, injector = Workload(exchange), FaultInjector(exchange)
    history = workload.client.history
    injector.model.requires_service = "excess_damage" not in exchange.scenario.faults

    def handle_rollback(view):
        check_rollback(view.configuration, exchange.nodes, injector.model.get_admission_time)
        exchange.counters["rollbacks"] += 1
        if (interval := view.ownership[0]) is not None:
            history.forget_unacknowledged_reads(interval)

    exchange.monitor.rollback_listeners.append(handle_rollback)
    exchange.scheduler.driver.spawn(_audit_groups(exchange.monitor, history))
    workload.start()
    injector.start()
    yield workload
    if not injector.model.requires_service:
        exchange.scheduler.driver.spawn(injector.stop())  # A `leave` may never return.
        await asyncio.sleep(_REPAIR_DURATION)
        await workload.stop()
        exchange.counters["unready_runs"] += not all(n.is_ready for n in exchange.nodes.values())
        return
    # A leave may wait for the operator, whose failure ends the run at once.
    operator = exchange.scheduler.driver.spawn(recover_blocked_groups(exchange))
    await asyncio.gather(injector.stop(), workload.stop())

    await exchange.wait_until_converged()
    operator.cancel()
    logger.info("converged")
    if exchange.scenario.min_capacity_bytes:
        await exchange.wait_until_stable()
        await exchange.wait_until_converged()
    for node in [node for node in exchange.nodes.values() if node.replica is None]:
        node.decommission()  # A surplus worker's warning advises that; later faults need members.
    if names := exchange.scenario.isolated_faults:
        isolated_injector = IsolatedInjector(exchange, workload, injector.model)
        await isolated_injector.run_fault(injector.rng.choice(names))
        exchange.replace_stale_seeds()
        await exchange.wait_until_converged()
    if exchange.scenario.recovery_fault in ROLLBACK_FAULTS:
        await run_rollback_fault(exchange, workload)
    elif exchange.scenario.recovery_fault == MISTAKEN_RECOVERY:
        await run_mistaken_recovery(exchange, workload)
    elif exchange.scenario.recovery_fault:
        await run_recovery_fault(exchange, workload)
    await check_gateways(exchange, workload)
    await workload.check_service()
    for state in exchange.monitor.get_owning_states():
        check_stored_rows(history, state)


async def _audit_groups(monitor, history):
    for audit_index in itertools.count():
        await asyncio.sleep(_AUDIT_INTERVAL)
        if monitor.is_suspended:
            continue
        monitor.check_coverage()
        states = monitor.get_owning_states()
        if states:
            # `forbid_unexplained_damage` checks its cause, and the final check reads the repair.
            with contextlib.suppress(CorruptDataError):
                check_stored_rows(history, states[audit_index % len(states)])


async def _measure_traffic(exchange, phase, duration):
    initial_byte_count = exchange.fabric.byte_count
    await asyncio.sleep(duration)
    byte_count = exchange.fabric.byte_count - initial_byte_count
    exchange.traffic[phase] = byte_count / len(exchange.nodes) / duration
