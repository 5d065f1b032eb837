"""A group of consensus nodes in virtual time. Safety is checked after every event."""

import contextlib
import copy
import functools
import heapq
import itertools
import math
import random
from collections import Counter
from typing import NamedTuple

from msgspec.structs import replace

from tests.support.raft.checker import Checker
from topicring.model.clocks import MAX_CLOCK_OFFSET
from topicring.model.errors import UnavailableError
from topicring.model.ring import VOTER_COUNT, Member, PeerInfo
from topicring.model.versions import PROTOCOL_VERSION_7
from topicring.protocol.raft_messages import (
    Append,
    ShortAppend,
    Stamp,
    TermAnnouncement,
    VoteRequest,
)
from topicring.protocol.raft_state import (
    Configuration,
    HardState,
    IdOrigin,
    SnapshotPoint,
    Tombstone,
    WatermarkEvidence,
)
from topicring.raft.core import rules
from topicring.raft.core.campaign import build_diskless_vote
from topicring.raft.core.discard import build_empty_copy
from topicring.raft.core.errors import IdExpiredError, StateRollbackError
from topicring.raft.core.forks import ForkGuard, ForkLostError, RivalForkError
from topicring.raft.core.local import LocalState
from topicring.raft.core.log import EntryLog
from topicring.raft.core.modes import set_best_mode
from topicring.raft.core.node import Node
from topicring.raft.core.timing import Timing

TIMING = Timing()
WALL_TIME_ORIGIN = 1_800_000_000.0


def create_member(member_id, is_voter):
    """`Group.locate_member` adds the host and the institution."""
    return Member(
        member_id, PeerInfo(f"p{member_id}", "", "", "", version=PROTOCOL_VERSION_7), is_voter
    )


class DiskImage(NamedTuple):
    hard_state: HardState
    base: SnapshotPoint
    entries: tuple = ()


def _replace_expired_id(handle_event):
    """As the driver does."""

    @functools.wraps(handle_event)
    def handle_or_restart(server, *args):
        try:
            handle_event(server, *args)
        except IdExpiredError:
            server._group.counters["expired_ids"] += 1
            server.expire_id()
        except StateRollbackError as error:
            if not server._group.has_memory_snapshots:
                raise
            server.lose_copy(Tombstone(error.position))

    return handle_or_restart


