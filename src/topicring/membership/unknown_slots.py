"""The groups in which a peer may have had a vote before it lost its disk, without knowing it.

A group that is cut off cannot publish its new voters. So if a peer starts on an empty directory
meanwhile, no record that it can reach shows whether that group needs it. Such a peer may leave only
once every group has answered a probe. It collects the answers in the background, so that a range
that fails later does not block its `leave`.
"""

import asyncio
import contextlib
import random

import msgspec

from topicring.gossip.range_map import RangeMap
from topicring.health.liveness import probe_members
from topicring.model.ring import GroupId, PeerInfo, RangeRecord
from topicring.runtime.tasks import run_concurrently
from topicring.storage.disk import Disk
from topicring.storage.errors import DiskFailedError
from topicring.transport.endpoint import Endpoint

_VALUE_NAME = "unknown-slots-v1"  # The suffix is the format version.
_DECODER = msgspec.msgpack.Decoder(set[GroupId])
MAX_CONCURRENT_PROBES = 4  # Of `leave`. Each may need a handshake.
BACKGROUND_PROBE_INTERVAL = 10.0


class UnknownSlots:
    def __init__(self, disk: Disk, range_map: RangeMap, endpoint: Endpoint) -> None:
        self._disk = disk
        self._range_map = range_map
        self._endpoint = endpoint
        self.is_directory_new = False  # It has never had a replica.
        self._is_loaded = False
        # The groups that have answered or listed this peer. None once all have.
        self._confirmed_ids: set[GroupId] | None = set()
        self._stored_value = b""  # Empty or absent once all groups are confirmed.

    @property
    def is_confirmed(self) -> bool:
        return self._confirmed_ids is None

    async def record_membership(self) -> None:
        """Call before storing what makes a restart take the directory for a used one."""
        if self.is_directory_new:
            await self._store_confirmations()
            self.is_directory_new, self._is_loaded = False, True

    async def probe_in_background(self, rng: random.Random) -> None:
        if not self._is_loaded:  # After a restart, the map and the links come first.
            await asyncio.sleep(BACKGROUND_PROBE_INTERVAL)
        while True:
            with contextlib.suppress(DiskFailedError):  # The next pass tries again.
                await self._load_confirmations()
                await self._probe_linked_groups(rng)
                if self._encode_confirmations() != self._stored_value:
                    await self._store_confirmations()
                if not self._stored_value:
                    return
            await asyncio.sleep(BACKGROUND_PROBE_INTERVAL)

    async def _probe_linked_groups(self, rng: random.Random) -> None:
        """Add only one unlinked group: more handshakes cause elections when many peers join."""
        records = self._list_unconfirmed_records()
        unlinked = [record for record in records if not self._list_linked_peers(record)]
        linked = filter(self._list_linked_peers, records)
        for record in [*linked, *rng.sample(unlinked, min(1, len(unlinked)))]:
            await self._probe_group(record)
        self._finish_if_complete()

    async def find_leave_obstacle(self) -> str | None:
        """Probe the unconfirmed groups, and describe one that may need this peer's vote."""
        failed_ids: list[GroupId] = []

        async def probe_until_failure(record: RangeRecord) -> None:
            if not failed_ids and not await self._probe_group(record):
                failed_ids.append(record.group_id)

        await self._load_confirmations()
        records = self._list_unconfirmed_records()
        await run_concurrently(probe_until_failure, records, MAX_CONCURRENT_PROBES)
        self._finish_if_complete()
        if self.is_confirmed:
            return None
        group = f"group {failed_ids[0]:x}" if failed_ids else "the group of some range"
        return (
            f"{group} has had no reachable leader since this peer started on an empty directory, "
            "and may need its vote. Leave once that range is available. If the peer never had "
            "other data, stop it"
        )

    def _list_unconfirmed_records(self) -> list[RangeRecord]:
        if (confirmed_ids := self._confirmed_ids) is None:
            return []
        records = self._range_map.get_records()
        for record in records:
            if any(member.peer.name == self._endpoint.local.name for member in record.members):
                confirmed_ids.add(record.group_id)  # `leave` waits for this slot's removal.
        return [record for record in records if record.group_id not in confirmed_ids]

    def _list_linked_peers(self, record: RangeRecord) -> list[PeerInfo]:
        return [
            member.peer for member in record.members if self._endpoint.is_connected(member.peer)
        ]

    async def _probe_group(self, record: RangeRecord) -> bool:
        voters = [member.peer for member in record.members if member.is_voter]
        for peers in ([*self._list_linked_peers(record), *voters][:1], voters):
            if await probe_members(self._endpoint, peers, record.group_id):
                if self._confirmed_ids is not None:
                    self._confirmed_ids.add(record.group_id)
                return True
        return False

    def _finish_if_complete(self) -> None:
        """A group has two records while the new owner of some of its keys is unknown."""
        group_ids = [record.group_id for record in self._range_map.get_records()]
        are_owners_known = self._range_map.is_complete and len(group_ids) == len(set(group_ids))
        if are_owners_known and not self._list_unconfirmed_records():
            self._confirmed_ids = None

    async def _load_confirmations(self) -> None:
        if self._is_loaded or self.is_directory_new:
            return
        value = await self._disk.read_value(_VALUE_NAME) or b""
        if not self._is_loaded:  # Otherwise a concurrent call has been faster.
            self._is_loaded, self._stored_value = True, value
            self._confirmed_ids = _DECODER.decode(value) if value else None

    def _encode_confirmations(self) -> bytes:
        group_ids = self._confirmed_ids
        return b"" if group_ids is None else msgspec.msgpack.encode(sorted(group_ids))

    async def _store_confirmations(self) -> None:
        value = self._encode_confirmations()
        await self._disk.write_value(_VALUE_NAME, value)
        self._stored_value = value
