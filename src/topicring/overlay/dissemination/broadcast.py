"""Which changes are announced at once, and the batching of announcements."""

import asyncio
import math
from collections.abc import Callable

from topicring.model.ring import GroupId, PeerInfo, RangeRecord
from topicring.overlay.dissemination.messages import (
    ANNOUNCE,
    Announcement,
    SharedValue,
    encode_update,
)
from topicring.runtime.tasks import Signal
from topicring.transport.endpoint import Endpoint

COUNT_TOLERANCE = 0.03
COUNT_NOISE = 32
RATE_TOLERANCE = 0.15
RATE_NOISE_DEVIATIONS = 3


def is_significant_change(old: RangeRecord | None, new: RangeRecord) -> bool:
    """Return whether routing or balancing could act differently on `new` than on `old`."""
    if old is None or old.version[:3] != new.version[:3] or old.leader_id != new.leader_id:
        return True
    before, after = old.load, new.load
    count_threshold = max(COUNT_NOISE, COUNT_TOLERANCE * before.descriptor_count)
    return (
        before.handoff != after.handoff
        or before.unreachable_ids != after.unreachable_ids
        or before.lagging_ids != after.lagging_ids
        or before.leaderless_groups != after.leaderless_groups
        or abs(after.descriptor_count - before.descriptor_count) > count_threshold
        or _is_significant_rate_change(before.query_rate, after.query_rate)
        or _is_significant_rate_change(before.write_rate, after.write_rate)
    )


def _is_significant_rate_change(old: float, new: float) -> bool:
    # The difference of two 2-second samples of a Poisson rate has a deviation of sqrt(rate).
    rate = max(old, new, 1.0)
    return abs(new - old) > RATE_TOLERANCE * rate + RATE_NOISE_DEVIATIONS * math.sqrt(rate)


class Outbox:
    """Announces changes to a set of peers: at once if idle, then once every `interval` seconds.

    It holds one entry for each group and value name, so its size is bounded.
    """

    def __init__(
        self, endpoint: Endpoint, get_recipients: Callable[[], list[PeerInfo]], interval: float
    ) -> None:
        self._endpoint = endpoint
        self._get_recipients = get_recipients
        self._interval = interval
        self._records: dict[GroupId, tuple[RangeRecord, RangeRecord | None]] = {}
        self._values: dict[str, SharedValue] = {}
        self._changed = Signal()

    def add_record(self, record: RangeRecord, base: RangeRecord | None) -> None:
        """Queue `record` as a delta against `base`, or against the base of a queued record."""
        if queued := self._records.get(record.group_id):
            base = queued[1]
        self._records[record.group_id] = (record, base)
        self._changed.notify()

    def add_value(self, value: SharedValue) -> None:
        self._values[value.name] = value
        self._changed.notify()

    async def send_batches(self) -> None:
        while True:
            await self._changed.wait_until(lambda: self._records or self._values)
            updates = [encode_update(record, base) for record, base in self._records.values()]
            announcement = Announcement(updates, list(self._values.values()), is_urgent=True)
            self._records.clear()
            self._values.clear()
            for peer in self._get_recipients():
                self._endpoint.send(peer, ANNOUNCE, announcement)
            await asyncio.sleep(self._interval)
