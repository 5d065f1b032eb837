"""The two ways in which records and shared sets travel between peers.

Announcements are fast and unreliable: leaders flood them among themselves, and each passes them to
its members. A comparison of digests (anti-entropy) repairs whatever they missed.
"""

import contextlib
from collections.abc import Iterable

from topicring.gossip.broadcast import Outbox
from topicring.gossip.changes import is_significant_change, is_structural_change
from topicring.gossip.partners import Partners
from topicring.gossip.range_map import RangeMap
from topicring.gossip.roster import Roster
from topicring.gossip.store import GossipStore
from topicring.model.errors import TopicringError
from topicring.model.ring import GroupId, PeerInfo, RangeRecord
from topicring.protocol.gossip_messages import (
    ANNOUNCE,
    COMPARE,
    FETCH,
    Announcement,
    Difference,
    Digest,
    FetchRequest,
    RosterEntry,
    SharedItem,
    compute_fingerprint,
    decode_update,
    encode_update,
    split_fingerprints,
)
from topicring.protocol.method import Sender
from topicring.runtime.tasks import TaskSet
from topicring.transport.endpoint import Endpoint

LEADER_BATCH_INTERVAL = 0.25
MEMBER_BATCH_INTERVAL = 1.0
# When traffic rises or falls, the rates of all ranges change for half a minute. Only leaders act on
# rates, and only after seconds, so members learn them from digests.
RATE_BATCH_INTERVAL = 1.5
CALL_TIMEOUT = 3.0
MAX_CONCURRENT_FETCHES = 8


