"""Leased reads while the monotonic clocks of two hosts stop, one after the other."""

import asyncio
import contextlib

import pytest

from tests.simulation.script import run_script
from topicring.transport.clock import MIN_STOP_GAP

STOP_DURATION = 6.0


@pytest.mark.parametrize("is_isolated", [False, True])
@pytest.mark.parametrize("stop_count", [1, 60])
def test_reader_refuses_if_its_clock_stopped_after_that_of_the_caller(stop_count, is_isolated):
    async def stop_both_clocks(controller):
        own_id, other_id = controller.get_group_ids()
        voters, (*others, caller) = map(controller.get_voters, (own_id, other_id))
        key, reader = controller.get_key(controller.get_interval(own_id)), voters.pop()
        others += voters
        await controller.open_link(caller, reader)
        with (
            controller.partition_nodes([caller], others if is_isolated else []),
            contextlib.ExitStack() as reader_partition,
        ):
            with controller.partition_nodes([caller], [reader]):
                for _ in range(stop_count):
                    await caller.host.stop_clock(STOP_DURATION / stop_count)
                    await asyncio.sleep(0.05)
                await asyncio.sleep(MIN_STOP_GAP)
                reader_partition.enter_context(controller.partition_nodes([reader], others))
                await asyncio.gather(
                    reader.host.stop_clock(STOP_DURATION), controller.update_key(key, voters[0])
                )
                # As on a quiet link, no frame from between the two stops reaches the reader.
                for connection in list(reader.network.connections):
                    connection.reset()
            await controller.read_replica(key, reader, caller)  # Opens a new link.
            assert not await controller.read_replica(key, caller, reader, timeout=0.2)
            assert reader.replica.log.has_lease()
            assert caller.peer.endpoint.is_connected(reader.info)

    run_script(stop_both_clocks, [5, 5])
