import asyncio
from unittest import mock

from tests.support.simulation.script import define_script_test
from topicring.cli.status import find_unsafe_reason
from topicring.server import views
from topicring.storage.disk import DiskSpace


@define_script_test(5)
async def test_voters_without_room_do_not_make_a_stop_safe(controller):
    *others, fourth, fifth = controller.get_voters(controller.get_group_ids()[0])

    def find_reason(node):
        status = views.describe_status(node.peer, None, None)
        return find_unsafe_reason(status, views.describe_ring(node.peer))

    def reduce_space(node):
        space = DiskSpace(free_bytes=60 << 20, total_bytes=100 << 30, used_bytes=1 << 20)
        return mock.patch.object(node.peer._context.disk, "measure_space", return_value=space)

    with reduce_space(fourth), reduce_space(fifth):
        await asyncio.sleep(25)
        assert all("room" in (find_reason(node) or "") for node in others)
        assert find_reason(fifth) is None
    await asyncio.sleep(25)
    assert not any(map(find_reason, others))
