"""Hands over the role of a leader that holds up its group.

The followers' delays are measured from the leader, so they cannot show that it is the slow one.
A leader that sees a symptom therefore compares itself with its voters. If they are slow too, or
if two of them have handed over for that reason and the symptom has continued since, the cause is
general, and it stays.
"""

import asyncio
import functools
import logging
import math
import statistics
from collections import deque
from dataclasses import replace

from topicring.balancing.placement import MemberState, list_successors
from topicring.health.member_health import BUSY_LAG, SATURATED_SPARE_CPU, HealthMonitor
from topicring.membership.leadership.reconfigurator import Reconfigurator
from topicring.model.impairment import Impairment
from topicring.model.ring import COPY_COUNT, VOTER_COUNT, MemberId
from topicring.protocol.membership_messages import MEASURE_CPU, CpuReport
from topicring.raft.core.health import MIN_BYTES_PER_SECOND
from topicring.replica.context import ReplicaContext
from topicring.replica.replica import Replica
from topicring.runtime.lag import LAG_SAMPLE_INTERVAL, measure_lag, measure_spare_cpu, measure_usage

logger = logging.getLogger(__name__)

CHECK_PERIOD = 0.5
# Entries are stalled if a voter majority has not appended them after this long, and has received
# less than MIN_BYTES_PER_SECOND.
STALL_DURATION = 2.0
# A leader whose round trips have all gained this much delays each write by twice as much.
MAX_OWN_DELAY = 0.1
# Neither counts while the uplink delivers this much, or shortly after: load fills any link.
LOADED_BYTES_PER_SECOND = 0.7 * MIN_BYTES_PER_SECOND
LOAD_SETTLING_DURATION = 3.0
MIN_MEASURED_BACKLOG_BYTES = 16 << 10
CLIENT_READING_COUNT = 4  # A large response counts at once, so its rate needs several checks.
# From this mean lateness of timers, a leader is so short of CPU that it batches writes.
STARVED_LAG = 0.005
STARVED_MEASUREMENT_COUNT = 6
# A leader is unresponsive if one timer has waited long for its share of a core. Its backlog then
# grows so fast that any further measurement would take several seconds.
UNRESPONSIVE_LAG_PER_SHARE = 80.0
MIN_UNRESPONSIVE_LAG = 0.4
# A timer counts as paused if it is this late without running or waiting for a core.
MIN_PAUSE_DURATION = 0.1
# A leader that lags although it gets more of a core is busy, as its successor would be.
STARVED_CPU_SHARE = 0.3
# Unless the overload is general, the voters' lag is below a starved leader's by this factor.
VOTER_LAG_RATIO = 5
# Lag does not show that by itself: the kernel wakes a mostly idle voter promptly on a full host.
# So a host needs this much spare CPU (see `Runtime.get_spare_cpu_time`) to be a better leader's.
MIN_SUCCESSOR_SPARE_CPU = 0.5
# A leader whose host is saturated blames no member for late appends or syncs, for this long.
SATURATION_DURATION = 10.0
SATURATION_CHECK_PERIOD = 1.0
LAG_CALL_TIMEOUT = 3.0
PAUSED_LAG_CALL_TIMEOUT = 15.0  # A leader that hardly runs reads a reply seconds late.
# After a comparison that found a general cause, so that the comparisons do not add to it.
COMPARISON_PAUSE = 3.0
# An unresponsive leader relies on a comparison of up to this age that found its voters starved.
COMPARISON_LIFETIME = 30.0
# After this long without a symptom, the cause for which earlier leaders handed over has ended.
GENERAL_CAUSE_TIMEOUT = 30.0


