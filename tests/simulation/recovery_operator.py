"""The operator's part after a group has lost a majority of its disks: `topicring recover`."""

import asyncio
import contextlib

from tests.simulation.history import ViolationError
from topicring.model.errors import TopicringError

_POLL_INTERVAL = 1.0
# Every group that can elect a leader by itself has done so after this long without a fault.
_MIN_BLOCKED_DURATION = 30.0


async def recover_blocked_groups(exchange):
    """Run `recover` wherever a peer's status keeps asking for it. No fault may be in progress."""
    blocked_since = {}
    while True:
        await asyncio.sleep(_POLL_INTERVAL)
        now, nodes = exchange.scheduler.now, exchange.nodes.values()
        blocked = [n for n in nodes if n.replica and n.replica.log.lacks_election_evidence]
        blocked_since = {node: blocked_since.get(node, now) for node in blocked}
        if blocked and now - max(blocked_since.values()) > _MIN_BLOCKED_DURATION:
            for node in blocked:
                exchange.monitor.retire_group(node.replica.identity.group_id)
            await _run_recovery(blocked[0])
            exchange.counters["operator_recoveries"] += 1


async def _run_recovery(node):
    while True:
        with contextlib.suppress(TopicringError):
            report = await node.process.run(node.peer.recovery.preview_recovery())
            if not report.takeovers:
                return
            if any(takeover.empty_ranges for takeover in report.takeovers):
                raise ViolationError(f"a recovery would restart a range empty: {report}")
            await node.process.run(node.peer.recovery.recover_ranges(report.plan_id))
        await asyncio.sleep(_POLL_INTERVAL)
