"""The parent of a host's workers: it forks, restarts, signals and stops them. It has no thread."""

import ctypes
import dataclasses
import logging
import math
import os
import select
import signal
import socket
import sys
import time
from collections.abc import Callable

from topicring.model.errors import TopicringError
from topicring.server.forking import fork_child, preload_peer_code
from topicring.server.logs import configure_logging
from topicring.server.process import (
    LOADING_MESSAGE,
    STOP_TIMEOUT,
    announce_startup,
    check_memory_limit,
    run_peer_process,
)
from topicring.server.settings import ProcessSettings
from topicring.server.signals import STOP_SIGNALS, accept_reloads, handle_startup_signals
from topicring.server.supervisor import directories
from topicring.server.supervisor.dispatcher import Dispatcher, Route
from topicring.server.supervisor.resources import Limits, choose_worker_count, measure_host_limits
from topicring.server.supervisor.table import HEARTBEAT_PERIOD, WorkerState, WorkerTable
from topicring.server.supervisor.worker import Worker
from topicring.storage import watermark
from topicring.transport.shared_port import create_passing_pair
from topicring.trust.credentials import Credentials

logger = logging.getLogger(__name__)

# The delay doubles while a worker exits within MAX_RESTART_DELAY of its start.
MIN_RESTART_DELAY = 1.0
MAX_RESTART_DELAY = 30.0

_KILL_TIMEOUT = STOP_TIMEOUT + 5.0
_STARTUP_POLL_INTERVAL = 0.05
_FAILED_EXIT_CODE = 1
_LEFT_EXIT_CODE = 3
_PR_SET_PDEATHSIG = 1


def run_supervisor(settings: ProcessSettings, worker_count: int | None) -> None:
    """Serve until SIGTERM, SIGINT or `leave`. Raises `TopicringError` if no worker can go on."""
    worker_count = worker_count or choose_worker_count(settings)
    credentials = Credentials.load(settings.credentials_path)
    configure_logging(credentials.name, settings.log_level)
    # A blocked standard error must not stop the dispatcher, and a writer thread prevents forks.
    logging.root.handlers[0].addFilter(lambda _: bool(select.select([], [2], [], 0)[1]))
    watermark.check_runtime_directory(settings.runtime_directory)
    logger.info(LOADING_MESSAGE)
    with announce_startup(settings, credentials):
        preload_peer_code(credentials.manifest)
        limits = measure_host_limits(settings)
        description = f"the memory for each of {worker_count} workers"
        check_memory_limit(limits.divide(worker_count).memory_bytes, description)
    _Supervisor(settings, credentials.name, worker_count, limits).run()


@dataclasses.dataclass
class _Child:
    pid: int | None = None
    start_time: float = -math.inf  # The last, or else the next.
    restart_delay: float = 0.0