class LeadershipTransfer:
    def __init__(
        self,
        context: ReplicaContext,
        replica: Replica,
        reconfigurator: Reconfigurator,
        health: HealthMonitor,
    ) -> None:
        self._runtime = context.runtime
        self._endpoint = context.endpoint
        self._replica = replica
        self._loaded_at = -math.inf
        self._uplink_reading = -math.inf, 0  # A time, and the bytes delivered until then.
        # The times of the last checks, each with the `client_bytes` until then.
        self._client_readings: deque[tuple[float, int]] = deque(maxlen=CLIENT_READING_COUNT)
        self._was_late = False  # The last timer.
        self._log = replica.log
        self._own_id = replica.identity.member_id
        self._reconfigurator = reconfigurator
        self._health = health
        self._voters_starved_until = -math.inf
        self._started_at = context.runtime.get_time()
        self._general_cause_expiry = self._started_at + GENERAL_CAUSE_TIMEOUT

    async def run(self) -> None:
        while True:
            self._resign_leadership(await self._wait_for_impairment())
            await asyncio.sleep(CHECK_PERIOD)

    async def watch_elections(self) -> None:
        """A starved winner's heartbeats prevent an election, although it commits nothing."""
        log = self._log

        def awaits_first_commit() -> bool:
            return not log.is_leader and log.leader is not None and log.leader.id == self._own_id

        while True:
            await log.control_changed.wait_until(awaits_first_commit)
            self._general_cause_expiry = self._runtime.get_time() + GENERAL_CAUSE_TIMEOUT
            if await self._is_unresponsive(LAG_SAMPLE_INTERVAL):
                self._resign_leadership(Impairment.CPU_STARVED)

    async def report_saturation(self) -> None:
        """If the leader's host is full as well as a member's, the overload is general."""
        runtime, log, comparison_time = self._runtime, self._log, -math.inf
        while True:
            index = log.last_index
            await asyncio.sleep(SATURATION_CHECK_PERIOD)
            if log.last_index != index:  # Without appends, none is late.
                _, spare_cpu = await measure_spare_cpu(
                    runtime, asyncio.sleep(SATURATION_CHECK_PERIOD)
                )
                if spare_cpu < SATURATED_SPARE_CPU:
                    log.assume_general_overload(runtime.get_time() + SATURATION_DURATION)
                # Once this leader is unresponsive, it has no time to ask whether its voters are.
                if spare_cpu < MIN_SUCCESSOR_SPARE_CPU and runtime.get_time() > comparison_time:
                    comparison_time = runtime.get_time() + COMPARISON_LIFETIME / 3
                    for call in (calls := self._request_cpu_reports(PAUSED_LAG_CALL_TIMEOUT)):
                        call.add_done_callback(functools.partial(self._record_cpu_reports, calls))

    def _resign_leadership(self, impairment: Impairment) -> None:
        if impairment.affects_only_leaders:
            self._health.report_leader_impairment(impairment)
        if successor_ids := self._list_successors(impairment):
            logger.info("handing over the leadership: %s", impairment.label)
            self._endpoint.close_bulk_links()  # No successor needs the queued entries.
            self._log.resign(successor_ids)

    async def _wait_for_impairment(self) -> Impairment:
        """The urgent symptoms are watched during the slow measurements too."""
        waits = (self._wait_until_impaired, self._wait_until_unresponsive, self._wait_until_slowest)
        tasks = [asyncio.create_task(wait()) for wait in waits]
        try:
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            return next(task.result() for task in tasks if task.done())
        finally:
            for task in tasks:
                task.cancel()

    async def _wait_until_impaired(self) -> Impairment:
        while (impairment := self._log.impairment) is None:
            await self._log.control_changed.wait_until(lambda: self._log.impairment)
        return impairment

    async def _wait_until_unresponsive(self) -> Impairment:
        while True:
            # A later timer would queue behind all that arrives meanwhile.
            delay = LAG_SAMPLE_INTERVAL if self._was_late else self._get_check_delay()
            if await self._is_unresponsive(delay):
                return Impairment.CPU_STARVED

    async def _is_unresponsive(self, delay: float) -> bool:
        is_starved, is_paused = await self._sample_timer(delay)
        is_unresponsive = is_starved or (is_paused and await self._is_paused_alone())
        if not is_unresponsive or self._have_others_resigned(Impairment.CPU_STARVED):
            return False
        return self._runtime.get_time() >= self._voters_starved_until

    async def _sample_timer(self, delay: float) -> tuple[bool, bool]:
        """Return whether the timer waited too long for a core, and whether a pause delayed it."""
        _, usage = await measure_usage(self._runtime, asyncio.sleep(delay))
        duration, cpu_time, wait_time = usage
        lag = min(duration - delay, wait_time)
        pause_duration = duration - delay - cpu_time - wait_time
        self._was_late = max(lag, pause_duration) > BUSY_LAG
        limit = max(UNRESPONSIVE_LAG_PER_SHARE * cpu_time / duration, MIN_UNRESPONSIVE_LAG)
        return lag > limit, pause_duration > MIN_PAUSE_DURATION

    async def _is_paused_alone(self) -> bool:
        """Return whether pauses, as by `cpulimit`, delay each timer while the voters have no lag.

        The voters measure within the series of pauses, so their lag includes any that they share.
        """
        calls = self._request_cpu_reports(PAUSED_LAG_CALL_TIMEOUT)
        while True:
            is_starved, is_paused = await self._sample_timer(LAG_SAMPLE_INTERVAL)
            if is_starved or not is_paused:
                return is_starved
            # Awaiting the calls would take further loop iterations, and each may last for seconds.
            if reports := self._collect_cpu_reports(calls):
                return statistics.median(report.lag for report in reports) < BUSY_LAG
            if all(call.done() for call in calls):
                return False

    async def _wait_until_slowest(self) -> Impairment:
        while not await self._is_slower_than_voters(impairment := await self._wait_for_symptom()):
            await asyncio.sleep(COMPARISON_PAUSE)
        return impairment

    def _get_check_delay(self) -> float:
        """The periodic checks share a wake-up."""
        age = self._runtime.get_time() - self._started_at
        return (round(age / CHECK_PERIOD) + 1) * CHECK_PERIOD - age

    async def _wait_for_symptom(self) -> Impairment:
        log, get_time = self._log, self._runtime.get_time
        index, initial_bytes, started_at = 0, 0, 0.0
        while True:
            due_time = get_time() + (delay := self._get_check_delay())
            await asyncio.sleep(delay)
            self._client_readings.append((get_time(), self._endpoint.overload.client_bytes))
            lag = max(get_time() - due_time, self._endpoint.overload.loop_lag)
            if lag > STARVED_LAG and await self._is_starved():
                return Impairment.CPU_STARVED
            is_loaded = self._is_uplink_loaded()
            if not is_loaded and log.get_own_delay() > MAX_OWN_DELAY:
                return Impairment.SLOW_UPLINK
            if remaining_bytes := log.count_unreplicated_bytes(index):
                age = get_time() - started_at
                is_slow = initial_bytes - remaining_bytes < age * MIN_BYTES_PER_SECOND
                if is_slow and age >= STALL_DURATION and not is_loaded:
                    return Impairment.SLOW_UPLINK
                continue
            index, started_at = log.last_index, due_time
            initial_bytes = log.count_unreplicated_bytes(index)

    def _is_uplink_loaded(self) -> bool:
        """Measure the uplink if entries, or the stages of a handoff's copy, may be filling it."""
        now, is_copying = (
            self._runtime.get_time(),
            self._replica.machine.captured_writes is not None,
        )
        if is_copying or self._log.unapplied_bytes >= MIN_MEASURED_BACKLOG_BYTES:
            previous_time, previous_bytes = self._uplink_reading
            _, byte_count = self._uplink_reading = now, self._endpoint.count_delivered_bytes()
            if byte_count - previous_bytes > LOADED_BYTES_PER_SECOND * (now - previous_time):
                self._loaded_at = now
        return now < self._loaded_at + LOAD_SETTLING_DURATION

    def _was_network_loaded(self, start_time: float, initial_bytes: int) -> bool:
        """Reads fill the uplink too, and uploads fill the downlink, which delays the replies."""
        now, endpoint = self._runtime.get_time(), self._endpoint
        reading_time, client_bytes = self._client_readings[0]
        rate = (endpoint.overload.client_bytes - client_bytes) / (now - reading_time)
        rate += (endpoint.count_transferred_bytes() - initial_bytes) / (now - start_time)
        return rate > LOADED_BYTES_PER_SECOND

    async def _is_starved(self) -> bool:
        runtime = self._runtime
        for _ in range(STARVED_MEASUREMENT_COUNT):
            lag, usage = await measure_usage(runtime, measure_lag(runtime))
            if lag < STARVED_LAG or usage.cpu_share > STARVED_CPU_SHARE:
                return False
        return True

    def _list_other_voters(self) -> list[MemberState]:
        states = self._reconfigurator.get_states()
        return [
            state for state in states if state.member.is_voter and state.member.id != self._own_id
        ]

    def _have_others_resigned(self, symptom: Impairment) -> bool:
        """Call at each occurrence of `symptom`. Return whether earlier leaders had its cause."""
        now, get_health = self._runtime.get_time(), self._log.get_member_health
        reports = [get_health(s.member.id).reported_impairment for s in self._list_other_voters()]
        if now > self._general_cause_expiry or reports.count(symptom) < VOTER_COUNT - COPY_COUNT:
            return False
        self._general_cause_expiry = now + GENERAL_CAUSE_TIMEOUT
        return True

    def _request_cpu_reports(self, timeout: float) -> list[asyncio.Future[CpuReport]]:
        return [
            self._endpoint.call(state.member.peer, MEASURE_CPU, None, timeout)
            for state in self._list_other_voters()
            if state.is_reachable
        ]

    def _collect_cpu_reports(self, calls: list[asyncio.Future[CpuReport]]) -> list[CpuReport]:
        """Return no report unless a majority of the voters has sent one."""
        reports = [call.result() for call in calls if call.done() and not call.exception()]
        return reports if 2 * len(reports) > len(self._list_other_voters()) + 1 else []

    def _record_cpu_reports(self, calls: list[asyncio.Future[CpuReport]], *_: object) -> bool:
        """Return whether the voters that have replied lack the CPU to lead, and remember that."""
        spare_shares = [report.spare_cpu for report in self._collect_cpu_reports(calls)]
        if not spare_shares or statistics.median(spare_shares) >= MIN_SUCCESSOR_SPARE_CPU:
            return False
        self._voters_starved_until = self._runtime.get_time() + COMPARISON_LIFETIME
        return True

    async def _is_slower_than_voters(self, impairment: Impairment) -> bool:
        if self._have_others_resigned(impairment):
            return False
        start_time = self._runtime.get_time()
        initial_bytes = self._endpoint.count_transferred_bytes()
        calls = self._request_cpu_reports(LAG_CALL_TIMEOUT)
        own_lag = await measure_lag(self._runtime)
        await asyncio.gather(*calls, return_exceptions=True)
        if not (reports := self._collect_cpu_reports(calls)) or self._record_cpu_reports(calls):
            return False
        voter_lag = statistics.median(report.lag for report in reports)
        if impairment is Impairment.CPU_STARVED:
            is_slower = voter_lag < STARVED_LAG < own_lag and own_lag > VOTER_LAG_RATIO * voter_lag
            # A general pause may have ended before the voters began to measure.
            return is_slower and await measure_lag(self._runtime) > STARVED_LAG
        is_loaded = self._was_network_loaded(start_time, initial_bytes)
        return max(own_lag, voter_lag) < BUSY_LAG and not is_loaded

    def _list_successors(self, impairment: Impairment) -> list[MemberId]:
        """Return none unless an election would succeed. A slow member's vote does not count."""
        states = self._reconfigurator.get_states()
        if impairment is not Impairment.SLOW_DISK:  # Any other fault makes the others seem late.
            states = [
                replace(state, impairment=None)
                if state.impairment is Impairment.SLOW_APPENDS
                else state
                for state in states
            ]
        successor_ids = list_successors(states, self._own_id)
        voter_count = sum(state.member.is_voter for state in states)
        can_vote = not impairment.affects_only_leaders and impairment is not Impairment.SLOW_DISK
        if 2 * (len(successor_ids) + can_vote) <= voter_count:
            return []
        host = self._endpoint.local.host  # Its other peers probably share the fault.
        unfit_ids = {s.member.id for s in states if s.avoids_leading or s.member.peer.host == host}
        return [
            successor_id for successor_id in successor_ids if successor_id not in unfit_ids
        ] or successor_ids
