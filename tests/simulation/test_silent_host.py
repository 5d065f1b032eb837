"""A silent host delays no read of a healthy range past a timeout of several round trips."""

import asyncio
import itertools

import pytest

from tests.support.simulation.exchange import divide_key_space
from tests.support.simulation.network import Partition
from tests.support.simulation.run import apply_load, run_scenario
from tests.support.simulation.scenario import build_plain_scenario

REGIONS = {"a": "west", "b": "west", "c": "east", "d": "east", "e": "south"}
ROUND_TRIPS = {("west", "east"): 0.08, ("west", "south"): 0.16, ("east", "south"): 0.12}
LINK_SETUP_DURATION = 100.0
TIMEOUT = 1.0


@pytest.mark.parametrize("silent_duration", [0.0, 8.0])
@pytest.mark.parametrize(
    "groups",
    [("cabde",) * 4, ("cabde", "cabde", "cbdee", "cadde")],
    ids=["one-member-on-each-host", "only-the-silent-host-in-the-region"],
)
def test_neighbours_of_a_silent_host_get_complete_answers(groups, silent_duration):
    """Each letter is a member on the host of that name, which is an institution of its own."""

    async def silence_host(exchange):
        fabric = exchange.fabric
        fabric.conditions.region_delay = 0.01
        fabric.wide_area_delays = {frozenset(key): time / 2 for key, time in ROUND_TRIPS.items()}
        hosts = {name: exchange.add_host(region, name) for name, region in REGIONS.items()}
        for names, interval in zip(groups, divide_key_space(len(groups)), strict=True):
            await exchange.store_group(1, interval, [exchange.create_node(hosts[n]) for n in names])
        for node in exchange.nodes.values():
            node.start()
        await exchange.wait_until_converged()
        async with apply_load(exchange) as workload:
            await workload.wait_for_initial_rows()
            await asyncio.sleep(LINK_SETUP_DURATION)
            client, nodes = workload.client, list(exchange.nodes.values())
            silent_names = frozenset(node.name for node in nodes if node.host is hosts["b"])
            entries = [node for node in nodes if node.host is hosts["a"]]
            fabric.add_partition(partition := Partition(silent_names))
            await asyncio.sleep(silent_duration)
            vectors = itertools.cycle(map(client.history.get_vector, client.history.keys))
            for _ in range(3):
                queries = [client.query(next(vectors), 1000, TIMEOUT, node) for node in entries]
                assert all(await asyncio.gather(*queries))
            fabric.remove_partition(partition)

    scenario = build_plain_scenario(peer_count=5 * len(groups), uniform_fraction=1.0)
    run_scenario(scenario, script=silence_host)
