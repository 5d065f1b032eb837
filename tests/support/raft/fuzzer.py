"""Seeded random faults for the consensus core.

For a long run: `python -m tests.support.raft.fuzzer FIRST_SEED LAST_SEED`.
"""

import contextlib
import itertools
import math
import sys
from collections import Counter

from msgspec.structs import replace

from tests.support.raft.group import Group, create_member
from topicring.model.clocks import MAX_CLOCK_OFFSET, LeaseMode
from topicring.model.errors import UnavailableError
from topicring.model.ring import COPY_COUNT, MAX_CLOCK_DRIFT
from topicring.protocol.raft_state import Tombstone
from topicring.raft.core import rules
from topicring.raft.core.errors import NotLeaderError
from topicring.raft.core.group_clock import MAX_TIME_GAP
from topicring.raft.core.modes import set_best_mode
from topicring.raft.core.timing import Timing

_ACTION_COUNT = 150
_MAX_MEMBER_COUNT = 8


class _GrantRequiredError(Exception):
    """The faults have left a group of 3 without a majority of intact copies."""


class Fuzzer:
    def __init__(self, seed):
        self._min_voter_count = (3, 5, 2, 5, 3, 5, 4, 5)[seed % 8]
        self.group = self._create_group(seed)
        self._rng = self.group.rng
        self._member_ids = itertools.count(100)
        # The fault model: 2 of 4 or more voters, 1 of 3, and none of fewer.
        faulty_count = min(2, self._min_voter_count - 2)
        self._faulty_servers = self._rng.sample(list(self.group.servers.values()), faulty_count)
        self._clones = {}  # By the id of the original.

    def _create_group(self, seed):
        return Group(max(self._min_voter_count, 3), seed % 3, seed, max_drift=MAX_CLOCK_DRIFT)

    def run(self):
        group = self.group.start()
        try:
            self._run_faults()
        except _GrantRequiredError:
            return Counter(required_grants=1)
        group.counters.update(terms=len(group.checker.leaders), commits=group.checker.commit_index)
        recoveries = group.leader.log.configuration.settings.recoveries
        group.counters["recoveries"] = len(recoveries)
        group.counters["majority_elections"] = sum(
            0 < len(recovery.electors) < self._min_voter_count for recovery in recoveries
        )
        return group.counters

    def _run_faults(self):
        group, rng = self.group, self._rng
        # Each seed uses a few actions heavily, which reaches deeper states than an even mix.
        actions = [getattr(self, name) for name in dir(self) if name.startswith("_do_")]
        weights = [rng.random() ** 3 for _ in actions]
        actions += [self._do_propose, self._do_heal, self._do_restart, self._do_repair]
        weights += [1.0, 0.3, 0.5, 1.5]
        mean_interval = rng.choice((0.02, 0.2, 0.6))
        self._do_change_network()
        for action in rng.choices(actions, weights, k=_ACTION_COUNT):
            with contextlib.suppress(UnavailableError):
                action()
            self._start_admitted_members()
            group.run_for(rng.expovariate(1 / mean_interval))
        self._check_liveness()

    def _check_liveness(self):
        group = self.group
        group.heal_partitions()
        group.delay = 0.001
        group.intercept_messages(lambda *_: False)
        for original_id, clone in self._clones.items():
            group.servers.pop(self._rng.choice((original_id, clone.id))).crash()
        for server in group.servers.values():
            server.sync_delay = 0.001
            if server.node is None:
                server.start()
        for _ in range(5):
            if group.leader is None and self._has_small_set():
                self._confirm_intact_disks()  # A larger group must elect a leader by itself.
            group.run_for(5.0)
            self._start_admitted_members()
        if group.leader is None and self._lacks_intact_majority():
            raise _GrantRequiredError
        group.run_until_repaired()
        self._promote_learners()
        group.run_until_repaired()
        group.commit_write()
        servers = [
            group.find_server(member.id) for member in group.leader.log.configuration.members
        ]
        index = group.leader.log.commit_index
        group.run_until(lambda: all(s.is_current and s.log.commit_index >= index for s in servers))
        if set_best_mode(group.leader.log.configuration).settings.lease_mode != LeaseMode.QUORUM:
            group.run_until(lambda: all(server.has_lease for server in servers))

    def _list_intact_servers(self):
        """Return the running servers whose operators could truthfully confirm their disks."""
        faulty_names = {server.peer.name for server in self._faulty_servers}
        return [server for server in self.group.running if server.peer.name not in faulty_names]

    def _get_newest_configuration(self):
        return max(self.group.running, key=lambda s: s.log.last_position).log.configuration

    def _has_small_set(self):
        return bool(rules.list_small_sets(self._get_newest_configuration()))

    def _lacks_intact_majority(self):
        """Unlike a real leader, the fuzzer gives slots to learners that have no copy yet."""
        configuration = self._get_newest_configuration()
        names = {
            server.peer.name
            for server in self._list_intact_servers()
            if any(server.local.promised_position)
        }
        return any(
            2 * sum(configuration.get_member(slot_id).peer.name in names for slot_id in slot_ids)
            <= len(slot_ids)
            for slot_ids in rules.list_small_sets(configuration)
        )

    def _confirm_intact_disks(self):
        for server in self._list_intact_servers():
            server.confirm_disk()

    def _promote_learners(self):
        """Only voters hold the copies that a write needs."""
        leader = self.group.leader
        if len(leader.local.get_voter_ids()) < COPY_COUNT:
            members = leader.log.configuration.members
            learner = next(member for member in members if not member.is_voter)
            leader.change_members(
                replace(member, is_voter=True) if member is learner else member
                for member in members
            )

    def _sample_servers(self, condition):
        """Return a list of at most one server."""
        servers = [server for server in self.group.servers.values() if condition(server)]
        return self._rng.sample(servers, min(len(servers), 1))

    def _sample_running(self):
        if self._rng.random() < 0.3:
            return self._sample_leaders()
        return self._sample_servers(lambda s: s.node and s.paused_until <= self.group.now)

    def _sample_leaders(self):
        now = self.group.now
        return self._sample_servers(lambda s: s.node and s.node.leader and s.paused_until <= now)

    def _start_admitted_members(self):
        for server in self.group.running:
            configuration = server.log.get_active_configurations()[0]
            for member in configuration.members:
                if member.id not in self.group.peer_names:
                    self.group.add_learner(member.id, configuration)

    def _do_propose(self):
        for server in self._sample_leaders():
            command = self._rng.randbytes(8) * self._rng.choice((1, 1, 1, 10_000))
            server.propose(command, is_routine=True)

    def _do_read(self):
        for server in self._sample_running():
            server.request_read()

    def _do_transfer(self):
        for server in self._sample_leaders():
            server.transfer_leadership(self._rng.choice(server.log.configuration.members).id)

    def _do_change_members(self):
        for server in self._sample_leaders():
            members = list(server.log.configuration.members)
            voters = [member for member in members if member.is_voter]
            if all(voter.id != server.member_id for voter in voters) or len(members) < 2:
                continue
            names = {voter.peer.name for voter in voters}
            candidates = [member for member in members if member.peer.name not in names]
            changed = self._rng.choice(
                [member for member in members if member.id != server.member_id]
            )
            if not changed.is_voter or len(voters) > self._min_voter_count:
                members.remove(changed)
                if self._rng.random() < 0.6 and (changed.is_voter or changed in candidates):
                    members.append(replace(changed, is_voter=not changed.is_voter))
            elif candidates:
                promoted = self._rng.choice(candidates)
                members = [member for member in members if member not in (changed, promoted)]
                members.append(replace(promoted, is_voter=True))
            peer_count = len({member.peer.name for member in members})
            if peer_count < self._rng.randint(3, _MAX_MEMBER_COUNT):
                members.append(create_member(next(self._member_ids), False))
            if server.prepare_change(members) is None:
                server.change_members(members)
                self.group.counters["member_changes"] += 1
            else:
                self.group.counters["lease_revocations"] += 1
                arguments = server, members, server.log.configuration.index
                self.group.schedule_at(self.group.now + 0.3, self._finish_change, *arguments)

    def _finish_change(self, server, members, index):
        if server.is_leader and server.paused_until <= self.group.now:
            # Any other event may have come between the two steps.
            with contextlib.suppress(UnavailableError, ValueError):
                is_known = all(
                    server.log.configuration.get_member(member.id)
                    or member.id not in self.group.peer_names
                    for member in members
                )
                voter_count = sum(member.is_voter for member in members)
                if (
                    is_known
                    and voter_count >= self._min_voter_count
                    and server.log.configuration.index == index
                    and server.prepare_change(members) is None
                ):
                    server.change_members(members)
                    self.group.counters["member_changes"] += 1

    def _do_trim(self):
        for server in self._sample_running():
            server.log.trim(server.log.commit_index)

    def _do_crash(self):
        for server in self._sample_running():
            self._rng.choice((server.crash, server.close))()
            if self._rng.random() < 0.5:
                server.start()

    def _do_restart(self):
        for server in self._sample_servers(lambda server: server.has_copy and not server.node):
            server.start(has_watermark=self._rng.random() < 0.9)

    def _do_cut_power(self):
        if self._rng.random() < 0.2:
            for server in self.group.running:
                server.start(has_watermark=False)

    def _do_repair(self):
        self.group.repair_members()

    def _sample_faulty(self):
        """Return at most one faulty server, with an image of its peer's disk."""
        for original in self._rng.sample(self._faulty_servers, min(len(self._faulty_servers), 1)):
            pair = original, self._clones.get(original.id, original)
            images = self._rng.choice(pair).images
            age = self._rng.choice((1, 2, 5, len(images)))
            yield self._rng.choice(pair), self._rng.choice(images[-age:])

    def _do_roll_back(self):
        """The image may be from before any number of configurations."""
        for server, image in self._sample_faulty():
            server.restart_with_image(image)
            self.group.counters["rollbacks"] += 1

    def _do_lose_disk(self):
        for server, _ in self._sample_faulty():
            if self._rng.random() < 0.3:
                server.lose_copy()
                self.group.counters["lost_disks"] += 1

    def _do_clone(self):
        """With a crash of the original, and perhaps its later restart, this is a move."""
        for server, image in self._sample_faulty():
            if server in self._faulty_servers and server.id not in self._clones:
                self._clones[server.id] = self.group.add_clone(server, image)
                self.group.counters["clones"] += 1
                if self._rng.random() < 0.5:
                    server.crash()

    def _do_give_up_copies(self):
        for leader in self._sample_leaders():
            configuration = leader.log.configuration
            if leader.node.leader.durable_index < configuration.index:
                continue
            names = {member.peer.name for member in configuration.members}
            for server in self.group.running:
                # A deposed leader does not know the peers that were added since.
                if server.peer.name not in names and leader is self.group.leader:
                    server.lose_copy(Tombstone((leader.local.term, configuration.index)))
                    self.group.counters["tombstones"] += 1

    def _do_pause(self):
        for server in self._sample_running():
            server.paused_until = self.group.now + self._rng.uniform(0, 6)

    def _do_change_disk(self):
        for server in self._sample_running():
            server.sync_delay = self._rng.choice((0.001, 0.001, 0.02, 0.3, 2.0))

    def _do_partition(self):
        self.group.heal_partitions()
        servers = self._sample_running() + self._sample_running()
        self.group.isolate_members(*(server.id for server in servers))

    def _do_block_links(self):
        for _ in range(self._rng.randint(1, 4)):
            self.group.blocked_links.add(tuple(self._rng.sample(list(self.group.servers), 2)))

    def _do_heal(self):
        self.group.heal_partitions()

    def _do_change_network(self):
        self._set_network(delays=(0.001, 0.02, 0.08), fault_rates=(0, 0, 0.03, 0.25))

    def _set_network(self, delays, fault_rates):
        rng = self._rng
        delay = self.group.delay = rng.choice(delays)
        loss_rate, duplication_rate, late_rate = rng.choices(fault_rates, k=3)

        def get_delays(*_):
            copy_count = (rng.random() >= loss_rate) + (rng.random() < duplication_rate)
            return [
                rng.uniform(0, 8 if rng.random() < late_rate else 2 * delay)
                for _ in range(copy_count)
            ]

        self.group.get_delays = get_delays


