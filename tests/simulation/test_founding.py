"""An exchange gets one ring, whatever `bootstrap` commands are run."""

import asyncio
from collections import defaultdict
from functools import partial
from unittest import mock

import pytest

from tests.support.open_bugs import mark_open_bug
from tests.support.simulation.disk_steps import cut_power, start_nodes
from tests.support.simulation.election_operator import wait_for_election
from tests.support.simulation.host import WALL_TIME_ORIGIN
from tests.support.simulation.network import SimulatedNetwork
from tests.support.simulation.run import run_scenario
from tests.support.simulation.scenario import build_plain_scenario
from tests.support.simulation.snapshot_steps import get_member_ids
from topicring.membership import founding
from topicring.membership.leadership import rebalancer
from topicring.membership.new_groups import OFFER_LIFETIME, FoundedGroup
from topicring.model.errors import ForbiddenError, InvalidRequestError
from topicring.model.ring import PeerInfo
from topicring.raft.driver.watermark import decode_watermark


async def check_overlapping_commands(exchange, first_nodes, second_nodes):
    create_group = founding.create_group

    async def create_group_late(*arguments):
        await asyncio.sleep(2.0)
        await create_group(*arguments)

    with mock.patch.object(founding, "create_group", create_group_late):
        first = asyncio.create_task(exchange.run_bootstrap(first_nodes))
        await asyncio.sleep(1.0)
        second = exchange.run_bootstrap(second_nodes, "second-administrator")
        results = await asyncio.gather(first, second, return_exceptions=True)
    assert len({node.peer.endpoint.ring_id for node in first_nodes + second_nodes} - {None}) == 1
    assert results[0] is None and isinstance(results[1], InvalidRequestError)


@pytest.mark.parametrize("first_index", [0, 4], ids=["same_peers", "some_shared_peers"])
def test_overlapping_commands_found_one_ring(first_index):
    async def run_commands(exchange):
        exchange.has_seeds = False
        nodes = await exchange.start_founders(10)
        second_nodes = nodes[first_index:][::-1]
        await check_overlapping_commands(exchange, nodes[: 10 - first_index], second_nodes)
        exchange.has_seeds = True
        exchange.replace_stale_seeds()

    run_scenario(build_plain_scenario(), script=run_commands)


@pytest.mark.parametrize("is_seed_running", [False, True])
def test_peers_that_join_a_ring_do_not_found_another(is_seed_running):
    async def run_commands(exchange):
        await exchange.bootstrap_ring(5)
        seed = next(iter(exchange.nodes.values()))
        if not is_seed_running:
            await seed.stop()
        with (
            mock.patch.object(exchange, "choose_seeds", return_value=[seed.address]),
            mock.patch("topicring.gossip.gossip.Gossip.dial_address"),
        ):
            nodes = [exchange.add_node() for _ in range(3)]
            await exchange.wait_until(lambda: all(node.peer for node in nodes))
            with pytest.raises(InvalidRequestError, match=f"--join {seed.address}"):
                await exchange.run_bootstrap(nodes)
        if not is_seed_running:
            seed.start()
        await exchange.wait_until(lambda: all(node.is_ready for node in nodes))

    run_scenario(build_plain_scenario(), script=run_commands)


def test_institution_cannot_found_a_ring():
    async def run_command(exchange):
        nodes = await exchange.start_founders(3)
        with (
            mock.patch.multiple(
                "tests.support.simulation.exchange",
                PeerInfo=partial(PeerInfo, institution="polar"),
                SimulatedNetwork=partial(SimulatedNetwork, institution="polar"),
            ),
            pytest.raises(ForbiddenError),
        ):
            await exchange.run_bootstrap(nodes)
        await exchange.run_bootstrap(nodes)

    run_scenario(build_plain_scenario(), script=run_command)


def test_command_waits_for_the_reservations_of_an_interrupted_one():
    async def run_commands(exchange):
        exchange.has_seeds = False
        nodes = await exchange.start_founders(3)
        with (
            mock.patch.object(founding, "create_group", side_effect=InvalidRequestError("Ctrl-C")),
            pytest.raises(InvalidRequestError, match="Ctrl-C"),
        ):
            await exchange.run_bootstrap(nodes)
        await nodes[0].stop()
        nodes[0].start()
        await exchange.wait_until(lambda: nodes[0].peer)
        await exchange.run_bootstrap(nodes)

    assert run_scenario(build_plain_scenario(), script=run_commands).range_count == 1


@pytest.mark.parametrize("is_direct", [True, False])
def test_commands_for_disjoint_peers_that_join_each_other_found_one_ring(is_direct):
    async def run_commands(exchange):
        async def start_nodes(count, seeds):
            with mock.patch.object(exchange, "choose_seeds", return_value=seeds):
                nodes = [exchange.add_node() for _ in range(count)]
                await exchange.wait_until(lambda: all(node.peer for node in nodes))
            return nodes

        founders = await exchange.start_founders(3)
        seeds = founders if is_direct else await start_nodes(1, [founders[0].address])
        others = await start_nodes(3, [seeds[0].address])
        with pytest.raises(InvalidRequestError, match="would never join"):
            await exchange.run_bootstrap(others)
        await asyncio.sleep(OFFER_LIFETIME + 1)
        await check_overlapping_commands(exchange, founders, others)

    run_scenario(build_plain_scenario(), script=run_commands)


