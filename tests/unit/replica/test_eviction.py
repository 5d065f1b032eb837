import asyncio
from unittest import mock

from tests.support.simulation.script import define_script_test
from topicring.replica.state import history


@define_script_test(5)
async def test_idle_group_evicts_records_after_the_retention(controller):
    [group_id] = controller.get_group_ids()
    nodes = controller.get_voters(group_id)
    key = controller.get_key(controller.get_interval(group_id))

    def count_records():
        return {node.peer.membership.replica.state.history.request_count for node in nodes}

    with mock.patch.object(history, "SOFT_REQUEST_LIMIT", 2):
        for _ in range(10):
            await controller.update_key(key, nodes[0])
        await asyncio.sleep(history.RETENTION_MS / 1000 - 10)
        assert min(count_records()) >= 10
        await asyncio.sleep(history.RETENTION_MS / 1000 + 20)
        assert count_records() == {2}
        await controller.update_key(key, nodes[0])
