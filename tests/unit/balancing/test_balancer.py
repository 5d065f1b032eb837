"""Single decisions of the balancer, on fixed maps."""

import random
from collections import Counter

import pytest
from msgspec.structs import replace

from tests.support.builders import build_interval, build_map, build_member, build_record
from topicring.balancing.actions import Claim, Donate, Merge, Relocate, Shift, Split
from topicring.balancing.balancer import Balancer, choose_group
from topicring.balancing.counts import compute_group_size, compute_range_count
from topicring.balancing.history import (
    MAX_ELECTION_WAIT,
    MIN_HANDOFF_LIMIT,
    REPLAY_WAIT,
    RingHistory,
)
from topicring.balancing.proposals import SHIFT_WINDOW
from topicring.balancing.ranges import TRIGGER_RATIO, RangeLimits, plan_ranges
from topicring.balancing.view import RingView
from topicring.model.manifest import Manifest
from topicring.model.ring import HandoffSummary
from topicring.model.slots import assign_slots

MANIFEST = Manifest(exchange_id="test")
SHIFTS_ONLY = RangeLimits(min_count=1, max_count=1000, trigger_ratio=TRIGGER_RATIO)


def build_ring(row_counts, member_counts=None):
    member_counts = member_counts or [5] * len(row_counts)
    return [
        build_record(
            index + 1,
            build_interval(index, index + 1, len(row_counts)),
            member_count=member_counts[index],
            descriptor_count=row_count,
        )
        for index, row_count in enumerate(row_counts)
    ]


def set_load(records, index, **changes):
    records[index] = replace(records[index], load=replace(records[index].load, **changes))


def collect_actions(records, duration=12, leaving_count=0, manifest=MANIFEST):
    """Return the actions of each range that has any, by index, while the map stays the same."""
    range_map, actions = build_map(records), {}
    for index, record in enumerate(records):
        balancer = Balancer(manifest, random.Random(index))
        for now in range(duration):
            if action := balancer.plan_action(record, range_map, now, leaving_count):
                actions.setdefault(index, []).append(action)
    return actions


def count_choices(records, peer):
    range_map, rng = build_map(records), random.Random(1)
    return Counter(choose_group(MANIFEST, range_map, peer, rng).group_id for _ in range(200))


@pytest.mark.parametrize(
    ("peer_count", "group_size", "range_count"),
    [
        (3, 5, 1),
        (9, 5, 1),
        (10, 5, 2),
        (15, 5, 3),
        (200, 5, 36),
        (500, 10, 50),
        (1000, 20, 50),
        (4000, 20, 200),
    ],
)
def test_automatic_sizes(peer_count, group_size, range_count):
    assert compute_group_size(MANIFEST, peer_count) == group_size
    assert compute_range_count(MANIFEST, peer_count) == range_count


def test_range_count_never_falls_when_a_peer_joins():
    counts = [compute_range_count(MANIFEST, peer_count) for peer_count in range(5000)]
    assert counts == sorted(counts)


def test_fixed_group_size_sets_the_range_count():
    assert compute_range_count(replace(MANIFEST, group_size=10), 1000) == 100


@pytest.mark.parametrize("row_counts", [[0, 0, 0], [300, 0, 0], [11_500, 9_000, 9_500]])
def test_balanced_or_tiny_ring_does_nothing(row_counts):
    assert collect_actions(build_ring(row_counts), duration=100) == {}


def test_oversized_range_shifts_toward_free_capacity():
    records = build_ring([10_800, 14_000, 10_800, 4_400])
    actions = collect_actions(records)
    assert list(actions) == [1, 2]
    assert actions[2][0].target == records[3]
    shift = actions[1][0]
    assert (shift.target, shift.cut.side) == (records[2], "high")
    assert shift.cut.min_fraction < 3_000 / 14_000 < shift.cut.max_fraction


def test_shifts_terminate_wherever_the_boundaries_fall_in_their_windows():
    rng = random.Random(1)
    for _ in range(500):
        records = build_ring(rng.choices([3_000, 9_500, 10_500, 11_500, 12_000, 13_000], k=14))
        view = RingView(MANIFEST, {record.group_id: record for record in records})
        sizes, shift_count, offset = view.sizes, 0, rng.choice([-1, 0, 1])
        while max(sizes) > TRIGGER_RATIO * view.mean_size:
            shifts = plan_ranges(view, SHIFTS_ONLY, stalled_ids=()).shifts
            source, (target, row_count) = rng.choice(list(shifts.items()))
            row_count += offset * min(SHIFT_WINDOW * view.mean_size, row_count / 2)
            sizes[source] -= row_count
            sizes[target] += row_count
            shift_count += 1
            assert shift_count < 200


