"""`topicring doctor` names each fault of a peer's machine, and no other."""

import asyncio

import pytest

from tests.support.simulation.health_steps import get_voters
from tests.support.simulation.interface import Shaper
from tests.support.simulation.script import define_script_test, run_script


def synchronise_clocks(controller):
    """Simulated clocks differ by up to the limit of the fault model, which draws a warning."""
    nodes = list(controller.exchange.nodes.values())
    for node in nodes:
        node.peer.runtime.get_wall_time = nodes[0].host.get_wall_time


async def find_failed_checks(node):
    findings = await node.process.run(node.peer.doctor.run_checks())
    return {finding.check for finding in findings if finding.outcome in ("failed", "warning")} - {
        "status"
    }


@pytest.mark.parametrize(
    ("changes", "expected_checks"),
    [
        ({}, set()),
        ({"inbound_dials": "drop"}, {"inbound port"}),
        ({"max_frame_bytes": 9000}, {"large frames"}),
        ({"uplink": 300_000}, {"upload"}),
        ({"downlink": 300_000}, {"download"}),
    ],
)
def test_network_faults_are_named(changes, expected_checks):
    async def run_steps(controller):
        node, scheduler = get_voters(controller)[1], controller.exchange.scheduler
        fields = {k: Shaper(scheduler, v) if "link" in k else v for k, v in changes.items()}
        synchronise_clocks(controller)
        await asyncio.sleep(2)
        with controller.degrade_interface(node.host, **fields):
            assert await find_failed_checks(node) == expected_checks

    run_script(run_steps, (5,))


@define_script_test(5)
async def test_faults_of_the_clock_the_disk_and_the_memory_are_named(controller):
    synchronise_clocks(controller)
    node = get_voters(controller)[1]
    runtime, get_wall_time = node.peer.runtime, node.peer.runtime.get_wall_time
    await asyncio.sleep(2)
    node.drive.hang_writes()
    runtime.available_memory, runtime.get_wall_time = 1, lambda: get_wall_time() + 2
    assert await find_failed_checks(node) == {"clock", "disk sync", "memory"}
    node.drive.resume_writes()
    runtime.available_memory, runtime.get_wall_time = 1 << 30, get_wall_time
