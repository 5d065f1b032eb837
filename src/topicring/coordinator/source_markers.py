"""Finds the rows of an overdue registration whose source a later request has deleted.

A deletion by source leaves no record under an id that it did not list, so it records a marker for
the source. A marker that cannot be read counts as absent: otherwise one range's outage would stop
the retries of writes to all others.
"""

import asyncio
import itertools

from topicring.coordinator.context import CoordinatorContext
from topicring.coordinator.leader_locator import LeaderLocator
from topicring.curve.interval import CURVE_BYTES, KEY_BYTES
from topicring.model.batch import DescriptorBatch
from topicring.model.errors import TopicringError
from topicring.model.keys import split_keys
from topicring.model.request_id import get_issue_time_ms
from topicring.model.source_markers import compute_payload_marker_key
from topicring.model.versions import PROTOCOL_VERSION_5
from topicring.replica.messages import LIST_MARKERS, MarkerReply, MarkerRequest

# A request waits for its marker's range at most this long, and this fraction of its timeout.
MAX_MARKER_TIMEOUT = 2.0
MARKER_TIMEOUT_FRACTION = 0.25


def compute_marker_timeout(timeout: float) -> float:
    return min(MAX_MARKER_TIMEOUT, MARKER_TIMEOUT_FRACTION * timeout)


async def find_withdrawn_keys(
    context: CoordinatorContext, batch: DescriptorBatch, request_id: bytes, timeout: float
) -> set[bytes]:
    deadline = context.runtime.get_time() + compute_marker_timeout(timeout)
    spans = itertools.pairwise(batch.offsets.tolist())
    row_keys = [compute_payload_marker_key(batch.payloads[start:stop]) for start, stop in spans]
    digests: dict[bytes, list[bytes]] = {}
    for key in dict.fromkeys(row_keys):
        digests.setdefault(key[:CURVE_BYTES], []).append(key[CURVE_BYTES:])
    issue_time_ms = get_issue_time_ms(request_id)
    requests = (
        MarkerRequest(prefix, b"".join(digests[prefix]), issue_time_ms) for prefix in digests
    )
    replies = await asyncio.gather(*(_list_markers(context, each, deadline) for each in requests))
    marker_keys = set(split_keys(b"".join(replies)))
    return {batch.get_key(index) for index, key in enumerate(row_keys) if key in marker_keys}


async def _list_markers(
    context: CoordinatorContext, request: MarkerRequest, deadline: float
) -> bytes:
    locator, backoff = LeaderLocator(context), 0.0
    while (timeout := deadline - context.runtime.get_time()) > 0:
        route = context.range_map.find_route(request.prefix.ljust(KEY_BYTES, b"\0"))
        if route is None or locator.is_group_down(route.record):
            break
        if peer := locator.choose_peer(route.record):
            if peer.version < PROTOCOL_VERSION_5:
                break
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
    return b""
