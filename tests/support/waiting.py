"""Polls a condition until it is true."""

import asyncio
import inspect
import time


def wait_until(condition, timeout=120.0, interval=0.02):
    """Block until `condition` returns a true result, and return that."""
    deadline = time.monotonic() + timeout
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition is false after {timeout} seconds")
        time.sleep(interval)
    return result


async def wait_until_async(condition, timeout, interval, description="the condition"):
    """Like `wait_until`, on the loop's real or virtual clock. `condition` may be asynchronous."""
    get_time = asyncio.get_running_loop().time
    deadline = get_time() + timeout
    while get_time() < deadline:
        result = condition()
        if result := await result if inspect.isawaitable(result) else result:
            return result
        await asyncio.sleep(interval)
    raise TimeoutError(f"not true after {timeout} seconds: {description}")
