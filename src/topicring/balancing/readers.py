"""Which members of one group serve reads, and which are standby. Pure.

The *readers* of a region are its voters, its *substitutes*, and as many further learners as its
searches need. Only a change of substitutes opens links (routing/substitutes.py), so they follow the
voters and lasting faults, and never the load. See journal/readers.md.
"""

import math
from collections import Counter, defaultdict, deque
from collections.abc import Collection, Mapping, Sequence

from topicring.balancing.placement import MemberState
from topicring.model.impairment import Impairment
from topicring.model.ring import PARTNER_COUNT, VACANT_ID, MemberId, RangeLoad
from topicring.replica.meter import TIME_CONSTANT

# Searches a second for each substitute: about 5% of a core. So it still has slack when a crowd
# triples the rate and the only other reader of its region fails.
READER_SEARCH_RATE = 180.0
# Further readers are added from this share of that rate. On a full host a process gets an equal
# share of a core, so a few busy readers queue long before many lightly loaded ones do.
PROMOTION_SHARE = 0.5
# Only its paired peers call a reader that is no substitute, so it relieves those by this share.
FURTHER_READER_SHARE = 0.5
# Costly searches count as one further search for each such part of their duration.
SEARCH_DURATION = 0.0003
# A reader becomes standby only if the others could serve this multiple of the rate.
DEMOTION_MARGIN = 1.1
# The trend of the smoothed rate is taken over at least this many seconds.
TREND_WINDOW = 3.0
TREND_NOISE = 0.04  # Of the rate. The members report at different times.
# A reader must be surplus for this long, plus the time in which peers dial new substitutes.
MIN_DEMOTION_DELAY = 15.0
DEMOTION_DELAY_PER_RANGE = 0.2
# Links that a substitute accepts besides its paired ones, at 39 KiB each. A further substitute is
# added above the first number, and is kept above the second.
MAX_SUBSTITUTE_LINK_COUNT = 400
MIN_SUBSTITUTE_LINK_COUNT = 320
# Fewer standby members are not worth the links. A group that has substitutes keeps them for one.
MIN_STANDBY_COUNT = 3
MAX_READER_SILENCE = 2.5
# A member keeps its lease for this long after it is published as standby, until all maps have that.
LEASE_RETENTION = 5.0
# It also has a lease while it is called anyway, as by a gateway that can reach no reader. A read
# without a lease costs as much as several writes.
LEASE_START_SEARCH_RATE = 4.0
LEASE_END_SEARCH_RATE = 2.0


