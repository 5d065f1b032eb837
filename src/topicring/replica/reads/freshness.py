"""Fresh reads on any member of a group.

A lease, or a poll of the voters, proves that the local log holds every write that was acknowledged
before the request arrived. Such a write may still be unapplied. So a read answers from the applied
state at once if no pending command could change the answer, and otherwise waits until those
commands are applied or known to be uncommitted.

Two of 3 voters can apply a write that is on only 2 disks, and would be lost with them. A read that
such a write could have changed waits until it is on 3.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Collection
from typing import Protocol, TypeVar

import numpy as np

from topicring.curve.interval import Interval
from topicring.model.descriptor import encode_payload_prefix
from topicring.model.errors import UnavailableError
from topicring.model.keys import KEY_STRING
from topicring.model.ring import COPY_COUNT
from topicring.protocol.commands import DecodedCommand, Write
from topicring.protocol.replica_messages import (
    CountRequest,
    DeletionCheckRequest,
    LeaseClaim,
    MarkerRequest,
    Redirect,
    ScanRequest,
    SearchRequest,
    SelectRequest,
    WriteKind,
)
from topicring.protocol.steps import Release
from topicring.raft.core import rules
from topicring.replica.replica import Replica
from topicring.replica.state.machine import RangeMachine
from topicring.replica.state.pending import PendingCommands
from topicring.replica.state.range_state import RangeState, remove_edge

# With less time to its deadline, a lease would probably fail the coordinator's check.
MIN_LEASE_REMAINING = 0.1
_FIRST_COPY_POLL_DELAY = 0.005
LACKS_COPIES = "the range's last writes are not on 3 disks yet"


class Leased(Protocol):
    lease: LeaseClaim | None


Request = TypeVar(
    "Request",
    SearchRequest,
    SelectRequest,
    ScanRequest,
    CountRequest,
    DeletionCheckRequest,
    MarkerRequest,
)
Reply = TypeVar("Reply", bound=Leased | Redirect)
Pending = Collection[DecodedCommand]
# Answers from the applied state, or returns None if a pending command could change the answer.
ReadAttempt = Callable[[Replica, Request, PendingCommands], Reply | None]
_INFINITY = math.inf


def read_fresh(
    replica: Replica, request: Request, attempt: ReadAttempt[Request, Reply]
) -> Reply | Awaitable[Reply]:
    if request.is_quorum_read or replica.read_policy.uses_quorum_reads:
        return _start_quorum_read(replica, request, attempt)
    deadline, claim = replica.log.get_lease_deadline(), None
    if deadline < _INFINITY:
        if deadline == -math.inf:
            return _start_quorum_read(replica, request, attempt)
        reading = replica.log.read_clock()
        if reading is not None and reading.wall_time > deadline - MIN_LEASE_REMAINING:
            return _start_quorum_read(replica, request, attempt)
        claim = LeaseClaim(deadline, reading)
    machine = replica.machine
    pending = machine.pending_commands
    if pending is None or machine.unacknowledged or replica.is_closed:
        reply = _run_attempt(attempt, replica, request)
    else:
        reply = attempt(replica, request, pending)
    if reply is None:
        return _finish_leased_read(replica, request, attempt, claim)
    return reply if claim is None else _attach_claim(reply, claim)


def _run_attempt(
    attempt: ReadAttempt[Request, Reply],
    replica: Replica,
    request: Request,
    ignores_pending: bool = False,
) -> Reply | None:
    if replica.is_closed:
        raise UnavailableError("the replica was closed")
    pending = _list_undecided_commands(replica.machine, ignores_pending)
    return None if pending is None else attempt(replica, request, pending)


def _list_undecided_commands(
    machine: RangeMachine, ignores_pending: bool
) -> PendingCommands | None:
    """Return the commands that a read must not depend on; None if some are unknown."""
    pending = PendingCommands() if ignores_pending else machine.list_pending()
    if not machine.unacknowledged:
        return pending
    if not machine.can_list_unacknowledged():
        return None
    return PendingCommands([*machine.list_unacknowledged(), *pending])


def _attach_claim(reply: Reply, claim: LeaseClaim | None) -> Reply:
    if not isinstance(reply, Redirect):
        reply.lease = claim
    return reply


async def _finish_leased_read(
    replica: Replica,
    request: Request,
    attempt: ReadAttempt[Request, Reply],
    claim: LeaseClaim | None,
) -> Reply:
    return _attach_claim(await _read_after_commits(replica, request, attempt), claim)


def _start_quorum_read(
    replica: Replica, request: Request, attempt: ReadAttempt[Request, Reply]
) -> Awaitable[Reply]:
    """Search while the poll is in flight."""
    poll = replica.log.poll_voters()
    position = replica.log.last_position
    early_reply = _run_attempt(attempt, replica, request)

    async def finish_read() -> Reply:
        await poll
        reply = early_reply
        if reply is None or not rules.is_search_current(position, replica.log.last_position):
            reply = _run_attempt(attempt, replica, request)
        return await _read_after_commits(replica, request, attempt) if reply is None else reply

    return finish_read()


async def _read_after_commits(
    replica: Replica, request: Request, attempt: ReadAttempt[Request, Reply]
) -> Reply:
    """Finish a read whose log is fresh, but whose `attempt` gave None."""
    reply = None
    if replica.log.apply_deferred_entries():
        reply = _run_attempt(attempt, replica, request)
    try:
        async with asyncio.timeout(request.timeout):
            while reply is None:
                await replica.wait_for_committed_entries()
                # Whatever is pending now was uncommitted when the request arrived.
                reply = _run_attempt(attempt, replica, request, ignores_pending=True)
                if reply is None:
                    await _wait_for_acknowledgement(replica, replica.state.last_write_index)
    except TimeoutError:
        if replica.machine.unacknowledged:
            raise UnavailableError(LACKS_COPIES) from None
        raise UnavailableError(
            f"the replica could not prove freshness in {request.timeout:.3g} s"
        ) from None
    return reply


async def read_acknowledged(
    replica: Replica, request: Request, attempt: ReadAttempt[Request, Reply]
) -> Reply:
    """Like `read_fresh`, but also wait until the whole state that it has read is on 3 disks.

    That includes the initial state of a recovered group, and the steps of a handoff.
    """
    log = replica.log
    try:
        async with asyncio.timeout(request.timeout):
            if len(log.configuration.get_voter_ids()) <= COPY_COUNT:
                await replica.wait_for_pending_entries()  # They commit once a voter returns.
            result = read_fresh(replica, request, attempt)
            reply: Reply = await result if isinstance(result, Awaitable) else result
            await _wait_for_acknowledgement(replica, log.applied_index)
    except TimeoutError:
        raise UnavailableError(LACKS_COPIES) from None
    return reply


async def _wait_for_acknowledgement(replica: Replica, index: int) -> None:
    delay = 0.0
    while replica.log.acknowledged_index < index:
        await asyncio.sleep(delay)
        await replica.log.confirm_read()  # The leader's answer carries its acknowledged index.
        delay = 2 * delay + _FIRST_COPY_POLL_DELAY


def find_readable_interval(state: RangeState, pending: Pending) -> Interval | None:
    """Return the owned interval, without any keys that a pending Release removes."""
    owned = state.interval
    for command in pending:
        if type(command) is Release:
            handoff = state.handoff
            if handoff is None or handoff.id != command.handoff_id:
                return None  # Even Begin is unapplied, so this replica is far behind.
            owned = remove_edge(owned, handoff.interval)
    return owned


def has_any_key(write: Write, key_data: bytes) -> bool:
    written, keys = np.frombuffer(write.keys, KEY_STRING), np.frombuffer(key_data, KEY_STRING)
    return bool((written.take(written.searchsorted(keys), mode="clip") == keys).any())


def may_change_count(pending: Pending, publisher: str | None) -> bool:
    for command in pending:
        if publisher is None or not isinstance(command, Write):
            return True
        if command.rows is None:
            if command.publisher in (None, publisher):
                return True
        elif command.rows.payloads.find(encode_payload_prefix(publisher)) >= 0:
            return True
    return False


def may_add_marker(pending: Pending, keys: Collection[bytes]) -> bool:
    return any(
        isinstance(command, Write) and command.kind is WriteKind.MARKER and command.keys in keys
        for command in pending
    )
