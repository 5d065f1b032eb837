"""The size of a replicated state, by which a peer decides whether a copy of it fits."""

import msgspec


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
