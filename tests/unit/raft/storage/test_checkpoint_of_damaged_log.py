"""A checkpoint reads a damaged log page before the periodic verification does."""

import contextlib

import pytest

from tests.unit.raft.storage.support import build_entries, build_snapshot, create_replica, open_disk
from topicring.raft.storage.disk import CorruptDataError, DiskFailedError

CLOSES_REPLICA = pytest.mark.xfail(
    strict=True,
    raises=DiskFailedError,
    reason="SQLITE_CORRUPT in a write counts as a failed disk, which discards the state in memory",
)


@pytest.mark.parametrize("has_checkpoint", [False, pytest.param(True, marks=CLOSES_REPLICA)])
async def test_damaged_log_page_is_reported_as_corruption(tmp_path, has_checkpoint):
    async with open_disk(tmp_path) as disk:
        hard_state, _, _ = await create_replica(disk)
        await disk.append(hard_state, build_entries(12, 200, size=40_000))  # Exceeds the cache.
        await disk.verify_replica()  # Moves the entries out of the WAL.
        [path] = tmp_path.glob("data/replica-*/log.sqlite")
        with path.open("r+b") as file:
            file.seek(1 << 20)
            file.write(bytes(1 << 16))
        if has_checkpoint:
            with contextlib.suppress(CorruptDataError):
                await disk.save_snapshot(build_snapshot(199), keep_later_entries=True)
        with pytest.raises(CorruptDataError):
            await disk.verify_replica()
