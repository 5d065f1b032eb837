"""Builds simulated exchanges, destroys their majorities and runs recoveries on them."""

import asyncio
import contextlib
import sys
from unittest import mock

from tests.support.simulation.exchange import Exchange
from tests.support.simulation.logs import capture_logs
from tests.support.simulation.network import SimulatedNetwork
from tests.support.simulation.recovery_operator import execute_plan, preview_recovery
from tests.support.simulation.scenario import generate_scenario
from tests.support.simulation.scheduler import Scheduler
from tests.support.simulation.workload import Workload
from topicring.curve.interval import KEY_SPACE, Interval
from topicring.membership.leadership.rebalancer import Rebalancer

# Longer than the time after which no member of a dead group names a leader.
LEADER_LOSS_DELAY = 10.0


class RecoveryHarness:
    """An exchange whose ranges move only when a test requests it."""

    def __init__(self, seed, monkeypatch, **options):
        self.scheduler = Scheduler(seed)
        scenario = generate_scenario(
            seed,
            peers_per_host=1,
            group_size=5,
            metric="l2",
            faults=(),
            convergence_timeout=200.0,
            **options,
        )
        self.exchange = Exchange(self.scheduler, scenario)
        self.workload = Workload(self.exchange)
        self.client = self.workload.client
        self.wait_until = self.exchange.wait_until
        self.is_balancing = True
        self._rng = self.scheduler.create_rng("recovery")
        self._requested_handoffs = {}
        self._dead_ids = []
        balance_group, monitor = Rebalancer._balance_group, self.exchange.monitor
        observe_replica = monitor.observe_replica

        async def balance_on_request(rebalancer, own):
            if request := self._requested_handoffs.pop(own.group_id, None):
                await rebalancer._hand_off_edge(own, *request)
            elif self.is_balancing:
                await balance_group(rebalancer, own)

        def observe_live_replica(replica):
            if replica.identity.group_id not in self._dead_ids:
                observe_replica(replica)

        monkeypatch.setattr(Rebalancer, "_balance_group", balance_on_request)
        monitor.observe_replica = observe_live_replica

    def run_test(self, test):
        with capture_logs(self.scheduler, sys.stdout):
            self.scheduler.run(test())

    async def start_groups(self, group_count, founder_count=5):
        """Return the nodes of each group, in key order."""
        await self.exchange.bootstrap_ring(founder_count)
        await self.register_rows(200)
        for _ in range(group_count - 1):
            await self.add_group()
        self.is_balancing = False
        await self.wait_until_stable()
        return self.get_groups()

    async def add_group(self):
        expected_count = len(self.get_groups()) + 1
        self.add_nodes(5)
        await self.wait_until(lambda: len(self.get_groups()) == expected_count)
        await self.exchange.wait_until_converged()

    async def wait_until_stable(self):
        await asyncio.sleep(16)  # Gossip stores the contacts of every peer.
        await self.exchange.wait_until_converged()

    def add_nodes(self, count):
        return [self.exchange.add_node() for _ in range(count)]

    def get_groups(self):
        groups = {}
        for node in self.exchange.nodes.values():
            if node.peer and (replica := get_replica(node)) and replica.state.interval:
                groups.setdefault(replica.identity.group_id, []).append(node)
        return sorted(groups.values(), key=lambda nodes: get_replica(nodes[0]).state.interval)

    def create_registration(self, row_count):
        dimensions = range(self.exchange.manifest.dimensions)
        vectors = [[self._rng.random() for _ in dimensions] for _ in range(row_count)]
        return self.client.create_registration("alpha", vectors, ["source"] * row_count)

    async def register_rows(self, row_count):
        assert await self.client.send_write(self.create_registration(row_count))

    def request_handoff(self, source, target, is_merge=False, share=0.5):
        """Move `share` of the rows of `source`, or all of them, to the adjacent `target`."""
        own, record = (get_replica(nodes[-1]).build_record() for nodes in (source, target))
        keys = get_keys(source[-1], own.interval)
        start, end = own.interval.start, own.interval.end
        is_upper = record.interval.start == end
        middle = keys[int(len(keys) * (1 - share if is_upper else share))]
        edge = Interval(middle, end) if is_upper else Interval(start, middle)
        self._requested_handoffs[own.group_id] = record, own.interval if is_merge else edge

    def destroy_nodes(self, nodes, group_id=None):
        """Remove a majority of one group, and exempt that group from the single-owner check."""
        group_id = group_id or nodes[0].stored_identity.group_id
        self._dead_ids.append(group_id)
        self.exchange.monitor.groups.pop(group_id, None)
        for node in nodes:
            node.decommission()

    def restore_nodes(self, nodes):
        for node in nodes:
            self.exchange.nodes[node.name] = node
            node.start()

    async def recover_ranges(self, node, kept_names=(), given_up_names=()):
        """Plan and run a recovery, with an administrator who grants anything."""
        await asyncio.sleep(LEADER_LOSS_DELAY)
        report = await preview_recovery(node, kept_names, given_up_names)
        await execute_plan(node, report)
        return report.takeovers

    @contextlib.contextmanager
    def refuse_connections(self, nodes):
        """Reset and refuse every connection between `nodes` and the other peers."""
        names, connect = {node.name for node in nodes}, SimulatedNetwork.connect

        async def connect_or_refuse(network, address, create_receiver, _):
            if (network.name in names) != (network.fabric.listeners[address].name in names):
                raise ConnectionRefusedError(f"{address} refused the connection")
            await connect(network, address, create_receiver)

        for node in nodes:
            for connection in list(node.network.connections):
                if connection.remote_name not in names:
                    connection.reset()
        with mock.patch.object(SimulatedNetwork, "connect", connect_or_refuse):
            yield

    async def check_nothing_is_lost(self):
        await self.wait_until_stable()
        await self.workload.check_service()

    def list_stored_keys(self):
        return [key for nodes in self.get_groups() for key in get_keys(nodes[0])]


def get_replica(node):
    return node.peer.membership.replica


def get_keys(node, interval=KEY_SPACE):
    rows = get_replica(node).state.table.scan(interval, 10_000)
    return [rows.get_key(index) for index in range(len(rows))]


def sort_leader_last(nodes):
    return sorted(nodes, key=lambda node: get_replica(node).log.is_leader)
