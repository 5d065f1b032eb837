"""What a replicated log needs from the state machine that it feeds."""

from collections.abc import Iterable, Iterator, Sequence
from typing import Protocol, TypeVar

import msgspec

from topicring.raft.core.state import Entry

State = TypeVar("State")

MEMORY_MARGIN_BYTES = 32 << 20  # For links, requests and the log.
# A copy needs only this share of the margins that a write needs, so a full range can be copied.
COPY_MARGIN_SHARE = 0.25


class StateSize(msgspec.Struct, frozen=True, array_like=True):
    byte_count: int  # Of a snapshot, before compression.
    memory_bytes: int
    stored_bytes: int = 0  # Of the snapshot and the log on a member's disk; 0 if unknown.

    @property
    def snapshot_bytes(self) -> int:
        """After compression."""
        return min(self.byte_count, self.stored_bytes or self.byte_count)

    @property
    def required_memory_bytes(self) -> int:
        """Room for the state, and for the second copy that a compaction builds."""
        return 2 * self.memory_bytes

    @property
    def required_disk_bytes(self) -> int:
        """Room for the stored snapshot, and for a checkpoint that may not compress."""
        return self.snapshot_bytes + self.byte_count

    def fits_in(self, memory_bytes: int, disk_bytes: int) -> bool:
        return self.required_memory_bytes <= memory_bytes and self.required_disk_bytes <= disk_bytes


class StateMachine(Protocol[State]):
    def track_entries(self, entries: Sequence[Entry]) -> None:
        """Note unapplied `entries`, which replace all tracked ones from `entries[0].index` on.

        Called for every entry that enters the local log, from the disk too, before this member
        acknowledges it, counts it toward a commit or uses a lease that depends on it.
        """

    def apply_entry(self, entry: Entry) -> object:
        """Apply the next committed entry, of any kind. The result goes to its proposer."""

    def estimate_size(self) -> StateSize:
        """Return the size of the applied state, cheaply."""

    def capture_snapshot(self) -> Iterator[bytes]:
        """Capture the applied state now, cheaply. Any thread may consume the iterator later."""

    def encode_state(self, state: State) -> Iterator[bytes]:
        """Like `capture_snapshot`, for a state that is not installed yet."""

    def decode_snapshot(self, segments: Iterable[bytes]) -> State:
        """Build a state, in a worker thread. No segments give the state of a new learner."""

    def install_state(self, state: State) -> None:
        """Replace the applied state, and forget all tracked entries."""
