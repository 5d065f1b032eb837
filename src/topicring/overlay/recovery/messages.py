"""The calls between the peer that runs a recovery and all other peers."""

import msgspec

from topicring.curve.interval import Interval
from topicring.model.ring import GroupId, MemberId, PeerInfo
from topicring.replica.commands import Takeover
from topicring.replica.handoff.steps import Incoming, Outgoing
from topicring.storage.disk import Identity
from topicring.transport.method import Method


class Fence(msgspec.Struct, frozen=True, array_like=True):
    """The permanent record of one recovery."""

    generation: int  # Of the new owners of `intervals`. Identifies the recovery.
    intervals: tuple[Interval, ...]  # The keys that no live group owned.
    dead_ids: tuple[GroupId, ...]
    live_ids: tuple[GroupId, ...]
    peers: tuple[PeerInfo, ...]  # May hold fenced copies, which a repeated recovery must find.
    # Of the highest fence that the surveyed peers knew, or 0. None up to release 0.2.
    parent_generation: int | None = None

    def covers(self, group_id: GroupId, generation: int, interval: Interval | None) -> bool:
        """The overlap test covers groups that no surveyed peer had heard of."""
        if generation >= self.generation or group_id in self.live_ids:
            return False
        return group_id in self.dead_ids or (
            interval is not None and any(map(interval.overlaps, self.intervals))
        )

    def overrides(self, other: "Fence") -> bool:
        """Whether `other` has the lower generation, and ran without this recovery's knowledge."""
        if self.parent_generation is not None:
            return self.parent_generation < other.generation < self.generation
        has_conflict = not set(self.live_ids).isdisjoint(other.dead_ids)
        return has_conflict and self.generation > other.generation


class StateSummary(msgspec.Struct, array_like=True):
    interval: Interval | None
    generation: int
    outgoing: Outgoing | None
    incoming: Incoming | None
    row_count: int
    last_write_time: float | None  # The highest issue time of a recorded request.


class MemberReport(msgspec.Struct, array_like=True):
    identity: Identity
    peer: PeerInfo
    last_position: tuple[int, int]
    # The voters that could elect this member; empty if it cannot campaign.
    electorate: tuple[MemberId, ...]
    has_leader: bool
    is_recovering: bool
    is_fenced: bool
    confirmed_state: StateSummary | None  # Set by a leader whose majority has confirmed it.


class SurveyRequest(msgspec.Struct, array_like=True):
    fences: list[Fence]
    # If set, the receiver promises to refuse the takeovers of any other recovery.
    generation: int | None


class SurveyReply(msgspec.Struct, array_like=True):
    peer: PeerInfo
    member: MemberReport | None
    known_peers: list[PeerInfo]  # Its group, handoff partner, ring neighbours and links.
    fences: list[Fence]
    highest_generation: int
    wall_time: float


class TakeoverRequest(msgspec.Struct, array_like=True):
    fence: Fence
    takeover: Takeover
    identity: Identity | None  # The receiver's membership at the survey.


EXCHANGE_FENCES: Method[list[Fence], list[Fence]] = Method(60, list[Fence], list[Fence])
SURVEY_PEER: Method[SurveyRequest, SurveyReply] = Method(61, SurveyRequest, SurveyReply)
# Returns the state that results from applying the member's whole log.
INSPECT_COPY: Method[Identity, StateSummary] = Method(62, Identity, StateSummary)
TAKE_OVER: Method[TakeoverRequest, bool] = Method(63, TakeoverRequest, bool)
