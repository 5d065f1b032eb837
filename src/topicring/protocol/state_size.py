"""The size of a replicated state, by which a peer decides whether a copy of it fits."""

import msgspec

from topicring.model.ring import RangeLoad


class StateSize(msgspec.Struct, frozen=True, array_like=True):
    byte_count: int  # As a stream, before compression.
    memory_bytes: int
    stored_bytes: int = 0  # On a member's disk; 0 if unknown.
    # What the largest merge needs beyond that. None for a range that has not been measured, which
    # release 0.6.0 sends too, and in a range map that release 0.5 has stored.
    merge_memory_bytes: int | None = None
    merge_disk_bytes: int | None = None

    @classmethod
    def from_load(cls, load: RangeLoad) -> "StateSize":
        merge_sizes = load.merge_memory_bytes, load.merge_disk_bytes
        return cls(load.byte_count, load.memory_bytes, load.stored_bytes, *merge_sizes)

    @property
    def snapshot_bytes(self) -> int:
        return self.stored_bytes or self.byte_count

    @property
    def reserve_memory_bytes(self) -> int:
        return self.memory_bytes if self.merge_memory_bytes is None else self.merge_memory_bytes

    @property
    def reserve_disk_bytes(self) -> int:
        """Without it, deletions could free no space."""
        return self.byte_count if self.merge_disk_bytes is None else self.merge_disk_bytes

    @property
    def required_memory_bytes(self) -> int:
        return self.memory_bytes + self.reserve_memory_bytes

    @property
    def required_disk_bytes(self) -> int:
        return self.snapshot_bytes + self.reserve_disk_bytes

    def fits_in(self, memory_bytes: int, disk_bytes: int) -> bool:
        return self.required_memory_bytes <= memory_bytes and self.required_disk_bytes <= disk_bytes

    def scale(self, share: float) -> "StateSize":
        """Return the size of `share` of the rows. Their merges may be as large as before."""
        memory_bytes, stored_bytes = (
            round(share * self.memory_bytes),
            round(share * self.snapshot_bytes),
        )
        return StateSize(
            round(share * self.byte_count),
            memory_bytes,
            stored_bytes,
            max(
                round(share * self.reserve_memory_bytes),
                min(self.reserve_memory_bytes, memory_bytes),
            ),
            max(round(share * self.reserve_disk_bytes), min(self.reserve_disk_bytes, stored_bytes)),
        )

    def add_records(self, byte_count: int, memory_bytes: int) -> "StateSize":
        """Return the size with deduplication records, which no merge rewrites."""
        return StateSize(
            self.byte_count + byte_count,
            self.memory_bytes + memory_bytes,
            self.snapshot_bytes + byte_count,
            self.reserve_memory_bytes,
            self.reserve_disk_bytes,
        )
