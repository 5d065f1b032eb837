import itertools
from types import SimpleNamespace
from unittest import mock

import msgspec

from topicring.curve.interval import KEY_BYTES, KEY_SPACE, Interval
from topicring.fencing.fence import Dispute, Fence
from topicring.fencing.fences import FenceSet
from topicring.gossip.range_map import RangeMap
from topicring.protocol.steps import Handoff, Participant

MIDDLE = b"\x80".ljust(KEY_BYTES, b"\0")
LOW, HIGH = Interval(KEY_SPACE.start, MIDDLE), Interval(MIDDLE, KEY_SPACE.end)


def create_fence_set(fences, range_map=None):
    fence_set = FenceSet(mock.Mock(), mock.Mock(range_map=range_map or RangeMap()), lambda: None)
    for fence in fences:
        fence_set.add_fences([fence])
    return fence_set


def test_only_the_owners_under_the_highest_fence_and_its_ancestors_remain():
    # Three sides recover all keys, and two of them then recover HIGH again.
    fences = [Fence(generation, (KEY_SPACE,), (1,), (), (), 0) for generation in (100, 200, 300)]
    fences += [Fence(400, (HIGH,), (), (30,), (), 300), Fence(500, (HIGH,), (), (10,), (), 100)]
    winners = [(10, 100, LOW), (11, 101, LOW), (50, 500, HIGH)]
    losers = [(1, 1, LOW), (12, 100, HIGH), (20, 200, LOW), (30, 301, LOW), (40, 400, HIGH)]
    for arrival_order in itertools.permutations(fences):
        fence_set = create_fence_set(arrival_order)
        assert [owner for owner in winners + losers if not fence_set.covers(*owner)] == winners


def test_stored_fences_without_a_parent_stay_active_unless_they_conflict():
    stored = [(100, [LOW], [1], [2], []), (200, [HIGH], [2], [10], []), (150, [LOW], [10], [], [])]
    fence_set = create_fence_set(msgspec.convert(msgspec.to_builtins(stored), list[Fence]))
    fence_set.add_fences([Fence(300, (HIGH,), (20,), (10,), (), 200)])
    assert not fence_set.covers(11, 101, LOW)
    assert fence_set.covers(1, 1, LOW)
    assert fence_set.covers(15, 150, LOW)


def test_live_group_that_took_over_under_a_void_fence_stops_and_keeps_its_copy():
    def create_route(group_id, generation, interval):
        record = SimpleNamespace(group_id=group_id, generation=generation)
        return SimpleNamespace(interval=interval, record=record)

    range_map = mock.Mock(routes=[create_route(1, 1, LOW), create_route(20, 200, HIGH)])
    range_map.get_records.return_value = []
    fences = [Fence(generation, (HIGH,), (2,), (1,), (), 0) for generation in (100, 200)]
    fence_set = create_fence_set(fences, range_map)
    state = SimpleNamespace(generation=100, interval=KEY_SPACE)
    replica = SimpleNamespace(identity=SimpleNamespace(group_id=1), state=state)
    assert fence_set.find_covering(replica) == fences[1:]
    assert not fence_set.is_replaced(replica)
    fence_set.add_fences([Fence(300, (LOW,), (1,), (20,), (), 200)])
    assert not fence_set.is_replaced(replica)
    range_map.routes[0] = create_route(30, 300, LOW)
    assert fence_set.is_replaced(replica)


def test_rivals_fence_all_owners_of_their_keys_until_a_recovery_knows_both():
    rivals = [Fence(100, (HIGH,), (2,), (1,), (), 0), Fence(200, (HIGH,), (2,), (1,), (), 0, ())]
    settlement = Fence(300, (HIGH,), (10, 20), (1,), (), 200, (100, 200))
    for arrival_order in itertools.permutations(rivals):
        fence_set = create_fence_set(arrival_order)
        assert fence_set.has_rivals
        assert fence_set.covers(10, 100, HIGH) and fence_set.covers(20, 200, HIGH)
        assert not fence_set.covers(1, 1, LOW)
    for arrival_order in itertools.permutations([*rivals, settlement]):
        fence_set = create_fence_set(arrival_order)
        assert fence_set.covers(10, 100, HIGH) and fence_set.covers(20, 200, HIGH)
        assert not fence_set.covers(30, 300, HIGH)


def test_a_fence_that_an_older_peer_has_shortened_is_the_same_fence():
    fence = Fence(100, (HIGH,), (2,), (1,), (), 0, ())
    shortened = msgspec.structs.replace(fence, known_generations=None)
    for arrival_order in itertools.permutations([fence, shortened]):
        assert create_fence_set(arrival_order).fences == [fence]


def test_dispute_stops_all_owners_of_its_keys_until_a_fence_lists_it():
    fence = Fence(100, (KEY_SPACE,), (1, 2), (), (), 0, (), survey_time=1.0)
    disputed = msgspec.structs.replace(fence, disputes=(Dispute(2, HIGH),))
    uninformed = Fence(200, (KEY_SPACE,), (), (), (), 100, (100,), resolves_conflict=True)
    for arrival_order in itertools.permutations([fence, disputed, uninformed]):
        fence_set = create_fence_set(arrival_order)
        assert fence_set.list_disputed_intervals() == [HIGH]
        assert fence_set.covers(20, 200, KEY_SPACE) and not fence_set.covers(21, 201, LOW)
    informed = msgspec.structs.replace(uninformed, survey_time=2.0, resolved_disputes=((100, 2),))
    for arrival_order in itertools.permutations([fence, disputed, uninformed, informed]):
        fence_set = create_fence_set(arrival_order)
        assert not (fence_set.is_disputed or fence_set.covers(20, 200, KEY_SPACE))


def test_relay_of_release_0_5_removes_nothing_from_a_known_fence():
    fence = Fence(100, (HIGH,), (2,), (), (), 0, (), (), (), False, 1.0, (3,), ((50, 1),))
    fence = msgspec.structs.replace(fence, disputes=(Dispute(2, HIGH),))
    shortened = Fence(*msgspec.structs.astuple(fence)[:10])
    for arrival_order in itertools.permutations([fence, shortened]):
        assert create_fence_set(arrival_order).fences == [fence]


async def test_handoff_from_a_void_group_is_refused_before_gossip_brings_its_fence():
    winner = Fence(200, (HIGH,), (2,), (1, 3), (), 0)
    void = Fence(100, (KEY_SPACE,), (1, 2, 3), (), (), 0)
    endpoint = mock.Mock(call=mock.AsyncMock(return_value=[void]))
    fence_set = FenceSet(endpoint, mock.Mock(range_map=RangeMap()), lambda: None)
    fence_set.add_fences([winner])
    members, target = (mock.Mock(is_voter=True),), Participant(1, 1, ())
    assert not fence_set.covers(10, 100, LOW)
    assert await fence_set.covers_handoff(Handoff(1, LOW, Participant(10, 100, members), target))
    assert not await fence_set.covers_handoff(Handoff(1, LOW, Participant(3, 1, members), target))
