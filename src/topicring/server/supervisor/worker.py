"""What a peer does besides, as one of a supervisor's workers."""

import asyncio
import dataclasses
import functools
import logging
import sys
import time
from collections.abc import Awaitable, Callable
from typing import Any

from topicring.gossip.range_map import RangeMap
from topicring.model.api import Status
from topicring.model.capacity import decode_capacity
from topicring.model.diagnosis import Finding
from topicring.model.errors import InvalidRequestError, TopicringError, UnavailableError
from topicring.model.ring import PeerInfo
from topicring.model.worker_names import build_worker_name
from topicring.protocol.state_size import StateSize
from topicring.runtime.diagnostics import ActiveWarning, format_bytes
from topicring.runtime.environment import Runtime
from topicring.runtime.tasks import gather_results
from topicring.server.control import call_command
from topicring.server.peer import Peer
from topicring.server.settings import ProcessSettings, is_wildcard_host
from topicring.server.supervisor import directories
from topicring.server.supervisor.resources import Limits, measure_host_disk
from topicring.server.supervisor.table import (
    HEARTBEAT_PERIOD,
    START_TIMEOUT,
    WorkerState,
    WorkerTable,
)
from topicring.transport.address import parse_address
from topicring.transport.shared_port import PassedListener

logger = logging.getLogger(__name__)

DISK_CHECK_PERIOD = 5.0
_CALL_TIMEOUT = 2.0
_RETIREMENT_RETRY_DELAY = 5.0
_TRANSITION_REASON = "is starting or stopping"  # The only one that is no fault.


class Worker:
    """The supervisor creates it before the fork. Its methods run in the worker."""

    def __init__(
        self,
        host_settings: ProcessSettings,
        credential_name: str,
        number: int,
        worker_count: int,
        host_limits: Limits,
        table: WorkerTable,
        peer_listener: PassedListener,
        http_listener: PassedListener,
    ) -> None:
        self.number = number
        self.name = build_worker_name(credential_name, number)
        self.is_retiring = number > worker_count
        self.has_left = False
        self.host_directory = host_settings.data_directory
        self.peer_listener = peer_listener
        self.http_listener = http_listener
        self.slot = table.get_slot(number)
        self._credential_name = credential_name
        self._worker_count = worker_count
        self._host_settings = host_settings
        self._host_limits = host_limits
        self._table = table
        self._warning = ActiveWarning(logger)
        share = self._get_host_limits().divide(worker_count)
        seeds = host_settings.seeds
        if number > 1 and not host_settings.is_gateway:  # A founder may have no --join.
            seeds += (_get_local_address(host_settings.peer_listen_address),)
        self.settings = dataclasses.replace(
            host_settings,
            data_directory=directories.get_worker_directory(self.host_directory, number),
            seeds=seeds,
            max_memory_bytes=share.memory_bytes,
            max_disk_bytes=share.disk_bytes,
            max_bandwidth=(host_settings.max_bandwidth or 0) // worker_count,
        )

    def activate_directory(self) -> None:
        if self.number > 1:
            directories.mark_active(self.settings.data_directory)

    def get_limits(self) -> Limits:
        """Until new workers start, the existing ones keep their larger shares."""
        return self._get_host_limits().divide(self._table.share_count)

    def get_warning(self) -> str | None:
        """Return what is wrong with the host's workers. The first one that serves reports it."""
        reasons = self._find_unavailable_workers()
        if not self._is_first_serving():
            return self._warning.message
        failures = [
            f"worker {self._get_name(number)} {reason}"
            for number, reason in reasons.items()
            if reason != _TRANSITION_REASON
        ]
        return "; ".join(filter(None, [self._warning.message, *failures])) or None

    async def report_state(
        self, peer: Peer, control_address: bytes, apply_limits: Callable[[Limits], None]
    ) -> None:
        self.slot.control_address, self.slot.failure = control_address, ""
        try:
            while True:
                self.slot.is_ready = peer.get_status().unready_reason is None
                self.slot.heartbeat_time, self.slot.state = time.monotonic(), WorkerState.SERVING
                if self.number == 1 and not self._table.can_add_workers:
                    self._table.can_add_workers = self._check_ring(
                        peer.gossip.range_map, peer.endpoint.local
                    )
                apply_limits(self.get_limits())
                await asyncio.sleep(HEARTBEAT_PERIOD)
        finally:
            self.slot.state = WorkerState.STOPPING

    async def follow_disk_capacity(self, runtime: Runtime) -> None:
        """Raise the shares when space is freed. A worker gives up its copy at a lower share."""
        while True:
            if self._is_first_serving():
                measure = functools.partial(measure_host_disk, self._host_settings)
                disk_bytes = await runtime.run_disk_read(measure)
                if disk_bytes != sys.maxsize:  # The result for a volume that cannot be measured.
                    self._table.disk_bytes = max(self._table.disk_bytes, disk_bytes)
            await asyncio.sleep(DISK_CHECK_PERIOD)

    async def retire(self, leave: Callable[[], Awaitable[None]]) -> None:
        """Leave for good, because `--workers` is now below this worker's number."""
        while True:
            try:
                await leave()
                return
            except UnavailableError as error:
                self._warning.set(f"worker {self.name} cannot leave yet: {error}")
            await asyncio.sleep(_RETIREMENT_RETRY_DELAY)

    def record_departure(self) -> None:
        self.has_left = True
        if self.is_retiring:
            try:
                directories.mark_retired(self.settings.data_directory)
            except OSError as error:
                logger.warning("this worker will join and leave again at the next start: %s", error)

    async def leave_host(self, leave: Callable[[], Awaitable[None]]) -> None:
        """The first worker leaves last, so that after a refusal the others can join again."""
        if self.number > 1:
            if not self._table.is_host_leaving:
                self._check_workers_can_leave()  # This one gets the command if the first is down.
                raise InvalidRequestError(
                    f"{self.name} is a worker: lower --workers to remove it, or pass --data-dir "
                    f"{self.host_directory} to remove all"
                )
            await leave()
            return
        if self._table.is_host_leaving:
            raise UnavailableError("another leave command is in progress")
        self._check_workers_can_leave()
        self._table.is_host_leaving = True
        try:
            async with asyncio.TaskGroup() as tasks:
                for number in list(self._table.get_used_slots())[1:]:
                    tasks.create_task(self._remove_worker(number))
            await leave()
        except BaseExceptionGroup as errors:
            raise errors.exceptions[0] from None
        finally:
            self._table.is_host_leaving = self.has_left

    async def call_workers(
        self, command: str, timeout: float = _CALL_TIMEOUT, **arguments: Any
    ) -> dict[str, Any]:
        """Return each other worker's result of `command` by name, or else a `TopicringError`."""
        reasons = self._find_unavailable_workers()

        async def call_worker(number: int) -> Any:
            if number in reasons:
                return UnavailableError(reasons[number])
            try:
                async with asyncio.timeout(timeout):
                    control_address = self._table.get_slot(number).control_address
                    return await call_command(control_address, command, **arguments)
            except (TopicringError, TimeoutError):
                return UnavailableError("does not answer")

        numbers = [number for number in self._table.get_used_slots() if number != self.number]
        results = await gather_results(*map(call_worker, numbers))
        return dict(zip(map(self._get_name, numbers), results, strict=True))

    def _check_workers_can_leave(self) -> None:
        for number, reason in self._find_unavailable_workers().items():
            raise UnavailableError(f"worker {self._get_name(number)} {reason}, so it cannot leave")

    async def _remove_worker(self, number: int) -> None:
        slot = self._table.get_slot(number)
        if number <= self._worker_count:  # Otherwise it is leaving already.
            await call_command(slot.control_address, "leave")
        while slot.state != WorkerState.UNUSED:
            await asyncio.sleep(HEARTBEAT_PERIOD / 10)

    def _get_host_limits(self) -> Limits:
        memory_bytes, disk_bytes = self._host_limits
        return Limits(memory_bytes, max(disk_bytes, self._table.disk_bytes))

    def _is_first_serving(self) -> bool:
        slots, reasons = self._table.get_used_slots(), self._find_unavailable_workers()
        return not any(number < self.number and number not in reasons for number in slots)

    def _get_name(self, number: int) -> str:
        return build_worker_name(self._credential_name, number)

    def _find_unavailable_workers(self) -> dict[int, str]:
        reasons = {}
        for number, slot in self._table.get_used_slots().items():
            if slot.failure:
                reasons[number] = f"is not running ({slot.failure})"
            elif slot.is_start_overdue:
                reasons[number] = f"has been starting for over {START_TIMEOUT:g} s"
            elif slot.state != WorkerState.SERVING:
                reasons[number] = _TRANSITION_REASON
            elif not slot.is_responsive:
                reasons[number] = "does not answer"
        reasons.pop(self.number, None)
        return reasons

    def _check_ring(self, range_map: RangeMap, local: PeerInfo) -> bool:
        """Return whether the workers without a directory may start."""
        running_count = self._table.share_count
        if running_count == self._worker_count:
            return True
        if obstacle := find_growth_obstacle(range_map, local):
            counts = f"only {running_count} of {self._worker_count}"
            self._warning.set(f"{counts} workers run, because {obstacle}")
            return False
        self._warning.clear()
        # A group without a leader may be missing from the map, and need a wiped worker's vote.
        return range_map.is_complete or any(
            member.peer.name != member.peer.credential_name
            for record in range_map.get_records()
            for member in record.members
        )


