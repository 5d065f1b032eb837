"""A retained copy and the disk reserve of the member's own range."""

import asyncio

import pytest

from tests.support.open_bugs import mark_open_bug
from tests.support.simulation.recovery_harness import get_keys, sort_leader_last
from topicring.replica.space import IDLE_CHECK_PERIOD


@pytest.mark.parametrize(
    ("disk_ratio", "moved_share"),
    [
        (2.6, 0.5),
        (2.1, 0.5),
        pytest.param(2.1, 0.1, marks=mark_open_bug("8.173: the disk cannot hold both")),
    ],
)
def test_a_retained_copy_leaves_the_reserve_of_a_live_range_free(harness, disk_ratio, moved_share):
    @harness.run_test
    async def run_steps():
        source, target = await harness.start_groups(2)
        await harness.register_rows(5000)
        stale, *others = sort_leader_last(source)
        await asyncio.sleep(150)  # The deduplication records expire.
        row_count = len(get_keys(stale))
        stale.drive.capacity_bytes = int(
            disk_ratio * stale.replica.machine.estimate_size().byte_count
        )
        await asyncio.sleep(IDLE_CHECK_PERIOD + 3)
        assert not stale.replica.space.warning.message
        stale.kill()
        harness.request_handoff(others, target, share=moved_share)
        await harness.wait_until(lambda: len(get_keys(others[0])) < row_count)
        await asyncio.sleep(2)
        harness.destroy_nodes(target)
        stale.start()
        await asyncio.sleep(4 * IDLE_CHECK_PERIOD)
        assert stale.drive.image.quarantined
        assert stale.replica
        assert not stale.replica.space.warning.message, "open bug"
