"""The gossip state that survives a restart: the ring id, contacts and shared sets."""

import logging
from collections.abc import Callable, Iterable

import msgspec
import xxhash

from topicring.model.errors import UnavailableError
from topicring.model.ring import PeerInfo, RingId
from topicring.protocol.gossip_messages import SharedItem
from topicring.runtime.tasks import Signal
from topicring.storage.disk import Disk
from topicring.storage.errors import DiskFailedError

logger = logging.getLogger(__name__)

# The suffix is the format version.
STATE_NAME = "gossip-v2"
_V1_STATE_NAME = "gossip-v1"
WRITE_RETRY_INTERVAL = 1.0

# Verifies and applies received items, and returns all items of the set. The result must not depend
# on the order of arrival, and may omit only items that are invalid or implied by another.
SetMerger = Callable[[list[bytes]], Iterable[bytes]]


class _SavedState(msgspec.Struct):
    ring_id: RingId | None
    contacts: list[PeerInfo]
    items: list[SharedItem] = []
    values: list[tuple[str, int, bytes]] = []  # Format 1: (set name, version, its only item).
    is_revoked: bool = False  # A revoked peer has no link on which it could receive the list.
    replaced_ring_ids: tuple[RingId, ...] = ()
    address: str = ""  # Of this peer, when it saved `contacts`.


class GossipStore:
    """A failed write is repeated: a peer that forgot a fence or a revocation would serve again."""

    def __init__(self, disk: Disk, address: str = "") -> None:
        self.ring_id: RingId | None = None
        self.contacts: list[PeerInfo] = []
        self.is_revoked = False
        self.replaced_ring_ids: tuple[RingId, ...] = ()
        self.set_hashes: dict[str, int] = {}
        self._disk = disk
        self._address = address
        self._sets: dict[str, list[bytes]] = {}  # Each is sorted.
        self._mergers: dict[str, SetMerger] = {}
        self._revision = 0
        self._written_revision = 0
        self._write_error: DiskFailedError | None = None
        self._changed = Signal()

    async def read_contacts_if_moved(self) -> list[PeerInfo]:
        """Return the saved contacts if they know this peer at another address. Loads nothing."""
        try:
            data = await self._disk.read_value(STATE_NAME)
            state = msgspec.msgpack.decode(data or b"", type=_SavedState)
        except (DiskFailedError, msgspec.DecodeError):  # `load_state` reports both.
            return []
        return [] if state.address in ("", self._address) else state.contacts

    async def load_state(self, replica_ring_id: RingId | None = None) -> None:
        """A peer without a replica forgets a replaced ring, as if its directory were empty.

        Only peers of another ring remember the replacement. So a replaced ring serves again once
        all its peers restart where no peer of the new ring is reachable.
        """
        states = []
        for name in (_V1_STATE_NAME, STATE_NAME):
            if data := await self._disk.read_value(name):
                try:
                    states.append(msgspec.msgpack.decode(data, type=_SavedState))
                except msgspec.DecodeError as error:
                    logger.warning("ignoring the stored value %s: %s", name, error)
        ring_ids = {ring_id for state in states for ring_id in state.replaced_ring_ids}
        ring_ids -= {replica_ring_id}
        for state in states:
            self.is_revoked |= state.is_revoked
            if state.ring_id not in ring_ids:
                self._restore_state(state)
        if replica_ring_id is not None or self.ring_id is not None:
            self.replaced_ring_ids = tuple(sorted(ring_ids))
        self._written_revision = self._revision

    async def save_changes(self) -> None:
        def is_dirty() -> bool:
            return self._written_revision < self._revision

        while True:
            if self._write_error:
                await self._changed.wait_for(is_dirty, WRITE_RETRY_INTERVAL)
            else:
                await self._changed.wait_until(is_dirty)
            revision, items = self._revision, self.get_differing_items({})
            state = _SavedState(
                self.ring_id,
                self.contacts,
                items,
                is_revoked=self.is_revoked,
                replaced_ring_ids=self.replaced_ring_ids,
                address=self._address,
            )
            try:
                await self._disk.write_value(STATE_NAME, msgspec.msgpack.encode(state))
                self._write_error = None
            except DiskFailedError as error:
                if self._write_error is None:
                    logger.warning("cannot write the value %s, retrying: %s", STATE_NAME, error)
                self._write_error = error
            self._written_revision = revision
            self._changed.notify()

    async def flush_state(self) -> None:
        """Return once the current state is on disk. Raises `UnavailableError`."""
        revision = self._mark_dirty()
        await self._changed.wait_until(lambda: self._written_revision >= revision)
        if self._write_error:
            raise UnavailableError(f"cannot write the value {STATE_NAME}: {self._write_error}")

    def set_contacts(self, ring_id: RingId, contacts: list[PeerInfo]) -> None:
        self.ring_id, self.contacts = ring_id, contacts
        self._mark_dirty()

    def set_replaced_ring_ids(self, ring_ids: tuple[RingId, ...]) -> None:
        self.replaced_ring_ids = ring_ids
        self._mark_dirty()

    def mark_revoked(self) -> None:
        self.is_revoked = True
        self._mark_dirty()

    def watch_set(self, name: str, merge: SetMerger) -> None:
        """Call it before `load_state`."""
        self._mergers[name] = merge

    def replace_set(self, name: str, values: Iterable[bytes]) -> list[SharedItem]:
        """Store verified `values` as the whole set, and return the new items."""
        previous, current = self._sets.get(name, []), sorted(set(values))
        if current == previous:
            return []
        self._sets[name] = current
        self.set_hashes[name] = xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(current))
        self._mark_dirty()
        return [SharedItem(name, value) for value in sorted(set(current).difference(previous))]

    def merge_items(self, items: list[SharedItem]) -> list[SharedItem]:
        """Pass the unknown `items` to their sets' mergers, and return the new items."""
        added = []
        for name, merge in self._mergers.items():  # A merger may depend on those watched earlier.
            values = {item.value for item in items if item.set_name == name}
            unknown = sorted(values.difference(self._sets.get(name, ())))
            if unknown:
                added += self.replace_set(name, merge(unknown))
        return added

    def get_differing_items(self, remote_hashes: dict[str, int]) -> list[SharedItem]:
        return [
            SharedItem(name, value)
            for name, values in self._sets.items()
            if remote_hashes.get(name) != self.set_hashes[name]
            for value in values
        ]

    def _restore_state(self, state: _SavedState) -> None:
        self.ring_id, self.contacts = state.ring_id, state.contacts
        items = state.items + [SharedItem(name, value) for name, _, value in state.values]
        self.merge_items(items)
        for name in dict.fromkeys(item.set_name for item in items):
            if name not in self._mergers:  # A later release may have added the set.
                self.replace_set(name, (item.value for item in items if item.set_name == name))

    def _mark_dirty(self) -> int:
        self._revision += 1
        self._changed.notify()
        return self._revision
