"""Keeps the landmarks of every range, while this peer may predict radii."""

import asyncio
import contextlib

from topicring.coordinator.context import CoordinatorContext
from topicring.model.errors import TopicringError
from topicring.model.ring import RangeRecord
from topicring.replica.landmarks import CachedLandmarks
from topicring.replica.messages import GET_LANDMARKS

CHECK_INTERVAL = 5.0
MAX_FETCHES_PER_CHECK = 20
FETCH_TIMEOUT = 5.0


async def maintain_landmarks(context: CoordinatorContext, min_service_time: float) -> None:
    """Fetch ahead of the queries, so that the first ones of a burst are predicted too."""
    runtime = context.runtime
    while True:
        await asyncio.sleep(CHECK_INTERVAL * runtime.rng.uniform(0.5, 1.5))
        if not context.should_predict(min_service_time) or context.endpoint.overload.shed_level:
            continue
        records = {route.record.group_id: route.record for route in context.range_map.routes}
        context.landmarks = {key: each for key, each in context.landmarks.items() if key in records}
        outdated = [record for record in records.values() if _needs_fetch(context, record)]
        for record in runtime.rng.sample(outdated, min(len(outdated), MAX_FETCHES_PER_CHECK)):
            await _fetch_landmarks(context, record)


def _needs_fetch(context: CoordinatorContext, record: RangeRecord) -> bool:
    cached = context.landmarks.get(record.group_id)
    is_current = cached and cached.is_current(record, context.runtime.get_time())
    return not (is_current or record.load.handoff)


async def _fetch_landmarks(context: CoordinatorContext, record: RangeRecord) -> None:
    """A hint is worth no handshake and no retry before the next check."""
    endpoint, now = context.endpoint, context.runtime.get_time()
    peer = context.selector.choose_peer(record, (), now)
    if peer and endpoint.is_connected(peer) and context.selector.is_healthy(peer, now):
        with contextlib.suppress(TopicringError):
            reply = await endpoint.call(peer, GET_LANDMARKS, record.group_id, FETCH_TIMEOUT)
            context.landmarks[record.group_id] = CachedLandmarks(reply, now)
