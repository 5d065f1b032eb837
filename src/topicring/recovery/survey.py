"""Asks every reachable peer which copy it holds, and finds the state of each group."""

import asyncio
import contextlib
import dataclasses
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from topicring.fencing.fence import Fence
from topicring.fencing.fences import FenceSet
from topicring.model.errors import TopicringError, UnavailableError
from topicring.model.ring import GroupId, PeerInfo, RangeRecord
from topicring.model.versions import PROTOCOL_VERSION_7
from topicring.protocol.method import CallError, NoReplyError
from topicring.protocol.raft_state import DiskTrust, ElectorEvidence, Tombstone, WatermarkEvidence
from topicring.raft.core import rules
from topicring.recovery.copies import COPY_TIMEOUT
from topicring.recovery.messages import (
    FIND_MISSING_REQUESTS,
    INSPECT_COPY,
    SURVEY_PEER,
    SURVEY_READABLE_COPIES,
    MemberReport,
    RequestSearch,
    StateSummary,
    SurveyReply,
    SurveyRequest,
)
from topicring.runtime.tasks import gather_results
from topicring.transport.endpoint import Endpoint

SURVEY_TIMEOUT = 10.0
PROBE_TIMEOUT = 3.0
MAX_CONCURRENT_CALLS = 64
STARTUP_POLL_PERIOD = 1.0
STARTUP_POLL_COUNT = 10


@dataclass(frozen=True)
class SurveyedGroup:
    best: MemberReport  # The leader, or else the reachable member with the most advanced log.
    state: StateSummary

    @property
    def id(self) -> GroupId:
        return self.best.identity.group_id

    @property
    def is_live(self) -> bool:
        return self.best.confirmed_state is not None


@dataclass(frozen=True)
class SurveyedCopy:
    member: MemberReport
    state: StateSummary
    is_quarantined: bool = False
    has_lost_writes: bool = False  # The best log of its group lacks some of its committed writes.

    @property
    def group_id(self) -> GroupId:
        return self.member.identity.group_id

    @property
    def name(self) -> str:
        return self.member.peer.name


@dataclass(frozen=True)
class Survey:
    replies: dict[str, SurveyReply]  # By peer name.
    unreachable_peers: list[PeerInfo]
    groups: list[SurveyedGroup]
    fences: list[Fence]  # Each peer knew these when it replied.
    # The distinct copies outside the live groups. Those of one group are in order, best first.
    copies: Sequence[SurveyedCopy] = ()
    stalled_peers: Sequence[PeerInfo] = ()  # The unreachable peers that accept new connections.
    starting_peers: Sequence[PeerInfo] = ()  # Those that have not finished their start.

    def find_unaccounted_peers(self, records: Iterable[RangeRecord]) -> list[PeerInfo]:
        """Return the unreachable peers, except members of live groups, whose copies are known."""
        live_ids = {group.id for group in self.groups if group.is_live}
        names = {
            m.peer.name for record in records if record.group_id in live_ids for m in record.members
        }
        return [peer for peer in self.unreachable_peers if peer.name not in names]


async def fetch_survey_reply(
    endpoint: Endpoint,
    peer: PeerInfo,
    fences: FenceSet,
    timeout: float,
    omits_unreadable: bool = False,
) -> SurveyReply:
    """Survey one peer, and ask for no promise.

    Unless it `omits_unreadable`, a read error in a quarantined copy fails the call.
    """
    is_partial = omits_unreadable and peer.version >= PROTOCOL_VERSION_7
    method = SURVEY_READABLE_COPIES if is_partial else SURVEY_PEER
    return await endpoint.call(peer, method, SurveyRequest(fences.fences, None), timeout)


async def fetch_survey_replies(
    endpoint: Endpoint, peers: Iterable[PeerInfo], fences: FenceSet, timeout: float
) -> list[SurveyReply]:
    """Survey `peers` at once, learn their fences, and return one reply for each name.

    A reply may omit quarantined copies, so it does not prove that a peer has none.
    """

    async def fetch_reply(peer: PeerInfo) -> SurveyReply | None:
        with contextlib.suppress(TopicringError):
            return await fetch_survey_reply(endpoint, peer, fences, timeout, omits_unreadable=True)
        return None

    results = await gather_results(*map(fetch_reply, dict.fromkeys(peers)))
    replies = list({reply.peer.name: reply for reply in results if reply}.values())
    # An owner's generation may come from a recovery that this peer has missed.
    fences.add_fences(dict.fromkeys(fence for reply in replies for fence in reply.fences))
    return replies


async def find_moved_peers(endpoint: Endpoint, survey: Survey, fences: FenceSet) -> list[PeerInfo]:
    """Return the unreachable peers of `survey` that a surveyed peer now knows at a new address."""
    names = {peer.name for peer in survey.unreachable_peers}
    called = {(peer.name, peer.address) for peer in survey.unreachable_peers}
    surveyed = (reply.peer for reply in survey.replies.values())
    replies = await fetch_survey_replies(endpoint, surveyed, fences, SURVEY_TIMEOUT)
    peers = dict.fromkeys(peer for reply in replies for peer in reply.known_peers)
    return [
        peer for peer in peers if peer.name in names and (peer.name, peer.address) not in called
    ]