def test_distant_capacity_is_reached_by_a_relocation():
    records = build_ring([20_000, *[10_800] * 4, 1_000, 5_800], [9, *[5] * 6])
    actions = collect_actions(records)
    assert {index: group_actions[0] for index, group_actions in actions.items()} == {
        5: Relocate(records[6])
    }
    claim = Balancer(MANIFEST, random.Random(1)).choose_claim(build_map(records), 0.0, ())
    assert claim == Claim(records[0], 2, "rows")


@pytest.mark.parametrize(("size", "is_relocated"), [(116_000, False), (130_000, True)])
def test_relocation_must_reduce_the_largest_range(size, is_relocated):
    records = build_ring([56_000, 64_000, 68_000, 64_000, 60_000, size])
    set_load(records, 4, write_rate=15)
    set_load(records, 5, write_rate=80)  # Too many writes for a shift, and too few for a split.
    view = RingView(MANIFEST, {record.group_id: record for record in records})
    assert bool(plan_ranges(view, RangeLimits(6, 6, TRIGGER_RATIO), ()).relocating) == is_relocated


def test_neighbours_that_swap_roles_still_merge():
    balancer, actions = Balancer(MANIFEST, random.Random(1)), []
    for now in range(12):
        records = build_ring([20_000, *[10_800] * 4, *[3_000, 3_800][:: 1 if now % 2 else -1]])
        actions.append(balancer.plan_action(records[5], build_map(records), now, 0))
    assert Relocate in map(type, actions)


def test_shifts_do_not_cross_a_stalled_group():
    records = build_ring([10_000, 10_800, 14_000, 10_800, 4_400])
    view = RingView(MANIFEST, {record.group_id: record for record in records})
    shifts = plan_ranges(view, SHIFTS_ONLY, {records[3].group_id}).shifts
    assert {source: target for source, (target, _) in shifts.items()} == {2: 1, 1: 0}


def test_shifts_between_other_ranges_do_not_rely_on_a_group_that_has_stalled():
    records = build_ring([13_000, 13_000, 4_000])
    view = RingView(MANIFEST, {record.group_id: record for record in records})
    assert plan_ranges(view, SHIFTS_ONLY, ()).shifts.keys() == {0, 1}
    assert plan_ranges(view, SHIFTS_ONLY, (), {records[2].group_id}).shifts.keys() == {1}


def test_merge_is_not_chosen_if_its_members_would_copy_more_rows_than_it_saves():
    records = build_ring([14_000, *[11_000] * 4, 2_000])
    view = RingView(MANIFEST, {record.group_id: record for record in records})
    plan = plan_ranges(view, RangeLimits(6, 6, TRIGGER_RATIO), stalled_ids=())
    assert not plan.merge_targets
    assert plan.shifts == {source: (source + 1, pytest.approx(3_000)) for source in range(5)}


def test_peer_in_two_records_counts_once():
    records = build_ring([10_000] * 3)
    records[0] = replace(records[0], members=records[0].members + records[1].members)
    view = RingView(MANIFEST, {record.group_id: record for record in records})
    assert RingHistory().update_limits(view, now=0.0) == RangeLimits(3, 3, TRIGGER_RATIO)


def test_only_the_largest_range_splits_when_the_ring_grows():
    actions = collect_actions(build_ring([9_000, 11_000, 10_000], [5, 11, 5]))
    assert list(actions) == [1]
    assert isinstance(actions[1][0], Split)


def test_write_hot_range_splits_by_writes():
    records = build_ring([10_000] * 6, [5, 5, 10, 5, 5, 5])
    set_load(records, 2, write_rate=800.0)
    assert collect_actions(records)[2][0].cut.basis == "writes"


def test_damaged_group_gets_one_donation_until_it_publishes_again():
    records = build_ring([10_000] * 3, [5, 5, 8])
    set_load(records, 0, unreachable_ids=(101, 102))
    assert collect_actions(records) == {2: [Donate(records[0], 2)]}


def test_only_donor_repeats_a_donation_that_never_arrives():
    records = build_ring([10_000] * 2, [2, 8])
    assert collect_actions(records, duration=75)[1].count(Donate(records[0], 3)) == 2


@pytest.mark.parametrize("change_time", range(10, 30, 2))
def test_group_without_a_donor_for_its_split_does_not_count_as_stalled(change_time):
    """Otherwise two groups take turns, and each is stalled just while the other needs it."""
    own, larger = build_ring([3_000, 5_000], [8, 8])
    balancer, late_actions = Balancer(MANIFEST, random.Random(0)), []
    for now in range(90):
        if now == change_time:
            own = replace(own, configuration_index=own.configuration_index + 1)
        action = balancer.plan_action(own, build_map([own, larger]), now, 0)
        late_actions += [action] * (now >= 60)
    assert Donate(larger, 2) in late_actions


