"""Checks on the peers' internal state that hold at every instant, whatever the faults."""

from dataclasses import dataclass

from tests.support.simulation.history import ViolationError, format_key
from topicring.curve.interval import KEY_SPACE
from topicring.model.ring import COPY_COUNT
from topicring.raft.core import rules


@dataclass
class GroupView:
    """The most advanced state that any replica of one group has applied."""

    applied_index: int
    configuration: object
    members: tuple  # Without the absent ones.
    state: object  # The `RangeState` of that replica, which may since have died.
    ownership: tuple  # (interval, writable_interval, generation)
    handoff_phases: tuple  # (outgoing, incoming)
    log: object  # The `ReplicatedLog` of that replica.


class OwnershipMonitor:
    """Checks that no key has two writable owners.

    A lagging replica may believe that it owns keys which have moved, but it cannot commit a write
    to them. The invariant is therefore stated on each group's most advanced applied state. That is
    exact only if `observe_replica` sees every advance, so it runs after every callback of a peer.
    """

    def __init__(self):
        self.groups = {}
        self._fenced_ids = set()
        self.is_suspended = False  # While two sides of a partition own the same keys.
        self.is_fault_model_exceeded = False  # Then a group of any size may need `recover`.
        self._recovering_intervals = []  # Of fenced groups, until all keys have owners again.
        self.handoff_listeners = []  # Called with the group id at each step of a handoff.
        self.configuration_listeners = []  # Called with the group id and each new configuration.
        self.rollback_listeners = []  # Called with the `GroupView` whose entries were dropped.

    def retire_group(self, group_id):
        """Let `recover` drop the group's unacknowledged entries. That needs 2 lost disks of 3."""
        view = self.groups.get(group_id)
        if view is None or (
            _has_over_three_voters(view.configuration) and not self.is_fault_model_exceeded
        ):
            raise ViolationError(f"group {group_id:x} must elect a leader without `recover`")
        for listener in self.rollback_listeners:
            listener(view)

    def observe_replica(self, replica):
        log, state = replica.log, replica.state
        group_id = log.identity.group_id
        if self.is_suspended or group_id in self._fenced_ids:
            return
        previous = self.groups.get(group_id)
        if previous is not None and (fork_index := _find_fork_index(previous, log)) is not None:
            if not _replaces_fork(log, previous, fork_index):
                return
            for listener in self.rollback_listeners:
                listener(previous)
            previous = None
        if previous is not None and log.applied_index < previous.applied_index:
            return
        ownership = (state.interval, state.writable_interval, state.generation)
        if previous is not None and log.applied_index == previous.applied_index:
            if ownership != previous.ownership:
                raise ViolationError(
                    f"replicas of group {group_id:x} diverge at index {log.applied_index}: "
                    f"{ownership} and {previous.ownership}"
                )
            return
        phases = tuple(handoff and handoff.phase for handoff in (state.outgoing, state.incoming))
        members = tuple(member for member in log.configuration.members if not member.is_absent)
        self.groups[group_id] = GroupView(
            log.applied_index, log.configuration, members, state, ownership, phases, log
        )
        if previous is None or log.configuration.index != previous.configuration.index:
            _check_one_voter_per_credential(group_id, log.configuration)
            for listener in self.configuration_listeners:
                listener(group_id, log.configuration)
        if previous is None or ownership != previous.ownership:
            self._check_single_writer(group_id, state.writable_interval)
        if phases != (previous.handoff_phases if previous else (None, None)):
            for listener in self.handoff_listeners:
                listener(group_id)

    def fence_group(self, group_id):
        """A recovery replaces the group. The history shows it if the group still serves."""
        self._fenced_ids.add(group_id)
        if (view := self.groups.pop(group_id, None)) and view.state.interval:
            self._recovering_intervals.append(view.state.interval)

    def resume(self, replicas):
        """End `is_suspended`, and start again from the open `replicas`."""
        self.is_suspended, self.groups = False, {}
        for replica in replicas:
            self.observe_replica(replica)

    def get_owning_states(self):
        return [view.state for view in self.groups.values() if view.state.interval is not None]

    def check_coverage(self):
        """Check that every key has a readable owner. Two is legal while its data is frozen."""
        gaps = [KEY_SPACE]
        for state in self.get_owning_states():
            gaps = [part for gap in gaps for part in gap.subtract(state.interval)]
        if not gaps:
            self._recovering_intervals.clear()
        for interval in self._recovering_intervals:
            gaps = [part for gap in gaps for part in gap.subtract(interval)]
        if gaps:
            raise ViolationError(f"no group owns {gaps}")

    def _check_single_writer(self, group_id, writable):
        if writable is None:
            return
        for other_id, other in self.groups.items():
            _, other_writable, _ = other.ownership
            if other_id != group_id and other_writable and other_writable.overlaps(writable):
                raise ViolationError(
                    f"two writable owners: group {group_id:x} has {writable}, "
                    f"group {other_id:x} has {other_writable}"
                )


