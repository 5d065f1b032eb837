"""Scripted runs: a test chooses the handoffs, and acts at an exact step of one."""

import asyncio
import collections
import contextlib
from unittest import mock

from tests.support.simulation.network import Partition
from tests.support.simulation.run import apply_load, run_scenario
from tests.support.simulation.scenario import build_plain_scenario
from topicring.balancing.actions import Cut, Merge, Shift, Split
from topicring.balancing.balancer import Balancer
from topicring.coordinator.leases import LeaseVerifier
from topicring.curve.interval import Interval, increment_key
from topicring.model.batch import DescriptorBatch
from topicring.model.errors import TopicringError
from topicring.model.ring import VOTER_COUNT
from topicring.protocol.replica_messages import SCAN, ScanReply, ScanRequest
from topicring.protocol.steps import Begin, Finish
from topicring.replica.state.machine import RangeMachine
from topicring.transport.calls import resolve_future

_STEP_TIMEOUT = 60.0
_LEASE_RENEWAL_DELAY = 2.0


def run_script(script, group_sizes, log_stream=None, older_names=(), **options):
    """Run `script(controller)` on a ring with `group_sizes`, followed by the final checks."""

    async def run_phases(exchange):
        controller = Controller(exchange)
        exchange.older_names.update(older_names)
        with controller.install_hooks():
            await exchange.restore_ring(group_sizes)
            async with apply_load(exchange) as workload:
                controller.client = workload.client
                await workload.wait_for_initial_rows()
                await script(controller)
                controller.is_balancer_enabled = True

    scenario = build_plain_scenario(peer_count=sum(group_sizes), **options)
    return run_scenario(scenario, log_stream, run_phases)


def define_script_test(*group_sizes, **options):
    """Return a decorator that turns a script into a test function."""

    def wrap_script(script):
        def run_test():
            run_script(script, group_sizes, **options)

        return run_test

    return wrap_script


