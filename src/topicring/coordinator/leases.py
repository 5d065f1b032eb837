"""The coordinator's check of leased replies against the wall clocks of 3 institutions.

A replica's own clock may have stopped, and so may the coordinator's. A leased reply is therefore
used only if readings of 3 institutions, all taken after the read arrived, precede its deadline.
The coordinator has one reading, and each leased reply brings one. *Clock sources* supply the rest.
A host has one clock, so it gives one reading, whichever institutions its peers belong to.
"""

import asyncio
import itertools
import math
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Generic, TypeVar

from topicring.model.clocks import CLOCK_QUORUM, ClockReading
from topicring.model.errors import TopicringError
from topicring.model.ring import Member, PeerInfo
from topicring.protocol.replica_messages import READ_CLOCK, LeaseClaim
from topicring.raft.core import rules
from topicring.runtime.environment import Runtime
from topicring.transport.endpoint import Endpoint

CLOCK_SOURCE_TIMEOUT = 1.0
# From the first late reading, until the read polls the voters instead.
MAX_READING_DELAY = 0.15
CLOCK_SOURCE_COUNT = 32  # Besides the nearest peer of each institution.
# Choosing clock sources visits every link.
SELECTION_INTERVAL = 60.0
MIN_SELECTION_INTERVAL = 1.0
# Smaller differences between round-trip times are treated as jitter.
ROUND_TRIP_RESOLUTION = 0.02

Item = TypeVar("Item")
ReadClock = Callable[[], ClockReading | None]


class ClockSourcePool:
    """The nearest linked peers of other institutions, which take turns in the order."""

    def __init__(self, runtime: Runtime, endpoint: Endpoint, read_own_clock: ReadClock) -> None:
        self.runtime = runtime
        self.endpoint = endpoint
        self.read_own_clock = read_own_clock
        self._peers: list[PeerInfo] = []
        self._selected_at = -math.inf
        self._interval = MIN_SELECTION_INTERVAL

    def get_clock_sources(self, now: float) -> list[PeerInfo]:
        if now >= self._selected_at + self._interval:
            self._selected_at = now
            self._select_clock_sources()
        return self._peers

    def remove_clock_source(self, peer: PeerInfo) -> None:
        """Skip `peer`, which was late or gave no reading, until the next selection."""
        self._set_clock_sources(
            [other_peer for other_peer in self._peers if other_peer is not peer]
        )

    def _set_clock_sources(self, peers: list[PeerInfo]) -> None:
        has_spares = len({peer.institution for peer in peers}) > CLOCK_QUORUM
        self._peers = peers
        self._interval = SELECTION_INTERVAL if has_spares else MIN_SELECTION_INTERVAL

    def _select_clock_sources(self) -> None:
        endpoint = self.endpoint
        peers = [peer for peer in endpoint.get_connected_peers() if not endpoint.is_suspected(peer)]
        self.runtime.rng.shuffle(peers)  # Spreads the coordinators over equally near peers.
        # A second peer of a near institution precedes any distant one: in an overload all are late.
        counts: Counter[str] = Counter()
        ranks = {}
        for peer in peers:
            if peer.institution != endpoint.local.institution:
                counts[peer.institution] += 1
                is_remote, step_count = self._estimate_distance(peer)
                ranks[peer] = is_remote, step_count, counts[peer.institution]
        nearest = sorted(ranks, key=ranks.__getitem__)
        first_peers = {peer.institution: peer for peer in reversed(nearest)}
        others = [
            peer for peer in nearest[CLOCK_SOURCE_COUNT:] if peer is first_peers[peer.institution]
        ]
        self._set_clock_sources(nearest[:CLOCK_SOURCE_COUNT] + others)

    def _estimate_distance(self, peer: PeerInfo) -> tuple[bool, float]:
        round_trip = self.endpoint.get_round_trip(peer)
        step_count = math.inf if round_trip is None else round(round_trip / ROUND_TRIP_RESOLUTION)
        return peer.region != self.endpoint.local.region, step_count


