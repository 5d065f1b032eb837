"""Runs a decision of the balancer without stalling the event loop."""

from collections.abc import Callable
from functools import partial
from typing import TypeVar

from topicring.gossip.range_map import RangeMap
from topicring.runtime.environment import Runtime

T = TypeVar("T")

MAX_INLINE_RANGE_COUNT = 16  # A plan for more ranges can take over 3 ms.


async def run_planner(runtime: Runtime, range_map: RangeMap, plan: Callable[[RangeMap], T]) -> T:
    """Return `plan(range_map)`. No other task may use the state that `plan` uses."""
    if len(range_map.routes) <= MAX_INLINE_RANGE_COUNT:
        return plan(range_map)
    return await runtime.run_in_worker(partial(plan, range_map.copy_routes()))
