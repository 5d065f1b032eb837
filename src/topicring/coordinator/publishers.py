"""Counts descriptors by publisher, over all ranges."""

import asyncio
import itertools
from collections import Counter

from topicring.coordinator.context import CoordinatorContext
from topicring.curve.interval import KEY_SPACE_END, KEY_SPACE_START, Interval
from topicring.model.errors import TopicringError, UnavailableError
from topicring.replica.messages import COUNT_ROWS, CountRequest


async def count_descriptors(
    context: CoordinatorContext, publisher: str | None, timeout: float
) -> Counter[str]:
    """Return the count of `publisher`, or of all. Raises unless every range answers."""
    counts: Counter[str] = Counter()
    deadline = context.runtime.get_time() + timeout

    async def count_interval(start: bytes, end: bytes) -> UnavailableError | None:
        failed_names: set[str] = set()
        backoff, failure = 0.0, "no peer is known"
        while start < end:
            interval, route = Interval(start, end), context.range_map.find_route(start)
            if (remaining := deadline - context.runtime.get_time()) <= 0:
                return UnavailableError(f"range {interval} is unreachable: {failure}")
            if peer := route and context.replicas.choose_peer(route.record, failed_names):
                request, call_timeout = CountRequest(interval, publisher), timeout / 2
                try:
                    reply = await context.endpoint.call(
                        peer, COUNT_ROWS, request, min(remaining, call_timeout)
                    )
                    counts.update(reply.counts)
                    start = reply.end
                    continue
                except TopicringError as error:
                    failure = str(error)
                    failed_names.add(peer.name)
            else:
                failed_names.clear()
                context.request_refresh(interval)
            backoff = context.compute_backoff(backoff)
            await asyncio.sleep(backoff)
        return None

    starts = (route.interval.start for route in context.range_map.routes)
    boundaries = sorted({KEY_SPACE_START, *starts, KEY_SPACE_END})
    counting = itertools.starmap(count_interval, itertools.pairwise(boundaries))
    for error in filter(None, await asyncio.gather(*counting)):
        raise error
    return +counts
