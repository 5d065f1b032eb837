"""Remembers the peers that the range map does not show as live: lost ones, and gateways.

Every peer notices a loss in its own map, so that needs no message. Only what the map cannot show
is announced: a departure, and a gateway's start and end. All of it is a hint for operators.
"""

import asyncio
import contextlib
import heapq
import logging
import math
from collections.abc import Callable, Container, Iterable

import msgspec

from topicring.gossip.range_map import RangeMap
from topicring.model.errors import TopicringError
from topicring.model.impairment import Impairment
from topicring.model.ring import GroupId, MemberId, PeerInfo, RangeRecord, get_live_members
from topicring.protocol.gossip_messages import GET_ROSTER, REPORT_PRESENCE, Presence, RosterEntry
from topicring.protocol.method import Sender
from topicring.runtime.environment import Runtime
from topicring.runtime.tasks import TaskSet
from topicring.storage.disk import Disk
from topicring.storage.errors import DiskFailedError
from topicring.transport.endpoint import Endpoint

logger = logging.getLogger(__name__)

STATE_NAME = "roster-v1"
RETENTION = 30 * 86400.0
MAX_ENTRY_COUNT = 10_000
# A leader publishes a member's silence after this long.
DETECTION_DELAY = 5.0
# A reported entry outranks an observed one that is up to this much later, because maps lag.
REPORT_PRECEDENCE = 60.0
MAX_CLOCK_LEAD = 3600.0  # A later entry is from a wrong clock, and would outrank all true ones.
STARTUP_FETCH_COUNT = 2
MAX_SKIPPED_ROUNDS = 5  # Few changes of health leave the map's structure as it is.
DEPARTURE_RECIPIENT_COUNT = 3
DEPARTURE_TIMEOUT = 1.0
GATEWAY_REPORT_INTERVAL = 5.0
GATEWAY_TIMEOUT = 20.0
GATEWAY_ANNOUNCEMENT_INTERVAL = 86400.0
CALL_TIMEOUT = 3.0
SAVE_INTERVAL_PER_RANGE = 0.5  # Each save is an fsync, and a large ring changes all the time.
MIN_FREE_BYTES = 4 << 20  # The disk's reserve is for fences and revocations.

# The group, generation and configuration, whether it has a leader, and its silent members.
_HealthKey = tuple[GroupId, int, int, bool, tuple[MemberId, ...]]


