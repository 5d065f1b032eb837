"""The stand-ins on which the ring model runs a leader's tasks: a replica, its log and a handoff.

A log entry commits after a fixed delay, and a copy takes a time proportional to its rows.
"""

import asyncio
import math
from types import SimpleNamespace
from unittest import mock

from topicring.balancing.balancer import Balancer
from topicring.gossip.pacing import PublicationPacer
from topicring.gossip.range_map import RangeMap
from topicring.membership.leadership import rebalancer
from topicring.membership.leadership.publisher import RecordPublisher
from topicring.membership.leadership.reconfigurator import Reconfigurator
from topicring.model.capacity import decode_capacity
from topicring.model.errors import UnavailableError
from topicring.model.impairment import Impairment
from topicring.model.ring import COPY_COUNT
from topicring.protocol import steps
from topicring.protocol.commands import decode_command
from topicring.protocol.handoff_messages import STEP_TIMEOUT, HandoffRefusedError
from topicring.protocol.raft_state import Configuration
from topicring.protocol.state_size import StateSize
from topicring.raft.driver.log import MemberHealth
from topicring.replica.handoff.capacity import POLL_CAPACITY, CapacityReply
from topicring.replica.handoff.driver import CANCEL_TIMEOUT, HandoffDriver
from topicring.replica.handoff.transitions import apply_source_step, apply_target_step
from topicring.replica.meter import RateMeter, WriteMeter
from topicring.replica.replica import Replica
from topicring.replica.state.range_state import RangeState
from topicring.replica.writes.pacing import GrowthLimit, RowLoad
from topicring.runtime.tasks import Signal

COMMIT_DELAY = 0.02
ELECTION_DELAY = 2.0
ROW_BYTES = 100


def get_capacity(peer):
    return decode_capacity(peer.memory_level) / ROW_BYTES


def compute_use(peer, memory_bytes, byte_count):
    """Return the larger of the shares of the memory and the disk of `peer`."""
    return max(
        memory_bytes / decode_capacity(peer.memory_level),
        byte_count / decode_capacity(peer.disk_level),
    )


class ModelTable:
    """The rows of the workload that lie in the group's interval."""

    def __init__(self, workload, state):
        self.count_rows = workload.count_rows
        self.sample_row_bytes = workload.sample_row_bytes
        self.get_key_at_rank = workload.get_key_at_rank
        self._state = state

    @property
    def row_count(self):
        return self.count_rows(self._state.interval)

    def count_outside_bounds(self, interval):
        return 0

    def delete_interval(self, interval):
        pass


class ModelLog:
    """Stands for the leader's `ReplicatedLog`."""

    def __init__(self, group, members):
        self.configuration = Configuration(1, members)
        self.term = self.last_index = 1
        self.leader = None
        self.caught_up_times = {}  # By member id.
        self._peer_names = {member.id: member.peer.name for member in members}
        self._group = group
        self._model = group.model

    @property
    def is_leader(self):
        return self.leader is not None

    @property
    def configuration_position(self):
        return self.term, self.configuration.index

    def get_member_health(self, member_id):
        now, members = self._model.now, self.configuration.members
        silence = now - self._model.death_times.get(self._peer_names[member_id], now)
        is_copying = now < self.caught_up_times.get(member_id, 0.0)
        return MemberHealth(
            silence,
            Impairment.CATCHING_UP if is_copying else None,
            peer=None,
            read_rate=self._group.search_meter.rate / len(members),
            needs_snapshot=True,  # No peer returns, so the model has no absent members.
            synced_index=0 if silence or is_copying else self.last_index,
        )

    def probe_members(self):
        return self.last_index

    def build_lineage(self):
        return None

    async def change_members(self, members, command):
        await asyncio.sleep(COMMIT_DELAY)
        self._count_copies({member.id for member in members})
        self._peer_names = {member.id: member.peer.name for member in members}
        self.last_index += 1
        self.configuration = Configuration(self.last_index, members)
        if command:
            self._group.apply_step(decode_command(command, dimensions=0))
        self._group.report_change()

    async def transfer_leadership(self, member_id):
        self._group.start_term(self.configuration.get_member(member_id))
        await asyncio.Future()  # The old leader's process has ended.

    def _count_copies(self, new_ids):
        """An added member copies the range, and a removed one abandons the rest of its copy."""
        model, interval = self._model, self._group.interval
        old_ids = {member.id for member in self.configuration.members}
        row_count, duration = model.workload.count_rows(interval), model.compute_copy_time(interval)
        for member_id in new_ids - old_ids:
            self.caught_up_times[member_id] = model.now + duration
            model.copied_row_count += row_count
        for member_id in old_ids - new_ids:
            remaining_time = max(0.0, self.caught_up_times.pop(member_id, 0.0) - model.now)
            model.copied_row_count -= row_count * min(1.0, remaining_time / duration)


