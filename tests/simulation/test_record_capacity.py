"""The room check before a handoff includes the deduplication records that move with the rows."""

import asyncio

from tests.support.simulation.limit_steps import get_size, remove_limits
from tests.support.simulation.script import define_script_test
from topicring.balancing.actions import Merge
from topicring.replica.space import IDLE_CHECK_PERIOD


@define_script_test(5, 5, initial_row_count=400, uniform_fraction=1.0)
async def test_merge_does_not_begin_without_room_for_the_records(controller):
    exchange, (source_id, target_id) = controller.exchange, controller.get_group_ids()
    leader, targets = controller.get_voters(source_id)[0], controller.get_voters(target_id)
    while leader.replica.state.history.estimate_bytes()[0] < 600_000:
        request = controller.client.create_registration(
            "publisher", [[0.01, 0.01]] * 500, list(map(str, range(500)))
        )
        await controller.send_write(request, leader)
    for node in targets:
        node.drive.capacity_bytes = 600_000 + 3 * get_size(node).byte_count
    await asyncio.sleep(IDLE_CHECK_PERIOD + 3)
    assert not any(node.replica.space.warning.message for node in targets)
    merge = Merge(targets[0].replica.build_record())
    attempt = asyncio.ensure_future(controller.begin_action(source_id, merge))
    await asyncio.sleep(30)
    assert not attempt.done(), "the merge began"
    remove_limits(exchange)
    await attempt