class Controller:
    def __init__(self, exchange):
        self.exchange = exchange
        self.client = None
        self.is_balancer_enabled = False
        self._actions = {}  # By group id: replaces the balancer's decisions.
        self._step_waiters = collections.defaultdict(list)

    @contextlib.contextmanager
    def install_hooks(self):
        plan_action = Balancer.plan_action
        track_entries, apply_entry = RangeMachine.track_entries, RangeMachine.apply_entry

        def plan_scripted_action(balancer, own, *args):
            if self.is_balancer_enabled:
                return plan_action(balancer, own, *args)
            return self._actions.get(own.group_id)

        def track_and_notify(machine, entries):
            track_entries(machine, entries)
            for entry in entries:
                command = machine.pending.get(entry.index)
                self._notify_waiters(command, "appended", command)

        def apply_and_notify(machine, entry):
            command = machine.pending.get(entry.index)
            result = apply_entry(machine, entry)
            self._notify_waiters(command, "applied", result)
            return result

        with (
            mock.patch.object(Balancer, "plan_action", plan_scripted_action),
            mock.patch.object(RangeMachine, "track_entries", track_and_notify),
            mock.patch.object(RangeMachine, "apply_entry", apply_and_notify),
        ):
            yield

    def get_group_ids(self):
        """Return the groups that own keys, in key order."""
        groups = self.exchange.monitor.groups
        owner_ids = [key for key, view in groups.items() if view.state.interval]
        return sorted(owner_ids, key=self.get_interval)

    def get_interval(self, group_id):
        return self.exchange.monitor.groups[group_id].state.interval

    def get_voters(self, group_id):
        """Return the voters' nodes, the leader first."""
        members = self.exchange.monitor.groups[group_id].members
        nodes = [self.exchange.nodes[member.peer.name] for member in members if member.is_voter]
        return sorted(nodes, key=lambda node: not node.is_leader)

    def get_key(self, interval):
        return next(key for key in self.client.history.keys if key in interval)

    async def begin_handoff(self, kind, source_id, target_id=None):
        """Start a "shift", "split" or "merge". Return its `Handoff` once Begin is appended."""
        if kind == "split":
            action = Split(Cut("high", 0.4, 0.6, "rows"), VOTER_COUNT)
        else:
            target = self.get_voters(target_id)[0].replica.build_record()
            side = "low" if target.interval < self.get_interval(source_id) else "high"
            is_merge = kind == "merge"
            action = Merge(target) if is_merge else Shift(target, Cut(side, 0.4, 0.6, "rows"))
        return await self.begin_action(source_id, action)

    async def begin_action(self, source_id, action):
        """Like the balancer, repeat a refused `action`: a learner may still be joining."""
        self._actions[source_id] = action
        try:
            return (await self.wait_for_step(Begin, "appended")).handoff
        finally:
            self._actions.pop(source_id, None)

    async def complete_handoff(self, kind, source_id, target_id=None):
        handoff = await self.begin_handoff(kind, source_id, target_id)
        await self.wait_for_step(Finish)
        return handoff

    async def wait_for_step(self, step_type, event="applied", node=None):
        """Resume right after the callback in which `node`, or any, next reaches the step.

        Returns the step for the event "appended", and its result for "applied".
        """
        future = asyncio.get_running_loop().create_future()
        self._step_waiters[step_type, event, node and node.label].append(future)
        try:
            async with asyncio.timeout(_STEP_TIMEOUT):
                return await future
        except TimeoutError:
            raise TimeoutError(f"no {step_type.__name__} was {event}") from None

    async def update_key(self, key, node):
        """Register `key` again with new metadata through `node`, and return the request."""
        return await self.send_write(self.client.create_update(key), node)

    async def send_write(self, request, node):
        if not await self.client.send_write(request, node=node):
            raise RuntimeError(f"a scripted write through {node.name} was not acknowledged")
        return request

    async def read_replica(self, key, caller, node, timeout=1.0):
        """Read `key` from `node` itself, without failover. Check any answer, and return if any."""
        history = self.client.history
        tick = history.take_tick()
        request = ScanRequest(Interval(key, increment_key(key)), 1, None, None, timeout)

        async def verify_lease(claim):
            impairment = asyncio.get_running_loop().create_future()
            verifier = LeaseVerifier(
                caller.peer.coordinator.clock_sources, 0.05, {node.name}, resolve_future
            )
            verifier.submit_reply(node.info, claim, impairment)
            return await impairment

        async def call_replica():
            """Like a coordinator, check a leased reply, and fall back to a quorum read."""
            with contextlib.suppress(TopicringError):
                reply = await caller.peer.endpoint.call(node.info, SCAN, request, timeout)
                if not getattr(reply, "lease", None) or await verify_lease(reply.lease):
                    return reply
                request.is_quorum_read = True
                return await caller.peer.endpoint.call(node.info, SCAN, request, timeout)

        reply = await caller.process.run(call_replica())
        if not isinstance(reply, ScanReply):
            return False
        rows = DescriptorBatch.decode(reply.rows, self.exchange.manifest.dimensions)
        history.check_listing(request.interval, rows, tick)
        return True

    async def open_link(self, caller, node):
        """Otherwise the calls of `caller` would take a relay, which a partition may cut off."""
        await caller.process.run(caller.peer.endpoint.open_link(node.address, _STEP_TIMEOUT))
        await asyncio.sleep(_LEASE_RENEWAL_DELAY)

    @contextlib.contextmanager
    def partition_nodes(self, inside, outside, **directions):
        inside_names = frozenset(node.label for node in inside)
        outside_names = frozenset(node.label for node in outside) - inside_names
        partition = Partition(inside_names, outside_names, **directions)
        self.exchange.fabric.add_partition(partition)
        yield
        self.exchange.fabric.remove_partition(partition)

    @contextlib.contextmanager
    def degrade_interface(self, host, **changes):
        """Set fields of the `Interface` of `host` during the block."""
        previous = {name: getattr(host.interface, name) for name in changes}
        self.exchange.fabric.update_interface(host, **changes)
        yield
        self.exchange.fabric.update_interface(host, **previous)

    def _notify_waiters(self, command, event, result):
        for name in (None, self.exchange.scheduler.current_process.name):
            for future in self._step_waiters.pop((type(command), event, name), ()):
                future.set_result(result)


def skip_fence_check():
    """That check also stops a restarted majority, and would hide the failure of another rule."""
    return mock.patch("topicring.raft.driver.log.ReplicatedLog.suspend_service", lambda _: None)
