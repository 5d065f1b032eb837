"""The probe of a failed disk occupies no space afterwards."""

import asyncio

import pytest

from tests.support.simulation.script import run_script
from topicring.membership.lifecycle import DISK_PROBE_BYTES, DISK_RETRY_DELAY


@pytest.mark.parametrize("interruption", ["crash", "write failure"])
def test_peer_rejoins_after_a_restart_that_follows_an_interrupted_probe(interruption):
    async def interrupt_probe(controller):
        exchange, [group_id] = controller.exchange, controller.get_group_ids()
        node = controller.get_voters(group_id)[1]
        drive = node.drive
        drive.max_bytes = DISK_PROBE_BYTES
        drive.is_failing = True
        await exchange.wait_until_resolved(
            lambda: None if node.peer.membership.disk_error else "the disk has not failed"
        )
        drive.is_failing = interruption == "write failure"
        deadline = exchange.scheduler.now + 10 * DISK_RETRY_DELAY
        while (
            node.peer.membership.disk_error
            and drive.image.count_bytes() < DISK_PROBE_BYTES
            and exchange.scheduler.now < deadline
        ):
            await asyncio.sleep(1.0 if drive.is_failing else drive.mean_latency / 4)
        image = drive.image
        node.kill()
        drive.image, drive.is_failing = image, False  # The crash loses the writes in flight.
        node.start()
        await asyncio.sleep(60)
        assert drive.image.count_bytes() < DISK_PROBE_BYTES
        assert node.is_ready

    run_script(interrupt_probe, [6])