class ReaderPolicy:
    """A leader's decisions. It continues from the `load` that its predecessor has published."""

    def __init__(self, load: RangeLoad) -> None:
        self.standby_ids = load.standby_ids  # To publish.
        self.substitute_ids = load.substitute_ids  # To publish.
        self.unleased_ids = frozenset(load.standby_ids)  # To make standby in the log.
        # Of those that should stay standby, the time of their publication.
        self._demotion_times = dict.fromkeys(load.standby_ids, -math.inf)
        self._surplus_times: dict[str, float] = {}  # By region, since when it has had a surplus.
        self._rate_samples: deque[tuple[float, dict[str, float]]] = deque()  # By region.

    @property
    def is_promoting(self) -> bool:
        """Whether a new reader will be published as soon as it is ready."""
        return len(self.standby_ids) > len(self._demotion_times)

    def update_roles(
        self,
        states: Sequence[MemberState],
        peer_counts: Mapping[str, int] | None,
        range_count: int,
        now: float,
    ) -> None:
        """`peer_counts` is of the ring, by region. With None, all members become readers."""
        regions: defaultdict[str, list[MemberState]] = defaultdict(list)
        for state in states:
            regions[state.member.peer.region].append(state)
        self._update_substitutes(regions, peer_counts)
        rates = self._estimate_rates(regions, now)
        delay = MIN_DEMOTION_DELAY + DEMOTION_DELAY_PER_RANGE * range_count
        self._demotion_times = {
            member_id: self._demotion_times.get(member_id, now)
            for region, members in (regions.items() if self.substitute_ids else ())
            for member_id in self._choose_standby_ids(region, members, rates[region], now, delay)
        }
        self.standby_ids = tuple(
            state.member.id
            for state in states
            if state.member.id in self._demotion_times or self._is_awaited(state)
        )
        unleased_ids = {state.member.id for state in states if self._needs_no_lease(state, now)}
        self.unleased_ids = frozenset(unleased_ids - {self._choose_backup_id(states, unleased_ids)})

    def _choose_backup_id(
        self, states: Sequence[MemberState], unleased_ids: Collection[MemberId]
    ) -> MemberId | None:
        """Return the learner that keeps its lease, so that a recovery needs no voter's copy."""
        voters = [state.member.peer for state in states if state.member.is_voter]
        hosts, institutions = {p.host for p in voters}, {p.institution for p in voters}

        def rank_candidate(state: MemberState) -> tuple[bool, ...]:
            member = state.member
            return (
                member.peer.host in hosts,
                member.id in unleased_ids,
                member.id in self.unleased_ids,
                state.is_lagging,
                member.peer.institution in institutions,
            )

        candidates = [s for s in states if _can_serve_reads(s) and not s.member.is_voter]
        return min(reversed(candidates), key=rank_candidate).member.id if candidates else None

    def _is_awaited(self, state: MemberState) -> bool:
        is_published = state.member.id in self.standby_ids
        return is_published and state.is_healthy and not state.is_ready_for_reads

    def _needs_no_lease(self, state: MemberState, now: float) -> bool:
        if state.impairment is Impairment.CATCHING_UP:
            return False  # An overloaded leader would leave it no bandwidth to catch up.
        is_unleased = state.member.id in self.unleased_ids
        max_rate = LEASE_START_SEARCH_RATE if is_unleased else LEASE_END_SEARCH_RATE
        demotion_time = self._demotion_times.get(state.member.id, math.inf)
        return now >= demotion_time + LEASE_RETENTION and state.search_rate < max_rate

    def _estimate_rates(
        self, regions: Mapping[str, Sequence[MemberState]], now: float
    ) -> dict[str, float]:
        """Return each region's searches a second. A rising rate is corrected for its smoothing."""
        rates = {
            region: sum(state.search_rate for state in states) for region, states in regions.items()
        }
        samples = self._rate_samples
        samples.append((now, rates))
        while len(samples) > 1 and samples[1][0] <= now - TREND_WINDOW:
            samples.popleft()
        sample_time, old_rates = samples[0]
        if now - sample_time < TREND_WINDOW:
            return rates
        factor = 1 / math.expm1((now - sample_time) / TIME_CONSTANT)
        return {
            region: rate + factor * max(0.0, (1 - TREND_NOISE) * rate - old_rates.get(region, rate))
            for region, rate in rates.items()
        }

    def _update_substitutes(
        self, regions: Mapping[str, Sequence[MemberState]], peer_counts: Mapping[str, int] | None
    ) -> None:
        if peer_counts is None:
            self.substitute_ids = ()
            return
        chosen = {
            region: self._choose_substitute_ids(states, peer_counts.get(region, 0))
            for region, states in regions.items()
        }
        spare_count = sum(len(regions[region]) - len(ids) for region, ids in chosen.items())
        if spare_count < (1 if self.substitute_ids else MIN_STANDBY_COUNT):
            self.substitute_ids = ()
            return
        old_ids = self.substitute_ids
        for region, ids in chosen.items():
            if not set(ids).issubset(old_ids):
                self._surplus_times.pop(region, None)
        self.substitute_ids = _replace_ids(old_ids, [i for ids in chosen.values() for i in ids])

    def _choose_substitute_ids(
        self, states: Sequence[MemberState], peer_count: int
    ) -> list[MemberId]:
        """Return those of one region. A failed one stays if no other member could replace it."""
        old_count = sum(state.member.id in self.substitute_ids for state in states)
        min_count, max_count = (
            count_substitutes(peer_count, len(states), link_count)
            for link_count in (MAX_SUBSTITUTE_LINK_COUNT, MIN_SUBSTITUTE_LINK_COUNT)
        )
        voter_count = sum(state.member.is_voter for state in states)
        count = max(PARTNER_COUNT, voter_count, min_count, min(old_count, max_count))
        chosen: list[MemberState] = []
        hosts: set[str] = set()

        def is_usable(state: MemberState) -> bool:
            if state.member.id in self.substitute_ids:
                return not (state.has_failed or state.is_leaving)
            return _can_serve_reads(state)

        def rank_candidate(state: MemberState) -> tuple[bool, ...]:
            member = state.member
            return (
                not is_usable(state),
                len(hosts) == 1 and member.peer.host in hosts,
                not (member.is_voter and is_usable(state)),
                member.id not in self.substitute_ids,
                not state.is_proven,
                member.id in self.standby_ids,
                member.peer.host in hosts,
            )

        candidates = list(states)
        while candidates and len(chosen) < count:
            chosen.append(min(candidates, key=rank_candidate))
            candidates.remove(chosen[-1])
            hosts.add(chosen[-1].member.peer.host)
        return [state.member.id for state in chosen]

    def _choose_standby_ids(
        self, region: str, states: Sequence[MemberState], rate: float, now: float, delay: float
    ) -> list[MemberId]:
        """Readers are added at once, and removed once they have been surplus for `delay`."""
        substitute_count = sum(state.member.id in self.substitute_ids for state in states)
        readers, learners = [], []
        for state in states:
            if state.member.is_voter or state.member.id in self.substitute_ids:
                readers.append(state)
            elif not state.member.is_absent:
                learners.append(state)
        current = [state for state in learners if state.member.id not in self._demotion_times]
        retained_count = _count_readers(DEMOTION_MARGIN * rate, substitute_count)
        retained = _choose_readers(readers, current, retained_count)
        if len(retained) == len(current):
            self._surplus_times.pop(region, None)
        elif now >= self._surplus_times.setdefault(region, now) + delay:
            del self._surplus_times[region]
            current = retained
        standby = [state for state in learners if state not in current]
        count = _count_readers(rate, substitute_count)
        promoted = _choose_readers(readers + current, standby, count)
        return [state.member.id for state in standby if state not in promoted]


