"""The unapplied writes of a log by key, for a leader's check of late writes."""

import itertools

from topicring.model.keys import split_keys
from topicring.protocol.commands import DecodedCommand, Write


class PendingKeyIndex:
    """It indexes an entry at the next lookup, so a log without conditional writes pays nothing."""

    def __init__(self, pending: dict[int, DecodedCommand]) -> None:
        """`pending` is the machine's, whose log indices ascend."""
        self._pending = pending
        self._last_index = 0  # The pending writes up to this one are indexed.
        self._indices_by_key: dict[bytes, list[int]] = {}

    def find_writes(self, keys: bytes) -> list[tuple[int, Write]]:
        """Return the log index and the write of each entry with one of the concatenated `keys`."""
        pending, indices_by_key = self._pending, self._indices_by_key
        new_indices = list(itertools.takewhile(self._last_index.__lt__, reversed(pending)))
        for index in reversed(new_indices):
            self._last_index = index
            if type(command := pending[index]) is Write:
                for key in split_keys(command.keys):
                    indices_by_key.setdefault(key, []).append(index)
        indices = {index for key in split_keys(keys) for index in indices_by_key.get(key, ())}
        return [(i, write) for i in sorted(indices) if type(write := pending[i]) is Write]

    def remove_write(self, index: int, write: Write) -> None:
        """Call when the first pending entry is applied."""
        if index <= self._last_index:
            for key in split_keys(write.keys):
                self._indices_by_key[key].remove(index)
                if not self._indices_by_key[key]:
                    del self._indices_by_key[key]

    def clear(self) -> None:
        """Call when pending entries are discarded."""
        self._last_index, self._indices_by_key = 0, {}
