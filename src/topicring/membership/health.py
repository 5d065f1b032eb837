"""A member's own part in its health: it checks its links, and tells its operator what is wrong."""

import asyncio
import contextlib
import logging
import math

from topicring.membership.messages import DIAL_BACK
from topicring.model.errors import OverloadedError, TopicringError
from topicring.model.impairment import Impairment
from topicring.model.ring import PeerInfo
from topicring.replica.context import ReplicaContext
from topicring.replica.replica import Replica
from topicring.transport.endpoint import Endpoint
from topicring.transport.method import CallError

logger = logging.getLogger(__name__)

DIAL_TIMEOUT = 3.0
WITNESS_COUNT = 3
FIRST_LINK_CHECK_DELAY = 1.0
MIN_LINK_CHECK_PERIOD = 5.0
LINK_CHECK_PERIOD = 120.0
# A member that was too slow to lead is not handed that role for this long.
LEADER_IMPAIRMENT_DURATION = 600.0
# A verdict is logged if it lasts this long, and the same one only once per period.
WARNING_DELAY = 2.0
WARNING_PERIOD = 3600.0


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

    async def check_links_periodically(self) -> None:
        """A new learner needs no first check: its leader has just connected to it."""
        has_diverted = self._endpoint.has_diverted
        delay = FIRST_LINK_CHECK_DELAY if self._log.last_index else LINK_CHECK_PERIOD
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(delay * self._runtime.rng.uniform(0.5, 1.5)):
                    await has_diverted.wait()
            has_diverted.clear()
            is_conclusive = await self._check_links()
            self._update_report()
            await asyncio.sleep(MIN_LINK_CHECK_PERIOD)
            is_healthy = is_conclusive and self._link_impairment is None
            delay = LINK_CHECK_PERIOD if is_healthy else MIN_LINK_CHECK_PERIOD

    async def _check_links(self) -> bool:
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
        results = [await self._ask_witness(witnesses[0])]
        if results != [(True, True)]:
            results += await asyncio.gather(*map(self._ask_witness, witnesses[1:]))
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
        """Return whether new connections from and to `peer` work; None if the open one fails."""
        try:
            has_outbound = await probe_peer(self._endpoint, peer)
            return await self._endpoint.call(peer, DIAL_BACK, None, 2 * DIAL_TIMEOUT), has_outbound
        except TopicringError:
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
