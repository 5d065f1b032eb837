"""The state machine behind a group's log: the applied state, and the commands still pending."""

import sys
from collections.abc import Callable, Iterator, Sequence
from typing import cast

import msgspec

from topicring.index.capture import SharedSegments
from topicring.index.compression import load_dictionary
from topicring.model.manifest import Manifest
from topicring.protocol.commands import (
    Annotation,
    DecodedCommand,
    DictionaryChange,
    Eviction,
    FloorCorrection,
    FullEviction,
    StopGrants,
    StrictEviction,
    Takeover,
    Write,
    decode_command,
)
from topicring.protocol.raft_state import Entry
from topicring.protocol.state_size import StateSize
from topicring.protocol.steps import Adopt, Release, SourceStep
from topicring.replica.directory import Directory
from topicring.replica.handoff.transitions import apply_source_step, apply_target_step
from topicring.replica.state.captured_writes import CapturedWrites
from topicring.replica.state.deletions import (
    RecentDeletions,
    find_affected_names,
    is_administrator_deletion,
)
from topicring.replica.state.pending import PendingCommands
from topicring.replica.state.pending_keys import PendingKeyIndex
from topicring.replica.state.range_state import RangeState
from topicring.replica.state.snapshot import RangeCapture, open_state
from topicring.replica.state.takeover import apply_takeover
from topicring.storage.errors import CorruptDataError
from topicring.storage.files import Content, FileStore, StoredFile


