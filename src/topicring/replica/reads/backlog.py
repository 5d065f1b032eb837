"""Refuses a read before its reply is built, if that would wait behind too many others."""

from topicring.model.errors import OverloadedError
from topicring.model.ring import PeerInfo
from topicring.replica.context import ReplicaContext
from topicring.replica.replica import Replica
from topicring.runtime.environment import Runtime

# A read has several rounds, and a reply also waits in its socket and in the network.
MAX_QUEUED_TIMEOUT_SHARE = 1 / 16
# Replies with long timeouts may queue for long. They take at most this share of the memory budget.
MAX_QUEUED_MEMORY_SHARE = 1 / 4


def check_disk_backlog(runtime: Runtime, timeout: float) -> None:
    """Call before a read looks for its payloads in the page cache, which requests those it misses.

    Nothing can recall those requests, so they would keep the disk busy after their reads expired.
    """
    if runtime.get_disk_read_delay() > MAX_QUEUED_TIMEOUT_SHARE * timeout:
        raise OverloadedError("this member's disk has a backlog of reads")


def check_reply_backlog(
    context: ReplicaContext, replica: Replica, caller: PeerInfo, row_count: int, timeout: float
) -> None:
    """`row_count` is the most that the reply can have."""
    endpoint = context.endpoint
    mean_row_bytes = replica.machine.estimate_size().byte_count // max(
        replica.state.table.row_count, 1
    )
    # A reply may have fewer rows, and then waits with the small frames.
    delay = max(endpoint.get_send_delay(caller, size) for size in (0, row_count * mean_row_bytes))
    if not delay:
        return
    queued_bytes = sum(link.get_queued_bytes() for link in endpoint.get_backlogged_links())
    max_bytes = MAX_QUEUED_MEMORY_SHARE * context.runtime.memory_budget.request_limit
    if delay > MAX_QUEUED_TIMEOUT_SHARE * timeout or queued_bytes > max_bytes:
        raise OverloadedError(f"the link to {caller.name} is full")