def _check_one_voter_per_credential(group_id, configuration):
    for voter_ids in configuration.get_voter_sets():
        peers = {
            member.peer.name: member.peer for member in map(configuration.get_member, voter_ids)
        }
        if len({peer.credential_name for peer in peers.values()}) < len(peers):
            raise ViolationError(f"group {group_id:x} has two voters of a credential: {[*peers]}")


def _has_over_three_voters(configuration):
    return all(len(voter_ids) > COPY_COUNT for voter_ids in configuration.get_voter_sets())


def _find_fork_index(view, log):
    if log.configuration.settings.recoveries == view.configuration.settings.recoveries:
        return None
    index = rules.find_fork_index(log.build_lineage(), view.log.build_lineage())
    return index if index is not None and index <= view.applied_index else None


def _replaces_fork(log, view, fork_index):
    """Return whether `log` continues the group, without the entries of `view` from `fork_index`.

    2 of 3 voters can apply entries that are not acknowledged yet, and then both lose their disks.
    """
    if log.applied_index < fork_index:
        return False
    if rules.is_fork_newer(view.log.build_lineage(), log.build_lineage(), fork_index):
        return False
    if _has_over_three_voters(view.configuration):
        raise ViolationError(
            f"a recovery at index {fork_index} dropped entries that over {COPY_COUNT} voters had "
            f"committed, up to index {view.applied_index}"
        )
    return True


def check_rollback(configuration, nodes, get_admission_time):
    """Entries that were applied in `configuration` may vanish only with 2 disks of its voters."""

    def has_lost_data(member):
        """A loss before the admission of its id has been repaired."""
        if (node := nodes.get(member.peer.name)) is None:
            return True
        loss_time = node.drive.loss_time
        return loss_time is not None and loss_time >= get_admission_time(member)

    damaged_names = sorted({m.peer.name for m in configuration.get_slots() if has_lost_data(m)})
    if len(damaged_names) < 2:
        raise ViolationError(
            f"a recovery dropped applied entries, although only {damaged_names} lost data"
        )


def check_stored_rows(history, state):
    """Check that a group's most advanced `state` holds exactly its interval's descriptors."""
    rows = state.table.scan(state.interval, len(history.keys) + 1)
    history.check_listing(state.interval, rows, history.take_tick())


def check_durability(drives, request_id, write, start_time):
    """Check that `write`, first sent at `start_time` and just acknowledged, is on enough drives."""
    copy_count = 0
    for drive in drives:
        copy_count += _has_synced(drive, request_id, write, start_time)
        if copy_count == COPY_COUNT:
            return
    raise ViolationError(
        f"key {format_key(write.key)}: request {request_id.hex()} was acknowledged "
        f"with {copy_count} durable copies, expected {COPY_COUNT}"
    )


def _has_synced(drive, request_id, write, start_time):
    # The current image would not do: while the acknowledgement was in transit, a copy may have
    # been compacted, handed over or destroyed.
    for sync_time, chunk in reversed(drive.sync_records):
        if sync_time < start_time:
            break
        if request_id in chunk and write.key in chunk:
            return True
    return False
