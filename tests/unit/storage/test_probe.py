"""The probe of a failed disk leaves no file."""

import errno
from unittest import mock

import pytest

from topicring.runtime import files
from topicring.storage.errors import DiskFailedError
from topicring.storage.system_disk import SystemDisk


@pytest.mark.parametrize("file_name", ["probe.value", "probe.value.tmp"])
async def test_file_of_an_interrupted_probe_is_deleted_at_the_start(tmp_path, file_name):
    directory = tmp_path / "data"
    directory.mkdir()
    (directory / file_name).write_bytes(bytes(2 << 20))
    disk = SystemDisk(directory, tmp_path / "watermark", max_bytes=2 << 20)
    try:
        assert not (await disk.measure_space()).is_over_limit
    finally:
        await disk.close()


async def test_probe_leaves_no_file_after_success_or_failure(tmp_path):
    directory, write_file = tmp_path / "data", files.write_file

    def fail_after_rename(path, chunks):
        write_file(path, chunks)
        raise OSError(errno.EIO, "cannot sync the directory")

    disk = SystemDisk(directory, tmp_path / "watermark")
    try:
        await disk.probe_space(2 << 20)
        assert not list(directory.glob("probe*"))
        with (
            mock.patch.object(files, "write_file", fail_after_rename),
            pytest.raises(DiskFailedError, match="cannot sync the directory"),
        ):
            await disk.probe_space(2 << 20)
        assert not list(directory.glob("probe*"))
    finally:
        await disk.close()
