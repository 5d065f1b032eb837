"""0.4.0 opens a data directory until every member of its group has upgraded."""

from unittest import mock

import pytest

from tests.unit.raft.storage.support import (
    IDENTITY,
    build_snapshot,
    create_replica,
    open_disk,
    read_state,
)
from topicring.model.ring import Member, PeerInfo
from topicring.raft.core.state import Configuration, Entry, HardState, SnapshotPoint
from topicring.raft.storage import records
from topicring.raft.storage.disk import Snapshot

OPERATIONS = ["create", "create_with_entries", "append", "save_snapshot"]


async def store_configuration(directory, operation, versions):
    members = tuple(
        Member(index, PeerInfo(f"peer-{index}", "", "", "", version=version), is_voter=True)
        for index, version in enumerate(versions)
    )
    snapshot = Snapshot(SnapshotPoint(12, 1, Configuration(12, members)), [b"state"])
    entries = [Entry(12, 1, b"before"), Entry(13, 1, members=members), Entry(14, 1, b"after")]
    async with open_disk(directory) as disk:
        await create_replica(disk)
        await disk.write_value("name", b"value")
        disk.write_watermark(b"watermark")
        if operation == "create":
            await disk.create(IDENTITY, HardState(1), snapshot)
        elif operation == "create_with_entries":
            await disk.create(IDENTITY, HardState(1), build_snapshot(11), entries)
        elif operation == "append":
            await disk.append(HardState(1), entries)
        else:
            await disk.save_snapshot(snapshot, keep_later_entries=False)
    async with open_disk(directory) as disk:
        return await read_state(disk)


@pytest.mark.parametrize("operation", OPERATIONS)
async def test_previous_release_opens_the_directory_of_a_mixed_group(tmp_path, operation):
    expected = await store_configuration(tmp_path, operation, [5, 5, 4])
    with mock.patch.object(records, "FORMAT_VERSION", 2):
        async with open_disk(tmp_path) as disk:
            assert await read_state(disk) == expected
            assert await disk.read_value("name") == b"value"
            assert disk.read_watermark() == b"watermark"


@pytest.mark.parametrize("operation", OPERATIONS)
async def test_previous_release_refuses_the_directory_of_an_upgraded_group(tmp_path, operation):
    await store_configuration(tmp_path, operation, [5, 5, 5])
    with (
        mock.patch.object(records, "FORMAT_VERSION", 2),
        pytest.raises(records.UnsupportedFormatError, match="version 4"),
    ):
        async with open_disk(tmp_path):
            pass
