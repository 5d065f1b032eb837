"""The groups that `recover --restore` can leave: 10 running peers in groups of 5, 2 and 3."""

import asyncio

from tests.support.open_bugs import mark_open_bug
from tests.support.simulation.run import run_scenario
from tests.support.simulation.scenario import build_plain_scenario
from tests.support.simulation.script import Controller
from topicring.model.ring import COPY_COUNT


@mark_open_bug("10.230: a group of 2 commits no merge, and no group donates a voter")
def test_group_of_two_gets_a_third_voter_from_its_neighbours():
    async def check_groups(exchange):
        controller = Controller(exchange)
        await exchange.restore_ring((5, 2, 3))
        await asyncio.sleep(180)
        voter_counts = [len(controller.get_voters(key)) for key in controller.get_group_ids()]
        assert min(voter_counts) >= COPY_COUNT, "open bug"

    run_scenario(build_plain_scenario(peer_count=10), None, check_groups)
