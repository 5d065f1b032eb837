"""A crash at each system call of a flush, merge, install or split loses no acknowledged row."""

import contextlib
import itertools
import random

import pytest

from tests.support.replica import MANIFEST, Group, build_deletion, build_registration, generate_rows
from tests.support.segment_files import use_small_segments
from tests.support.simulation.file_system import SimulatedCrash, SimulatedFileSystem
from tests.support.storage import IDENTITY, open_simulated_disk
from topicring.curve.interval import KEY_SPACE, Interval
from topicring.index.merge_policy import IDLE_POLICY
from topicring.protocol.commands import decode_command
from topicring.protocol.raft_state import Configuration, HardState, SnapshotPoint
from topicring.replica.state.machine import apply_command
from topicring.replica.state.range_state import RangeState
from topicring.replica.state.snapshot import RangeCapture, open_state
from topicring.storage.disk import Snapshot
from topicring.storage.files import Content

ROWS = generate_rows(700, metadata={"title": "too long for the hot part " * 8})


def read_rows(table, interval=KEY_SPACE):
    return table.scan(interval, 10_000).encode()


class Member:
    """`expected` has the rows that are acknowledged, and those of the operation in progress."""

    def __init__(self, file_system):
        self.disk, self.group, self.index = open_simulated_disk(file_system), Group(), 1
        self.expected = [read_rows(self.group.state.table)]

    def persist(self, capture):
        point = SnapshotPoint(self.index, 1, Configuration(0, ()))
        return Snapshot(point, *capture.persist(self.disk.files))

    async def store(self, operation, rows):
        self.expected.append(rows)
        await operation()
        self.expected = [rows]

    async def write(self, command):
        self.group.machine.apply_entry(entry := self.group.append_command(command))
        self.index = entry.index
        rows = read_rows(self.group.state.table)
        await self.store(lambda: self.disk.append(HardState(1), [entry]), rows)

    async def flush(self):
        snapshot = self.persist(RangeCapture(self.group.state))
        await self.disk.save_snapshot(snapshot, keep_later_entries=True)

    async def merge(self):
        table = self.group.state.table
        await self.flush()
        old_files = table.list_files()
        while compaction := table.plan_compaction(IDLE_POLICY):
            compaction.run(self.disk.files)
            table.finish_compaction(compaction)
        assert table.list_files() != old_files
        await self.flush()

    async def install(self):
        source = Group()
        source.apply_command(build_registration(9, ROWS.slice(100, 700)))
        state = open_state(
            MANIFEST, Content(RangeCapture(source.state).export_chunks()), self.disk.files
        )
        self.index = 50
        snapshot = self.persist(RangeCapture(state))
        await self.store(
            lambda: self.disk.save_snapshot(snapshot, keep_later_entries=False),
            read_rows(state.table),
        )

    async def split(self):
        table, interval = self.group.state.table, Interval(ROWS.get_key(350), KEY_SPACE.end)
        rows = read_rows(table, interval)
        snapshot = self.persist(RangeCapture(RangeState(MANIFEST), table.capture(interval)))
        snapshot = Snapshot(
            snapshot.point, snapshot.chunks, await self.disk.stage_files(snapshot.files)
        )
        await self.store(self.disk.delete, None)  # The source group has the rows.
        await self.store(lambda: self.disk.create(IDENTITY, HardState(1), snapshot), rows)


async def create_member(file_system):
    member = Member(file_system)
    await member.disk.create(
        IDENTITY, HardState(1), member.persist(RangeCapture(member.group.state))
    )
    await member.write(build_registration(1, ROWS.take(range(0, 700, 2))))
    await member.flush()
    await member.write(build_registration(2, ROWS.take(range(1, 700, 2))))
    await member.write(build_deletion(3, ROWS.take(range(0, 700, 3))))
    return member


async def recover_rows(file_system):
    if (stored := await open_simulated_disk(file_system).load()) is None:
        return None
    state = open_state(MANIFEST, Content(stored.snapshot.chunks, stored.snapshot.files), None)
    for entry in stored.entries:
        apply_command(state, decode_command(entry.command, MANIFEST.dimensions), entry.index)
    return read_rows(state.table)


@pytest.mark.parametrize("operation", [Member.flush, Member.merge, Member.install, Member.split])
async def test_crash_at_each_system_call_recovers_every_acknowledged_row(operation):
    with use_small_segments():
        for call_count in itertools.count():
            file_system, is_complete = SimulatedFileSystem(random.Random(call_count)), False
            member = await create_member(file_system)
            file_system.crash_after(call_count)
            with contextlib.suppress(SimulatedCrash):
                await operation(member)
                is_complete = True
            file_system.on_call = None
            file_system.lose_power()
            assert await recover_rows(file_system) in member.expected, call_count
            if is_complete:
                break
    assert call_count > 20
