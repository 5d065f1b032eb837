"""A ring without consensus, networks or rows, on virtual time.

Each group runs the product's `Rebalancer`, `Reconfigurator` and `RecordPublisher`, on the stand-ins
of `model_group.py`. The model keeps what they must cope with: stale maps, handoffs that take time
and refuse each other, and learners that copy a whole range.
"""

import asyncio
import contextlib
import itertools
import math
import statistics
from collections import Counter, deque
from types import SimpleNamespace

from msgspec.structs import replace

from tests.support.balancing.model_group import (
    COMMIT_DELAY,
    ROW_BYTES,
    ModelGroup,
    compute_use,
    get_capacity,
)
from tests.support.simulation.loop import ProcessKilledError
from tests.support.simulation.runtime import SimulatedRuntime
from tests.support.simulation.scheduler import Scheduler
from topicring.balancing.actions import Donate, Merge, Shift, Split
from topicring.balancing.balancer import choose_group
from topicring.curve.interval import KEY_SPACE
from topicring.gossip.range_map import RangeMap
from topicring.membership.joiner import MAX_AVOIDED_GROUPS
from topicring.membership.lifecycle import FIRST_JOIN_DELAY, MAX_JOIN_DELAY
from topicring.model.capacity import UNKNOWN_LEVEL, encode_capacity
from topicring.model.errors import TopicringError
from topicring.model.manifest import Manifest
from topicring.model.ring import Member, PeerInfo, generate_id
from topicring.model.slots import assign_slots
from topicring.model.worker_names import build_worker_name
from topicring.protocol import membership_messages
from topicring.replica.replica import MAINTENANCE_PERIOD
from topicring.transport.frames import PROTOCOL_VERSION
from topicring.trust.certificates import NO_LIMITS

TICK = 0.5
OVERFLOW_USE = 1.2
# Seconds until a published record is in another map. Each leader and joiner has one of these.
MAP_DELAYS = (0.5, 1.0, 1.5, 2.0)


async def _skip_limit_fetch(_peer):
    """No institution has limits."""


