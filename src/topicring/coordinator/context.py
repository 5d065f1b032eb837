"""What all requests of one coordinator share: routing state and the retry policy."""

import asyncio

from topicring.coordinator.admission import Admission
from topicring.coordinator.coverage import build_partition
from topicring.coordinator.landmarks import LandmarkCache
from topicring.coordinator.leases import ClockSourcePool, ReadClock
from topicring.coordinator.prediction import RadiusPredictor
from topicring.coordinator.write_clock import WriteClock
from topicring.curve.geometry import Geometry
from topicring.curve.interval import Interval
from topicring.gossip.gossip import Gossip
from topicring.model.manifest import Manifest
from topicring.model.read_policy import ReadPolicy
from topicring.model.ring import GroupId, PeerInfo
from topicring.protocol.membership_messages import CHECK_LINKS
from topicring.replica.writes.admission import WriteAdmission
from topicring.routing.breaker import BreakerTable
from topicring.routing.hedging import HedgeDelay, RetryBudget
from topicring.routing.replicas import ReplicaSelector
from topicring.routing.token_bucket import TokenBucket
from topicring.routing.topology import Topology
from topicring.runtime.environment import Runtime
from topicring.runtime.tasks import TaskSet
from topicring.transport.endpoint import Endpoint

# Enough to pass two dead replicas and one redirect without a delay.
IMMEDIATE_RETRY_COUNT = 3
# On a local network, shorter delays are the jitter of the scheduler.
MIN_SEARCH_HEDGE_DELAY = 0.01
MIN_SCAN_HEDGE_DELAY = 0.2
# A hedge repeats the work, which for a filter may be to index a field.
MIN_FILTERED_SEARCH_HEDGE_DELAY = 0.06
MIN_BACKOFF = 0.01
MAX_BACKOFF = 0.32
PEER_COUNT_WEIGHT = 0.125
REFRESH_TIMEOUT = 1.0
# A refresh compares digests with four peers, and finds nothing while a range is really down.
REFRESH_BURST = 16
REFRESHES_PER_SECOND = 1.0


class CoordinatorContext:
    def __init__(
        self,
        runtime: Runtime,
        endpoint: Endpoint,
        manifest: Manifest,
        gossip: Gossip,
        read_policy: ReadPolicy,
        read_clock: ReadClock,
    ) -> None:
        self.runtime = runtime
        self.loop = asyncio.get_running_loop()  # Which makes a system call before Python 3.12.
        self.get_time = runtime.get_time
        self.endpoint = endpoint
        self.overload = endpoint.overload
        self.manifest = manifest
        self.gossip = gossip
        self.range_map = gossip.range_map
        self.breakers = BreakerTable(self.range_map)
        self.admission = Admission(runtime, endpoint.overload, self.breakers.is_isolated)
        self.write_admission = WriteAdmission(endpoint, runtime.get_time)
        self.topology = Topology(endpoint, gossip, runtime.rng)
        self.read_policy = read_policy
        self.write_clock = WriteClock(runtime)
        # By group: each relayed write postpones this time, which otherwise follows the clock.
        self.relay_horizons: dict[GroupId, float] = {}
        self.clock_sources = ClockSourcePool(runtime, endpoint, read_clock)
        self.mean_peer_count = 0.0  # Of the last few queries.
        self.delegate_interval: Interval | None = None  # The range of the last delegate.
        self.radius_predictor = RadiusPredictor()
        self.replicas = ReplicaSelector(endpoint, self.topology, self.range_map)
        self.landmarks = LandmarkCache(
            runtime, endpoint, manifest, self.range_map, self.replicas, read_policy
        )
        self.search_hedge_delay = HedgeDelay(MIN_SEARCH_HEDGE_DELAY)
        self.large_search_hedge_delay = HedgeDelay(MIN_SEARCH_HEDGE_DELAY, is_large=True)
        self.filtered_search_hedge_delay = HedgeDelay(MIN_FILTERED_SEARCH_HEDGE_DELAY)
        self.batch_hedge_delay = HedgeDelay(MIN_SCAN_HEDGE_DELAY, is_large=True)
        self.scan_hedge_delay = HedgeDelay(MIN_SCAN_HEDGE_DELAY)
        self.retry_budget = RetryBudget(runtime.get_time())
        self.refusal_times: dict[Interval, float] = {}  # Of each range's last `overloaded` reply.
        self.tasks = TaskSet()
        self._partition: Geometry | None = None
        self._layout_version = self.range_map.layout_version
        self._refreshes: dict[Interval, asyncio.Task[None]] = {}
        self._refresh_bucket = TokenBucket(REFRESH_BURST, REFRESHES_PER_SECOND, runtime.get_time())
        endpoint.watch_blocked_links(self._request_link_check)

    def get_partition(self) -> Geometry:
        """Return the geometry of the current routes and of the gaps between them."""
        if self._partition is None or self._layout_version != self.range_map.layout_version:
            ranges = [route.interval for route in self.range_map.routes]
            self._partition = build_partition(self.manifest, ranges, self._partition)
            self._layout_version = self.range_map.layout_version
            self.refusal_times.clear()
        return self._partition

    def record_peer_count(self, peer_count: int) -> None:
        self.mean_peer_count += PEER_COUNT_WEIGHT * (peer_count - self.mean_peer_count)

    def start_refresh(self, interval: Interval) -> asyncio.Task[None]:
        """Ask other peers who holds `interval`. Concurrent requests share the returned task."""
        task = self._refreshes.get(interval)
        if task is None:
            task = self.tasks.spawn(self.gossip.refresh_routes(interval, REFRESH_TIMEOUT))
            task.add_done_callback(lambda _: self._refreshes.pop(interval))
            self._refreshes[interval] = task
        return task

    def request_refresh(self, interval: Interval) -> None:
        """Start a refresh if the rate limit allows. For a request that retries regardless."""
        now = self.runtime.get_time()
        if interval not in self._refreshes and self._refresh_bucket.acquire_token(now):
            self.start_refresh(interval)

    def compute_backoff(self, previous_backoff: float) -> float:
        """Return the next delay of a jittered exponential backoff that starts from 0."""
        ceiling = min(max(3 * previous_backoff, MIN_BACKOFF), MAX_BACKOFF)
        return ceiling * self.runtime.rng.uniform(0.5, 1.0)

    def _request_link_check(self, peer: PeerInfo) -> None:
        """Only a sender can tell that its frames do not arrive, and its own link is blocked."""
        siblings = self.topology.list_usable_siblings(peer)
        for relay in self.runtime.rng.sample(siblings, min(2, len(siblings))):
            self.endpoint.send(relay, CHECK_LINKS, peer)
