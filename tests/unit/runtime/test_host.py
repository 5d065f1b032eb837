import errno
import resource
from unittest import mock

import psutil
import pytest

from topicring.runtime import host


def test_every_enclosing_cgroup_limits_the_memory(tmp_path):
    for name, content in {
        "membership": "4:memory:/hidden/by/a/container\n3:cpu:/\n0::/slice/service\n",
        "memory/memory.limit_in_bytes": "900\n",
        "memory/memory.stat": "cache 500\ntotal_rss 100\ntotal_mapped_file 20\n",
        "slice/memory.max": "700\n",
        "slice/memory.high": "600\n",
        "slice/memory.stat": "anon 200\nfile 400\nfile_mapped 50\n",
        "slice/service/memory.max": "max\n",
    }.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(content)
    limits = host._list_cgroup_limits(tmp_path / "membership", tmp_path)
    headroom = (limit - used for limit, used in limits)
    assert list(headroom) == [780, 450, 350]


@pytest.mark.parametrize(
    "measure",
    [host.measure_available_memory, host.measure_spare_cpu_time, host.measure_cpu_wait_time],
)
def test_measurement_keeps_its_value_without_a_free_file_descriptor(measure):
    expected, error = measure(), OSError(errno.EMFILE, "Too many open files")
    with mock.patch("builtins.open", side_effect=error), mock.patch("io.open", side_effect=error):
        actual = measure()
    assert actual == expected


@pytest.mark.parametrize(("name", "field"), [("RLIMIT_AS", "vms"), ("RLIMIT_DATA", "data")])
def test_total_memory_follows_a_resource_limit(monkeypatch, name, field):
    usage, free_bytes = psutil.Process().memory_info(), 100 << 20
    limits = {getattr(resource, name): getattr(usage, field) + free_bytes}
    monkeypatch.setattr(psutil.Process, "memory_info", lambda _: usage)
    monkeypatch.setattr(resource, "getrlimit", lambda key: (limits.get(key, -1), -1))
    assert host.measure_total_memory() == usage.rss + free_bytes
