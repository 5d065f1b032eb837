"""Listings between two deletion checks, beside sources whose updates cross the cursor."""

import asyncio
import collections

from tests.support.simulation.history import ViolationError
from topicring.curve.interval import KEY_SPACE_START

CHECK_TIMEOUT = 15.0
_SOURCE = "moving"


class ListingChecker:
    """Each publisher has one source, of which some version exists at all times."""

    def __init__(self, exchange, client):
        self.counters = exchange.counters
        self._client = client
        self._rng = exchange.scheduler.create_rng("listings")
        self._dimensions = exchange.manifest.dimensions
        self._keys = {}  # The newest acknowledged version, by publisher.
        # By publisher: the first tick of the last acknowledged deletion.
        self._deletion_ticks = collections.defaultdict(int)

    async def move_source(self, publisher, interval=None):
        """Register a new version, within `interval` if it is given. Then delete the old one."""
        client, old_key = self._client, self._keys.get(publisher)
        while True:
            vector = [self._rng.random() for _ in range(self._dimensions)]
            registration = client.create_registration(publisher, [vector], [_SOURCE])
            if interval is None or registration.writes[0].key in interval:
                break
        key = registration.writes[0].key
        if not await client.send_write(registration):
            await self._repeat_write(lambda: client.create_update(key))
        self._keys[publisher] = key
        if old_key is not None:
            tick = client.history.take_tick()
            scope = self._rng.choice((publisher, None))
            await self._repeat_write(lambda: client.create_deletion([old_key], scope))
            self._deletion_ticks[publisher] = tick

    async def check_deletions(self, since=None, node=None):
        """Return the result of the coordinator, or None after an error."""
        return await self._client.check_deletions(since, CHECK_TIMEOUT, node)

    async def check_listing(self, page_delay):
        """List everything once, and verify the result of the checks around it."""
        client, publishers = self._client, list(self._keys)
        if (first := await self.check_deletions()) is None:
            return
        start_tick, start, listed_publishers = client.history.take_tick(), KEY_SPACE_START, set()
        while start is not None:
            keys = []
            start = await client.list_page(start, 20, on_keys=keys.extend)
            listed_publishers.update(client.origins[key][0] for key in keys)
            await asyncio.sleep(self._rng.expovariate(1 / page_delay))
        deleters = [name for name in publishers if self._deletion_ticks[name] > start_tick]
        if (last := await self.check_deletions(first.positions)) is None:
            return
        self.counters["listings.hidden_sources"] += len(set(publishers) - listed_publishers)
        if last.publishers is None:
            self.counters["listings.unknown"] += 1
            return
        for name in publishers:
            is_proven = name not in last.publishers
            self.counters["listings.proven" if is_proven else "listings.unproven"] += 1
            if is_proven and name not in listed_publishers:
                raise ViolationError(f"a proven listing lacks the source of {name}")
            if is_proven and name in deleters:
                raise ViolationError(f"a deletion check omits {name}")

    async def _repeat_write(self, create_request):
        """Each attempt has a new id, because one from a faulty clock is refused for ever."""
        while not await self._client.send_write(create_request()):
            await asyncio.sleep(0.5)