async def survey_peers(
    endpoint: Endpoint, peers: list[PeerInfo], fences: FenceSet, generation: int | None
) -> Survey:
    """Survey `peers` and, transitively, the peers that they know: a range map may be stale."""
    request = SurveyRequest(fences.fences, generation)
    results: dict[PeerInfo, SurveyReply | None] = {}
    semaphore = asyncio.Semaphore(MAX_CONCURRENT_CALLS)
    stalled_peers: list[PeerInfo] = []
    starting_peers: list[PeerInfo] = []

    async def call_peer(peer: PeerInfo) -> SurveyReply | None:
        # A reply may wait for the disk, so a peer that still accepts connections is not lost.
        for timeout in (SURVEY_TIMEOUT, COPY_TIMEOUT):
            with contextlib.suppress(NoReplyError):
                return await endpoint.call(peer, SURVEY_PEER, request, timeout)
            if peer.name != endpoint.local.name:
                await endpoint.probe_address(peer, PROBE_TIMEOUT)
        stalled_peers.append(peer)
        return None

    async def survey_peer(peer: PeerInfo) -> SurveyReply | None:
        async with semaphore:
            with contextlib.suppress(CallError):
                return await call_peer(peer)
            for poll_count in range(STARTUP_POLL_COUNT):
                if not await endpoint.is_starting(peer, PROBE_TIMEOUT):
                    with contextlib.suppress(CallError):
                        return await call_peer(peer) if poll_count else None
                    return None
                await asyncio.sleep(STARTUP_POLL_PERIOD)
            starting_peers.append(peer)
            return None

    while peers := [peer for peer in dict.fromkeys(peers) if peer not in results]:
        batch = await asyncio.gather(*map(survey_peer, peers))
        results.update(zip(peers, batch, strict=True))
        peers = [peer for reply in batch if reply for peer in reply.known_peers]

    # A peer that has moved may answer under two addresses, but must count once.
    replies = {peer.name: reply for peer, reply in results.items() if reply}
    reports: dict[GroupId, list[MemberReport]] = {}
    for reply in replies.values():
        for report in reply.list_reports():
            reports.setdefault(report.identity.group_id, []).append(report)
    groups: list[SurveyedGroup] = []
    copies: list[SurveyedCopy] = []
    for group_id in sorted(reports):
        ranked = _rank_reports(reports[group_id], replies)
        members = [
            member_report
            for member_report in ranked
            if replies[member_report.peer.name].member is member_report
        ]
        if group := _find_live_group(members, replies, fences):
            groups.append(group)
            ranked = [member_report for member_report in ranked if member_report not in members]
        inspected = await _inspect_copies(endpoint, ranked, members)
        copies += inspected
        if members and group is None:
            best = replace(inspected[0].member, confirmed_state=None)
            groups.append(SurveyedGroup(best, inspected[0].state))
    unreachable_peers = [peer for peer in results if peer.name not in replies]
    stalled_peers = [peer for peer in stalled_peers if peer.name not in replies]
    return Survey(
        replies, unreachable_peers, groups, request.fences, copies, stalled_peers, starting_peers
    )


def _rank_reports(
    reports: list[MemberReport], replies: dict[str, SurveyReply]
) -> list[MemberReport]:
    def get_rank(report: MemberReport) -> tuple[object, ...]:
        name = report.peer.name
        is_member = replies[name].member is report
        # `--keep` cannot tell two copies on one peer apart.
        is_ambiguous = any(
            member_report.is_diverged and member_report is not report and member_report in reports
            for member_report in replies[name].quarantined
        )
        # Of equal copies, the oldest release founds the group, which then admits all survivors.
        preference = not is_ambiguous, is_member, -report.peer.version, name
        return not is_stale_fork(report, reports), report.last_position, preference

    return sorted(reports, key=get_rank, reverse=True)


def _find_live_group(
    members: list[MemberReport], replies: dict[str, SurveyReply], fences: FenceSet
) -> SurveyedGroup | None:
    """Raises if the group has no confirmed leader, but is not dead either."""
    if any(member.has_rival_fork for member in members):
        return None
    members = [member for member in members if not is_stale_fork(member, members)] or members
    for member in members:
        if (state := member.confirmed_state) is not None:
            # The member may not have had every fence when it replied.
            is_fenced = fences.covers(member.identity.group_id, state.generation, state.interval)
            return None if is_fenced else SurveyedGroup(member, state)
    unfenced = [member for member in members if not member.is_fenced]
    if any(member.has_leader or can_win_election(member, replies) for member in unfenced):
        names = ", ".join(sorted(member.peer.name for member in unfenced))
        raise UnavailableError(
            f"group {members[0].identity.group_id:x} (reachable: {names}) has a leader or can "
            "still elect one; check the network between its members, and retry in a few seconds"
        )
    return None


