"""One partly broken machine: others' writes go on, and the faulty peer names the cause."""

import asyncio
import contextlib
import io
from unittest import mock

import pytest

from tests.support.simulation.health_steps import (
    MAX_STALL,
    get_impairment,
    get_key,
    get_voters,
    limit_write_stall,
    register_batch,
)
from tests.support.simulation.interface import Shaper
from tests.support.simulation.runtime import SimulatedRuntime
from tests.support.simulation.script import define_script_test, run_script
from topicring.balancing.placement import SLOW_APPENDS_FAILED_AFTER
from topicring.health import member_health
from topicring.membership.leadership.transfer import LeadershipTransfer
from topicring.model.impairment import Impairment
from topicring.protocol.steps import Commit
from topicring.runtime.lag import LAG_MEASUREMENT_DURATION
from topicring.transport.link import Link


async def change_leader(controller):
    """Return the voters under a leader that has no bulk links."""
    leader = get_voters(controller)[0]
    await leader.stop()
    leader.start()
    await controller.exchange.wait_until_converged()
    return get_voters(controller)


@define_script_test(5)
async def test_leave_is_refused_while_two_other_disks_hang(controller):
    _, leaving, _, *faulty = get_voters(controller)
    for node in faulty:
        node.drive.hang_writes()
    await asyncio.wait_for(leaving.leave(), 60)  # No write has revealed the fault before.
    assert leaving.is_ready
    assert [get_impairment(node) for node in faulty] == [Impairment.SLOW_DISK] * 2
    assert not any(node.is_ready for node in faulty)
    for node in faulty:
        node.drive.resume_writes()


def test_leader_and_voter_with_hanging_disks_are_replaced():
    log_stream = io.StringIO()

    async def run_steps(controller):
        *faulty, writer, _, _ = get_voters(controller)
        async with limit_write_stall(controller, writer):
            for node in faulty:
                node.drive.hang_writes()
            await asyncio.sleep(25)
        assert set(faulty).isdisjoint(get_voters(controller))
        assert "handing over the leadership: slow_disk" in log_stream.getvalue()
        for node in faulty:
            assert f"demoting {node.name}: slow_disk" in log_stream.getvalue()
            node.drive.resume_writes()

    run_script(run_steps, (7,), log_stream)


@define_script_test(5)
async def test_each_of_a_majority_of_hanging_disks_is_named_by_its_peer(controller):
    voters = get_voters(controller)
    faulty = voters[:3]

    def find_reporting_nodes():
        return [node for node in voters if "slow_disk" in node.peer.get_status().faults]

    for node in faulty:
        node.drive.hang_writes()
    assert not await register_batch(controller, voters[3], 1)
    await asyncio.sleep(25)
    assert find_reporting_nodes() == faulty
    for node in faulty:
        node.drive.resume_writes()
    await controller.exchange.wait_until_converged()
    assert find_reporting_nodes() == []


@define_script_test(5)
async def test_hanging_disk_of_an_idle_group_is_found(controller):
    faulty = get_voters(controller)[1]
    await asyncio.sleep(10)
    faulty.drive.hang_writes()
    await asyncio.sleep(70)
    assert get_impairment(faulty) is Impairment.SLOW_DISK
    faulty.drive.resume_writes()


@define_script_test(6)
async def test_leader_whose_dials_fail_uses_its_open_links_and_hands_over(controller):
    leader, writer, *_ = await change_leader(controller)
    await asyncio.sleep(10)
    with controller.degrade_interface(leader.host, outbound_dials="drop"):
        async with limit_write_stall(controller, writer):
            assert await register_batch(controller, writer)
            await asyncio.sleep(12)
        assert get_impairment(leader) is Impairment.NO_OUTBOUND_LINKS and not leader.is_leader


@define_script_test(5)
async def test_idle_bulk_link_survives_a_stateful_firewall(controller):
    leader, writer, *_ = get_voters(controller)
    with controller.degrade_interface(leader.host, idle_timeout=60.0):
        assert await register_batch(controller, writer)
        await asyncio.sleep(65)
        assert await register_batch(controller, writer, timeout=1.0)


