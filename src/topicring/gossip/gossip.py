"""Keeps this peer's range map current: finds the ring, and decides when to gossip."""

import asyncio
import logging
import math
from collections.abc import Callable, Iterable, Sequence

from topicring.curve.interval import Interval
from topicring.gossip.changes import is_significant_change
from topicring.gossip.pacing import SMALL_RING_RANGE_COUNT, PublicationPacer
from topicring.gossip.partners import Partners
from topicring.gossip.protocol import CALL_TIMEOUT, GossipProtocol
from topicring.gossip.range_map import RangeMap
from topicring.gossip.roster import Roster
from topicring.gossip.store import GossipStore, SetMerger
from topicring.model.errors import TopicringError
from topicring.model.ring import GroupId, Member, PeerInfo, RangeRecord
from topicring.runtime.environment import Runtime
from topicring.runtime.tasks import Signal, TaskSet
from topicring.storage.disk import Disk
from topicring.transport.endpoint import Endpoint
from topicring.transport.link import Link

logger = logging.getLogger(__name__)

# Seconds between comparisons of digests. The interval doubles from the minimum up to its limit.
MIN_ROUND_INTERVAL = 0.25
JOINING_ROUND_INTERVAL = 2.0
LEADER_ROUND_INTERVAL = 3.0
MEMBER_ROUND_INTERVAL = 12.0
# A seed may have the handshakes of 1,000 joining peers queued.
SEED_TIMEOUT = 15.0
# A further seed is dialed only after this long: the seeds may be slow because all peers dial them.
SEED_DIAL_INTERVAL = 5.0
# A leader's rounds that go to a seed or contact. They reunite maps that list no common live peer.
SEED_PROBABILITY = 0.01
REFRESH_INTERVAL = 0.25
REFRESH_ROUND_TIMEOUT = 1.0
MAX_REFRESH_INTERVALS = 4
CONTACT_COUNT = 16
CONTACT_CHECK_INTERVAL = 60.0


