"""The operator's part when a group can elect no leader: `topicring recover`."""

import asyncio
import logging

from tests.support.simulation.election_operator import attempt_election
from tests.support.simulation.history import ViolationError
from tests.support.simulation.host import WALL_TIME_ORIGIN
from tests.support.simulation.trust import sign_simulated_grant
from topicring.model.errors import OutcomeUnknownError, UnavailableError
from topicring.model.recovery import RecoveryGrant, RecoveryOptions
from topicring.protocol.raft_state import IdOrigin
from topicring.raft.core import rules

logger = logging.getLogger(__name__)

_POLL_INTERVAL = 1.0
_RETRY_DELAY = 5.0
_MAX_ATTEMPTS = 20
# Every group that can elect a leader by itself has done so after this long without a fault.
_MIN_BLOCKED_DURATION = 30.0


async def recover_blocked_groups(exchange):
    """Run `recover` in the cases that docs/promises.md allows. No fault may be in progress."""
    blocked_since = {}
    while True:
        await asyncio.sleep(_POLL_INTERVAL)
        now, nodes = exchange.scheduler.now, exchange.nodes.values()
        members = [node for node in nodes if node.replica]
        await _confirm_waiting_groups(exchange, members)
        members = [node for node in nodes if node.replica]
        damaged = [node for node in members if node.replica.log.lacks_election_evidence]
        # `recover` replaces every leaderless group, and would hide another one that is stuck.
        group_ids = {n.replica.identity.group_id for n in members if n.is_leader or n in damaged}
        owner_ids = {key for key, view in exchange.monitor.groups.items() if view.state.interval}
        blocked = damaged if owner_ids <= group_ids else []
        if _is_ring_waiting(exchange):
            blocked = members
        blocked_since = {node: blocked_since.get(node, now) for node in blocked}
        if blocked and now - max(blocked_since.values()) > _MIN_BLOCKED_DURATION:
            for node in damaged:
                exchange.monitor.retire_group(node.replica.identity.group_id)
            await recover_ranges(exchange, blocked[0])
            exchange.counters["operator_recoveries"] += 1


async def _confirm_waiting_groups(exchange, members):
    """Only a group of 3, a stalled one or a ring that was down as a whole may need that."""
    is_ring_waiting = _is_ring_waiting(exchange)
    for node in members:
        log = node.replica and node.replica.log
        if (
            log
            and log.get_leader_silence() > _MIN_BLOCKED_DURATION
            and (
                is_ring_waiting
                or rules.list_small_sets(log.latest_configuration)
                or _has_stalled(exchange, log, members)
            )
        ):
            exchange.counters["operator_elections"] += await attempt_election(node)


def _has_stalled(exchange, log, members):
    """Whether the group of `log` has a destroyed voter, and a member whose id has expired."""
    slots = log.latest_configuration.get_slots()
    return any(slot.peer.name not in exchange.nodes for slot in slots) and any(
        node.replica
        and node.replica.identity.group_id == log.identity.group_id
        and node.replica.log._local.id_origin in (IdOrigin.STALL, IdOrigin.STALL_BEFORE_ADMISSION)
        for node in members
    )


def _is_ring_waiting(exchange):
    """Whether all peers were down together, and each group has a voter that was destroyed."""
    memberships = [node.peer.membership.current for node in exchange.nodes.values() if node.replica]
    waiting_ids = {
        membership.replica.identity.group_id
        for membership in memberships
        if any(
            peer.name not in exchange.nodes for peer in membership.fence_check.list_unheard_voters()
        )
    }
    logs = [membership.replica.log for membership in memberships]
    return all(log.is_suspended and log.identity.group_id in waiting_ids for log in logs)


async def recover_ranges(exchange, node, kept_names=(), allows_empty=False):
    for _ in range(_MAX_ATTEMPTS):
        await asyncio.sleep(_RETRY_DELAY)
        try:
            report = await preview_recovery(node, kept_names)
            if not allows_empty and any(takeover.empty_ranges for takeover in report.takeovers):
                raise UnavailableError(f"no copy was found: {report}")
            if report.takeovers:
                await execute_plan(node, report)
        except (UnavailableError, OutcomeUnknownError) as error:
            logger.info("recover on %s: %s", node.name, problem := error)
        else:
            exchange.counters["recoveries"] += bool(report.takeovers)
            return report.takeovers
    raise ViolationError(f"recover failed {_MAX_ATTEMPTS} times: {problem}")


def preview_recovery(node, kept_names=(), given_up_names=(), restored_groups=()):
    options = RecoveryOptions(kept_names, given_up_names, restored_groups)
    return node.process.run(node.peer.recovery.preview_recovery(options))


def create_grant(node, report):
    """Grant `report` now, as an administrator with a correct clock who passes `--minority`."""
    return RecoveryGrant(report.build_request(), WALL_TIME_ORIGIN + node.host.scheduler.now)


def execute_grant(node, grant, signed_grant=None):
    signed_grant = signed_grant or sign_simulated_grant(grant)
    return node.process.run(node.peer.recovery.recover_ranges(grant, signed_grant))


def execute_plan(node, report):
    return execute_grant(node, create_grant(node, report))
