"""Members, records and whole rings for unit tests."""

from topicring.curve.interval import KEY_BYTES, KEY_SPACE_END, Interval
from topicring.gossip.range_map import RangeMap
from topicring.model.ring import VOTER_COUNT, Member, PeerInfo, RangeLoad, RangeRecord


def build_interval(start, end, slot_count=16):
    """Return slots `start` to `end` of a key space with `slot_count` equal slots."""

    def build_boundary(slot):
        if slot == slot_count:
            return KEY_SPACE_END
        return ((slot << 8 * KEY_BYTES) // slot_count).to_bytes(KEY_BYTES)

    return Interval(build_boundary(start), build_boundary(end))


def build_member(member_id, is_voter=False, host="host", region="region", name=None):
    name = name or f"peer-{member_id}"
    return Member(member_id, PeerInfo(name, f"{name}:7000", host, region), is_voter)


def build_record(group_id, interval, generation=1, member_count=5, sequence=1, **load):
    members = tuple(
        build_member(100 * group_id + index, is_voter=index < VOTER_COUNT)
        for index in range(member_count)
    )
    return RangeRecord(
        group_id, interval, generation, 1, members, 1, sequence, members[0].id, RangeLoad(**load)
    )


def build_map(records):
    range_map = RangeMap()
    for record in records:
        range_map.merge_record(record)
    return range_map
