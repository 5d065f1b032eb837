"""Feeds committed entries to the state machine, and results to their proposers."""

import asyncio
from collections import deque
from dataclasses import dataclass
from typing import Any

from topicring.model.errors import OutcomeUnknownError
from topicring.protocol.compression import get_decompressed_size
from topicring.protocol.raft_state import Entry, SnapshotPoint
from topicring.raft.core.leader import Leader
from topicring.raft.core.log import EntryLog, check_succession
from topicring.raft.driver.machine import StateCapture, StateMachine
from topicring.storage.disk import Disk, Snapshot
from topicring.transport.calls import fail_future

# The work to apply an entry, in bytes: its command, and this much for being an entry at all.
_ENTRY_COST = 1024
_MAX_COST_PER_BATCH = 128 << 10  # About 1 ms. The event loop runs between batches.


@dataclass(slots=True)
class _Proposal:
    index: int
    leader: Leader
    needs_copies: bool
    is_write: bool
    future: asyncio.Future[object]
    result: object = None

    def is_finished(self) -> bool:
        limit = self.leader.reply_index if self.is_write else self.leader.durable_index
        return self.index <= limit or self.future.done()

    def resolve_future(self) -> None:
        if not self.future.done():
            self.future.set_result(self.result)


@dataclass(frozen=True)
class CapturedState:
    point: SnapshotPoint
    capture: StateCapture

    async def persist(self, disk: Disk) -> Snapshot:
        return Snapshot(self.point, *await disk.write_files(self.capture.persist))


class Applier:
    def __init__(self, machine: StateMachine[Any], log: EntryLog, point: SnapshotPoint) -> None:
        self.machine = machine
        self._log = log
        self.applied_index = self._tracked_index = point.index
        self._applied_term, self._applied_digest = point.term, point.digest
        self.configuration = point.configuration
        self.replay_cost = 0  # Of the entries applied since the last snapshot on disk.
        self._unapplied: deque[_Proposal] = deque()
        self._awaiting_durability: deque[_Proposal] = deque()

    def track_new_entries(self) -> bool:
        entries = self._log.take_new_entries()
        if entries:
            self.machine.track_entries(entries)
            self._tracked_index = entries[-1].index
        return bool(entries)

    def discard_dropped_entries(self) -> None:
        """A leader that steps down may drop entries without replacing them."""
        if self._tracked_index > self._log.last_index:
            self._tracked_index = self._log.last_index
            self.machine.discard_entries(self._tracked_index + 1)

    def add_proposal(
        self, index: int, leader: Leader, *, needs_copies: bool, is_write: bool = False
    ) -> asyncio.Future[object]:
        future = asyncio.get_running_loop().create_future()
        self._unapplied.append(_Proposal(index, leader, needs_copies, is_write, future))
        return future

    def apply_batch(self) -> None:
        entries = self._list_next_entries() if self.applied_index < self._log.commit_index else []
        while entries:
            results = self.machine.apply_entries(entries)
            first_index, entry = entries[0].index, entries[len(results) - 1]
            del entries[: len(results)]
            self.applied_index = entry.index
            self._applied_term, self._applied_digest = entry.term, entry.digest
            if entry.members is not None:
                self.configuration = self._log.get_point(entry.index).configuration
            while self._unapplied and self._unapplied[0].index <= entry.index:
                proposal = self._unapplied.popleft()
                proposal.result = results[proposal.index - first_index]
                if proposal.needs_copies:
                    self._awaiting_durability.append(proposal)
                else:
                    proposal.resolve_future()
        while self._awaiting_durability and self._awaiting_durability[0].is_finished():
            self._awaiting_durability.popleft().resolve_future()

    def _list_next_entries(self) -> list[Entry]:
        """Return one batch of committed entries, and add its cost. A configuration ends it."""
        index, term, digest = self.applied_index, self._applied_term, self._applied_digest
        entries, log, cost = [], self._log, 0
        while index < log.commit_index and cost < _MAX_COST_PER_BATCH:
            entries.append(entry := log.get_entry(index + 1))
            check_succession(entry, index, term, digest)
            index, term, digest = entry.index, entry.term, entry.digest
            cost += _ENTRY_COST + get_decompressed_size(entry.command)
            if entry.members is not None:
                break
        self.replay_cost += cost
        return entries

    def fail_stale_proposals(self, leader: Leader | None) -> None:
        """Call before `apply_batch`: another leader may have reused the index of a proposal."""
        for proposals in (self._awaiting_durability, self._unapplied):
            while proposals and proposals[0].leader is not leader:
                proposal = proposals.popleft()
                message = f"leadership ended before entry {proposal.index} was acknowledged"
                fail_future(proposal.future, OutcomeUnknownError(message))

    def count_unapplied_bytes(self) -> int:
        return self._log.count_bytes(self.applied_index, self._log.last_index)

    def capture_state(self) -> CapturedState:
        return CapturedState(self._log.get_point(self.applied_index), self.machine.capture_state())

    def install_state(self, point: SnapshotPoint, state: object) -> None:
        self.machine.install_state(state)
        self.applied_index = point.index
        self._applied_term, self._applied_digest = point.term, point.digest
        self.configuration = point.configuration
        self.replay_cost = 0