@pytest.mark.parametrize("policy", ["drop", "refuse"])
def test_leader_with_a_closed_port_gets_relayed_writes_and_hands_over(policy):
    async def run_steps(controller):
        leader = get_voters(controller)[0]
        writer = controller.get_voters(controller.get_group_ids()[1])[-1]
        with controller.degrade_interface(leader.host, inbound_dials=policy):
            writer.kill()
            writer.start()
            with controller.degrade_interface(writer.host, inbound_dials="refuse"):
                await controller.exchange.wait_until(lambda: writer.is_ready, poll_interval=0.01)
                assert await register_batch(controller, writer)
                assert leader.is_leader and not writer.peer.endpoint.is_connected(leader.info)
            await controller.exchange.wait_until(lambda: not leader.is_leader)
            assert get_impairment(leader) is Impairment.NO_INBOUND_LINKS

    run_script(run_steps, (5, 5))


@define_script_test(6)
async def test_voter_that_restarts_with_a_closed_port_loses_its_vote(controller):
    faulty = get_voters(controller)[1]
    await faulty.stop()
    with controller.degrade_interface(faulty.host, inbound_dials="drop"):
        faulty.start()
        await asyncio.sleep(25)
        assert get_impairment(faulty) is Impairment.NO_INBOUND_LINKS
        assert faulty not in get_voters(controller) and not faulty.is_ready


@define_script_test(5)
async def test_leader_with_a_thin_uplink_hands_over(controller):
    leader, writer, *_ = get_voters(controller)
    shaper = Shaper(controller.exchange.scheduler, 125_000)
    with controller.degrade_interface(leader.host, uplink=shaper):
        async with limit_write_stall(controller, writer):
            # One copy takes 13 s, and one for each follower would take 52 s.
            batches = [register_batch(controller, leader, 200, timeout=35) for _ in range(8)]
            assert all(await asyncio.gather(*batches))
        assert get_impairment(leader) is Impairment.SLOW_UPLINK and not leader.is_leader


@pytest.mark.parametrize("response_rate", [0, 1_200_000])
def test_leader_stays_if_responses_to_clients_delay_its_uplink(response_rate):
    async def run_steps(controller):
        leader = get_voters(controller)[0]
        with mock.patch.object(leader.replica.log, "get_own_delay") as get_own_delay:
            for step in range(60):  # The delay shows after 4 heartbeats.
                get_own_delay.return_value = 0.2 if step >= 8 else 0.0
                leader.peer.endpoint.overload.client_bytes += response_rate // 4
                await asyncio.sleep(0.25)
        assert leader.is_leader == bool(response_rate)

    run_script(run_steps, (5,))


@define_script_test(5)
async def test_leader_stays_if_received_bytes_delay_its_replies(controller):
    leader, scheduler = get_voters(controller)[0], controller.exchange.scheduler
    with (
        mock.patch.object(leader.replica.log, "get_own_delay", lambda: 0.2),
        mock.patch.object(Link, "get_received_bytes", lambda _: int(300_000 * scheduler.now)),
    ):
        await asyncio.sleep(15)
    assert leader.is_leader


@define_script_test(5, 5)
async def test_batch_in_transit_to_a_former_leader_is_sent_to_its_successor(controller):
    leader, successor, *_ = get_voters(controller)
    writer = controller.get_voters(controller.get_group_ids()[1])[-1]
    await asyncio.sleep(10)  # Until the writer has links to both of its partners.
    await controller.open_link(writer, leader)
    shaper = Shaper(controller.exchange.scheduler, 20_000)
    with controller.degrade_interface(leader.host, downlink=shaper):
        # The transfer would take over 20 s, and makes progress throughout.
        batch = asyncio.create_task(register_batch(controller, writer, row_count=400))
        await asyncio.sleep(1)
        successor_id = successor.replica.identity.member_id
        await leader.process.run(leader.replica.log.transfer_leadership(successor_id))
        assert await batch


