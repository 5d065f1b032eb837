"""Ownership of background tasks, and waiting for a condition."""

import asyncio
import contextlib
import functools
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from typing import Any, TypeVar

T = TypeVar("T")


async def gather_results(*awaitables: Awaitable[T]) -> list[T]:
    """Wait for all `awaitables`, then return their results or raise the first error.

    A cancelled `asyncio.gather` may raise a child's error instead of `CancelledError`, so a caller
    that handles the error would keep running.
    """
    futures = [asyncio.ensure_future(awaitable) for awaitable in awaitables]
    await asyncio.gather(*futures, return_exceptions=True)
    return [future.result() for future in futures]


async def run_concurrently(
    function: Callable[[T], Awaitable[None]], items: Iterable[T], max_concurrency: int
) -> None:
    """Await `function` for each of `items`, with at most `max_concurrency` calls in progress."""
    queue = iter(items)

    async def drain_queue() -> None:
        for item in queue:
            await function(item)

    await gather_results(*(drain_queue() for _ in range(max_concurrency)))


async def cancel_tasks(tasks: Iterable[asyncio.Future[Any]]) -> None:
    """Cancel all `tasks` but the calling one, and wait until they have ended."""
    others = [task for task in tasks if task is not asyncio.current_task()]
    for task in others:
        task.cancel()
    if others:
        await asyncio.wait(others)


class TaskSet:
    """The background tasks of one component. A failure goes to the loop's exception handler.

    A peer exits if a critical task fails, because nothing else would do its work. Tasks are not
    critical if each serves one request, or if their owner starts them again.
    """

    def __init__(self, *, is_critical: bool = True) -> None:
        self._is_critical = is_critical
        # A dict, because the iteration order of a set would break seeded replay.
        self._tasks: dict[asyncio.Task[Any], None] = {}

    def spawn(self, coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        task = asyncio.get_running_loop().create_task(coroutine)
        self._tasks[task] = None
        task.add_done_callback(self._remove_task)
        return task

    async def close(self) -> None:
        await cancel_tasks(self._tasks)

    def _remove_task(self, task: asyncio.Task[Any]) -> None:
        del self._tasks[task]
        if not task.cancelled() and (error := task.exception()) is not None:
            task.get_loop().call_exception_handler(
                {
                    "message": f"the task {getattr(task.get_coro(), '__qualname__', '')} failed",
                    "exception": error,
                    "task": task,
                    "is_critical": self._is_critical,
                }
            )


def mark_critical(callback: Callable[[T], None]) -> Callable[[T], None]:
    """Decorate a method that the loop calls, and that nothing would schedule again after a failure.

    The peer then exits, as for a critical task. So the method must run no request's own code.
    """

    @functools.wraps(callback)
    def run_callback(owner: T) -> None:
        try:
            callback(owner)
        except Exception as error:
            message = f"the callback {callback.__qualname__} failed"
            asyncio.get_running_loop().call_exception_handler(
                {"message": message, "exception": error, "is_critical": True}
            )

    return run_callback


class Signal:
    """A condition variable without a lock: the owner calls `notify` after each state change."""

    def __init__(self) -> None:
        self._waiters: dict[asyncio.Future[None], Callable[[], object]] = {}

    def notify(self) -> None:
        for waiter in self._waiters:
            if not waiter.done():
                waiter.set_result(None)

    def notify_satisfied(self) -> None:
        """Like `notify`, but evaluate the conditions now, so that no task wakes needlessly."""
        for waiter, condition in self._waiters.items():
            if not waiter.done() and condition():
                waiter.set_result(None)

    async def wait_until(self, condition: Callable[[], object]) -> None:
        while not condition():
            waiter = asyncio.get_running_loop().create_future()
            self._waiters[waiter] = condition
            try:
                await waiter
            finally:
                del self._waiters[waiter]

    async def wait_for(self, condition: Callable[[], object], timeout: float) -> bool:
        """Wait until `condition` holds, for `timeout` seconds at most. Return whether it does."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                await self.wait_until(condition)
        return bool(condition())
