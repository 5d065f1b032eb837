"""Handoffs in a ring of two releases."""

import asyncio

import pytest

from tests.support.simulation.script import run_script
from topicring.protocol.steps import Abort, Reserve
from topicring.transport.frames import PROTOCOL_VERSION


@pytest.mark.parametrize(("peer_count", "older_count"), [(10, 1), (10, 4), (10, 5), (11, 1)])
def test_older_learners_return_to_their_group_after_an_aborted_split(peer_count, older_count):
    async def abort_split(controller):
        exchange, [group_id] = controller.exchange, controller.get_group_ids()
        await exchange.wait_until(lambda: all(node.is_ready for node in exchange.nodes.values()))
        await controller.begin_handoff("split", group_id)
        await controller.wait_for_step(Reserve)
        leader = controller.get_voters(group_id)[0]
        assert leader.replica.log.configuration.version < PROTOCOL_VERSION
        leader.kill()
        leader.start()
        await controller.wait_for_step(Abort)
        await exchange.wait_until(lambda: len(exchange.get_group_nodes(group_id)) == peer_count)

    older_names = [f"p{5 + index}" for index in range(older_count)]
    run_script(abort_split, (peer_count,), older_names=older_names)


@pytest.mark.parametrize("older_count", [3, 5])
def test_last_older_group_keeps_its_range_while_2_voters_are_down(older_count):
    async def restart_voters(controller):
        exchange, group_ids = controller.exchange, controller.get_group_ids()
        voters = controller.get_voters(group_ids[1])
        for voter in voters[-2:]:
            voter.kill()
        controller.is_balancer_enabled = True
        await asyncio.sleep(60.0)
        assert controller.get_group_ids() == group_ids
        for voter in voters[-2:]:
            voter.start()
        await exchange.wait_until(lambda: all(node.is_ready for node in exchange.nodes.values()))

    older_names = [f"p{5 + index}" for index in range(older_count)]
    run_script(restart_voters, (5, 5), older_names=older_names, convergence_timeout=120.0)
