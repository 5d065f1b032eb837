"""What has been written to an interval since a handoff last copied it.

Only the keys are kept, because the copy reads their current rows from the table. They count against
the memory budget's share for replication. None is ever dropped: beyond that, the handoff aborts.
"""

from dataclasses import dataclass, field

from topicring.curve.interval import KEY_BYTES, Interval
from topicring.model.keys import decode_keys, search_keys
from topicring.protocol.commands import Write
from topicring.protocol.handoff_messages import HandoffRefusedError
from topicring.runtime.diagnostics import format_bytes
from topicring.runtime.memory_budget import MemoryBudget

# Batches wait while an unpaced copy has this many changed rows left. Otherwise a bulk load can
# outpace the copy, and the range that most needs to split never does.
MAX_UNCOPIED_ROWS = 65_536
_OBJECT_BYTES = 100  # For a `bytes` and its slot in a list or a set.


@dataclass(slots=True)
class Changes:
    key_parts: list[bytes] = field(default_factory=list)  # Each ascends. A key may repeat.
    request_keys: set[bytes] = field(default_factory=set)
    row_count: int = 0
    row_bytes: int = 0  # An estimate, of the rows that were written.
    memory_bytes: int = 0


class CapturedWrites:
    def __init__(self, interval: Interval, budget: MemoryBudget) -> None:
        self.interval = interval
        self.is_paced = False  # The copy then keeps to twice the rate of the writes, or more.
        self._budget = budget
        self._changes = Changes()
        self._overflow_message: str | None = None

    def add_write(self, write: Write) -> None:
        if self._overflow_message or not write.get_span().overlaps(self.interval):
            return
        changes, keys, interval = self._changes, decode_keys(write.keys), self.interval
        start, stop = search_keys(keys, interval.start), search_keys(keys, interval.end)
        request_keys = write.list_request_keys()
        changes.key_parts.append(write.keys[start * KEY_BYTES : stop * KEY_BYTES])
        changes.request_keys.update(request_keys)
        changes.row_count += stop - start
        if write.rows is not None:
            changes.row_bytes += write.rows.byte_count * (stop - start) // write.row_count
        changes.memory_bytes += (stop - start) * KEY_BYTES + _OBJECT_BYTES
        changes.memory_bytes += sum(len(key) + _OBJECT_BYTES for key in request_keys)
        self._budget.captured_bytes = changes.memory_bytes
        if changes.memory_bytes > (limit := self._budget.replication_limit):
            self._overflow_message = (
                f"the keys that were written during the copy need over {format_bytes(limit)} of "
                "memory"
            )
            self.clear()

    def is_full(self) -> bool:
        """Return whether batches must wait for the copy, which must then not be paced."""
        if self._changes.memory_bytes > self._budget.replication_limit // 2:
            return True  # The other half is for single writes, which never wait.
        return not self.is_paced and self._changes.row_count >= MAX_UNCOPIED_ROWS

    def check_complete(self) -> None:
        if self._overflow_message:
            raise HandoffRefusedError(self._overflow_message)

    def take_changes(self) -> Changes:
        """Return all changes since the last call, or raise HandoffRefusedError."""
        self.check_complete()
        changes = self._changes
        self.clear()
        return changes

    def clear(self) -> None:
        self._changes, self._budget.captured_bytes = Changes(), 0