class Server:
    """One installation of a peer: a clock, a disk and a process. `id` is its first member id."""

    def __init__(self, group, member_id, base, peer=None):
        self.id = self.member_id = member_id
        self.peer = peer or group.locate_member(create_member(member_id, False)).peer
        self.tombstone = Tombstone()
        self.lost_position = (0, 0)
        self.id_origin = IdOrigin.START
        self.group_clock_offset = None  # In the watermark.
        self.trusts_disk = False  # Applies from the next start on.
        self.watermark = WatermarkEvidence()  # Of a lost copy.
        self.rival = None  # The lineage of the fork that has stopped it.
        self.has_copy = True  # Without one, it only answers candidates, and is never down.
        group.peer_names[member_id] = self.peer.name
        self.node = None
        self.images = [DiskImage(HardState(base.term), base)]  # The last is the current one.
        self.sync_delay = 0.001
        self.clock_rate = 1 + group.max_drift * group.rng.choice((-1, 1))
        self.paused_until = 0.0
        self.wall_clock_error = 0.0
        self.stopped_wall_time = None
        self._clock_stopped_until = 0.0
        self._group = group
        self._clock_offset = group.rng.uniform(0, 1000)

    @property
    def now(self):
        running_time = max(self._group.now, self._clock_stopped_until)
        return self._clock_offset + running_time * self.clock_rate

    @property
    def wall_time(self):
        return self.stopped_wall_time or self._group.wall_time + self.wall_clock_error

    @property
    def local(self):
        return self.node.local

    @property
    def log(self):
        return self.node.local.log

    @property
    def is_leader(self):
        leader = self.node and self.node.leader
        return leader is not None and self.log.commit_index >= leader.serving_index

    @property
    def is_idle(self):
        return not (self._is_writing or self._is_downloading)

    @property
    def is_current(self):
        return self.node is not None and self.now < self.local.lease.expiry

    @property
    def has_lease(self):
        return self.node is not None and self.local.lease.is_held(self.now)

    @property
    def can_serve_leased_read(self):
        """Of the 3 clocks that a coordinator reads, 2 may be faulty and the third slow."""
        group = self._group
        return self.has_lease and (
            not group.has_monotonic_faults
            or group.wall_time - MAX_CLOCK_OFFSET < self.local.lease.deadline
        )

    def stop_clock(self, duration):
        """Pause the process and its monotonic clock."""
        end_time = self._group.now + duration
        if end_time > self._clock_stopped_until:
            self.step_clock(max(self._group.now, self._clock_stopped_until) - end_time)
            self._clock_stopped_until = end_time
            self.paused_until = max(self.paused_until, end_time)

    def step_clock(self, duration):
        self._group.has_monotonic_faults = True
        self._clock_offset += duration * self.clock_rate

    def start(self, has_watermark=True, id_origin=IdOrigin.START):
        if not self.has_copy:
            return
        image = self.images[-1]
        if not has_watermark:
            self._draw_id()
            self.id_origin = id_origin
        log = EntryLog(image.base, image.entries)
        local = LocalState(
            self.member_id,
            image.hard_state,
            log,
            self._group.timing,
            self._group.rng,
            lambda: self.wall_time,
            self.now,
            peer=self.peer,
            lost_position=self.lost_position,
            min_position=self.tombstone.min_position,
            id_origin=self.id_origin,
            group_clock_offset=self.group_clock_offset,
        )
        local.trusts_disk = self.trusts_disk
        self.node = Node(local, self.now)
        self._forks = ForkGuard(local)
        self._is_writing = self._is_downloading = False
        self._timer_time = math.inf
        self.advance()

    def expire_id(self):
        self.start(has_watermark=False, id_origin=self.local.get_next_id_origin())

    def confirm_disk(self):
        """As `topicring recover` does."""
        self.local.disk_confirmed_at = self.now

    def take_memory_snapshot(self):
        """Return a function that resumes the present process, disk and monotonic clock."""
        assert self.is_idle
        names = "member_id", "id_origin", "lost_position", "group_clock_offset", "tombstone"
        fields = {name: getattr(self, name) for name in names}
        shared = {id(self._group.rng): self._group.rng}
        memory, image = copy.deepcopy((self.node, self._forks), shared), self.images[-1]
        snapshot_time = self.now

        def resume_process():
            vars(self).update(fields, has_copy=True, _is_writing=False, _is_downloading=False)
            self.node, self._forks = memory
            self._group.checker.record_resume(self)
            self.step_clock(snapshot_time - self.now)
            self.images.append(image)
            self._timer_time = math.inf
            self.advance()

        return resume_process

    def crash(self):
        self.node = None

    def close(self):
        self._send_messages(self.node.close(self.now))
        self.node = None

    def restart_with_image(self, image):
        self.images.append(image)
        self.has_copy = True
        self.start(has_watermark=False)

    def lose_copy(self, tombstone=None, has_watermark=False):
        self.watermark = WatermarkEvidence()
        if has_watermark:
            last = (self.images[-1].base, *self.images[-1].entries)[-1]
            discarded_position = self.images[-1].hard_state.discarded_position
            position = max((last.term, last.index), self.lost_position, discarded_position)
            self.watermark = WatermarkEvidence(self.member_id, position)
        self.node, self.has_copy, self.tombstone = None, False, tombstone or Tombstone()
        self._draw_id()
        self.id_origin = IdOrigin.START

    def discard_copy(self):
        """As a member does that has no room for a snapshot beside its copy."""
        position, (hard_state, base, entries) = self.log.last_position, self.images[-1]
        last = (base, *entries)[-1]
        self.close()
        if (last.term, last.index) == position:
            self.images.append(DiskImage(*build_empty_copy(hard_state, base, position)))
            self._group.counters["discarded_copies"] += 1
        self.start()

    def start_empty(self, configuration):
        self.images.append(DiskImage(HardState(), SnapshotPoint(0, 0, configuration)))
        self.has_copy, self.tombstone = True, Tombstone()
        self.start()

    def _draw_id(self):
        self.member_id, self.group_clock_offset = next(self._group.new_ids), None
        self._group.peer_names[self.member_id] = self.peer.name

    def propose(self, command=b"command", is_routine=False, entry_count=1, is_deferrable=False):
        for _ in range(entry_count):
            index = self.node.leader.propose(command, self.now, is_routine, is_deferrable)
            if is_routine:
                self._group.checker.record_write(self, index)
            elif is_deferrable:
                self._group.checker.record_deferrable_entry(self, index)
        self.advance()
        return index

    def prepare_change(self, members):
        members = tuple(map(self._group.locate_member, members))
        index = self.node.leader.prepare_change(members, self.now)
        if index is not None:
            self.advance()
        return index

    def change_members(self, members):
        """Start the change, after the commit of the quorum mode if it needs that."""
        members = tuple(map(self._group.locate_member, members))
        if (index := self.prepare_change(members)) is not None:
            self._group.run_until(lambda: self.log.commit_index >= index)
        index = self.node.leader.change_members(members, b"", self.now)
        self.advance()
        return index

    def remove_member(self, member_id):
        members = self.log.configuration.members
        return self.change_members(member for member in members if member.id != member_id)

    def transfer_leadership(self, member_id):
        self.node.leader.begin_transfer(member_id, self.now)
        self.advance()

    def resign(self, successor_id):
        self.node.leader.resign([successor_id])
        self.advance()

    def set_standby_members(self, *member_ids):
        self.node.leader.set_standby_members(member_ids, self.now)
        self.advance()

    def begin_poll(self):
        """Take the driver's steps in the core at a quorum read."""
        self.node.follower.record_read(self.now)
        self.advance()

    def request_read(self):
        request = self.local.lease.request_read()
        self._group.checker.record_read(self, request)
        self.advance()
        return request

    @_replace_expired_id
    def deliver_message(self, sender_id, message, receiver_id=None, stamp=None):
        """As the driver does."""
        if self._group.now < self.paused_until:
            arguments = sender_id, message, receiver_id, stamp
            self._group.schedule_at(self.paused_until, self.deliver_message, *arguments)
            return
        if not self.has_copy:
            self._handle_without_copy(sender_id, message, receiver_id, stamp)
            return
        if self.node is not None and receiver_id not in (None, self.member_id):
            message = self.node.convert_misaddressed(message, self.now)
        elif self.node is not None and isinstance(message, VoteRequest):
            self.local.check_voter_request()
        if not (self.node and message and self._accept_message(sender_id, message, stamp)):
            return
        if isinstance(message, ShortAppend):
            self._group.counters["fast_path_appends"] += 1
            self._send_messages(self.node.handle_short_append(sender_id, message, self.now))
            self._finish_event()
        elif isinstance(message, Append) and self.node.try_append_fast_path(message, self.now):
            self._group.counters["fast_path_appends"] += 1
            if message.needs_reply:
                self._send_messages([(sender_id, self.node.follower.build_status(self.now), False)])
            self._finish_event()
        elif self.node.handle_message(sender_id, message, self.now):
            self.advance()

    @_replace_expired_id
    def advance(self):
        self._send_messages(self.node.advance(self.now))
        self._finish_event()

    def _send_messages(self, messages):
        for receiver_id, message, _ in messages:
            stamp = self._forks.build_stamp(receiver_id, message)
            self._group.send_message(self, receiver_id, message, stamp)

    def _handle_without_copy(self, sender_id, message, receiver_id, stamp):
        if isinstance(message, VoteRequest):
            if rules.is_past_tombstone(message.position, stamp.lineage, self.tombstone):
                vote = build_diskless_vote(
                    message, self.peer, self.tombstone, TIMING, math.inf, self.watermark
                )
                self._group.send_message(self, sender_id, vote, Stamp(stamp.recovery_id))
        elif isinstance(message, Append) and receiver_id == self.member_id:
            self.start_empty(Configuration(0, ()))

    def _accept_message(self, sender_id, message, stamp):
        try:
            if self._forks.accept_message(sender_id, message, stamp):
                return True
        except ForkLostError as error:
            if self._group.checker.is_enabled:
                raise
            self.lose_copy(Tombstone(is_final=True, winner=error.winner))
        except RivalForkError as error:
            if self._group.checker.is_enabled:
                raise
            self._send_messages([(sender_id, TermAnnouncement(0), False)])
            self.node, self.rival = None, error.rival
        else:
            self.advance()
        return False

    def _finish_event(self):
        node, group = self.node, self._group
        group.checker.check_server(self)
        self.log.trim(self.local.trim_index)
        if node.is_write_due(self.now) and not self._is_writing:
            self._is_writing = True
            self._schedule_callback(self.sync_delay, self._finish_write, *node.begin_write())
        if node.follower.needs_snapshot and not self._is_downloading and group.can_download(self):
            self._begin_download()
        delay = max(node.get_deadline(self.now) - self.now, 0) / self.clock_rate + 1e-6
        if group.now + delay < self._timer_time - 1e-5:
            self._timer_time = group.now + delay
            self._schedule_callback(delay, self._handle_timer, self._timer_time)

    def _schedule_callback(self, delay, function, *args):
        """Run `function` and then `advance`, unless the process has ended."""
        node, group = self.node, self._group

        def run_event():
            if group.now < self.paused_until:
                group.schedule_at(self.paused_until, run_event)
            elif self.node is node:
                function(*args)
                self.advance()

        group.schedule_at(group.now + delay, run_event)

    def _handle_timer(self, timer_time):
        if timer_time == self._timer_time:
            self._timer_time = math.inf
            self.node.handle_stall(self._group.now - timer_time, self.now)

    def _finish_write(self, hard_state, entries):
        _, base, stored = self.images[-1]
        if entries:
            kept_count = entries[0].index - base.index - 1
            assert 0 <= kept_count <= len(stored)
            stored = stored[:kept_count] + tuple(entries)
        self.images.append(DiskImage(hard_state, base, stored))
        self._is_writing, self.group_clock_offset = False, self.local.group_clock.offset
        self.node.finish_write()

    def _begin_download(self):
        source = self._group.find_server(self.local.leader_id)
        if source and source.log.commit_index:
            self._is_downloading = True
            point = source.log.get_point(source.log.commit_index)
            self._schedule_callback(
                2 * self._group.delay, self._begin_install, point, source.local.term
            )

    def _begin_install(self, point, source_term):
        self._is_downloading = self.node.begin_install(point, source_term)
        if self._is_downloading:
            self._schedule_callback(self.sync_delay, self._finish_install, point)

    def _finish_install(self, point):
        if self._is_writing:
            self._schedule_callback(self.sync_delay, self._finish_install, point)
            return
        self.images.append(DiskImage(self.images[-1].hard_state, point))
        self._is_downloading = False
        self._group.counters["snapshots"] += 1
        self.node.finish_install(point, self.now)


