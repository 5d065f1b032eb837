"""The fault model of docs/promises.md. A random fault that would exceed it is skipped.

| Fault | Limit |
| Crash, pause, reboot, partition | None. |
| Lost, corrupt, old, moved or cloned directory | In each configuration since the oldest restored
    copy: 2 of 4 or more voters, 1 of 3, none of fewer. 3 voters also survive 2 lost disks, unless
    the voters changed without the third. A lost directory counts until its range is copied. |
| Old or cloned directory | Never of a peer whose operator vouches for its disk. |
| Clock stopped, drifting or wrong | 2 institutions, or any wall clocks alone. |

Service needs a majority of voters unaffected, or all running. Every run must end in service, so a
group with a destroyed peer keeps an unaffected majority. Without `requires_service`, it need not,
and an empty disk counts as repaired once it has a slot. A range may then stay unavailable.
"""

import collections
import math
from dataclasses import dataclass

from topicring.membership.leadership.reconfigurator import CONFIRMATION_TIMEOUT
from topicring.model.ring import COPY_COUNT

MAX_FAULTY_INSTITUTIONS = 2


@dataclass(eq=False)
class Damage:
    """A fault of one peer's directory. It affects each id that the peer had before `end_time`."""

    name: str
    end_time: float  # Infinite while the fault lasts.
    # Of the restored copy, until the peer has caught up. Otherwise infinite.
    copy_time: float = math.inf
    is_loss: bool = False


@dataclass(eq=False)
class _ConfigurationPeriod:
    index: int
    members: tuple
    end_time: float = math.inf


@dataclass(frozen=True, eq=False)
class ClockFault:
    institutions: frozenset
    is_wall_only: bool


