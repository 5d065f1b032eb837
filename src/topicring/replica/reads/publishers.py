"""A replica's counts of descriptors by publisher."""

import asyncio
from collections import Counter

from topicring.curve.interval import Interval
from topicring.model.errors import UnavailableError
from topicring.replica.reads.freshness import LACKS_COPIES, may_change_count
from topicring.replica.replica import Replica
from topicring.runtime.environment import Runtime


class PublisherCounter:
    """Requests that wait together share one count of all publishers, which begins after each."""

    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self._lock = asyncio.Lock()
        self._interval: Interval | None = None
        self._counts: dict[str, int] = {}
        self._started_sequence = 0
        self._completed_sequence = 0  # That of `_counts`.

    async def count_rows(
        self, replica: Replica, interval: Interval, publisher: str | None
    ) -> dict[str, int]:
        stale_sequence = self._started_sequence
        async with self._lock:
            if (owned := replica.state.interval) is None or not owned.covers(interval):
                raise UnavailableError(f"the replica no longer holds {interval}")
            # The state may have changed since the caller's check of its freshness.
            machine = replica.machine
            if not machine.can_list_unacknowledged() or may_change_count(
                machine.list_unacknowledged(), publisher
            ):
                raise UnavailableError(LACKS_COPIES)
            if publisher is not None:
                return {publisher: (await self._count_publishers(replica, interval))[publisher]}
            if interval != self._interval or self._completed_sequence <= stale_sequence:
                self._started_sequence += 1
                counts = dict(await self._count_publishers(replica, interval))
                self._interval, self._counts = interval, counts
                self._completed_sequence = self._started_sequence
            return self._counts

    async def _count_publishers(self, replica: Replica, interval: Interval) -> Counter[str]:
        capture = replica.state.table.capture(interval)
        return await self._runtime.run_in_worker(capture.count_publishers)