class RotatingFuzzer(Fuzzer):
    """Once the group is repaired, the disks of other members fail, including later ones."""

    def _run_faults(self):
        group = self.group
        for _ in range(3):
            super()._run_faults()
            self._sync_all_members()
            for server in group.running:  # A confirmation does not cover the next round's clones.
                server.local.disk_confirmed_at = -math.inf
            # The fault model counts the faults since the oldest copy that is restored.
            member_ids = {member.id for member in group.leader.log.configuration.members}
            for server in list(group.servers.values()):
                del server.images[:-1]
                if server.member_id not in member_ids:
                    group.servers.pop(server.id).crash()
            servers, faulty_count = list(group.servers.values()), len(self._faulty_servers)
            self._faulty_servers, self._clones = self._rng.sample(servers, faulty_count), {}

    def _sync_all_members(self):
        leader = self.group.leader
        leader.node.leader.append_probe(leader.now)
        leader.advance()
        self.group.run_for(1.0)


class StreamFuzzer(Fuzzer):
    """Steady writes on a fast network, where syncs are selected and notifications deferred."""

    def _do_propose(self):
        rng = self._rng
        for _ in range(rng.randint(1, 14)):
            for server in self._sample_leaders():
                is_routine, entry_count = rng.random() < 0.97, rng.choice((1, 1, 1, 3))
                server.propose(rng.randbytes(8), is_routine, entry_count)
            self.group.run_for(rng.expovariate(rng.choice((8, 8, 300))))
            self._do_poll()

    def _do_poll(self):
        self.group.checker.check_polls()

    def _do_change_network(self):
        self._set_network(delays=(0.0005, 0.002, 0.008), fault_rates=(0, 0, 0, 0.005, 0.02))


