"""A follower passes a coordinator's write on to its leader."""

import asyncio

from msgspec.structs import replace

from topicring.model.errors import OutcomeUnknownError, OverloadedError
from topicring.model.request_id import REQUEST_ID_BYTES
from topicring.model.ring import Member
from topicring.protocol.method import NoReplyError, NotSentError
from topicring.protocol.replica_messages import (
    AUTHORIZED_WRITE,
    CONGESTION_MESSAGE,
    Redirect,
    Registration,
    WriteRequest,
    WriteResult,
)
from topicring.replica.replica import Replica
from topicring.replica.writes.admission import Flow, compute_max_wait
from topicring.transport.endpoint import Endpoint

# The leader times out before the relayed call expires, so that its refusal can still arrive.
RELAYED_TIMEOUT_FRACTION = 0.85
LEADER_CHECK_DELAY = 0.5


async def relay_write(
    endpoint: Endpoint, replica: Replica, leader: Member, request: WriteRequest
) -> WriteResult:
    """Pass `request` to `leader` unchecked. If it cannot be sent, redirect to `leader`."""
    write, log, admission = request.write, replica.log, replica.relay_admission
    publisher, is_bulk = write.request_id[REQUEST_ID_BYTES:], request.batching_period > 0
    flow = Flow(replica.identity.group_id, publisher, is_bulk)
    byte_count = len(write.rows if isinstance(write, Registration) else write.keys)
    max_wait = compute_max_wait(request.timeout, is_bulk)
    turn = await admission.acquire_turn(leader.peer, flow, byte_count, max_wait)
    timeout = request.timeout - turn.wait_duration
    relayed = replace(request, timeout=RELAYED_TIMEOUT_FRACTION * timeout, may_relay=False)
    call = endpoint.call(
        leader.peer, AUTHORIZED_WRITE, relayed, timeout, request.hold_duration, turn.mark_sent
    )
    try:
        if not (await asyncio.wait([call], timeout=request.hold_duration + LEADER_CHECK_DELAY))[0]:
            # This member hears of an election long before the coordinator does.
            call.add_done_callback(lambda _: log.control_changed.notify_satisfied())
            await log.control_changed.wait_until(
                lambda: call.done() or (log.leader or leader).id != leader.id
            )
        if not call.done():
            raise OutcomeUnknownError(f"{leader.peer.name} is no longer the leader")
        return call.result()
    except NotSentError as error:
        error.__traceback__ = None  # It refers to this frame, which refers to it by `call`.
        return Redirect((), leader.peer)
    except NoReplyError as error:
        raise OutcomeUnknownError(str(error.with_traceback(None))) from None
    except OverloadedError as error:
        if str(error) == CONGESTION_MESSAGE:
            admission.record_congestion(flow, byte_count, relayed.timeout)
        raise
    finally:
        call.cancel()  # Drops the request if it is still queued.
        turn.release()
