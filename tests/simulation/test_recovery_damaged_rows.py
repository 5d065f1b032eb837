"""`recover` founds no group from a damaged file, and loses only the rows that no copy has."""

import asyncio

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from tests.support.open_bugs import mark_open_bug
from tests.support.simulation.damage_steps import (
    damage_row,
    find_unreadable_keys,
    list_segment_paths,
)
from tests.support.simulation.recovery_harness import (
    LEADER_LOSS_DELAY,
    RecoveryHarness,
    get_keys,
    sort_leader_last,
)
from tests.support.simulation.recovery_operator import execute_plan, preview_recovery
from topicring.model.errors import OutcomeUnknownError, UnavailableError
from topicring.model.request_id import generate_request_id
from topicring.recovery import procedure, quarantine, service
from topicring.recovery.lost_copies import CHECK_PERIOD
from topicring.replica.row_repair import RowRepairer


@pytest.fixture
def harness(monkeypatch):
    async def repair_nothing(_):
        return False

    # A running member repairs the damage that it knows of, but not before every recovery.
    monkeypatch.setattr(RowRepairer, "repair_segments", repair_nothing)
    harness = RecoveryHarness(0, monkeypatch, metadata_bytes=4000)
    harness.exchange.monitor.observe_replica = lambda _: None
    return harness


async def list_alerting_names(harness):
    await asyncio.sleep(4 * CHECK_PERIOD)
    nodes = (node for node in harness.exchange.nodes.values() if node.peer)
    return {node.name for node in nodes if "lost_writes" in node.peer.get_status().faults}


async def lose_majority(harness, is_second_behind=False):
    """Return the two survivors, and their rows."""
    [nodes] = await harness.start_groups(1)
    first, second, *lost = sort_leader_last(nodes)
    for node in (first, second):
        await list_segment_paths(node)
    if is_second_behind:
        second.kill()
        await harness.register_rows(5)
        await asyncio.sleep(2)
    keys = get_keys(first)
    harness.destroy_nodes(lost)
    if is_second_behind:
        second.start()
    await asyncio.sleep(LEADER_LOSS_DELAY)
    return first, second, keys


async def check_recovered_range(harness, expected_keys):
    harness.add_nodes(3)
    await harness.wait_until(lambda: all(n.is_ready for n in harness.exchange.nodes.values()))
    [nodes] = harness.get_groups()
    assert len(nodes) == 5
    for node in nodes:
        assert get_keys(node) == expected_keys and not find_unreadable_keys(node)
    assert not await list_alerting_names(harness)
    await harness.register_rows(1)


@pytest.mark.parametrize("damaged_index", [0, 1])
def test_intact_copy_is_preferred_to_an_equal_damaged_one(harness, damaged_index):
    @harness.run_test
    async def run_steps():
        *survivors, keys = await lose_majority(harness)
        damage_row(survivors[damaged_index], 0.5)
        report = await preview_recovery(survivors[0])
        assert [takeover.peer for takeover in report.takeovers] == [
            survivors[1 - damaged_index].name
        ]
        assert report.damaged_counts is UNSET
        await execute_plan(survivors[0], report)
        await check_recovered_range(harness, keys)


@pytest.mark.parametrize("is_second_behind", [False, True])
def test_damaged_rows_are_taken_from_another_copy(harness, is_second_behind):
    @harness.run_test
    async def run_steps():
        first, second, keys = await lose_majority(harness, is_second_behind)
        damage_row(first, 0.3)
        damage_row(second, 0.7)
        report = await preview_recovery(first)
        [count] = report.damaged_counts.values()
        assert count > 0
        await execute_plan(first, report)
        await check_recovered_range(harness, keys)


def test_quarantined_copies_with_damaged_payloads_restore_every_row(harness):
    @harness.run_test
    async def run_steps():
        first, second, keys = await lose_majority(harness)
        for node, fraction in ((first, 0.3), (second, 0.7)):
            damage_row(node, fraction)
            node.kill()
            [name] = (name for name in node.drive.file_system.root.entries if "replica" in name)
            node.drive.file_system.rename(f"/{name}", "/quarantine-1")
            node.start()
        await asyncio.sleep(LEADER_LOSS_DELAY)
        report = await preview_recovery(first)
        [count] = report.damaged_counts.values()
        assert count > 0
        await execute_plan(first, report)
        await check_recovered_range(harness, keys)


def test_rows_without_a_readable_copy_need_the_grant_and_are_deleted(harness, capsys):
    @harness.run_test
    async def run_steps():
        first, second, keys = await lose_majority(harness)
        for node in (first, second):
            damage_row(node, 0.5)
        report = await preview_recovery(first)
        lost_keys = find_unreadable_keys(first) & find_unreadable_keys(second)
        assert lost_keys and sum(report.damaged_counts.values()) >= len(lost_keys)
        with pytest.raises(UnavailableError, match="damage that the grant does not state"):
            await execute_plan(first, replace(report, damaged_counts=UNSET))
        await execute_plan(first, report)
        await check_recovered_range(harness, [key for key in keys if key not in lost_keys])
        output = capsys.readouterr().out
        assert all(f"deleting descriptor {key.hex()}" in output for key in lost_keys)


