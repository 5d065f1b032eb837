"""The state that a member has in every role."""

import math
import random
from collections.abc import Callable

from topicring.model.impairment import Impairment
from topicring.model.ring import Member, MemberId, PeerInfo, generate_id
from topicring.protocol.raft_messages import Message
from topicring.protocol.raft_state import DiskTrust, HardState, IdOrigin, Position, Tombstone
from topicring.raft.core import rules
from topicring.raft.core.decay import DecayingValue
from topicring.raft.core.errors import IdExpiredError
from topicring.raft.core.group_clock import GroupClock
from topicring.raft.core.lease import LeaseHolder
from topicring.raft.core.log import EntryLog
from topicring.raft.core.silence import NewestCandidate
from topicring.raft.core.timing import Timing

# An operator's confirmation says nothing about a clone that is made later.
CONFIRMATION_LIFETIME = 45.0
_ALLOWANCE_HALF_LIFE = 5.0
_MAX_ALLOWANCE = 2.0
_MIN_DELAY = 0.005
# A corrected clock seems to lead until the other voters' readings arrive, within 3 heartbeats.
_MIN_CLOCK_LEAD, _MIN_CLOCK_LEAD_DURATION = 1.0, 3.0
_MIN_UNSYNCED_BYTES = 4 << 20  # Above the bytes for which a member defers its sync.

# The receiver, the message, and whether it takes the bulk connection, to delay no heartbeat.
OutgoingMessage = tuple[MemberId, Message, bool]


