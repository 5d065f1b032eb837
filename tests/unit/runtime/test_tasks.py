import asyncio

import pytest

from topicring.runtime.tasks import gather_results


async def test_gather_results_keeps_the_order_and_raises_an_error():
    assert await gather_results(asyncio.sleep(0.001, "a"), asyncio.sleep(0, "b")) == ["a", "b"]
    failed = asyncio.Future()
    failed.set_exception(ValueError("refused"))
    with pytest.raises(ValueError, match="refused"):
        await gather_results(asyncio.sleep(0), failed)


async def test_cancellation_is_not_replaced_by_a_concurrent_error():
    failed, pending = asyncio.Future(), asyncio.Future()
    task = asyncio.ensure_future(gather_results(failed, pending))
    await asyncio.sleep(0)
    failed.set_exception(ValueError("refused"))
    task.cancel()
    with pytest.raises(asyncio.CancelledError):
        await task
