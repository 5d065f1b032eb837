"""The checks of `topicring doctor`. Other peers, the *probe peers*, test this one from outside."""

import asyncio
import statistics
from collections.abc import Callable

import msgspec

from topicring.curve.interval import KEY_SPACE
from topicring.health.isolation import list_external_peers
from topicring.health.member_health import (
    BUSY_LAG,
    DIAL_BACK_TIMEOUT,
    DIAL_TIMEOUT,
    PROBE_PEER_COUNT,
)
from topicring.membership.lifecycle import MembershipLifecycle
from topicring.model.clocks import MAX_CLOCK_OFFSET
from topicring.model.diagnosis import Finding, Outcome
from topicring.model.errors import TopicringError
from topicring.model.ring import VOTER_COUNT, PeerInfo
from topicring.model.status import PeerStatus
from topicring.protocol.method import CallError, Method, Sender
from topicring.protocol.state_size import StateSize
from topicring.raft.core.health import MIN_BYTES_PER_SECOND
from topicring.raft.driver.machine import MEMORY_MARGIN_BYTES
from topicring.replica.context import ReplicaContext
from topicring.runtime.diagnostics import format_bytes
from topicring.runtime.lag import measure_lag
from topicring.storage.errors import DiskFailedError
from topicring.transport.hello import PROBE_PADDING_BYTES
from topicring.transport.nat import has_same_public_host


class DialReport(msgspec.Struct, array_like=True):
    """Why the probe peer's new connections to the sender failed; None for one that worked."""

    small_failure: str | None
    large_failure: str | None


TEST_DIALS: Method[None, DialReport] = Method(76, None, DialReport)
READ_WALL_TIME: Method[None, float] = Method(77, None, float)
# The reply has as many bytes as the request names.
TRANSFER_BYTES: Method[tuple[bytes, int], bytes] = Method(
    78, tuple[bytes, int], bytes, is_bulk=True
)

_FIRST_TRANSFER_BYTES = 64 << 10
_MAX_TRANSFER_BYTES = 4 << 20
_MIN_TRANSFER_DURATION = 0.5
_TRANSFER_TIMEOUT = 15.0
_SYNC_COUNT = 5
_SYNC_VALUE_NAME = "doctor"
_SLOW_SYNC_DURATION = 0.1
_DISK_TIMEOUT = 10.0
_MAX_NAT_PEER_COUNT = 16


