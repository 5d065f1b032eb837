"""The reserve is for a checkpoint, so one in progress does not make a disk nearly full."""

import asyncio
import random
import threading

from tests.support.storage import build_snapshot, create_replica, open_disk


async def test_snapshot_in_progress_is_measured_separately(tmp_path):
    is_half_written, may_finish = threading.Event(), threading.Event()

    def generate_chunks():
        yield random.Random(1).randbytes(1 << 20)
        is_half_written.set()
        may_finish.wait(30)

    async with open_disk(tmp_path) as disk:
        await create_replica(disk)
        snapshot = build_snapshot(5, chunks=generate_chunks())
        saving = asyncio.create_task(disk.save_snapshot(snapshot, keep_later_entries=True))
        await asyncio.to_thread(is_half_written.wait, 30)
        checkpoint_bytes = (await disk.measure_space()).checkpoint_bytes
        may_finish.set()
        await saving
        assert 1_000_000 < checkpoint_bytes < 1_100_000
        assert (await disk.measure_space()).checkpoint_bytes == 0
