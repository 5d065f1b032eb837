"""The gossip state that survives a restart: the ring id, contacts and shared values."""

import logging
from collections.abc import Callable

import msgspec

from topicring.gossip.messages import SharedValue
from topicring.model.ring import PeerInfo, RingId
from topicring.raft.storage.disk import Disk, DiskFailedError
from topicring.runtime.tasks import Signal

logger = logging.getLogger(__name__)

STATE_NAME = "gossip-v1"  # The suffix is the format version.

# Given a version and a value, verifies and applies them. Returns whether they are valid.
ValueWatcher = Callable[[int, bytes], bool]


class _SavedState(msgspec.Struct):
    ring_id: RingId | None
    contacts: list[PeerInfo]
    values: list[SharedValue]


class GossipStore:
    """All of it can be learned again, so a disk error is logged and otherwise ignored."""

    def __init__(self, disk: Disk) -> None:
        self.ring_id: RingId | None = None
        self.contacts: list[PeerInfo] = []
        self._disk = disk
        self._values: dict[str, SharedValue] = {}
        self._watchers: dict[str, ValueWatcher] = {}
        self._is_dirty = False
        self._changed = Signal()

    async def load_state(self) -> None:
        data = await self._disk.read_value(STATE_NAME)
        if data is None:
            return
        try:
            state = msgspec.msgpack.decode(data, type=_SavedState)
        except msgspec.DecodeError as error:
            logger.warning("ignoring the stored value %s: %s", STATE_NAME, error)
            return
        self.ring_id, self.contacts = state.ring_id, state.contacts
        for value in filter(self._is_newer, state.values):
            accept = self._watchers.get(value.name)
            if accept is None or accept(value.version, value.value):
                self._values[value.name] = value

    async def save_changes(self) -> None:
        while True:
            await self._changed.wait_until(lambda: self._is_dirty)
            self._is_dirty = False
            state = _SavedState(self.ring_id, self.contacts, list(self._values.values()))
            try:
                await self._disk.write_value(STATE_NAME, msgspec.msgpack.encode(state))
            except DiskFailedError as error:
                logger.warning("cannot write the value %s: %s", STATE_NAME, error)

    def set_contacts(self, ring_id: RingId, contacts: list[PeerInfo]) -> None:
        self.ring_id, self.contacts = ring_id, contacts
        self._mark_dirty()

    def watch_value(self, name: str, accept: ValueWatcher) -> None:
        self._watchers[name] = accept
        if (stored := self._values.get(name)) and not accept(stored.version, stored.value):
            del self._values[name]

    def set_value(self, value: SharedValue) -> bool:
        """Store a trusted `value` if its version is higher. Return whether it was stored."""
        if not self._is_newer(value):
            return False
        self._values[value.name] = value
        self._mark_dirty()
        return True

    def offer_value(self, value: SharedValue) -> bool:
        """Store a received `value` if its version is higher and its watcher accepts it."""
        accept = self._watchers.get(value.name)
        if accept is None or not self._is_newer(value):
            return False
        return accept(value.version, value.value) and self.set_value(value)

    def get_versions(self) -> dict[str, int]:
        return {name: value.version for name, value in self._values.items()}

    def get_newer_values(self, versions: dict[str, int]) -> list[SharedValue]:
        values = self._values.values()
        return [value for value in values if value.version > versions.get(value.name, -1)]

    def _is_newer(self, value: SharedValue) -> bool:
        stored = self._values.get(value.name)
        return stored is None or value.version > stored.version

    def _mark_dirty(self) -> None:
        self._is_dirty = True
        self._changed.notify()
