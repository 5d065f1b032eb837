"""One peer as an operating-system process: real clock, network and disk, listeners and signals."""

import asyncio
import functools
import logging
import os
import signal
import ssl
import threading
import time
from collections.abc import Awaitable, Callable
from contextlib import AbstractContextManager, AsyncExitStack, ExitStack, suppress
from typing import Any

import psutil
import uvloop

from topicring.membership.lifecycle import DISK_RETRY_DELAY
from topicring.model.api import StopDecision
from topicring.model.diagnosis import Finding
from topicring.model.errors import ForbiddenError, TopicringError
from topicring.model.ring import PeerInfo
from topicring.raft.driver.machine import MEMORY_MARGIN_BYTES
from topicring.runtime.diagnostics import format_bytes
from topicring.runtime.environment import SystemRuntime
from topicring.runtime.host import read_boot_id
from topicring.runtime.proxies import ProxySettings
from topicring.runtime.release import RELEASE_VERSION
from topicring.runtime.tasks import TaskSet
from topicring.server.capacity import add_capacity
from topicring.server.control import CommandHandler, ControlServer
from topicring.server.http.inspection import InspectionHandlers
from topicring.server.http.server import HttpServer
from topicring.server.logs import configure_logging
from topicring.server.memory import release_free_memory, release_garbage
from topicring.server.ownership import claim_data_directory
from topicring.server.peer import Peer
from topicring.server.pid_file import wait_for_exit
from topicring.server.preparation import prepare_process
from topicring.server.recovery_commands import create_recovery_handlers
from topicring.server.renewals import RenewalService
from topicring.server.revocations import RevocationEnforcer
from topicring.server.settings import ProcessSettings
from topicring.server.signals import STOP_SIGNALS, accept_reloads
from topicring.server.stalls import log_stalls
from topicring.server.startup import announce_startup_in_thread, may_hold_copy
from topicring.server.streams import exit_process, replace_standard_error
from topicring.server.supervisor.directories import list_existing_workers
from topicring.server.supervisor.resources import Limits
from topicring.server.supervisor.worker import Worker, diagnose_other_workers
from topicring.server.tls_contexts import HttpsContext, PeerContexts
from topicring.storage import watermark
from topicring.storage.errors import DiskFailedError
from topicring.storage.system_disk import SystemDisk
from topicring.transport.endpoint import Endpoint
from topicring.transport.frames import PROTOCOL_VERSION
from topicring.transport.nat import find_local_address
from topicring.transport.tls import TlsNetwork
from topicring.trust.credentials import Credentials
from topicring.trust.tokens import TokenVerifier

logger = logging.getLogger(__name__)

STOP_TIMEOUT = 20.0
LOADING_MESSAGE = "loading the kernels; the first start compiles them, for up to a minute"

# The certificate of the credentials file may be outdated, so an ordinary start never presents it.
_ISSUED_CERTIFICATE_DELAY = 1.0
_STOP_SIGNAL_DELAY = 0.05
_BOOT_ID_PREFIX_LENGTH = 8  # Every range record repeats it for each member.


def run_peer_process(settings: ProcessSettings, worker: Worker | None = None) -> None:
    """Serve until SIGTERM, SIGINT or `leave`. Raises `TopicringError` if the peer cannot go on."""
    standard_error = replace_standard_error()
    credentials = Credentials.load(settings.credentials_path)
    configure_logging(worker.name if worker else credentials.name, settings.log_level)
    watermark.check_runtime_directory(settings.runtime_directory)
    process = _PeerProcess(settings, credentials, worker)
    process.warnings["logging"] = standard_error.describe_losses
    process.load_certificates()
    with process.announce_startup():
        if worker is None:
            logger.info(LOADING_MESSAGE)
            prepare_process(credentials.manifest)
            check_memory_limit(settings.max_memory_bytes, "--max-memory")
        uvloop.run(process.serve_until_stopped())


