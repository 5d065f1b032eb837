import asyncio
from unittest import mock

from tests.support.simulation.script import define_script_test
from topicring.protocol import steps
from topicring.replica.state import captured_writes


@define_script_test(5, 5)
async def test_only_batches_wait_for_a_copy_that_is_behind(controller):
    source_id, target_id = controller.get_group_ids()
    source, target = controller.get_voters(source_id), controller.get_voters(target_id)
    key = controller.get_key(controller.get_interval(source_id))
    vectors = [controller.client.history.get_vector(key)] * 2

    def send_batch(sources):
        request = controller.client.create_registration("publisher", vectors, sources)
        return asyncio.create_task(controller.send_write(request, source[0]))

    await controller.begin_handoff("shift", source_id, target_id)
    await controller.wait_for_step(steps.Stage, "appended")
    with mock.patch.object(captured_writes, "MAX_UNCOPIED_ROWS", 2):
        with controller.partition_nodes(source, target):
            await send_batch(["a", "b"])
            second_batch = send_batch(["c", "d"])
            await controller.update_key(key, source[0])
            await asyncio.sleep(0.5)
            assert not second_batch.done()
        await second_batch
