"""The safety properties of a group, checked against a history that no member can lose."""

from collections import defaultdict

from topicring.model.ring import COPY_COUNT
from topicring.raft.core import rules


class Checker:
    def __init__(self, group):
        self._group = group
        self.is_enabled = True  # A test that exceeds the fault model turns it off.
        self.leaders = {}  # By term: (member id, incarnation).
        self.committed_terms = [0, 1]  # By index.
        self._committed_entries = {}  # By index. A restored leader can reuse a position.
        self._entries = {}  # By (index, term): the entry and the term of its predecessor.
        self._checked_indices = defaultdict(int)  # By incarnation.
        self._reads = defaultdict(list)  # By incarnation: (request, commit index at its start).
        self._synced_positions = defaultdict(set)  # By peer name: (index, term).
        self._durable_index = 0
        self._deferrable_positions = set()
        self._write_positions = set()  # (index, term)
        self._resumed_leaders = set()  # (member id, term)
        # If set, a member without a group clock may take a restored leader's entries.
        self.exempts_new_ids = False
        self._new_ids = set()  # They have had no group clock at some time since the last resume.
        self._has_successor = {}  # By term, after the leader's last event.

    @property
    def commit_index(self):
        return len(self.committed_terms) - 1

    def record_read(self, server, request):
        self._reads[server.local.incarnation].append((request, self.commit_index))

    def record_resume(self, server):
        running = self._group.running
        self._new_ids = {s.member_id for s in running if s.local.group_clock.offset is None}
        if server.node.leader is not None:
            self._resumed_leaders.add((server.member_id, server.local.term))

    def record_write(self, server, index):
        self._write_positions.add((index, server.local.term))

    def record_deferrable_entry(self, server, index):
        self._deferrable_positions.add((index, server.local.term))

    def check_server(self, server):
        log = server.log
        if not self.is_enabled:
            log.take_new_entries()
            return
        position = log.synced_index, log.get_term(log.synced_index)
        self._synced_positions[server.peer.name].add(position)
        self._check_log_matching(server)
        commit_index = self.commit_index
        self._check_commits(server)
        assert self._has_committed(log, server.local.acknowledged_index), "acknowledged, but absent"
        if server.node.leader is not None:
            self._check_leader(server)
            # A transfer can time out in the same event as its last commit.
            had_successor = self._has_successor.get(server.local.term)
            self._has_successor[server.local.term] = server.node.leader.successor_id is not None
            if self.commit_index > commit_index and not had_successor:
                self._check_committed_write(server)
        for holder in self._group.running if self.commit_index > commit_index else [server]:
            if holder.can_serve_leased_read:
                assert self._has_committed(holder.log, self.commit_index), "stale lease"
        reads = self._reads[server.local.incarnation]
        while reads and reads[0][0] <= server.local.lease.confirmed_request:
            _, read_index = reads.pop(0)
            assert self._has_committed(log, read_index), "stale confirmed read"
            assert server.local.lease.confirmed_index >= read_index, "stale confirmed read"

    def check_polls(self):
        running = self._group.running
        positions = {server.member_id: server.local.promised_position for server in running}
        for server in running:
            if rules.has_committed_entries(server.log, positions):
                assert self._has_committed(server.log, self.commit_index), "stale polled read"

    def has_acknowledged_entries(self, image):
        index = self._durable_index
        return index <= image.base.index or any(
            (entry.index, entry.term) == (index, self.committed_terms[index])
            for entry in image.entries
        )

    def _has_committed(self, log, index):
        return index <= log.base_index or (
            index <= log.last_index and log.get_term(index) == self.committed_terms[index]
        )

    def _check_log_matching(self, server):
        log = server.log
        if server.local.group_clock.offset is None:
            self._new_ids.add(server.member_id)
        for entry in log.take_new_entries():
            if self.exempts_new_ids and server.member_id in self._new_ids:
                continue  # `_check_commits` fails if it keeps them.
            if (server.member_id, entry.term) in self._resumed_leaders:
                continue  # It reuses positions, but no other id may get those entries.
            value = entry, log.get_term(entry.index - 1)
            assert self._entries.setdefault((entry.index, entry.term), value) == value, "mismatch"

    def _check_commits(self, server):
        log, incarnation = server.log, server.local.incarnation
        start = max(self._checked_indices[incarnation], log.base_index)
        for index in range(start, log.commit_index + 1):
            if index > self.commit_index:
                self.committed_terms.append(log.get_term(index))
            assert self.committed_terms[index] == log.get_term(index), "committed entry replaced"
            if index > log.base_index:
                entry = log.get_entry(index)
                assert self._committed_entries.setdefault(index, entry) == entry, "logs diverge"
        self._checked_indices[incarnation] = log.commit_index + 1

    def _check_leader(self, server):
        identity = server.id, server.local.incarnation
        assert self.leaders.setdefault(server.local.term, identity) == identity, "two leaders"
        index = server.node.leader.durable_index
        if index > self._durable_index and index >= server.node.leader.first_index:
            self._durable_index = index
            assert self._count_copies(index, server.local.term) >= COPY_COUNT, "too few copies"

    def _check_committed_write(self, server):
        """Only a transfer, or a later entry that cannot wait, may commit a write on 2 disks."""
        term, indices = server.local.term, range(self.commit_index, server.log.last_index + 1)
        must_wait = (self.commit_index, term) in self._write_positions and all(
            (index, term) in self._write_positions or (index, term) in self._deferrable_positions
            for index in indices
        )
        if must_wait and server.node.leader.successor_id is None:
            assert self._count_copies(self.commit_index, term) >= COPY_COUNT, "early commit"

    def _count_copies(self, index, leader_term):
        return sum(
            any(synced >= index and term == leader_term for synced, term in positions)
            for positions in self._synced_positions.values()
        )
