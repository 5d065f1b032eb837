"""Hands over the role of a leader that holds up its group.

The followers' delays are measured from the leader, so they cannot show that it is the slow one.
A leader that sees a symptom therefore compares itself with its voters. If they are slow too, or
if two of them have already handed over for that reason, the cause is general, and it stays.
"""

import asyncio
import logging
import statistics

from topicring.balancing.placement import list_successors
from topicring.membership.health import HealthMonitor
from topicring.membership.leadership.reconfigurator import Reconfigurator
from topicring.membership.messages import MEASURE_LAG
from topicring.model.impairment import Impairment
from topicring.model.ring import COPY_COUNT, VOTER_COUNT, MemberId
from topicring.raft.core.health import MIN_BYTES_PER_SECOND
from topicring.replica.context import ReplicaContext
from topicring.replica.replica import Replica
from topicring.runtime.environment import Runtime

logger = logging.getLogger(__name__)

CHECK_PERIOD = 0.5
# Entries are stalled if a voter majority has not appended them after this long, and has received
# less than MIN_BYTES_PER_SECOND.
STALL_DURATION = 2.0
# From this mean lateness of timers, a leader is so short of CPU that it batches writes.
STARVED_LAG = 0.005
# From this one, a lack of CPU explains stalled entries as well as the uplink does.
BUSY_LAG = 0.02
# A leader that lags although it gets more of a core is busy, as its successor would be.
STARVED_CPU_SHARE = 0.3
STARVED_MEASUREMENT_COUNT = 6
# Unless the overload is general, the voters' lag is below a starved leader's by this factor.
VOTER_LAG_RATIO = 5
LAG_MEASUREMENT_DURATION = 0.5
LAG_SAMPLE_INTERVAL = 0.01
LAG_CALL_TIMEOUT = 3.0
# After a comparison that found a general cause, so that the comparisons do not add to it.
COMPARISON_PAUSE = 3.0


async def measure_lag(runtime: Runtime) -> float:
    """Return the mean seconds by which the event loop runs a timer late."""
    started_at, sample_count = runtime.get_time(), 0
    while (duration := runtime.get_time() - started_at) < LAG_MEASUREMENT_DURATION:
        await asyncio.sleep(LAG_SAMPLE_INTERVAL)
        sample_count += 1
    return duration / sample_count - LAG_SAMPLE_INTERVAL


class Resigner:
    def __init__(
        self,
        context: ReplicaContext,
        replica: Replica,
        reconfigurator: Reconfigurator,
        health: HealthMonitor,
    ) -> None:
        self._runtime = context.runtime
        self._endpoint = context.endpoint
        self._log = replica.log
        self._own_id = replica.identity.member_id
        self._reconfigurator = reconfigurator
        self._health = health

    async def run(self) -> None:
        while True:
            impairment = await self._wait_for_symptom()
            if impairment.affects_only_leaders:
                if not await self._is_slower_than_voters(impairment):
                    await asyncio.sleep(COMPARISON_PAUSE)
                    continue
                self._health.report_leader_impairment(impairment)
            if successor_ids := self._list_successors():
                logger.info("handing over the leadership: %s", impairment.label)
                if impairment is Impairment.SLOW_UPLINK:
                    self._endpoint.close_bulk_links()  # No successor needs the queued entries.
                else:
                    await self._log.transfer_leadership(successor_ids[0])
                self._log.resign(successor_ids)

    async def _wait_for_symptom(self) -> Impairment:
        log, get_time = self._log, self._runtime.get_time
        index, initial_bytes, started_at = 0, 0, 0.0
        while True:
            due_time = get_time() + CHECK_PERIOD
            await asyncio.sleep(CHECK_PERIOD)
            if log.verdict is not None:
                return log.verdict
            lag = max(get_time() - due_time, self._endpoint.overload.loop_lag)
            if lag > STARVED_LAG and await self._is_starved():
                return Impairment.CPU_STARVED
            if remaining_bytes := log.count_unreplicated_bytes(index):
                age = get_time() - started_at
                is_slow = initial_bytes - remaining_bytes < age * MIN_BYTES_PER_SECOND
                if is_slow and age >= STALL_DURATION:
                    return Impairment.SLOW_UPLINK
                continue
            index, started_at = log.last_index, get_time()
            initial_bytes = log.count_unreplicated_bytes(index)

    async def _is_starved(self) -> bool:
        runtime = self._runtime
        for _ in range(STARVED_MEASUREMENT_COUNT):
            started_at, cpu_time = runtime.get_time(), runtime.get_cpu_time()
            lag = await measure_lag(runtime)
            cpu_share = (runtime.get_cpu_time() - cpu_time) / (runtime.get_time() - started_at)
            if lag < STARVED_LAG or cpu_share > STARVED_CPU_SHARE:
                return False
        return True

    async def _is_slower_than_voters(self, impairment: Impairment) -> bool:
        states = self._reconfigurator.get_states()
        others = [s for s in states if s.member.is_voter and s.member.id != self._own_id]
        if sum(state.avoids_leading for state in others) >= VOTER_COUNT - COPY_COUNT:
            return False
        calls = (
            self._endpoint.call(state.member.peer, MEASURE_LAG, None, LAG_CALL_TIMEOUT)
            for state in others
            if state.is_reachable
        )
        results = asyncio.gather(*calls, return_exceptions=True)
        own_lag = await measure_lag(self._runtime)
        lags = [result for result in await results if isinstance(result, float)]
        if 2 * len(lags) <= len(others) + 1:
            return False
        if impairment is Impairment.CPU_STARVED:
            return own_lag > VOTER_LAG_RATIO * statistics.median(lags)
        return max(own_lag, statistics.median(lags)) < BUSY_LAG

    def _list_successors(self) -> list[MemberId]:
        """Return none unless they can elect a leader without this member."""
        states = self._reconfigurator.get_states()
        successor_ids = list_successors(states, self._own_id)
        voter_count = sum(state.member.is_voter for state in states)
        return successor_ids if 2 * len(successor_ids) > voter_count else []
