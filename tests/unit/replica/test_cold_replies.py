"""A reply whose payloads the disk is already reading needs a thread only if they are late."""

import asyncio
from unittest import mock

import pytest

from topicring.model.errors import OverloadedError
from topicring.protocol.replica_messages import LeaseClaim, SearchReply
from topicring.replica.reads.cold import READ_WAIT_TIME, ColdReply, complete_reply
from topicring.runtime.environment import SystemRuntime

LEASE = LeaseClaim(1.0, None)


def start_reply(try_load, timeout=60.0):
    """Return the future of the reply, and a mock that has recorded the reads in threads."""
    runtime = SystemRuntime()
    runtime.run_disk_read = mock.Mock(wraps=runtime.run_disk_read)
    cold = ColdReply(lambda: SearchReply(None, []), 0, try_load, LEASE)
    return complete_reply(runtime, cold, timeout), runtime.run_disk_read


@pytest.mark.parametrize(
    ("try_load", "thread_count"), [(lambda: SearchReply(None, []), 0), (lambda: None, 1), (None, 1)]
)
async def test_reply_keeps_its_lease_and_takes_a_thread_only_if_it_must(try_load, thread_count):
    reply, run_disk_read = start_reply(try_load)
    assert await reply == SearchReply(None, [], lease=LEASE)
    assert run_disk_read.call_count == thread_count


async def test_error_of_the_second_attempt_reaches_the_caller():
    reply, _ = start_reply(mock.Mock(side_effect=MemoryError))
    with pytest.raises(MemoryError):
        await reply


async def test_hung_disk_is_refused_after_the_second_attempt():
    reply, run_disk_read = start_reply(lambda: None, timeout=0.01)
    run_disk_read.return_value = asyncio.Future()
    with pytest.raises(OverloadedError):
        await reply


async def test_cancelled_reply_reads_nothing_more():
    reply, run_disk_read = start_reply(try_load := mock.Mock())
    reply.cancel()
    await asyncio.sleep(10 * READ_WAIT_TIME)
    assert not try_load.called and not run_disk_read.called
