"""Bounds the event loop's time for operations that admission never refuses."""

import asyncio
import time
import weakref

from topicring.server.http.responses import Response
from topicring.server.http.routing import RoutedRequest

# After each call, the next one waits this multiple of its CPU time.
_DELAY_FACTOR = 9
# The CPU time of a handler that suspends includes other tasks' work.
_MAX_DELAY = 0.5


class OperationPacer:
    """Runs the calls of one operation one at a time, and its clients in turn."""

    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._client_locks = weakref.WeakValueDictionary[str, asyncio.Lock]()
        self._next_start_time = 0.0

    async def run_call(self, call: RoutedRequest, client: str) -> Response:
        client_lock = self._client_locks.setdefault(client, asyncio.Lock())
        if call.connection.transport.is_closing():
            raise asyncio.CancelledError
        # No admission bounds this queue, so the connection limit must.
        call.connection.queued_task = asyncio.current_task()
        try:
            await client_lock.acquire()
        finally:
            call.connection.queued_task = None
        try:
            return await self._run_paced_call(call)
        finally:
            client_lock.release()

    async def _run_paced_call(self, call: RoutedRequest) -> Response:
        async with self._lock:
            await asyncio.sleep(self._next_start_time - time.monotonic())
            start_cpu_time = time.thread_time()
            try:
                return await call.operation.handler(call)
            finally:
                delay = min(_DELAY_FACTOR * (time.thread_time() - start_cpu_time), _MAX_DELAY)
                self._next_start_time = time.monotonic() + delay
