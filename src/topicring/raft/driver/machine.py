"""What a replicated log needs from the state machine that it feeds."""

from collections.abc import Iterable, Iterator, Sequence
from typing import Any, Protocol, TypeVar

from topicring.protocol.raft_state import Entry
from topicring.protocol.state_size import StateSize
from topicring.runtime.memory_budget import MIN_BUDGET_BYTES
from topicring.storage.files import Content, FileStore, StoredFile

State = TypeVar("State")

MEMORY_MARGIN_BYTES = MIN_BUDGET_BYTES  # For links, requests and the log.
# A copy needs only this share of the margins that a write needs, so a full range can be copied.
COPY_MARGIN_SHARE = 0.25


class StateCapture(Protocol):
    """Any thread may call its methods, any number of times. They block."""

    def persist(self, store: FileStore) -> Content:
        """Write the files that do not exist yet, and return the state as a checkpoint."""

    def export_chunks(self) -> Iterator[bytes]:
        """Yield the state without files, for a source that has no space for new ones."""


class StateMachine(Protocol[State]):
    def track_entries(self, entries: Sequence[Entry]) -> None:
        """Note unapplied `entries`, which replace all tracked ones from `entries[0].index` on.

        Called for every entry that enters the local log, from the disk too, before this member
        acknowledges it, counts it toward a commit or uses a lease that depends on it.
        """

    def discard_entries(self, first_index: int) -> None:
        """Forget the tracked entries from `first_index` on, which have left the log."""

    def apply_entries(self, entries: Sequence[Entry]) -> Sequence[object]:
        """Apply one or more of the first of the next committed `entries`, which are of any kind.

        Return the result of each applied one, which goes to its proposer.
        """

    def estimate_size(self) -> StateSize:
        """Return the size of the applied state, cheaply."""

    def list_files(self) -> Iterable[StoredFile]:
        """Return the files that the applied state uses now, cheaply."""

    def capture_state(self, state: State | None = None) -> StateCapture:
        """Capture `state`, or else the applied state, cheaply."""

    def open_state(self, content: Content, store: FileStore) -> State:
        """Build a state from either result of a `StateCapture`, in a worker thread.

        No chunks give the state of a new learner. Raises `CorruptDataError`.
        """

    def install_state(self, state: State) -> None:
        """Replace the applied state, and forget all tracked entries."""


def estimate_unpersisted_bytes(machine: StateMachine[Any]) -> int:
    """Return about what a checkpoint would write now."""
    file_bytes = sum(ref.byte_count for ref in {file.ref for file in machine.list_files()})
    return max(0, machine.estimate_size().snapshot_bytes - file_bytes)
