from unittest import mock

import pytest
from msgspec.structs import replace

from topicring.curve.interval import KEY_SPACE
from topicring.membership.peer_limit import check_peer_limit, list_counted_peers
from topicring.model.errors import QuotaExceededError
from topicring.model.ring import Member, PeerInfo, RangeLoad, RangeRecord


def build_peer(name):
    return PeerInfo(name, "", "", "", name.partition("@")[2])


def build_record(*names, **load):
    members = tuple(Member(index, build_peer(name), True) for index, name in enumerate(names))
    return RangeRecord(1, KEY_SPACE, 1, 1, members, 1, 1, 0, RangeLoad(**load))


def check_joiner(peer, max_peers, records, own_members, revoked_name=None):
    context = mock.Mock()
    context.endpoint.is_peer_revoked = lambda other: other.name == revoked_name
    others = list_counted_peers(mock.Mock(get_records=lambda: records), own_members)
    check_peer_limit(context, peer, max_peers, others)


def test_limit_counts_the_credentials_of_one_institution():
    names, new_peer = ("a@lab", "a+2@lab", "b@lab", "a@other"), build_peer("c@lab")
    record = build_record(*names)
    with pytest.raises(QuotaExceededError, match="has 2 peers"):
        check_joiner(new_peer, 2, [record], [])
    with pytest.raises(QuotaExceededError, match="has 3 peers"):
        check_joiner(new_peer, 3, [record], [Member(9, build_peer("d@lab"), False)])
    check_joiner(new_peer, 3, [record], record.members)
    check_joiner(new_peer, 2, [record], [], revoked_name="b@lab")
    with pytest.raises(QuotaExceededError, match="has 2 peers"):  # It may be restarting.
        check_joiner(new_peer, 2, [build_record(*names, unreachable_ids=(2,))], [])
    unwritable = build_record(*names[:3], unreachable_ids=(2,))
    check_joiner(new_peer, 2, [unwritable], unwritable.members)


@pytest.mark.parametrize("name", ["a@lab", "a+3@lab", "absent@lab"])
def test_listed_credential_is_never_refused(name):
    absent = Member(9, build_peer("absent@lab"), False, is_absent=True)
    record = replace(build_record("a@lab", "b@lab"), absent_members=(absent,))
    check_joiner(build_peer(name), 1, [record], [])