@define_script_test(5)
async def test_thin_uplinks_of_all_members_cost_no_vote_and_few_elections(controller):
    voters, exchange = get_voters(controller), controller.exchange
    term = voters[0].replica.log.term
    with contextlib.ExitStack() as stack:
        for node in voters:
            shaper = Shaper(exchange.scheduler, 125_000)
            stack.enter_context(controller.degrade_interface(node.host, uplink=shaper))
        for _ in range(6):
            assert await register_batch(controller, voters[-1], 200, timeout=60)
    assert sum(get_impairment(node) is not None for node in voters) <= 2
    assert voters[0].replica.log.term <= term + 4


@define_script_test(5, 5)
async def test_handoff_completes_while_the_link_between_the_leaders_is_cut(controller):
    source_id, target_id = controller.get_group_ids()
    source, writer, *_ = controller.get_voters(source_id)
    handoff = await controller.begin_handoff("shift", source_id, target_id)
    await controller.wait_for_step(Commit, "appended")
    with controller.partition_nodes([source], controller.get_voters(target_id)[:1]):
        async with limit_write_stall(controller, writer, controller.get_key(handoff.interval)):
            await asyncio.sleep(12)


@pytest.mark.parametrize("is_empty", [True, False])
@pytest.mark.parametrize("voter_index", [0, 1])
def test_second_process_of_a_name_exits_and_disturbs_nobody(is_empty, voter_index):
    async def run_steps(controller):
        exchange, voters = controller.exchange, get_voters(controller)
        original, log = voters[voter_index], voters[-1].replica.log
        clone, configuration = exchange.add_clone(original), log.configuration
        if is_empty:
            clone.drive.wipe()
        async with limit_write_stall(controller, voters[-1], max_stall=1.0):
            clone.start()
            await asyncio.sleep(8)
        assert exchange.counters["fatal_exits"] and not clone.is_ready
        assert original.is_ready and log.configuration == configuration
        clone.decommission()

    run_script(run_steps, (5,))


@define_script_test(9)
async def test_newcomer_behind_an_mtu_black_hole_is_not_admitted(controller):
    node = controller.exchange.add_node()
    with controller.degrade_interface(node.host, max_frame_bytes=9000):
        await asyncio.sleep(20)
        assert node.stored_identity is None
        assert "MTU" in node.peer.get_status().unready_reason


@pytest.mark.parametrize("row_count", [20, 200])
def test_leader_behind_an_mtu_black_hole_hands_over(row_count):
    async def run_steps(controller):
        leader = get_voters(controller)[0]
        writer = controller.get_voters(controller.get_group_ids()[1])[-1]
        await asyncio.sleep(10)
        with controller.degrade_interface(leader.host, max_frame_bytes=9000):
            assert await register_batch(controller, writer, row_count)
            assert get_impairment(leader) is Impairment.MTU_BLACK_HOLE and not leader.is_leader

    run_script(run_steps, (5, 5))


@define_script_test(5)
async def test_resigned_leader_releases_its_lease_before_a_write_blocks_its_link(controller):
    async def request_link_check():
        leader.peer.endpoint.has_diverted.set()

    leader, writer, *_ = get_voters(controller)
    await asyncio.sleep(10)
    with controller.degrade_interface(leader.host, max_frame_bytes=9000):
        await leader.process.run(request_link_check())
        async with asyncio.timeout(MAX_STALL):
            while leader.is_leader:
                await asyncio.sleep(0.01)
        assert await register_batch(controller, writer, row_count=20, timeout=2.0)


@define_script_test(5)
async def test_leader_whose_host_is_delayed_hands_over(controller):
    leader, writer, *_ = get_voters(controller)
    await asyncio.sleep(5)
    with controller.degrade_interface(leader.host, extra_delay=0.15):
        async with limit_write_stall(controller, writer, max_stall=2.0):
            await asyncio.sleep(5)
    assert leader.replica.log.reported_impairment is Impairment.SLOW_UPLINK
    assert not leader.is_leader


