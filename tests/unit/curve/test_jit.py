import shutil
import subprocess
import sys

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
def package(tmp_path):
    package = tmp_path / "topicring" / "curve"
    package.mkdir(parents=True)
    (package.parent / "__init__.py").touch()
    shutil.copy(jit.__file__, package)
    (package / "caller.py").write_text(CALLER)
    return package


def run_kernel(package, value):
    (package / "constant.py").write_text(f"VALUE = {value}")
    command = [sys.executable, "-B", "-c", "import topicring.curve.caller"]
    return subprocess.run(command, cwd=package.parents[1], capture_output=True, text=True)


def test_cached_kernel_is_recompiled_when_another_file_changes(package):
    assert [run_kernel(package, value).stdout for value in (7, 7, 8)] == ["7 0\n", "7 1\n", "8 0\n"]


def test_kernel_runs_without_a_writable_cache_directory(package, monkeypatch):
    regular_file = package / "__pycache__"  # Unlike permissions, this also stops root.
    regular_file.touch()
    monkeypatch.setenv("XDG_CACHE_HOME", str(regular_file))
    monkeypatch.delenv("NUMBA_CACHE_DIR", raising=False)
    result = run_kernel(package, 7)
    assert result.stdout == "7 0\n"
    assert "set NUMBA_CACHE_DIR" in result.stderr
