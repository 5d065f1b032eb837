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
from topicring.storage.errors import CorruptDataError, DiskFailedError

# A refusal must precede the call's expiry, which would count against this peer and its range.
TIMEOUT_SHARE = 0.75

T = TypeVar("T")
Reply = TypeVar("Reply", SearchReply, ScanReply)


@dataclass(slots=True)
class ColdReply(Generic[Reply]):
    """Stands for a reply whose payloads must still be read."""

    load: Callable[[], Reply]  # It blocks.
    lease: LeaseClaim | None = None


def complete_reply(
    runtime: Runtime,
    result: Reply | Redirect | ColdReply[Reply] | Awaitable[Reply | Redirect | ColdReply[Reply]],
    timeout: float,
) -> Reply | Redirect | Awaitable[Reply | Redirect]:
    """Return the result of `read_fresh`, with an awaitable of the reply for a `ColdReply`."""
    if isinstance(result, (SearchReply, ScanReply, Redirect)):
        return result
    return _load_reply(runtime, result, timeout)


async def _load_reply(
    runtime: Runtime,
    result: ColdReply[Reply] | Awaitable[Reply | Redirect | ColdReply[Reply]],
    timeout: float,
) -> Reply | Redirect:
    cold = result if isinstance(result, ColdReply) else await result
    if not isinstance(cold, ColdReply):
        return cold
    reply = await load_from_disk(runtime, cold.load, timeout)
    reply.lease = cold.lease
    return reply


async def load_from_disk(
    runtime: Runtime, load: Callable[[], T], timeout: float | None = None
) -> T:
    """Return the result of the blocking `load`. On an error, the caller asks another member."""
    try:
        async with asyncio.timeout(timeout):
            return await runtime.run_disk_read(load)
    except (CorruptDataError, DiskFailedError) as error:
        raise convert_disk_error(error) from error
    except TimeoutError:
        raise OverloadedError(f"the disk did not return the payloads in {timeout:.3g} s") from None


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
