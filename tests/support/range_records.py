"""Builds members and range records for the routing tests."""

from topicring.curve.interval import KEY_SPACE
from topicring.model.ring import Member, PeerInfo, RangeLoad, RangeRecord, generate_id
from topicring.model.slots import assign_slots


def build_member(rng, region, host_count=16):
    member_id = generate_id(rng)
    host = f"{region}-{rng.randrange(host_count)}"
    return Member(member_id, PeerInfo(f"peer-{member_id}", "", host, region), is_voter=False)


def build_record(rng, counts):
    """`counts` has the number of members in each region."""
    members = [build_member(rng, f"r{i}") for i, count in enumerate(counts) for _ in range(count)]
    return RangeRecord(
        generate_id(rng), KEY_SPACE, 1, 1, assign_slots(members), 1, 1, 1, RangeLoad()
    )
