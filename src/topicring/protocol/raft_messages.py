"""The messages between the members of a group. Each may be lost, duplicated or reordered."""

import msgspec

from topicring.model.impairment import Impairment
from topicring.model.ring import PeerInfo
from topicring.protocol.raft_state import DiskTrust, Entry, Lineage, Position, WatermarkEvidence

MAX_UNSYNCED_BYTES = 64 << 20  # Of a follower, also of one that reports no `spare_bytes`.


class Grant(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Every entry that was committed before `request` was made is at or below `index`."""

    request: int
    index: int
    is_caught_up: bool  # The member counts as ready for the lease duration.
    # The wall time at which the lease ends: -inf if there is none, and inf on one host.
    deadline: float
    duration: float  # The leader's lease duration, which can differ from the member's.


class Rejection(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The append of `round` did not match. No entry after (`index`, `term`) can match."""

    round: int
    index: int
    term: int


class RequiredEntry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A follower's last entry if that is of the leader's term, and else its last committed one.

    The leader has written or inherited it, so a leader that lacks it has been rolled back.
    """

    index: int
    term: int
    digest: int
    recovery_id: int  # Of the last recovery in the follower's log, or 0.
    is_acknowledged: bool = False


class _Message(msgspec.Struct, frozen=True, array_like=True, gc=False):
    term: int


class Append(_Message, frozen=True, tag=0):
    """From the leader. Without entries, it is a heartbeat or a commit notification."""

    round: int  # The leader's logical clock; `Status` echoes it.
    previous_index: int  # 0 matches every log.
    previous_term: int
    entries: tuple[Entry, ...]
    commit_index: int
    acknowledged_index: int
    trim_index: int  # No member needs the entries up to this index from the log.
    sync_index: int  # A member that may hold a copy syncs up to this index at once, and replies.
    needs_reply: bool
    is_low_latency: bool  # Selects the heartbeat interval and the election timeout.
    is_log_start: bool  # The leader has no earlier entries: a mismatch requires a snapshot.
    highest_deadline: float  # Of the group's leases that may not have expired.
    voter_time: float  # The median of the voters' wall clocks.
    impairment: Impairment | None  # The receiver is not healthy, and has to release its lease.
    incarnation: int  # The receiver's incarnation that `grant` applies to.
    grant: Grant | None
    reported_index: int = 0  # The highest that the receiver has reported as synced in this term.
    group_time: float | None = None  # Of the sender's `GroupClock`, here and below.
    previous_digest: int = 0
    # An upper bound on the receiver's `GroupClock.offset`, which a witness has confirmed.
    max_clock_offset: float | None = None
    # That of the receiver's last status, whose clock the leader has found not to be far behind.
    min_clock_offset: float | None = None
    # The next append may be a `standby_interval` later, unless a status has `has_readers`.
    is_deferred: bool = False


class Status(_Message, frozen=True, tag=1):
    """A follower's whole state, so the one with the highest `sequence` supersedes the others."""

    incarnation: int  # Random for each start of the process.
    sequence: int
    round: int
    appended_index: int  # The log in memory matches the leader's up to this index.
    synced_index: int
    awaited_index: int  # A reader waits to learn that this index has committed.
    rejection: Rejection | None
    request: int  # The latest request for a grant; 0 if there is none.
    is_urgent: bool  # The grant should not wait for the next heartbeats.
    lease_remaining: float
    lease_deadline: float  # -inf unless it has a lease with a deadline.
    wall_time: float
    monotonic_time: float
    is_closing: bool  # This incarnation has released its lease permanently.
    read_rate: float
    # If not 0, the sender has no lease, and accepts none for the requests up to this one.
    released_request: int
    reported_impairment: Impairment | None
    is_lagging: bool  # Its event loop runs late, so its round trips overstate its distance.
    write_age: float  # Seconds for which its disk has been busy with the current write.
    group_time: float | None = None
    required_entry: RequiredEntry | None = None  # None from protocol version 6.
    min_clock_offset: float | None = None  # The offset that would match the last append, if higher.
    has_readers: bool = False  # A read without a lease has recently needed the latest entries.
    read_busy_share: float = 0.0  # Seconds of costly reads in each second.
    # The further unsynced entries that fit its memory budget, beyond `appended_index`.
    spare_bytes: int = MAX_UNSYNCED_BYTES


class VoteRequest(_Message, frozen=True, tag=2):
    """In a pre-vote, `term` is the term that the candidate would start."""

    campaign_id: int
    is_pre_vote: bool
    last_term: int
    last_index: int
    group_time: float | None = None  # In a pre-vote, no quorum has confirmed it yet.

    @property
    def position(self) -> Position:
        return self.last_term, self.last_index


class Vote(_Message, frozen=True, tag=3):
    """A granted vote or pre-vote. Refusals are not sent."""

    campaign_id: int
    peer: PeerInfo
    has_copy: bool  # If not, the voter stores neither this vote nor entries.
    may_lack_entries: bool  # It knows that its disk has lost entries that the candidate may lack.
    silence: float  # Seconds since it heard of a leader, or of a log newer than the candidate's.
    lease_horizon: float  # Seconds until every lease that this voter confirmed has expired.
    highest_deadline: float  # Of those leases.
    wall_time: float
    watermark: WatermarkEvidence = WatermarkEvidence()
    # A peer of protocol 5 cannot be confirmed, so it keeps the automatic election of its release.
    disk_trust: DiskTrust = DiskTrust.CONTINUED
    group_time: float | None = None


class TimeoutNow(_Message, frozen=True, tag=4):
    """From a leader to its successor: campaign without a pre-vote."""

    has_released_lease: bool = False  # The sender has stepped down, and has no lease in this term.


class TermAnnouncement(_Message, frozen=True, tag=5):
    """The sender is running in `term`. Sent at its start, and in reply to an older term."""


class ShortAppend(_Message, frozen=True, tag=6):
    """Routine entries for a member that has appended all earlier ones of this term.

    It is no heartbeat: it begins no round, and renews no lease. A member ignores one that does not
    continue its log, and the next heartbeat reveals that as a loss.
    """

    entries: tuple[Entry, ...]
    commit_index: int
    acknowledged_index: int
    needs_sync: bool  # The `Ack` follows the sync, and not the append.
    group_time: float | None = None


class Ack(_Message, frozen=True, tag=7):
    """The reply to a `ShortAppend`. Its fields, and its sequence numbers, are those of `Status`."""

    incarnation: int
    sequence: int
    appended_index: int
    synced_index: int
    digest: int = 0  # Of the entry at `appended_index`.
    group_time: float | None = None


Message = Append | Status | ShortAppend | Ack | VoteRequest | Vote | TimeoutNow | TermAnnouncement


class Stamp(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Accompanies a message. Logs with the same last recovery have the same recoveries."""

    recovery_id: int
    lineage: Lineage | None = None  # Omitted if the receiver last sent the same `recovery_id`.
