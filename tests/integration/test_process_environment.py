"""A peer's standard streams and signals."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from tests.support.peer_processes import TIMEOUT, fetch_status
from tests.support.waiting import wait_until
from topicring import LocalCluster


@pytest.fixture(scope="module")
def peer():
    with LocalCluster(3) as cluster:
        cluster.stop_peer(cluster.peers[0].name)
        yield cluster.peers[0]


@pytest.fixture
def start_process(peer):
    processes = []

    def start(prefix=(), **options):
        processes.append(subprocess.Popen([*prefix, *peer.command], **options))
        return processes[-1]

    yield start
    for process in processes:
        process.kill()
        process.wait()


def catches_sigterm(pid):
    fields = dict(
        line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines()
    )
    return int(fields["SigCgt"], 16) >> signal.SIGTERM - 1 & 1


def test_peer_serves_and_stops_while_nobody_reads_its_standard_error(peer, start_process):
    reader, writer = os.pipe2(os.O_NONBLOCK)
    with pytest.raises(BlockingIOError):
        while True:
            os.write(writer, b"x")
    os.set_blocking(writer, True)
    process = start_process(stderr=writer)
    wait_until(lambda: catches_sigterm(process.pid))
    process.send_signal(signal.SIGHUP)
    wait_until(lambda: (fetch_status(peer) or {}).get("ready"))
    os.close(reader)
    [warning] = wait_until(lambda: fetch_status(peer).get("warnings"))
    assert "log lines were dropped" in warning
    process.terminate()
    assert process.wait(TIMEOUT) == 0
    os.close(writer)


def test_no_file_takes_the_descriptor_of_a_closed_stream(peer, start_process):
    process = start_process(["sh", "-c", 'exec "$@" <&- >&- 2>&-', "sh"])
    status = wait_until(lambda: fetch_status(peer))
    assert {str(Path(f"/proc/{process.pid}/fd/{n}").readlink()) for n in range(3)} == {os.devnull}
    assert status["watermark_path"] == str(peer.find_watermark_path())
    process.send_signal(signal.SIGINT)
    assert process.wait(TIMEOUT) == 0


def test_stop_ends_at_its_deadline_if_the_disk_hangs(peer):
    script = (
        "import asyncio; from topicring.cli.main import main; "
        "from topicring.storage.system_disk import SystemDisk; "
        "from topicring.server import process; process.STOP_TIMEOUT = 1.0; "
        "SystemDisk.close = lambda _: asyncio.sleep(3600); main()"
    )
    arguments = peer.command[peer.command.index("serve") :]
    with subprocess.Popen(
        [sys.executable, "-c", script, *arguments], stderr=subprocess.PIPE
    ) as run:
        try:
            wait_until(lambda: fetch_status(peer))
            run.terminate()
            assert run.wait(TIMEOUT) == 1 and b"check the disk" in run.stderr.read()
        finally:
            run.kill()


def test_finished_stop_does_not_wait_for_a_thread(peer):
    script = (
        "import concurrent.futures, time; from topicring.cli.main import main; "
        "pool = concurrent.futures.ThreadPoolExecutor(); pool.submit(time.sleep, 3600); main()"
    )
    arguments = peer.command[peer.command.index("serve") :]
    with subprocess.Popen([sys.executable, "-c", script, *arguments]) as run:
        try:
            wait_until(lambda: fetch_status(peer))
            run.terminate()
            assert run.wait(TIMEOUT) == 0
        finally:
            run.kill()


def test_zstandard_without_batch_functions_is_refused_with_the_remedy(peer):
    script = (
        "import zstandard; zstandard.backend_features = {'buffer_types'}; "
        "from topicring.cli.main import main; main()"
    )
    arguments = peer.command[peer.command.index("serve") :]
    run = subprocess.run(
        [sys.executable, "-c", script, *arguments], capture_output=True, timeout=TIMEOUT
    )
    assert run.returncode == 1 and b"pip install --force-reinstall" in run.stderr
    assert b"Traceback" not in run.stderr


def test_pid_1_obeys_sigterm_while_the_kernels_compile(start_process, tmp_path):
    prefix = ["unshare", "--map-root-user", "--pid", "--fork", "--kill-child"]
    if subprocess.run([*prefix, sys.executable, "-V"], capture_output=True).returncode:
        pytest.skip("this user cannot create a pid namespace")
    environment = {**os.environ, "NUMBA_CACHE_DIR": str(tmp_path)}
    process = start_process(prefix, stderr=subprocess.PIPE, env=environment)
    assert b"loading the kernels" in process.stderr.readline()
    [child] = psutil.Process(process.pid).children()
    child.terminate()
    assert (process.stderr.read(), process.wait(TIMEOUT)) == (b"", 0)


def test_peer_exits_with_the_reason_if_a_background_task_fails(peer):
    script = (
        "from topicring.cli.main import main\n"
        "from topicring.gossip.gossip import Gossip\n"
        "async def run_rounds(_): raise MemoryError('injected')\n"
        "Gossip._run_rounds = run_rounds; main()"
    )
    arguments = peer.command[peer.command.index("serve") :]
    result = subprocess.run(
        [sys.executable, "-c", script, *arguments], capture_output=True, text=True, timeout=TIMEOUT
    )
    assert result.returncode == 1
    assert "the task run_rounds failed: MemoryError('injected')" in result.stderr
