"""The conditions that keep a repair, a row check or a waiting write from acting on stale data."""

import asyncio
import weakref
from unittest import mock

import pytest
from msgspec.structs import replace

from tests.support.replica import MANIFEST, generate_rows
from topicring.curve.interval import KEY_SPACE
from topicring.model.batch import DescriptorBatch
from topicring.raft.driver.snapshots import ReloadRequiredError, SnapshotManager
from topicring.replica import verification
from topicring.replica.row_repair import replace_identical_rows
from topicring.replica.state.range_state import RangeState
from topicring.replica.writes import commit
from topicring.storage.errors import DiskFullError


def test_repair_takes_neither_a_changed_row_nor_a_deleted_one():
    rows, state = generate_rows(3), RangeState(MANIFEST)
    state.table.upsert(expected := rows.take([0, 1]))
    changed = replace(row := rows.take([1]), payloads=row.payloads.replace(b"source", b"sourcE"))
    fetched = DescriptorBatch.concatenate(
        [rows.take([0]), changed, rows.take([2])], rows.dimensions
    )
    assert replace_identical_rows(state, fetched) == rows.take([0])
    assert state.table.scan(KEY_SPACE, 10) == expected


def create_manager(file):
    """Its downloader returns a state with `file`, at an index that is already applied."""
    applier = mock.Mock(applied_index=5, **{"machine.list_files.return_value": [file]})
    disk = mock.AsyncMock(list_damaged_files=lambda: [file] if file.damage else [])
    runtime, writer = mock.Mock(get_time=float), mock.AsyncMock(corruption=None)
    manager = SnapshotManager(runtime, disk, mock.Mock(), None, applier, writer, mock.Mock(), bool)
    manager.downloader = mock.AsyncMock()
    manager.downloader.download_repair.return_value = mock.Mock(files=[file], **{"point.index": 5})
    return manager, disk, writer


@pytest.mark.parametrize("damage", [None, "it fails its checksum"])
async def test_repair_stores_no_checkpoint_with_a_reused_file_that_is_damaged(damage):
    manager, disk, writer = create_manager(file := mock.Mock(damage=None))
    disk.verify_replica.side_effect = lambda: setattr(file, "damage", damage)
    if damage:
        await manager._replace_checkpoint()
    else:
        with pytest.raises(ReloadRequiredError):
            await manager._replace_checkpoint()
    assert writer.save_checkpoint.called == (damage is None)


async def test_repair_on_a_full_disk_leaves_the_replica_open():
    manager, disk, writer = create_manager(mock.Mock(damage="it fails its checksum"))
    manager.downloader.download_repair.return_value.files = []
    disk.repair_file.side_effect = writer.save_checkpoint.side_effect = DiskFullError("full")
    await manager._repair_files()
    assert writer.save_checkpoint.called and manager.repair_warning.message


async def test_file_that_was_written_again_replaces_the_damaged_one_without_a_copy():
    manager, disk, _ = create_manager(file := mock.Mock(damage="it fails its checksum"))
    manager._applier.machine.list_files.return_value = [mock.Mock(ref=file.ref)]
    manager._save_checkpoint = mock.AsyncMock(side_effect=lambda: setattr(file, "damage", None))
    await manager._repair_files()
    assert not manager.downloader.mock_calls and not disk.repair_file.called


async def test_first_scrub_pass_after_a_start_takes_30_periods():
    manager, disk, _ = create_manager(mock.Mock())
    manager._space = mock.Mock(replica_bytes=(replica_bytes := 10 << 30))
    for _ in range(31):
        await manager._scrub_replica()
    *first_sizes, later_size = (call.args[0] for call in disk.verify_replica.call_args_list)
    assert sum(first_sizes) >= replica_bytes > 359 * later_size


@pytest.mark.parametrize("is_state_replaced", [False, True])
def test_mismatch_counts_only_against_the_state_that_was_hashed(is_state_replaced):
    state, on_mismatch = RangeState(MANIFEST), mock.Mock()
    machine = mock.Mock(state=RangeState(MANIFEST) if is_state_replaced else state)
    verifier = verification.RowVerifier(mock.Mock(), mock.Mock(), machine, on_mismatch)
    check = verification._Check(1, 1, weakref.ref(state))
    check.own_hash, check.majority_hash = (verification.RowHash("1", d) for d in (b"a", b"b"))
    verifier._compare_hashes(check)
    assert on_mismatch.called != is_state_replaced


@pytest.mark.parametrize(("is_responsible", "is_blocked"), [(False, False), (True, True)])
async def test_write_starts_again_if_a_handoff_has_begun_while_it_waited(
    monkeypatch, is_responsible, is_blocked
):
    monkeypatch.setattr(commit, "_is_responsible", lambda *_: is_responsible)
    monkeypatch.setattr(commit, "_is_blocked", lambda *_: is_blocked)
    monkeypatch.setattr(commit, "_get_wall_time", lambda *_: 0.0)
    context, replica = mock.Mock(**{"runtime.get_time": float}), mock.Mock(appended_writes={})
    ticket = mock.Mock(turn=asyncio.sleep(0), deadline=1.0)
    request = mock.Mock(start_deadline=1.0)
    assert (
        await commit._append_in_turn(context, replica, request, mock.Mock(), ticket, False) is None
    )
    assert not replica.write_appender.mock_calls
    replica.write_queue.finish_ticket.assert_called_once_with(ticket, is_committed=False)
