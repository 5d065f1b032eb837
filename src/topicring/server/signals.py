"""The signals of a peer that is still starting. Imports nothing slow, so that they apply early.

The kernel drops a signal to PID 1 unless it has a handler, so none is left to its default action.
"""

import os
import signal
from collections.abc import Iterator
from contextlib import contextmanager

STOP_SIGNALS = (signal.SIGTERM, signal.SIGINT)


@contextmanager
def handle_startup_signals() -> Iterator[None]:
    """Exit at once on SIGTERM and SIGINT, and keep SIGHUP pending until `accept_reloads`.

    Storage is safe against a crash at any time. An exception could instead be swallowed by a
    callback of the compiler, or wait for a disk that hangs.
    """
    previous = {number: signal.signal(number, lambda *_: os._exit(0)) for number in STOP_SIGNALS}
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGHUP])
    signal.pthread_sigmask(signal.SIG_UNBLOCK, STOP_SIGNALS)  # The mask is inherited.
    try:
        yield
    finally:
        reload_handler = signal.signal(signal.SIGHUP, signal.SIG_IGN)  # Discards a pending one.
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)
        for number, handler in (previous | {signal.SIGHUP: reload_handler}).items():
            signal.signal(number, handler)


def accept_reloads() -> None:
    """Call on the main thread, once SIGHUP has its handler."""
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGHUP])