def announce_startup(settings: ProcessSettings, credentials: Credentials) -> ExitStack:
    """Answer startup probes until the result is closed."""
    process = _PeerProcess(settings, credentials, None)
    process.load_certificates()
    return process.announce_startup()


def has_other_workers(settings: ProcessSettings) -> bool:
    """Return False also if the data directory fails, which the peer then reports and retries."""
    process = _PeerProcess(settings, Credentials.load(settings.credentials_path), None)
    with process.announce_slow_startup(), suppress(OSError):
        return len(list_existing_workers(settings.data_directory)) > 1
    return False


class _PeerProcess:
    def __init__(
        self, settings: ProcessSettings, credentials: Credentials, worker: Worker | None
    ) -> None:
        self.warnings: dict[str, Callable[[], str | None]] = {}  # By cause.
        if worker:
            self.warnings["workers"] = worker.get_warning
        self._worker = worker
        self._name = worker.name if worker else credentials.name
        self._peer_listener = worker.peer_listener if worker else settings.peer_listen_address
        self._settings = settings
        self._credentials = credentials
        self._stop_requested = asyncio.Event()
        self._first_parent_pid = os.getppid()
        self._leave_clients: list[psutil.Process] = []  # Those that this process's exit would kill.
        self._fatal_error: TopicringError | None = None
        self._announcement = ExitStack()

    def load_certificates(self) -> None:
        settings = self._settings
        self._peer_contexts = contexts = self._load_peer_contexts()
        contexts.change_callbacks.append(self._record_expiries)
        self._https_context = (
            HttpsContext(settings.http_certificate_path, settings.http_key_path)
            if settings.http_certificate_path and settings.http_key_path
            else None
        )
        self._tls_contexts: dict[str, PeerContexts | HttpsContext] = {"peer": self._peer_contexts}
        if self._https_context:
            self._tls_contexts["https"] = self._https_context
        self._certificate_expiries: dict[str, int] = {}
        self._record_expiries()

    def _load_peer_contexts(self) -> PeerContexts:
        settings, issued = self._settings, self._credentials
        directories = settings.data_directory, self._worker.host_directory if self._worker else None
        with self.announce_slow_startup():
            while True:
                try:
                    return PeerContexts(issued, settings.credentials_path, *directories)
                except DiskFailedError as error:
                    self._check_retry(error)
                time.sleep(DISK_RETRY_DELAY)

    def announce_slow_startup(self) -> AbstractContextManager[None]:
        """For the first reads of the data directory, which may fail or hang."""
        issued = self._credentials

        def create_endpoint() -> Endpoint:
            contexts = issued.create_server_context(), issued.create_client_context()
            return self._create_endpoint(self._create_network(*contexts))

        return announce_startup_in_thread(create_endpoint, _ISSUED_CERTIFICATE_DELAY)

    def _check_retry(self, error: DiskFailedError) -> None:
        """Raise `error` if no copy is at stake."""
        if not may_hold_copy(self._settings.data_directory):
            raise error
        logger.error("cannot start; retrying in %.0f s: %s", DISK_RETRY_DELAY, error)
        if self._worker:
            self._worker.slot.failure = str(error)

    def announce_startup(self) -> ExitStack:
        """Answer startup probes until the data directory is open, or the result is closed."""
        self._announcement.close()
        self._announcement.enter_context(
            announce_startup_in_thread(lambda: self._create_endpoint(self._create_network()))
        )
        return self._announcement

    async def serve_until_stopped(self) -> None:
        loop = asyncio.get_running_loop()
        loop.set_exception_handler(self._handle_exception)
        async with AsyncExitStack() as cleanup:
            peer = await self._start_with_retries(cleanup)
            for number in STOP_SIGNALS:
                loop.add_signal_handler(number, self._stop_requested.set)
            loop.add_signal_handler(signal.SIGHUP, self._reload_certificates)
            accept_reloads()
            tasks = TaskSet()
            cleanup.push_async_callback(tasks.close)
            peer.membership.release_memory = release_garbage
            budget = peer.runtime.memory_budget
            tasks.spawn(release_free_memory(budget, peer.get_closed_replica_count))
            tasks.spawn(log_stalls())
            for context in self._tls_contexts.values():
                tasks.spawn(context.monitor_expiry())
            tasks.spawn(self._peer_contexts.follow_host_renewals())
            tasks.spawn(self._forward_fatal_error(peer))
            await self._stop_requested.wait()
            _start_exit_timer()
            if self._fatal_error:
                raise self._fatal_error
            logger.info("stopping")
        wait_for_exit(self._leave_clients, STOP_TIMEOUT / 4)
        logger.info("stopped")

    async def _forward_fatal_error(self, peer: Peer) -> None:
        self._stop_with_error(await peer.wait_for_fatal_error())

    def _handle_exception(self, loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        if context.get("is_critical"):
            self._stop_with_error(TopicringError(f"{context['message']}: {context['exception']!r}"))
        loop.default_exception_handler(context)

    def _stop_with_error(self, error: TopicringError) -> None:
        self._fatal_error = self._fatal_error or error
        self._stop_requested.set()

    async def _start_with_retries(self, cleanup: AsyncExitStack) -> Peer:
        """Stay reachable after a disk error: a recovery takes a peer that has exited for lost."""
        runtime = SystemRuntime(self._settings.max_memory_bytes)
        while True:
            try:
                async with AsyncExitStack() as attempt:
                    peer = await self._start_components(attempt, runtime)
                    await cleanup.enter_async_context(attempt.pop_all())
                    return peer
            except DiskFailedError as error:
                self.announce_startup()
                self._check_retry(error)
            await asyncio.sleep(DISK_RETRY_DELAY)

    async def _start_components(self, cleanup: AsyncExitStack, runtime: SystemRuntime) -> Peer:
        settings = self._settings
        disk = self._open_disk()
        cleanup.push_async_callback(disk.close)

        def apply_limits(limits: Limits) -> None:
            runtime.max_memory_bytes, disk.max_bytes = limits

        if self._worker:
            apply_limits(self._worker.get_limits())
        await claim_data_directory(disk, settings.data_directory, self._credentials, self._name)
        self._announcement.close()  # The peer's own listener continues it.
        contexts = self._peer_contexts
        network = self._create_network()
        verifier = contexts.credentials.create_token_verifier()
        peer = self._create_peer(runtime, network, disk, verifier)
        peer.certificate_expiries = self._certificate_expiries
        peer.process_warnings.update(self.warnings)
        renewals = RenewalService(contexts, verifier, network, peer.endpoint, peer.gossip)
        peer.process_warnings["retired_key"] = renewals.get_retired_key_warning
        peer.limit_fetcher = renewals.fetch_limits
        RevocationEnforcer(verifier, peer.endpoint, peer.gossip)
        try:
            await _start_listener(peer.start, f"the peer on {settings.peer_listen_address}")
        except DiskFailedError:
            await peer.stop()  # Frees the listen address for the next attempt.
            raise
        cleanup.push_async_callback(peer.stop)
        tasks = TaskSet()
        cleanup.push_async_callback(tasks.close)
        tasks.spawn(renewals.publish_changes())

        http_server = HttpServer(
            peer,
            verifier,
            settings.http_listen_address,
            self._https_context.listener_context if self._https_context else None,
            settings.is_behind_tls_proxy,
            settings.trusted_proxies,
            settings.cors_origins,
            self._worker,
            settings.slow_request_ms,
        )
        control_server = self._create_control_server(peer, disk, verifier, http_server.inspection)
        await control_server.start()
        cleanup.push_async_callback(control_server.close)
        await _start_listener(http_server.start, f"the HTTP API on {settings.http_listen_address}")
        cleanup.push_async_callback(http_server.close)
        if worker := self._worker:
            worker_tasks = TaskSet()
            cleanup.push_async_callback(worker_tasks.close)
            worker_tasks.spawn(worker.report_state(peer, control_server.address, apply_limits))
            worker_tasks.spawn(worker.follow_disk_capacity(runtime))
            if worker.is_retiring:
                worker_tasks.spawn(worker.retire(lambda: self._leave_exchange(peer, disk)))
        logger.info(
            "listening",
            extra={
                "pid": os.getpid(),
                "peer_address": peer.endpoint.local.address,
                "http_address": settings.http_listen_address,
            },
        )
        return peer

    def _open_disk(self) -> SystemDisk:
        settings, credentials = self._settings, self._credentials
        path = watermark.get_watermark_path(
            settings.runtime_directory, credentials.manifest.exchange_id, self._name
        )
        disk = SystemDisk(settings.data_directory, path, settings.max_disk_bytes)
        if (worker := self._worker) and worker.number > 1:
            disk.path_prefix = f"{settings.data_directory.relative_to(worker.host_directory)}/"
        return disk

    def _create_endpoint(self, network: TlsNetwork) -> Endpoint:
        manifest = self._credentials.manifest
        return Endpoint(SystemRuntime(), network, self._build_peer_info(), manifest)

    def _create_network(self, *contexts: ssl.SSLContext) -> TlsNetwork:
        server, client = contexts or (
            self._peer_contexts.server_context,
            self._peer_contexts.client_context,
        )
        if self._settings.is_gateway:
            return TlsNetwork(None, server, client, ProxySettings())
        return TlsNetwork(self._peer_listener, server, client)

    def _build_peer_info(self) -> PeerInfo:
        settings, address, local_address = self._settings, "", ""
        if not settings.is_gateway:
            address = settings.advertised_address
            local_address = settings.local_address or find_local_address(
                settings.peer_listen_address, address
            )
        return PeerInfo(
            self._name,
            address,
            settings.host,
            settings.region,
            self._credentials.institution,
            PROTOCOL_VERSION,
            read_boot_id()[:_BOOT_ID_PREFIX_LENGTH],
            settings.avoids_voting,
            is_gateway=settings.is_gateway,
            release=RELEASE_VERSION,
            max_bandwidth=settings.max_bandwidth or 0,
            local_address="" if local_address == address else local_address,
        )

    def _create_peer(
        self, runtime: SystemRuntime, network: TlsNetwork, disk: SystemDisk, verifier: TokenVerifier
    ) -> Peer:
        settings, manifest = self._settings, self._credentials.manifest
        runtime.start_threads()
        peer = Peer(
            runtime,
            network,
            disk,
            manifest,
            add_capacity(self._build_peer_info(), settings),
            settings.seeds,
            verifier,
            read_policy=settings.read_policy,
            trusts_disk=settings.trusts_disk,
        )
        peer.traffic = network.traffic
        return peer

    async def _leave_exchange(self, peer: Peer, disk: SystemDisk) -> None:
        logger.info("leaving the exchange")
        await peer.leave()
        disk.delete_watermark()
        if self._worker:
            self._worker.record_departure()
        self._stop_requested.set()

    def _create_control_server(
        self, peer: Peer, disk: SystemDisk, verifier: TokenVerifier, inspection: InspectionHandlers
    ) -> ControlServer:
        worker = self._worker

        async def leave_exchange(arguments: dict[str, Any]) -> int | None:
            leave = functools.partial(self._leave_exchange, peer, disk)
            await (worker.leave_host(leave) if worker else leave())
            return register_client(arguments)

        async def reserve_stop(arguments: dict[str, Any]) -> StopDecision:
            if (name := arguments["name"]) != self._credentials.name:
                raise ForbiddenError(f"--url is of {name}, and --data-dir of {self._name}")
            return await inspection.request_host_stop()

        async def stop_host(arguments: dict[str, Any]) -> dict[str, object]:
            decision = await inspection.request_host_stop()
            if decision.reason:
                return {"decision": decision}
            # The reply is written first.
            pid = os.getppid() if worker else os.getpid()
            asyncio.get_running_loop().call_later(_STOP_SIGNAL_DELAY, os.kill, pid, signal.SIGTERM)
            return {"decision": decision, "pid": register_client(arguments)}

        def register_client(arguments: dict[str, Any]) -> int | None:
            """Return the pid that the client waits for, or None if this process waits for it."""
            if not _may_exit_kill_client(arguments.get("client_pid"), self._first_parent_pid):
                return os.getppid() if worker else os.getpid()
            with suppress(KeyError, psutil.NoSuchProcess):
                self._leave_clients.append(psutil.Process(arguments["client_pid"]))
            return None

        async def get_removal_obstacle(_: dict[str, Any]) -> str | None:
            obstacles = [current.removal_obstacle if (current := peer.membership.current) else None]
            if worker and worker.number == 1:
                obstacles += (await worker.call_workers("get-removal-obstacle")).values()
            return next((obstacle for obstacle in obstacles if isinstance(obstacle, str)), None)

        async def run_checks(_: dict[str, Any]) -> list[Finding]:
            findings = await peer.doctor.run_checks()
            if worker:
                findings += diagnose_other_workers(await inspection.describe_host(), worker.name)
            return findings

        handlers: dict[str, CommandHandler] = {
            "leave": leave_exchange,
            "reserve-stop": reserve_stop,
            "stop": stop_host,
            "get-removal-obstacle": get_removal_obstacle,
            "doctor": run_checks,
            **inspection.create_worker_commands(),
            **create_recovery_handlers(peer.recovery, verifier),
            "plan-election": lambda _: peer.election.plan_election(),
            "run-election": lambda arguments: peer.election.run_election(
                arguments.get("plan_id", "")
            ),
        }
        return ControlServer(self._settings.data_directory, handlers, {"leave", "stop", "doctor"})

    def _reload_certificates(self) -> None:
        for context in self._tls_contexts.values():
            try:
                context.reload_certificate()
            except TopicringError as error:
                logger.error("kept the previous certificate: %s", error)
        self._record_expiries()

    def _record_expiries(self) -> None:
        for kind, context in self._tls_contexts.items():
            self._certificate_expiries[kind] = context.expires_at


def check_memory_limit(max_bytes: int | None, description: str) -> None:
    min_bytes = psutil.Process().memory_info().rss + MEMORY_MARGIN_BYTES
    if max_bytes is not None and max_bytes < min_bytes:
        raise TopicringError(
            f"{description} is {format_bytes(max_bytes)}, but a peer without descriptors needs "
            f"{format_bytes(min_bytes)}"
        )


def _may_exit_kill_client(client_pid: int | None, first_parent_pid: int) -> bool:
    """Return whether a container may end with this process, and so kill one that has entered it."""
    if os.getpid() == 1:
        return True
    try:
        ancestors = psutil.Process().parents()
        if not (client_pid and ancestors and ancestors[-1].pid == 1):
            return False
        init = ancestors[-1]
        with suppress(psutil.NoSuchProcess):
            if client_pid == 1 or init in psutil.Process(client_pid).parents():
                return False  # This is a host, or the container's own script runs the command.
        # Process 1 does not wait for a daemon that it has adopted, such as a local cluster's peer.
        is_daemon = os.getppid() != first_parent_pid
        return not is_daemon or init.children() == [psutil.Process()]
    except (psutil.Error, OSError):  # /proc may hide other users' processes.
        return False


def _start_exit_timer() -> None:
    """A stop waits for the disk and for worker threads, and either may hang."""

    def abort_stop() -> None:
        logger.error("exiting: the stop took over %.0f s; check the disk", STOP_TIMEOUT)
        exit_process(1)

    timer = threading.Timer(STOP_TIMEOUT, abort_stop)
    timer.daemon = True
    try:
        timer.start()
    except RuntimeError:  # At the thread limit, the signal's default action ends the process.
        signal.alarm(int(STOP_TIMEOUT))


async def _start_listener(start: Callable[[], Awaitable[None]], description: str) -> None:
    try:
        await start()
    except OSError as error:
        raise TopicringError(f"cannot start {description}: {error}") from error