class ClockFuzzer(Fuzzer):
    """Clocks fail at 2 institutions with any number of members, or wall clocks fail everywhere."""

    def _create_group(self, seed):
        self._min_voter_count = 5
        self._has_only_wall_faults = seed % 4 == 0
        institution_count = (6, 8, 1000)[seed % 3]
        group = Group(
            learner_count=seed % 5,
            seed=seed,
            max_drift=MAX_CLOCK_DRIFT,
            get_institution=lambda member_id: str(member_id % institution_count),
        )
        self._faulty_institutions = {"1", group.get_institution(group.rng.randint(2, 6))}
        return group

    def _check_liveness(self):
        for server in self.group.servers.values():
            self._synchronize_wall_clock(server)
        super()._check_liveness()

    def _get_faulty_servers(self):
        group = self.group
        return [
            server
            for server in group.servers.values()
            if self._has_only_wall_faults or server.peer.institution in self._faulty_institutions
        ]

    def _synchronize_wall_clock(self, server):
        server.stopped_wall_time = None
        server.wall_clock_error = self._rng.choice((-1, 0, 1)) * 0.99 * MAX_CLOCK_OFFSET

    def _do_synchronize_wall_clocks(self):
        for server in self.group.servers.values():
            if self._rng.random() < 0.5:
                self._synchronize_wall_clock(server)

    def _do_revoke_leases(self):
        """Begin the removal of a voter, and abandon it once the quorum mode is appended."""
        for server in self._sample_leaders():
            members = server.log.configuration.members
            voter_ids = [member.id for member in members if member.is_voter]
            if server.member_id in voter_ids:
                removed_id = next(
                    voter_id for voter_id in voter_ids if voter_id != server.member_id
                )
                if server.prepare_change(member for member in members if member.id != removed_id):
                    self.group.counters["lease_revocations"] += 1

    def _do_break_wall_clocks(self):
        error, is_stopped = self._rng.choice((-90, -3, 3, 86_400)), self._rng.random() < 0.3
        for server in self._get_faulty_servers():
            server.stopped_wall_time = server.wall_time if is_stopped else None
            server.wall_clock_error = error
        self.group.counters["wall_clock_faults"] += 1

    def _do_stop_clocks(self):
        if not self._has_only_wall_faults:
            duration = self._rng.uniform(0.5, 9)
            for server in self._get_faulty_servers():
                if self._rng.random() < 0.7:
                    server.stop_clock(duration)
            self.group.counters["clock_stops"] += 1

    def _do_advance_clocks(self):
        if not self._has_only_wall_faults:
            for server in self._get_faulty_servers():
                if self._rng.random() < 0.5:
                    server.step_clock(self._rng.uniform(0, 5))


