"""Real peers of the previous release are upgraded one at a time, with a checked history."""

import os
import shutil
import subprocess
import sys

import pytest

from tests.support.releases import PREVIOUS_RELEASE, get_release_python


@pytest.mark.timeout(1200)
@pytest.mark.skipif(
    not (os.environ.get("CI") or (shutil.which("ip") and shutil.which("nft"))),
    reason="the hosts are network namespaces, which need `ip` and `nft`",
)
def test_ring_of_the_previous_release_upgrades_under_load_and_faults(tmp_path, pytestconfig):
    arguments = [tmp_path / "output", get_release_python(PREVIOUS_RELEASE)]
    # The PID namespace ends every peer with the script, even after a timeout.
    isolation = ["unshare", "-Urnp", "--kill-child", "--mount-proc"]
    command = [*isolation, sys.executable, "-m", "tests.faults.upgrade", *arguments]
    subprocess.run(command, cwd=pytestconfig.rootpath, check=True)