class Doctor:
    def __init__(
        self,
        context: ReplicaContext,
        membership: MembershipLifecycle,
        get_status: Callable[[], PeerStatus],
    ) -> None:
        self._runtime = context.runtime
        self._endpoint = endpoint = context.endpoint
        self._disk = context.disk
        self._range_map = context.directory.range_map
        self._membership = membership
        self._get_status = get_status
        endpoint.register(TEST_DIALS, self._handle_dial_test)
        endpoint.register(READ_WALL_TIME, lambda *_: context.runtime.get_wall_time())
        endpoint.register(
            TRANSFER_BYTES, lambda request, _: bytes(min(max(request[1], 0), _MAX_TRANSFER_BYTES))
        )

    async def run_checks(self) -> list[Finding]:
        status = self._get_status()
        findings = [Finding("status", "failed", warning) for warning in status.warnings]
        if reason := status.unready_reason:
            findings.append(Finding("status", "failed", f"not ready: {reason}"))
        findings = findings or [Finding("status", "ok", f"ready, as {status.role}")]
        if self._endpoint.local.is_gateway:  # It stores nothing, and no peer can dial it.
            return [*findings, *await self._check_gateway(), await self._check_cpu()]
        findings += [*await self._check_network(not reason), *await self._check_nat()]
        return [*findings, await self._check_cpu(), *await self._check_disk(), self._check_memory()]

    async def _handle_dial_test(self, _: None, sender: Sender) -> DialReport:
        endpoint, peer = self._endpoint, sender.peer
        small, large = await asyncio.gather(
            endpoint.identify(peer.address, DIAL_TIMEOUT),
            endpoint.probe_address(peer, DIAL_TIMEOUT),
            return_exceptions=True,
        )
        if isinstance(small, BaseException):
            return DialReport(str(small), str(large))
        if small.peer.credential_name != peer.credential_name:  # Any of its workers may answer.
            return DialReport(f"peer {small.peer.name} answers at that address", str(large))
        return DialReport(None, str(large) if isinstance(large, BaseException) else None)

    async def _check_network(self, is_ready: bool) -> list[Finding]:
        endpoint = self._endpoint
        peers = list_external_peers(endpoint, self._membership.replica)
        if is_ready and not peers:  # It is served by the peers of its own host.
            peers = endpoint.get_connected_peers()
        peers = [peer for peer in peers if not self._is_behind_same_nat(peer)] or peers
        peers = [peer for peer in peers if peer.host != endpoint.local.host] or peers
        probe_peers = self._runtime.rng.sample(peers, min(PROBE_PEER_COUNT, len(peers)))
        calls = (
            endpoint.call(peer, TEST_DIALS, None, 2 * DIAL_BACK_TIMEOUT) for peer in probe_peers
        )
        results = zip(
            probe_peers, await asyncio.gather(*calls, return_exceptions=True), strict=True
        )
        reports = {peer: result for peer, result in results if isinstance(result, DialReport)}
        if not reports:
            detail = "no peer answers; check --join, DNS and the firewall's outbound rules"
            skipped = ("inbound port", "large frames", "upload", "download", "clock")
            return [
                Finding("links", "failed", detail),
                *(Finding(check, "skipped", "needs another peer") for check in skipped),
            ]
        detail = f"{endpoint.link_count} are open; tested with {_join_names(list(reports))}"
        if probe_peers[0].host == endpoint.local.host:
            detail += ", which run on this host, so the results say nothing about its network"
        inbound, large_frames = self._evaluate_dials(reports)
        clock = await self._check_clock(list(reports))
        if large_frames.outcome == "failed":  # A transfer would block a link.
            transfers = [
                Finding(c, "skipped", "needs large frames") for c in ("upload", "download")
            ]
        else:
            transfers = [await self._check_transfer(list(reports), up) for up in (True, False)]
        return [Finding("links", "ok", detail), inbound, large_frames, *transfers, clock]

    async def _check_gateway(self) -> list[Finding]:
        endpoint, records = self._endpoint, self._range_map.get_records(KEY_SPACE)
        peers = [peer for peer in endpoint.get_connected_peers() if not endpoint.is_suspected(peer)]
        if not peers:
            detail = "no peer answers; check --join, HTTPS_PROXY and the firewall's outbound rules"
            return [Finding("links", "failed", detail)]
        count = sum(any(endpoint.is_connected(m.peer) for m in r.members) for r in records)
        links = Finding(
            "links", "ok", f"{len(peers)} are open, to {count} of {len(records)} ranges"
        )
        if len({peer.credential_name for peer in peers}) == 1:
            remedy = "add a second peer that this host can reach to --join"
            detail = f"only {peers[0].credential_name} is reachable; {remedy}"
            links = Finding("links", "warning", detail)
        return [links, await self._check_clock(peers[:PROBE_PEER_COUNT])]

    def _is_behind_same_nat(self, peer: PeerInfo) -> bool:
        local = self._endpoint.local
        is_translated = bool(local.local_address) or peer.host != local.host
        return is_translated and peer.name != local.name and has_same_public_host(local, peer)

    async def _check_nat(self) -> list[Finding]:
        """Return no finding unless other peers advertise this one's public address."""
        peers = [
            member.peer
            for record in self._range_map.get_records(KEY_SPACE)
            for member in record.members + record.absent_members
            if self._is_behind_same_nat(member.peer)
        ]
        peers = list({peer.credential_name: peer for peer in peers}.values())[:_MAX_NAT_PEER_COUNT]
        if not peers:
            return []
        probes = (self._endpoint.probe_address(peer, DIAL_TIMEOUT) for peer in peers)
        results = await asyncio.gather(*probes, return_exceptions=True)
        failures = {
            peer: result
            for peer, result in zip(peers, results, strict=True)
            if isinstance(result, BaseException)
        }
        if not failures:
            return [Finding("same NAT", "ok", f"it reaches {_join_names(peers)}")]
        detail = (
            f"cannot reach {_join_names(list(failures))}, behind the same public address "
            f"({next(iter(failures.values()))}); unless they are stopped, enable hairpin NAT on "
            "the router, or give each peer a --local-address that the others reach"
        )
        return [Finding("same NAT", "failed", detail)]

    def _evaluate_dials(self, reports: dict[PeerInfo, DialReport]) -> tuple[Finding, Finding]:
        address = self._endpoint.local.address
        inbound = _evaluate_failures(
            "inbound port",
            {peer: report.small_failure for peer, report in reports.items()},
            f"other peers can connect to {address}",
            "check --advertise and --peer-listen, and open the peer port in the firewall",
        )
        failures = {
            p: report.large_failure for p, report in reports.items() if not report.small_failure
        }
        if not failures:
            return inbound, Finding("large frames", "skipped", "needs the inbound port")
        return inbound, _evaluate_failures(
            "large frames",
            failures,
            f"frames of {PROBE_PADDING_BYTES:,} bytes pass in both directions",
            "lower the interface's MTU, or let ICMP 'fragmentation needed' through the firewall",
        )

    async def _check_transfer(self, probe_peers: list[PeerInfo], is_upload: bool) -> Finding:
        """The best rate counts, because a slow probe peer says nothing about this peer."""
        check, rates = "upload" if is_upload else "download", {}
        # A leader sends each write to every member.
        sufficient_rate = MIN_BYTES_PER_SECOND * (VOTER_COUNT - 1 if is_upload else 1)
        for peer in probe_peers:
            try:
                rates[peer] = await self._measure_rate(peer, is_upload)
            except TopicringError:
                rates[peer] = 0.0
            if rates[peer] >= sufficient_rate:
                break
        peer = max(rates, key=rates.__getitem__)
        detail = f"{_format_rate(rates[peer])} with {peer.name}"
        if rates[peer] >= sufficient_rate:
            return Finding(check, "ok", detail)
        if rates[peer] >= MIN_BYTES_PER_SECOND:
            remedy = f"a leader needs {_format_rate(sufficient_rate)} for imports; use --no-vote"
            return Finding(check, "warning", f"{detail}; {remedy}")
        remedy = f"a peer needs {_format_rate(MIN_BYTES_PER_SECOND)}; give it a faster link"
        return Finding(check, "failed", f"{detail}; {remedy}")

    async def _measure_rate(self, peer: PeerInfo, is_upload: bool) -> float:
        async def time_transfer(byte_count: int) -> float:
            request = (bytes(byte_count), 0) if is_upload else (b"", byte_count)
            started_at = self._runtime.get_time()
            await self._endpoint.call(peer, TRANSFER_BYTES, request, _TRANSFER_TIMEOUT)
            return self._runtime.get_time() - started_at

        await time_transfer(0)  # Opens the link.
        round_trip, byte_count = await time_transfer(0), _FIRST_TRANSFER_BYTES
        while True:
            duration = await time_transfer(byte_count)
            is_long = duration > max(_MIN_TRANSFER_DURATION, 8 * round_trip)  # Beyond slow start.
            if is_long or byte_count >= _MAX_TRANSFER_BYTES:
                return byte_count / max(duration - round_trip, duration / 2)
            byte_count *= 4

    async def _check_clock(self, probe_peers: list[PeerInfo]) -> Finding:
        runtime, offsets = self._runtime, []
        for peer in probe_peers:
            sent_at = runtime.get_wall_time()
            try:
                remote_time = await self._endpoint.call(peer, READ_WALL_TIME, None, DIAL_TIMEOUT)
            except CallError:
                continue
            offsets.append((sent_at + runtime.get_wall_time()) / 2 - remote_time)
        if not offsets:
            return Finding("clock", "skipped", "no peer sent its time")
        offset = statistics.median(offsets)
        detail = f"{offset:+.3f} s from the other peers"
        if abs(offset) <= MAX_CLOCK_OFFSET:
            return Finding("clock", "ok", detail)
        outcome: Outcome = "failed" if abs(offset) > 2 * MAX_CLOCK_OFFSET else "warning"
        remedy = f"keep it within {MAX_CLOCK_OFFSET:g} s of the true time, with NTP"
        return Finding("clock", outcome, f"{detail}; {remedy}")

    async def _check_cpu(self) -> Finding:
        lag = await measure_lag(self._runtime)
        detail = f"timers run {1000 * lag:.1f} ms late"
        if lag < BUSY_LAG:
            return Finding("cpu", "ok", detail)
        remedy = "raise the CPU limit to one core, or move other work off this host"
        return Finding("cpu", "warning", f"{detail}; {remedy}")

    async def _check_disk(self) -> list[Finding]:
        remedy, durations = "check or replace the disk under --data-dir", []
        try:
            async with asyncio.timeout(_DISK_TIMEOUT):
                space = await self._disk.measure_space()
                for _ in range(_SYNC_COUNT):
                    started_at = self._runtime.get_time()
                    await self._disk.write_value(_SYNC_VALUE_NAME, b"")
                    durations.append(self._runtime.get_time() - started_at)
        except (DiskFailedError, TimeoutError) as error:
            cause = str(error) or f"{_SYNC_COUNT} synced writes took over {_DISK_TIMEOUT:g} s"
            return [Finding("disk sync", "failed", f"{cause}; {remedy}")]
        duration = statistics.median(durations)
        sync = Finding("disk sync", "ok", f"a synced write takes {1000 * duration:.1f} ms")
        if duration > _SLOW_SYNC_DURATION:
            sync = Finding(sync.check, "warning", f"{sync.detail}; {remedy}")
        reserve_bytes = space.count_reserve_bytes(self._estimate_size())
        return [sync, _evaluate_space("disk space", space.free_bytes, reserve_bytes, "--max-disk")]

    def _check_memory(self) -> Finding:
        free_bytes = self._runtime.measure_available_memory()
        reserve_bytes = self._estimate_size().reserve_memory_bytes + MEMORY_MARGIN_BYTES
        return _evaluate_space("memory", free_bytes, reserve_bytes, "--max-memory")

    def _estimate_size(self) -> StateSize:
        replica = self._membership.replica
        return replica.machine.estimate_size() if replica else StateSize(0, 0)


def _evaluate_failures(
    check: str, failures: dict[PeerInfo, str | None], success: str, remedy: str
) -> Finding:
    """Unless all probe peers fail, the fault may be their own."""
    failed = [peer for peer, failure in failures.items() if failure]
    if not failed:
        return Finding(check, "ok", success)
    outcome: Outcome = "failed" if len(failed) == len(failures) else "warning"
    detail = f"fails from {_join_names(failed)} ({failures[failed[0]]}); {remedy}"
    return Finding(check, outcome, detail)


def _evaluate_space(check: str, free_bytes: int, reserve_bytes: int, option: str) -> Finding:
    detail = f"{format_bytes(free_bytes)} free; the reserve is {format_bytes(reserve_bytes)}"
    if free_bytes > 2 * reserve_bytes:
        return Finding(check, "ok", detail)
    outcome: Outcome = "warning" if free_bytes > reserve_bytes else "failed"
    return Finding(check, outcome, f"{detail}; add more, or raise {option}")


def _join_names(peers: list[PeerInfo]) -> str:
    return ", ".join(peer.name for peer in peers)


def _format_rate(bytes_per_second: float) -> str:
    return f"{8 * bytes_per_second / 1e6:,.1f} Mbit/s"
