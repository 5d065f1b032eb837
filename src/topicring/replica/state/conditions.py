"""Finds the rows of a write that a later write has superseded, which the leader then omits.

A leader's log holds every entry that will precede its next one, so it checks a `WriteCondition`
just before it appends. The log and the replicated state know nothing of conditions.
"""

import itertools
import math
from collections import deque
from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from topicring.curve.interval import KEY_BYTES
from topicring.protocol.commands import DecodedCommand, Takeover, Write
from topicring.protocol.replica_messages import GUARD_PREFIX
from topicring.protocol.steps import Adopt
from topicring.replica.state.history import RequestHistory
from topicring.replica.state.issue_times import IssueTimeIndex, collect_overtaking_keys

# Each entry takes about 150 bytes, and each key 8.
MAX_RECENT_ENTRIES = 4_096
MAX_RECENT_KEYS = 131_072

Mask = NDArray[np.bool_]
PendingCommands = Mapping[int, DecodedCommand]  # By log index.

_HASH_BYTES = 8


class RecentChanges:
    """The keys that the last applied entries have registered, or kept in a deletion by source."""

    def __init__(self) -> None:
        self._first_index: int | None = None  # `_entries` has every change from this index on.
        self._entries: deque[tuple[int, bytes]] = deque()  # The log index and the keys' hashes.
        self._byte_count = 0

    def record_entry(self, index: int, command: DecodedCommand | None) -> None:
        if isinstance(command, Adopt | Takeover):  # Another log has the changes of the new keys.
            self._first_index = index + 1
        elif self._first_index is None:
            self._first_index = index
        if hashes := _hash_changed_keys(command):
            entries = self._entries
            entries.append((index, hashes))
            self._byte_count += len(hashes)
            max_bytes = MAX_RECENT_KEYS * _HASH_BYTES
            while len(entries) > MAX_RECENT_ENTRIES or self._byte_count > max_bytes:
                evicted_index, evicted_hashes = entries.popleft()
                self._byte_count -= len(evicted_hashes)
                self._first_index = max(self._first_index, evicted_index + 1)

    def find_changed_rows(self, write: Write, read_index: int, pending: PendingCommands) -> Mask:
        """Return, for each row, whether an entry after `read_index` may have changed its key."""
        if self._first_index is None or self._first_index > read_index + 1:
            return np.ones(write.row_count, np.bool_)
        later = itertools.takewhile(lambda entry: entry[0] > read_index, reversed(self._entries))
        hashes = [entry[1] for entry in later]
        hashes += [
            _hash_changed_keys(each) for index, each in pending.items() if index > read_index
        ]
        return _match_hashes(write, b"".join(hashes))


def find_overtaken_rows(
    write: Write,
    index: IssueTimeIndex,
    history: RequestHistory,
    pending: PendingCommands,
    max_time: float = math.inf,
) -> Mask:
    """Return, for each row, whether it would undo a recent request with a later issue time."""
    is_overtaken = np.array(index.find_overtaken_rows(write, history, max_time), np.bool_)
    if pending_keys := collect_overtaking_keys(write, pending.values()):
        is_overtaken |= _match_hashes(write, _hash_keys(pending_keys))
    return is_overtaken


def _is_guard(write: Write) -> bool:
    return write.publisher is not None and write.publisher.startswith(GUARD_PREFIX)


def _hash_changed_keys(command: DecodedCommand | None) -> bytes:
    if isinstance(command, Write) and (command.rows is not None or _is_guard(command)):
        return _hash_keys(command.keys)
    return b""


def _hash_keys(key_data: bytes) -> bytes:
    """A key ends with a digest. A collision would only refuse a row."""
    if len(key_data) == KEY_BYTES:
        return key_data[-_HASH_BYTES:]
    step = KEY_BYTES // _HASH_BYTES
    return np.frombuffer(key_data, np.uint64)[step - 1 :: step].tobytes()


def _match_hashes(write: Write, hashes: bytes) -> Mask:
    own_hashes = np.frombuffer(_hash_keys(write.keys), np.uint64)
    if not hashes:
        return np.zeros(len(own_hashes), np.bool_)
    others = np.sort(np.frombuffer(hashes, np.uint64))
    is_match: Mask = others.take(others.searchsorted(own_hashes), mode="clip") == own_hashes
    return is_match