def test_damaged_group_merges_late_unless_a_member_is_leaving():
    records = build_ring([9_000, 10_000, 11_000])
    set_load(records, 1, unreachable_ids=(201,))
    assert collect_actions(records) == {}
    assert collect_actions(records, duration=30)[1][0] == Merge(records[0])
    assert collect_actions(records, duration=6, leaving_count=1)[1][0] == Merge(records[0])


def test_another_group_replaces_a_donor_that_does_not_act():
    records = build_ring([10_000] * 3, [5, 6, 8])
    set_load(records, 0, unreachable_ids=(101,))
    assert list(collect_actions(records)) == [2]
    assert collect_actions(records, duration=25)[1] == [Donate(records[0], 1)]


def test_incomplete_map_gives_no_action():
    assert collect_actions(build_ring([50_000, 0, 0])[:2]) == {}


def test_joiner_prefers_repair_and_its_previous_group_but_not_always():
    records = build_ring([10_000] * 4)
    assert 160 < count_choices(records, records[1].members[3].peer)[2] < 200
    set_load(records, 2, unreachable_ids=(301,))
    assert 160 < count_choices(records, build_member(1).peer)[3] < 200
    assert choose_group(MANIFEST, build_map([]), build_member(1).peer, random.Random(1)) is None


def test_joiner_always_chooses_a_group_that_needs_it_for_writes():
    records, peer = build_ring([10_000] * 4, [3, 2, 1, 5]), build_member(1).peer
    set_load(records, 3, unreachable_ids=tuple(member.id for member in records[3].members[2:]))
    assert count_choices(records, peer) == {2: 200}
    assert choose_group(MANIFEST, build_map(records), peer, random.Random(1), [2]) == records[2]


def test_joiner_avoids_failed_groups_unless_there_is_no_other():
    records, rng = build_ring([10_000] * 2), random.Random(1)
    set_load(records, 0, unreachable_ids=(101,))
    arguments = MANIFEST, build_map(records), records[0].members[1].peer, rng
    assert all(choose_group(*arguments, avoided_ids=[1]) == records[1] for _ in range(50))
    assert choose_group(*arguments, avoided_ids=[1, 2]) in records


def generate_ring(rng):
    """Return records with arbitrary loads, including handoffs that contradict each other."""
    count = rng.randint(1, 7)
    row_counts = rng.choices([0, 3, 260, 900, 5_000, 400_000], k=count)
    records = build_ring(row_counts, rng.choices([3, 5, 6, 12, 40], k=count))
    for index, record in enumerate(records):
        partner_id = rng.choice(
            [group_id for group_id in range(1, 10) if group_id != record.group_id]
        )
        handoff = HandoffSummary(rng.choice(["source", "target"]), partner_id, record.interval)
        unreachable = record.members[: rng.choice([0, 0, 2, 40])]
        set_load(
            records,
            index,
            query_rate=rng.choice([0.0, 5000.0]),
            write_rate=rng.choice([0.0, 0.0, 5000.0]),
            unreachable_ids=tuple(member.id for member in unreachable),
            handoff=handoff if rng.random() < 0.25 else None,
        )
    return records


def test_every_action_on_an_arbitrary_map_is_executable():
    rng = random.Random(1)
    action_types = set()
    for _ in range(250):
        records = generate_ring(rng)
        assert choose_group(MANIFEST, build_map(records), build_member(1).peer, rng) in records
        for index, actions in collect_actions(records).items():
            for action in actions:
                action_types.add(type(action))
                if isinstance(action, Shift | Split):
                    assert 0 < action.cut.min_fraction < action.cut.max_fraction < 1
                if isinstance(action, Shift | Merge):
                    assert abs(records.index(action.target) - index) == 1
                if isinstance(action, Split | Donate):
                    lowest = 5 if isinstance(action, Split) else 1
                    assert lowest <= action.member_count <= len(records[index].members) - 5
                if isinstance(action, Donate):
                    assert action.target != records[index]
    assert action_types == {Shift, Merge, Relocate, Split, Donate}


def test_joiners_prefer_an_oversized_range_until_it_has_the_members_for_its_splits():
    joiner = build_member(1).peer
    assert count_choices(build_ring([400_000] + [1_000] * 20, [5] + [6] * 20), joiner)[1] > 150
    assert count_choices(build_ring([400_000] + [1_000] * 20, [40] + [6] * 20), joiner)[1] < 80


