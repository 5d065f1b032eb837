import asyncio
from unittest import mock

from tests.support.simulation.script import define_script_test
from tests.support.simulation.write_steps import delete_absent_key
from topicring.protocol.replica_messages import RowOutcome
from topicring.runtime.overload import TARGET_LAG, OverloadMonitor


@define_script_test(5, 5)
async def test_writes_share_appends_only_while_the_leader_lags(controller):
    leader, follower, *_ = controller.get_voters(controller.get_group_ids()[0])

    async def send_deletion(delay):
        await asyncio.sleep(delay)
        return await delete_absent_key(controller, leader, may_relay=False)

    async def count_appends():
        machine = follower.replica.machine
        with mock.patch.object(machine, "track_entries", wraps=machine.track_entries) as tracker:
            replies = await asyncio.gather(*(send_deletion(0.02 * step) for step in range(1, 11)))
        assert [reply.outcomes for reply in replies] == [bytes([RowOutcome.ABSENT])] * 10
        return tracker.call_count

    assert await count_appends() == 10
    with mock.patch.object(OverloadMonitor, "sustained_lag", TARGET_LAG):
        assert await count_appends() == 3  # The period is a quarter of the 0.5 s timeout.
