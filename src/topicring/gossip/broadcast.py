"""The batching of announcements."""

import asyncio
from collections.abc import Callable

from topicring.model.ring import GroupId, PeerInfo, RangeRecord
from topicring.protocol.gossip_messages import (
    ANNOUNCE,
    Announcement,
    RosterEntry,
    SharedItem,
    encode_update,
)
from topicring.runtime.tasks import Signal
from topicring.transport.endpoint import Endpoint


class Outbox:
    """Announces changes to a set of peers: at once if idle, then once every `interval` seconds.

    It holds one entry for each group, shared item and peer, so its size is bounded.
    """

    def __init__(
        self,
        endpoint: Endpoint,
        get_recipients: Callable[[], list[PeerInfo]],
        interval: float,
        *,
        is_urgent: bool,
    ) -> None:
        self._endpoint = endpoint
        self._get_recipients = get_recipients
        self._interval = interval
        self._is_urgent = is_urgent
        self._records: dict[GroupId, tuple[RangeRecord, RangeRecord | None]] = {}
        self._items: dict[SharedItem, None] = {}
        self._roster_entries: dict[str, RosterEntry] = {}
        self._changed = Signal()

    def add_record(self, record: RangeRecord, base: RangeRecord | None) -> None:
        """Queue `record` as a delta against `base`, or against the base of a queued record."""
        if queued := self._records.get(record.group_id):
            base = queued[1]
        self._records[record.group_id] = (record, base)
        self._changed.notify()

    def add_items(self, items: list[SharedItem]) -> None:
        self._items.update(dict.fromkeys(items))
        self._changed.notify()

    def add_roster_entries(self, entries: list[RosterEntry]) -> None:
        self._roster_entries.update((entry.peer.name, entry) for entry in entries)
        self._changed.notify()

    async def send_batches(self) -> None:
        while True:
            await self._changed.wait_until(self._has_changes)
            entries = tuple(self._roster_entries.values())
            updates = [encode_update(record, base) for record, base in self._records.values()]
            announcement = Announcement(
                updates, list(self._items), self._is_urgent, self._endpoint.local, entries
            )
            self._records.clear()
            self._items.clear()
            self._roster_entries.clear()
            for peer in self._get_recipients():
                self._endpoint.send(peer, ANNOUNCE, announcement)
            await asyncio.sleep(self._interval)

    def _has_changes(self) -> bool:
        return bool(self._records or self._items or self._roster_entries)
