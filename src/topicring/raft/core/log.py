"""The suffix of the log that is in memory, with the configurations that it contains."""

from bisect import bisect_left, bisect_right
from collections.abc import Sequence

from topicring.protocol.raft_state import (
    ANNOTATION_PREFIX,
    Configuration,
    Entry,
    Settings,
    SnapshotPoint,
)
from topicring.raft.core.digests import are_digests_different
from topicring.raft.core.errors import InvariantError

_ENTRY_OVERHEAD_BYTES = 128
_MEMBER_BYTES = 96


def check_succession(entry: Entry, index: int, term: int, digest: int) -> None:
    """Raise `InvariantError` unless `entry` follows the entry with `index`, `term` and `digest`."""
    if (
        entry.index != index + 1
        # No release without digests has checked the order of terms, and their logs must open.
        or (entry.term < term and entry.digest)
        or are_digests_different(entry.previous_digest, digest)
    ):
        raise InvariantError(
            f"the entry with (term, index) ({entry.term}, {entry.index}) and previous_digest "
            f"{entry.previous_digest:x} does not follow ({term}, {index}) with digest {digest:x}"
        )


class EntryLog:
    def __init__(self, base: SnapshotPoint, entries: Sequence[Entry]) -> None:
        self.reset(base)
        if entries:
            self.append(entries)
        self.synced_index = self._written_index = self.last_index

    def reset(self, base: SnapshotPoint) -> None:
        """Replace the whole log by a snapshot that is on disk."""
        self.base_index = base.index
        self.last_index = base.index
        self.last_term = base.term
        self.last_digest = self._base_digest = base.digest
        self.command_position = base.term, base.index  # No later entry has a command.
        self.commit_index = base.index
        self.synced_index = base.index
        self._base_term = base.term
        self._written_index = base.index  # Passed to the disk, but perhaps not yet synced.
        self._reported_index = base.index
        # Set by a leader: no follower has reported a later entry. See `rules.needs_witness`.
        self.witnessed_index: int | None = None
        # The end of the last unwitnessed entries that it dropped. It had committed none of them.
        self.dropped_position = 0, 0
        self._entries: list[Entry] = []
        self._offsets = [0]  # Cumulative bytes up to base_index, base_index + 1, ...
        self._configurations = [base.configuration]
        # The latest configuration. It defines the quorums as soon as it is appended.
        self.configuration = base.configuration

    @property
    def last_position(self) -> tuple[int, int]:
        """(term, index) of the last entry: the order in which elections compare logs."""
        return self.last_term, self.last_index

    @property
    def writable_index(self) -> int:
        """The last index that may reach the disk."""
        index = self.witnessed_index
        return self.last_index if index is None else max(index, self.commit_index)

    @property
    def written_position(self) -> tuple[int, int]:
        """(term, index) of the last entry that was passed to the disk."""
        return self.get_term(self._written_index), self._written_index

    @property
    def byte_count(self) -> int:
        return self._offsets[-1] - self._offsets[0]

    @property
    def appended_bytes(self) -> int:
        """Includes the trimmed entries, since this process opened the log."""
        return self._offsets[-1]

    def get_active_configurations(self) -> list[Configuration]:
        """Return the last configuration that is known to be committed, and all later ones.

        A change is appended only after the previous one has committed, but a recovery need not be.
        """
        configurations = self._configurations
        start = len(configurations) - 1
        while start and configurations[start].index > self.commit_index:
            start -= 1
            if not configurations[start + 1].is_recovery:
                break
        return configurations[start:]

    def get_entry(self, index: int) -> Entry:
        if not self.base_index < index <= self.last_index:
            raise InvariantError(f"index {index} is not in ({self.base_index}, {self.last_index}]")
        return self._entries[index - self.base_index - 1]

    def get_term(self, index: int) -> int:
        return self._base_term if index == self.base_index else self.get_entry(index).term

    def get_digest(self, index: int) -> int:
        return self._base_digest if index == self.base_index else self.get_entry(index).digest

    def get_point(self, index: int) -> SnapshotPoint:
        configuration = self._configurations[self._find_configuration(index)]
        return SnapshotPoint(index, self.get_term(index), configuration, self.get_digest(index))

    def get_batch(self, previous_index: int, max_bytes: int) -> tuple[Entry, ...]:
        """Return the entries after `previous_index` that fit in `max_bytes`; at least one."""
        start = previous_index - self.base_index
        stop = bisect_right(self._offsets, self._offsets[start] + max_bytes, start + 2) - 1
        return tuple(self._entries[start:stop])

    def count_bytes(self, previous_index: int, last_index: int) -> int:
        """Return the size of the entries in memory in (`previous_index`, `last_index`]."""
        start, stop = previous_index - self.base_index, last_index - self.base_index
        return self._offsets[stop if stop > 0 else 0] - self._offsets[start if start > 0 else 0]

    def find_suffix(self, max_bytes: int) -> int:
        """Return the lowest index that is followed by at most `max_bytes` of entries."""
        return self.base_index + bisect_left(self._offsets, self._offsets[-1] - max_bytes)

    def find_possible_match(self, index: int, term: int) -> int:
        """Return the highest index that can match a log whose entry at `index` has `term`."""
        if term < self._base_term:
            return min(index, self.base_index - 1)
        count = bisect_right(self._entries, term, key=lambda entry: entry.term)
        return min(index, self.base_index + count)

    def has_entry(self, index: int, term: int) -> bool:
        """Return whether this log includes the current leader's entry (`index`, `term`)."""
        if index <= self.commit_index:
            return True
        if index >= self.last_index:
            return index == self.last_index and term == self.last_term
        return self.get_term(index) == term

    def has_other_digest(self, index: int, term: int, digest: int) -> bool:
        """Return whether this log has the position, but differs at it or before it."""
        return (
            self.base_index <= index <= self.last_index
            and are_digests_different(self.get_digest(index), digest)
            and self.get_term(index) == term
        )

    def has_other_term(self, index: int, term: int) -> bool:
        return self.base_index <= index <= self.last_index and self.get_term(index) != term

    def append(self, entries: Sequence[Entry]) -> None:
        """Add `entries`, which replace all from `entries[0].index` on."""
        if entries[0].index <= self.last_index:
            self._truncate(entries[0].index - 1)
        for entry in entries:
            check_succession(entry, self.last_index, self.last_term, self.last_digest)
            size = _ENTRY_OVERHEAD_BYTES + len(entry.command)
            if entry.command and not entry.command.startswith(ANNOTATION_PREFIX):
                self.command_position = entry.term, entry.index
            if entry.members is not None:
                size += _MEMBER_BYTES * len(entry.members)
                self.configuration = Configuration(
                    entry.index, entry.members, entry.settings or Settings()
                )
                self._configurations.append(self.configuration)
            self._entries.append(entry)
            self._offsets.append(self._offsets[-1] + size)
            self.last_index, self.last_term = entry.index, entry.term
            self.last_digest = entry.digest

    def trim(self, index: int) -> None:
        """Free the entries up to `index`, as far as they are committed and synced."""
        index = min(index, self.commit_index, self.synced_index, self._reported_index)
        count = index - self.base_index
        if count <= 0:
            return
        self._base_term, self._base_digest = self.get_term(index), self.get_digest(index)
        self.base_index = index
        del self._entries[:count]
        del self._offsets[:count]
        del self._configurations[: self._find_configuration(index)]

    def drop_unwitnessed_entries(self) -> None:
        """Call when a leadership ends. The effect is that of a crash before their sync."""
        index, self.witnessed_index = self.writable_index, None
        if index < self.last_index:
            self.dropped_position = self.last_position
            self._truncate(index)

    def take_new_entries(self) -> list[Entry]:
        """Return the entries that were appended since the last call."""
        entries = self._entries[self._reported_index - self.base_index :]
        self._reported_index = self.last_index
        return entries

    def begin_write(self) -> list[Entry]:
        index = self._written_index = self.writable_index
        return self._entries[self.synced_index - self.base_index : index - self.base_index]

    def finish_write(self) -> None:
        self.synced_index = self._written_index

    def _find_configuration(self, index: int) -> int:
        # A new learner's only configuration is ahead of its empty log.
        return max(bisect_right(self._configurations, index, key=lambda item: item.index) - 1, 0)

    def _truncate(self, last_index: int) -> None:
        if last_index < self.commit_index:
            raise InvariantError(
                f"truncation to index {last_index} is below commit_index {self.commit_index}"
            )
        del self._entries[last_index - self.base_index :]
        del self._offsets[last_index - self.base_index + 1 :]
        del self._configurations[self._find_configuration(last_index) + 1 :]
        self.configuration = self._configurations[-1]
        self.last_index = last_index
        self.last_term, self.last_digest = self.get_term(last_index), self.get_digest(last_index)
        self.command_position = min(self.command_position, self.last_position)
        self.synced_index = min(self.synced_index, last_index)
        self._written_index = min(self._written_index, last_index)
        self._reported_index = min(self._reported_index, last_index)
