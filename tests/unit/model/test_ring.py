from topicring.curve.interval import KEY_SPACE
from topicring.model.ring import Member, PeerInfo, RangeLoad, RangeRecord


def test_absent_member_counts_for_the_protocol_version_of_a_record():
    """It may return, and must then understand the group's log."""
    older, newer = (
        Member(version, PeerInfo(f"p{version}", "", "", "", version=version), is_voter=True)
        for version in (5, 6)
    )
    fields = 1, KEY_SPACE, 1, 1, (newer,), 1, 1, newer.id, RangeLoad()
    assert RangeRecord(*fields).protocol_version == 6
    assert RangeRecord(*fields, absent_members=(older,)).protocol_version == 5
