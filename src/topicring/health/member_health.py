"""A member's own part in its health: it checks its links, and tells its operator what is wrong."""

import asyncio
import contextlib
import logging
import math

from topicring.model.errors import OverloadedError, TopicringError
from topicring.model.impairment import Impairment
from topicring.model.ring import PeerInfo
from topicring.protocol.membership_messages import DIAL_BACK, CpuReport
from topicring.protocol.method import CallError
from topicring.replica.context import ReplicaContext
from topicring.replica.replica import Replica
from topicring.runtime.environment import Runtime
from topicring.runtime.lag import measure_lag, measure_spare_cpu
from topicring.runtime.tasks import cancel_tasks
from topicring.transport.endpoint import Endpoint

logger = logging.getLogger(__name__)


DIAL_TIMEOUT = 3.0
DIAL_BACK_TIMEOUT = 3.5
# A probe's large packets are lost if it takes this long beyond twice the time of a plain dial.
LARGE_PACKET_TIMEOUT = 0.75
PROBE_PEER_COUNT = 3
FIRST_PROBE_PEER_TIMEOUT = 0.25  # After a symptom, the other probe peers are asked this much later.
FIRST_LINK_CHECK_DELAY = 1.0
MIN_LINK_CHECK_PAUSE = 1.0
LINK_RECHECK_PERIOD = 5.0
LINK_CHECK_PERIOD = 120.0
# A member that was too slow to lead is not handed that role for this long.
LEADER_IMPAIRMENT_DURATION = 600.0
# An impairment is logged if it lasts this long, and the same one only once per period.
WARNING_DELAY = 2.0
WARNING_PERIOD = 3600.0
LAG_CHECK_PERIOD = 5.0
SATURATED_SPARE_CPU = 0.25  # See `measure_spare_cpu`.
# From this mean lateness of timers, a lack of CPU explains delays as well as the network does.
BUSY_LAG = 0.02

# The most specific explanation comes first.
_LINK_FAULTS = (
    Impairment.MTU_BLACK_HOLE,
    Impairment.NO_INBOUND_LINKS,
    Impairment.NO_OUTBOUND_LINKS,
)


async def measure_cpu(runtime: Runtime) -> CpuReport:
    return CpuReport(*await measure_spare_cpu(runtime, measure_lag(runtime)))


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

    async def log_impairments(self) -> None:
        log = self._log
        while True:
            await log.control_changed.wait_until(lambda: log.impairment)
            impairment = log.impairment
            await asyncio.sleep(WARNING_DELAY)
            if impairment is not None and log.impairment is impairment:
                self._log_warning(impairment)

    async def report_lag(self) -> None:
        """Measure when a leader may mistake lag for distance: it is new, or has seen a delay."""
        log = self._log
        while True:
            observed = log.term, log.impairment
            report = await measure_cpu(self._runtime)
            # The kernel wakes a timer promptly even on a full host, so lag alone does not show one.
            is_saturated = log.impairment is not None and report.spare_cpu < SATURATED_SPARE_CPU
            is_lagging = report.lag > BUSY_LAG or is_saturated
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
                await asyncio.sleep(LINK_RECHECK_PERIOD if is_conclusive else MIN_LINK_CHECK_PAUSE)
            is_healthy = is_conclusive and self._link_impairment is None
            delay = LINK_CHECK_PERIOD if is_healthy else LINK_RECHECK_PERIOD

    async def _wait_for_change(self, observed: tuple[int, Impairment | None]) -> None:
        log = self._log
        await log.control_changed.wait_until(lambda: (log.term, log.impairment) != observed)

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
        self._runtime.rng.shuffle(peers)
        # The peers of one host share its faults, so each host's first one precedes all others.
        probe_peers = dict.fromkeys([*{peer.host: peer for peer in peers}.values(), *peers])
        first, *others = list(probe_peers)[:PROBE_PEER_COUNT]
        tasks = [asyncio.create_task(self._ask_probe_peer(first, is_suspected))]
        answers: list[set[Impairment]] = []
        try:
            await asyncio.wait(tasks, timeout=FIRST_PROBE_PEER_TIMEOUT if is_suspected else None)
            if not tasks[0].done() or tasks[0].result() != set():
                tasks += [asyncio.create_task(self._ask_probe_peer(peer, True)) for peer in others]
            for task in asyncio.as_completed(tasks):
                if (answer := await task) is None:
                    continue
                answers.append(answer)
                faults = set.intersection(*answers)
                if not faults or (len(answers) > 1 and faults == set(_LINK_FAULTS)):
                    break
        finally:
            await cancel_tasks(tasks)
        if not answers or (faults and len(answers) == 1):
            return False
        self._link_impairment = next((fault for fault in _LINK_FAULTS if fault in faults), None)
        return True

    async def _ask_probe_peer(self, peer: PeerInfo, is_suspected: bool) -> set[Impairment] | None:
        """Return the faults that would explain the failed dials; None if `peer` may be down."""
        endpoint, get_time = self._endpoint, self._runtime.get_time
        dial_back = endpoint.call(peer, DIAL_BACK, None, DIAL_BACK_TIMEOUT)
        probe, started_at = asyncio.create_task(probe_peer(endpoint, peer)), get_time()
        try:
            if is_suspected:  # This needs no open link, which a lost packet may have blocked.
                with contextlib.suppress(CallError):
                    await endpoint.identify(peer.address, DIAL_TIMEOUT)
                    timeout = get_time() - started_at + LARGE_PACKET_TIMEOUT
                    await asyncio.wait([probe], timeout=timeout)
                    if not probe.done() and endpoint.overload.has_spare_capacity():
                        return set(_LINK_FAULTS)
            faults = set() if await probe else {Impairment.NO_OUTBOUND_LINKS}
            return faults if await dial_back else {*faults, Impairment.NO_INBOUND_LINKS}
        except TopicringError:
            return None
        finally:
            probe.cancel()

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
