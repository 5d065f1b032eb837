"""Damage to a quarantined copy hides no lost writes, and blocks no other copy."""

import asyncio
import gc
import weakref

import pytest

from tests.support.open_bugs import mark_open_bug
from tests.support.simulation.damage_steps import list_segment_paths
from tests.support.simulation.file_system import File
from tests.support.simulation.recovery_harness import RecoveryHarness, get_keys, sort_leader_last
from tests.support.simulation.recovery_operator import preview_recovery
from tests.support.simulation.recovery_steps import (
    register_later_rows,
    resume_nodes,
    roll_back_majority,
)
from topicring.model.errors import TopicringError, UnavailableError
from topicring.recovery import quarantine
from topicring.recovery.lost_copies import CHECK_PERIOD
from topicring.storage.file_store import DiskFileStore


@pytest.fixture
def harness(monkeypatch):
    harness = RecoveryHarness(0, monkeypatch, metadata_bytes=4000)
    # The monitor takes the return of an old copy for a violation.
    harness.exchange.monitor.observe_replica = lambda _: None
    return harness


async def recover_from_stale_copy(harness, lost_count=5):
    """Return the new owner, and a stopped node with `lost_count` writes that it lacks."""
    [nodes] = await harness.start_groups(1)
    stale, holder, *others = sort_leader_last(nodes)
    await list_segment_paths(holder)
    stale.kill()
    if lost_count:
        await harness.register_rows(lost_count)
    await asyncio.sleep(2)
    harness.destroy_nodes([holder, *others])
    await asyncio.sleep(70)
    stale.start()
    await harness.recover_ranges(stale)
    harness.add_nodes(2)
    await harness.wait_until(lambda: all(n.is_ready for n in harness.exchange.nodes.values()))
    return stale, holder


def damage_copy(node, damage):
    file_system = node.drive.file_system
    files = dict(file_system.walk_nodes())
    [log_path] = (path for path in files if path.startswith("/replica") and path.endswith("/log"))
    segment_path, segment = max(node.drive.list_files(), key=lambda item: len(item[1].data))
    match damage:
        case "segment bit":
            file_system.flip_bit(segment_path, 8 * (len(segment.data) - 100))
        case "segment sector":
            segment.is_unreadable = True
        case "log bit":
            file_system.flip_bit(log_path, 8 * 1000)
        case "log header":
            node.drive.corrupt()


def report_lack_of_space(monkeypatch):
    monkeypatch.setattr(quarantine.QuarantineCleaner, "_lacks_space", lambda _: True)


def add_copy_with_read_error(node, suffix):
    """Quarantine the replica of the stopped `node`, and make its files with `suffix` unreadable."""
    file_system = node.drive.file_system
    [name] = (name for name in file_system.root.entries if "replica" in name)
    file_system.rename(f"/{name}", "/quarantine-1")
    for path, file in file_system.walk_nodes():
        if path.startswith("/quarantine-1/") and path.endswith(suffix):
            file.is_unreadable = True


def list_quarantined(node):
    return sorted(name for name in node.drive.file_system.root.entries if "quarantine" in name)


@pytest.mark.parametrize("damage", ["segment bit", "segment sector", "log bit", "log header"])
def test_damaged_copy_with_lost_writes_is_reported_and_kept(harness, monkeypatch, damage):
    @harness.run_test
    async def run_steps():
        _, holder = await recover_from_stale_copy(harness)
        damage_copy(holder, damage)
        report_lack_of_space(monkeypatch)
        harness.restore_nodes([holder])
        await asyncio.sleep(120)
        assert list_quarantined(holder) == ["quarantine-1"]
        assert "lost_writes" in holder.peer.get_status().faults
        with pytest.raises(UnavailableError, match=r"quarantine-1 .*[Rr]epair it"):
            await holder.process.run(holder.peer.leave())


@pytest.mark.parametrize(
    "damage",
    [None, pytest.param("log header", marks=mark_open_bug("10.148: its position is unknown"))],
)
def test_copy_without_lost_writes_raises_no_alert(harness, damage):
    @harness.run_test
    async def run_steps():
        _, holder = await recover_from_stale_copy(harness, lost_count=0)
        damage_copy(holder, damage)
        harness.restore_nodes([holder])
        await asyncio.sleep(120)
        assert list_quarantined(holder) == ["quarantine-1"]
        assert "lost_writes" not in holder.peer.get_status().faults, "open bug"


