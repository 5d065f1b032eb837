"""Lets a majority of the local group's slots elect a leader, once an operator confirms their disks.

It publishes no fence and discards no copy, so it needs no grant. The confirmation only lets each
elector vote for its peer's slot under a new id: the election itself follows the usual rules.
"""

import asyncio
import contextlib
import hashlib
import logging
from dataclasses import dataclass

import msgspec
from msgspec.structs import replace

from topicring.membership.lifecycle import MembershipLifecycle
from topicring.model.election import ElectionPlan
from topicring.model.errors import OutcomeUnknownError, TopicringError, UnavailableError
from topicring.model.ring import PeerInfo
from topicring.protocol.method import Method, Sender
from topicring.protocol.raft_state import DiskTrust
from topicring.raft.core.local import CONFIRMATION_LIFETIME
from topicring.recovery.messages import MemberReport, SurveyReply
from topicring.recovery.survey import can_win_election, fetch_survey_reply
from topicring.replica.replica import Replica
from topicring.runtime.tasks import gather_results
from topicring.storage.disk import Identity
from topicring.transport.endpoint import Endpoint

logger = logging.getLogger(__name__)

# Confirms the disk of the receiver's member id.
CONFIRM_DISK: Method[Identity, bool] = Method(92, Identity, bool)
CALL_TIMEOUT = 5.0
POLL_INTERVAL = 0.1


@dataclass(frozen=True)
class _Election:
    plan: ElectionPlan
    electors: list[MemberReport]


class ConfirmedElection:
    def __init__(self, endpoint: Endpoint, membership: MembershipLifecycle) -> None:
        self._endpoint = endpoint
        self._membership = membership
        endpoint.register(CONFIRM_DISK, self._handle_confirmation)

    async def plan_election(self) -> ElectionPlan | None:
        """Return None unless a confirmation is all that the local group lacks. Change nothing."""
        election = await self._find_election()
        return election.plan if election else None

    async def run_election(self, plan_id: str) -> None:
        """Confirm the electors of the plan `plan_id`, and return once the group has a leader."""
        election = await self._find_election()
        if self._has_leader():
            return  # The missing voters have returned, or another operator was faster.
        if election is None or election.plan.plan_id != plan_id:
            raise UnavailableError(
                "nothing was done: a voter has started or stopped since the plan was printed; "
                "run `topicring recover` again"
            )
        await gather_results(
            *(
                self._endpoint.call(elector.peer, CONFIRM_DISK, elector.identity, CALL_TIMEOUT)
                for elector in election.electors
            )
        )
        try:
            async with asyncio.timeout(CONFIRMATION_LIFETIME):
                while not self._has_leader():
                    await asyncio.sleep(POLL_INTERVAL)
        except TimeoutError:
            raise OutcomeUnknownError(
                f"the disks are confirmed, but this peer has no leader after "
                f"{CONFIRMATION_LIFETIME:.0f} s; `topicring status` shows what it waits for"
            ) from None

    def _has_leader(self) -> bool:
        replica = self._membership.replica
        return replica is not None and replica.log.is_current()

    async def _handle_confirmation(self, identity: Identity, sender: Sender) -> bool:
        membership = self._membership.current
        if membership is None or membership.replica.identity != identity:
            raise UnavailableError(
                f"peer {self._endpoint.local.name} has rebooted or changed its group since the "
                "plan was printed; run `topicring recover` again"
            )
        logger.warning("the operator of %s confirms that this disk is current", sender.peer.name)
        membership.replica.log.confirm_disk()
        membership.fence_check.confirm_majority()
        return True

    async def _find_election(self) -> _Election | None:
        replica = self._membership.replica
        if replica is None or replica.log.leader is not None:
            return None
        replies = await self._survey_group(replica)
        reports = _list_reports(replica, replies)
        if not reports or any(report.has_leader or report.is_fenced for report in reports):
            return None
        # An older log must not win while a newer one is in reach, even one that cannot win.
        best = max(reports, key=lambda report: report.last_position)
        if any(can_win_election(report, replies) for report in reports):
            return None
        slot_names = {slot.peer.name for slot in best.configuration.get_slots()}
        electors = [
            report
            for report in reports
            if report.peer.name in slot_names and report.disk_trust > DiskTrust.DISPROVED
        ]
        confirmed_replies = replies | {
            elector.peer.name: replace(
                replies[elector.peer.name],
                member=replace(
                    elector,
                    disk_trust=DiskTrust.CONFIRMED,
                    is_suspended=False,
                    has_clock_dispute=False,
                ),
            )
            for elector in electors
        }
        if not can_win_election(best, confirmed_replies):
            return None
        electors.sort(key=lambda report: report.peer.name)
        names = [report.peer.name for report in electors]
        identities = msgspec.msgpack.encode([report.identity for report in electors])
        plan = ElectionPlan(
            plan_id=hashlib.blake2b(identities, digest_size=8).hexdigest(),
            electors=names,
            missing_voters=sorted(slot_names.difference(names)),
            may_have_missed_recovery=all(report.is_suspended for report in electors),
        )
        return _Election(plan, electors)

    async def _survey_group(self, replica: Replica) -> dict[str, SurveyReply]:
        """Return the replies of all members that a reachable log of the group lists, by name."""
        endpoint, replies, called_peers = self._endpoint, dict[str, SurveyReply](), set[PeerInfo]()

        async def survey_peer(peer: PeerInfo) -> None:
            called_peers.add(peer)
            with contextlib.suppress(TopicringError):
                reply = await fetch_survey_reply(
                    endpoint, peer, self._membership.fences, CALL_TIMEOUT, omits_unreadable=True
                )
                replies[peer.name] = reply

        peers = [
            endpoint.local,
            *(member.peer for member in replica.log.latest_configuration.members),
        ]
        while peers:
            await gather_results(*map(survey_peer, peers))
            members = (m for r in _list_reports(replica, replies) for m in r.configuration.members)
            peers = [m.peer for m in members if m.peer.name not in replies]
            peers = [peer for peer in dict.fromkeys(peers) if peer not in called_peers]
        return replies


def _list_reports(replica: Replica, replies: dict[str, SurveyReply]) -> list[MemberReport]:
    """Return the reports on the unquarantined copies of the group of `replica`."""
    reports = (reply.member for reply in replies.values())
    group_id = replica.identity.group_id
    return [report for report in reports if report and report.identity.group_id == group_id]
