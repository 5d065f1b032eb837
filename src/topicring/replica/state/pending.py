"""The unapplied commands of a log, indexed for the check that every read makes against them."""

from collections.abc import Iterable

from topicring.model.keys import split_keys
from topicring.protocol.commands import DecodedCommand, Write
from topicring.protocol.steps import Release

# A write of more rows is checked by itself, so that it is never copied.
MAX_MERGED_ROWS = 256


class PendingCommands(list[DecodedCommand]):
    """In log order. While commits wait for a failed member, there are thousands of small writes."""

    __slots__ = ("deleted_keys", "large_writes", "releases", "vector_data")

    def __init__(self, commands: Iterable[DecodedCommand] = ()) -> None:
        self.vector_data = b""  # Of the small registrations.
        self.deleted_keys: set[bytes] = set()  # Of the small deletions.
        self.large_writes: list[Write] = []
        self.releases: list[Release] = []
        self.add_commands(commands)

    def add_commands(self, commands: Iterable[DecodedCommand]) -> None:
        vectors = [self.vector_data]
        for command in commands:
            self.append(command)
            if not isinstance(command, Write):
                if isinstance(command, Release):
                    self.releases.append(command)
            elif command.row_count > MAX_MERGED_ROWS:
                self.large_writes.append(command)
            elif command.rows is None:
                self.deleted_keys.update(split_keys(command.keys))
            else:
                vectors.append(command.rows.vector_data)
        self.vector_data = b"".join(vectors)