class Group:
    """Members have ids 1, 2, ..., voters first. `group[id]` is that member's server."""

    def __init__(
        self,
        voter_count=5,
        learner_count=0,
        seed=0,
        delay=0.001,
        max_drift=0.0,
        get_institution=str,
        is_one_host=False,
        get_host="host{}".format,
        timing=TIMING,
        is_multi_host=False,
    ):
        """Fewer than VOTER_COUNT voters could not have leases on several hosts, so they get one.

        With `is_multi_host`, they too get a host each.
        """
        self.is_one_host = is_one_host or (voter_count < VOTER_COUNT and not is_multi_host)
        self.timing = timing
        self.get_institution = get_institution
        self._get_host = get_host
        self.has_monotonic_faults = False
        self.has_memory_snapshots = False  # If set, a member that finds a rollback joins as new.
        self.rng = random.Random(seed)
        self.now = 0.0
        self.delay = delay  # One way.
        self.max_drift = max_drift
        self.blocked_links = set()
        # Returns the delay of each delivered copy of a message.
        self.get_delays = lambda sender_id, receiver_id, message: [self.delay]
        self.can_download = lambda server: True
        self.counters = Counter()
        self.peer_names = {}  # By member id.
        self.new_ids = itertools.count(10_000)
        self.checker = Checker(self)
        self._events = []
        self._sequence = itertools.count()
        member_ids = range(1, voter_count + learner_count + 1)
        members = tuple(
            create_member(member_id, member_id <= voter_count) for member_id in member_ids
        )
        configuration = Configuration(1, tuple(map(self.locate_member, members)))
        base = SnapshotPoint(1, 1, set_best_mode(configuration))
        self.servers = {member_id: Server(self, member_id, base) for member_id in member_ids}
        for server in self.servers.values():  # As `founding.create_group` does.
            server.group_clock_offset = self.wall_time - server.now

    def __getitem__(self, member_id):
        return self.servers[member_id]

    @property
    def wall_time(self):
        return WALL_TIME_ORIGIN + self.now

    @property
    def running(self):
        return [server for server in self.servers.values() if server.node is not None]

    @property
    def leader(self):
        leaders = [server for server in self.running if server.is_leader]
        return max(leaders, key=lambda server: server.local.term, default=None)

    def find_server(self, member_id):
        return next((server for server in self.running if server.member_id == member_id), None)

    def locate_member(self, member):
        if member.peer.host:
            return member
        host = "host" if self.is_one_host else self._get_host(member.id)
        institution = self.get_institution(member.id)
        peer = replace(member.peer, host=host, institution=institution, boot_id=f"boot of {host}")
        return replace(member, peer=peer)

    def start(self):
        """Start every member, and wait until member 1 leads and all are current."""
        for server in self.servers.values():
            server.start()
        self.run_until(lambda: self[1].is_leader and all(s.is_current for s in self.running))
        return self

    def trust_disks(self):
        """Let the present servers run with `--trust-disk` from their next start on."""
        for server in self.servers.values():
            server.trusts_disk = True
        return self

    def add_learner(self, member_id, configuration):
        server = self.servers[member_id] = Server(
            self, member_id, SnapshotPoint(0, 0, configuration)
        )
        server.start()
        return server

    def add_clone(self, server, image):
        clone = Server(self, next(self.new_ids), image.base, server.peer)
        self.servers[clone.id] = clone
        clone.images, clone.trusts_disk = [image], server.trusts_disk
        clone.start()
        return clone

    def repair_members(self):
        """Take one step of a reconfigurator: admit new ids, and give them their peers' slots."""
        leader = self.leader
        if leader is None or leader.paused_until > self.now:
            return
        configuration = leader.log.configuration
        names = {member.peer.name for member in configuration.members}
        servers = {s.peer.name: s for s in self.servers.values() if s.node or not s.has_copy}
        servers[leader.peer.name] = leader
        members = {member.id: member for member in configuration.members}
        committed = leader.log.get_active_configurations()[0]
        is_replacing = False
        for server in (server for name, server in servers.items() if name in names):
            member = members.setdefault(
                server.member_id, Member(server.member_id, server.peer, False)
            )
            if not server.has_copy and committed.get_member(member.id):
                server.start_empty(committed)
            for old in configuration.members:
                if old.peer.name != server.peer.name or old.id == member.id:
                    continue
                if not old.is_voter:
                    del members[old.id]
                elif server.is_current and not is_replacing:
                    is_replacing = True
                    del members[old.id]
                    members[member.id] = replace(member, is_voter=True)
            if member.id in configuration.settings.vacant_ids and server.node:
                server.start(has_watermark=False)
        planned = tuple(members.values())
        if planned != configuration.members and leader.is_leader:
            with contextlib.suppress(UnavailableError):
                if leader.prepare_change(planned) is None:
                    leader.change_members(planned)

    def run_until_repaired(self, timeout=60.0):
        """Return the virtual seconds until every member runs, is current and fills its slot."""

        def is_repaired():
            configuration = self.leader and self.leader.log.configuration
            return (
                configuration
                and not (configuration.is_joint or configuration.settings.vacant_ids)
                and configuration.index <= self.leader.log.commit_index
                and all(
                    (server := self.find_server(member.id)) and server.is_current
                    for member in configuration.members
                )
            )

        start_time = self.now
        while not is_repaired():
            assert self.now < start_time + timeout, f"the group is not repaired after {timeout} s"
            self.repair_members()
            self.run_for(0.02 if self.now < start_time + 1 else 0.25)
        return self.now - start_time

    def isolate_members(self, *member_ids):
        for inside, outside in itertools.product(member_ids, self.servers.keys() - set(member_ids)):
            self.blocked_links |= {(inside, outside), (outside, inside)}

    def heal_partitions(self):
        self.blocked_links.clear()

    def intercept_messages(self, predicate):
        """Withhold matching messages, and return the list that collects them."""
        intercepted = []

        def get_delays(*delivery):
            if predicate(*delivery):
                intercepted.append(delivery)
                return []
            return [self.delay]

        self.get_delays = get_delays
        return intercepted

    def deliver_messages(self, deliveries):
        for sender_id, receiver_id, message in list(deliveries):
            self[receiver_id].deliver_message(sender_id, message)

    def send_message(self, sender, receiver_id, message, stamp):
        """Deliver to every process of the receiver's peer. Links are between servers."""
        self.counters["messages"] += 1
        name = self.peer_names.get(receiver_id)
        for server in self.servers.values():
            is_addressed = server.peer.name == name != sender.peer.name
            if is_addressed and (sender.id, server.id) not in self.blocked_links:
                arguments = sender.member_id, message, receiver_id, stamp
                for delay in self.get_delays(sender.id, server.id, message):
                    self.schedule_at(self.now + delay, server.deliver_message, *arguments)

    def schedule_at(self, time, function, *args):
        heapq.heappush(self._events, (time, next(self._sequence), function, args))

    def run_for(self, duration, condition=lambda: False):
        """Run for `duration` seconds, or until `condition` holds. Return whether it does."""
        end_time = self.now + duration
        while not condition():
            if not self._events or self._events[0][0] > end_time:
                self.now = end_time
                return False
            self.now, _, function, args = heapq.heappop(self._events)
            function(*args)
        return True

    def run_until(self, condition, timeout=20.0):
        """Return the virtual seconds until `condition` held."""
        start_time = self.now
        assert self.run_for(timeout, condition), f"condition is still false after {timeout} s"
        return self.now - start_time

    def commit_write(self, command=b"command", is_routine=False):
        """Return the virtual seconds until the leader could acknowledge `command`."""
        leader = self.leader.node.leader
        index = self.leader.propose(command, is_routine)
        return self.run_until(lambda: leader.durable_index >= index)
