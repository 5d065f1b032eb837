"""Concurrent blocking calls that Ctrl-C abandons.

`ThreadPoolExecutor` joins its threads even at exit, so it would wait for an unresponsive peer.
"""

import queue
import threading
from collections.abc import Callable, Iterable
from typing import TypeVar

T = TypeVar("T")


def run_concurrently(
    function: Callable[[T, threading.Event], object], items: Iterable[T], concurrency: int
) -> None:
    """Call `function(item, cancellation)` for each item, on at most `concurrency` threads.

    An error of a call or of `items` is raised once the running calls have ended.
    KeyboardInterrupt sets `cancellation` instead, and is raised immediately.
    """
    cancellation = threading.Event()
    completions: queue.SimpleQueue[None] = queue.SimpleQueue()
    errors: list[Exception] = []
    running_count = 0

    def run_call(item: T) -> None:
        try:
            function(item, cancellation)
        except Exception as error:
            errors.append(error)
        finally:
            completions.put(None)

    try:
        try:
            for item in items:
                threading.Thread(target=run_call, args=[item], daemon=True).start()
                running_count += 1
                if running_count == concurrency:
                    completions.get()
                    running_count -= 1
                if errors:
                    break
        except Exception as error:
            errors.append(error)
        for _ in range(running_count):
            completions.get()
    finally:
        cancellation.set()
    if errors:
        raise errors[0]
