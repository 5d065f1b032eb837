"""A recovery keeps no second copy of a peer's rows in memory, and refuses what does not fit."""

import asyncio
from unittest import mock

import pytest

from tests.support.simulation.damage_steps import list_segment_paths
from tests.support.simulation.limit_steps import set_available_memory
from tests.support.simulation.recovery_harness import (
    LEADER_LOSS_DELAY,
    RecoveryHarness,
    get_keys,
    sort_leader_last,
)
from tests.support.simulation.recovery_operator import preview_recovery
from topicring.index import capture
from topicring.model.errors import UnavailableError
from topicring.raft.driver.machine import MEMORY_MARGIN_BYTES
from topicring.recovery.lost_copies import CHECK_PERIOD


@pytest.fixture
def harness(monkeypatch):
    harness = RecoveryHarness(0, monkeypatch)
    harness.exchange.monitor.observe_replica = lambda _: None
    return harness


def watch_opened_segments():
    return mock.patch.object(capture, "open_segment", wraps=capture.open_segment)


def test_survivor_plans_and_takes_over_with_the_segments_of_its_replica(harness):
    @harness.run_test
    async def run_steps():
        [[survivor, *lost]] = map(sort_leader_last, await harness.start_groups(1))
        assert await list_segment_paths(survivor)
        keys = get_keys(survivor)
        harness.destroy_nodes(lost)
        with watch_opened_segments() as open_segment:
            await harness.recover_ranges(survivor)
        assert get_keys(survivor) == keys and not open_segment.called


def test_lost_writes_are_found_without_rows_and_a_copy_that_does_not_fit_is_named(harness):
    @harness.run_test
    async def run_steps():
        [[stale, holder, *lost]] = map(sort_leader_last, await harness.start_groups(1))
        group = f"{stale.stored_identity.group_id:016x}"
        stale.kill()
        await harness.register_rows(50)
        await asyncio.sleep(2)
        assert await list_segment_paths(holder)
        harness.destroy_nodes([holder, *lost])
        await asyncio.sleep(70)
        stale.start()
        await harness.recover_ranges(stale)
        harness.restore_nodes([holder])
        await harness.wait_until(lambda: holder.drive.image.quarantined and holder.is_ready)
        holder.kill()
        holder.start()
        await harness.wait_until(lambda: holder.is_ready)
        with watch_opened_segments() as open_segment:
            await asyncio.sleep(3 * CHECK_PERIOD)
        assert "lost_writes" in holder.peer.get_status().faults and not open_segment.called

        await asyncio.sleep(LEADER_LOSS_DELAY)
        set_available_memory(holder, MEMORY_MARGIN_BYTES)
        with pytest.raises(UnavailableError, match=f"{holder.name} needs .* of group {group}"):
            await preview_recovery(stale, restored_groups=[group])