class RingModel:
    def __init__(
        self,
        workload,
        seed=0,
        slowdown=1.0,
        group_size="auto",
        founder_count=5,
        manifest=None,
        founder_capacity=None,
        founder_hosts=None,
        founders=None,
    ):
        self.workload = workload
        self.manifest = manifest or Manifest(exchange_id="model", group_size=group_size)
        self.enabled_actions = (Shift, Merge, Split, Donate)
        self.last_change_time = self.last_handoff_time = 0.0
        self.leaderless_groups = ()  # What every leader reports, as its `LivenessMonitor` would.
        self.action_counts = Counter()
        self.copied_row_count = 0  # Over all members that receive a row.
        self.first_refusal_row_count = None  # When a range first outgrew 3 of its voters.
        self.max_join_use = 1.0  # A peer joins no range that would take more of its capacity.
        self.groups = {}
        self.death_times = {}  # By peer name.
        self.scheduler = Scheduler(seed)
        self.runtime = SimulatedRuntime(self.scheduler.driver)
        self.rng = self.runtime.rng
        self._slowdown = slowdown
        self._peer_numbers = itertools.count()
        self._joiner_maps = {delay: RangeMap() for delay in MAP_DELAYS}
        self._joining_names = set()
        self._leaving_names = set()
        self._overflowed_ids = set()  # Of members that their range has outgrown.
        self._row_counts = {}  # By group id: (generation, rows) at the last tick.
        hosts = founder_hosts or ["host"] * founder_count
        peers = founders or [self._create_peer(h, "region", "", founder_capacity) for h in hosts]
        founders = assign_slots([Member(generate_id(self.rng), peer, True) for peer in peers])
        group = self._create_group(generate_id(self.rng), founders)
        group.state.interval, group.state.generation = KEY_SPACE, 1
        group.elect_leader()

    @property
    def now(self):
        return self.scheduler.now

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

    def list_capacities(self):
        """Return the rows that each range can hold, in the order of `ranges`."""
        return [
            min(get_capacity(member.peer) for member in group.members if member.is_voter)
            for group in self.ranges
        ]

    def compute_ring_use(self):
        """Return the mean use of the ranges' fullest voters, weighted by their capacities."""
        uses = [
            max(use for member, use in group.compute_uses().items() if member.is_voter)
            for group in self.ranges
        ]
        return statistics.fmean(uses, self.list_capacities())

    def count_stored_rows(self):
        count_rows = self.workload.count_rows
        return sum(count_rows(group.interval) * len(group.members) for group in self.ranges)

    def add_peers(self, count, host="host", region="region", institution="", capacity=None):
        """`capacity` is in rows."""
        for _ in range(count):
            self.start_peer(self._create_peer(host, region, institution, capacity))

    def start_peer(self, peer):
        self._start_join(peer, self.rng.random(), is_new=True)

    def add_workers(self, first, count):
        """Start `count` further workers of the peer `first`."""
        for number in range(2, count + 2):
            self.start_peer(replace(first, name=build_worker_name(first.name, number)))

    def kill_peer(self, name):
        self.death_times[name] = self.now
        for group in self.groups.values():
            group.handle_death(name)

    def remove_peer(self, name):
        self._leaving_names.add(name)

    def run_for(self, duration):
        for _ in range(round(duration / TICK)):
            self._run_tick()

    def run_until_stable(self, quiet_period=25.0, timeout=400.0):
        """Return the seconds until the last change; about `timeout` if the changes never end.

        A bulk load that the leaders delay counts as a change until it ends.
        """
        start = self.last_change_time = self.now
        while self.now < min(self.last_change_time + quiet_period, start + timeout):
            self._run_tick()
        return self.last_change_time - start

    # The services that a `ModelGroup` uses.

    def start_process(self, name):
        return self.scheduler.driver.host.start_process(name)

    def build_context(self, group):
        endpoint = SimpleNamespace(
            local=group.log.leader.peer,
            probe_address=lambda *_: asyncio.sleep(COMMIT_DELAY),
            call=lambda peer, method, request, _: self._call_peer(method, request),
            send=lambda peer, _, notice: self._deliver_notice(group, peer, notice),
        )
        return SimpleNamespace(
            runtime=self.runtime,
            endpoint=endpoint,
            manifest=self.manifest,
            directory=group,
            get_limits=lambda _: NO_LIMITS,
            fetch_limits=_skip_limit_fetch,
        )

    def spread_record(self, record):
        for delay in MAP_DELAYS:
            self.scheduler.call_later(delay, self._merge_record, record, delay)

    def compute_copy_time(self, interval):
        return self._slowdown * (0.3 + self.workload.count_rows(interval) / 100_000)

    def record_handoff(self, source, target, interval):
        is_claim = target.interval == interval and not source.state.handoff.is_split
        self.action_counts["Claim" if is_claim else type(source.last_action).__name__] += 1
        self.last_handoff_time = self.now
        self.copied_row_count += self.workload.count_rows(interval) * len(target.members)

    def dissolve_group(self, group):
        if self.groups.pop(group.id, None):
            group.end_term()
            for member in group.members:
                self._start_join(member.peer, self.rng.random())

    def _run_tick(self):
        self.scheduler.run_for(TICK)
        if self._is_load_delayed():
            self.workload.postpone_load(self.now - TICK, TICK)
        self.workload.advance_to(self.now)
        if self._joining_names or self.workload.is_loading(self.now):
            self.last_change_time = self.now
        ranges = self.ranges
        for group in ranges:
            self._charge_growth(group)
            self._update_meters(group, len(ranges))
            self._check_capacities(group)
            if (self._leaving_names or self._overflowed_ids) and group.process:
                self._repeat_leave_requests(group)

    def _is_load_delayed(self):
        """Each batch has rows for every range that is being loaded, so it waits for the slowest."""
        return any(
            ring_range.is_full
            or (ring_range.get_row_rate() < math.inf and ring_range.load_paced_until > self.now)
            for ring_range in self.ranges
        )

    def _check_capacities(self, group):
        """A range refuses rows once 3 voters are full. A member leaves beyond its reserve."""
        uses = group.compute_uses()
        self._overflowed_ids.difference_update(member.id for member in uses)
        self._overflowed_ids.update(member.id for member in uses if uses[member] > OVERFLOW_USE)
        group.is_full = group.compute_refusal_use() > 1
        if group.is_full and self.first_refusal_row_count is None:
            self.first_refusal_row_count = self.workload.count_rows(KEY_SPACE)

    def _charge_growth(self, group):
        generation, row_count = group.state.generation, group.state.table.row_count
        previous_generation, previous_count = self._row_counts.get(group.id, (None, 0))
        self._row_counts[group.id] = generation, row_count
        if group.get_row_rate() < math.inf and generation == previous_generation:
            duration = (row_count - previous_count) / group.get_row_rate()
            group.load_paced_until = max(group.load_paced_until, self.now) + duration

    def _update_meters(self, group, range_count):
        """The query rate is a sum over members that update in turn, so it changes smoothly."""
        workload, interval = self.workload, group.interval
        query_rate = workload.compute_query_rate(interval, range_count)
        group.search_meter.event_count += workload.sample_event_count(TICK * query_rate)
        group.search_meter.update_rate(self.now)
        group.count_writes(workload.sample_written_keys(interval, TICK), TICK)
        if self.now >= group.next_maintenance_time:
            group.write_meter.update_rates()
            group.next_maintenance_time = self.now + MAINTENANCE_PERIOD * self.rng.uniform(0.5, 1.5)

    def _repeat_leave_requests(self, group):
        for member in group.members:
            if member.peer.name in self._leaving_names or member.id in self._overflowed_ids:
                request = membership_messages.MemberStatusRequest(group.id, member.id, True, None)
                group.process.spawn(_check_status(group, request))

    def _merge_record(self, record, delay):
        self._joiner_maps[delay].merge_record(record)
        for group in self.groups.values():
            if group.map_delay == delay:
                group.range_map.merge_record(record)

    async def _call_peer(self, method, request):
        await asyncio.sleep(COMMIT_DELAY)
        if method is membership_messages.OFFER_MEMBERSHIP:
            return generate_id(self.rng)
        if method is membership_messages.OFFER_TIMED_MEMBERSHIP:
            now = asyncio.get_running_loop().time()
            return membership_messages.TimedOffer(generate_id(self.rng), now, now)
        if method is membership_messages.CREATE_TIMED_GROUP:
            request = request[0]
        else:
            assert method is membership_messages.CREATE_GROUP
        if request.group_id not in self.groups:
            group = self._create_group(request.group_id, request.members)
            group.state.incoming = request.incoming
            group.elect_leader()
        return True

    def _deliver_notice(self, sender, peer, notice):
        if notice.member_id is None:  # A split was aborted.
            if group := self.groups.get(notice.group_id):
                self.dissolve_group(group)
            return
        if notice.next_group_id and isinstance(sender.last_action, Donate):
            self.action_counts["Donate"] += 1
        self._start_join(peer, COMMIT_DELAY, notice.next_group_id)

    def _create_group(self, group_id, members):
        group = ModelGroup(self, group_id, members, self.rng.choice(MAP_DELAYS))
        for record in self._joiner_maps[group.map_delay].get_records():
            group.range_map.merge_record(record)
        self.groups[group_id] = group
        return group

    def _start_join(self, peer, delay, group_id=None, is_new=False):
        self._joining_names.add(peer.name)
        self.scheduler.driver.spawn(self._join_group(peer, delay, group_id, is_new))

    async def _join_group(self, peer, first_delay, group_id, is_new):
        """Choose and retry as `Joiner` does."""
        await asyncio.sleep(first_delay)
        range_map = self._joiner_maps[self.rng.choice(MAP_DELAYS)]
        avoided_ids, delay = deque(maxlen=MAX_AVOIDED_GROUPS), FIRST_JOIN_DELAY
        while self._is_active(peer.name):
            large_ids = {
                record.group_id
                for record in range_map.get_records()
                if compute_use(peer, record.load.memory_bytes, record.load.byte_count)
                > self.max_join_use
            }
            if group_id is None or group_id in large_ids:
                excluded_ids = {*avoided_ids, *large_ids}
                record = choose_group(self.manifest, range_map, peer, self.rng, excluded_ids)
                group_id = record and record.group_id
            if group_id in large_ids:
                self._joining_names.discard(peer.name)  # It waits until a range fits.
                group_id = None
            if (group := self.groups.get(group_id)) and group.process:
                member = Member(generate_id(self.rng), peer, is_voter=False)
                request = membership_messages.JoinRequest(group_id, member, is_new)
                with contextlib.suppress(TopicringError, ProcessKilledError):
                    await group.process.run(group.reconfigurator.admit_member(request))
                if member.id in (member.id for member in group.members):
                    break
            avoided_ids.append(group_id)
            await asyncio.sleep(delay * self.rng.uniform(0.5, 1.5))
            group_id, delay = None, min(2 * delay, MAX_JOIN_DELAY)
        self._joining_names.discard(peer.name)

    def _create_peer(self, host, region, institution, capacity):
        name = f"peer{next(self._peer_numbers)}"
        level = UNKNOWN_LEVEL if capacity is None else encode_capacity(capacity * ROW_BYTES)
        peer = PeerInfo(name, f"{name}:7000", host, region, institution, PROTOCOL_VERSION)
        return replace(peer, memory_level=level, disk_level=level)

    def _is_active(self, name):
        return name not in self._leaving_names and name not in self.death_times


async def _check_status(group, request):
    if group.log.configuration.get_member(request.member_id):
        await group.reconfigurator.check_member_status(request)
