"""A coordinator's copy of the landmarks of every range, from which it estimates radii."""

import asyncio
import contextlib
import math
from collections.abc import Collection, Iterable

from topicring.curve.interval import Interval
from topicring.gossip.range_map import RangeMap
from topicring.index.landmarks import estimate_radius
from topicring.model.errors import TopicringError
from topicring.model.manifest import Manifest
from topicring.model.read_policy import ReadPolicy
from topicring.model.ring import GroupId, RangeRecord
from topicring.protocol.replica_messages import GET_LANDMARKS
from topicring.replica.reads.landmarks import MIN_AGE, CachedLandmarks
from topicring.routing.replicas import ReplicaSelector
from topicring.runtime.environment import Runtime
from topicring.runtime.tasks import run_concurrently
from topicring.transport.endpoint import Endpoint

# With a shorter round trip, the additional calls cost more than the round that they save.
MIN_ROUND_TRIP = 0.008
# A predicted query costs up to twice the CPU and disk reads. Between these busy shares of the host,
# ever fewer queries are predicted. See journal/cold-payloads.md.
SHORTAGE_BUSY_SHARES = 0.5, 0.75
MAX_LOCAL_ROUND_TRIP = 0.001
ASSUMED_REMOTE_ROUND_TRIP = 0.02
CHECK_DELAY = 5.0
RESTART_CHECK_DELAY = 0.02  # It doubles up to CHECK_DELAY, while the links open.
MAX_READINESS_DELAY = 2.0  # After a restart, from the complete map or the last new entry.
RECHECK_INTERVAL = 60.0
MAX_FETCHES_PER_CHECK = 50
MAX_RESTART_FETCHES = 8  # In progress at once. Each may need a handshake.
# A ring whose size changes by more between two checks is being founded or loaded. Partners and
# landmarks would be outdated in seconds, so only a peer that has queries determines them.
MAX_STABLE_GROWTH = 0.005
FETCH_TIMEOUT = 5.0


