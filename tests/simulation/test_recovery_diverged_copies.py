"""Most voters resume from memory snapshots, and elect a leader that lacks acknowledged writes."""

import asyncio

import pytest

from tests.support.simulation.recovery_harness import RecoveryHarness, get_keys, sort_leader_last
from tests.support.simulation.recovery_operator import execute_plan, preview_recovery
from tests.support.simulation.recovery_steps import (
    register_later_rows,
    restart_nodes,
    resume_nodes,
    roll_back_majority,
)
from topicring.fencing.quarantine_store import CopyOrigin
from topicring.model.errors import UnavailableError
from topicring.recovery.lost_copies import CHECK_PERIOD
from topicring.replica.state import history


@pytest.fixture
def harness(monkeypatch):
    return RecoveryHarness(0, monkeypatch)


def list_origins(nodes):
    return [list(node.peer.membership.quarantine.origins.values()) for node in nodes]


async def stop_both_histories(harness, resumed, paused):
    """Each rolled-back voter leads and quarantines its copy. Return the one that then survives."""
    resume_nodes(paused)
    await harness.wait_until(lambda: list_origins(resumed) == [[CopyOrigin.DIVERGED]] * 3)
    await asyncio.sleep(30)
    group_id = paused[0].replica.identity.group_id
    members = [
        n for n in (*resumed, *paused) if n.replica and n.replica.identity.group_id == group_id
    ]
    assert not any(node.is_ready or node.is_leader for node in members)
    assert list_origins(paused) == [[], []]
    harness.destroy_nodes(resumed[1:])
    return resumed[0]


async def leave_one_copy_of_each_history(harness, resumed, paused):
    """Return the 2 survivors. They elect no leader, so neither learns of the other's log."""
    later, *lost = sort_leader_last(resumed)
    harness.destroy_nodes([*lost, paused[1]])
    resume_nodes(paused[:1])
    await asyncio.sleep(15)
    assert not paused[0].peer.membership.quarantine.origins
    return later, paused[0]


async def recover_after_refusal(node, holders):
    """Require a refusal, and then keep the one of `holders` that it lists."""
    with pytest.raises(UnavailableError, match="--keep") as refusal:
        await preview_recovery(node)
    [name] = [holder.name for holder in holders if f"{holder.name} (" in str(refusal.value)]
    report = await preview_recovery(node, [name])
    await execute_plan(node, report)


def test_recovery_prefers_a_diverged_copy_to_a_later_term_without_writes(harness):
    @harness.run_test
    async def run_steps():
        resumed, paused, expected_keys = await roll_back_majority(harness)
        survivor = await stop_both_histories(harness, resumed, paused)
        await harness.recover_ranges(survivor)
        await harness.wait_until(lambda: all(node.is_ready for node in (survivor, *paused)))
        assert get_keys(harness.get_groups()[0][0]) == expected_keys, "open bug"


def test_recovery_election_without_an_acknowledged_write_does_not_block_recover(harness):
    @harness.run_test
    async def run_steps():
        resumed, paused, expected_keys = await roll_back_majority(harness)
        for node in resumed:
            node.reboot()
        await harness.wait_until(lambda: all(node.replica for node in resumed))
        survivor = await stop_both_histories(harness, resumed, paused)
        await harness.recover_ranges(survivor)
        await harness.wait_until(lambda: all(node.is_ready for node in (survivor, *paused)))
        assert get_keys(harness.get_groups()[0][0]) == expected_keys


def test_recovery_prefers_members_whose_longer_logs_have_stopped_each_leader(harness):
    @harness.run_test
    async def run_steps():
        resumed, paused, expected_keys = await roll_back_majority(harness, write_count=5)
        resume_nodes(paused)
        await harness.wait_until(lambda: all(node.drive.image.quarantined for node in resumed))
        await harness.recover_ranges(paused[0])
        await harness.wait_until(lambda: all(node.is_ready for node in paused))
        assert get_keys(harness.get_groups()[0][0]) == expected_keys, "open bug"


@pytest.mark.parametrize("is_diverged_kept", [False, True])
def test_operator_chooses_if_the_later_term_has_writes_too(harness, is_diverged_kept):
    @harness.run_test
    async def run_steps():
        resumed, paused, diverged_keys = await roll_back_majority(harness)
        later_keys = await register_later_rows(harness, resumed[0], write_count=1)
        assert set(later_keys) - set(diverged_keys)
        interval = paused[0].replica.state.interval
        survivor = await stop_both_histories(harness, resumed, paused)
        await recover_after_refusal(survivor, paused if is_diverged_kept else [survivor])
        await harness.wait_until(lambda: all(node.is_ready for node in (survivor, *paused)))
        expected_keys = diverged_keys if is_diverged_kept else later_keys
        # The survivor has joined the other group, which imports the keys if its copy is kept.
        keys = [key for key in get_keys(harness.get_groups()[0][0]) if key in interval]
        assert keys == expected_keys


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("is_earlier_kept", [False, True])
def test_operator_chooses_if_a_longer_log_lacks_acknowledged_requests(
    harness, is_earlier_kept, is_restarted
):
    @harness.run_test
    async def run_steps():
        resumed, paused, earlier_keys = await roll_back_majority(harness, write_count=2)
        later_keys = await register_later_rows(harness, resumed[0], write_count=5)
        later, earlier = await leave_one_copy_of_each_history(harness, resumed, paused)
        if is_restarted:
            await restart_nodes([later, earlier])
            await asyncio.sleep(15)
        await recover_after_refusal(later, [earlier if is_earlier_kept else later])
        await harness.wait_until(lambda: later.is_ready and earlier.is_ready)
        expected_keys = earlier_keys if is_earlier_kept else later_keys
        assert get_keys(harness.get_groups()[0][0]) == expected_keys


