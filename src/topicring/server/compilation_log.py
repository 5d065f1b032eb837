"""Log messages about numba's compilation, without which a first start is silent for a minute."""

import contextlib
import logging
import time
from collections.abc import Iterator
from typing import Any, TextIO

logger = logging.getLogger(__name__)

PROGRESS_INTERVAL = 5.0

_LOGGER_NAMES = (__name__, "topicring.curve.jit")  # The latter warns about an unwritable cache.


@contextlib.contextmanager
def log_compilation() -> Iterator[None]:
    """Log the block's progress, if it compiles a kernel that the cache lacks."""
    from numba.core import event  # Commands that only print the messages do not load numba.

    class ProgressListener(event.Listener):  # type: ignore[misc]
        count, report_time = 0, None

        def on_start(self, _: Any) -> None:
            if self.report_time is None:
                self.report_time = time.monotonic()
                logger.info("compiling kernels; later runs load them from the cache")

        def on_end(self, _: Any) -> None:
            self.count += 1
            if (now := time.monotonic()) > (self.report_time or now) + PROGRESS_INTERVAL:
                self.report_time = now
                logger.info("compiled %d functions", self.count)

    with event.install_listener("numba:compile", ProgressListener()):
        yield


@contextlib.contextmanager
def print_compilation_log(stream: TextIO, prefix: str = "") -> Iterator[None]:
    """Write the block's messages to `stream`, in a process that has not configured logging."""
    handler = logging.StreamHandler(stream)
    handler.setFormatter(logging.Formatter(f"{prefix}%(message)s"))
    with contextlib.ExitStack() as cleanup:
        for source in map(logging.getLogger, _LOGGER_NAMES):
            cleanup.callback(source.setLevel, source.level)
            cleanup.callback(source.removeHandler, handler)
            source.setLevel(logging.INFO)
            source.addHandler(handler)
        yield
