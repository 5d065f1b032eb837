"""A member's own part in its health: it checks its links, and tells its operator what is wrong."""

import asyncio
import contextlib
import logging
import math

from topicring.membership.messages import DIAL_BACK, CpuReport
from topicring.model.errors import OverloadedError, TopicringError
from topicring.model.impairment import Impairment
from topicring.model.ring import PeerInfo
from topicring.replica.context import ReplicaContext
from topicring.replica.replica import Replica
from topicring.runtime.environment import Runtime
from topicring.transport.endpoint import Endpoint
from topicring.transport.method import CallError

logger = logging.getLogger(__name__)

DIAL_TIMEOUT = 3.0
DIAL_BACK_TIMEOUT = 3.5
SMALL_DIAL_TIMEOUT = 1.0
WITNESS_COUNT = 3
FIRST_WITNESS_TIMEOUT = 0.25  # After a symptom, the other witnesses are asked this much later.
FIRST_LINK_CHECK_DELAY = 1.0
MIN_LINK_CHECK_PERIOD = 5.0
LINK_CHECK_PERIOD = 120.0
# A member that was too slow to lead is not handed that role for this long.
LEADER_IMPAIRMENT_DURATION = 600.0
# A verdict is logged if it lasts this long, and the same one only once per period.
WARNING_DELAY = 2.0
WARNING_PERIOD = 3600.0
LAG_MEASUREMENT_DURATION = 0.5
LAG_SAMPLE_INTERVAL = 0.01
LAG_CHECK_PERIOD = 5.0
# From this mean lateness of timers, a lack of CPU explains delays as well as the network does.
BUSY_LAG = 0.02


async def measure_lag(runtime: Runtime) -> float:
    """Return the mean seconds by which the event loop runs a timer late."""
    started_at, sample_count = runtime.get_time(), 0
    while (duration := runtime.get_time() - started_at) < LAG_MEASUREMENT_DURATION:
        await asyncio.sleep(LAG_SAMPLE_INTERVAL)
        sample_count += 1
    return duration / sample_count - LAG_SAMPLE_INTERVAL


async def measure_cpu(runtime: Runtime) -> CpuReport:
    started_at, spare_time = runtime.get_time(), runtime.get_spare_cpu_time()
    lag = await measure_lag(runtime)
    duration = runtime.get_time() - started_at
    return CpuReport(lag, (runtime.get_spare_cpu_time() - spare_time) / duration)


async def probe_peer(endpoint: Endpoint, peer: PeerInfo) -> bool:
    """Return whether a new connection to `peer` works. Raises if this peer is too busy to tell."""
    endpoint.overload.request_sample()
    try:
        await endpoint.probe_address(peer, DIAL_TIMEOUT)
    except CallError:
        if not endpoint.overload.has_spare_capacity():
            raise OverloadedError("the handshake may have failed for lack of CPU") from None
        return False
    return True


