"""Admission: founding, and the checks of a joiner's address, capacity and version."""

import asyncio
import contextlib
import itertools
from unittest import mock

import msgspec
import pytest

from tests.support.simulation.network import SimulatedNetwork
from tests.support.simulation.run import run_scenario
from tests.support.simulation.scenario import build_plain_scenario
from tests.support.simulation.script import define_script_test, run_script
from topicring.gossip.protocol import GossipProtocol
from topicring.membership.leadership.reconfigurator import Reconfigurator
from topicring.model.errors import InvalidRequestError, OverloadedError
from topicring.model.ring import Member
from topicring.protocol.membership_messages import JoinRequest
from topicring.protocol.method import NotSentError
from topicring.protocol.state_size import StateSize
from topicring.raft.driver.log import ReplicatedLog
from topicring.replica.state.machine import RangeMachine
from topicring.trust.certificates import InstitutionLimits


def intercept_connections(intercepted_address, handle_attempt):
    connect = SimulatedNetwork.connect

    async def connect_or_intercept(network, address, create_receiver, _):
        if address == intercepted_address:
            await handle_attempt()
        await connect(network, address, create_receiver)

    return mock.patch.object(SimulatedNetwork, "connect", connect_or_intercept)


async def delay_connection():
    await asyncio.sleep(30.0)


async def refuse_connection():
    raise ConnectionRefusedError("connection refused")


@define_script_test(5, request_rate=1.0)
async def test_joiner_survives_address_checks_that_time_out_for_a_minute(controller):
    exchange = controller.exchange
    node = exchange.add_node()
    with intercept_connections(node.address, delay_connection):
        await asyncio.sleep(60.0)
        assert node.replica is None
    await exchange.wait_until(lambda: node.is_ready)
    assert exchange.counters["fatal_exits"] == 0


@pytest.mark.parametrize(
    ("handle_attempt", "timeout"), [(refuse_connection, 10.0), (delay_connection, 150.0)]
)
def test_joiner_with_an_unreachable_address_exits(handle_attempt, timeout):
    async def add_unreachable_peer(controller):
        exchange = controller.exchange
        node = exchange.add_node()
        with intercept_connections(node.address, handle_attempt):
            async with asyncio.timeout(timeout):
                await exchange.wait_until(lambda: exchange.counters["fatal_exits"])
        assert node.stored_identity is None
        node.decommission()

    run_script(add_unreachable_peer, [5], request_rate=1.0, convergence_timeout=200.0)


@define_script_test(5, request_rate=1.0)
async def test_joiner_that_only_its_leader_cannot_reach_joins_later(controller):
    exchange, [group_id] = controller.exchange, controller.get_group_ids()
    leader, node = controller.get_voters(group_id)[0], exchange.add_node()
    connect, refused_addresses = SimulatedNetwork.connect, []

    async def connect_or_refuse(network, address, *arguments):
        if network.process is leader.process and address == node.address:
            refused_addresses.append(address)
            await refuse_connection()
        await connect(network, address, *arguments)

    with mock.patch.object(SimulatedNetwork, "connect", connect_or_refuse):
        await asyncio.sleep(60.0)
        assert len(refused_addresses) > 10 and node.replica is None
    await exchange.wait_until(lambda: node.is_ready)
    assert exchange.counters["fatal_exits"] == 0


@pytest.mark.parametrize("slow_attempt", [0, 1], ids=["identification", "offer"])
def test_founding_is_retried_after_a_timeout(slow_attempt):
    attempts = itertools.count()

    async def delay_one_connection():
        if next(attempts) == slow_attempt:
            await delay_connection()

    async def bootstrap_ring(exchange):
        with intercept_connections("p1.invalid:7000", delay_one_connection):
            await exchange.bootstrap_ring(3)

    assert run_scenario(build_plain_scenario(), script=bootstrap_ring).range_count == 1


def test_founding_fails_if_a_connection_is_refused():
    async def bootstrap_ring(exchange):
        refusal = intercept_connections("p1.invalid:7000", refuse_connection)
        with refusal, pytest.raises(NotSentError, match="refused"):
            await exchange.bootstrap_ring(3)

    assert run_scenario(build_plain_scenario(), script=bootstrap_ring).range_count == 0


