"""Has a group evict old deduplication records even when no later write does."""

import asyncio
import contextlib

from topicring.model.errors import TopicringError
from topicring.model.versions import PROTOCOL_VERSION_7
from topicring.protocol.commands import FullEviction, StrictEviction, encode_command
from topicring.replica.replica import Replica
from topicring.replica.state.history import RETENTION_MS
from topicring.runtime.environment import Runtime

_COMMIT_TIMEOUT = 10.0
_EVICTION_INTERVAL = 0.1
_DAMAGE_CHECK_PERIOD = 10.0


async def evict_old_records(runtime: Runtime, replica: Replica) -> None:
    """Run on the leader. It waits out the retention, so one wrong clock evicts nothing early."""
    while True:
        newest_ms = min(
            replica.state.history.newest_issue_time_ms, int(1000 * runtime.get_wall_time())
        )
        await asyncio.sleep(RETENTION_MS / 1000)
        with contextlib.suppress(TopicringError):
            last_issue_time_ms = min(newest_ms, compute_eviction_time_ms(replica))
            while replica.state.can_evict_records(last_issue_time_ms):
                await replica.propose(StrictEviction(last_issue_time_ms), _COMMIT_TIMEOUT)
                await asyncio.sleep(_EVICTION_INTERVAL)


async def evict_damaged_records(replica: Replica) -> None:
    """Run on the leader. If no member has an intact file, only this lets any serve a copy again."""
    while True:
        await asyncio.sleep(_DAMAGE_CHECK_PERIOD)
        with contextlib.suppress(TopicringError):
            while (
                (damaged_time_ms := replica.state.history.find_damaged_issue_time_ms()) is not None
                and replica.log.configuration.version >= PROTOCOL_VERSION_7
                and replica.state.handoff is None
                and damaged_time_ms <= compute_eviction_time_ms(replica)
            ):
                await replica.propose(FullEviction(damaged_time_ms), _COMMIT_TIMEOUT)
                await asyncio.sleep(_EVICTION_INTERVAL)


def compute_eviction_time_ms(replica: Replica) -> int:
    """Return the last issue time whose retention has ended, by the voters' clocks."""
    return int(1000 * replica.log.get_voter_time()) - RETENTION_MS


def start_eviction(replica: Replica) -> None:
    """Append an eviction if a record is old enough, and do not wait for its commit."""
    if replica.state.can_evict_records(last_issue_time_ms := compute_eviction_time_ms(replica)):
        command = encode_command(StrictEviction(last_issue_time_ms))
        result = replica.log.submit_command(command, is_deferrable=True)
        result.add_done_callback(lambda _: result.cancelled() or result.exception())