class LandmarkCache:
    def __init__(
        self,
        runtime: Runtime,
        endpoint: Endpoint,
        manifest: Manifest,
        range_map: RangeMap,
        selector: ReplicaSelector,
        read_policy: ReadPolicy,
    ) -> None:
        self.is_predicting = False
        self.is_network_local = False  # A further round takes less time than a call saves.
        self.round_trip = 0.0  # To this peer's partners, as of the last check.
        # A wide query needs every range, whatever its radius.
        self._mode = "never" if manifest.is_wide else read_policy.radius_prediction
        self._runtime = runtime
        self._endpoint = endpoint
        self._is_cosine = manifest.metric == "cosine"
        self._range_map = range_map
        self._selector = selector
        self._check_time = self._query_time = -math.inf
        self._ring_size = 0, 0, 0  # Ranges, members and rows, at the last check.
        self._is_check_due = True
        self._is_restoring = False  # From a restart until no landmarks are missing.
        self._readiness_deadline = -math.inf
        self._entries: dict[GroupId, CachedLandmarks] = {}

    @property
    def delays_readiness(self) -> bool:
        if not self._is_restoring or self._runtime.get_time() >= self._readiness_deadline:
            return False
        # Links may have opened since the last check.
        records = (route.record for route in self._range_map.routes)
        return self._should_predict(self._estimate_round_trip(records) or 0.0)

    def can_afford_prediction(self, now: float) -> bool:
        if self._mode == "always":
            return True
        limit = self._runtime.rng.uniform(*SHORTAGE_BUSY_SHARES)
        overload = self._endpoint.overload
        return overload.has_spare_capacity() and overload.host_load.get_busy_share(now) < limit

    def estimate_radius(self, vector: bytes, home: Interval) -> float:
        """Return the radius that few top-20 queries at `vector` exceed; infinite if unknown."""
        route = self._range_map.find_route(home.start)
        if route is None or (cached := self._entries.get(route.record.group_id)) is None:
            return math.inf
        landmarks = cached.landmarks
        return landmarks.radius_factor * estimate_radius(vector, landmarks.data, self._is_cosine)

    def request_check(self, now: float) -> None:
        """Queries call this, so that landmarks and round-trip times age only at an idle peer."""
        self._query_time = now
        if now > self._check_time + RECHECK_INTERVAL and not self._is_check_due:
            self._is_check_due = True
            self._range_map.structure_changed.notify_satisfied()

    async def maintain_entries(self, is_restart: bool) -> None:
        """Fetch when the map changes, so that the first queries of a burst are predicted too."""
        range_map, revision = self._range_map, -1

        def needs_check() -> bool:
            return self._is_check_due or range_map.structure_revision != revision

        delay = CHECK_DELAY
        if is_restart:  # Its clients may return at once, so it counts as having queries.
            self._is_restoring, self._readiness_deadline = self._mode != "never", math.inf
            await range_map.structure_changed.wait_for(lambda: range_map.is_complete, CHECK_DELAY)
            delay, self._query_time = RESTART_CHECK_DELAY, self._runtime.get_time()
            self._readiness_deadline = self._query_time + MAX_READINESS_DELAY
        while self._mode != "never":
            await range_map.structure_changed.wait_until(needs_check)
            await asyncio.sleep(delay * self._runtime.rng.uniform(0.8, 1.2))
            revision, self._check_time = range_map.structure_revision, self._runtime.get_time()
            delay = min(2 * delay, CHECK_DELAY)
            self._is_check_due = not await self._update_entries() or delay < CHECK_DELAY

    async def _update_entries(self) -> bool:
        """Return whether nothing is left to do."""
        records = {route.record.group_id: route.record for route in self._range_map.routes}
        has_queries = self._check_time < self._query_time + RECHECK_INTERVAL
        if not (self._update_ring_size(records.values()) or has_queries):
            return False
        round_trip = self._estimate_round_trip(records.values())
        self.round_trip = round_trip or 0.0
        self.is_network_local = round_trip is not None and round_trip < MAX_LOCAL_ROUND_TRIP
        self.is_predicting = self._should_predict(self.round_trip)
        if not self.is_predicting:
            return round_trip is not None
        self._entries = {key: entry for key, entry in self._entries.items() if key in records}
        outdated = list(filter(self._needs_fetch, records.values()))
        selected = self._runtime.rng.sample(outdated, min(len(outdated), MAX_FETCHES_PER_CHECK))
        concurrency = MAX_RESTART_FETCHES if self._is_restoring else 1
        await run_concurrently(self._fetch_landmarks, selected, concurrency)
        self._is_restoring &= len(self._entries) < len(records)
        return not outdated

    def _estimate_round_trip(self, records: Iterable[RangeRecord]) -> float | None:
        """After a restart, the nearest links open first, and would lower the median."""
        is_linking = self._runtime.get_time() < self._readiness_deadline + CHECK_DELAY
        assumed = ASSUMED_REMOTE_ROUND_TRIP if is_linking else None
        return self._selector.estimate_round_trip(records, assumed)

    def _should_predict(self, round_trip: float) -> bool:
        return self._mode == "always" or round_trip > MIN_ROUND_TRIP

    def _update_ring_size(self, records: Collection[RangeRecord]) -> bool:
        """Return whether it has been stable since the last check."""
        member_count = sum(len(record.members) for record in records)
        row_count = sum(record.load.descriptor_count for record in records)
        old_size, self._ring_size = self._ring_size, (len(records), member_count, row_count)
        pairs = zip(old_size, self._ring_size, strict=True)
        return all(math.isclose(old, new, rel_tol=MAX_STABLE_GROWTH) for old, new in pairs)

    def _needs_fetch(self, record: RangeRecord) -> bool:
        """Also True for changed landmarks that are too young to be replaced yet."""
        cached = self._entries.get(record.group_id)
        now = self._runtime.get_time()
        is_current = cached and cached.is_current(record, now + MIN_AGE)
        return not (is_current or record.load.handoff)

    async def _fetch_landmarks(self, record: RangeRecord) -> None:
        """A hint is worth no handshake and no retry before the next check.

        A restarted peer has no links for seconds, and its first queries would open the same ones.
        """
        endpoint, now = self._endpoint, self._runtime.get_time()
        if (cached := self._entries.get(record.group_id)) and cached.is_current(record, now):
            return
        if endpoint.overload.is_lagging():
            return
        peer = self._selector.choose_peer(record, ())
        if peer is None or endpoint.is_suspected(peer):
            return
        if self._is_restoring or self._selector.is_reachable(record, peer):
            with contextlib.suppress(TopicringError):
                reply = await endpoint.call(peer, GET_LANDMARKS, record.group_id, FETCH_TIMEOUT)
                self._entries[record.group_id] = CachedLandmarks(reply, now)
                reply_time = self._runtime.get_time()
                if not cached and reply_time < self._readiness_deadline:
                    self._readiness_deadline = reply_time + MAX_READINESS_DELAY
