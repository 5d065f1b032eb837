"""A snapshot on disk is never ahead of the stored term or entries."""

from tests.support.storage import (
    build_entries,
    build_snapshot,
    create_writer,
    open_disk,
    read_state,
)
from topicring.protocol.raft_state import HardState


async def test_received_snapshot_is_stored_after_the_term_of_its_leader(tmp_path):
    async with open_disk(tmp_path) as disk:
        local, writer = await create_writer(disk)
        local.term, snapshot = 5, build_snapshot(50, term=5)
        await writer.replace_log(snapshot)
        assert await read_state(disk) == (HardState(5), snapshot, [])


async def test_checkpoint_waits_for_entries_that_the_write_in_progress_lacks(tmp_path):
    async with open_disk(tmp_path) as disk:
        local, writer = await create_writer(disk)
        local.log.append(build_entries(2, 3))
        writer.start_write()
        local.log.append(build_entries(3, 6))
        await writer.save_checkpoint(build_snapshot(4))
        assert await read_state(disk) == (HardState(1), build_snapshot(4), build_entries(5, 6))
