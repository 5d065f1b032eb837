"""One simulation: found a ring, load it under faults, stop the faults, and check the result."""

import asyncio
import itertools
import logging
from collections import Counter
from dataclasses import dataclass

from tests.simulation.exchange import Exchange
from tests.simulation.injector import FaultInjector
from tests.simulation.invariants import check_stored_rows
from tests.simulation.logs import capture_logs
from tests.simulation.scheduler import Scheduler
from tests.simulation.workload import Workload
from topicring.model.ring import COPY_COUNT

logger = logging.getLogger(__name__)

_MAX_FOUNDERS = 40
_AUDIT_INTERVAL = 5.0
_IDLE_DURATION = 10.0


@dataclass(frozen=True)
class Report:
    digest: str
    virtual_seconds: float
    callback_count: int
    range_count: int
    idle_bytes_per_peer_second: float  # Frame payloads sent, without TLS and TCP overhead.
    counters: Counter


def run_scenario(scenario, log_stream=None):
    """Return the run's report, or raise `SimulationError`."""
    scheduler = Scheduler(scenario.seed)
    exchange = Exchange(scheduler, scenario)
    with capture_logs(scheduler, log_stream):
        idle_traffic = scheduler.run(_run_phases(exchange))
    return Report(
        digest=scheduler.compute_digest(),
        virtual_seconds=scheduler.now,
        callback_count=scheduler.callback_count,
        range_count=len(exchange.monitor.get_owning_states()),
        idle_bytes_per_peer_second=idle_traffic,
        counters=exchange.counters,
    )


async def _run_phases(exchange):
    scenario = exchange.scenario
    logger.info("%s", scenario)
    founder_count = round(scenario.founder_fraction * min(scenario.peer_count, _MAX_FOUNDERS))
    founder_count = max(founder_count, COPY_COUNT)
    await exchange.found(founder_count)
    for _ in range(scenario.peer_count - founder_count):
        exchange.add_node()
    if scenario.hourly_churn:
        await exchange.wait_until_converged()  # The churn rate refers to the full ring.

    workload, injector = Workload(exchange), FaultInjector(exchange)
    history = workload.client.history
    exchange.scheduler.driver.spawn(_audit_groups(exchange.monitor, history))
    workload.start()
    injector.start()
    await asyncio.sleep(scenario.duration)
    await asyncio.gather(injector.stop(), workload.stop())

    await exchange.wait_until_converged()
    logger.info("converged")
    await workload.check_service()
    idle_traffic = await _measure_idle_traffic(exchange)
    for state in exchange.monitor.get_owning_states():
        check_stored_rows(history, state)
    return idle_traffic


async def _audit_groups(monitor, history):
    for audit_index in itertools.count():
        await asyncio.sleep(_AUDIT_INTERVAL)
        monitor.check_coverage()
        states = monitor.get_owning_states()
        check_stored_rows(history, states[audit_index % len(states)])


async def _measure_idle_traffic(exchange):
    initial_byte_count = exchange.fabric.byte_count
    await asyncio.sleep(_IDLE_DURATION)
    return (exchange.fabric.byte_count - initial_byte_count) / len(exchange.nodes) / _IDLE_DURATION
