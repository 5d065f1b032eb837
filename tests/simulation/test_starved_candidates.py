import asyncio

import pytest

from tests.simulation.script import run_script
from tests.simulation.test_health import get_voters, limit_write_stall


@pytest.mark.parametrize("seed", range(3))
def test_starved_voter_that_wins_an_election_soon_hands_over(seed):
    async def starve_winner(controller):
        exchange, (leader, *followers) = controller.exchange, get_voters(controller)

        def find_winner():
            return next((node for node in followers if node.replica.log._node.leader), None)

        async with limit_write_stall(controller, exchange.nodes["p5"]):
            await asyncio.sleep(5)
            leader.kill()
            await exchange.wait_until(find_winner, poll_interval=0.0002)
            (winner := find_winner()).process.set_cpu_share(0.002)
            await asyncio.sleep(30)
        winner.process.set_cpu_share(1.0)
        leader.start()

    run_script(starve_winner, (7,), seed=seed)
