"""The balancing policy. Pure: a range map goes in, and an action for one group comes out.

Each leader derives a plan for the whole ring from its own map, and performs only its group's part.
Maps are seconds stale, so an action is taken only after the plan has contained it for some time.
"""

import dataclasses
import math
import random
from collections import Counter
from collections.abc import Container, Sequence

from msgspec.structs import replace

from topicring.balancing.actions import (
    Action,
    Align,
    Claim,
    Cut,
    Donate,
    Merge,
    ReleaseMembers,
    Shift,
    Split,
)
from topicring.balancing.alignment import compute_alignment_probability
from topicring.balancing.capacity import TARGET_USE, CapacityModel
from topicring.balancing.counts import compute_range_count
from topicring.balancing.history import STALL_TIMEOUT, RingHistory
from topicring.balancing.members import (
    PREFERENCE_PROBABILITY,
    MemberQuotas,
    choose_range,
    count_donors,
    find_placement_recipients,
    list_spreading_learners,
    plan_donations,
)
from topicring.balancing.partners import PartnerFailures
from topicring.balancing.proposals import (
    DONATION_DELAY,
    REGROUPING_MERGE_DELAY,
    REPAIR_DELAY,
    Proposals,
    build_split_cut,
    propose_alignment,
    propose_merge,
    propose_release_merge,
    propose_repair_merge,
    propose_shift,
    propose_split,
)
from topicring.balancing.ranges import BYPASS_RATIO, RangeLimits, is_write_hot, plan_ranges
from topicring.balancing.regions import plan_region_moves
from topicring.balancing.regrouping import RegroupingPlan, plan_regrouping
from topicring.balancing.view import MAX_USE, MIN_EXCESS_ROWS, RingView, get_current_records
from topicring.gossip.range_map import RangeMap
from topicring.model.manifest import Manifest
from topicring.model.ring import (
    VOTER_COUNT,
    GroupId,
    Member,
    PeerInfo,
    RangeRecord,
    can_adopt_keys,
    would_merge_exclude_peers,
)
from topicring.protocol.membership_messages import ClaimRequest
from topicring.replica.writes.pacing import GrowthLimit

PLACEMENT_INTERVAL = 8.0
PLACEMENT_SAMPLE_SIZE = 50  # The ranges of one check. All of 256 would take 30 ms.
# The wait after an alignment that changed nothing doubles between these.
MIN_ALIGNMENT_BACKOFF = 2.0
MAX_ALIGNMENT_BACKOFF = 300.0
IDLE_PLANNING_INTERVAL = 4.0  # While the map has no structural change, and no action is pending.
# Sizes relative to the fair size.
LIMITED_SIZE_RATIO = 4.0  # Above this, a range slows bulk writes until it has split.
# A range of this size must split in any case. So spare groups need not queue for the largest one.
CLAIMED_SIZE_RATIO = 1.6
# Above this share of its capacity, a range slows bulk writes while peers are being regrouped.
MAX_REGROUPING_USE = 0.25
# A nearly full range expects a handoff for this long, which outlasts the exclusion of a neighbour.
SHEDDING_TIMEOUT = 90.0


def choose_group(
    manifest: Manifest,
    range_map: RangeMap,
    peer: PeerInfo,
    rng: random.Random,
    avoided_ids: Container[GroupId] = (),
) -> RangeRecord | None:
    """Return the group that `peer` should ask for admission; None if the map is empty.

    `avoided_ids` are groups that recently failed to admit it. They are a last resort.
    """
    records = get_current_records(range_map)
    if not records:
        return None
    view = RingView(manifest, records)
    if rng.random() < PREFERENCE_PROBABILITY:
        for record in view.records:
            is_listed = any(member.peer.name == peer.name for member in record.members)
            if is_listed and record.group_id not in avoided_ids:
                return record
    # If a merge released this peer, then the rest of its group is missing from the map too.
    range_count = compute_range_count(manifest, view.peer_count + view.group_size)
    limits = RangeLimits(range_count, view.range_count, trigger_ratio=math.inf)
    plan = plan_ranges(view, limits, avoided_ids)
    return view.records[choose_range(view, plan, peer, rng, avoided_ids)]