class FaultModel:
    """Each `admit_` method records a fault and returns a true value, unless it exceeds a limit."""

    def __init__(self, scheduler, nodes):
        self.requires_service = True
        self._scheduler = scheduler
        self._nodes = nodes
        self._periods = collections.defaultdict(list)  # By group id: its applied configurations.
        self._admission_times = {}  # By member id.
        self._group_ids = {}  # By member id.
        self._damages = []
        self._reboot_times = {}  # By peer name: the last one.
        self._destroyed_names = set()
        self._clock_faults = []
        self._copied_names = set()  # Of the peers whose directories were ever restored or cloned.
        self._confirmed_names = set()

    def record_configuration(self, group_id, configuration):
        now, periods = self._scheduler.now, self._periods[group_id]
        # A joint configuration also needs the voters of the one before it.
        if not configuration.is_joint:
            for period in periods:
                period.end_time = min(period.end_time, now)
        periods.append(_ConfigurationPeriod(configuration.index, configuration.members))
        for member in configuration.members:
            self._admission_times.setdefault(member.id, now)
            self._group_ids[member.id] = group_id

    def admit_damage(self, nodes, *, copy_time=math.inf, is_loss=False, is_lasting=False):
        """Return a `Damage` for each of `nodes`, or none. End a lasting one with `end_damage`."""
        is_copy = copy_time < math.inf
        if is_copy and any(n.trusts_disk or n.name in self._confirmed_names for n in nodes):
            return []
        end_time = math.inf if is_lasting else self._scheduler.now
        self._forget_repaired_copies()
        damages = [Damage(node.name, end_time, copy_time, is_loss) for node in nodes]
        self._damages += damages
        if self.is_within_limits(nodes):
            self._copied_names.update(node.name for node in nodes if is_copy)
            return damages
        del self._damages[-len(damages) :]
        return []

    def admit_confirmation(self, names):
        """Return whether an operator can truthfully confirm these disks. It then stays true."""
        if self._copied_names.intersection(names):
            return False
        self._confirmed_names.update(names)
        return True

    def end_damage(self, damage):
        damage.end_time = self._scheduler.now

    def admit_destruction(self, *nodes):
        previous = self._destroyed_names
        self._destroyed_names = previous | {node.name for node in nodes}
        if self.admit_damage(nodes, is_lasting=True):
            return True
        self._destroyed_names = previous
        return False

    def admit_reboot(self, nodes):
        previous = self._reboot_times
        self._reboot_times = previous | {node.name: self._scheduler.now for node in nodes}
        if all(self._can_serve(group_id) for group_id in self._find_group_ids(nodes)):
            return True
        self._reboot_times = previous
        return False

    def admit_clock_fault(self, hosts, *, is_wall_only):
        """Return a `ClockFault` to pass to `end_clock_fault`, or None."""
        fault = ClockFault(frozenset(host.institution for host in hosts), is_wall_only)
        faults = [*self._clock_faults, fault]
        institutions = frozenset().union(*(fault.institutions for fault in faults))
        if len(institutions) > MAX_FAULTY_INSTITUTIONS and not all(f.is_wall_only for f in faults):
            return None
        self._clock_faults = faults
        return fault

    def end_clock_fault(self, fault):
        self._clock_faults.remove(fault)

    def is_within_limits(self, nodes):
        group_ids = self._find_group_ids(nodes)
        return all(self._is_data_safe(key) and self._can_serve(key) for key in group_ids)

    def get_admission_time(self, member):
        """Return the time from which a fault of its directory affects `member`."""
        if member.is_voter and self._lacks_copy(member):
            return -math.inf  # A recovery election can give a slot to an empty disk.
        return self._admission_times.get(member.id, self._scheduler.now)

    def _find_group_ids(self, nodes):
        names = {node.name for node in nodes}
        stored = [node.stored_identity for node in self._nodes.values()]
        stored_ids = {identity.group_id for identity in stored if identity}
        group_ids = []
        for group_id, periods in self._periods.items():
            if group_id not in stored_ids:  # The group has dissolved.
                for period in periods:
                    period.end_time = min(period.end_time, self._scheduler.now)
            if any(member.peer.name in names for period in periods for member in period.members):
                group_ids.append(group_id)
        return group_ids

    def _is_data_safe(self, group_id):
        periods = self._periods[group_id]
        names = {member.peer.name for period in periods for member in period.members}
        copy_times = (damage.copy_time for damage in self._damages if damage.name in names)
        oldest_copy_time = min(copy_times, default=math.inf)
        for period in periods:
            is_relevant = oldest_copy_time <= period.end_time < math.inf
            if is_relevant and not self._has_tolerable_damage(period.members, ()):
                return False
        periods = self._get_current_periods(group_id)
        return all(
            self._has_tolerable_damage(period.members, self._get_learners(period))
            or self._has_intact_third_voter(group_id, periods)
            for period in periods
        )

    def _has_tolerable_damage(self, members, learners):
        """One of `learners` counts too, while its promotion may already be on its way."""
        voters = [member for member in members if member.is_voter]
        damaged_count = sum(bool(self._find_damages(voter)) for voter in voters)
        damages = [damage for learner in learners for damage in self._find_damages(learner)]
        oldest_time = self._scheduler.now - CONFIRMATION_TIMEOUT
        learner_count = any(damage.end_time >= oldest_time for damage in damages)
        return damaged_count + learner_count <= min(2, max(0, len(voters) - 2))

    def _has_intact_third_voter(self, group_id, periods):
        """Return whether 2 of 3 voters only lost their disks, and the third knows the voters."""
        members = periods[0].members
        if len(periods) > 1 or len(members) != COPY_COUNT or self._get_learners(periods[0]):
            return False
        intact = [member for member in members if not self._find_damages(member)]
        is_lost = all(damage.is_loss for m in members for damage in self._find_damages(m))
        if not (is_lost and intact) or (node := self._nodes.get(intact[0].peer.name)) is None:
            return False
        replica = node.drive.image.replica
        if replica is None or replica.identity.group_id != group_id:
            return False
        return replica.snapshot.point.index + len(replica.entries) >= periods[0].index

    def _can_serve(self, group_id):
        if not self.requires_service:
            return True
        for period in self._get_current_periods(group_id):
            if self._destroyed_names.isdisjoint(member.peer.name for member in period.members):
                continue
            voters = [member for member in period.members if member.is_voter]
            learners = self._get_learners(period)
            affected_count = sum(map(self._is_affected, voters))
            affected_count += any(map(self._is_affected, learners))
            if affected_count > (len(voters) - 1) // 2:
                return False
        return True

    def _get_current_periods(self, group_id):
        """Return the configurations in force, with those that are appended but not applied."""
        periods = [period for period in self._periods[group_id] if period.end_time == math.inf]
        pending = {}
        for member in periods[-1].members if periods else ():
            node = self._nodes.get(member.peer.name)
            if node and node.stored_identity and node.stored_identity.group_id == group_id:
                for entry in node.drive.image.replica.entries:
                    if entry.members and entry.index > periods[-1].index:
                        pending[entry.index, entry.term] = entry.members
        return periods + [_ConfigurationPeriod(key[0], members) for key, members in pending.items()]

    def _get_learners(self, period):
        return [m for m in period.members if not m.is_voter and not m.is_absent]

    def _find_damages(self, member):
        name, admission_time = member.peer.name, self.get_admission_time(member)
        if not self.requires_service:
            admission_time = self._admission_times.get(member.id, self._scheduler.now)
        return [d for d in self._damages if d.name == name and admission_time <= d.end_time]

    def _lacks_copy(self, member):
        node = self._nodes.get(member.peer.name)
        replica = node and node.drive.image.replica
        if not (replica and replica.snapshot.point.index):
            return True
        group_id = replica.identity.group_id
        return self._group_ids.get(member.id, group_id) != group_id

    def _is_affected(self, member):
        admission_time = self._admission_times.get(member.id, self._scheduler.now)
        is_rebooted = admission_time <= self._reboot_times.get(member.peer.name, -math.inf)
        # An elector can lose power between its vote and its admission.
        if node := self._nodes.get(member.peer.name):
            is_rebooted |= not node.host.is_powered or node.host.boot_id != member.peer.boot_id
        return is_rebooted or bool(self._find_damages(member))

    def _forget_repaired_copies(self):
        for damage in self._damages:
            node = self._nodes.get(damage.name)
            if damage.end_time < self._scheduler.now and node is not None and node.is_ready:
                damage.copy_time = math.inf
