"""An institution's `--max-peers` holds through restarts and simultaneous joins."""

import asyncio
from unittest import mock

from msgspec.structs import replace

from tests.support.open_bugs import mark_open_bug
from tests.support.simulation.script import define_script_test
from topicring.membership.peer_limit import reserve_peer_slot
from topicring.model.errors import QuotaExceededError
from topicring.raft.driver.log import ReplicatedLog
from topicring.trust.certificates import InstitutionLimits


def add_limited_node(exchange, name):
    exchange.verifier.institution_limits["lab"] = InstitutionLimits(1, max_peers=1)
    return exchange.add_node(exchange.add_host("region0", "lab"), f"{name}@lab")


async def start_member_and_waiting_peer(exchange):
    member = add_limited_node(exchange, "a")
    await exchange.wait_until(lambda: member.is_ready)
    waiting = add_limited_node(exchange, "b")
    await exchange.wait_until(lambda: waiting.peer and waiting.peer.membership.get_join_refusal())
    return member, waiting


@define_script_test(5, request_rate=1.0)
async def test_silent_member_counts_until_it_is_revoked(controller):
    exchange = controller.exchange
    member, waiting = await start_member_and_waiting_peer(exchange)
    for downtime in (15, 60):  # Unreachable, and absent.
        await member.stop()
        await asyncio.sleep(downtime)
        member.start()
        await exchange.wait_until(lambda: member.is_ready)
        assert waiting.replica is None
    member.decommission()
    for node in exchange.nodes.values():
        node.peer.endpoint.set_revocations(lambda name, _: name == member.name)
    async with asyncio.timeout(60):
        await exchange.wait_until(lambda: waiting.is_ready)


@define_script_test(5, 5, request_rate=1.0)
async def test_simultaneous_joiners_of_different_groups_share_the_limit(controller):
    exchange, group_ids = controller.exchange, controller.get_group_ids()

    async def choose_own_group(joiner, *_):
        is_first = joiner._context.endpoint.local.name == "a@lab"
        await asyncio.sleep(5 - exchange.scheduler.now % 5)
        return joiner._range_map.get_record(group_ids[is_first])

    async def change_late(*arguments):
        await asyncio.sleep(2)
        return await change_members(*arguments)

    change_members = ReplicatedLog.change_members
    with (
        mock.patch("topicring.membership.joiner.Joiner._choose_fitting_group", choose_own_group),
        mock.patch.object(ReplicatedLog, "change_members", change_late),
    ):
        nodes = [add_limited_node(exchange, name) for name in "ab"]
        await asyncio.sleep(90)
    [waiting] = [node for node in nodes if node.replica is None]
    assert "--max-peers" in waiting.peer.get_status().unready_reason
    waiting.decommission()


@define_script_test(5, request_rate=1.0)
async def test_peer_that_waits_for_the_limit_can_leave(controller):
    _, waiting = await start_member_and_waiting_peer(controller.exchange)
    async with asyncio.timeout(60):
        await waiting.process.run(waiting.peer.leave())
    waiting.decommission()


@define_script_test(3, request_rate=0.0)
async def test_lost_voter_is_replaced_at_the_limit_if_its_group_cannot_write(controller):
    exchange, [group_id] = controller.exchange, controller.get_group_ids()
    member, waiting = await start_member_and_waiting_peer(exchange)
    *_, other = (node for node in controller.get_voters(group_id) if node is not member)
    await other.process.run(other.peer.leave())
    other.decommission()
    await asyncio.sleep(20)
    assert waiting.replica is None
    member.decommission()
    async with asyncio.timeout(60):
        await exchange.wait_until(lambda: waiting.is_ready)


@mark_open_bug("10.231: a silent member of a group that cannot write is not counted")
@define_script_test(3, request_rate=0.0)
async def test_restart_in_a_group_of_three_admits_no_peer_beyond_the_limit(controller):
    exchange, [group_id] = controller.exchange, controller.get_group_ids()
    member, waiting = await start_member_and_waiting_peer(exchange)
    *_, other = (node for node in controller.get_voters(group_id) if node is not member)
    await other.process.run(other.peer.leave())
    other.decommission()
    await member.stop()
    await asyncio.sleep(60)
    member.start()
    await asyncio.sleep(120)
    assert not (member.is_ready and waiting.is_ready), "open bug"
    (waiting if member.is_ready else member).decommission()


@mark_open_bug("10.232: a new leader knows no reservation of its predecessor")
@define_script_test(5, 5, request_rate=1.0)
async def test_reserved_slot_outlives_a_change_of_leader(controller):
    group_ids = controller.get_group_ids()
    caller = controller.get_voters(group_ids[0])[-1]
    range_map, context = caller.peer.gossip.range_map, caller.peer.membership._context

    async def reserve_slot(name):
        joiner = replace(caller.info, name=f"{name}@lab", institution="lab")
        try:
            await caller.process.run(reserve_peer_slot(context, range_map, joiner, max_peers=1))
        except QuotaExceededError:
            return False
        return True

    assert [await reserve_slot(name) for name in "ab"] == [True, False]
    leaders = [controller.get_voters(group_id)[0] for group_id in group_ids]
    for leader in leaders:
        leader.kill()
    await asyncio.sleep(12)
    assert not await reserve_slot("b"), "open bug"
    for leader in leaders:
        leader.start()
