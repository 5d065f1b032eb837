"""A follower passes a coordinator's write on to its leader."""

import asyncio

from msgspec.structs import replace

from topicring.model.errors import (
    OutcomeUnknownError,
)
from topicring.model.ring import Member
from topicring.protocol.method import NoReplyError, NotSentError
from topicring.protocol.replica_messages import (
    AUTHORIZED_BULK_WRITE,
    AUTHORIZED_WRITE,
    Redirect,
    Registration,
    WriteRequest,
    WriteResult,
)
from topicring.replica.replica import Replica
from topicring.transport.endpoint import Endpoint

# The leader times out before the relayed call expires, so that its refusal can still arrive.
RELAYED_TIMEOUT_FRACTION = 0.85
# A larger write is relayed on the bulk link, so that it delays no reply to a heartbeat.
MAX_INLINE_BYTES = 32 << 10
LEADER_CHECK_DELAY = 0.5


async def relay_write(
    endpoint: Endpoint, replica: Replica, leader: Member, request: WriteRequest
) -> WriteResult:
    """Pass `request` to `leader` unchecked. If it cannot be sent, redirect to `leader`."""
    write, log = request.write, replica.log
    is_bulk = len(write.rows if isinstance(write, Registration) else write.keys) > MAX_INLINE_BYTES
    timeout = RELAYED_TIMEOUT_FRACTION * request.timeout
    relayed = replace(request, timeout=timeout, may_relay=False)
    method = AUTHORIZED_BULK_WRITE if is_bulk else AUTHORIZED_WRITE
    call = endpoint.call(leader.peer, method, relayed, request.timeout, request.hold_duration)
    if not (await asyncio.wait([call], timeout=request.hold_duration + LEADER_CHECK_DELAY))[0]:
        # This member hears of an election long before the coordinator does.
        call.add_done_callback(lambda _: log.control_changed.notify_satisfied())
        await log.control_changed.wait_until(
            lambda: call.done() or (log.leader or leader).id != leader.id
        )
    if not call.done():
        raise OutcomeUnknownError(f"{leader.peer.name} is no longer the leader")
    try:
        return call.result()
    except NotSentError:
        return Redirect((), leader.peer)
    except NoReplyError as error:
        raise OutcomeUnknownError(str(error)) from None
