"""Asks every reachable peer which copy it holds, and finds the state of each group."""

import asyncio
from collections.abc import Iterable
from dataclasses import dataclass

from topicring.membership.fences import Fence
from topicring.model.errors import UnavailableError
from topicring.model.ring import GroupId, PeerInfo, RangeRecord
from topicring.raft.core import rules
from topicring.raft.core.state import Tombstone
from topicring.recovery.messages import (
    INSPECT_COPY,
    SURVEY_PEER,
    MemberReport,
    StateSummary,
    SurveyReply,
    SurveyRequest,
)
from topicring.transport.endpoint import Endpoint
from topicring.transport.method import CallError

SURVEY_TIMEOUT = 10.0
# Covers replaying a log and writing a snapshot.
COPY_TIMEOUT = 120.0
MAX_CONCURRENT_CALLS = 64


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
class Survey:
    replies: dict[str, SurveyReply]  # By peer name.
    unreachable_peers: list[PeerInfo]
    groups: list[SurveyedGroup]
    fences: list[Fence]  # Each peer knew these when it replied.

    def find_unaccounted_peers(self, records: Iterable[RangeRecord]) -> list[PeerInfo]:
        """Return the unreachable peers, except members of live groups, whose copies are known."""
        live_ids = {group.id for group in self.groups if group.is_live}
        names = {m.peer.name for each in records if each.group_id in live_ids for m in each.members}
        return [peer for peer in self.unreachable_peers if peer.name not in names]


async def survey_peers(endpoint: Endpoint, peers: list[PeerInfo], request: SurveyRequest) -> Survey:
    """Survey `peers` and, transitively, the peers that they know: a range map may be stale."""
    results: dict[PeerInfo, SurveyReply | None] = {}
    semaphore = asyncio.Semaphore(MAX_CONCURRENT_CALLS)

    async def survey_peer(peer: PeerInfo) -> SurveyReply | None:
        async with semaphore:
            try:
                return await endpoint.call(peer, SURVEY_PEER, request, SURVEY_TIMEOUT)
            except CallError:
                return None

    while peers := [peer for peer in dict.fromkeys(peers) if peer not in results]:
        batch = await asyncio.gather(*map(survey_peer, peers))
        results.update(zip(peers, batch, strict=True))
        peers = [peer for reply in batch if reply for peer in reply.known_peers]

    # A peer that has moved may answer under two addresses, but must count once.
    replies = {peer.name: reply for peer, reply in results.items() if reply}
    members: dict[GroupId, list[MemberReport]] = {}
    for reply in replies.values():
        if reply.member:
            members.setdefault(reply.member.identity.group_id, []).append(reply.member)
    groups = [
        await _inspect_group(endpoint, members[group_id], replies) for group_id in sorted(members)
    ]
    unreachable_peers = [peer for peer in results if peer.name not in replies]
    return Survey(replies, unreachable_peers, groups, request.fences)


async def _inspect_group(
    endpoint: Endpoint, members: list[MemberReport], replies: dict[str, SurveyReply]
) -> SurveyedGroup:
    # The term of a stale fork proves nothing.
    members = [
        each for each in members if not any(_is_newer(other, each) for other in members)
    ] or members
    members = sorted(members, key=lambda m: (m.last_position, m.peer.name), reverse=True)
    for member in members:
        if member.confirmed_state is not None:
            return SurveyedGroup(member, member.confirmed_state)
    best = members[0]
    unfenced = [member for member in members if not member.is_fenced]
    if any(member.has_leader or _can_win_election(member, replies) for member in unfenced):
        names = ", ".join(sorted(member.peer.name for member in unfenced))
        raise UnavailableError(
            f"group {best.identity.group_id:x} (reachable: {names}) has a leader or can still "
            "elect one; check the network between its members, and retry in a few seconds"
        )
    return SurveyedGroup(
        best, await endpoint.call(best.peer, INSPECT_COPY, best.identity, COPY_TIMEOUT)
    )


def _is_newer(member: MemberReport, other: MemberReport) -> bool:
    index = rules.find_fork_index(member.lineage, other.lineage)
    return index is not None and rules.is_fork_newer(member.lineage, other.lineage, index)


def _can_win_election(candidate: MemberReport, replies: dict[str, SurveyReply]) -> bool:
    """Return whether the surveyed peers would elect `candidate`, if they reached each other."""
    configuration, position = candidate.configuration, candidate.last_position
    group_id = candidate.identity.group_id
    voter_ids = set()
    lossy_by_name: dict[str, bool] = {}  # Of the peers that would vote.
    for name in {member.peer.name for member in configuration.get_slots()} & replies.keys():
        member, tombstones = replies[name].member, replies[name].tombstones
        if member is not None and member.identity.group_id == group_id:
            if member.last_position <= position and not member.is_fenced:
                voter_ids.add(member.identity.member_id)
                lossy_by_name[name] = rules.may_lack_entries(
                    member.last_position, member.lost_position, position
                )
        elif tombstones is not None:
            tombstone = tombstones.get(group_id, Tombstone())
            if rules.is_past_tombstone(position, candidate.lineage, tombstone):
                lossy_by_name[name] = tombstone.winner is None
    _, last_index = position
    is_voter = candidate.identity.member_id in configuration.get_voter_ids()
    return last_index > 0 and (
        (is_voter and rules.has_quorum(configuration, voter_ids))
        or (
            rules.has_all_electors(configuration, lossy_by_name)
            and rules.has_intact_copy(configuration, last_index, sum(lossy_by_name.values()))
        )
    )
