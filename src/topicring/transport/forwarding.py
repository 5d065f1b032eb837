"""Sends a request for a peer without a link through a peer that has one.

The relay passes the encoded request and reply on unchanged. Each hop sends a request at most once,
so a forwarded call also runs its handler at most once.
"""

import asyncio
from collections.abc import Callable
from typing import Any

import msgspec

from topicring.model.errors import OverloadedError, TopicringError
from topicring.model.ring import PeerInfo
from topicring.protocol.method import (
    CallError,
    Method,
    NoReplyError,
    NotSentError,
    RelayNoReplyError,
    RelayNotSentError,
    Sender,
)
from topicring.transport.calls import PendingCall, refuse_request, resolve_future
from topicring.transport.dispatch import encode_body
from topicring.transport.pool import LinkPool

# One in the sender's group, and one in the target's.
MAX_RELAY_COUNT = 2
# A relay gives up first, so that the sender does not suspect it for the silence of the target.
RELAYED_TIMEOUT_FRACTION = 0.9
# A relay refuses a call if the frames ahead of it have waited for this share of its timeout.
MAX_QUEUED_TIMEOUT_FRACTION = 0.25


class Forward(msgspec.Struct, array_like=True, gc=False, forbid_unknown_fields=True):
    target: PeerInfo
    method_number: int
    body: bytes
    timeout: float | None  # None for a one-way message.
    relay_count: int  # Including the receiver.


FORWARD: Method[Forward, Any] = Method(0, Forward, Any)


class Forwarder:
    def __init__(self, pool: LinkPool) -> None:
        self.forwarded_count = 0
        self.sender_checks: dict[int, Callable[[Sender], None]] = {}  # By method number.
        self._pool = pool
        self._raw_methods: dict[int, Method[Any, Any]] = {}
        pool.dispatcher.register_handler(FORWARD, self._handle_forward)

    def forward_request(
        self,
        target: PeerInfo,
        method: Method[Any, Any],
        body: bytes,
        call: PendingCall | None,
        relay_count: int = 0,
    ) -> bool:
        """Return False, and do nothing, if `target` must be dialed."""
        relay = (
            self._pool.find_relay(target, relay_count > 0)
            if relay_count < MAX_RELAY_COUNT
            else None
        )
        if relay is None:
            return False
        pool, timeout = self._pool, None
        if call is not None:
            timeout = RELAYED_TIMEOUT_FRACTION * (call.deadline - pool.runtime.get_time())
            call = PendingCall(
                method,
                call.deadline,
                self._finish_call,
                (target.name, relay.name, call),
                on_sent=call.on_sent,
            )
        forward = Forward(target, method.number, body, timeout, relay_count + 1)
        self.forwarded_count += 1
        pool.send_request(relay, FORWARD, encode_body(forward), call)
        return True

    def _finish_call(self, argument: tuple[str, str, PendingCall], result: object) -> None:
        pool, (name, relay_name, call) = self._pool, argument
        if relay := pool.remotes.get(relay_name):
            is_delivered = not isinstance(result, CallError)
            relay.health.record_relayed_call(name, is_delivered, pool.runtime.get_time())
        if isinstance(result, CallError):
            pool.ensure_remote(name).health.record_failure(pool.runtime.get_time())
        elif name not in pool.pinned_names and (remote := pool.remotes.get(name)):
            remote.health.suspected_until = None  # A pinned peer's health is that of its link.
        call.callback(call.argument, result)

    def _handle_forward(self, forward: Forward, sender: Sender) -> asyncio.Future[Any] | None:
        if check_sender := self.sender_checks.get(forward.method_number):
            check_sender(sender)
        pool, target = self._pool, forward.target
        method, future, call = self._get_raw_method(forward.method_number), None, None
        link = pool.get_link(target.name)
        if forward.timeout is not None:
            delay = link.get_send_delay(len(forward.body)) if link else 0.0
            if delay > MAX_QUEUED_TIMEOUT_FRACTION * max(forward.timeout, 0.0):
                raise OverloadedError(
                    f"the link from the relay {pool.local.name} to {target.name} has a queue of "
                    f"{delay:.1f} s"
                )
            future = asyncio.get_running_loop().create_future()
            call = PendingCall(
                method, pool.runtime.get_time() + forward.timeout, _finish_relay, future
            )
        if link is None and self.forward_request(
            target, method, forward.body, call, forward.relay_count
        ):
            return future
        remote = pool.remotes.get(target.name)
        if link is None and remote and remote.health.is_suspected(pool.runtime.get_time()):
            # Dials that hang during a partition would all start their handshakes when it heals.
            refuse_request(call, f"the relay {pool.local.name} has lost its link to {target.name}")
        else:
            pool.send_request(target, method, forward.body, call)
        return future

    def _get_raw_method(self, number: int) -> Method[Any, Any]:
        if number not in self._raw_methods:
            method = self._pool.dispatcher.get_method(number)
            self._raw_methods[number] = Method(
                number,
                msgspec.Raw,
                msgspec.Raw,
                ends_on_stall=bool(method and method.ends_on_stall),
            )
        return self._raw_methods[number]


def _finish_relay(future: asyncio.Future[Any], result: msgspec.Raw | TopicringError) -> None:
    if isinstance(result, msgspec.Raw):
        result = result.copy()  # It refers to the received frame.
    elif isinstance(result, NotSentError):
        result = RelayNotSentError(str(result))
    elif isinstance(result, NoReplyError):
        result = RelayNoReplyError(str(result))
    resolve_future(future, result)