class ModelGroup:
    """Stands for the leader's `Replica` and its `Gossip`."""

    build_record = Replica.build_record
    _summarize_handoff = Replica._summarize_handoff

    def __init__(self, model, group_id, members, map_delay):
        self.model = model
        self.id = group_id
        self.map_delay = map_delay
        self.range_map = RangeMap()
        self.state = RangeState(model.manifest)
        self.machine = SimpleNamespace(estimate_table_size=self._estimate_table_size, pending={})
        self.state.table = ModelTable(model.workload, self.state)
        self.log = ModelLog(self, members)
        self.changed = Signal()
        self.growth_limit = GrowthLimit()
        self.is_full = False
        self.load_paced_until = 0.0
        self._write_age = 0.0  # The writes of a tick are counted at its end.
        self.search_meter = RateMeter(model.now)
        self.write_meter = WriteMeter(lambda: model.now - self._write_age)
        self.space = SimpleNamespace(list_low_space_voters=list)
        self.next_maintenance_time = model.now
        self.last_action = None  # The last one that the balancer returned.
        self.process = None  # Of the current leader, like the next three.
        self.reconfigurator = self.rebalancer = self._publisher = None
        self._pacer = PublicationPacer(self.range_map)

    @property
    def interval(self):
        return self.state.interval

    @property
    def members(self):
        return self.log.configuration.members

    @property
    def identity(self):
        return SimpleNamespace(ring_id=1, group_id=self.id, member_id=self.log.leader.id)

    def count_writes(self, keys, duration):
        """Count one write for each of `keys`, spread over the last `duration` seconds."""
        for index, key in enumerate(keys, 1):
            self._write_age = duration * (1 - index / len(keys))
            self.write_meter.count_write(key)

    def compute_uses(self, added_size=None):
        """Return the share of its capacity that each member uses."""
        size, added = self._estimate_table_size(), added_size or StateSize(0, 0)
        totals = size.memory_bytes + added.memory_bytes, size.byte_count + added.byte_count
        return {member: compute_use(member.peer, *totals) for member in self.members}

    def compute_refusal_use(self):
        """Return the use of the third fullest voter. Above 1, the range refuses rows."""
        uses = sorted(use for member, use in self.compute_uses().items() if member.is_voter)
        return uses[-COPY_COUNT] if len(uses) >= COPY_COUNT else 0.0

    def measure_rows(self):
        size = self._estimate_table_size()
        return RowLoad(self.state.table.row_count, size.byte_count)

    def get_row_rate(self):
        """Return the rows a second that the leader accepts, of the size that it has."""
        stored = self.measure_rows()
        row = RowLoad(1, stored.byte_count / max(1, stored.row_count))
        delay = self.growth_limit.compute_delay(stored, row)
        return 1 / delay if delay else math.inf

    def elect_leader(self):
        voters = [member for member in self.members if member.is_voter]
        live = [voter for voter in voters if voter.peer.name not in self.model.death_times]
        if self.id in self.model.groups and 2 * len(live) > len(voters):
            self.start_term(live[0])

    def handle_death(self, name):
        voters = [member.peer.name for member in self.members if member.is_voter]
        has_quorum = 2 * len(set(voters) - self.model.death_times.keys()) > len(voters)
        if self.log.leader and (self.log.leader.peer.name == name or not has_quorum):
            self.end_term()
            self.model.scheduler.call_later(ELECTION_DELAY, self.elect_leader)

    def start_term(self, leader):
        """Start the product's tasks, as `LeaderTasks` does."""
        self.end_term()
        self.log.leader, self.log.term = leader, self.log.term + 1
        context = self.model.build_context(self)
        self.reconfigurator = Reconfigurator(context, self.range_map, self)
        readers = SimpleNamespace(standby_ids=(), substitute_ids=())  # Every member is a reader.
        self._publisher = RecordPublisher(self, self, self.reconfigurator, self.model, readers)
        with mock.patch.multiple(
            rebalancer, Balancer=self._create_balancer, HandoffDriver=ModelHandoffDriver
        ):
            self.rebalancer = rebalancer.Rebalancer(
                context, self.range_map, self, self.reconfigurator, self._publisher
            )
        self.process = self.model.start_process(leader.peer.name)
        for component in (self.reconfigurator, self._publisher, self.rebalancer):
            self.process.spawn(component.run())
        self._publisher.publish_record()

    def end_term(self):
        if self.process:
            self.process.kill()
        self.log.leader = self.process = None
        self.growth_limit = GrowthLimit()

    def publish_record(self, record):
        if self._pacer.admit_record(record, self.model.now):
            self.range_map.merge_record(record)
            self.model.spread_record(record)

    def merge_records(self, records):
        for record in records:
            self.range_map.merge_record(record)

    def report_change(self):
        self.model.last_change_time = self.model.now
        self.changed.notify()
        self._publisher.publish_record()

    async def propose(self, step, timeout):
        await asyncio.sleep(COMMIT_DELAY)
        return step is None or self.apply_step(step)

    def apply_step(self, step):
        if isinstance(step, steps.SourceStep):
            is_accepted = apply_source_step(self.state, step, self.log.last_index)
        else:
            is_accepted = apply_target_step(self.state, step)
        if is_accepted:
            self.report_change()
            if self.interval is None and self.state.handoff is None:
                self.model.scheduler.call_later(0, self.model.dissolve_group, self)
        return is_accepted

    def _create_balancer(self, *arguments):
        balancer = Balancer(*arguments)
        plan_action = balancer.plan_action

        def plan_enabled_action(*arguments):
            action = plan_action(*arguments)
            is_enabled = isinstance(action, self.model.enabled_actions)
            self.last_action = action if is_enabled else None
            return self.last_action

        balancer.plan_action = plan_enabled_action
        return balancer

    def _estimate_table_size(self):
        byte_count = ROW_BYTES * self.model.workload.measure_size(self.interval)
        return StateSize(byte_count, ROW_BYTES * self.state.table.row_count, byte_count, 0, 0)