async def _inspect_copies(
    endpoint: Endpoint, ranked: list[MemberReport], members: list[MemberReport]
) -> list[SurveyedCopy]:
    """An older member may hold keys that the group has since handed to another dead group."""

    async def inspect_copy(report: MemberReport) -> SurveyedCopy:
        state = await endpoint.call(report.peer, INSPECT_COPY, report.identity, COPY_TIMEOUT)
        return SurveyedCopy(report, state, report not in members)

    distinct: dict[object, MemberReport] = {}
    for report in ranked:
        # Of two equal logs, only one may know that a write which the best log lacks has committed.
        # And after a memory snapshot, two logs can differ although both end at the best position.
        is_best = report.last_position == ranked[0].last_position
        variant = report.identity if is_best else report.lineage.acknowledged_index
        distinct.setdefault((*_get_log_key(report), variant), report)
    copies = await gather_results(*map(inspect_copy, distinct.values()))
    copies = await _mark_lost_writes(endpoint, _prefer_intact_copy(copies))
    return [
        copy
        for copy in copies
        if copy is copies[0]
        or copy.has_lost_writes
        or _get_log_key(copy.member) != _get_log_key(ranked[0])
    ]


def _prefer_intact_copy(copies: list[SurveyedCopy]) -> list[SurveyedCopy]:
    """Move the least damaged one of the logs that equal the first to the front."""
    equal_copies = (c for c in copies if _get_log_key(c.member) == _get_log_key(copies[0].member))
    best = min(
        equal_copies,
        key=lambda copy: (copy.state.has_lost_records, copy.state.damaged_row_count),
        default=None,
    )
    return sorted(copies, key=lambda copy: copy is not best)


def _get_log_key(report: MemberReport) -> tuple[object, ...]:
    return report.last_position, report.lineage.recoveries, report.is_diverged


async def _mark_lost_writes(endpoint: Endpoint, copies: list[SurveyedCopy]) -> list[SurveyedCopy]:
    """After a memory snapshot, a log can reach another's end without its committed writes."""
    if not copies:
        return copies
    best = copies[0].member
    samples = [
        copy.state.committed_requests
        if copy.member is not best
        and rules.find_fork_index(copy.member.lineage, best.lineage) is None
        else {}
        for copy in copies
    ]
    if not any(samples):
        return copies
    search = RequestSearch(best.identity, samples)
    results = await endpoint.call(best.peer, FIND_MISSING_REQUESTS, search, COPY_TIMEOUT)
    return [
        dataclasses.replace(copy, has_lost_writes=result)
        for copy, result in zip(copies, results, strict=True)
    ]


def is_stale_fork(report: MemberReport, others: list[MemberReport]) -> bool:
    """The term of a stale fork proves nothing."""
    return any(_is_newer(other, report) for other in others)


def _is_newer(member: MemberReport, other: MemberReport) -> bool:
    index = rules.find_fork_index(member.lineage, other.lineage)
    return index is not None and rules.is_fork_newer(member.lineage, other.lineage, index)


def _can_pass_fence_check(member: MemberReport, replies: dict[str, SurveyReply]) -> bool:
    return rules.has_all_electors(member.configuration, replies) or any(
        not (other.is_suspended or other.is_fenced)
        for reply in replies.values()
        if (other := reply.member)
    )


def can_win_election(candidate: MemberReport, replies: dict[str, SurveyReply]) -> bool:
    """Return whether the surveyed peers would elect `candidate`, if they reached each other."""
    configuration, position = candidate.configuration, candidate.last_position
    group_id = candidate.identity.group_id
    if candidate.is_suspended and not _can_pass_fence_check(candidate, replies):
        return False
    voter_ids = set()
    electors: dict[str, ElectorEvidence] = {}  # The peers that would vote.
    for name in {member.peer.name for member in configuration.get_slots()} & replies.keys():
        if not configuration.admits_version(replies[name].peer):
            continue
        member, tombstones = replies[name].member, replies[name].tombstones
        if member is not None and member.identity.group_id == group_id:
            promised = rules.get_promised_position(member.last_position, member.discarded_position)
            if promised <= position and not (member.is_fenced or member.has_clock_dispute):
                voter_ids.add(member.identity.member_id)
                electors[name] = ElectorEvidence(
                    rules.may_lack_entries(promised, member.lost_position, position),
                    WatermarkEvidence(member.identity.member_id, member.lost_position),
                    member.disk_trust,
                )
        elif tombstones is not None:
            tombstone = tombstones.get(group_id, Tombstone())
            if rules.is_past_tombstone(position, candidate.lineage, tombstone):
                watermark = replies[name].watermarks.get(group_id, WatermarkEvidence())
                may_lack_entries = tombstone.winner is None
                electors[name] = ElectorEvidence(may_lack_entries, watermark, DiskTrust.DISPROVED)
    _, last_index = position
    is_voter = candidate.identity.member_id in configuration.get_voter_ids()
    return last_index > 0 and (
        (is_voter and rules.has_quorum(configuration, voter_ids))
        or (
            rules.can_win_recovery_election(configuration, position, electors)
            and rules.has_published_configuration(last_index, candidate.published_index)
        )
    )
