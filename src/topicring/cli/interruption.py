"""Tells the user what an interrupted command has done, and what continues without it."""

import signal
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from types import FrameType

import click


@contextmanager
def report_interruption(consequence: str) -> Iterator[None]:
    """Print `consequence` and exit with 1 after a signal that asks for it. Also a decorator."""
    try:
        with convert_stop_signals():
            yield
    except KeyboardInterrupt:
        raise click.ClickException(f"interrupted. {consequence}") from None


@contextmanager
def convert_stop_signals() -> Iterator[None]:
    """Make every signal that asks for an exit raise `KeyboardInterrupt`."""
    is_main_thread = threading.current_thread() is threading.main_thread()
    numbers = [
        number
        for number in (signal.SIGTERM, signal.SIGHUP, signal.SIGQUIT)
        if is_main_thread and signal.getsignal(number) == signal.SIG_DFL  # nohup ignores SIGHUP.
    ]
    for number in numbers:
        signal.signal(number, _raise_interrupt)
    try:
        yield
    finally:
        for number in numbers:
            if signal.getsignal(number) != signal.SIG_IGN:
                signal.signal(number, signal.SIG_DFL)


@contextmanager
def ignore_signals_during_cleanup() -> Iterator[None]:
    """Drop the stop signals that arrive while an earlier one's `KeyboardInterrupt` propagates."""

    def handle_signal(number: int, frame: FrameType | None) -> None:
        error = sys.exception()
        while error and not isinstance(error, KeyboardInterrupt):
            error = error.__context__
        if error is None:
            handlers[number](number, frame)

    handlers = {
        int(number): handler
        for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGQUIT)
        if threading.current_thread() is threading.main_thread()
        and callable(handler := signal.getsignal(number))
    }
    for number in handlers:
        signal.signal(number, handle_signal)
    try:
        yield
    finally:
        for number, handler in handlers.items():
            if signal.getsignal(number) != signal.SIG_IGN:
                signal.signal(number, handler)


def _raise_interrupt(number: int, frame: object) -> None:
    if number == signal.SIGHUP:
        # Both the shell and the kernel send it. The second would abort the cleanup.
        signal.signal(number, signal.SIG_IGN)
    raise KeyboardInterrupt