@pytest.mark.parametrize(
    "damage",
    [
        None,
        *(
            pytest.param(damage, marks=mark_open_bug("10.150: the survey omits such a copy"))
            for damage in ("segment sector", "log bit")
        ),
    ],
)
def test_only_copy_with_lost_writes_can_be_restored(harness, damage):
    @harness.run_test
    async def run_steps():
        owner, holder = await recover_from_stale_copy(harness)
        group = f"{holder.stored_identity.group_id:016x}"
        damage_copy(holder, damage)
        harness.restore_nodes([holder])
        await asyncio.sleep(60)
        preview = preview_recovery(owner, restored_groups=[group])
        [report] = await asyncio.gather(preview, return_exceptions=True)
        assert not isinstance(report, TopicringError), "open bug"
        assert len(report.restored_copies) == 1


@pytest.mark.parametrize(("suffix", "is_kept"), [(".file", False), ("/log", True)])
def test_copy_with_a_read_error_is_deleted_only_if_its_log_is_redundant(
    harness, monkeypatch, suffix, is_kept
):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        holder, *_ = sort_leader_last(nodes)
        await list_segment_paths(holder)
        holder.kill()
        add_copy_with_read_error(holder, suffix)
        report_lack_of_space(monkeypatch)
        holder.start()
        await asyncio.sleep(60)
        assert bool(list_quarantined(holder)) == is_kept
        assert ("lost_writes" in holder.peer.get_status().faults) == is_kept
        for _, file in holder.drive.file_system.walk_nodes():
            file.is_unreadable = False
        await asyncio.sleep(60)
        assert not list_quarantined(holder)
        assert "lost_writes" not in holder.peer.get_status().faults


def test_read_error_in_the_quarantine_of_a_leader_hides_no_alert(harness):
    @harness.run_test
    async def run_steps():
        _, holder = await recover_from_stale_copy(harness)
        for node in harness.exchange.nodes.values():
            log = File(b"log")
            log.is_unreadable = True
            node.drive.file_system.create_directory("/quarantine-1")
            node.drive.file_system.put_node("/quarantine-1/log", log)
        harness.restore_nodes([holder])
        await asyncio.sleep(6 * CHECK_PERIOD)
        assert "lost_writes" in holder.peer.get_status().faults


def test_departure_is_refused_if_it_quarantines_a_copy_with_lost_writes(harness):
    @harness.run_test
    async def run_steps():
        _, holder = await recover_from_stale_copy(harness)
        with harness.refuse_connections([holder]):
            harness.restore_nodes([holder])
            await harness.wait_until(lambda: holder.peer and holder.peer.membership.replica)
            departure = asyncio.ensure_future(holder.process.run(holder.peer.leave()))
            await asyncio.sleep(2)
            assert not list_quarantined(holder) and not departure.done()
        with pytest.raises(UnavailableError, match=r"quarantine-1 .* --restore"):
            await departure
        await harness.wait_until(lambda: holder.is_ready)


def test_deleted_corrupt_copy_leaves_no_file_open(harness, monkeypatch):
    """An open file keeps its disk space, and an idle peer may never start a collection."""
    handles = []
    open_file = DiskFileStore.open_file

    def record_handle(store, directory, ref):
        file = open_file(store, directory, ref)
        if getattr(store, "process", None):  # The store of a `DiskImage` has none.
            handles.append(weakref.ref(file.handle))
            cycle = [file]  # A failed start of a real process leaves one. A simulated one does not.
            cycle.append(cycle)
        return file

    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        holder, *_ = sort_leader_last(nodes)
        await list_segment_paths(holder)
        holder.kill()
        damage_copy(holder, "segment bit")
        report_lack_of_space(monkeypatch)
        monkeypatch.setattr(gc, "collect", lambda *_: 0)  # The scheduler collects periodically.
        with monkeypatch.context() as patch:
            patch.setattr(DiskFileStore, "open_file", record_handle)
            holder.start()
            await harness.wait_until(lambda: list_quarantined(holder), 0.002)
        await harness.wait_until(lambda: not list_quarantined(holder))
        await asyncio.sleep(1)
        assert handles and not any(handle() for handle in handles)


def test_damaged_holder_of_a_forgotten_write_raises_an_alert(harness):
    async def start_and_write_files(group_count):
        groups = await start_groups(group_count)
        for node in groups[0]:
            await list_segment_paths(node)
        return groups

    start_groups, harness.start_groups = harness.start_groups, start_and_write_files

    @harness.run_test
    async def run_steps():
        resumed, (holder, other), expected_keys = await roll_back_majority(harness, write_count=2)
        holder.kill()
        resume_nodes([holder])
        harness.destroy_nodes([other])
        await register_later_rows(harness, resumed[0], write_count=10)
        assert set(expected_keys) - set(get_keys(resumed[0]))
        damage_copy(holder, "segment bit")
        holder.start()
        await harness.wait_until(lambda: list_quarantined(holder))
        await asyncio.sleep(4 * CHECK_PERIOD)
        assert "quarantine-1" in " ".join(holder.peer.get_status().warnings)
