"""Installs the earlier releases from the git history: `python -m tests.support.releases`."""

import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

RELEASE_COMMITS = {"0.3.0": "53c840f", "0.4.0": "541bfb5", "0.5.0": "53e8e9d", "0.6.0": "533d0e89"}
PREVIOUS_RELEASE = "0.6.0"

_REPOSITORY = Path(__file__).parents[2]
_RELEASE_DIRECTORY = _REPOSITORY / ".releases"


def get_release_python(release):
    """Return the interpreter that has `release`. Without one, skip the test, or fail it in CI."""
    environment = _RELEASE_DIRECTORY / release / ".venv"
    if not (environment / ".installed").exists():
        reject = pytest.fail if os.environ.get("CI") else pytest.skip
        reject(f"release {release} is not installed; run `make releases`")
    return str(environment / "bin" / "python")


def install_release(release):
    """Install it with the dependency versions that it was released with."""
    directory = _RELEASE_DIRECTORY / release
    if (directory / ".venv" / ".installed").exists():
        return
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    archive = subprocess.check_output(["git", "archive", RELEASE_COMMITS[release]], cwd=_REPOSITORY)
    subprocess.run(["tar", "--extract"], input=archive, cwd=directory, check=True)
    for command in (
        [sys.executable, "-m", "venv", ".venv"],
        [".venv/bin/pip", "install", "--quiet", "--constraint", "requirements.lock", "."],
        # Compiles the kernels, which each peer of a test would otherwise do by itself.
        [".venv/bin/topicring", "cluster", "up", "--peers", "3", "--data-dir", "cluster"],
        [".venv/bin/topicring", "cluster", "down", "--delete", "--data-dir", "cluster"],
    ):
        subprocess.run(command, cwd=directory, check=True, stdout=subprocess.DEVNULL)
    (directory / ".venv" / ".installed").touch()


if __name__ == "__main__":
    with ThreadPoolExecutor() as executor:
        list(executor.map(install_release, RELEASE_COMMITS))
