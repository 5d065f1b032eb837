"""The cluster commands change only what belongs to their cluster, and forget none of it."""

import signal
import subprocess
import sys
from unittest import mock

import psutil
import pytest

from tests.support.cluster_commands import is_ready, run_command
from tests.support.waiting import wait_until
from topicring import LocalCluster
from topicring.cli.interruption import convert_stop_signals
from topicring.cluster.fork_server import ForkServer
from topicring.cluster.launcher import Launcher, stop_peers
from topicring.cluster.state import ClusterDirectory
from topicring.server.pid_file import wait_for_exit
from topicring.trust.authority import Authority

INIT = ["sh", "-c", '"$@"; exit $?', "sh"]
PIPELINE = ["sh", "-c", '"$@" | cat', "sh"]
SIDECAR = ["sh", "-c", 'sleep 600 & "$@"; exit $?', "sh"]


def test_interrupted_deletion_can_be_repeated_and_keeps_foreign_logs(tmp_path):
    (tmp_path / "logs").mkdir()
    (tmp_path / "logs/experiment.log").write_text("results")
    LocalCluster(3, tmp_path).close()
    directory = ClusterDirectory(tmp_path)
    with (
        mock.patch("shutil.rmtree", side_effect=KeyboardInterrupt),
        pytest.raises(KeyboardInterrupt),
    ):
        directory.delete_cluster(directory.load_state())
    run_command("cluster", "down", "--delete", "--data-dir", tmp_path)
    assert sorted(path.name for path in tmp_path.rglob("*")) == ["experiment.log", "logs"]


def test_failed_start_keeps_the_watermarks_of_a_running_cluster(tmp_path):
    with LocalCluster(3) as cluster:
        options = "--peers", 3, "--data-dir", tmp_path, "--exchange-dir", cluster.exchange_dir
        run_command("cluster", "up", "--replace-ring", *options, expected_exit_code=1)
        assert all(peer.find_watermark_path().exists() for peer in cluster.peers)


@pytest.mark.parametrize("has_restart", [False, True])
def test_local_cluster_keeps_and_stops_the_peers_that_a_command_added(tmp_path, has_restart):
    directory = ClusterDirectory(tmp_path)
    with LocalCluster(3, tmp_path) as cluster:
        run_command("cluster", "add", "--peers", 1, "--data-dir", tmp_path)
        peers = directory.load_state().peers
        if has_restart:
            cluster.kill_peer(peers[0].name)
            cluster.start_peer(peers[0].name)
    running_count, state = stop_peers(peers), directory.load_state()
    directory.delete_cluster(state)
    assert (running_count, len(state.peers)) == (0, 4)


@pytest.fixture
def container_prefix():
    prefix = ["unshare", "--pid", "--fork", "--mount-proc", "--kill-child"]
    if subprocess.run([*prefix, "true"], capture_output=True).returncode:
        pytest.skip("this user cannot create a pid namespace")
    return prefix


@pytest.mark.parametrize(
    "init",
    [
        pytest.param([], id="pid_1"),
        pytest.param(INIT, id="init"),
        pytest.param(PIPELINE, id="pipeline"),
        pytest.param(INIT + INIT, id="init_and_shell"),
        pytest.param(INIT + PIPELINE, id="init_and_pipeline"),
        pytest.param(SIDECAR + PIPELINE, id="sidecar"),
        pytest.param([*SIDECAR, "setsid"], id="session"),
    ],
)
def test_leave_reports_success_inside_the_container_of_its_peer(container_prefix, init):
    with LocalCluster(4) as cluster:
        peer = cluster.peers[-1]
        cluster.stop_peer(peer.name)
        with subprocess.Popen([*container_prefix, *init, *peer.command]) as container:
            try:
                wait_until(lambda: is_ready(peer))
                [process] = psutil.Process(container.pid).children()
                command = ["nsenter", "--target", str(process.pid), "--pid", "--mount"]
                command += [sys.executable, "-m", "topicring", "leave", "--data-dir", peer.data_dir]
                result = subprocess.run(command, capture_output=True, text=True, timeout=300)
                assert result.returncode == 0 and "has left" in result.stdout
                assert container.wait(60) == 0
            finally:
                container.kill()


def test_leave_waits_for_the_exit_if_the_script_of_the_container_runs_it(container_prefix):
    script = (
        "import subprocess, sys; peer = subprocess.Popen(sys.argv[2:]); sys.stdin.read(); "
        "command = [sys.executable, '-m', 'topicring', 'leave', '--data-dir', sys.argv[1]]; "
        "leave = subprocess.Popen(command, stdout=subprocess.PIPE); "
        "assert b'has left' in leave.stdout.readline(); assert peer.poll() == 0"
    )
    with LocalCluster(4) as cluster:
        peer = cluster.peers[-1]
        cluster.stop_peer(peer.name)
        command = [*container_prefix, sys.executable, "-c", script, peer.data_dir, *peer.command]
        with subprocess.Popen(command, stdin=subprocess.PIPE) as container:
            try:
                wait_until(lambda: is_ready(peer))
                container.stdin.close()
                assert container.wait(300) == 0
            finally:
                container.kill()