class LeaseVerifier(Generic[Item]):
    """Verifies the leased replies of one read. Create it after the read has arrived.

    Each submitted item gets one call of `handle_validity(item, is_valid)`, at once or later, unless
    `close` comes first. A reading that is `hedge_delay` late is also requested from another peer.
    """

    def __init__(
        self,
        pool: ClockSourcePool,
        hedge_delay: float,
        contacted_names: set[str],
        handle_validity: Callable[[Item, bool], None],
    ) -> None:
        self._pool = pool
        self._hedge_delay = hedge_delay
        self._contacted_names = contacted_names  # The clock sources are added to it.
        self._handle_validity = handle_validity
        self._readings: list[tuple[str, float]] = []
        self._upper_time = math.inf  # Finite once 3 institutions have been read.
        self._institutions: set[str] = set()  # Those that were read, or will be soon.
        self._hosts: set[str] = set()  # Likewise.
        self._read_hosts: set[str] = set()
        self._members: Sequence[Member] = ()  # Of a group that spans enough institutions.
        self._pending_clock_sources: list[PeerInfo] = []
        self._late_institutions: tuple[str, ...] = ()
        self._fallback_time = math.inf
        self._expected_at = 0.0  # When the last replica or clock source should have answered.
        self._withheld: list[tuple[float, Item]] = []
        self._timer: asyncio.TimerHandle | None = None
        self._is_closed = False
        self._record_reading(pool.endpoint.local, pool.read_own_clock())

    def expect_reading(
        self, replica: PeerInfo, members: Sequence[Member], expected_at: float
    ) -> None:
        """Record a call to `replica`, one of `members`, whose reply is probably leased."""
        if replica.host not in self._hosts:
            self._hosts.add(replica.host)
            self._institutions.add(replica.institution)
        self._members = members
        self._expected_at = max(self._expected_at, expected_at)

    def request_readings(self) -> None:
        """Ask clock sources for the readings that the calls so far will not bring."""
        if len(self._institutions) >= CLOCK_QUORUM:
            return
        endpoint, now = self._pool.endpoint, self._pool.runtime.get_time()
        for peer in self._iterate_candidates(now):
            self._institutions.add(peer.institution)
            self._hosts.add(peer.host)
            self._contacted_names.add(peer.name)
            self._pending_clock_sources.append(peer)
            self._expected_at = max(self._expected_at, now + (endpoint.get_round_trip(peer) or 0))
            endpoint.start_call(
                peer, READ_CLOCK, None, CLOCK_SOURCE_TIMEOUT, self._handle_result, peer
            )
            if len(self._institutions) >= CLOCK_QUORUM:
                return

    def submit_reply(self, replica: PeerInfo, claim: LeaseClaim, item: Item) -> None:
        if rules.is_before_deadline(self._upper_time, claim.deadline):
            self._handle_validity(item, True)
        else:
            self._withheld.append((claim.deadline, item))
            self._add_result(replica, claim.reading)

    def has_withheld_replies(self) -> bool:
        return bool(self._withheld)

    def close(self) -> None:
        self._is_closed = True
        self._withheld.clear()  # The callback may close the verifier.
        self._cancel_timer()
        del self._handle_validity  # Breaks the reference cycle with the caller.

    def _iterate_candidates(self, now: float) -> Iterator[PeerInfo]:
        is_suspected = self._pool.endpoint.is_suspected
        # These may need a new link.
        members = (member.peer for member in self._members if not is_suspected(member.peer))
        peers: Iterable[PeerInfo] = itertools.chain(self._pool.get_clock_sources(now), members)
        if self._late_institutions:  # Their other peers may share the fault.
            peers = sorted(peers, key=lambda peer: peer.institution in self._late_institutions)
        for peer in peers:
            if (
                peer.institution not in self._institutions
                and peer.host not in self._hosts
                and peer.name not in self._contacted_names
                and peer.name != self._pool.endpoint.local.name
            ):
                yield peer

    def _handle_result(
        self, clock_source: PeerInfo, result: ClockReading | TopicringError | None
    ) -> None:
        self._pending_clock_sources.remove(clock_source)
        reading = result if isinstance(result, ClockReading) else None
        if reading is None:
            self._pool.remove_clock_source(clock_source)
        if not self._is_closed:
            self._add_result(clock_source, reading)

    def _record_reading(self, peer: PeerInfo, reading: ClockReading | None) -> bool:
        """Return whether `reading` counts, and for the institution that `peer` names."""
        if reading is None or (host := reading.host or peer.host) in self._read_hosts:
            return False
        self._hosts.add(host)
        self._read_hosts.add(host)
        self._institutions.add(reading.institution)
        self._readings.append((reading.institution, reading.wall_time))
        if len(self._readings) >= CLOCK_QUORUM:
            self._upper_time = min(self._upper_time, rules.get_upper_time(self._readings))
        return reading.institution == peer.institution

    def _add_result(self, peer: PeerInfo, reading: ClockReading | None) -> None:
        if not self._record_reading(peer, reading):
            if peer.host not in self._read_hosts:
                self._hosts.discard(peer.host)
            self._institutions.discard(peer.institution)
            self._institutions.update(institution for institution, _ in self._readings)
        self._advance_verification()

    def _advance_verification(self) -> None:
        if self._upper_time == math.inf:
            self.request_readings()
            if self._pending_clock_sources or len(self._institutions) >= CLOCK_QUORUM:
                if self._withheld and self._timer is None:
                    self._arm_timer()
                return
        self._report_validity()

    def _arm_timer(self) -> None:
        now = self._pool.runtime.get_time()
        delay = max(self._expected_at - now, 0.0) + self._hedge_delay
        if now < self._fallback_time:
            delay = min(delay, self._fallback_time - now)
        self._timer = asyncio.get_running_loop().call_later(delay, self._handle_timer)

    def _report_validity(self) -> None:
        self._cancel_timer()
        while self._withheld:
            deadline, item = self._withheld.pop(0)
            self._handle_validity(item, rules.is_before_deadline(self._upper_time, deadline))

    def _handle_timer(self) -> None:
        self._timer = None
        self._hedge_delay *= 2
        for clock_source in self._pending_clock_sources:
            self._pool.remove_clock_source(clock_source)
        now = self._pool.runtime.get_time()
        self._fallback_time = min(self._fallback_time, now + MAX_READING_DELAY)
        # In an overload every reading is late, and polls would add to it.
        if now >= self._fallback_time and not self._pool.endpoint.overload.is_congested():
            self._report_validity()
            return
        self._late_institutions += tuple(peer.institution for peer in self._pending_clock_sources)
        self._institutions = {institution for institution, _ in self._readings}
        self._hosts = self._read_hosts.copy()
        self._advance_verification()

    def _cancel_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None
