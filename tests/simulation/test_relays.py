"""A relay that has lost its routes hides no range."""

import asyncio

from tests.support.simulation.health_steps import get_voters, register_batch
from tests.support.simulation.interface import Shaper
from tests.support.simulation.network import Partition
from tests.support.simulation.run import apply_load, run_scenario
from tests.support.simulation.scenario import build_plain_scenario
from tests.support.simulation.script import define_script_test

LINK_IDLE_DURATION = 150.0


def test_requests_avoid_a_partner_that_reaches_only_its_own_region():
    async def cut_routes(exchange):
        await exchange.restore_ring((6, 6))
        async with apply_load(exchange) as workload:
            await workload.wait_for_initial_rows()
            await asyncio.sleep(LINK_IDLE_DURATION)
            client, partner, entry = workload.client, exchange.nodes["p5"], exchange.nodes["p11"]
            key = next(key for key in client.history.keys if key in partner.replica.state.interval)
            others = frozenset(exchange.nodes) - {partner.name, entry.name}
            exchange.fabric.add_partition(partition := Partition(frozenset([partner.name]), others))
            results = []
            for _ in range(8):
                results.append(await client.send_write(client.create_update(key), 2.0, entry))
                await asyncio.sleep(1.0)
            assert all(results[4:]), results
            exchange.fabric.remove_partition(partition)

    scenario = build_plain_scenario(peer_count=12, region_count=6, uniform_fraction=1.0)
    run_scenario(scenario, script=cut_routes)


@define_script_test(5, 5)
async def test_batch_is_acknowledged_whichever_follower_has_a_slow_downlink(controller):
    await asyncio.sleep(LINK_IDLE_DURATION)
    entry, results = controller.get_voters(controller.get_group_ids()[1])[2], []
    for follower in get_voters(controller)[1:]:
        shaper = Shaper(controller.exchange.scheduler, 20_000)
        with controller.degrade_interface(follower.host, downlink=shaper):
            # Over the slow link, the transfer takes 20 s, which is twice the timeout.
            results.append(await register_batch(controller, entry, row_count=400))
        await asyncio.sleep(30.0)
    assert all(results)
