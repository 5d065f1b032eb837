import shutil
import subprocess
import sys

import numba
import numpy as np
import pytest

from topicring.curve import jit

CALLER = """
from topicring.curve.constant import VALUE
from topicring.curve.jit import compile_kernel

@compile_kernel()
def get_value():
    return VALUE

print(get_value(), sum(get_value.stats.cache_hits.values()))
"""


@pytest.fixture
def package(tmp_path, monkeypatch):
    for name in ("NUMBA_CACHE_DIR", "PYTHONPYCACHEPREFIX", "PYTHONPATH"):
        monkeypatch.delenv(name, raising=False)
    package = tmp_path / "topicring" / "curve"
    package.mkdir(parents=True)
    (package.parent / "__init__.py").touch()
    for name in ("model", "index", "index/search"):
        (package.parent / name).mkdir()
    shutil.copy(jit.__file__, package)
    (package / "caller.py").write_text(CALLER)
    return package


def run_kernel(package, value, max_file_bytes=-1):
    (package / "constant.py").write_text(f"VALUE = {value}")
    limit = f"import resource; resource.setrlimit(resource.RLIMIT_FSIZE, ({max_file_bytes}, -1))"
    command = [sys.executable, "-B", "-c", f"{limit}; import topicring.curve.caller"]
    return subprocess.run(command, cwd=package.parents[1], capture_output=True, text=True)


def test_cached_kernel_is_recompiled_when_another_file_changes(package):
    assert [run_kernel(package, value).stdout for value in (7, 7, 8)] == ["7 0\n", "7 1\n", "8 0\n"]


def test_kernel_runs_without_a_writable_cache_directory(package, monkeypatch):
    regular_file = package / "__pycache__"  # Unlike permissions, this also stops root.
    regular_file.touch()
    monkeypatch.setenv("XDG_CACHE_HOME", str(regular_file))
    result = run_kernel(package, 7)
    assert result.stdout == "7 0\n"
    assert "set NUMBA_CACHE_DIR" in result.stderr


@pytest.mark.parametrize("suffix", ["nbi", "nbc"])
def test_empty_cache_file_is_replaced(package, suffix):
    run_kernel(package, 7)
    [path] = package.glob(f"__pycache__/*.{suffix}")
    path.write_bytes(b"")
    assert [run_kernel(package, 7).stdout for _ in range(2)] == ["7 0\n", "7 1\n"]


def test_failed_write_after_an_upgrade_runs_no_old_code(package):
    run_kernel(package, 7)
    [index_path] = package.glob("__pycache__/*.nbi")
    # The index fits in the limit, and the machine code does not.
    result = run_kernel(package, 8, max_file_bytes=index_path.stat().st_size + 100)
    assert result.stdout == "8 0\n"
    assert "cannot write the kernel cache" in result.stderr
    assert run_kernel(package, 8).stdout == "8 0\n"


@numba.njit
def double_values(values, extra):
    values *= 2
    return values.sum() + extra[0].sum()


def create_values(dtype=np.float32, is_writable=True):
    values = np.ones(4, dtype)
    values.flags.writeable = is_writable
    return values


@pytest.mark.parametrize(
    ("values", "extra", "expected"),
    [
        (create_values(np.float64), create_values(), "float32"),
        (create_values(is_writable=False), create_values(), "WRITEABLE"),
        (create_values()[::2], create_values(), "C_CONTIGUOUS"),
        (create_values().reshape(2, 2), create_values(), "ndim=1"),
        (np.frombuffer(bytearray(17), np.float32, offset=1), create_values(), "ALIGNED"),
        (bytes(16), create_values(), "float32"),
        (create_values(), create_values(np.int32), "float32"),
    ],
)
def test_bound_kernel_refuses_another_array_type(values, extra, expected):
    kernel = jit.bind_kernel(double_values, create_values(), (create_values(is_writable=False),))
    assert kernel(create_values(), (create_values(),)) == 12
    with pytest.raises(TypeError, match=f"double_values must have the properties .*{expected}"):
        kernel(values, (extra,))