def count_substitutes(peer_count: int, member_count: int, link_count: int) -> int:
    """Return how many of a region's `member_count` members accept at most `link_count` links each.

    Of the links that its `peer_count` peers need to n substitutes, n / `member_count` are paired.
    """
    total_count = PARTNER_COUNT * peer_count
    return math.ceil(total_count / (link_count + total_count / member_count))


def _count_readers(rate: float, substitute_count: int) -> int:
    excess = max(0.0, rate / (PROMOTION_SHARE * READER_SEARCH_RATE) - substitute_count)
    return substitute_count + math.ceil(excess / FURTHER_READER_SHARE)


def _can_serve_reads(state: MemberState) -> bool:
    return state.is_healthy and state.silence < MAX_READER_SILENCE and not state.is_leaving


def _choose_readers(
    readers: Sequence[MemberState], candidates: Sequence[MemberState], count: int
) -> list[MemberState]:
    """Return the `candidates` with which `count` members can serve reads, as far as there are any.

    A peer is paired with adjacent slots, so a reader between two standby members takes most calls.
    """
    serving = list(filter(_can_serve_reads, readers))
    remaining = list(filter(_can_serve_reads, candidates))
    chosen: list[MemberState] = []
    slots = Counter(state.member.slot for state in serving)

    def rank_candidate(state: MemberState) -> tuple[bool, int]:
        slot = state.member.slot or 0
        return state.is_lagging, slots[slot - 1] + slots[slot + 1]

    while remaining and len(serving) + len(chosen) < count:
        chosen.append(min(remaining, key=rank_candidate))
        remaining.remove(chosen[-1])
        slots[chosen[-1].member.slot] += 1
    return chosen


def _replace_ids(
    old_ids: Sequence[MemberId], new_ids: Collection[MemberId]
) -> tuple[MemberId, ...]:
    """Return `new_ids`, each at its index in `old_ids` or else at the first vacant one."""
    added_ids = iter([member_id for member_id in new_ids if member_id not in old_ids])
    ids = [i if i in new_ids else next(added_ids, VACANT_ID) for i in old_ids]
    ids += added_ids
    while ids and ids[-1] == VACANT_ID:
        ids.pop()
    return tuple(ids)
