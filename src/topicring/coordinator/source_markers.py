"""Finds the rows of an overdue registration whose source a later request has deleted.

A deletion by source leaves no record under an id that it did not list, so it records a marker for
the source. A row whose marker cannot be read may be withdrawn, so it must not add a descriptor.
"""

import asyncio
import itertools
from collections import defaultdict

from topicring.coordinator.context import CoordinatorContext
from topicring.coordinator.leader_locator import LeaderLocator
from topicring.curve.interval import CURVE_BYTES
from topicring.model.batch import DescriptorBatch
from topicring.model.errors import TopicringError
from topicring.model.keys import split_keys
from topicring.model.request_id import get_issue_time_ms
from topicring.model.source_markers import (
    ALL_SOURCES,
    compute_marker_key,
    compute_marker_prefix,
    decode_origin,
)
from topicring.protocol.replica_messages import LIST_MARKERS, MarkerReply, MarkerRequest

# Of the registration's timeout. The rows that need no marker are still written afterwards.
MARKER_TIMEOUT_FRACTION = 0.5
MAX_ATTEMPT_TIMEOUT = 2.0


async def find_withdrawn_keys(
    context: CoordinatorContext, batch: DescriptorBatch, request_id: bytes, timeout: float
) -> tuple[set[bytes], set[bytes]]:
    """Return the keys whose source has a later marker, and those whose markers were not read."""
    deadline = context.runtime.get_time() + MARKER_TIMEOUT_FRACTION * timeout
    withdrawn_keys: set[bytes] = set()
    unchecked_keys: set[bytes] = set()

    async def check_publisher(publisher: str, marker_keys: dict[int, bytes]) -> None:
        purge_key = compute_marker_key(publisher, ALL_SOURCES)
        digests = (key[CURVE_BYTES:] for key in dict.fromkeys([purge_key, *marker_keys.values()]))
        request = MarkerRequest(
            compute_marker_prefix(publisher),
            b"".join(digests),
            get_issue_time_ms(request_id),
            MAX_ATTEMPT_TIMEOUT,
        )
        if (key_data := await _list_markers(context, request, deadline)) is None:
            unchecked_keys.update(map(batch.get_key, marker_keys))
        elif marked_keys := set(split_keys(key_data)):
            for index, key in marker_keys.items():
                if key in marked_keys or purge_key in marked_keys:
                    withdrawn_keys.add(batch.get_key(index))

    keys_by_publisher: defaultdict[str, dict[int, bytes]] = defaultdict(dict)
    for index, (start, stop) in enumerate(itertools.pairwise(batch.offsets.tolist())):
        publisher, source = decode_origin(batch.payloads[start:stop])
        keys_by_publisher[publisher][index] = compute_marker_key(publisher, source)
    await asyncio.gather(*itertools.starmap(check_publisher, keys_by_publisher.items()))
    return withdrawn_keys, unchecked_keys


async def _list_markers(
    context: CoordinatorContext, request: MarkerRequest, deadline: float
) -> bytes | None:
    """Return None if the range does not answer."""
    locator, backoff = LeaderLocator(context), 0.0
    while (timeout := min(deadline - context.runtime.get_time(), MAX_ATTEMPT_TIMEOUT)) > 0:
        route = context.range_map.find_route(request.interval.start)
        if route is None or locator.is_group_down(route.record):
            break
        if peer := locator.choose_peer(route.record):
            try:
                reply = await context.endpoint.call(peer, LIST_MARKERS, request, timeout)
            except TopicringError as error:
                locator.record_failure(peer, error)
            else:
                if isinstance(reply, MarkerReply):
                    return reply.keys
                context.gossip.merge_records(reply.records)
                locator.record_redirect(peer, reply.leader)
        if peer is None or not locator.is_last_attempt_unsent():
            backoff = context.compute_backoff(backoff)
            await asyncio.sleep(min(backoff, deadline - context.runtime.get_time()))
    return None
