"""Decoding of frame bodies, and the execution of request handlers."""

import asyncio
import functools
from collections.abc import Callable
from dataclasses import dataclass, field
from types import NoneType
from typing import Any, Protocol

import msgspec

from topicring.model.errors import OverloadedError, TopicringError, UnavailableError, build_error
from topicring.protocol.method import (
    Method,
    NoReplyError,
    NotSentError,
    RelayNoReplyError,
    RelayNotSentError,
    Sender,
)
from topicring.runtime.tasks import cancel_tasks
from topicring.transport.frames import ERROR, PROTOCOL_VERSION, REPLY, UndecodableBodyError

# Per method, so that a flood of queries cannot make a peer refuse replication calls.
MAX_RUNNING_HANDLERS = 4096

_RELAY_ERRORS = {RelayNotSentError.code: NotSentError, RelayNoReplyError.code: NoReplyError}

Body = bytes | memoryview
encode_body = msgspec.msgpack.Encoder().encode


class Origin(Sender, Protocol):
    def send_reply(
        self, kind: int, call_id: int, body: bytes, has_priority: bool = False
    ) -> None: ...


@dataclass(slots=True)
class _Registration:
    method: Method[Any, Any]
    decode_request: Callable[[Body], Any]
    handler: Callable[[Any, Sender], Any]
    has_priority: bool
    # The type of the last result that was no awaitable. Comparing it is cheaper than `hasattr`.
    reply_type: type = NoneType
    running: dict[asyncio.Future[Any], None] = field(default_factory=dict)


class Dispatcher:
    def __init__(self) -> None:
        self._registrations: dict[int, _Registration] = {}
        self._error_decoder = msgspec.msgpack.Decoder(tuple[str, str])

    def register_handler(
        self, method: Method[Any, Any], handler: Callable[[Any, Sender], Any]
    ) -> None:
        if method.number in self._registrations:
            raise ValueError(f"method {method.number} already has a handler")
        self._registrations[method.number] = _Registration(
            method, method.decode_request, handler, method.has_priority
        )

    def get_method(self, number: int) -> Method[Any, Any] | None:
        registration = self._registrations.get(number)
        return None if registration is None else registration.method

    def encode_error(self, error: TopicringError) -> bytes:
        return encode_body((error.code, str(error)))

    def decode_error(self, body: Body) -> TopicringError:
        code, message = self._error_decoder.decode(body)
        return _RELAY_ERRORS[code](message) if code in _RELAY_ERRORS else build_error(code, message)

    def handle_request(self, origin: Origin, number: int, call_id: int | None, body: Body) -> None:
        """Run the handler of method `number`. A one-way message has no `call_id`."""
        registration = self._registrations.get(number)
        if registration is None:
            self._send_error(origin, call_id, UnavailableError(f"method {number} has no handler"))
            return
        if len(registration.running) >= MAX_RUNNING_HANDLERS:
            message = f"{MAX_RUNNING_HANDLERS} requests of method {number} are in progress"
            self._send_error(origin, call_id, OverloadedError(message))
            return
        decode_request, handler = registration.decode_request, registration.handler
        try:
            request = decode_request(body)
        except msgspec.ValidationError as error:
            # A later release may have added a field. The sender can ask another peer.
            message = f"protocol version {PROTOCOL_VERSION} cannot read this request: {error}"
            self._send_error(origin, call_id, UnavailableError(message))
            return
        except Exception as error:
            raise UndecodableBodyError(error) from error
        try:
            result = handler(request, origin)
            if type(result) is not registration.reply_type:
                if hasattr(result, "__await__"):
                    future = asyncio.ensure_future(result)
                    registration.running[future] = None
                    future.add_done_callback(
                        functools.partial(self._finish_handler, registration, origin, call_id)
                    )
                    return
                registration.reply_type = type(result)
            if call_id is not None:
                origin.send_reply(REPLY, call_id, encode_body(result), registration.has_priority)
        except Exception as error:
            self._send_error(origin, call_id, error)

    async def close(self) -> None:
        """Cancel every running handler but the calling one, and wait until they have ended."""
        await cancel_tasks(
            task for registration in self._registrations.values() for task in registration.running
        )

    def _finish_handler(
        self,
        registration: _Registration,
        origin: Origin,
        call_id: int | None,
        future: asyncio.Future[Any],
    ) -> None:
        registration.running.pop(future, None)
        try:
            result = future.result()
            if call_id is not None:
                origin.send_reply(REPLY, call_id, encode_body(result), registration.has_priority)
        except asyncio.CancelledError:
            self._send_error(origin, call_id, TopicringError("the handler was cancelled"))
        except Exception as error:
            self._send_error(origin, call_id, error)
            # These refer to the task again, so its frames' locals would await a full collection.
            error.__traceback__ = error.__context__ = error.__cause__ = None

    def _send_error(self, origin: Origin, call_id: int | None, error: Exception) -> None:
        if not isinstance(error, TopicringError):
            asyncio.get_running_loop().call_exception_handler(
                {"message": "request handler failed", "exception": error}
            )
            error = TopicringError(f"the handler failed with {type(error).__name__}")
        if call_id is not None:
            origin.send_reply(ERROR, call_id, self.encode_error(error))
