"""When a leader tells its followers that an entry has committed.

Each append carries the commit index. In a steady stream of routine entries, the next append
therefore replaces the notification, which saves a third of the messages. A follower whose reader
waits for an entry asks for the notification. No safety rule depends on any of this.
"""

import math
from collections import deque

# A stream is steady while this many appends took at most this long: one with each heartbeat.
_WINDOW_APPEND_COUNT = 8
_MAX_WINDOW_DURATION = 7.5


class NotificationSchedule:
    def __init__(self) -> None:
        self.due_index = 0  # Commits up to this index are announced at once.
        self.deadline = math.inf  # When the next append is overdue.
        self._append_times = deque([-math.inf], maxlen=_WINDOW_APPEND_COUNT)
        self._window_duration = math.inf

    def record_entry(self, index: int, is_routine: bool, is_first: bool, now: float) -> None:
        """`is_first` is False for an entry that shares the previous one's append."""
        if is_first:
            self._window_duration = now - self._append_times[0]
            self._append_times.append(now)
        if is_routine and self._window_duration <= _MAX_WINDOW_DURATION:
            # 4 mean gaps. A burst that has ended leaves its last entry pending only briefly.
            self.deadline = now + self._window_duration / 2
        else:
            self.stop_deferring(index)

    def stop_deferring(self, last_index: int) -> None:
        self.due_index = last_index
        self.deadline = math.inf
