"""The probe of a failed disk leaves no file."""

import pytest

from tests.open_bugs import mark_open_bug
from topicring.raft.storage.sqlite_disk import SqliteDisk


@mark_open_bug("8.186")
@pytest.mark.parametrize("file_name", ["probe.value", "probe.value.tmp"])
async def test_file_of_an_interrupted_probe_is_deleted_at_the_start(tmp_path, file_name):
    directory = tmp_path / "data"
    directory.mkdir()
    (directory / file_name).write_bytes(bytes(2 << 20))
    disk = SqliteDisk(directory, tmp_path / "watermark", max_bytes=2 << 20)
    try:
        assert not (await disk.measure_space()).is_over_limit, "open bug"
    finally:
        await disk.close()