class HealthMonitor:
    def __init__(self, context: ReplicaContext, replica: Replica) -> None:
        self._runtime = context.runtime
        self._endpoint = context.endpoint
        self._log = replica.log
        self._link_impairment: Impairment | None = None
        self._leader_impairment: Impairment | None = None
        self._leader_impairment_expiry = -math.inf
        self._warning_times: dict[Impairment, float] = {}

    def report_leader_impairment(self, impairment: Impairment) -> None:
        if impairment is Impairment.CPU_STARVED:
            self._log.report_lag(True)  # Until the measurement of the next term.
        self._leader_impairment = impairment
        self._leader_impairment_expiry = self._runtime.get_time() + LEADER_IMPAIRMENT_DURATION
        self._update_report()

    async def log_verdicts(self) -> None:
        log = self._log
        while True:
            await log.control_changed.wait_until(lambda: log.verdict)
            verdict = log.verdict
            await asyncio.sleep(WARNING_DELAY)
            if verdict is not None and log.verdict is verdict:
                self._log_warning(verdict)

    async def report_lag(self) -> None:
        """Measure when a leader may mistake lag for distance: it is new, or has seen a delay."""
        log = self._log
        while True:
            observed = log.term, log.verdict
            is_lagging = await measure_lag(self._runtime) > BUSY_LAG
            log.report_lag(is_lagging)
            if is_lagging:
                await asyncio.sleep(LAG_CHECK_PERIOD)
            else:
                await self._wait_for_change(observed)

    async def check_links_periodically(self) -> None:
        """A new learner needs no first check: its leader has just connected to it."""
        has_diverted = self._endpoint.has_diverted
        delay = FIRST_LINK_CHECK_DELAY if self._log.last_index else LINK_CHECK_PERIOD
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(delay * self._runtime.rng.uniform(0.5, 1.5)):
                    await has_diverted.wait()
            is_suspected = has_diverted.is_set() or self._link_impairment is not None
            has_diverted.clear()
            is_conclusive = await self._check_links(is_suspected)
            self._update_report()
            if is_suspected:
                await asyncio.sleep(MIN_LINK_CHECK_PERIOD)
            is_healthy = is_conclusive and self._link_impairment is None
            delay = LINK_CHECK_PERIOD if is_healthy else MIN_LINK_CHECK_PERIOD

    async def _wait_for_change(self, observed: tuple[int, Impairment | None]) -> None:
        log = self._log
        await log.control_changed.wait_until(lambda: (log.term, log.verdict) != observed)

    async def _check_links(self, is_suspected: bool) -> bool:
        """Return whether the check was conclusive. Several members must agree on a failure."""
        endpoint = self._endpoint
        members = (member.peer for member in self._log.configuration.members)
        remote = [peer for peer in members if peer.host != endpoint.local.host]
        if not remote:
            self._link_impairment = None
            return True
        peers = list(filter(endpoint.is_connected, remote))
        if not peers or not endpoint.overload.has_spare_capacity():
            return False
        witnesses = self._runtime.rng.sample(peers, min(WITNESS_COUNT, len(peers)))
        first = asyncio.ensure_future(self._ask_witness(witnesses[0]))
        try:
            await asyncio.wait([first], timeout=FIRST_WITNESS_TIMEOUT if is_suspected else None)
            is_healthy = first.done() and first.result() == (True, True)
            others = () if is_healthy else map(self._ask_witness, witnesses[1:])
            results = await asyncio.gather(first, *others)
        finally:
            first.cancel()
        answers = [result for result in results if result is not None]
        has_inbound, has_outbound = (any(answer[side] for answer in answers) for side in (0, 1))
        if has_inbound and has_outbound:
            self._link_impairment = None
        elif len(answers) < 2:
            return False
        elif has_inbound:
            self._link_impairment = Impairment.NO_OUTBOUND_LINKS
        else:
            self._link_impairment = Impairment.NO_INBOUND_LINKS
        return True

    async def _ask_witness(self, peer: PeerInfo) -> tuple[bool, bool] | None:
        """Return whether new connections from and to `peer` work; None if it may be down."""
        endpoint = self._endpoint
        with contextlib.suppress(TopicringError):
            dial_back = endpoint.call(peer, DIAL_BACK, None, DIAL_BACK_TIMEOUT)
            has_outbound = await probe_peer(endpoint, peer)
            try:
                return await dial_back, has_outbound
            except CallError:
                if not has_outbound:
                    # A lost large frame blocks the open link. Then only small frames pass.
                    await endpoint.identify(peer.address, SMALL_DIAL_TIMEOUT)
                    return False, False
        return None

    def _update_report(self) -> None:
        if self._runtime.get_time() > self._leader_impairment_expiry:
            self._leader_impairment = None
        impairment = self._log.reported_impairment = (
            self._link_impairment or self._leader_impairment
        )
        if impairment is not None:
            self._log_warning(impairment)

    def _log_warning(self, impairment: Impairment) -> None:
        now = self._runtime.get_time()
        if now > self._warning_times.get(impairment, -math.inf) + WARNING_PERIOD:
            logger.warning("this peer is impaired: %s", impairment.describe())
        self._warning_times[impairment] = now