class BarrierFuzzer(Fuzzer):
    """Deferrable entries between the writes."""

    def _do_propose(self):
        for _ in range(self._rng.randint(1, 3)):
            for server in self._sample_leaders():
                if self._rng.random() < 0.5:
                    server.propose(self._rng.randbytes(8), is_routine=True)
                else:
                    server.propose(b"", is_deferrable=True)


class ConfirmationFuzzer(Fuzzer):
    """Majorities reboot or stall while the other members are down, cut off or still hold leases.

    The recovery delay is short, so that no rule can rely on it.
    """

    def _create_group(self, seed):
        self._has_old_disks = seed // 8 % 2  # Otherwise the faulty servers only lose their disks.
        self._min_voter_count = max(self._min_voter_count, 3)
        return Group(
            self._min_voter_count,
            seed % 3,
            seed,
            max_drift=MAX_CLOCK_DRIFT,
            timing=Timing(recovery_delay=0.5),
        )

    def _list_intact_servers(self):
        return super()._list_intact_servers() if self._has_old_disks else self.group.running

    def _do_roll_back(self):
        if self._has_old_disks:
            super()._do_roll_back()

    def _do_clone(self):
        if self._has_old_disks:
            super()._do_clone()

    def _do_trust_disks(self):
        for server in self._list_intact_servers():
            server.trusts_disk = self._rng.random() < 0.8

    def _do_stall(self):
        for server in self._sample_running():
            if self._rng.random() < 0.5:
                server.start()
            server.expire_id()

    def _do_repair(self):
        """The base class always takes this action, so every seed has outages too."""
        super()._do_repair()
        if self._rng.random() < 0.15:
            self._begin_outage()

    def _begin_outage(self):
        group, rng = self.group, self._rng
        absent = rng.sample(group.running, min(rng.randint(0, 2), len(group.running)))
        group.heal_partitions()
        group.isolate_members(*(server.id for server in absent))
        for server in group.running:
            if server not in absent and rng.random() < 0.8:
                server.start(has_watermark=False)
        if rng.random() < 0.7:
            self._confirm_intact_disks()
        group.run_for(rng.uniform(0, 8), lambda: group.leader and group.leader not in absent)


