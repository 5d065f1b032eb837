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


@pytest.mark.parametrize("seed", range(3))
def test_leader_that_is_throttled_by_pauses_hands_over(seed):
    async def throttle_leader(controller):
        leader = get_voters(controller)[0]
        leader.process.set_cpu_share(1.0)
        for _ in range(6):
            leader.process.pause()
            await asyncio.sleep(0.6)
            leader.process.resume()
            await asyncio.sleep(0.002)
        assert not leader.replica.log.is_leader

    run_script(throttle_leader, (7,), seed=seed)
