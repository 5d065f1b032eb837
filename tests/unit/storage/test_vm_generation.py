"""A regular file stands in for the hypervisor's page. No test has a real hypervisor."""

import mmap
from contextlib import closing

import pytest

from topicring.runtime import vm_generation
from topicring.storage.watermark import WatermarkFile


@pytest.fixture
def device_path(tmp_path, monkeypatch):
    path = tmp_path / "vmclock0"
    path.write_bytes(bytes(mmap.PAGESIZE))
    for offset, value in [(0, 0x4B4C4356), (4, mmap.PAGESIZE), (8, 1), (24, 1 << 8)]:
        write_field(path, offset, value)
    monkeypatch.setattr(vm_generation, "DEVICE_PATH", path)
    return path


def write_field(path, offset, value):
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(value.to_bytes(4, "little"))


def test_new_generation_voids_the_watermark_of_a_running_process(device_path, tmp_path):
    with closing(WatermarkFile(tmp_path / "watermark")) as watermark:
        watermark.write(b"first")
        write_field(device_path, 16, 1)  # The marker of a live migration.
        assert not watermark.has_vm_resumed() and watermark.read() == b"first"
        write_field(device_path, 104, 1)
        assert watermark.has_vm_resumed() and watermark.read() is None
        watermark.write(b"of the old id")
        watermark.claim_lock()
        assert not watermark.has_vm_resumed() and watermark.read() is None
        watermark.write(b"second")
        assert watermark.read() == b"second"


@pytest.mark.parametrize(("generation", "expected"), [(1, b"first"), (2, None)])
def test_restart_keeps_the_watermark_only_in_its_generation(
    device_path, tmp_path, generation, expected
):
    write_field(device_path, 104, 1)
    with closing(WatermarkFile(tmp_path / "watermark")) as watermark:
        watermark.write(b"first")
    write_field(device_path, 104, generation)
    with closing(WatermarkFile(tmp_path / "watermark")) as watermark:
        assert watermark.read() == expected


def test_first_generation_keeps_a_watermark_from_without_the_device(device_path, tmp_path):
    device_path.rename(tmp_path / "hidden")
    with closing(WatermarkFile(tmp_path / "watermark")) as watermark:
        assert watermark.has_vm_resumed is None
        watermark.write(b"first")
    (tmp_path / "hidden").rename(device_path)
    with closing(WatermarkFile(tmp_path / "watermark")) as watermark:
        assert watermark.read() == b"first"


@pytest.mark.parametrize("offset", [0, 8, 24], ids=["magic", "version", "flags"])
def test_page_without_the_counter_is_ignored(device_path, offset):
    write_field(device_path, offset, 2)
    assert vm_generation.open_vm_generation() is None


def test_unreadable_device_is_named_in_the_log(device_path, caplog):
    device_path.unlink()
    device_path.mkdir()
    assert vm_generation.open_vm_generation() is None
    assert f"cannot map {device_path}" in caplog.text