class ModelHandoffDriver(HandoffDriver):
    """The steps from Freeze to Activate take no time, so no handoff is left half committed."""

    async def transfer_interval(self, outgoing, later_writes=None):
        source, handoff = self._replica, outgoing.handoff
        model = source.model
        target = await self._wait_for_target(handoff, STEP_TIMEOUT)
        if not await target.propose(steps.Reserve(handoff.id, handoff, outgoing.begin_index), None):
            raise HandoffRefusedError("the target refused Reserve")
        await asyncio.sleep(model.compute_copy_time(handoff.interval))
        await self._wait_for_target(handoff, STEP_TIMEOUT)

        target.state.incoming.phase = steps.TargetPhase.SEALED
        outgoing.phase = steps.SourcePhase.COMMITTED
        target.apply_step(steps.Adopt(handoff.id))
        source.apply_step(steps.Release(handoff.id, target.build_record()))
        target.apply_step(steps.Activate(handoff.id))
        # As with the product's handoff, each side has the other's record at once.
        source.range_map.merge_record(target.range_map.get_record(target.id))
        model.record_handoff(source, target, handoff.interval)

    async def keep_split_rows(self, outgoing):
        return False

    async def resume_handoff(self, outgoing):
        await self.finish_handoff(outgoing.handoff)

    def create_caller(self, participant):
        async def call_group(method, request, timeout, *_):
            await asyncio.sleep(COMMIT_DELAY)
            group = self._replica.model.groups.get(participant.group_id)
            if group is None or group.process is None:
                await asyncio.sleep(timeout)
                raise UnavailableError("the claimed group has no leader")
            if method is POLL_CAPACITY:
                uses = group.compute_uses(request.added_size)
                voters = [member for member in uses if member.is_voter]
                full_names = [voter.peer.name for voter in voters if uses[voter] > 1]
                return CapacityReply(len(voters) - len(full_names), full_names)
            return group.rebalancer.handle_claim(request)

        return SimpleNamespace(call=call_group, group_id=participant.group_id)

    async def cancel_reservation(self, handoff):
        target = await self._wait_for_target(handoff, CANCEL_TIMEOUT)
        if target.state.handoff is handoff:
            await target.propose(steps.Cancel(handoff.id), None)

    async def poll_source(self, incoming):
        source = self._replica.model.groups.get(incoming.handoff.source.group_id)
        if source is None or (source.process and source.state.handoff != incoming.handoff):
            await self._replica.propose(steps.Cancel(incoming.handoff.id), None)

    async def _wait_for_target(self, handoff, timeout):
        groups, now = self._replica.model.groups, self._replica.model.now
        while self._replica.model.now < now + timeout:
            if (target := groups.get(handoff.target.group_id)) is None:
                break
            if target.process:
                return target
            await asyncio.sleep(ELECTION_DELAY / 4)
        raise UnavailableError("the target has no leader")
