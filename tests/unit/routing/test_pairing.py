import collections
import itertools
import random

import pytest
from msgspec.structs import replace

from tests.support.range_records import build_member, build_record
from topicring.model.ring import Member
from topicring.model.slots import assign_slots
from topicring.routing.pairing import LINK_BUDGET, GroupLayout, compute_capacity, pair_groups

CAPACITY = compute_capacity(200)


def find_partners(own, other, peer):
    pairs = pair_groups(GroupLayout(own), GroupLayout(other), CAPACITY, peer.region)
    return pairs.get(peer.name, [])


def list_links(own, other):
    return {
        (member.peer, partner)
        for member in own.members
        for partner in find_partners(own, other, member.peer)
    }


def test_few_splits_and_merges_keep_the_capacity():
    assert {compute_capacity(count) for count in range(193, 209)} == {CAPACITY}


def test_both_groups_compute_the_same_links():
    rng = random.Random(0)
    for _ in range(300):
        first, second = (build_record(rng, rng.choices(range(7), k=3)) for _ in range(2))
        links = list_links(first, second)
        assert links == {(partner, peer) for peer, partner in list_links(second, first)}
        assert bool(links) == bool(first.members and second.members)
        for peer, partner in links:
            shared = (
                any(m.peer.region == p.region for m in r.members)
                for p, r in [(peer, second), (partner, first)]
            )
            assert peer.region == partner.region or not all(shared)


def test_equal_groups_give_two_local_partners_on_different_hosts():
    rng = random.Random(0)
    own, *others = (build_record(rng, [5] * 4) for _ in range(200))
    for member in own.members:
        partners = [find_partners(own, other, member.peer) for other in others]
        assert all(peer.region == member.peer.region for partner in partners for peer in partner)
        assert sum(len({peer.host for peer in partner}) >= 2 for partner in partners) >= 0.95 * len(
            others
        )
        assert sum(map(len, partners)) <= 410


@pytest.mark.parametrize("own_counts", [[1, 1, 1, 2], [2, 6, 6, 6], [0, 0, 0, 5], [20] * 4])
def test_link_count_is_bounded_for_any_member_counts(own_counts):
    rng = random.Random(0)
    own = build_record(rng, own_counts)
    others = [build_record(rng, rng.choices(range(9), k=4)) for _ in range(199)]
    counts = collections.Counter(peer for other in others for peer, _ in list_links(own, other))
    assert max(counts.values()) <= LINK_BUDGET + 20


def test_every_member_gets_one_partner_before_any_gets_two():
    rng = random.Random(0)
    for _ in range(50):
        small, large = build_record(rng, [4]), build_record(rng, [8])
        assert len({peer for peer, _ in list_links(large, small)}) == 8


def test_absence_and_replacement_change_no_other_link():
    rng = random.Random(0)
    own, other = build_record(rng, [5, 5]), build_record(rng, [5, 5])
    links, (lost, *remaining) = list_links(own, other), other.members
    absent = replace(lost, is_absent=True)
    assert (
        list_links(own, replace(other, members=tuple(remaining), absent_members=(absent,))) == links
    )
    joiner = replace(build_member(rng, "r0"), peer=replace(lost.peer, name="joiner"))
    members = assign_slots([absent, *remaining, joiner])
    assert [member.slot for member in members] == [None, *(m.slot for m in remaining), lost.slot]
    replaced = replace(other, members=members[1:], absent_members=members[:1])
    expected = {
        (peer, joiner.peer if linked_peer == lost.peer else linked_peer)
        for peer, linked_peer in links
    }
    assert list_links(own, replaced) == expected


@pytest.mark.parametrize("is_absent", [False, True])
def test_new_member_id_keeps_the_slot_of_its_peer(is_absent):
    rng = random.Random(0)
    _, second, third = build_record(rng, [3]).members
    members = [replace(second, is_absent=is_absent), third, Member(1, second.peer, is_voter=False)]
    assert [member.slot for member in assign_slots(members)] == [1, 2, 1]


def test_slots_are_unique_in_each_region_and_stable():
    rng = random.Random(0)
    members = ()
    for _ in range(200):
        kept = [replace(m, is_absent=rng.random() < 0.2) for m in members if rng.random() < 0.9]
        members = assign_slots([*kept, build_member(rng, rng.choice("ab"))])
        assert assign_slots(members) == members
        assert all(m.slot is not None or m.is_absent for m in members)
        for first, second in itertools.combinations(members, 2):
            assert (first.peer.region, first.slot) != (second.peer.region, second.slot) or (
                first.slot is None
            )