@pytest.mark.parametrize("is_operator_older", [False, True])
def test_founder_deletes_no_row_that_the_grant_does_not_state(
    harness, monkeypatch, is_operator_older
):
    """The operator's peer misses the damage: it has release 0.6, or the damage is later."""

    @harness.run_test
    async def run_steps():
        first, second, keys = await lose_majority(harness)
        for node in (first, second):
            damage_row(node, 0.5)
        with monkeypatch.context() as patch:
            patch.setattr(procedure, "count_damaged_rows", lambda _: {})
            for module in (procedure, service) if is_operator_older else ():
                patch.setattr(module, "supports_grant_check", lambda *_: False)
            with pytest.raises(OutcomeUnknownError, match="unreadable, and the grant states 0"):
                await harness.recover_ranges(first)
        report = await preview_recovery(first)
        await execute_plan(first, report)
        [count] = report.damaged_counts.values()
        harness.add_nodes(3)
        await harness.wait_until(lambda: all(n.is_ready for n in harness.exchange.nodes.values()))
        assert len(keys) - count <= len(get_keys(first)) < len(keys)


def test_returning_copies_with_the_deleted_rows_alert_stay_and_can_be_restored(
    harness, monkeypatch
):
    monkeypatch.setattr(quarantine.QuarantineCleaner, "_lacks_space", lambda _: True)

    @harness.run_test
    async def run_steps():
        [[first, second, *stopped]] = map(sort_leader_last, await harness.start_groups(1))
        group, keys = f"{first.stored_identity.group_id:016x}", get_keys(first)
        for node in (first, second):
            await list_segment_paths(node)
        harness.destroy_nodes(stopped)
        await asyncio.sleep(70)
        for node in (first, second):
            damage_row(node, 0.5)
        await harness.recover_ranges(first)
        assert len(harness.list_stored_keys()) < len(keys)
        harness.restore_nodes(stopped)
        assert await list_alerting_names(harness) == {node.name for node in stopped}
        assert all(node.drive.image.quarantined for node in stopped)
        await execute_plan(first, await preview_recovery(first, restored_groups=[group]))
        await harness.wait_until(lambda: all(n.is_ready for n in harness.exchange.nodes.values()))
        assert harness.list_stored_keys() == keys
        assert not await list_alerting_names(harness)


@pytest.mark.parametrize(
    "damaged_count", [1, pytest.param(100, marks=mark_open_bug("10.149: a fence lists 64 keys"))]
)
def test_returning_copy_that_never_had_the_deleted_rows_raises_no_alert(harness, damaged_count):
    @harness.run_test
    async def run_steps():
        [[survivor, stale, *others]] = map(sort_leader_last, await harness.start_groups(1))
        stale.kill()
        request_id = generate_request_id(survivor.host.get_wall_time(), survivor.peer.runtime.rng)
        deletion = survivor.peer.coordinator.delete(get_keys(survivor), None, request_id, 30.0)
        await survivor.process.run(deletion)
        await harness.register_rows(200)
        await asyncio.sleep(60)
        await list_segment_paths(survivor)
        keys = get_keys(survivor)
        harness.destroy_nodes([stale, *others])
        await asyncio.sleep(70)
        for index in range(damaged_count):
            damage_row(survivor, 0.5 + index / len(keys))
        await harness.recover_ranges(survivor)
        lost_count = len(keys) - len(harness.list_stored_keys())
        assert lost_count and (lost_count > 64) == (damaged_count > 64)
        harness.restore_nodes([stale, *others])
        alerting_names = await list_alerting_names(harness)
        assert alerting_names - {stale.name} == {node.name for node in others}
        assert stale.name not in alerting_names, "open bug"


def test_takeover_deletes_no_row_that_a_peer_had_when_the_fence_was_built(harness):
    @harness.run_test
    async def run_steps():
        first, second, keys = await lose_majority(harness, is_second_behind=True)
        damage_row(first, 0.3)
        recovery = asyncio.ensure_future(execute_plan(first, await preview_recovery(first)))
        await harness.wait_until(lambda: second.peer.membership.fences.fences)
        second.kill()
        with pytest.raises(OutcomeUnknownError, match="descriptors of its copy are unreadable"):
            await recovery
        second.start()
        await asyncio.sleep(LEADER_LOSS_DELAY)
        await harness.recover_ranges(first)
        await check_recovered_range(harness, keys)