@pytest.mark.parametrize(("query_rate", "expected_count"), [(0, 20), (50, MIN_HANDOFF_LIMIT)])
def test_queries_limit_the_handoffs_of_the_whole_ring(query_rate, expected_count):
    records = build_ring([13_000, 7_000] * 20, [5, 6] * 20)
    for index in range(len(records)):
        set_load(records, index, query_rate=query_rate)
    assert len(collect_actions(records)) == expected_count
    handoff = HandoffSummary("source", records[39].group_id, build_interval(77, 78, 80))
    set_load(records, 38, handoff=handoff)
    assert len(collect_actions(records)) == expected_count - 1


def test_query_rate_far_below_the_capacity_of_a_group_moves_no_learner():
    records = build_ring([10_000] * 20, [5, 6] * 10)
    for index in range(len(records)):
        set_load(records, index, query_rate=60.0 if index else 250.0)
    assert collect_actions(records) == {}


def test_busy_range_gets_learners_only_once_its_standby_members_are_in_use():
    records = build_ring([10_000] * 50, [10] * 50)
    set_load(records, 0, query_rate=1200.0)
    actions = [action for actions in collect_actions(records).values() for action in actions]
    assert actions and all(action.target == records[0] for action in actions)
    set_load(records, 0, query_rate=1200.0, standby_ids=(records[0].members[-1].id,))
    assert collect_actions(records) == {}


def build_regional_ring(region_counts):
    """Each item of `region_counts` has one group's members in two regions. Voters come first."""
    records = build_ring([10_000] * len(region_counts), list(map(sum, region_counts)))
    for index, (record, (east_count, _)) in enumerate(zip(records, region_counts, strict=True)):
        members = [
            replace(
                member, peer=replace(member.peer, region="east" if rank < east_count else "west")
            )
            for rank, member in enumerate(record.members)
        ]
        records[index] = replace(record, members=assign_slots(members))
    return records


def mark_absent(record, region):
    members = [replace(member, is_absent=member.peer.region == region) for member in record.members]
    return replace(
        record,
        members=tuple(member for member in members if not member.is_absent),
        absent_members=tuple(member for member in members if member.is_absent),
    )


def test_group_with_few_members_in_a_region_gets_a_learner_of_that_region():
    records = build_regional_ring([(10, 10), (14, 6), (6, 14), (9, 11)])
    actions = collect_actions(records, manifest=Manifest(exchange_id="test", group_size=20))
    assert actions.keys() == {1, 2}
    for donor, recipient, region in ((1, 2, "east"), (2, 1, "west")):
        learners = [member.peer for member in records[donor].members if not member.is_voter]
        names = frozenset(peer.name for peer in learners if peer.region == region)
        assert actions[donor] == [Donate(records[recipient], 1, names=names)]


@pytest.mark.parametrize(("donor", "expected_count"), [(0, 1), (1, 0)])
def test_region_move_does_not_undo_a_move_for_the_spread(donor, expected_count):
    """The learner is a second host of region 0 only in range 1, which then has 3 members there."""
    host_numbers = [[2, 5, 1, 0, 3], [1, 2, 4, 6, 4, 5, 3]]
    host_numbers[donor].append(0)
    records = build_ring([1000, 1000], list(map(len, host_numbers)))
    for index, record in enumerate(records):
        members = [
            replace(member, peer=replace(member.peer, host=f"h{number}", region=f"r{number % 4}"))
            for member, number in zip(record.members, host_numbers[index], strict=True)
        ]
        records[index] = replace(record, members=tuple(members))
    learner_name = records[donor].members[-1].peer.name
    actions = collect_actions(records).get(donor, [])
    assert sum(learner_name in action.names for action in actions[:1]) == expected_count


@pytest.mark.parametrize("returned_count", [0, 2])
def test_absent_region_causes_no_action_while_it_is_away_or_returns(returned_count):
    records = build_regional_ring([(10, 10), (8, 10), (12, 10), (10, 10)])
    records[returned_count:] = [mark_absent(record, "west") for record in records[returned_count:]]
    manifest = Manifest(exchange_id="test", group_size=20)
    assert collect_actions(records, duration=100, manifest=manifest) == {}


@pytest.mark.parametrize("election_time", [10, 1000])
def test_handoffs_wait_for_the_replay_of_a_restarted_group(election_time):
    records = build_ring([10_000, 10_000, 5_000])
    restarted = [*records[:2], replace(records[2], sequence=0, leader_id=None)]
    history = RingHistory()

    def has_handoffs(now):
        current = restarted if now < election_time else records
        view = RingView(MANIFEST, {record.group_id: record for record in current})
        return history.update_limits(view, now).handoff_budget > 0

    expected_time = min(election_time, MAX_ELECTION_WAIT) - 1 + REPLAY_WAIT
    assert next(filter(has_handoffs, range(100))) == expected_time
