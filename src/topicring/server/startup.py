"""Answers startup probes while the process loads its kernels, or waits for its disk."""

import asyncio
import contextlib
import errno
import threading
from collections.abc import Callable, Iterator
from pathlib import Path

import uvloop

from topicring.model.errors import TopicringError
from topicring.runtime.files import is_directory, list_paths
from topicring.server.memory import tune_allocator
from topicring.storage.replica_store import COPY_PREFIXES
from topicring.transport.endpoint import Endpoint

_STOP_CHECK_PERIOD = 0.02


def may_hold_copy(data_directory: Path) -> bool:
    """Return False if `data_directory` is absent, or has no replica and no quarantined copy."""
    try:
        return any(list_paths(data_directory, f"{prefix}-*[0-9]") for prefix in COPY_PREFIXES)
    except OSError:
        pass
    try:
        return is_directory(data_directory)  # It exists, but cannot be listed.
    except OSError as error:
        return error.errno == errno.EIO


@contextlib.contextmanager
def announce_startup_in_thread(
    create_endpoint: Callable[[], Endpoint], delay: float = 0.0
) -> Iterator[None]:
    """Listen from `delay` seconds on. The listen address is free again afterwards."""
    is_finished = threading.Event()

    async def answer_probes() -> None:
        if is_finished.wait(delay):
            return
        endpoint = create_endpoint()
        with contextlib.suppress(OSError, TopicringError):  # The peer's own listener reports it.
            await endpoint.announce_startup()
            while not is_finished.is_set():
                await asyncio.sleep(_STOP_CHECK_PERIOD)
        await endpoint.close()

    tune_allocator()  # Otherwise the thread gets an arena of its own.
    thread = threading.Thread(target=lambda: uvloop.run(answer_probes()), daemon=True)
    with contextlib.suppress(RuntimeError):  # The peer's own threads report the thread limit.
        thread.start()
    try:
        yield
    finally:
        is_finished.set()
        if thread.is_alive():
            thread.join()