def test_founders_that_name_each_other_need_no_answer_from_another_seed():
    async def run_command(exchange):
        late_node, *founders = await exchange.start_founders(3)
        await late_node.stop()
        seeds = [late_node.address, founders[0].address]
        with mock.patch.object(exchange, "choose_seeds", return_value=seeds):
            founders.append(exchange.add_node())
            await exchange.wait_until(lambda: founders[-1].peer)
        await exchange.run_bootstrap(founders)
        late_node.start()
        await exchange.wait_until(lambda: late_node.is_ready)

    run_scenario(build_plain_scenario(), script=run_command)


@pytest.mark.parametrize(
    "paused_count", [2, pytest.param(3, marks=mark_open_bug("10.412: their offers have expired"))]
)
def test_ring_forms_although_founders_are_paused_after_their_offers(paused_count):
    async def pause_founders(exchange):
        nodes, create_group = await exchange.start_founders(5), founding.create_group

        async def pause_and_create_group(*arguments):
            for node in nodes[:paused_count]:
                node.host.pause(stop_clock=False)
            await create_group(*arguments)

        with mock.patch.object(founding, "create_group", pause_and_create_group):
            command = asyncio.create_task(exchange.run_bootstrap(nodes))
            await asyncio.sleep(OFFER_LIFETIME + 5)
        for node in nodes[:paused_count]:
            node.host.resume()
        await asyncio.gather(command, asyncio.sleep(60), return_exceptions=True)
        assert all(node.is_ready for node in nodes), "open bug"

    run_scenario(build_plain_scenario(), script=pause_founders)


@pytest.mark.parametrize("sender_error", [-100.0, 100.0])
def test_founders_have_one_group_clock_before_their_first_leader(sender_error):
    """It shows the age of a memory snapshot from that time, whatever the sender's clock says."""
    store_replica, clock_errors = FoundedGroup.store_replica, defaultdict(list)

    async def found_and_split(exchange):
        async def store_and_record(group, context):
            await asyncio.sleep(context.runtime.rng.uniform(0, 2))
            stored = await store_replica(group, context)
            mark = decode_watermark(context.disk.read_watermark())
            assert mark.group_clock_offset == stored.group_clock_offset is not None
            group_time = context.runtime.get_time() + stored.group_clock_offset
            true_time = WALL_TIME_ORIGIN + exchange.scheduler.now
            clock_errors[group.request.group_id].append(group_time - true_time)
            return stored

        async def split_with_wrong_clock(runtime, endpoint, *arguments, **options):
            exchange.nodes[endpoint.local.name].host.wall_clock_error = sender_error
            return await founding.request_offer(runtime, endpoint, *arguments, **options)

        with (
            mock.patch.object(FoundedGroup, "store_replica", store_and_record),
            mock.patch.object(rebalancer, "request_offer", split_with_wrong_clock),
        ):
            founders = await exchange.start_founders(5)
            await exchange.run_bootstrap(founders, wall_clock_error=sender_error)
            for _ in range(5):
                exchange.add_node()
            await exchange.wait_until_converged()

    run_scenario(build_plain_scenario(), script=found_and_split)
    assert [len(errors) for errors in clock_errors.values()] == [5, 5]
    assert all(abs(error) < 0.3 for errors in clock_errors.values() for error in errors)
    assert all(max(errors) - min(errors) < 0.5 for errors in clock_errors.values())


@pytest.mark.parametrize("sender_error", [0.0, -30.0, 30.0])
def test_founders_keep_their_ids_if_the_other_three_reboot_and_elect_a_leader(sender_error):
    """That leader has no group clock, and starts one at its wall time."""

    async def reboot_majority(exchange):
        nodes = await exchange.start_founders(5)
        await exchange.run_bootstrap(nodes, wall_clock_error=sender_error)
        await exchange.wait_until(lambda: all(node.is_ready for node in nodes))
        rebooted, stopped = nodes[:3], nodes[3:]
        old_ids = get_member_ids(stopped)
        for node in nodes:
            node.kill()
        cut_power(rebooted)
        start_nodes(rebooted)
        await asyncio.sleep(20)
        await wait_for_election(exchange, rebooted[0])
        await exchange.wait_until(lambda: all(node.is_ready for node in rebooted))
        new_ids = get_member_ids(rebooted)
        start_nodes(stopped)
        await exchange.wait_until(lambda: all(node.is_ready for node in nodes))
        assert get_member_ids(stopped) == old_ids and get_member_ids(rebooted) == new_ids

    run_scenario(build_plain_scenario(), script=reboot_majority)
