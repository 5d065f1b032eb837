"""A replica's memory of who deleted descriptors, and at which log index.

It is no part of the replicated state: a replica learns it from the entries that it applies, and
reports that it does not know about earlier ones. `coordinator/deletions.py` has the proof.
"""

from collections.abc import Iterable

from topicring.model.ring import GroupId
from topicring.protocol.commands import DecodedCommand, Takeover, Write
from topicring.protocol.replica_messages import RowOutcome, WriteKind
from topicring.protocol.steps import Adopt
from topicring.replica.state.range_state import RangeState

MAX_ENTRY_COUNT = 4_096  # Each takes about 200 bytes.


class RecentDeletions:
    """The index of each publisher's last deletion, and of the last adoption from each group."""

    def __init__(self, state: RangeState) -> None:
        """`state` is the snapshot after which the replica applies entries."""
        # `_indices` is complete above this index. None stands for that of the snapshot.
        # The group that a split forms has generation 0 until it adopts its first keys.
        self._floor: int | None = None if state.generation else 0
        self._indices: dict[str | GroupId, int] = {}  # In ascending order of the index.

    def record_entry(self, index: int) -> None:
        """Call for the first applied entry, or for every one, before `record_command`."""
        if self._floor is None:
            self._floor = index - 1

    def record_command(
        self, index: int, command: DecodedCommand, result: object, names: Iterable[str | GroupId]
    ) -> None:
        """Record an applied command. `names` is its result of `find_affected_names`."""
        if isinstance(result, list) and names:  # Of a MergedWrite.
            result = b"".join(outcomes for outcomes in result if isinstance(outcomes, bytes))
        if isinstance(command, Takeover) and result:
            self._floor = index
        elif result is True or (isinstance(result, bytes) and RowOutcome.APPLIED in result):
            for name in names:
                self._indices.pop(name, None)
                self._indices[name] = index
            while len(self._indices) > MAX_ENTRY_COUNT:
                evicted_index = self._indices.pop(next(iter(self._indices)))
                self._floor = max(self._floor or 0, evicted_index)

    def find_changes(
        self, since_index: int, applied_index: int
    ) -> tuple[list[str] | None, list[GroupId]]:
        """Return who deleted after `since_index`, and the groups whose keys were adopted since.

        The publishers are None if this replica does not know them.
        """
        if since_index < (applied_index if self._floor is None else self._floor):
            return None, []
        names = [name for name, index in self._indices.items() if index > since_index]
        publishers = [name for name in names if isinstance(name, str)]
        return publishers, [name for name in names if not isinstance(name, str)]


def find_affected_names(state: RangeState, command: DecodedCommand) -> Iterable[str | GroupId]:
    """Return the publishers whose rows the unapplied `command` deletes, or an Adopt's source."""
    if isinstance(command, Adopt) and state.incoming:
        return (state.incoming.handoff.source.group_id,)
    if not isinstance(command, Write) or command.rows is not None:
        return ()
    if is_administrator_deletion(command):  # It deletes anyone's rows.
        return dict.fromkeys(state.table.select_keys(command.keys).gather_publishers())
    requests = command.requests or (command,)
    return [request.publisher for request in requests if request.publisher is not None]


def is_administrator_deletion(write: Write) -> bool:
    """A `MergedWrite` has no deletions of both publishers and administrators."""
    return write.rows is None and (write.requests or (write,))[0].publisher is None


def may_change_deletions(pending: Iterable[DecodedCommand]) -> bool:
    """Return whether a pending command could delete a row, or change the owner of a key."""
    return any(
        not isinstance(command, Write) or command.kind is WriteKind.DELETION for command in pending
    )
