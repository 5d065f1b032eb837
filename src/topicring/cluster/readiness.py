"""Waiting, through the HTTP API, until started peers serve and the ring has stopped splitting."""

import http.client
import logging
import time
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from pathlib import Path
from typing import TypeVar

import msgspec
import psutil

from topicring.balancing.counts import compute_range_count
from topicring.cluster.fork_server import describe_log
from topicring.cluster.state import ClusterPeer
from topicring.model.api import ProbeResponse, Ring, Status
from topicring.model.election import ElectionPlan
from topicring.model.errors import TopicringError, UnavailableError
from topicring.model.manifest import Manifest
from topicring.model.ring import VOTER_COUNT
from topicring.server.control import send_command

logger = logging.getLogger(__name__)

Body = TypeVar("Body")

_POLL_INTERVAL = 0.1
_ELECTION_CHECK_INTERVAL = 3.0
_REPORT_INTERVAL = 20.0
_REQUEST_TIMEOUT = 5.0
_SAMPLED_MAP_COUNT = 32
# A ring that is under load or has dead members may never settle. It still serves requests.
_SETTLE_TIMEOUT = 15.0


def wait_until_listening(peers: Sequence[ClusterPeer], timeout: float) -> None:
    _wait_for_each_peer(peers, _is_listening, timeout)


def wait_until_ready(
    peers: Sequence[ClusterPeer],
    manifest: Manifest,
    timeout: float,
    ring_peers: Sequence[ClusterPeer] = (),
) -> None:
    """Raise if a peer exits, or if no further peer becomes ready for `timeout` seconds.

    `ring_peers` are all peers of a ring that the cluster has founded. If they all run, a group of 3
    among them gets the confirmation that it needs after a reboot.
    """
    next_check_time = time.monotonic() + _ELECTION_CHECK_INTERVAL

    def check_peer(peer: ClusterPeer) -> bool:
        nonlocal next_check_time
        is_ready = _is_ready(peer)
        if not is_ready and ring_peers and time.monotonic() >= next_check_time:
            _confirm_election(peer, ring_peers, timeout)
            next_check_time = time.monotonic() + _ELECTION_CHECK_INTERVAL
        return is_ready

    if peers:
        _wait_for_each_peer(peers, check_peer, timeout)
        _wait_until_converged(peers, manifest, timeout)
        # A split moves members to a new group, where they must catch up again.
        _wait_for_each_peer(peers, _is_ready, timeout)


def is_ring_converged(ring: Ring, peer_names: set[str], manifest: Manifest) -> bool:
    """Return whether `ring` lists `peer_names`, with no split, handoff or promotion pending."""
    member_names = {name for entry in ring.ranges for name in entry.voters + entry.learners}
    if not ring.complete or not peer_names.issubset(member_names):
        return False
    for entry in ring.ranges:
        member_count = len(entry.voters) + len(entry.learners)
        is_changing = entry.leader is None or entry.handoff is not None
        lacks_voters = len(entry.voters) != min(VOTER_COUNT, member_count)
        if is_changing or lacks_voters:
            return False
    return len(ring.ranges) >= compute_range_count(manifest, len(member_names))


def _confirm_election(peer: ClusterPeer, ring_peers: Sequence[ClusterPeer], timeout: float) -> None:
    """Confirm the disks of the group of `peer`, unless an unreachable peer may have a newer one."""
    data_directory = Path(peer.data_dir)
    with suppress(TopicringError):  # The wait reports a peer that stays unready.
        if reply := send_command(data_directory, "plan-election", timeout):
            plan = msgspec.convert(reply, ElectionPlan)
            names = {peer.name for peer in ring_peers}
            is_local = names.issuperset([*plan.electors, *plan.missing_voters])
            if is_local and all(map(_is_listening, ring_peers)):
                send_command(data_directory, "run-election", timeout, plan_id=plan.plan_id)


def _wait_for_each_peer(
    peers: Sequence[ClusterPeer], condition: Callable[[ClusterPeer], bool], timeout: float
) -> None:
    pending = deque(peers)
    progress_time = report_time = time.monotonic()
    while pending:
        peer = pending[0]
        if condition(peer):
            pending.popleft()
            progress_time = report_time = time.monotonic()
            continue
        _check_running(peers)
        now = time.monotonic()
        if now - progress_time >= timeout:
            raise UnavailableError(
                f"no progress for {timeout:g} s, {_describe_wait(pending)}; "
                f"{describe_log(Path(peer.log_file))}"
            )
        if now - report_time >= _REPORT_INTERVAL:
            logger.warning("still %s", _describe_wait(pending))
            report_time = now
        pending.rotate(-1)  # One slow peer must not hide the progress of the others.
        time.sleep(_POLL_INTERVAL)


def _describe_wait(pending: Sequence[ClusterPeer]) -> str:
    peer = pending[0]
    status = _fetch_body(peer, "/v1/status", Status)
    reason = status.unready_reason if status else f"{peer.url} does not answer"
    others = f" and {len(pending) - 1} more" if len(pending) > 1 else ""
    return f"waiting for {peer.name} ({reason}){others}"


def _wait_until_converged(peers: Sequence[ClusterPeer], manifest: Manifest, timeout: float) -> None:
    """Wait until sampled peers agree on a settled ring, for as long as the range count rises."""
    sample = peers[:: -(-len(peers) // _SAMPLED_MAP_COUNT)]
    peer_names = {peer.name for peer in peers}
    highest_range_count, progress_time = 0, time.monotonic()
    while time.monotonic() < progress_time + min(timeout, _SETTLE_TIMEOUT):
        layouts = []
        for peer in sample:
            ring = _fetch_body(peer, "/v1/ring", Ring)
            if ring is not None and len(ring.ranges) > highest_range_count:
                highest_range_count, progress_time = len(ring.ranges), time.monotonic()
            if ring is None or not is_ring_converged(ring, peer_names, manifest):
                break
            layouts.append([(entry.start, entry.voters, entry.learners) for entry in ring.ranges])
        else:
            if all(layout == layouts[0] for layout in layouts):
                return
        _check_running(peers)
        time.sleep(_POLL_INTERVAL)


def _check_running(peers: Sequence[ClusterPeer]) -> None:
    for peer in peers:
        if not psutil.pid_exists(peer.pid):
            raise TopicringError(f"{peer.name} exited; {describe_log(Path(peer.log_file))}")


def _is_listening(peer: ClusterPeer) -> bool:
    status = _fetch_body(peer, "/v1/status", Status)
    # While this cluster was stopped, a peer of another one may have taken the port.
    return status is not None and status.pid == peer.pid


def _is_ready(peer: ClusterPeer) -> bool:
    return _fetch_body(peer, "/readyz", ProbeResponse) is not None


def _fetch_body(peer: ClusterPeer, path: str, body_type: type[Body]) -> Body | None:
    """Return the body of a 200 response to GET `path`, and None for any other outcome."""
    address = peer.url.removeprefix("http://")
    try:
        with closing(http.client.HTTPConnection(address, timeout=_REQUEST_TIMEOUT)) as connection:
            connection.request("GET", path)
            response = connection.getresponse()
            body = response.read()
        return msgspec.json.decode(body, type=body_type) if response.status == 200 else None
    except (OSError, http.client.HTTPException, msgspec.DecodeError):
        return None