class Roster:
    def __init__(
        self, runtime: Runtime, endpoint: Endpoint, disk: Disk, range_map: RangeMap
    ) -> None:
        self.entries: dict[str, RosterEntry] = {}  # By name. Some may be of live members.
        self.announce_entries: Callable[[list[RosterEntry]], None] = lambda _: None
        self.find_leaderless_ids: Callable[[], Container[GroupId]] = tuple
        self._runtime = runtime
        self._endpoint = endpoint
        self._disk = disk
        self._range_map = range_map
        self._tasks = TaskSet(is_critical=False)
        self._observed: dict[_HealthKey, RangeRecord] = {}
        self._revision = -1  # The map's structure revision, as of `_observed`.
        self._round_time: float | None = None  # The wall time at which the map was last compared.
        self._round_count = 0
        self._is_dirty = False
        self._next_save_time = -math.inf
        self._monitor: PeerInfo | None = None  # Of this peer, while it is a gateway.
        self._next_report_time = -math.inf
        self._report_times: dict[str, float] = {}  # Of the gateways that this peer monitors.
        self._departure_calls: list[asyncio.Future[bool]] = []
        endpoint.register(GET_ROSTER, lambda *_: self.list_entries())
        endpoint.register(REPORT_PRESENCE, self._handle_report)

    async def load_state(self) -> None:
        if data := await self._disk.read_value(STATE_NAME):
            with contextlib.suppress(msgspec.DecodeError):
                self.merge_entries(msgspec.msgpack.decode(data, type=list[RosterEntry]))
        self._is_dirty = False

    async def close(self) -> None:
        await self._tasks.close()
        await asyncio.gather(*self._departure_calls, return_exceptions=True)
        self._observe_map()
        if self._is_dirty:
            await self._save_state()

    def record_round(self, partner: PeerInfo, is_gateway: bool) -> None:
        """Call after each comparison of the map with that of `partner`. It saves a timer."""
        now = self._runtime.get_time()
        if self._range_map.routes:
            self._round_count += 1
            if self._round_count <= STARTUP_FETCH_COUNT:
                self._tasks.spawn(self.fetch_entries(partner))
            is_due = self._round_count % MAX_SKIPPED_ROUNDS == 0
            if is_due or self._revision != self._range_map.structure_revision:
                self._observe_map()
            self._round_time = self._runtime.get_wall_time()
        if is_gateway and now >= self._next_report_time and not self._departure_calls:
            self._report_to_monitor(now)
        self._check_gateways(now)
        if self._is_dirty and now >= self._next_save_time:
            self._next_save_time = now + SAVE_INTERVAL_PER_RANGE * len(self._range_map.routes)
            self._tasks.spawn(self._save_state())

    def report_departure(self) -> None:
        """`close` waits for the replies."""
        self._departure_calls = [
            self._endpoint.call(peer, REPORT_PRESENCE, Presence.LEFT, DEPARTURE_TIMEOUT)
            for peer in self._list_linked_members()[:DEPARTURE_RECIPIENT_COUNT]
        ]

    def list_entries(self) -> list[RosterEntry]:
        self._observe_map()
        return list(self.entries.values())

    def list_monitored_gateways(self) -> dict[PeerInfo, float]:
        """Return the wall time of the last report of each gateway that reports to this peer."""
        own_name, now = self._endpoint.local.name, self._runtime.get_time()
        offset = self._runtime.get_wall_time() - now
        return {
            entry.peer: max(entry.last_seen, self._report_times.get(name, -math.inf) + offset)
            for name, entry in self.entries.items()
            if entry.reporter == own_name and entry.presence is Presence.UP
        }

    async def fetch_entries(self, peer: PeerInfo, timeout: float = CALL_TIMEOUT) -> None:
        """Learn what `peer` has seen while this peer was not running."""
        with contextlib.suppress(TopicringError):
            self.merge_entries(await self._endpoint.call(peer, GET_ROSTER, None, timeout))

    def merge_entries(self, entries: Iterable[RosterEntry]) -> list[RosterEntry]:
        """Return the new ones."""
        now, added = self._runtime.get_wall_time(), []
        for entry in entries:
            known = self.entries.get(entry.peer.name)
            is_plausible = now - RETENTION < entry.last_seen < now + MAX_CLOCK_LEAD
            if is_plausible and (known is None or _rank_entry(entry) > _rank_entry(known)):
                self.entries[entry.peer.name], self._is_dirty = entry, True
                added.append(entry)
        return added

    def _observe_map(self) -> None:
        if self._round_time is None:
            return  # The map may have only the record of this peer's own disk.
        self._revision = self._range_map.structure_revision
        leaderless_ids, previous = self.find_leaderless_ids(), self._observed
        current = self._observed = {
            _get_health_key(record, record.group_id in leaderless_ids): record
            for record in self._range_map.get_records()
        }
        self._remove_old_entries()
        if current.keys() == previous.keys():
            return
        live = {peer.name for peer in _list_live_peers(current.items())}
        replaced = [(key, record) for key, record in previous.items() if key not in current]
        added = [(key, record) for key, record in current.items() if key not in previous]
        last_seen = self._round_time - DETECTION_DELAY
        lost = [peer for peer in _list_live_peers(replaced) if peer.name not in live]
        if self._round_count > STARTUP_FETCH_COUNT:  # Otherwise another peer knows a better time.
            lost += [
                member.peer
                for _, record in replaced + added
                for member in record.members + record.absent_members
                if member.peer.name not in live and member.peer.name not in self.entries
            ]
        self.merge_entries(RosterEntry(peer, Presence.DOWN, last_seen) for peer in lost)
        for name, entry in list(self.entries.items()):
            if name in live and (not entry.reporter or _rank_entry(entry)[0] < last_seen):
                del self.entries[name]
                self._is_dirty = True

    def _remove_old_entries(self) -> None:
        cutoff = self._runtime.get_wall_time() - RETENTION
        kept = [entry for entry in self.entries.values() if entry.last_seen > cutoff]
        if len(kept) < len(self.entries) or len(kept) > MAX_ENTRY_COUNT:
            kept = heapq.nlargest(MAX_ENTRY_COUNT, kept, key=_rank_entry)
            self.entries = {entry.peer.name: entry for entry in kept}

    def _list_linked_members(self) -> list[PeerInfo]:
        """Return those that can announce a report, in an order that spreads the reports."""
        # Not only the live ones: just after a change of members, no record may be a leader's.
        records = self._range_map.get_records()
        names = {member.peer.name for record in records for member in get_live_members(record)}
        endpoint = self._endpoint
        peers = [
            peer
            for peer in endpoint.get_connected_peers()
            if peer.name in names and not endpoint.is_suspected(peer)
        ]
        start = endpoint.incarnation % max(1, len(peers))
        return peers[start:] + peers[:start]

    def _report_to_monitor(self, now: float) -> None:
        if members := self._list_linked_members():
            self._next_report_time = now + GATEWAY_REPORT_INTERVAL
            self._monitor = monitor = self._monitor if self._monitor in members else members[0]
            self._endpoint.call(monitor, REPORT_PRESENCE, Presence.UP, CALL_TIMEOUT)

    def _handle_report(self, presence: Presence, sender: Sender) -> bool:
        peer, own_name = sender.peer, self._endpoint.local.name
        entry = RosterEntry(peer, presence, self._runtime.get_wall_time(), own_name)
        self._report_times[peer.name] = self._runtime.get_time()
        known = self.entries.get(peer.name)
        if known and (known.peer, known.presence, known.reporter) == (peer, presence, own_name):
            if entry.last_seen < known.last_seen + GATEWAY_ANNOUNCEMENT_INTERVAL:
                return True
        elif known and _rank_entry(known) >= _rank_entry(entry):  # Its clock was ahead.
            entry = msgspec.structs.replace(entry, last_seen=known.last_seen + 0.001)
        self.announce_entries(self.merge_entries([entry]))
        return True

    def _check_gateways(self, now: float) -> None:
        """After a restart, this peer waits for the gateways that it monitored before."""
        own_name, report_times, lost = self._endpoint.local.name, {}, []
        for name, entry in self.entries.items():
            if entry.reporter == own_name and entry.presence is Presence.UP:
                report_time = report_times[name] = self._report_times.get(name, now)
                if now > report_time + GATEWAY_TIMEOUT:
                    last_seen = self._runtime.get_wall_time() - (now - report_time)
                    last_seen = max(last_seen, entry.last_seen)
                    lost.append(RosterEntry(entry.peer, Presence.DOWN, last_seen, own_name))
        self._report_times = report_times
        if lost:
            self.announce_entries(self.merge_entries(lost))

    async def _save_state(self) -> None:
        self._is_dirty = False
        try:
            if (await self._disk.measure_space()).free_bytes >= MIN_FREE_BYTES:
                data = msgspec.msgpack.encode(list(self.entries.values()))
                await self._disk.write_value(STATE_NAME, data)
        except DiskFailedError as error:
            logger.debug("cannot write the value %s: %s", STATE_NAME, error)


def _rank_entry(entry: RosterEntry) -> tuple[float, int]:
    return entry.last_seen + (REPORT_PRECEDENCE if entry.reporter else 0.0), entry.presence


def _get_health_key(record: RangeRecord, is_leaderless: bool = False) -> _HealthKey:
    """Only a leader's record shows live peers: a restarted follower's may be of an old checkpoint.

    A new leader lists a member that it has never heard as catching up.
    """
    excluded_ids = record.load.unreachable_ids
    if impairments := record.load.impairments:
        excluded_ids += tuple(key for key, kind in impairments if kind is Impairment.CATCHING_UP)
    has_leader = record.sequence > 0 and not is_leaderless
    return record.group_id, record.generation, record.configuration_index, has_leader, excluded_ids


def _list_live_peers(observations: Iterable[tuple[_HealthKey, RangeRecord]]) -> list[PeerInfo]:
    return [
        member.peer
        for (*_, has_leader, excluded_ids), record in observations
        if has_leader
        for member in record.members
        if member.id not in excluded_ids
    ]