class SnapshotFuzzer(Fuzzer):
    """One of 5 voters resumes from memory snapshots that are over 15 s old."""

    def __init__(self, seed):
        super().__init__(self._convert_seed(seed))
        self.group.rng.seed(seed)
        self._restored_server = self._faulty_servers.pop()
        self._snapshots, self.group.has_memory_snapshots = [], True

    def _convert_seed(self, seed):
        return seed | 1  # An odd seed has 5 voters.

    def _do_take_snapshot(self):
        server = self._restored_server
        if server.is_current and server.is_idle and server.paused_until <= self.group.now:
            self._snapshots.append((self.group.now, server.take_memory_snapshot()))

    def _do_resume_snapshot(self):
        if self._snapshots:
            snapshot_time, resume_process = self._rng.choice(self._snapshots)
            self.group.run_for(max(0, snapshot_time + 2 * MAX_TIME_GAP - self.group.now))
            self._snapshots.clear()
            resume_process()
            self.group.counters["memory_snapshots"] += 1
            if self._restored_server.is_leader and self._rng.random() < 0.5:
                self._write_while_isolated(self._restored_server)

    def _write_while_isolated(self, server):
        """The restored leader reuses a position, and restarts before any witness contradicts it."""
        self.group.isolate_members(server.id)
        with contextlib.suppress(UnavailableError, NotLeaderError):
            server.propose(b"after the resume")
        self.group.run_for(self._rng.uniform(0, 5))
        server.start(has_watermark=self._rng.random() < 0.5)


