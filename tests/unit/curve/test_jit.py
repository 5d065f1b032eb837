import shutil
import subprocess
import sys

from topicring.curve import jit

CALLER = """
from topicring.curve.constant import VALUE
from topicring.curve.jit import compile_kernel

@compile_kernel()
def get_value():
    return VALUE

print(get_value(), sum(get_value.stats.cache_hits.values()))
"""


def test_cached_kernel_is_recompiled_when_another_file_changes(tmp_path):
    package = tmp_path / "topicring" / "curve"
    package.mkdir(parents=True)
    (package.parent / "__init__.py").touch()
    shutil.copy(jit.__file__, package)
    (package / "caller.py").write_text(CALLER)

    def run_kernel(value):
        (package / "constant.py").write_text(f"VALUE = {value}")
        command = [sys.executable, "-B", "-c", "import topicring.curve.caller"]
        return subprocess.check_output(command, cwd=tmp_path, text=True).split()

    assert [run_kernel(7), run_kernel(7), run_kernel(8)] == [["7", "0"], ["7", "1"], ["8", "0"]]