class LocalState:
    def __init__(
        self,
        member_id: MemberId,
        hard_state: HardState,
        log: EntryLog,
        timing: Timing,
        rng: random.Random,
        get_wall_time: Callable[[], float],
        now: float,
        *,
        peer: PeerInfo,
        lost_position: Position = (0, 0),
        min_position: Position = (0, 0),
        id_origin: IdOrigin = IdOrigin.START,
        group_clock_offset: float | None = None,
    ) -> None:
        """`lost_position` is how far an earlier id of this peer is known to have synced.

        `min_position` is that of the peer's tombstone.
        """
        self.id = member_id
        self.id_origin = id_origin
        self.trusts_disk = False  # The peer runs with `--trust-disk`.
        self.disk_confirmed_at = -math.inf  # When an operator last confirmed the disk of this id.
        self.peer = peer
        self.lost_position = lost_position
        self.tombstone = Tombstone(min_position)
        self.incarnation = generate_id(rng)
        self.timing = timing
        self.rng = rng
        self.get_wall_time = get_wall_time
        self.log = log
        self.lease = LeaseHolder(timing)
        self.group_clock = GroupClock(group_clock_offset)
        self.outbox: list[OutgoingMessage] = []

        self.term = hard_state.term
        self.vote = hard_state.vote
        self.acknowledged_index = hard_state.acknowledged_index
        self.empty_term = hard_state.empty_term
        self.discarded_position = hard_state.discarded_position
        self.synced_hard_state = hard_state

        self.leader_id: MemberId | None = None
        # Starts at `now`, because the previous process may have just confirmed a leader.
        self.leader_heard_at = now
        self.other_leader_heard_at = now  # Of one that addresses another id of this peer.
        self.newest_candidate = NewestCandidate(timing.recovery_delay)
        # Of the configuration in the newest range record of this group that the peer has.
        self.get_published_index: Callable[[], int] = lambda: 0
        # When all electors last voted, and not even a confirmation would have elected this log.
        self.lacked_evidence_at = -math.inf
        self.is_low_latency = False
        self.heartbeat_interval = timing.heartbeat_interval
        self.trim_index = 0
        self.retention_bytes = 16 << 20  # Of applied entries in memory. The driver sets it.
        self.free_log_bytes = math.inf  # Of disk space for missed entries. The driver sets it.
        self.read_rate = self.read_busy_share = 0.0
        self.read_at = -math.inf  # When a read last needed entries or commits from the leader.
        # As in the newest append that this member has received or sent.
        self.highest_deadline = math.inf
        self.voter_time = 0.0
        self.voter_offset = math.inf  # From the monotonic clock to `voter_time`, once it is known.
        self.clock_offset = 0.0  # How far the local wall clock was ahead of `voter_time`.
        self.clock_lead = 0.0  # `clock_offset` if it has lastingly been positive, and otherwise 0.
        self._clock_lead_start = math.inf
        self.impairment: Impairment | None = None  # The last leader's, on this member.
        self.reported_impairment: Impairment | None = None  # What this member has found itself.
        # Until the next leader: a candidate on another host has deposed a leader on this one.
        self.is_host_suspected = False
        self.is_lagging = False
        self.is_suspended = False  # It follows and votes, but neither leads nor polls for reads.
        # When the disk write in progress was first observed: inf before that, None without one.
        self.write_observed_at: float | None = None
        self._allowance = DecayingValue(_ALLOWANCE_HALF_LIFE)

    @property
    def hard_state(self) -> HardState:
        return HardState(
            self.term,
            self.vote,
            acknowledged_index=self.acknowledged_index,
            empty_term=self.empty_term,
            discarded_position=self.discarded_position,
        )

    @property
    def promised_position(self) -> Position:
        return rules.get_promised_position(self.log.last_position, self.discarded_position)

    @property
    def max_unsynced_bytes(self) -> int:
        """The entries that may wait in memory for this member's disk."""
        return max(self.retention_bytes, _MIN_UNSYNCED_BYTES)

    @property
    def is_hard_state_synced(self) -> bool:
        synced = self.synced_hard_state
        return self.term == synced.term and self.vote == synced.vote

    def set_low_latency(self, is_low_latency: bool) -> None:
        timing = self.timing
        self.is_low_latency = is_low_latency
        self.heartbeat_interval = (
            timing.low_latency_heartbeat_interval if is_low_latency else timing.heartbeat_interval
        )
        if self.lease.is_deferred:
            self.heartbeat_interval += timing.standby_interval

    def set_deferred(self, is_deferred: bool, now: float) -> None:
        if is_deferred is not self.lease.is_deferred:
            self.lease.set_deferred(is_deferred, now)
            self.set_low_latency(self.is_low_latency)

    def get_voter_ids(self) -> list[MemberId]:
        return self.log.configuration.get_voter_ids()

    def get_own_voter(self) -> Member | None:
        """Return this member if it is a voter, or if its demotion or removal may be uncommitted."""
        for configuration in self.log.get_active_configurations():
            if self.id in configuration.get_voter_ids():
                return configuration.get_member(self.id)
        return None

    def check_voter_request(self) -> None:
        """Call when another member addresses this id as a voter. Raises `IdExpiredError`.

        Only a founder can be a voter before it has a group clock. Any other such id may be from a
        memory snapshot, whose age nothing can show.
        """
        if self.group_clock.offset is None and self.get_own_voter() is None:
            raise IdExpiredError("it is addressed as a voter, but has never heard a leader")

    def get_next_id_origin(self) -> IdOrigin:
        """Return the origin of the id that replaces an expired one. It must not hide a reboot."""
        is_admitted = self.log.configuration.get_member(self.id) is not None
        is_start = self.id_origin in (IdOrigin.START, IdOrigin.STALL_BEFORE_ADMISSION)
        return IdOrigin.STALL_BEFORE_ADMISSION if is_start and not is_admitted else IdOrigin.STALL

    def get_disk_trust(self, now: float) -> DiskTrust:
        if rules.is_disk_disproved(self.promised_position, self.lost_position, self.empty_term):
            return DiskTrust.DISPROVED
        if now < self.disk_confirmed_at + CONFIRMATION_LIFETIME:
            return DiskTrust.CONFIRMED
        return rules.get_standing_trust(self.id_origin, self.trusts_disk)

    def get_silence(self, position: Position, now: float) -> float:
        """Return the seconds since this member heard of a leader, or of a log after `position`."""
        leader_silence = now - max(self.leader_heard_at, self.other_leader_heard_at)
        return min(leader_silence, self.newest_candidate.get_silence(position, now))

    def get_lease_horizon(self, now: float) -> float:
        """Return the seconds until every lease that this member confirmed has expired."""
        duration = rules.add_drift(self.timing.max_lease_duration)
        return max(self.leader_heard_at + duration - now, 0.0)

    def observe_write_age(self, now: float) -> float:
        """Return a lower bound on the duration of the disk write in progress."""
        if self.write_observed_at is None:
            return 0.0
        self.write_observed_at = min(self.write_observed_at, now)
        return now - self.write_observed_at

    def set_voter_time(self, voter_time: float, now: float) -> None:
        self.voter_time, self.voter_offset = voter_time, voter_time - now
        self.clock_offset = self.get_wall_time() - voter_time
        if self.clock_offset < _MIN_CLOCK_LEAD:
            self.clock_lead, self._clock_lead_start = 0.0, math.inf
        elif now > self._clock_lead_start + _MIN_CLOCK_LEAD_DURATION:
            self.clock_lead = self.clock_offset
        else:
            self._clock_lead_start = min(self._clock_lead_start, now)

    def get_delay_allowance(self, now: float) -> float:
        """Return the seconds to add to a failure detection timeout because of recent delays."""
        return self._allowance.get_value(now)

    def get_election_delay(self, now: float) -> float:
        """Return the seconds to add to the election timeout."""
        allowance = self._allowance.get_value(now)
        if self.lease.is_deferred:
            return allowance + self.heartbeat_interval
        if self.impairment or self.reported_impairment or self.is_host_suspected:
            return allowance + 2 * self.timing.election_timeout  # Any healthy voter goes first.
        if self.peer.avoids_voting:
            return allowance + self.timing.election_timeout
        if not self.is_low_latency or self.leader_id is None:
            return allowance
        # The election has to end before this member's lease does.
        timing = self.timing
        slack = self.lease.expiry - self.leader_heard_at - 1.5 * timing.election_timeout
        return max(allowance, min(slack, timing.low_latency_election_delay))

    def record_delay(self, delay: float, now: float) -> None:
        """Record a late timer or heartbeat. One that outlasts a lease is an outage, not load."""
        is_load = _MIN_DELAY < delay < self.timing.lease_duration
        if is_load and 2 * delay > self._allowance.get_value(now):
            self._allowance.set_value(min(2 * delay, _MAX_ALLOWANCE), now)

    def send_message(self, receiver_id: MemberId, message: Message) -> None:
        self.outbox.append((receiver_id, message, False))
