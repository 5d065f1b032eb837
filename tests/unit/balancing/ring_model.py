"""An abstract ring that runs the real policy, without consensus, networks or rows.

It keeps what the policy must cope with: stale maps, handoffs that take time and refuse each other,
learners that copy a whole range, and a limit on the members of a group.
"""

import heapq
import itertools
import random
from collections import Counter, deque
from dataclasses import dataclass, field

from topicring.balancing import balancer, placement
from topicring.balancing.balancer import Balancer, Donate, Merge, Shift, Split
from topicring.balancing.cuts import find_edge
from topicring.balancing.view import compute_group_size
from topicring.curve.interval import KEY_SPACE, Interval
from topicring.gossip.changes import is_significant_change, is_structural_change
from topicring.gossip.range_map import RangeMap
from topicring.model.impairment import Impairment
from topicring.model.manifest import Manifest
from topicring.model.ring import HandoffSummary, Member, PeerInfo, RangeLoad, RangeRecord

TICK = 0.5
MAP_AGE_TICKS = (1, 2, 3, 4)
PUBLICATION_PERIOD = 2.0
MINOR_PUBLICATION_PERIOD = 30.0


@dataclass(eq=False)
class Group:
    id: int
    interval: Interval | None
    members: tuple[Member, ...]
    map_age_ticks: int
    generation: int = 1
    configuration_index: int = 1
    handoff: HandoffSummary | None = None
    balancer: Balancer | None = None
    record: RangeRecord | None = None  # The leader's last measurement.
    gossiped_record: RangeRecord | None = None
    measured_at: float = -PUBLICATION_PERIOD
    gossiped_at: float = 0.0
    caught_up_times: dict = field(default_factory=dict)
    settled_states: list | None = None  # Those for which `plan_members` last had nothing to do.