@define_script_test(5)
async def test_newcomer_leaves_a_range_that_has_outgrown_its_record(controller):
    exchange, [group_id] = controller.exchange, controller.get_group_ids()
    admit_member = Reconfigurator.admit_member

    def grow_and_admit(reconfigurator, request):
        size = StateSize(1 << 20, 1 << 60)
        growth = mock.patch.object(RangeMachine, "estimate_table_size", return_value=size)
        patches.enter_context(growth)
        return admit_member(reconfigurator, request)

    with contextlib.ExitStack() as patches:
        patches.enter_context(mock.patch.object(Reconfigurator, "admit_member", grow_and_admit))
        node = exchange.add_node()
        await exchange.wait_until(lambda: node.replica, poll_interval=0.01)
        async with asyncio.timeout(10):
            await exchange.wait_until(lambda: node.replica is None, poll_interval=0.01)
        for _ in range(100):
            assert node not in exchange.get_group_nodes(group_id)
            await asyncio.sleep(0.1)
        assert "no range fits" in node.peer.membership.get_capacity_warning()


@define_script_test(5)
async def test_upgraded_group_admits_no_peer_of_an_earlier_version(controller):
    [group_id] = controller.get_group_ids()
    leader = controller.get_voters(group_id)[0]
    peer = msgspec.structs.replace(leader.info, name="old", version=leader.info.version - 1)
    request = JoinRequest(group_id, Member(1, peer, is_voter=False), verify_address=False)
    with pytest.raises(InvalidRequestError, match="upgrade topicring"):
        await leader.peer.membership.current.leader.reconfigurator.admit_member(request)


@define_script_test(5)
async def test_joiner_that_no_group_admits_for_its_version_exits(controller):
    exchange = controller.exchange
    node = exchange.add_node()
    node.kill()
    node.version -= 1
    node.start()
    async with asyncio.timeout(10):
        await exchange.wait_until(lambda: exchange.counters["fatal_exits"])
    node.decommission()


def delay_member_changes(delay):
    """Hold each change between its plan and its append, as a change of the lease mode does."""
    change_members = ReplicatedLog.change_members

    async def change_late(*arguments):
        await asyncio.sleep(delay)
        return await change_members(*arguments)

    return mock.patch.object(ReplicatedLog, "change_members", change_late)


@pytest.mark.parametrize(("failure_duration", "start_gap"), [(0, 0), (0, 1), (20, 0)])
def test_first_joiners_of_an_institution_cannot_exceed_its_limit(failure_duration, start_gap):
    """Only the joiners have the limit, and for `failure_duration` they do not send it."""

    async def add_joiners(controller):
        exchange, reconcile_with = controller.exchange, GossipProtocol.reconcile_with
        failure_end = exchange.scheduler.now + failure_duration

        async def receive_limit(protocol, peer, *arguments):
            if peer.institution == "lab":
                if exchange.scheduler.now < failure_end:
                    return False
                exchange.verifier.institution_limits["lab"] = InstitutionLimits(1, max_peers=1)
            return await reconcile_with(protocol, peer, *arguments)

        with (
            mock.patch.object(GossipProtocol, "reconcile_with", receive_limit),
            delay_member_changes(2),
        ):
            nodes = []
            for name in ("a@lab", "b@lab"):
                nodes.append(exchange.add_node(exchange.add_host("region0", "lab"), name))
                await asyncio.sleep(start_gap)
            await asyncio.sleep(60)
        [waiting] = [node for node in nodes if node.replica is None]
        assert "--max-peers" in waiting.peer.get_status().unready_reason
        waiting.decommission()

    run_script(add_joiners, [5], request_rate=1.0)


@define_script_test(10, request_rate=1.0)
async def test_joiner_counts_toward_the_member_limit_before_its_entry_is_applied(controller):
    exchange, [group_id] = controller.exchange, controller.get_group_ids()
    leader = controller.get_voters(group_id)[0]
    reconfigurator = leader.peer.membership.current.leader.reconfigurator
    peer = msgspec.structs.replace(leader.info, name="late")
    request = JoinRequest(group_id, Member(1, peer, is_voter=False), verify_address=False)
    target = "topicring.membership.leadership.reconfigurator.compute_member_limit"
    with mock.patch(target, return_value=11), delay_member_changes(5):
        node = exchange.add_node()
        await asyncio.sleep(3)
        assert len(leader.replica.log.latest_configuration.members) == 10
        with pytest.raises(OverloadedError, match="limit of 11 members"):
            await leader.process.run(reconfigurator.admit_member(request))
        await exchange.wait_until(lambda: node.is_ready)
