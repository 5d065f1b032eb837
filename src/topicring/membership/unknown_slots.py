"""The groups in which a peer may have had a vote before it lost its disk, without knowing it.

A group that is cut off cannot publish its new voters. So if a peer starts on an empty directory
meanwhile, no record that it can reach shows whether that group needs it. Other leaders report such
a group only after about 20 s, so the peer also probes the groups of a small ring itself.
"""

import contextlib
from collections.abc import Sequence

import msgspec

from topicring.gossip.range_map import RangeMap
from topicring.membership.liveness import find_leaderless_ids, probe_members
from topicring.model.errors import UnavailableError
from topicring.model.ring import GroupTerm, RangeRecord
from topicring.raft.storage.disk import Disk, DiskFailedError
from topicring.runtime.tasks import TaskSet, run_concurrently
from topicring.transport.endpoint import Endpoint

_VALUE_NAME = "unknown-slots-v1"  # The suffix is the format version.
MAX_CONCURRENT_PROBES = 4  # Each may need a handshake, while the peer copies its range.
# More handshakes for each new peer would delay admissions and cause elections when many join.
MAX_PROBED_GROUPS = 8


class UnknownSlots:
    def __init__(self, disk: Disk, range_map: RangeMap, endpoint: Endpoint) -> None:
        self._disk = disk
        self._range_map = range_map
        self._endpoint = endpoint
        self._group_terms: set[GroupTerm] = set()  # Unreachable when the directory was new.
        self._is_probing = False
        self.is_directory_new = False  # It has never had a replica.

    async def record_membership(self, tasks: TaskSet) -> None:
        if self.is_directory_new:
            records = self._list_unconfirmed_records()
            await self._store_group_terms(self._find_reported_terms(records))
            self.is_directory_new, self._is_probing = False, True
            tasks.spawn(self._store_unreachable_terms(records))

    def check_reports(self) -> None:
        """Raise if a reported group may need this peer's vote. Call `check_reachability` first."""
        _refuse_leave(self._find_reported_terms(self._list_unconfirmed_records()))

    async def check_reachability(self) -> None:
        """Raise if a group that answers no probe may need this peer's vote."""
        if not self.is_directory_new and (value := await self._disk.read_value(_VALUE_NAME)):
            self._group_terms |= msgspec.msgpack.decode(value, type=set[GroupTerm])
        self.check_reports()
        _refuse_leave(await self._find_unreachable_terms(self._list_unconfirmed_records()))

    def _list_unconfirmed_records(self) -> list[RangeRecord]:
        """A slot that a record lists is known, and `leave` waits for its removal."""
        is_any_unconfirmed = self.is_directory_new or self._is_probing
        return [
            record
            for record in self._range_map.get_records()
            if (is_any_unconfirmed or (record.group_id, record.term) in self._group_terms)
            and all(member.peer.name != self._endpoint.local.name for member in record.members)
        ]

    def _find_reported_terms(self, records: Sequence[RangeRecord]) -> set[GroupTerm]:
        group_ids = find_leaderless_ids(self._range_map, ())
        return {(each.group_id, each.term) for each in records if each.group_id in group_ids}

    async def _find_unreachable_terms(self, records: Sequence[RangeRecord]) -> set[GroupTerm]:
        """An empty ring is not probed: all its peers may be joining at once."""
        endpoint, group_terms = self._endpoint, set[GroupTerm]()

        async def probe_group(record: RangeRecord) -> None:
            voters = [member.peer for member in record.members if member.is_voter]
            for peers in (voters[:1], voters[1:]):
                if await probe_members(endpoint, peers, record.group_id):
                    return
            group_terms.add((record.group_id, record.term))

        has_data = any(each.load.descriptor_count for each in self._range_map.get_records())
        if has_data and 0 < len(records) <= MAX_PROBED_GROUPS:
            await run_concurrently(probe_group, records, MAX_CONCURRENT_PROBES)
        return group_terms

    async def _store_unreachable_terms(self, records: Sequence[RangeRecord]) -> None:
        with contextlib.suppress(DiskFailedError):  # The replica's next write reports it.
            await self._store_group_terms(await self._find_unreachable_terms(records))
        self._is_probing = False

    async def _store_group_terms(self, group_terms: set[GroupTerm]) -> None:
        if group_terms:
            self._group_terms |= group_terms
            value = msgspec.msgpack.encode(sorted(self._group_terms))
            await self._disk.write_value(_VALUE_NAME, value)


def _refuse_leave(group_terms: set[GroupTerm]) -> None:
    if group_terms:
        raise UnavailableError(
            f"group {min(group_terms)[0]:x} has had no reachable leader since this peer "
            "started on an empty directory, and may need its vote. Leave once that range is "
            "available. If the peer never had other data, stop it"
        )