class GossipProtocol:
    def __init__(
        self,
        endpoint: Endpoint,
        range_map: RangeMap,
        store: GossipStore,
        partners: Partners,
        roster: Roster,
    ) -> None:
        # The last peer of a ring that addressed this one while it had no ring id.
        self.last_announcer: PeerInfo | None = None
        self.has_shared_sets = False  # Since this process started, a voter has sent its sets.
        self._endpoint = endpoint
        self._range_map = range_map
        self._store = store
        self._partners = partners
        self._roster = roster
        roster.announce_entries = self._announce_roster_entries
        self._tasks = TaskSet()
        self._urgent_outboxes = (
            Outbox(endpoint, partners.get_leader_peers, LEADER_BATCH_INTERVAL, is_urgent=True),
            Outbox(endpoint, partners.get_group_peers, MEMBER_BATCH_INTERVAL, is_urgent=True),
        )
        self._rate_outbox = Outbox(
            endpoint, partners.get_leader_peers, RATE_BATCH_INTERVAL, is_urgent=False
        )
        self._broadcast_outbox = Outbox(
            endpoint, endpoint.get_connected_peers, LEADER_BATCH_INTERVAL, is_urgent=True
        )
        self._fetch_count = 0
        self._fingerprints: dict[bytes, RangeRecord] = {}
        self._fingerprints_revision = 0
        endpoint.register(ANNOUNCE, self._handle_announce)
        endpoint.register(COMPARE, self._handle_compare)
        endpoint.register(FETCH, self._handle_fetch)

    def start(self) -> None:
        for outbox in (*self._urgent_outboxes, self._rate_outbox, self._broadcast_outbox):
            self._tasks.spawn(outbox.send_batches())

    async def close(self) -> None:
        await self._tasks.close()

    def merge_record(self, record: RangeRecord, *, is_urgent: bool) -> bool:
        """Merge `record` into the map. If it is new, a leader forwards it unless it can wait."""
        known = self._range_map.get_record(record.group_id)
        if not self._range_map.merge_record(record):
            return False
        is_newest = known is None or known.version < record.version
        if is_newest and self._partners.is_leader:
            if is_urgent or is_structural_change(known, record):
                for outbox in self._urgent_outboxes:
                    outbox.add_record(record, known)
            elif is_significant_change(known, record):
                self._rate_outbox.add_record(record, known)
        return True

    def announce_items(self, items: list[SharedItem]) -> None:
        for outbox in self._urgent_outboxes:
            outbox.add_items(items)

    def broadcast_items(self, items: list[SharedItem]) -> None:
        self._broadcast_outbox.add_items(items)

    async def reconcile_with(self, peer: PeerInfo, timeout: float = CALL_TIMEOUT) -> bool:
        """Exchange with `peer` what either side lacks. Return whether it answered."""
        digest = Digest(b"".join(self._get_fingerprints()), self._store.set_hashes)
        try:
            difference = await self._endpoint.call(peer, COMPARE, digest, timeout)
            group_ids = self._apply_announcement(difference.announcement)
            gaps = list(self._range_map.gaps) if difference.announcement.updates else []
            if group_ids or gaps:
                await self._fetch_records(peer, FetchRequest(group_ids, gaps), timeout)
        except TopicringError:
            return False
        if not self.has_shared_sets:
            self.has_shared_sets = any(
                voter.name == peer.name for voter in self.list_other_voters()
            )
        # Of the records that `peer` does not have, those that are still in the map are newer.
        records = map(self._get_fingerprints().get, split_fingerprints(difference.unknown))
        announcement = self._build_announcement(filter(None, records), difference.unknown)
        if announcement.updates or announcement.items:
            self._endpoint.send(peer, ANNOUNCE, announcement)
        return True

    def list_other_voters(self) -> list[PeerInfo]:
        members = [member for record in self._range_map.get_records() for member in record.members]
        own_name = self._endpoint.local.name
        return [
            member.peer for member in members if member.is_voter and member.peer.name != own_name
        ]

    def _announce_roster_entries(self, entries: list[RosterEntry]) -> None:
        for outbox in self._urgent_outboxes:
            outbox.add_roster_entries(entries)

    def _get_fingerprints(self) -> dict[bytes, RangeRecord]:
        if self._fingerprints_revision != self._range_map.revision:
            self._fingerprints_revision = self._range_map.revision
            records = self._range_map.get_records()
            self._fingerprints = {compute_fingerprint(record): record for record in records}
        return self._fingerprints

    def _build_announcement(self, records: Iterable[RangeRecord], remote: Digest) -> Announcement:
        """Leave out intervals and members: most differences are in the load alone."""
        updates = [encode_update(record, base=record) for record in records]
        items = self._store.get_differing_items(remote.set_hashes)
        return Announcement(updates, items, is_urgent=False, origin=self._endpoint.local)

    def _apply_announcement(self, announcement: Announcement) -> list[GroupId]:
        """Return the groups whose update is new but cannot be decoded from the local record."""
        if (added := self._store.merge_items(announcement.items)) and self._partners.is_leader:
            self.announce_items(added)
        if announcement.roster_entries:
            entries = self._roster.merge_entries(announcement.roster_entries)
            if self._partners.is_leader:
                self._announce_roster_entries(entries)
        missing_ids = []
        for update in announcement.updates:
            known = self._range_map.get_record(update.group_id)
            if known is not None and known.version >= update.version:
                continue
            if record := decode_update(update, known):
                self.merge_record(record, is_urgent=announcement.is_urgent)
            else:
                missing_ids.append(update.group_id)
        return missing_ids

    async def _fetch_records(self, peer: PeerInfo, request: FetchRequest, timeout: float) -> None:
        for record in await self._endpoint.call(peer, FETCH, request, timeout):
            self.merge_record(record, is_urgent=False)

    async def _fetch_announced_records(self, peer: PeerInfo, group_ids: list[GroupId]) -> None:
        with contextlib.suppress(TopicringError):  # A later comparison repairs the loss.
            await self._fetch_records(peer, FetchRequest(group_ids, []), CALL_TIMEOUT)
        self._fetch_count -= 1

    def _handle_announce(self, announcement: Announcement, sender: Sender) -> None:
        if self._endpoint.ring_id is None:
            # Links are not yet restricted to one ring, and the map must never mix two rings.
            self.last_announcer = sender.peer
            return
        group_ids = self._apply_announcement(announcement)
        if group_ids and self._fetch_count < MAX_CONCURRENT_FETCHES:
            self._fetch_count += 1
            self._tasks.spawn(self._fetch_announced_records(announcement.origin, group_ids))

    def _handle_compare(self, digest: Digest, sender: Sender) -> Difference:
        local = self._get_fingerprints()
        records, unknown = [], b""
        if digest.fingerprints != b"".join(local):
            remote = dict.fromkeys(split_fingerprints(digest))
            records = [record for fingerprint, record in local.items() if fingerprint not in remote]
            unknown = b"".join(fingerprint for fingerprint in remote if fingerprint not in local)
        announcement = self._build_announcement(records, digest)
        return Difference(announcement, Digest(unknown, self._store.set_hashes))

    def _handle_fetch(self, request: FetchRequest, sender: Sender) -> list[RangeRecord]:
        records = list(filter(None, map(self._range_map.get_record, request.group_ids)))
        for interval in request.intervals:
            records += self._range_map.get_records(interval)
        return list({(record.group_id, record.generation): record for record in records}.values())
