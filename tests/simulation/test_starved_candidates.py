import asyncio

import pytest

from tests.support.simulation.health_steps import get_impairment, get_voters, limit_write_stall
from tests.support.simulation.script import run_script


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
        await pause_repeatedly([leader], 0.6, 6)
        assert not leader.replica.log.is_leader

    run_script(throttle_leader, (7,), seed=seed)


@pytest.mark.parametrize(("pause_duration", "pause_count"), [(0.6, 3), (0.6, 8), (1.2, 3)])
def test_leader_does_not_resign_if_its_voters_are_paused_too(pause_duration, pause_count):
    async def pause_host(controller):
        nodes = list(controller.exchange.nodes.values())
        await pause_repeatedly(nodes, pause_duration, pause_count)
        await asyncio.sleep(5)
        assert not any(map(get_impairment, nodes))

    run_script(pause_host, (7,))


@pytest.mark.parametrize("pause_duration", [0.15, 0.35])
def test_leader_that_is_throttled_by_short_pauses_hands_over(pause_duration):
    async def throttle_leader(controller):
        leader = get_voters(controller)[0]
        await pause_repeatedly([leader], pause_duration, round(3 / pause_duration))
        assert not leader.replica.log.is_leader

    run_script(throttle_leader, (7,))


async def pause_repeatedly(nodes, pause_duration, pause_count):
    for node in nodes:
        node.process.set_cpu_share(1.0)
    for _ in range(pause_count):
        for node in nodes:
            node.process.pause()
        await asyncio.sleep(pause_duration)
        for node in nodes:
            node.process.resume()
        await asyncio.sleep(0.002)
