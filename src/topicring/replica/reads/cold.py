"""Completes reads whose payloads may be on the disk, without blocking the event loop.

Such a read has already chosen its rows, and has checked its ownership, its lease and the pending
writes. Only immutable data is read here, so no later write changes the result.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Generic, TypeVar

from topicring.index.row_selection import RowSelection
from topicring.index.scan_page import ScanPage
from topicring.model.batch import DescriptorBatch
from topicring.model.errors import OverloadedError, UnavailableError
from topicring.protocol.replica_messages import LeaseClaim, Redirect, ScanReply, SearchReply
from topicring.runtime.environment import Runtime
from topicring.runtime.memory_budget import Reservation
from topicring.storage.errors import CorruptDataError, DiskFailedError
from topicring.transport.calls import fail_future, resolve_future

# A refusal must precede the call's expiry, which would count against this peer and its range.
TIMEOUT_SHARE = 0.75
# An SSD has delivered by then, and a thread costs more than the read: journal/cold-payloads.md.
READ_WAIT_TIME = 0.001

T = TypeVar("T")
Reply = TypeVar("Reply", SearchReply, ScanReply)


@dataclass(slots=True)
class ColdReply(Generic[Reply]):
    """Stands for a reply whose payloads must still be read."""

    load: Callable[[], Reply]  # It blocks.
    byte_count: int  # At most about this much, once they are read.
    # Set if the disk is already reading them. It never blocks, and gives None while one is missing.
    try_load: Callable[[], Reply | None] | None = None
    lease: LeaseClaim | None = None

    def load_leased(self) -> Reply:
        reply = self.load()
        reply.lease = self.lease
        return reply


def complete_reply(
    runtime: Runtime,
    result: Reply | Redirect | ColdReply[Reply] | Awaitable[Reply | Redirect | ColdReply[Reply]],
    timeout: float,
) -> Reply | Redirect | Awaitable[Reply | Redirect]:
    """Return the result of `read_fresh`, with an awaitable of the reply for a `ColdReply`.

    `timeout` is what remains of the call's.
    """
    if isinstance(result, (SearchReply, ScanReply, Redirect)):
        return result
    if isinstance(result, ColdReply):
        return _load_reply(runtime, result, TIMEOUT_SHARE * timeout)
    return _complete_later(runtime, result, timeout)


async def _complete_later(
    runtime: Runtime, result: Awaitable[Reply | Redirect | ColdReply[Reply]], timeout: float
) -> Reply | Redirect:
    expiry = runtime.get_time() + timeout
    cold = await result
    if not isinstance(cold, ColdReply):
        return cold
    return await _load_reply(runtime, cold, TIMEOUT_SHARE * (expiry - runtime.get_time()))


def _load_reply(runtime: Runtime, cold: ColdReply[Reply], timeout: float) -> asyncio.Future[Reply]:
    memory = Reservation(runtime.memory_budget, "replies")
    memory.expect_bytes(2 * cold.byte_count)  # With their decoded copy.
    loop = asyncio.get_running_loop()
    reply: asyncio.Future[Reply] = loop.create_future()
    if cold.try_load is None:
        _start_load(runtime, cold.load_leased, timeout, reply)
    else:
        loop.call_later(READ_WAIT_TIME, _retry_load, runtime, cold, timeout, reply)
    if memory.counted_bytes:
        reply.add_done_callback(lambda _: memory.release())
    return reply


def _retry_load(
    runtime: Runtime, cold: ColdReply[Reply], timeout: float, result: asyncio.Future[Reply]
) -> None:
    if result.done():
        return
    try:
        if cold.try_load is None or (reply := cold.try_load()) is None:
            _start_load(runtime, cold.load_leased, timeout - READ_WAIT_TIME, result)
        else:
            reply.lease = cold.lease
            result.set_result(reply)
    except Exception as error:  # The caller gets it, as from the thread.
        fail_future(result, error)


def load_from_disk(
    runtime: Runtime, load: Callable[[], T], timeout: float | None = None
) -> asyncio.Future[T]:
    """Start the blocking `load`. On an error, the caller asks another member.

    A task with a timeout would cost more than the read: see journal/cold-payloads.md.
    """
    result: asyncio.Future[T] = asyncio.get_running_loop().create_future()
    _start_load(runtime, load, timeout, result)
    return result


def _start_load(
    runtime: Runtime, load: Callable[[], T], timeout: float | None, result: asyncio.Future[T]
) -> None:
    loop, read = result.get_loop(), runtime.run_disk_read(load)
    timer = None if timeout is None else loop.call_later(timeout, read.cancel)

    def finish_read(_: object) -> None:
        if timer is not None:
            timer.cancel()
        if read.cancelled():
            fail_future(result, OverloadedError("the disk did not return the payloads in time"))
        elif isinstance(error := read.exception(), CorruptDataError | DiskFailedError):
            fail_future(result, convert_disk_error(error))
        else:
            resolve_future(result, error or read.result())

    read.add_done_callback(finish_read)
    result.add_done_callback(lambda _: read.cancel())


def convert_disk_error(error: Exception) -> UnavailableError:
    return UnavailableError(f"this member cannot read its copy: {error}")


def try_read_rows(rows: RowSelection | ScanPage) -> DescriptorBatch | None:
    """Return None unless the rows are in memory, or are few and in the page cache."""
    if rows.is_cheap_to_read():
        with contextlib.suppress(BlockingIOError, CorruptDataError):
            return rows.read_batch(may_block=False)
    return None


async def read_rows(runtime: Runtime, rows: RowSelection | ScanPage) -> DescriptorBatch:
    batch = try_read_rows(rows)
    return await load_from_disk(runtime, rows.read_batch) if batch is None else batch
