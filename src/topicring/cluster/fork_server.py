"""A single-threaded process that has loaded the peer's code once, and forks each peer from it.

Forked peers share the pages of the interpreter, the libraries and the compiled kernels. The fork
server is a separate process, so its owner may have threads and a running event loop. The two
exchange JSON lines over the server's standard input and output. When the owner closes the pipe or
dies, the server kills its children, except those that the owner has detached.
"""

import os
import select
import signal
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import IO, cast

import msgspec
import psutil

from topicring.model.errors import TopicringError
from topicring.server import compilation_log
from topicring.server.forking import fork_child

CommandRunner = Callable[[list[str]], object]

LOG_LINE_ID = 0  # Replaces the request id in a line of the server's `compilation_log`.

_OWNER_CHECK_INTERVAL = 1.0
_LOG_TAIL_BYTES = 1500


class _Fork(msgspec.Struct, tag=True):
    """The reply is the child's exit code if `should_wait`, and otherwise its pid."""

    arguments: list[str]
    log_file: str
    should_wait: bool


class _Detach(msgspec.Struct, tag=True):
    pids: list[int]


class ForkServer:
    """The owner's handle. `command` starts a process that calls `serve_fork_requests`."""

    def __init__(
        self, command: Sequence[str], log_path: Path, inherited_descriptors: Sequence[int] = ()
    ) -> None:
        self._log_path = log_path
        self._lock = threading.Lock()
        self._request_id = 0
        self._started_pids: list[int] = []
        with log_path.open("ab") as log_file:
            self._process = subprocess.Popen(
                command,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log_file,
                pass_fds=inherited_descriptors,
                start_new_session=True,
                env={**os.environ, "OPENBLAS_NUM_THREADS": "1"},
            )
        self._requests = cast(IO[bytes], self._process.stdin)
        self._replies = cast(IO[bytes], self._process.stdout)

    def start_command(self, arguments: list[str], log_file: str) -> int:
        """Fork a child that runs `arguments`, and return its pid."""
        pid = self._send_request(_Fork(arguments, log_file, should_wait=False))
        self._started_pids.append(pid)
        return pid

    def run_command(self, arguments: list[str], log_file: str) -> int:
        """Fork a child that runs `arguments`, and return its exit code."""
        return self._send_request(_Fork(arguments, log_file, should_wait=True))

    def detach(self) -> None:
        """Leave the children running. The server reaps them, and exits after the last one.

        The child of an interrupted `start_command` is killed, because the owner lacks its pid.
        """
        if self._started_pids:
            self._send_request(_Detach(self._started_pids))
            self._close_pipes()
        else:
            self.close()

    def close(self) -> None:
        """Kill the children, and wait until they and the server have exited."""
        self._process.terminate()
        self._close_pipes()  # Python discards the exception of a signal during a fork hook.
        self._process.wait()

    def _close_pipes(self) -> None:
        self._replies.close()
        with suppress(BrokenPipeError):
            self._requests.close()

    def _send_request(self, request: _Fork | _Detach) -> int:
        with self._lock, suppress(BrokenPipeError):
            self._request_id += 1
            self._requests.write(msgspec.json.encode((self._request_id, request)) + b"\n")
            self._requests.flush()
            for reply in self._replies:
                request_id, value = reply.decode().strip().split(" ", 1)
                if int(request_id) == self._request_id:  # Any other request was interrupted.
                    return int(value)
                if int(request_id) == LOG_LINE_ID:
                    compilation_log.logger.info("%s", value)
        raise TopicringError(f"the fork server exited; {describe_log(self._log_path)}")


def describe_log(path: Path) -> str:
    """Return the path and the end of a log file, for an error message."""
    with path.open("rb") as file:
        file.seek(max(0, path.stat().st_size - _LOG_TAIL_BYTES))
        return f"{path} ends with:\n{file.read().decode(errors='replace').strip()}"


def serve_fork_requests(run_command: CommandRunner) -> None:
    """Serve the owner, and return once no child is left."""
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # The kernel reaps children as they exit.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    detached_pids: set[int] = set()
    try:
        with suppress(KeyboardInterrupt, BrokenPipeError):
            for request_id, request in _read_requests():
                if isinstance(request, _Detach):
                    detached_pids.update(request.pids)
                    print(request_id, 0, flush=True)
                    return
                run = _run_child if request.should_wait else _fork_child
                print(request_id, run(request, run_command), flush=True)
    finally:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        for child in psutil.Process().children():
            if child.pid not in detached_pids:
                with suppress(psutil.NoSuchProcess):
                    child.kill()
        _wait_for_children()


def _read_requests() -> Iterator[tuple[int, _Fork | _Detach]]:
    decoder = msgspec.json.Decoder(tuple[int, _Fork | _Detach])
    owner_pid, partial_line = os.getppid(), b""
    # A process forked by the owner inherits the pipe, so end of file alone can miss its death.
    while os.getppid() == owner_pid:
        if select.select([sys.stdin], [], [], _OWNER_CHECK_INTERVAL)[0]:
            if not (data := os.read(sys.stdin.fileno(), select.PIPE_BUF)):
                return
            *lines, partial_line = (partial_line + data).split(b"\n")
            yield from map(decoder.decode, lines)


def _wait_for_children() -> None:
    # With SIGCHLD ignored, wait() fails with ECHILD once the last child has exited.
    with suppress(ChildProcessError):
        while True:
            os.wait()


def _run_child(request: _Fork, run_command: CommandRunner) -> int:
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # Keeps the exit status.
    try:
        return os.waitstatus_to_exitcode(os.waitpid(_fork_child(request, run_command), 0)[1])
    finally:
        signal.signal(signal.SIGCHLD, signal.SIG_IGN)
        with suppress(ChildProcessError):
            while os.waitpid(-1, os.WNOHANG)[0]:  # Other children that exited meanwhile.
                pass


def _fork_child(request: _Fork, run_command: CommandRunner) -> int:
    def run_in_child() -> None:
        os.setpgid(0, 0)  # A signal to this child's process group reaches no other child.
        null_descriptor = os.open(os.devnull, os.O_RDONLY)
        for target, source in enumerate((null_descriptor, log_descriptor, log_descriptor)):
            os.dup2(source, target)
        os.close(null_descriptor)
        os.close(log_descriptor)
        run_command(request.arguments)

    log_descriptor = os.open(request.log_file, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
    try:
        return fork_child(run_in_child)
    finally:
        os.close(log_descriptor)