@pytest.mark.parametrize("extra_delay", [0.7, 1.0])
@pytest.mark.parametrize("has_writes", [False, True])
def test_leader_whose_round_trips_exceed_the_heartbeat_interval_hands_over(extra_delay, has_writes):
    async def delay_leader(controller):
        leader, writer, *_ = get_voters(controller)
        await asyncio.sleep(5)
        with controller.degrade_interface(leader.host, extra_delay=extra_delay):
            deadline = controller.exchange.scheduler.now + 20
            while leader.is_leader and controller.exchange.scheduler.now < deadline:
                if has_writes:
                    await register_batch(controller, writer, row_count=1)
                await asyncio.sleep(0.3)
            assert not leader.is_leader
        assert leader.replica.log.reported_impairment is Impairment.SLOW_UPLINK

    run_script(delay_leader, (5,), request_rate=0.0)


@define_script_test(9)
async def test_unresponsive_leader_hands_over_and_blames_nobody(controller):
    leader, writer, *_ = get_voters(controller)
    others = [node for node in controller.exchange.nodes.values() if node is not leader]
    leader.process.set_cpu_share(0.002)
    await controller.update_key(get_key(controller), writer)
    await asyncio.sleep(2)
    assert await register_batch(controller, writer)
    for _ in range(40):
        await asyncio.sleep(0.5)
        assert not any(get_impairment(node) is Impairment.SLOW_DISK for node in others)
    assert not leader.is_leader
    leader.process.set_cpu_share(1.0)


@define_script_test(5)
async def test_member_that_starts_throttled_does_not_pass_for_distant(controller):
    _, writer, faulty, *_ = get_voters(controller)
    await faulty.stop()
    with controller.degrade_interface(faulty.host, extra_delay=0.12):
        async with limit_write_stall(controller, writer):
            faulty.start()
            await asyncio.sleep(10)
            assert faulty.is_ready  # It is only distant.
            with mock.patch.object(member_health, "measure_lag", create_lag_source(faulty, 0.06)):
                await faulty.stop()
                faulty.start()
                await asyncio.sleep(10)
                assert get_impairment(faulty) is Impairment.SLOW_APPENDS


def create_lag_source(node, lag):
    async def measure_lag(runtime):
        await asyncio.sleep(LAG_MEASUREMENT_DURATION)
        return lag if node.peer and runtime is node.peer.runtime else 0.0

    return measure_lag


async def send_queries(controller, nodes, rate, duration):
    vector = controller.client.history.get_vector(get_key(controller))
    queries = []
    for _ in range(round(rate * duration)):
        queries += [asyncio.create_task(controller.client.query(vector, 1, node=n)) for n in nodes]
        await asyncio.sleep(1 / rate)
    await asyncio.gather(*queries)


@define_script_test(5)
async def test_leader_with_a_tenth_of_a_core_hands_over(controller):
    leader, writer, *_ = get_voters(controller)
    async with limit_write_stall(controller, writer):
        leader.process.set_cpu_share(0.1)
        await send_queries(controller, [leader], rate=200, duration=MAX_STALL)
    assert leader.replica.log.reported_impairment is Impairment.CPU_STARVED
    assert not leader.is_leader
    assert any("this peer is impaired" in warning for warning in leader.peer.get_status().warnings)
    leader.process.set_cpu_share(1.0)
    await asyncio.sleep(3)  # Until the shedding has ended.


@define_script_test(7)
async def test_general_overload_demotes_nobody(controller):
    voters, nodes = get_voters(controller), list(controller.exchange.nodes.values())
    for node in nodes:
        node.process.set_cpu_share(0.02)
    async with limit_write_stall(controller, voters[1]):
        await send_queries(controller, nodes, rate=30, duration=20)
    assert get_voters(controller) == voters
    assert not any(node.replica.log.reported_impairment for node in nodes)
    for node in nodes:
        node.process.set_cpu_share(1.0)
    await asyncio.sleep(3)  # Until the shedding has ended.


@define_script_test(7)
async def test_lagging_leader_and_late_voter_stay_while_all_hosts_are_full(controller):
    voters = leader, writer, late, *_ = get_voters(controller)
    await asyncio.sleep(5)
    with mock.patch.object(SimulatedRuntime, "get_spare_cpu_time", lambda _: 0.0):
        async with limit_write_stall(controller, writer):
            await asyncio.sleep(3)
            leader.process.set_cpu_share(0.1)
            with controller.degrade_interface(late.host, extra_delay=0.3):
                await send_queries(controller, [leader], rate=200, duration=15)
        assert get_voters(controller) == voters
        assert not any(map(get_impairment, voters))
    leader.process.set_cpu_share(1.0)
    await asyncio.sleep(3)  # Until the shedding has ended.