def find_growth_obstacle(range_map: RangeMap, local: PeerInfo) -> str | None:
    """Return why no worker may be added. The capacity of `local` is that of the new share."""
    records = range_map.get_records()
    levels = local.memory_level, local.disk_level
    memory_bytes, disk_bytes = (int(decode_capacity(level)) for level in levels)
    for record in records:
        size = StateSize.from_load(record.load)
        is_held = any(member.peer.credential_name == local.name for member in record.members)
        if is_held and not size.fits_in(memory_bytes, disk_bytes):
            return (
                f"this host's range needs {format_bytes(size.required_memory_bytes)} of memory "
                f"and {format_bytes(size.required_disk_bytes)} of disk, and each worker would "
                f"have {format_bytes(memory_bytes)} and {format_bytes(disk_bytes)}"
                "; lower --workers, or raise --max-memory or --max-disk"
            )
    return None


def diagnose_other_workers(host: Status, own_name: str) -> list[Finding]:
    """They share this worker's network, clock and disk, so their own warnings suffice."""
    findings = [Finding(name, "failed", reason) for name, reason in host.stopped_workers.items()]
    for status in (status for status in host.workers if status.name != own_name):
        problems = status.warnings + [f"not ready: {status.unready_reason}"] * (not status.ready)
        failures = [Finding(status.name, "failed", problem) for problem in problems]
        findings += failures or [Finding(status.name, "ok", f"ready, as {status.role}")]
    return findings


def _get_local_address(listen_address: str) -> str:
    host, port = parse_address(listen_address)
    return f"127.0.0.1:{port}" if is_wildcard_host(host) else listen_address
