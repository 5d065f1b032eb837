"""Keeps destructive faults within what a group is promised to survive without an operator.

A member is *lost* if its disk is gone or untrustworthy, and *recovering* after its host rebooted.
A group survives while a minority of its voters is lost or recovering, and also while none is lost,
because all voters together can hold an election. Learners count too: any may be promoted next.
"""

import collections

from topicring.model.ring import VOTER_COUNT


class FaultModel:
    def __init__(self, nodes, groups):
        self._nodes = nodes
        self._groups = groups
        # Node names. Each stays until the node is next seen ready.
        self._untrusted = set()
        self._recovering = set()

    def record_disk_damage(self, node):
        self._untrusted.add(node.name)

    def record_power_loss(self, node):
        self._recovering.add(node.name)

    def can_lose_disks(self, nodes):
        return self._can_survive(nodes, is_disk_lost=True)

    def can_lose_power(self, nodes):
        return self._can_survive(nodes, is_disk_lost=False)

    def _can_survive(self, nodes, *, is_disk_lost):
        targets = collections.defaultdict(set)
        for node in nodes:
            if identity := node.stored_identity:
                targets[identity.group_id].add(identity.member_id)
        return all(
            self._can_group_survive(group_id, member_ids, is_disk_lost)
            for group_id, member_ids in targets.items()
        )

    def _can_group_survive(self, group_id, target_ids, is_disk_lost):
        members = self._groups[group_id].members if group_id in self._groups else ()
        if not target_ids <= {member.id for member in members}:
            return False  # A target is between groups, and may be a founder of the next one.
        self._clear_ready_nodes(members)
        lost = {member.id for member in members if self._is_lost(group_id, member)}
        if not lost and not is_disk_lost:
            return True
        recovering = {member.id for member in members if member.peer.name in self._recovering}
        return len(lost | recovering | target_ids) <= (self._count_voters(group_id) - 1) // 2

    def _count_voters(self, group_id):
        """Return the lowest voter count in force: a configuration counts from its append."""
        view = self._groups[group_id]
        configurations = [view.members]
        for member in view.members:
            node = self._nodes.get(member.peer.name)
            if node and node.stored_identity and node.stored_identity.group_id == group_id:
                configurations += [
                    entry.members
                    for entry in node.drive.image.replica.entries
                    if entry.members and entry.index > view.applied_index
                ]
        return min(VOTER_COUNT, *(sum(m.is_voter for m in members) for members in configurations))

    def _clear_ready_nodes(self, members):
        for member in members:
            node = self._nodes.get(member.peer.name)
            if node is not None and node.is_ready:
                self._untrusted.discard(node.name)
                self._recovering.discard(node.name)

    def _is_lost(self, group_id, member):
        node = self._nodes.get(member.peer.name)
        if node is None or node.is_leaving or node.drive.is_failing or node.name in self._untrusted:
            return True
        identity = node.stored_identity
        return identity is None or (identity.group_id, identity.member_id) != (group_id, member.id)
