"""Work that its caller can suspend or abandon: a generator that yields after each bounded step."""

from collections.abc import Generator
from typing import TypeVar

T = TypeVar("T")
Steps = Generator[None, None, T]


def finish_steps(steps: Steps[T]) -> T:
    """Run all remaining `steps` in this thread, and return their result."""
    while True:
        try:
            next(steps)
        except StopIteration as stop:
            result: T = stop.value
            return result
