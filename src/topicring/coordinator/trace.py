"""Collects the calls that a request's task and its subtasks make, for the log of slow requests."""

from collections.abc import Sequence
from contextvars import ContextVar
from typing import Protocol

import msgspec

from topicring.curve.interval import Interval
from topicring.model.ring import PeerInfo


class TracedCall(Protocol):
    interval: Interval
    round_number: int
    peer: PeerInfo
    send_time: float
    duration: float | None  # None until its result arrives.
    failure: str | None


class WriteCall(msgspec.Struct, gc=False):
    interval: Interval
    round_number: int
    peer: PeerInfo
    send_time: float
    duration: float | None = None
    failure: str | None = None


class Trace:
    """Close it with its request: a link or task that the request has started keeps the context."""

    __slots__ = ("_call_lists",)

    def __init__(self) -> None:
        self._call_lists: list[Sequence[TracedCall]] | None = []
        _current_trace.set(self)

    def close(self) -> list[TracedCall]:
        call_lists, self._call_lists = self._call_lists or [], None
        return [call for calls in call_lists for call in calls]


_current_trace: ContextVar[Trace | None] = ContextVar("trace", default=None)


def trace_calls(calls: Sequence[TracedCall]) -> None:
    """Add `calls`, which may still grow, to the running task's trace, if it has one."""
    if (trace := _current_trace.get()) is not None and trace._call_lists is not None:
        trace._call_lists.append(calls)