def test_hangup_during_the_first_start_leaves_a_usable_directory(tmp_path):
    script = (
        "import signal; from topicring.cli.main import main; "
        "from topicring.cluster.launcher import Launcher; "
        "signal.signal(signal.SIGHUP, signal.SIG_DFL); "
        "Launcher._bootstrap_ring = lambda *_: signal.raise_signal(signal.SIGHUP); main()"
    )
    command = [sys.executable, "-c", script, "cluster", "up", "--data-dir", tmp_path]
    assert subprocess.run(command, capture_output=True).returncode == 1
    assert list(tmp_path.iterdir()) == []


def test_second_interrupt_does_not_abort_the_cleanup_of_the_first_start(tmp_path):
    with (
        mock.patch.object(Launcher, "_bootstrap_ring", side_effect=KeyboardInterrupt),
        mock.patch.object(
            ClusterDirectory, "_delete_watermarks", side_effect=[KeyboardInterrupt, None]
        ),
        pytest.raises(KeyboardInterrupt),
    ):
        LocalCluster(3, tmp_path)
    assert list(tmp_path.iterdir()) == []


def test_burst_of_signals_during_the_first_start_leaves_a_usable_directory(tmp_path):
    script = """
import ctypes, signal
from topicring.cli.main import main
from topicring.cluster.launcher import Launcher

def send_signals(*_):
    numbers = signal.SIGHUP, signal.SIGINT, signal.SIGQUIT, signal.SIGTERM
    list(map(getattr(ctypes.CDLL(None), "raise"), numbers))  # All are pending before any handler.

signal.signal(signal.SIGINT, signal.default_int_handler)
Launcher._bootstrap_ring = send_signals
main()
"""
    command = [sys.executable, "-c", script, "cluster", "up", "--data-dir", tmp_path]
    assert subprocess.run(command, capture_output=True).returncode == 1
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("step", [(Authority, "issue_token"), (ClusterDirectory, "save_state")])
def test_interrupt_before_or_after_the_founding_leaves_a_usable_directory(tmp_path, step):
    with mock.patch.object(*step, side_effect=KeyboardInterrupt), pytest.raises(KeyboardInterrupt):
        LocalCluster(3, tmp_path)
    assert {path.name for path in tmp_path.iterdir()} <= {"logs"}


def test_only_the_first_hangup_interrupts_a_command():
    previous_handler, interrupt_count = signal.signal(signal.SIGHUP, signal.SIG_DFL), 0
    try:
        for _ in range(2):
            try:
                with convert_stop_signals():
                    signal.raise_signal(signal.SIGHUP)
            except KeyboardInterrupt:
                interrupt_count += 1
    finally:
        signal.signal(signal.SIGHUP, previous_handler)
    assert interrupt_count == 1


def test_fork_server_that_misses_sigterm_is_closed(tmp_path):
    script = "trap '' TERM; read request; echo 1 0; timeout -s KILL 30 cat; echo $? >&2"
    server = ForkServer(["sh", "-c", script], tmp_path / "log")
    server.run_command([], "")
    server.close()
    assert (tmp_path / "log").read_text() == "0\n"


def test_start_peer_saves_the_current_pids_of_other_peers(tmp_path):
    directory = ClusterDirectory(tmp_path)
    with LocalCluster(3, tmp_path) as cluster:
        cluster.kill_peer("peer-000")
        run_command("cluster", "up", "--data-dir", tmp_path)
        expected_pid = directory.load_state().peers[0].pid
        cluster.kill_peer("peer-001")
        cluster.start_peer("peer-001")
    directory.delete_cluster(state := directory.load_state())
    assert state.peers[0].pid == expected_pid


def test_interrupt_after_a_restart_is_recorded_leaves_its_peers_running(tmp_path):
    LocalCluster(3, tmp_path).close()
    script = (
        "import signal; from topicring.cli.main import main; "
        "from topicring.cluster.launcher import Launcher; detach = Launcher.detach; "
        "Launcher.detach = lambda self: signal.raise_signal(signal.SIGTERM) or detach(self); main()"
    )
    command = [sys.executable, "-c", script, "cluster", "up", "--data-dir", tmp_path]
    result = subprocess.run(command, capture_output=True, text=True)
    directory = ClusterDirectory(tmp_path)
    state = directory.load_state()
    processes = [psutil.Process(peer.pid) for peer in state.peers if psutil.pid_exists(peer.pid)]
    for process in processes:
        process.kill()
    wait_for_exit(processes, 60)
    directory.delete_cluster(state)
    assert (result.returncode, len(processes)) == (1, 3)
