import io
import os
import signal
import sys
from contextlib import closing
from unittest.mock import Mock

import psutil
import pytest

from topicring.cluster.fork_server import ForkServer
from topicring.model.errors import TopicringError
from topicring.server.compilation_log import print_compilation_log
from topicring.server.pid_file import find_process, wait_for_exit

SERVER_SCRIPT = """
import signal, sys
from topicring.cluster.fork_server import serve_fork_requests

def run_command(arguments):
    print("started")
    sys.exit(int(arguments[0]) if arguments else signal.pause())

serve_fork_requests(run_command)
"""


@pytest.fixture
def log_path(tmp_path):
    return tmp_path / "output.log"


@pytest.fixture
def server(log_path):
    with closing(ForkServer([sys.executable, "-c", SERVER_SCRIPT], log_path)) as server:
        yield server


def test_exit_code_and_output_are_kept(server, log_path):
    assert server.run_command(["3"], str(log_path)) == 3
    assert log_path.read_text() == "started\n"


def test_progress_of_a_compilation_reaches_the_owner(log_path):
    script = """
import numba, sys
from topicring.cluster.fork_server import LOG_LINE_ID
from topicring.server import compilation_log

compilation_log.PROGRESS_INTERVAL = 0
kernel = numba.njit(lambda: 0)
for _ in ("compiles", "does not compile"):
    with compilation_log.print_compilation_log(sys.stdout, f"{LOG_LINE_ID} "):
        with compilation_log.log_compilation():
            kernel()
"""
    server = ForkServer([sys.executable, "-c", script + SERVER_SCRIPT], log_path)
    with closing(server), print_compilation_log(output := io.StringIO()):
        assert server.run_command(["3"], str(log_path)) == 3
    assert [line.split()[0] for line in output.getvalue().splitlines()] == ["compiling", "compiled"]


def test_killed_child_is_reaped_and_close_kills_the_rest(server, log_path):
    killed, remaining = (psutil.Process(server.start_command([], str(log_path))) for _ in range(2))
    killed.kill()
    killed.wait(30)  # Times out on a zombie.
    remaining.send_signal(signal.SIGSTOP)
    server.close()
    assert not remaining.is_running()


def test_detached_server_exits_after_its_last_child(server, log_path):
    child = psutil.Process(server.start_command([], str(log_path)))
    parent = child.parent()
    server.detach()
    assert wait_for_exit([child, parent], 0.2) == [child, parent]
    child.kill()
    assert not wait_for_exit([parent], 30)


def test_detach_after_an_interrupted_start_keeps_only_known_children(server, log_path, monkeypatch):
    known_pids = [server.start_command([], str(log_path))]
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(server, "_replies", iter(Mock(side_effect=KeyboardInterrupt), None))
        server.start_command([], str(log_path))
    known_pids.append(server.start_command([], str(log_path)))
    children = psutil.Process(known_pids[0]).parent().children()
    [unknown] = [child for child in children if child.pid not in known_pids]
    assert server.run_command(["3"], str(log_path)) == 3
    server.detach()
    assert not wait_for_exit([unknown], 30)
    survivors = wait_for_exit(children, 0.2)
    for child in survivors:
        child.kill()
    assert sorted(child.pid for child in survivors) == sorted(known_pids)


def test_failed_server_reports_its_log(log_path):
    server = ForkServer([sys.executable, "-c", "import absent_module"], log_path)
    with closing(server), pytest.raises(TopicringError, match="absent_module"):
        server.start_command([], str(log_path))


def test_unlocked_pid_file_identifies_no_process(tmp_path):
    (path := tmp_path / "peer.pid").write_text(f"{os.getpid()}\n")
    assert find_process(path) is None