class Gossip:
    def __init__(
        self, runtime: Runtime, endpoint: Endpoint, disk: Disk, seeds: Sequence[str]
    ) -> None:
        self.range_map = RangeMap()
        self.is_gateway = False  # The peer serves clients without a group, and so has no partners.
        self.seed_failure = ""  # Why the last failed dial of a `--join` address failed.
        self.on_own_replacement: Callable[[], None] = lambda: None  # Of this peer's ring.
        self._runtime = runtime
        self._endpoint = endpoint
        local = endpoint.local  # Its address leads to the first worker of its credential.
        self._seeds = [
            s for s in seeds if s != local.address or local.name != local.credential_name
        ]
        self._store = GossipStore(disk, local.address)
        endpoint.on_revocation = self._store.mark_revoked
        self._partners = Partners(runtime, endpoint, self.range_map)
        self.roster = Roster(runtime, endpoint, disk, self.range_map)
        self._protocol = GossipProtocol(
            endpoint, self.range_map, self._store, self._partners, self.roster
        )
        self._tasks = TaskSet()
        self._changed = Signal()
        self._round_interval = MIN_ROUND_INTERVAL
        self._dial_times: dict[str, float] = {}  # By address, of the dials in progress.
        self._seed_names: dict[str, str] = {}  # By address.
        self._seed_errors: dict[str, str] = {}
        self._next_contact_check = self._next_set_request = -math.inf
        self._refresh_intervals: dict[Interval, None] = {}
        self._started_refresh_count = 0
        self._finished_refresh_count = 0
        self._pacer = PublicationPacer(self.range_map)

    @property
    def contacts(self) -> Sequence[PeerInfo]:
        """A sample of the ring's peers that survives a restart."""
        return self._store.contacts

    @property
    def local_group_id(self) -> GroupId | None:
        return self._partners.group_id

    @property
    def local_members(self) -> Sequence[Member]:
        """The local group's configuration, which its record follows with a delay."""
        return self._partners.members

    async def announce_new_address(self) -> None:
        """Call as the peer starts to load its replica, so that a recovery can find it meanwhile."""
        for contact in await self._store.read_contacts_if_moved():
            self._tasks.spawn(self._endpoint.is_starting(contact, CALL_TIMEOUT))

    async def start(self) -> None:
        await self._store.load_state(self._endpoint.ring_id)
        await self.roster.load_state()
        self._endpoint.add_replaced_ring_ids(self._store.replaced_ring_ids)
        self._endpoint.on_replacement = self._handle_replacement
        if self._store.is_revoked:
            self._endpoint.mark_revoked()
        if self._endpoint.ring_id is None and self._store.ring_id is not None:
            self._endpoint.set_ring_id(self._store.ring_id)
        self._protocol.start()
        self._tasks.spawn(self._store.save_changes())
        self._tasks.spawn(self._run_rounds())
        self._tasks.spawn(self._run_refreshes())

    async def close(self) -> None:
        await self._tasks.close()
        await self._protocol.close()
        await self.roster.close()

    def set_local_group(self, group_id: GroupId | None, members: Sequence[Member]) -> None:
        if group_id != self._partners.group_id:
            # No leader announced to this peer while it was between groups.
            self._restart_rounds()
        if (group_id, members) != (self._partners.group_id, self._partners.members):
            self.range_map.mark_member_change()  # The local group's record may follow later.
        self._partners.group_id, self._partners.members = group_id, members

    def set_gateway(self, is_gateway: bool) -> None:
        if is_gateway != self.is_gateway:
            self.is_gateway = is_gateway
            self.range_map.mark_member_change()

    def get_seed_links(self) -> dict[str, Link | None]:
        """Return the open link to each `--join` address."""
        get_link, names = self._endpoint.get_link, self._seed_names
        return {address: get_link(names.get(address, "")) for address in self._seeds}

    def publish_record(self, record: RangeRecord) -> None:
        """Offer the local group's newest `record`. A minor change of load may be left out."""
        if priority := self._pacer.admit_record(record, self._runtime.get_time()):
            self._protocol.merge_record(record, is_urgent=priority == "urgent")

    def merge_records(self, records: Iterable[RangeRecord]) -> bool:
        """Merge records that a reply carried. Return whether any changed the map."""
        revision = self.range_map.revision
        for record in records:
            # A minor version that its leader left out would make every digest differ.
            if is_significant_change(self.range_map.get_record(record.group_id), record):
                self._protocol.merge_record(record, is_urgent=False)
        return self.range_map.revision != revision

    async def refresh_routes(self, interval: Interval, timeout: float) -> None:
        """Ask the ring neighbours of `interval`, and others, who holds it. Never raises."""
        if len(self._refresh_intervals) < MAX_REFRESH_INTERVALS:
            self._refresh_intervals[interval] = None
        if len(self._refresh_intervals) == 1:
            self._changed.notify()
        started_count = self._started_refresh_count
        await self._changed.wait_for(lambda: self._finished_refresh_count > started_count, timeout)

    def share_set(self, name: str, values: Iterable[bytes], is_broadcast: bool = False) -> None:
        """Save verified `values` as the whole set `name`, and spread the new ones.

        With `is_broadcast`, they also go to every peer that has an open link.
        """
        if added := self._store.replace_set(name, values):
            self._protocol.announce_items(added)
            if is_broadcast:
                self._protocol.broadcast_items(added)

    async def reconcile_with(self, peer: PeerInfo) -> bool:
        """Exchange the records and items that either side lacks. Return whether `peer` answered."""
        return await self._protocol.reconcile_with(peer)

    def store_ring_id(self) -> None:
        """Save the ring id with the next write, even if the map is still incomplete."""
        if (ring_id := self._endpoint.ring_id) is not None:
            self._store.set_contacts(ring_id, self._store.contacts)

    def watch_set(self, name: str, merge: SetMerger) -> None:
        """Call `merge` with the items that `start` loads, and with unknown received ones."""
        self._store.watch_set(name, merge)

    @property
    def has_shared_sets(self) -> bool:
        """Whether this process has compared its sets with those of one of the ring's voters."""
        return self._protocol.has_shared_sets

    async def wait_for_shared_sets(self, timeout: float) -> bool:
        """Ask voters for their sets, for up to `timeout`. Return `has_shared_sets`."""
        deadline = self._runtime.get_time() + timeout
        while not self.has_shared_sets and (now := self._runtime.get_time()) < deadline:
            if now >= self._next_set_request and (voters := self._protocol.list_other_voters()):
                self._next_set_request = now + REFRESH_INTERVAL
                for voter in self._runtime.rng.sample(voters, min(len(voters), 3)):
                    task = self._tasks.spawn(self._protocol.reconcile_with(voter))
                    task.add_done_callback(lambda _: self._changed.notify())
            delay = min(deadline - now, REFRESH_INTERVAL)
            await self._changed.wait_for(lambda: self.has_shared_sets, delay)
        return self.has_shared_sets

    async def flush_state(self) -> None:
        """Return once the shared sets are on disk. Raises `UnavailableError`."""
        await self._store.flush_state()

    def _handle_replacement(self) -> None:
        self._store.set_replaced_ring_ids(self._endpoint.replaced_ring_ids)
        if problem := self._endpoint.find_replacement_problem():
            self.on_own_replacement()
            logger.error("%s", problem)

    def _restart_rounds(self) -> None:
        self._round_interval = MIN_ROUND_INTERVAL
        self._changed.notify()

    async def _run_rounds(self) -> None:
        while True:
            self._round_interval = min(2 * self._round_interval, self._get_max_round_interval())
            self._update_contacts()
            await self._run_round()
            delay = self._round_interval * self._runtime.rng.uniform(0.75, 1.25)
            await self._changed.wait_for(lambda: self._round_interval == MIN_ROUND_INTERVAL, delay)

    def _get_max_round_interval(self) -> float:
        if self._may_be_isolated() or self.range_map.get_record(self._partners.group_id) is None:
            return JOINING_ROUND_INTERVAL
        return LEADER_ROUND_INTERVAL if self._partners.is_leader else MEMBER_ROUND_INTERVAL

    def _may_be_isolated(self) -> bool:
        """Peers that reach only each other have successful rounds, and learn nothing in them."""
        return bool(self.range_map.gaps) or self._partners.is_leader_missing()

    async def _run_round(self) -> None:
        rng = self._runtime.rng
        partner = self._partners.choose_partner()
        if partner is not None and await self._protocol.reconcile_with(partner):
            self.roster.record_round(partner, self.is_gateway)
            if self._may_be_isolated():
                # About one member of each group dials in each round, and tells the others.
                probability = 1 / max(1, len(self._partners.members))
            else:
                probability = SEED_PROBABILITY if self._partners.is_leader else 0.0
            if rng.random() >= probability:
                return
        contacts = [contact.address for contact in self._store.contacts]
        if not (self._seeds or contacts) and self._protocol.last_announcer is not None:
            contacts = [self._protocol.last_announcer.address]  # A founder that lost its disk.
        now, dial_times = self._runtime.get_time(), self._dial_times
        is_dialing = any(
            now < dial_times.get(seed, -math.inf) + SEED_DIAL_INTERVAL for seed in self._seeds
        )
        # One of each kind: all seeds may have left, or all contacts may have new addresses.
        for addresses in (() if is_dialing else self._seeds, contacts):
            if undialed := [address for address in addresses if address not in dial_times]:
                self._tasks.spawn(self.dial_address(rng.choice(undialed)))

    async def dial_address(self, address: str) -> None:
        """Reconcile with whichever peer listens at `address`, and adopt its ring id if needed."""
        endpoint, is_seed = self._endpoint, address in self._seeds
        timeout = SEED_TIMEOUT if is_seed else CALL_TIMEOUT
        self._dial_times[address] = self._runtime.get_time()
        try:
            if (link := endpoint.get_link(self._seed_names.get(address, ""))) is None:
                name = (await endpoint.open_link(address, timeout)).peer.name
                if is_seed:
                    self._seed_names[address] = name
                link = endpoint.get_link(name)
            if link is None or link.ring_id is None:
                return
            if endpoint.ring_id is None:
                endpoint.set_ring_id(link.ring_id)
            await self._protocol.reconcile_with(link.peer, timeout)
        except TopicringError as error:
            if is_seed:
                self.seed_failure = str(error)
            if not self.range_map.routes and self._seed_errors.get(address) != str(error):
                self._seed_errors[address] = str(error)
                logger.warning("cannot reach the ring through %s, retrying: %s", address, error)
        finally:
            self._dial_times.pop(address, None)

    def _update_contacts(self) -> None:
        """Replace the saved contacts once a quarter of them are missing. Each save is an fsync."""
        now, ring_id = self._runtime.get_time(), self._endpoint.ring_id
        is_small_ring = len(self.range_map.routes) <= SMALL_RING_RANGE_COUNT
        is_due = is_small_ring or now >= self._next_contact_check
        if ring_id is None or self.range_map.gaps or not is_due:
            return
        self._next_contact_check = now + CONTACT_CHECK_INTERVAL
        peers = self._partners.get_known_peers()
        if self.is_gateway:  # It may be unable to reach the others.
            peers = list(filter(self._endpoint.is_connected, peers))
        count = min(CONTACT_COUNT, len(set(peers)))
        if len(set(peers).intersection(self._store.contacts)) < 0.75 * count:
            self._store.set_contacts(ring_id, self._runtime.rng.sample(peers, count))

    async def _run_refreshes(self) -> None:
        while True:
            await self._changed.wait_until(lambda: self._refresh_intervals)
            intervals, self._refresh_intervals = self._refresh_intervals, {}
            self._started_refresh_count += 1
            peers = dict.fromkeys(
                peer
                for interval in intervals
                for peer in self._partners.choose_refresh_peers(interval)
            )
            if tasks := [self._tasks.spawn(self._protocol.reconcile_with(peer)) for peer in peers]:
                await asyncio.wait(tasks, timeout=REFRESH_ROUND_TIMEOUT)
            self._finished_refresh_count += 1
            self._changed.notify()
            await asyncio.sleep(REFRESH_INTERVAL)