class SmallSnapshotFuzzer(SnapshotFuzzer):
    """The same for 3 voters. Each has its own host, or a snapshot would restore them all."""

    def _convert_seed(self, seed):
        return 4 * seed

    def _create_group(self, seed):
        return Group(3, seed % 3, seed, max_drift=MAX_CLOCK_DRIFT, is_multi_host=True)


class QuorumSnapshotFuzzer(Fuzzer):
    """One of 3, 4 or 5 voters forgets a write or a vote, and then meets only a bare quorum."""

    def __init__(self, seed):
        super().__init__(seed)
        self._restored_server = self._faulty_servers.pop()
        self.group.has_memory_snapshots = self.group.checker.exempts_new_ids = True

    def _create_group(self, seed):
        self._min_voter_count = 3 + seed % 3
        options = {"max_drift": MAX_CLOCK_DRIFT, "is_multi_host": True}
        return Group(self._min_voter_count, seed // 3 % 3, seed, **options)

    def _confirm_intact_disks(self):
        """A restored voter's disk is intact only once it has caught up again."""
        restored = self._restored_server
        for server in self._list_intact_servers():
            if server is not restored or server.log.last_index >= self.group.checker.commit_index:
                server.confirm_disk()

    def _do_repair(self):
        """The base class always takes this action, so every seed has snapshots."""
        super()._do_repair()
        server, group = self._restored_server, self.group
        is_ready = server.is_current and server.paused_until <= group.now
        if is_ready and group.leader and self._rng.random() < 0.15:
            group.heal_partitions()
            if group.leader.paused_until <= group.now and self._rng.random() < 0.6:
                group.leader.transfer_leadership(server.member_id)
            group.run_for(2)
            if server.is_current and server.is_idle and group.leader:
                self._forget_promises(server)

    def _forget_promises(self, server):
        group, rng = self.group, self._rng
        resume_process = server.take_memory_snapshot()
        others = [other for other in group.running if other is not server]
        met_count = min(len(server.local.get_voter_ids()) // 2, len(others))
        others.sort(key=lambda other: (not other.is_leader, rng.random()))
        met_servers = others[:met_count]
        if not server.is_leader or rng.random() < 0.5:
            group.isolate_members(*(other.id for other in met_servers))
        self._run_with_requests(2 * MAX_TIME_GAP)
        for other in met_servers:
            if rng.random() < 0.7:
                other.start()
        group.heal_partitions()
        group.isolate_members(server.id, *(other.id for other in met_servers))
        resume_process()
        group.counters["memory_snapshots"] += 1
        self._run_with_requests(rng.uniform(0, MAX_TIME_GAP))

    def _run_with_requests(self, duration):
        for _ in range(6):
            with contextlib.suppress(UnavailableError):
                self._do_propose()
            self._do_read()
            self.group.run_for(duration / 6)


class DiscardFuzzer(Fuzzer):
    """No member has room for a snapshot beside a copy that it may discard, and copies take long."""

    def __init__(self, seed):
        super().__init__(seed)
        self._are_downloads_stalled = False
        self.group.can_download = lambda server: not self._are_downloads_stalled

    def _start_admitted_members(self):
        """The base class calls it after every action."""
        super()._start_admitted_members()
        for server in self.group.running:
            is_active = server.is_idle and server.paused_until <= self.group.now
            if is_active and server.node.follower.can_discard_copy():
                server.discard_copy()
            elif is_active and self._rng.random() < 0.3:
                server.log.trim(server.log.commit_index)
        self._are_downloads_stalled ^= self._rng.random() < 0.05
        if self.group.checker.is_enabled:
            self._check_durability()

    def _check_durability(self):
        """The intact disks hold every acknowledged entry, beside those that the model may lose."""
        checker, faulty_names = self.group.checker, {s.peer.name for s in self._faulty_servers}
        names = {
            server.peer.name
            for server in self.group.servers.values()
            if server.has_copy and checker.has_acknowledged_entries(server.images[-1])
        }
        assert len(names | faulty_names) >= COPY_COUNT, "too few copies remain"

    def _check_liveness(self):
        self.group.can_download = lambda server: True
        super()._check_liveness()


class FullDiskFuzzer(DiscardFuzzer):
    """Members also lack the room for missed entries, and may then discard their copies."""

    def _start_admitted_members(self):
        super()._start_admitted_members()
        for server in self.group.running:
            if self._rng.random() < 0.2:
                server.local.free_log_bytes = self._rng.choice([0, 0, 10, 1 << 30])
            self.group.counters["refused_entries"] += server.node.follower._refused_bytes > 0

    def _check_liveness(self):
        self._start_admitted_members = super()._start_admitted_members
        for server in self.group.running:
            server.local.free_log_bytes = 1 << 30
        super()._check_liveness()


class StandbyFuzzer(StreamFuzzer):
    """Members enter and leave standby, and get reads, in each of the three lease modes."""

    def _create_group(self, seed):
        self._min_voter_count = (5, 5, 3, 5)[seed % 4]
        options = {"is_one_host": seed % 4 == 1, "is_multi_host": seed % 8 == 2}
        return Group(self._min_voter_count, 3, seed, max_drift=MAX_CLOCK_DRIFT, **options)

    def _run_faults(self):
        self._standby_ids = set()
        super()._run_faults()

    def _start_admitted_members(self):
        """The base class calls it after every action. Each leader adopts the last set."""
        super()._start_admitted_members()
        if self._standby_ids is None:
            return
        if not self._standby_ids or self._rng.random() < 0.1:
            self._standby_ids = {key for key in self.group.peer_names if self._rng.random() < 0.8}
        for server in self._sample_leaders():
            self.group.counters["deferred_members"] += len(server.node.leader.tracker.deferred)
            server.set_standby_members(*self._standby_ids)
            if self._rng.random() < 0.1:
                self._write_past_learner(server)

    def _write_past_learner(self, leader):
        """The learner may have a lease that its leader has just stopped renewing."""
        for server in self._sample_servers(lambda s: s.has_lease and not s.local.get_own_voter()):
            self.group.blocked_links.add((leader.id, server.id))
            leader.set_standby_members(server.member_id, *self._standby_ids)
            with contextlib.suppress(UnavailableError):
                leader.propose(is_routine=True)

    def _do_poll(self):
        super()._do_poll()
        if self._rng.random() < 0.03:
            for server in self._sample_running():
                server.begin_poll()

    def _check_liveness(self):
        group, self._standby_ids = self.group, None
        for server in group.running:
            if server.node.leader is not None:
                server.node.leader.set_standby_members((), server.now)
        super()._check_liveness()
        leader = group.leader
        servers = [group.find_server(member.id) for member in leader.log.configuration.members]
        leader.set_standby_members(*(server.member_id for server in servers))
        for _ in range(3):
            index = leader.propose(is_routine=True)
            assert not group.run_for(5.5, lambda: not all(s.is_current for s in servers))
            assert all(
                server.log.synced_index >= index
                for server in servers
                if server.local.lease.is_deferred
            )


class StandbyClockFuzzer(StandbyFuzzer, ClockFuzzer):
    """The same with faulty clocks."""

    _create_group = ClockFuzzer._create_group


class ResignationFuzzer(Fuzzer):
    """Leaders resign, and are then often cut off."""

    def _do_repair(self):
        """The base class always takes this action, so every seed has resignations."""
        super()._do_repair()
        for server in self._sample_leaders():
            voter_ids = [key for key in server.local.get_voter_ids() if key != server.member_id]
            if voter_ids and self._rng.random() < 0.3:
                server.resign(self._rng.choice(voter_ids))
                self.group.counters["resignations"] += 1
                if self._rng.random() < 0.5:
                    self.group.isolate_members(server.id)


def run_seeds(seeds, fuzzer_class=Fuzzer):
    counters = Counter()
    for seed in seeds:
        try:
            counters += fuzzer_class(seed).run()
        except Exception as error:
            error.add_note(f"seed={seed}")
            raise
    return counters


if __name__ == "__main__":
    for fuzzer_class in (
        Fuzzer,
        *Fuzzer.__subclasses__(),
        SmallSnapshotFuzzer,
        StandbyFuzzer,
        StandbyClockFuzzer,
    ):
        print(dict(run_seeds(range(int(sys.argv[1]), int(sys.argv[2]) + 1), fuzzer_class)))