class _Supervisor:
    def __init__(
        self, settings: ProcessSettings, credential_name: str, worker_count: int, limits: Limits
    ) -> None:
        self._settings = settings
        self._credential_name = credential_name
        self._worker_count = worker_count
        self._limits = limits
        self._pid = os.getpid()
        self._table = WorkerTable.create()
        self._dispatcher = Dispatcher()
        numbers = directories.list_existing_workers(settings.data_directory)
        self._children = {number: _Child() for number in numbers}
        self._table.share_count = sum(number <= worker_count for number in numbers)
        self._is_listening = False
        self._kill_time: float | None = None  # Set once the host stops.
        self._error: TopicringError | None = None

    def run(self) -> None:
        if not self._settings.is_gateway:
            self._dispatcher.listen_for_peers(self._settings.peer_listen_address)
        signal_reader, signal_writer = socket.socketpair()
        signal_writer.setblocking(False)
        signal.set_wakeup_fd(signal_writer.fileno())
        for number in (*STOP_SIGNALS, signal.SIGHUP, signal.SIGCHLD):
            signal.signal(number, lambda *_: None)
        self._dispatcher.watch_socket(
            signal_reader, lambda: self._handle_signals(signal_reader.recv(1024))
        )
        accept_reloads()
        logger.info("supervising %d workers", self._worker_count, extra={"pid": self._pid})
        while self._kill_time is None or self._list_pids():
            if self._kill_time is None:
                self._start_due_workers()
                self._listen_once_served()
            elif time.monotonic() > self._kill_time:
                self._signal_workers(signal.SIGKILL)
            timeout = HEARTBEAT_PERIOD if self._is_listening else _STARTUP_POLL_INTERVAL
            self._dispatcher.dispatch_connections(timeout)
        signal.set_wakeup_fd(-1)
        self._dispatcher.close()
        if self._error:
            raise self._error

    def _list_pids(self) -> list[int]:
        return [child.pid for child in self._children.values() if child.pid]

    def _handle_signals(self, numbers: bytes) -> None:
        if any(number in numbers for number in STOP_SIGNALS):
            self._stop_workers()
        elif signal.SIGHUP in numbers:
            self._signal_workers(signal.SIGHUP)
        self._reap_children()

    def _signal_workers(self, number: signal.Signals) -> None:
        for pid in self._list_pids():
            os.kill(pid, number)

    def _stop_workers(self, error: TopicringError | None = None) -> None:
        self._error = self._error or error
        if self._kill_time is None:
            self._kill_time = time.monotonic() + _KILL_TIMEOUT
            self._dispatcher.close_http_listeners()
            self._signal_workers(signal.SIGTERM)
            self._signal_workers(signal.SIGCONT)  # A paused worker handles no signal.

    def _listen_once_served(self) -> None:
        """As with a single peer, the HTTP port refuses connections during the start."""
        slots = map(self._table.get_slot, self._children)
        if not self._is_listening and any(slot.state == WorkerState.SERVING for slot in slots):
            self._is_listening = True
            try:
                self._dispatcher.listen_for_clients(self._settings.http_listen_address)
            except TopicringError as error:
                self._stop_workers(error)

    def _start_due_workers(self) -> None:
        if self._table.can_add_workers and not self._table.is_host_leaving:
            self._table.share_count = self._worker_count
            for number in range(1, self._worker_count + 1):
                self._children.setdefault(number, _Child())
        for number, child in self._children.items():
            if child.pid is None and time.monotonic() >= child.start_time:
                child.start_time = time.monotonic()
                try:
                    child.pid = self._fork_worker(number)
                except OSError as error:
                    self._schedule_restart(number, f"cannot fork: {error}")

    def _fork_worker(self, number: int) -> int:
        slot = self._table.get_slot(number)
        peer_sender, peer_listener = create_passing_pair()
        http_sender, http_listener = create_passing_pair()
        worker = Worker(
            self._settings,
            self._credential_name,
            number,
            self._worker_count,
            self._limits,
            self._table,
            peer_listener,
            http_listener,
        )
        slot.start_time, slot.state = time.monotonic(), WorkerState.STARTING
        self._dispatcher.add_route(
            number, Route(slot, peer_sender, http_sender, worker.is_retiring)
        )
        with peer_listener, http_listener:
            return fork_child(lambda: _run_worker(worker, self._pid, self._dispatcher.close))

    def _reap_children(self) -> None:
        """As process 1 of a container, this also reaps orphans."""
        while self._list_pids():
            pid, status = os.waitpid(-1, os.WNOHANG)
            if pid == 0:
                return
            for number in [number for number, child in self._children.items() if child.pid == pid]:
                self._children[number].pid = None
                self._dispatcher.remove_route(number)
                self._handle_exit(number, os.waitstatus_to_exitcode(status))

    def _handle_exit(self, number: int, exit_code: int) -> None:
        slot = self._table.get_slot(number)
        if exit_code == _LEFT_EXIT_CODE:
            slot.state = WorkerState.UNUSED
            del self._children[number]  # It starts again if the host's `leave` fails.
            if number == 1:
                self._stop_workers()
            return
        cause = f"signal {-exit_code}" if exit_code < 0 else f"exit code {exit_code}"
        failure = (exit_code == _FAILED_EXIT_CODE and slot.failure) or cause
        # If all workers fail, the cause is common to them, and the operator must see it.
        if exit_code == _FAILED_EXIT_CODE and (self._kill_time or not self._list_pids()):
            self._stop_workers(TopicringError(failure))
        if number == 1:
            self._table.is_host_leaving = False
        if self._kill_time is None:
            self._schedule_restart(number, failure)
        else:
            slot.state = WorkerState.EXITED

    def _schedule_restart(self, number: int, failure: str) -> None:
        child, slot, now = self._children[number], self._table.get_slot(number), time.monotonic()
        delay = 2 * child.restart_delay if now < child.start_time + MAX_RESTART_DELAY else 0.0
        child.restart_delay = min(max(delay, MIN_RESTART_DELAY), MAX_RESTART_DELAY)
        child.start_time = now + child.restart_delay
        slot.state, slot.failure = WorkerState.EXITED, failure
        logger.error(
            "worker %d ended; restarting in %g s: %s", number, child.restart_delay, failure
        )


def _run_worker(worker: Worker, supervisor_pid: int, close_inherited: Callable[[], None]) -> None:
    # The pid file and the unit stand for all workers, so none may outlive the supervisor.
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
    if os.getppid() != supervisor_pid:
        return
    close_inherited()
    try:
        with handle_startup_signals():
            worker.activate_directory()
            run_peer_process(worker.settings, worker)
    except (TopicringError, OSError) as error:
        worker.slot.failure = str(error)
        sys.exit(_FAILED_EXIT_CODE)
    if worker.has_left:
        sys.exit(_LEFT_EXIT_CODE)
