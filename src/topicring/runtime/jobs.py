"""Passes the outcome of a thread's job to an event loop, with one future and one wake-up."""

import asyncio
import time
from collections.abc import Callable
from typing import Any, TypeVar

T = TypeVar("T")

_MEMORY_RETRY_DELAY = 0.05


def run_job(operation: Callable[[], T], future: asyncio.Future[T]) -> None:
    """Run `operation` in this thread, and pass its outcome to the event loop of `future`."""
    result: T | None = None
    failure: Exception | None = None
    try:
        result = operation()
    except Exception as error:
        failure = error
    while not future.get_loop().is_closed():
        try:
            future.get_loop().call_soon_threadsafe(resolve_future, future, result, failure)
            return
        except MemoryError:  # It would end this thread, and every later job would hang.
            time.sleep(_MEMORY_RETRY_DELAY)


def resolve_future(future: asyncio.Future[Any], result: object, failure: Exception | None) -> None:
    if future.done():
        return
    if failure is None:
        future.set_result(result)
    else:
        future.set_exception(failure)