def test_restarted_member_keeps_acknowledged_entries_that_its_leader_lacks(harness):
    @harness.run_test
    async def run_steps():
        resumed, paused, _ = await roll_back_majority(harness, write_count=2)
        await register_later_rows(harness, resumed[0], write_count=5)
        position = paused[0].replica.log.last_position
        resume_nodes(paused)
        await restart_nodes(paused)
        await asyncio.sleep(15)
        assert list_origins(resumed) == [[CopyOrigin.DIVERGED]] * 3
        assert list_origins(paused) == [[], []]
        assert all(node.replica.log.last_position == position for node in paused)


async def evict_request_records(harness, node, monkeypatch):
    """Evict the records of all earlier writes, and return the keys of `node` afterwards."""
    monkeypatch.setattr(history, "SOFT_REQUEST_LIMIT", 2)
    earlier_records = set(node.replica.state.history.iterate_request_keys())
    await asyncio.sleep(history.RETENTION_MS / 1000 + 10)
    keys = await register_later_rows(harness, node, write_count=5)
    assert earlier_records.isdisjoint(node.replica.state.history.iterate_request_keys())
    return keys


@pytest.mark.parametrize("are_records_evicted", [False, True])
def test_lagging_copy_needs_no_choice(harness, monkeypatch, are_records_evicted):
    @harness.run_test
    async def run_steps():
        voters, _ = map(sort_leader_last, await harness.start_groups(2))
        for node in voters[:2]:
            node.host.pause(stop_clock=False)
        expected_keys = await register_later_rows(harness, voters[-1], write_count=5)
        if are_records_evicted:
            expected_keys = await evict_request_records(harness, voters[-1], monkeypatch)
        later, earlier = await leave_one_copy_of_each_history(harness, voters[2:], voters[:2])
        assert get_keys(earlier) != expected_keys
        await harness.recover_ranges(earlier)
        await harness.wait_until(lambda: later.is_ready and earlier.is_ready)
        assert get_keys(harness.get_groups()[0][0]) == expected_keys


def test_longer_log_that_has_evicted_its_records_is_kept_without_a_choice(harness, monkeypatch):
    """A limit: after snapshots under 15 s old, the earlier log looks like a lagging one."""

    @harness.run_test
    async def run_steps():
        resumed, paused, earlier_keys = await roll_back_majority(harness)
        await register_later_rows(harness, resumed[0], write_count=1)
        later_keys = await evict_request_records(harness, resumed[0], monkeypatch)
        later, earlier = await leave_one_copy_of_each_history(harness, resumed, paused)
        await harness.recover_ranges(later)
        await harness.wait_until(lambda: later.is_ready and earlier.is_ready)
        assert get_keys(earlier) == later_keys and set(earlier_keys) - set(later_keys)
        assert earlier.drive.image.quarantined


@pytest.mark.parametrize("is_earlier_kept", [False, True])
def test_operator_chooses_between_logs_that_end_at_the_same_position(harness, is_earlier_kept):
    @harness.run_test
    async def run_steps():
        resumed, paused, earlier_keys = await roll_back_majority(harness, has_election=True)
        later_keys = await register_later_rows(harness, resumed[0], write_count=1)
        later, earlier = await leave_one_copy_of_each_history(harness, resumed, paused)
        assert later.replica.log.last_position == earlier.replica.log.last_position
        await recover_after_refusal(later, [earlier if is_earlier_kept else later])
        await harness.wait_until(lambda: later.is_ready and earlier.is_ready)
        assert get_keys(later) == (earlier_keys if is_earlier_kept else later_keys)


@pytest.mark.parametrize("has_later_write", [False, True])
def test_diverged_copy_raises_an_alert_only_for_a_write(harness, has_later_write):
    @harness.run_test
    async def run_steps():
        resumed, paused, _ = await roll_back_majority(harness)
        if has_later_write:
            await register_later_rows(harness, resumed[0], write_count=1)
        survivor = await stop_both_histories(harness, resumed, paused)
        if has_later_write:
            await recover_after_refusal(survivor, paused)
        else:
            await harness.recover_ranges(survivor)
        await harness.wait_until(lambda: all(node.is_ready for node in (survivor, *paused)))
        await asyncio.sleep(4 * CHECK_PERIOD)
        assert list_origins([survivor]) == [[CopyOrigin.DIVERGED]]
        assert ("lost_writes" in survivor.peer.get_status().faults) == has_later_write


def test_absent_diverged_copy_with_a_write_raises_an_alert(harness):
    @harness.run_test
    async def run_steps():
        resumed, paused, _ = await roll_back_majority(harness)
        await register_later_rows(harness, resumed[0], write_count=1)
        survivor = await stop_both_histories(harness, resumed, paused)
        harness.destroy_nodes([survivor])
        await harness.recover_ranges(paused[0])
        harness.restore_nodes([survivor])
        await asyncio.sleep(6 * CHECK_PERIOD)
        assert "lost_writes" in survivor.peer.get_status().faults
