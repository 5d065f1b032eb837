"""What a peer tells its operator about a planned recovery."""

import msgspec


class ImportReport(msgspec.Struct):
    range: str
    peer: str  # The range reverts to the copy on this peer.


class TakeoverReport(msgspec.Struct):
    peer: str
    is_new_group: bool  # False if `peer` leads a live group.
    range: str  # What the group owns afterwards.
    restored_ranges: list[str]  # These revert to the copy on `peer`.
    empty_ranges: list[str]  # No copy of these survives.
    descriptor_count: int  # In the whole copy on `peer`.
    last_write_time: float | None  # The latest Unix issue time of a write in that copy.
    imports: list[ImportReport] = []


class RecoveryReport(msgspec.Struct):
    plan_id: str
    reachable_peer_count: int
    unreachable_peers: list[str]
    takeovers: list[TakeoverReport]
    former_peers: list[str] = []  # Unreachable too, but revoked, or members of no group.
