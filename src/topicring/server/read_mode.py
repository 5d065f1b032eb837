"""Tells an operator whether reads use leases, and if not, why and how to get them."""

import asyncio
import logging
from collections.abc import Callable

from topicring.model.clocks import LeaseMode
from topicring.model.read_policy import ReadPolicy
from topicring.model.ring import VOTER_COUNT
from topicring.model.status import PeerStatus, QuorumReadCause
from topicring.protocol.raft_state import Configuration
from topicring.raft.core.modes import set_best_mode

logger = logging.getLogger(__name__)

_CHECK_INTERVAL = 30.0


async def report_read_problems(get_status: Callable[[], PeerStatus]) -> None:
    """Log each problem once, when it has lasted for two checks."""
    seen: set[str] = set()
    reported: set[str] = set()
    while True:
        await asyncio.sleep(_CHECK_INTERVAL)
        problems = _list_problems(get_status())
        for problem in sorted((problems & seen) - reported):
            logger.warning("%s", problem)
        seen, reported = problems, problems & seen


def _list_problems(status: PeerStatus) -> set[str]:
    problems = set()
    if (cause := status.quorum_read_cause) and status.unready_reason is None:
        problems.add(f"reads poll the voters, because {cause.reason}. For leases, {cause.remedy}")
    if status.clock_error is not None:
        direction = "ahead of" if status.clock_error > 0 else "behind"
        problems.add(f"the wall clock is {direction} the group's voters; synchronize it with NTP")
    return problems


def find_quorum_read_cause(
    policy: ReadPolicy, configuration: Configuration | None
) -> QuorumReadCause | None:
    """Return None if the peer answers under a lease. `configuration` is that of its group."""
    if policy.uses_quorum_reads:
        return QuorumReadCause(
            "the peer runs with --quorum-reads", "restart it without that option"
        )
    if configuration is None:
        return QuorumReadCause("the peer is in no group", "wait until it is ready")
    if configuration.settings.lease_mode is not LeaseMode.QUORUM:
        return None
    if set_best_mode(configuration).settings.lease_mode is not LeaseMode.QUORUM:
        return QuorumReadCause(
            "its group is changing its members, or has just recovered",
            "wait: the group's leader turns leases on within seconds",
        )
    peers = [member.peer for member in configuration.members]
    if len({peer.host for peer in peers}) == 1:
        return QuorumReadCause(
            "its group's members have one --host, but last ran on different machines or boots",
            "start the members that are down; peers on different machines need different --host "
            "values",
        )
    voters = [member.peer for member in configuration.members if member.is_voter]
    count = len({peer.institution for peer in voters})
    if count >= VOTER_COUNT:
        return QuorumReadCause(
            "some voters of its group share a host, and a host has only one clock",
            f"run the peers of {VOTER_COUNT} or more institutions on separate hosts",
        )
    return QuorumReadCause(
        f"its group spans several hosts, and its voters belong to {count} "
        f"institution{'' if count == 1 else 's'}; leases need {VOTER_COUNT}",
        f"run peers of {VOTER_COUNT} or more institutions, with credentials from "
        "`topicring issue-peer --institution NAME`",
    )
