"""Seeded runs under load, in which a group changes its voters and then loses most of its disks.

For a long run, set TOPICRING_LOST_MAJORITY_SEEDS to the number of seeds.
"""

import asyncio
import os

import pytest

from tests.support.simulation.disk_steps import cut_power, start_nodes
from tests.support.simulation.run import apply_load, run_scenario
from tests.support.simulation.scenario import build_plain_scenario

SEED_COUNT = int(os.environ.get("TOPICRING_LOST_MAJORITY_SEEDS", "16"))


async def lose_majority(exchange):
    rng = exchange.scheduler.create_rng("lost majority")
    await exchange.bootstrap_ring(exchange.scenario.peer_count)
    async with apply_load(exchange) as workload:
        await workload.wait_for_initial_rows()
        running, backups = list(exchange.nodes.values()), []
        exchange.choose_seeds = lambda node: [
            running_node.address for running_node in running if running_node is not node
        ]
        for _ in range(rng.randint(1, 3)):
            backups.append({node: node.drive.image for node in running})
            change = rng.choice(("none", "add", "replace", "replace"))
            if change == "replace":
                running.pop(rng.randrange(len(running))).kill()
                await asyncio.sleep(10)  # Only an unreachable voter is replaced.
            if change != "none":
                running.append(exchange.add_node())
            await asyncio.sleep(15)

        exchange.monitor.is_fault_model_exceeded = True
        *damaged, intact = running
        for node in sorted(damaged, key=lambda node: node.is_leader):
            node.kill()
            await asyncio.sleep(0.1)  # So `intact` gets every acknowledged write.
        intact.host.pause(stop_clock=False)
        for node in damaged:
            image = rng.choice(backups).get(node)
            if rng.random() < 0.1:
                continue
            if image and rng.random() < 0.3:
                node.drive.restore(image)  # After a reboot, nothing would reveal an old disk.
            else:
                node.drive.wipe()
                cut_power([node] if rng.random() < 0.5 else [])
        start_nodes(node for node in exchange.nodes.values() if node is not intact)
        await asyncio.sleep(30)
        intact.host.resume()


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_one_intact_copy_keeps_every_acknowledged_write(seed):
    peer_count = (3, 3, 4, 5)[seed % 4]
    scenario = build_plain_scenario(seed=seed, peer_count=peer_count, request_rate=3.0)
    run_scenario(scenario, script=lose_majority)
