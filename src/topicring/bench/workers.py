"""The processes that generate load."""

import asyncio
import multiprocessing
import os
import resource
import signal
import threading
from collections.abc import Callable, Coroutine
from concurrent.futures import ProcessPoolExecutor
from multiprocessing.connection import Connection
from typing import Any, Self, TypeVar

import uvloop

T = TypeVar("T")


class WorkerPool:
    """Its processes exit as soon as the pool is closed or this process dies, even in mid-task."""

    def __init__(self, process_count: int) -> None:
        _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
        context = multiprocessing.get_context("spawn")
        reader, self._liveness_pipe = context.Pipe(duplex=False)
        self._process_count = process_count
        # A process starts with its first task, so a pool of 0 starts none.
        self._executor = ProcessPoolExecutor(
            process_count or 1, context, _initialize_worker, (reader,)
        )

    async def __aenter__(self) -> Self:
        await self.run_shares(asyncio.sleep, 0)  # Starts the processes before anything is timed.
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        self._liveness_pipe.close()
        self._executor.shutdown()

    def run_shares(
        self, function: Callable[..., Coroutine[Any, Any, T]], *arguments: object
    ) -> asyncio.Future[list[T]]:
        """Run `function(*arguments, worker_index)` for each index, each in its own event loop."""
        loop = asyncio.get_running_loop()
        shares = [
            loop.run_in_executor(self._executor, _run_coroutine, function, (*arguments, index))
            for index in range(self._process_count)
        ]
        return asyncio.gather(*shares)


def _initialize_worker(liveness_pipe: Connection) -> None:
    def exit_at_end_of_file() -> None:
        liveness_pipe.poll(None)
        os._exit(0)

    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=exit_at_end_of_file, daemon=True).start()


def _run_coroutine(function: Callable[..., Any], arguments: tuple[object, ...]) -> Any:
    return uvloop.run(function(*arguments))