class RingModel:
    def __init__(
        self, workload, seed=0, slowdown=1.0, group_size="auto", founder_count=5, manifest=None
    ):
        self.workload = workload
        self.manifest = manifest or Manifest(exchange_id="model", group_size=group_size)
        self.enabled_actions = (Shift, Merge, Split, Donate)
        self.now = self.last_change_time = self.last_handoff_time = 0.0
        self.action_counts = Counter()
        self.copied_row_count = 0  # Over all members that receive a row.
        self.groups = {}
        self.rng = random.Random(seed)
        self._slowdown = slowdown
        self._ids = itertools.count(1)
        self._events = []
        self._maps = deque(maxlen=max(MAP_AGE_TICKS) + 1)
        self._death_times = {}
        self._leaving_names = set()
        peers = [self._create_peer("host", "region") for _ in range(founder_count)]
        self._create_group(KEY_SPACE, [Member(next(self._ids), peer, True) for peer in peers])

    @property
    def ranges(self):
        return [group for group in self.groups.values() if group.interval]

    def get_peer_names(self):
        names = (member.peer.name for group in self.groups.values() for member in group.members)
        return [name for name in names if self._is_active(name)]

    def compute_imbalance(self):
        counts = [self.workload.count_rows(group.interval) for group in self.ranges]
        return max(counts) * len(counts) / sum(counts)

    def compute_query_imbalance(self):
        """Return the searches of the busiest peer, relative to the mean."""
        ranges = self.ranges
        rates = [self.workload.compute_query_rate(group.interval, len(ranges)) for group in ranges]
        highest = max(rate / len(group.members) for rate, group in zip(rates, ranges, strict=True))
        return highest * len(self.get_peer_names()) / sum(rates)

    def count_stored_rows(self):
        count_rows = self.workload.count_rows
        return sum(count_rows(group.interval) * len(group.members) for group in self.ranges)

    def add_peers(self, count, host="host", region="region", institution=""):
        for _ in range(count):
            self._schedule_callback(
                self.rng.random(), self._join_group, self._create_peer(host, region, institution)
            )

    def kill_peer(self, name):
        self._death_times[name] = self.now

    def remove_peer(self, name):
        self._leaving_names.add(name)

    def run_for(self, duration):
        for _ in range(round(duration / TICK)):
            self._run_tick()

    def run_until_settled(self, quiet_period=25.0, timeout=400.0):
        """Return the seconds until the last change; about `timeout` if the changes never end."""
        start = self.last_change_time = self.now
        while self.now < min(self.last_change_time + quiet_period, start + timeout):
            self._run_tick()
        return self.last_change_time - start

    def _run_tick(self):
        self.now += TICK
        self.workload.advance_to(self.now)
        if self._events:
            self.last_change_time = self.now
        while self._events and self._events[0][0] <= self.now:
            _, _, callback, arguments = heapq.heappop(self._events)
            callback(*arguments)
        if sum(map(self._update_group, self.ranges)):
            self._maps.appendleft(self._build_map())
        else:
            self._maps.appendleft(self._maps[0])
        for group in self.ranges:
            if group.handoff is None and self.rng.random() < TICK and self._find_leader(group):
                self._balance_group(group)

    def _build_map(self):
        range_map = RangeMap()
        for group in self.ranges:
            range_map.merge_record(group.gossiped_record)
        # The revision continues the previous map's, as if one map had been updated.
        previous = self._get_map(0)
        range_map.structure_revision = previous.structure_revision + any(
            is_structural_change(previous.get_record(record.group_id), record)
            for record in range_map.get_records()
        )
        return range_map

    def _get_map(self, age_ticks):
        return self._maps[min(age_ticks, len(self._maps) - 1)] if self._maps else RangeMap()

    def _update_group(self, group):
        """Take a configuration step and publish. Return whether the gossiped record changed."""
        states, leader_id = self._get_states(group), self._find_leader(group)
        if leader_id is None:
            return False
        if states != group.settled_states:
            if members := placement.plan_members(states, leader_id, len(self.groups) == 1):
                self._set_members(group, members)
            else:
                group.settled_states = states
        if self.now < group.measured_at + PUBLICATION_PERIOD:
            return False
        group.record, group.measured_at = self._measure_group(group), self.now
        is_due = self.now > group.gossiped_at + MINOR_PUBLICATION_PERIOD
        if is_due or is_significant_change(group.gossiped_record, group.record):
            group.gossiped_record, group.gossiped_at = group.record, self.now
        return group.gossiped_record is group.record

    def _measure_group(self, group):
        workload, interval = self.workload, group.interval
        absent = [s for s in self._get_states(group) if s.is_leaving or not s.is_reachable]
        query_rate = workload.compute_query_rate(interval, len(self.groups))
        load = RangeLoad(
            descriptor_count=workload.count_rows(interval),
            query_rate=workload.measure_rate(query_rate),
            write_rate=workload.measure_rate(workload.compute_write_rate(interval)),
            unreachable_ids=tuple(state.member.id for state in absent),
            handoff=group.handoff,
        )
        configuration = group.configuration_index, group.members
        leadership = 1, next(self._ids), self._find_leader(group)
        return RangeRecord(group.id, interval, group.generation, *configuration, *leadership, load)

    def _get_states(self, group):
        return [
            placement.MemberState(
                member,
                silence=self.now - self._death_times.get(member.peer.name, self.now),
                impairment=Impairment.CATCHING_UP
                if self.now < group.caught_up_times.get(member.id, 0.0)
                else None,
                is_leaving=member.peer.name in self._leaving_names,
                needs_snapshot=True,  # No peer returns, so the model has no absent members.
            )
            for member in group.members
        ]

    def _find_leader(self, group):
        voters = [member for member in group.members if member.is_voter]
        live = [voter for voter in voters if voter.peer.name not in self._death_times]
        if 2 * len(live) <= len(voters):
            return None
        return max(live, key=lambda voter: self._is_active(voter.peer.name)).id

    def _balance_group(self, group):
        states, range_map = self._get_states(group), self._get_map(group.map_age_ticks)
        if range_map.get_record(group.id) is None:
            return
        leaving_count = sum(state.is_leaving and state.member.is_voter for state in states)
        action = group.balancer.plan_action(group.record, range_map, self.now, leaving_count)
        if not isinstance(action, self.enabled_actions):
            return
        match action:
            case Shift(target, cut):
                edge = self._find_edge(group, cut)
                self._start_handoff(action, group, self.groups.get(target.group_id), edge)
            case Merge(target):
                self._start_handoff(action, group, self.groups.get(target.group_id), group.interval)
            case Split(cut, member_count):
                if founders := placement.choose_split_members(states, member_count):
                    self._remove_members(group, founders)
                    edge = self._find_edge(group, cut)
                    self._start_handoff(action, group, self._create_group(None, founders), edge)
            case Donate(target, member_count, region):
                for member in placement.choose_donated_members(
                    states, member_count, target, region
                ):
                    self.action_counts["Donate"] += 1
                    self._remove_members(group, [member])
                    self._schedule_callback(TICK, self._join_group, member.peer, target.group_id)

    def _find_edge(self, group, cut):
        written_keys = self.workload.get_written_keys() if cut.basis == "writes" else ()
        return find_edge(cut, group.interval, self.workload, written_keys)

    def _start_handoff(self, action, source, target, edge):
        if edge is None or target is None or target.handoff or not self._find_leader(target):
            return
        if (other := target.interval) and edge.start != other.end and edge.end != other.start:
            return
        self.action_counts[type(action).__name__] += 1
        source.handoff = HandoffSummary("source", target.id, edge)
        target.handoff = HandoffSummary("target", source.id, edge)
        source.measured_at = target.measured_at = -PUBLICATION_PERIOD
        self._schedule_callback(
            self._compute_copy_time(edge), self._finish_handoff, source, target, edge
        )

    def _finish_handoff(self, source, target, edge):
        self.last_handoff_time = self.now
        self.copied_row_count += self.workload.count_rows(edge) * len(target.members)
        other = target.interval or edge
        target.interval = Interval(min(edge.start, other.start), max(edge.end, other.end))
        source.interval = next(iter(source.interval.subtract(edge)), None)
        source.generation = target.generation = max(source.generation, target.generation) + 1
        source.handoff = target.handoff = None
        source.measured_at = target.measured_at = -PUBLICATION_PERIOD
        if source.interval is None:
            for member in self.groups.pop(source.id).members:
                self._schedule_callback(self.rng.random(), self._join_group, member.peer)

    def _join_group(self, peer, group_id=None):
        if not self._is_active(peer.name):
            return
        if group_id is None:
            range_map = self._get_map(self.rng.choice(MAP_AGE_TICKS))
            record = balancer.choose_group(self.manifest, range_map, peer, self.rng)
            group_id = record and record.group_id
        group = self.groups.get(group_id)
        peer_count = sum(len(each.members) for each in self.ranges)
        capacity = 4 * compute_group_size(self.manifest, peer_count) + 10
        if group is None or len(group.members) >= capacity or not self._find_leader(group):
            self._schedule_callback(self.rng.uniform(0.5, 2.0), self._join_group, peer)
            return
        member = Member(next(self._ids), peer, is_voter=False)
        self.copied_row_count += self.workload.count_rows(group.interval)
        group.caught_up_times[member.id] = self.now + self._compute_copy_time(group.interval)
        self._set_members(group, (*group.members, member))

    def _compute_copy_time(self, interval):
        return self._slowdown * (0.3 + self.workload.count_rows(interval) / 100_000)

    def _create_peer(self, host, region, institution=""):
        name = f"peer{next(self._ids)}"
        return PeerInfo(name, f"{name}:7000", host, region, institution)

    def _is_active(self, name):
        return name not in self._leaving_names and name not in self._death_times

    def _create_group(self, interval, members):
        group = Group(next(self._ids), interval, tuple(members), self.rng.choice(MAP_AGE_TICKS))
        group.balancer = Balancer(self.manifest, self.rng)
        self.groups[group.id] = group
        return group

    def _remove_members(self, group, removed):
        removed_ids = [member.id for member in removed]
        for member_id in removed_ids:
            unfinished_time = max(0.0, group.caught_up_times.get(member_id, 0.0) - self.now)
            unfinished_share = min(1.0, unfinished_time / self._compute_copy_time(group.interval))
            self.copied_row_count -= unfinished_share * self.workload.count_rows(group.interval)
        self._set_members(group, [each for each in group.members if each.id not in removed_ids])

    def _set_members(self, group, members):
        group.members = tuple(members)
        group.configuration_index += 1
        group.measured_at = -PUBLICATION_PERIOD
        self.last_change_time = self.now

    def _schedule_callback(self, delay, callback, *arguments):
        heapq.heappush(self._events, (self.now + delay, next(self._ids), callback, arguments))
