"""The log files that checkpoints have replaced, from which a leader serves members that are behind.

They are unlinked and only kept open, so a restart frees them, and nothing depends on them.
"""

from collections.abc import Sequence

from topicring.storage.disk import StoredEntries
from topicring.storage.log_file import LogFile

_MAX_FILE_COUNT = 128  # Each takes a file descriptor.


class LogHistory:
    """Only the disk's background thread changes `logs`."""

    def __init__(self) -> None:
        self.logs: tuple[LogFile, ...] = ()  # Oldest first. Each ends at the next one's checkpoint.
        self._limits: tuple[int, int, int | None] = 0, 0, None

    def set_limits(self, spare_bytes: int, max_bytes: int, needed_index: int | None) -> None:
        self._limits = spare_bytes, max_bytes, needed_index

    def count_bytes(self) -> int:
        return sum(log.file_bytes for log in self.logs)

    def count_excess_logs(self, current_index: int) -> int:
        """Return how many of the oldest logs to drop. `current_index` ends the newest one."""
        (spare_bytes, max_bytes, needed_index), logs = self._limits, self.logs
        byte_count, end_index = 0, current_index
        for kept_count, log in enumerate(reversed(logs)):
            byte_count += log.file_bytes
            is_needed = needed_index is not None and needed_index < end_index
            if (
                byte_count > (max_bytes if is_needed else spare_bytes)
                or kept_count == _MAX_FILE_COUNT
            ):
                return len(logs) - kept_count
            end_index = log.header.point.index
        return 0

    def drop_excess_logs(self, current_index: int) -> None:
        self.logs = self.logs[self.count_excess_logs(current_index) :]


def read_entries(
    logs: Sequence[LogFile], previous_index: int, last_index: int, max_bytes: int
) -> StoredEntries | None:
    """Read committed entries from one of the consecutive `logs`; None if they start too late."""
    position = sum(log.header.point.index <= previous_index for log in logs) - 1
    if position < 0 or previous_index > last_index:
        return None
    log, later_logs = logs[position], logs[position + 1 :]
    if later_logs:
        last_index = min(last_index, later_logs[0].header.point.index)
    if previous_index == log.header.point.index:
        previous_term = log.header.point.term
    else:
        previous_term = next(log.read_entries(previous_index, previous_index)).term
    entries, byte_count = [], 0
    for entry in log.read_entries(previous_index + 1, last_index):
        entries.append(entry)
        if (byte_count := byte_count + len(entry.command) + 128) >= max_bytes:
            break
    remaining_bytes = sum(file.count_entry_bytes(previous_index + 1) for file in logs[position:])
    return StoredEntries(previous_term, entries, remaining_bytes)