class RangeMachine:
    def __init__(
        self, manifest: Manifest, directory: Directory, on_command: Callable[[DecodedCommand], None]
    ) -> None:
        self.state = RangeState(manifest)
        self.shared_segments: SharedSegments = {}  # For `open_state`, until a state is installed.
        # Appended but unapplied, by log index. Any of them may already be acknowledged.
        self.pending: dict[int, DecodedCommand] = {}
        self.pending_commands: PendingCommands | None = None  # Cached by `list_pending`.
        self.pending_keys = PendingKeyIndex(self.pending)
        # Applied writes that may be on fewer than 3 disks, by log index. None stands for writes
        # with unknown rows, as in a snapshot. Those that have since reached 3 are removed lazily.
        self.unacknowledged: dict[int, Write | None] = {}
        self.get_acknowledged_index: Callable[[], int] = lambda: sys.maxsize
        # Set by a leader while it copies an interval: collects the writes that the copy may miss.
        self.captured_writes: CapturedWrites | None = None
        self.recent_deletions = RecentDeletions(self.state)
        # The history has the log index of every change after this one. None before the first entry.
        self._change_floor: int | None = None
        self._submitted: tuple[bytes, DecodedCommand | None] = b"", None
        self._manifest = manifest
        self._directory = directory
        self._on_command = on_command

    def track_entries(self, entries: Sequence[Entry]) -> None:
        self.discard_entries(entries[0].index)
        for entry in entries:
            if entry.command:
                encoded, command = self._submitted
                if command is None or encoded is not entry.command:
                    command = decode_command(entry.command, self._manifest.dimensions)
                self.pending[entry.index] = command
                if self.pending_commands is not None:
                    self.pending_commands.add_commands((command,))
                if isinstance(command, Release):
                    self._directory.merge_records([command.target_record])

    def reuse_decoded_write(self, encoded: bytes, write: Write) -> None:
        """Track `write` for the next entry with this very object, instead of decoding it again."""
        self._submitted = encoded, write

    def discard_entries(self, first_index: int) -> None:
        while self.pending and next(reversed(self.pending)) >= first_index:
            self.pending.popitem()
            self.pending_keys.clear()
            self.pending_commands = None

    def list_pending(self) -> PendingCommands:
        """Return the commands of `pending`. The result may change with the next log entry."""
        if self.pending_commands is None:
            self.pending_commands = PendingCommands(self.pending.values())
        return self.pending_commands

    def apply_entries(self, entries: Sequence[Entry]) -> Sequence[object]:
        """Apply a run of new writes in one step, or else the first entry."""
        first_index, state = entries[0].index, self.state
        last_index = min(entries[-1].index, self.get_acknowledged_index())
        if not (count := state.count_new_writes(self._iterate_writes(first_index, last_index))):
            return [self.apply_entry(entries[0])]
        self._begin_entry(first_index)
        indices = range(first_index, first_index + count)
        writes = cast(list[Write], list(map(self.pending.pop, indices)))
        self.pending_commands, state.last_write_index = None, indices[-1]
        if self.unacknowledged:
            self._prune_unacknowledged()
        results = state.apply_new_writes(writes, first_index)
        for index, write, result in zip(indices, writes, results):  # noqa: B905
            self.pending_keys.remove_write(index, write)
            if self.captured_writes is not None:
                self.captured_writes.add_write(write)
            if write.rows is None:
                names = find_affected_names(state, write)
                self.recent_deletions.record_command(index, write, result, names)
            self._on_command(write)
        return results

    def apply_entry(self, entry: Entry) -> object:
        self._begin_entry(entry.index)
        if not entry.command:
            return None
        command, self.pending_commands = self.pending.pop(entry.index), None
        if isinstance(command, Write):
            self.pending_keys.remove_write(entry.index, command)
            self._track_write(command, entry.index)
        elif isinstance(command, Adopt | Takeover):  # Another log has the changes of the new keys.
            self._change_floor = entry.index
        if self.captured_writes is not None and isinstance(command, Write):
            self.captured_writes.add_write(command)
        names = find_affected_names(self.state, command)
        result = apply_command(self.state, command, entry.index)
        self.recent_deletions.record_command(entry.index, command, result, names)
        self._on_command(command)
        return result

    def knows_changes_after(self, index: float) -> bool:
        """Return whether the history still has all changes that were applied after log `index`."""
        floor = self._change_floor
        return floor is not None and max(floor, self.state.history.dropped_change_index) <= index

    def can_list_unacknowledged(self) -> bool:
        """Return False while a write with unknown rows may be on fewer than 3 disks."""
        self._prune_unacknowledged()
        return all(self.unacknowledged.values())

    def list_unacknowledged(self) -> list[Write]:
        """Return the writes after the snapshot that are applied, and may be on under 3 disks."""
        self._prune_unacknowledged()
        return list(filter(None, self.unacknowledged.values()))

    def _begin_entry(self, index: int) -> None:
        if self._change_floor is None:
            self._change_floor = index - 1
        self.recent_deletions.record_entry(index)

    def _iterate_writes(self, first_index: int, last_index: int) -> Iterator[Write]:
        """It ends at an administrator's deletion, whose rows must be looked up just before it."""
        for index in range(first_index, last_index + 1):
            write = self.pending.get(index)
            if type(write) is not Write or is_administrator_deletion(write):
                return
            yield write

    def _prune_unacknowledged(self) -> None:
        limit = self.get_acknowledged_index()
        if next(iter(self.unacknowledged), sys.maxsize) <= limit:  # The indices ascend.
            self.unacknowledged = {
                i: write for i, write in self.unacknowledged.items() if i > limit
            }

    def _track_write(self, write: Write, index: int) -> None:
        """Call before `write` is applied."""
        self.state.last_write_index = index
        if self.unacknowledged:
            self._prune_unacknowledged()
        if index > self.get_acknowledged_index():
            self.unacknowledged[index] = write if write.rows else self._describe_deletion(write)

    def _describe_deletion(self, deletion: Write) -> Write | None:
        """An applied deletion affects the reads that a registration of its rows would.

        Return None if their vectors are not cached, so that it affects all reads.
        """
        if not len(rows := self.state.table.select_keys(deletion.keys)):
            return deletion
        try:
            return msgspec.structs.replace(deletion, rows=rows.read_stubs(may_block=False))
        except (BlockingIOError, CorruptDataError):
            return None

    def estimate_size(self) -> StateSize:
        return self.estimate_table_size().add_records(*self.state.history.estimate_bytes())

    def estimate_table_size(self) -> StateSize:
        sizes = self.state.table.estimate_sizes()
        merge_sizes = sizes.merge_memory_bytes, sizes.merge_disk_bytes
        return StateSize(sizes.encoded_bytes, sizes.memory_bytes, sizes.stored_bytes, *merge_sizes)

    def list_files(self) -> list[StoredFile]:
        return [*self.state.history.list_files(), *self.state.table.list_files()]

    def capture_state(self, state: RangeState | None = None) -> RangeCapture:
        return RangeCapture(state or self.state)

    def open_state(self, content: Content, store: FileStore) -> RangeState:
        return open_state(self._manifest, content, store, shared=self.shared_segments)

    def install_state(self, state: RangeState) -> None:
        state.table.index_budget = self.state.table.index_budget
        self.state = state
        self.shared_segments = {}
        self.pending.clear()
        self.pending_keys.clear()
        self.pending_commands = None
        self.unacknowledged = {state.last_write_index: None}
        self._change_floor = None
        state.history.clear_change_indices()
        self.recent_deletions = RecentDeletions(state)


def apply_command(state: RangeState, command: DecodedCommand, index: int) -> object:
    if isinstance(command, Write):
        return state.apply_write(command, index)
    if isinstance(command, Annotation):
        if isinstance(command, StopGrants):
            state.stop_grants = command.grants
        return None
    if isinstance(command, FullEviction):
        if state.handoff is None:  # As in `can_evict_records`.
            state.history.evict_all_records_until(command.last_issue_time_ms)
        return None
    if isinstance(command, Eviction):
        if state.can_evict_records(command.last_issue_time_ms):
            is_strict = isinstance(command, StrictEviction)
            state.history.evict_records_until(command.last_issue_time_ms, is_strict)
        return None
    if isinstance(command, FloorCorrection):
        state.history.lower_floor(command.request_floor)
        return None
    if isinstance(command, DictionaryChange):
        state.dictionary = load_dictionary(command.data, command.ratio)
        return None
    if isinstance(command, Takeover):
        return apply_takeover(state, command)
    if isinstance(command, SourceStep):
        return apply_source_step(state, command, index)
    return apply_target_step(state, command)
