import errno

import pytest

from topicring.runtime import files
from topicring.storage.errors import DiskFailedError
from topicring.storage.system_disk import SystemDisk


@pytest.mark.parametrize("has_failed_probe", [False, True])
async def test_values_are_stored_on_a_full_disk(tmp_path, monkeypatch, has_failed_probe):
    directory, write_file = tmp_path / "data", files.write_file

    def measure_usage():
        return sum(path.stat().st_size for path in directory.iterdir())

    def write_within_capacity(path, chunks):
        if measure_usage() + sum(map(len, chunks)) > capacity_bytes:
            raise OSError(errno.ENOSPC, "No space left on device")
        write_file(path, chunks)

    disk = SystemDisk(directory, tmp_path / "watermark")
    try:
        await disk.write_value("example", b"old")
        capacity_bytes = measure_usage()
        monkeypatch.setattr(files, "write_file", write_within_capacity)
        if has_failed_probe:
            with pytest.raises(DiskFailedError):
                await disk.probe_space(2 << 20)
            capacity_bytes = measure_usage()  # Another process has taken any free space.
        for value in (b"a fence", b"a fence and a revocation"):
            await disk.write_value("example", value)
            assert await disk.read_value("example") == value
    finally:
        await disk.close()