@define_script_test(7)
async def test_unresponsive_leader_stays_while_all_hosts_are_full(controller):
    leader, writer, *_ = get_voters(controller)
    term = leader.replica.log.term
    with mock.patch.object(SimulatedRuntime, "get_spare_cpu_time", lambda _: 0.0):
        async with limit_write_stall(controller, writer):
            await asyncio.sleep(10)
            with mock.patch.object(LeadershipTransfer, "_sample_timer", sample_starved_timer):
                await asyncio.sleep(40)
    assert leader.replica.log.term == term


async def sample_starved_timer(_, delay):
    await asyncio.sleep(delay)
    return True, False


@define_script_test(7)
async def test_only_a_hung_disk_is_blamed_while_all_hosts_are_full(controller):
    leader, writer, *_ = get_voters(controller)
    with mock.patch.object(SimulatedRuntime, "get_spare_cpu_time", lambda _: 0.0):
        async with limit_write_stall(controller, writer):
            await asyncio.sleep(5)
            leader.drive.hang_writes()
            await controller.exchange.wait_until(lambda: leader.replica.log._writer._is_writing)
            await asyncio.sleep(8)
            assert leader.replica.log.is_leader
            await asyncio.sleep(6)
            assert not leader.replica.log.is_leader
    leader.drive.resume_writes()


@pytest.mark.parametrize("delay", [0.5, 2.0, 4.9])
def test_learner_that_dies_after_the_voters_of_its_host_is_not_promoted(delay):
    async def run_steps(controller):
        exchange = controller.exchange
        await asyncio.sleep(10)
        leader, *followers = get_voters(controller)
        hosts = [node.host for node in followers if node.host is not leader.host]
        nodes = [n for n in exchange.nodes.values() if n.host is max(hosts, key=hosts.count)]
        for node in sorted(nodes, key=lambda node: node not in followers):
            await asyncio.sleep(0 if node in followers else delay)
            node.kill()
        await asyncio.sleep(12)
        assert len(get_voters(controller)) == 5 and set(nodes).isdisjoint(get_voters(controller))
        await controller.update_key(get_key(controller), leader)
        for node in nodes:
            node.start()

    run_script(run_steps, (9,), peers_per_host=3)


@define_script_test(7)
async def test_late_voter_stays_while_only_its_own_host_is_saturated(controller):
    voters = _, writer, late, *_ = get_voters(controller)
    await asyncio.sleep(5)
    with (
        mock.patch.object(late.peer.runtime, "get_spare_cpu_time", lambda: 0.0),
        controller.degrade_interface(late.host, extra_delay=0.3),
    ):
        async with limit_write_stall(controller, writer):
            await asyncio.sleep(1.5 * SLOW_APPENDS_FAILED_AFTER)
        assert get_voters(controller) == voters


@pytest.mark.parametrize("event", ["crash", "leave", "saturation"])
def test_saturated_voter_is_replaced_once_another_voter_is_not_healthy(event):
    async def run_steps(controller):
        _, writer, late, other, _ = get_voters(controller)
        await asyncio.sleep(5)
        with contextlib.ExitStack() as stack:
            for node in (late, other) if event == "saturation" else (late,):
                stack.enter_context(
                    mock.patch.object(node.peer.runtime, "get_spare_cpu_time", float)
                )
                stack.enter_context(controller.degrade_interface(node.host, extra_delay=0.3))
            async with limit_write_stall(controller, writer):
                await asyncio.sleep(1.2 * SLOW_APPENDS_FAILED_AFTER)
                if event == "crash":
                    other.kill()
                elif event == "leave":
                    await asyncio.wait_for(other.leave(), 30)
                await asyncio.sleep(15)
            assert late not in get_voters(controller)
        if event == "crash":
            other.start()

    run_script(run_steps, (8,))