class Balancer:
    def __init__(self, manifest: Manifest, rng: random.Random) -> None:
        self.is_assigned = False  # Whether the last plan had a part for this group.
        self.partner_failures = PartnerFailures()
        self.suitable_names: frozenset[str] | None = None  # See `find_suitable_names`.
        self._fair_share = 1.0  # This range's fair size over the mean.
        self._growth_limit = GrowthLimit()  # As of the last plan.
        # The generation, and when the range was last new or not nearly full.
        self._last_progress = -1, -math.inf
        self._manifest = manifest
        self._rng = rng
        self._map_revision: int | None = None
        self._planned_at = -math.inf
        self._history = RingHistory()
        self._proposed_since: dict[type, float] = {}
        self._delay_factor = rng.uniform(1.0, 1.5)
        self._last_recipient: tuple[GroupId, tuple[int, ...]] | None = None
        self._donated_at = 0.0
        self._next_placement_check: float | None = None
        self._last_alignment: tuple[int, float, float] | None = None  # Generation, time, backoff.
        self._alignment_probability = 1.0

    def get_growth_limit(self, own: RangeRecord, range_map: RangeMap) -> GrowthLimit:
        """Also limit the range of `own` above LIMITED_SIZE_RATIO, in a handoff or not."""
        sizes = [route.record.load.byte_count for route in range_map.routes]
        max_total = LIMITED_SIZE_RATIO * self._fair_share * sum(sizes)
        is_large = own.load.byte_count * len(sizes) > max_total > 0
        if is_large and own.load.descriptor_count > MIN_EXCESS_ROWS:
            return self._growth_limit._replace(is_limited=True)
        return self._growth_limit

    def is_plan_due(self, range_map: RangeMap, now: float) -> bool:
        """Return False if `plan_action` would return at once."""
        has_changed = range_map.structure_revision != self._map_revision
        is_expired = now >= self._planned_at + IDLE_PLANNING_INTERVAL
        return has_changed or is_expired or bool(self._proposed_since)

    def plan_action(
        self, own: RangeRecord, range_map: RangeMap, now: float, leaving_count: int
    ) -> Action | None:
        """Return what the group of `own` should do now.

        Call it about once a second, and more often while `is_assigned`.
        """
        if not range_map.is_complete or own.load.handoff is not None:
            self.is_assigned = False
            return None
        if not self.is_plan_due(range_map, now):
            return None
        self._map_revision, self._planned_at = range_map.structure_revision, now
        if gossiped := range_map.get_record(own.group_id):
            # Fresher figures would give a plan that no other leader has. During a load, each
            # leader would take its own range for the largest.
            load = replace(own.load, query_rate=gossiped.load.query_rate)
            if gossiped.generation == own.generation:
                row_count, byte_count = gossiped.load.descriptor_count, gossiped.load.byte_count
                load = replace(load, descriptor_count=row_count, byte_count=byte_count)
            own = replace(own, load=load)
        view = RingView(self._manifest, get_current_records(range_map) | {own.group_id: own})
        previous, self._proposed_since = self._proposed_since, {}
        for action, delay in self._propose_actions(view, own, now, leaving_count):
            if isinstance(action, Shift | Merge):
                if not can_adopt_keys(own.members, action.target.members):
                    continue
                if isinstance(action, Merge) and would_merge_exclude_peers(own, view.records):
                    continue
                if self.partner_failures.is_avoided(action.target, now):
                    delay = math.inf
            self.is_assigned = True
            key = type(action)
            since = self._proposed_since[key] = previous.get(key, now)
            if now - since >= delay * self._delay_factor:
                # Actions of lower priority were not evaluated, and keep their start times.
                self._proposed_since = previous | self._proposed_since
                del self._proposed_since[key]
                # Jitter separates two groups that refuse each other's concurrent handoffs.
                self._delay_factor = self._rng.uniform(0.75, 1.5)
                if isinstance(action, Donate):
                    self._last_recipient = action.target.group_id, action.target.version
                    self._donated_at = now
                elif isinstance(action, Align):
                    if self._rng.random() >= self._alignment_probability:
                        self._planned_at = -math.inf
                        return None
                    backoff = 2 * self._get_alignment_backoff(own)[1] or MIN_ALIGNMENT_BACKOFF
                    self._last_alignment = own.generation, now, min(backoff, MAX_ALIGNMENT_BACKOFF)
                if isinstance(action, Shift | Split):
                    cut = dataclasses.replace(action.cut, size=view.measured_sizes[own.group_id])
                    return dataclasses.replace(action, cut=cut)
                return action
        return None

    def choose_claim(
        self,
        range_map: RangeMap,
        now: float,
        avoided_ids: Container[GroupId],
        members: Sequence[Member] = (),
        is_bypass: bool = False,
    ) -> Claim | None:
        """Return the part of a range that the group of `members`, without keys, should ask for."""
        if not (records := get_current_records(range_map)):
            return None
        view = RingView(self._manifest, records)
        self._history.update_limits(view, now)
        stalled_ids, sizes = self._history.get_stalled_ids(), view.sizes
        capacity = view.capacity_model.compute_group_capacity(members)
        indices = [
            index
            for index, record in enumerate(view.records)
            if record.group_id not in avoided_ids and record.group_id not in stalled_ids
        ]
        min_fair_size = BYPASS_RATIO * TARGET_USE * capacity
        if is_bypass and (large := [i for i in indices if view.fair_sizes[i] > min_fair_size]):
            return Claim(view.records[large[-1]], 2, "rows")
        indices = [index for index in indices if sizes[index] / 2 <= MAX_USE * capacity] or indices
        if hot := [index for index in indices if is_write_hot(view, index)]:
            return Claim(view.records[self._rng.choice(hot)], 2, "writes")
        if not indices:
            return None
        fair_size = max(1.0, max(view.fair_sizes[index] for index in indices))
        min_size = min(CLAIMED_SIZE_RATIO * fair_size, max(sizes[i] for i in indices))
        indices = [index for index in indices if sizes[index] >= min_size]
        [index] = self._rng.choices(indices, [1 + sizes[index] for index in indices])
        piece_count = max(2, round(sizes[index] / fair_size))
        return Claim(view.records[index], piece_count, "rows")

    def build_claim_cut(self, own: RangeRecord, range_map: RangeMap, request: ClaimRequest) -> Cut:
        """Return the part of the range of `own` that `request` asks for, as far as it fits."""
        records = (get_current_records(range_map) | {own.group_id: own}).values()
        model = CapacityModel(self._manifest.dimensions, records)
        max_size = TARGET_USE * model.compute_group_capacity(request.claimant.members)
        size = model.measure_size(own)
        cut = build_split_cut(request.piece_count, request.basis, max_size / max(1.0, *size))
        return dataclasses.replace(cut, size=size)

    def _propose_actions(
        self, view: RingView, own: RangeRecord, now: float, leaving_count: int
    ) -> Proposals:
        index = view.records.index(own)
        limits = self._history.update_limits(view, now)
        stalled_ids = self._history.get_stalled_ids()
        regrouping = self._plan_regrouping(view, index, stalled_ids, now)
        is_split_due = view.range_count < limits.min_count
        if is_regrouping := self._history.is_regrouping(now):
            # The last split would take the learners that the exchanges need.
            limits = dataclasses.replace(limits, min_count=limits.min_count - 1)
        plan = plan_ranges(view, limits, stalled_ids, self._history.get_suspect_ids())
        quotas = MemberQuotas(view, plan, self._history.are_members_moving(now))
        donations = plan_donations(view, plan, quotas, stalled_ids)
        voter_donations: Counter[tuple[int, int]] = Counter()
        if view.ineligible_voter_count:
            voter_donations = plan_donations(view, plan, quotas, stalled_ids, for_voting=True)
        moves = voter_donations | donations
        self._history.track_assignments(view, plan, [*moves, *regrouping.moves], now)
        self.is_assigned = plan.piece_counts[index] > 1

        yield from propose_repair_merge(
            view, index, donations, leaving_count, self.partner_failures
        )
        yield from propose_release_merge(view, index, donations)
        for (donor, recipient), movers in regrouping.moves.items():
            if donor == index and self._can_donate_to(record := view.records[recipient], now):
                yield Donate(record, len(movers), names=frozenset(movers)), DONATION_DELAY
        for (donor, recipient), count in moves.items():
            if donor == index and self._can_donate_to(view.records[recipient], now):
                is_repair = view.voter_slot_counts[recipient] < VOTER_COUNT
                delay = DONATION_DELAY if view.has_data and not is_repair else REPAIR_DELAY
                voter_count = voter_donations[donor, recipient]
                names = _find_movable_names(view, index, recipient)
                record, for_voting = view.records[recipient], voter_count > 0
                yield Donate(record, voter_count or count, for_voting, names), delay
                if is_repair:
                    return
        is_stable = view.range_count >= limits.min_count and not self._is_ring_changing(view, now)
        # Nothing guarantees that the next split forms better groups. This merge ends the group
        # that has seen the rows grow, so it cannot repeat while their number stays the same.
        is_due = is_stable and self._history.have_rows_grown
        if regrouping.merge and regrouping.merge[0] == index and is_due:
            yield ReleaseMembers(view.records[regrouping.merge[1]]), REGROUPING_MERGE_DELAY
        for source, target in plan.merge_targets.items():
            if target == index:
                # Neighbours of similar size swap roles as they grow, so the delay runs for both.
                yield propose_merge(view, plan, source)[0], math.inf
        if index in plan.merge_targets:
            yield propose_merge(view, plan, index)
        elif plan.piece_counts[index] > 1:
            is_growing = self._history.is_peer_count_rising(now)
            yield from propose_split(view, index, plan.piece_counts[index], is_growing)
            if index in plan.shifts:
                yield from propose_shift(view, index, *plan.shifts[index])
        elif index in plan.shifts:
            yield from propose_shift(view, index, *plan.shifts[index])
        elif view.live_counts[index] > quotas.for_load[index] and not (
            is_regrouping and is_split_due  # The split would take the same learners back.
        ):
            if not (plan.merge_targets or plan.has_splits or limits.spare_count):
                yield from self._propose_region_move(view, quotas, index, now)
            yield from self._propose_placement(view, index, now)
        if plan.is_empty and not limits.is_loading and now >= sum(self._get_alignment_backoff(own)):
            self._alignment_probability = compute_alignment_probability(view, limits.handoff_budget)
            if self._alignment_probability:
                yield from propose_alignment(view, index)

    def _plan_regrouping(
        self, view: RingView, index: int, stalled_ids: Container[GroupId], now: float
    ) -> RegroupingPlan:
        """Also update what the group's other tasks need to know of the capacities."""
        regrouping = plan_regrouping(view, stalled_ids)
        if regrouping.excluded_names:
            self._history.record_regrouping(now)
            names = regrouping.promoted_names | regrouping.excluded_names
            view.reserve_learners(names, regrouping.supplier_indices)
        self.suitable_names = regrouping.find_suitable_names(view, index)
        self._fair_share = view.fair_sizes[index] / view.mean_size if view.is_constrained else 1.0
        is_regrouping = self._history.is_regrouping(now) or regrouping.merge is not None
        self._growth_limit = self._build_growth_limit(view, index, is_regrouping, now)
        return regrouping

    def _build_growth_limit(
        self, view: RingView, index: int, is_regrouping: bool, now: float
    ) -> GrowthLimit:
        record, capacity = view.records[index], view.capacities[index]
        size = view.measured_sizes[record.group_id]
        max_size = max(view.max_sizes[index], view.fair_sizes[index] + MIN_EXCESS_ROWS)
        if max(size) <= max_size or record.generation != self._last_progress[0]:
            self._last_progress = record.generation, now
        if capacity == math.inf:
            return GrowthLimit()
        return GrowthLimit(
            is_limited=is_regrouping and max(size) > MAX_REGROUPING_USE * capacity,
            max_use=max_size / capacity if view.range_count > 1 else math.inf,
            row_use=size.by_rows / capacity / max(1, record.load.descriptor_count),
            byte_use=size.by_bytes / capacity / (record.load.byte_count or math.inf),
            is_overdue=now > self._last_progress[1] + SHEDDING_TIMEOUT,
        )

    def _is_ring_changing(self, view: RingView, now: float) -> bool:
        """Return whether peers may be about to become learners."""
        history = self._history
        return (
            view.has_spare_groups or history.is_regrouping(now) or history.are_members_moving(now)
        )

    def _get_alignment_backoff(self, own: RangeRecord) -> tuple[float, float]:
        """Return the time of the last alignment and the wait after it; zeros if `own` changed."""
        last = self._last_alignment
        return last[1:] if last and last[0] == own.generation else (0.0, 0.0)

    def _can_donate_to(self, target: RangeRecord, now: float) -> bool:
        """Return False while the last donation may be on its way to `target`."""
        # After a failed donation, an idle recipient never publishes again.
        is_expired = now > self._donated_at + STALL_TIMEOUT
        return is_expired or self._last_recipient != (target.group_id, target.version)

    def _propose_region_move(
        self, view: RingView, quotas: MemberQuotas, index: int, now: float
    ) -> Proposals:
        """The move must not worsen the spread, or `_propose_placement` would undo it."""
        for donor, recipient, region in plan_region_moves(view, quotas):
            if donor == index and self._can_donate_to(record := view.records[recipient], now):
                peers = list_spreading_learners(view, index, recipient, min_gain=0)
                if names := frozenset(peer.name for peer in peers if peer.region == region):
                    yield Donate(record, 1, names=names), DONATION_DELAY
                    return

    def _propose_placement(self, view: RingView, index: int, now: float) -> Proposals:
        if self._next_placement_check is None:
            self._next_placement_check = now + DONATION_DELAY
        if now < self._next_placement_check:
            return
        self._next_placement_check = now + PLACEMENT_INTERVAL * self._rng.uniform(0.5, 1.5)
        indices: Sequence[int] = range(len(view.records))
        if len(indices) > PLACEMENT_SAMPLE_SIZE:
            indices = sorted({index, *self._rng.sample(indices, PLACEMENT_SAMPLE_SIZE)})
        if recipients := find_placement_recipients(view, index, indices):
            recipient = self._rng.choice(recipients)
            # Every group with a suitable learner sees this recipient; about two should respond.
            donor_count = count_donors(view, recipient, indices)
            is_chosen = self._rng.random() * donor_count < 2 * len(recipients)
            if is_chosen and self._can_donate_to(view.records[recipient], now):
                peers = list_spreading_learners(view, index, recipient, min_gain=1)
                names = frozenset(peer.name for peer in peers)
                yield Donate(view.records[recipient], 1, names=names), 0.0


def _find_movable_names(view: RingView, donor: int, recipient: int) -> frozenset[str] | None:
    if not view.is_constrained:
        return None
    return frozenset(member.peer.name for member in view.list_movable_learners(donor, recipient))
