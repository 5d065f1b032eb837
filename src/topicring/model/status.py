"""What a peer reports about itself."""

from typing import Literal

import msgspec

from topicring.curve.interval import Interval
from topicring.model.ring import GroupId, PeerInfo, RingId

Role = Literal["joining", "recovering", "learner", "voter", "leader", "gateway", "failed"]


class QuorumReadCause(msgspec.Struct, frozen=True):
    reason: str
    remedy: str


class PeerStatus(msgspec.Struct, frozen=True, kw_only=True):
    peer: PeerInfo
    role: Role
    # None if the peer is ready: it is caught up with a leader, and knows an owner for every key.
    unready_reason: str | None
    ring_id: RingId | None = None
    group_id: GroupId | None = None  # Also of a fenced replica.
    interval: Interval | None = None
    generation: int = 0
    descriptor_count: int = 0
    term: int = 0
    applied_index: int = 0
    leader_name: str | None = None
    quorum_read_cause: QuorumReadCause | None = None  # None if reads use a lease.
    # Seconds ahead of the voters' wall clocks; None unless that is too far to check leases.
    clock_error: float | None = None
    watermark_path: str | None = None
    warnings: tuple[str, ...] = ()  # Each names a cause and its remedy.
    faults: tuple[str, ...] = ()  # The causes that this peer's operator can mend, as labels.
    stored_bytes: int = 0
    is_revoked: bool = False
    refusals: dict[str, str] = {}  # By address: why a link to a running peer is refused.
    certificate_expiries: dict[str, int] = {}  # Unix seconds, by "peer" or "https".
    # Totals since the process started.
    search_count: int = 0
    handoff_count: int = 0
    handoff_row_count: int = 0
