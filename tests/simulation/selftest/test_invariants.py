from types import SimpleNamespace

import pytest

from tests.support.simulation.convergence import find_unconverged_reason
from tests.support.simulation.history import ViolationError, Write
from tests.support.simulation.invariants import OwnershipMonitor, check_durability, check_rollback
from topicring.curve.interval import KEY_BYTES, KEY_SPACE, Interval
from topicring.model.ring import Member, PeerInfo
from topicring.protocol.raft_state import Configuration
from topicring.storage.disk import Identity

MIDDLE = b"\x80" * KEY_BYTES
LOW, HIGH = Interval(KEY_SPACE.start, MIDDLE), Interval(MIDDLE, KEY_SPACE.end)


def build_members(member_count, voter_count=5):
    return tuple(
        Member(index, PeerInfo(f"p{index}", "", "", ""), index < voter_count)
        for index in range(member_count)
    )


def build_replica(group_id, applied_index, interval, member_id=0):
    log = SimpleNamespace(
        is_standby=False,
        identity=Identity(1, group_id, member_id),
        applied_index=applied_index,
        last_index=applied_index,
        configuration=Configuration(1, build_members(3)),
    )
    state = SimpleNamespace(
        interval=interval,
        writable_interval=interval,
        generation=1,
        outgoing=None,
        incoming=None,
        table=SimpleNamespace(compute_checksum=lambda interval: 0),
    )
    return SimpleNamespace(log=log, state=state)


def test_two_writable_owners_are_a_violation():
    monitor = OwnershipMonitor()
    monitor.observe_replica(build_replica(1, 5, KEY_SPACE))
    with pytest.raises(ViolationError, match="two writable owners"):
        monitor.observe_replica(build_replica(2, 3, HIGH))


def test_lagging_replica_is_no_owner():
    monitor = OwnershipMonitor()
    monitor.observe_replica(build_replica(1, 6, LOW))
    monitor.observe_replica(build_replica(1, 5, KEY_SPACE))
    with pytest.raises(ViolationError, match="no group owns"):
        monitor.check_coverage()
    monitor.observe_replica(build_replica(2, 3, HIGH))
    monitor.check_coverage()


def test_different_states_at_one_index_are_a_violation():
    monitor = OwnershipMonitor()
    monitor.observe_replica(build_replica(1, 5, KEY_SPACE))
    with pytest.raises(ViolationError, match="diverge"):
        monitor.observe_replica(build_replica(1, 5, LOW))


def test_acknowledgement_needs_three_durable_copies():
    write = Write(MIDDLE, b"payload")
    copy = SimpleNamespace(sync_records=[(2.0, b"request" + MIDDLE)])
    other = SimpleNamespace(sync_records=[(2.0, b"earlier" + MIDDLE)])
    check_durability([copy, other, copy, copy], b"request", write, start_time=1.0)
    with pytest.raises(ViolationError, match="2 durable copies"):
        check_durability([copy, other, copy], b"request", write, start_time=1.0)


@pytest.fixture
def peers():
    peers = {
        f"p{index}": SimpleNamespace(
            get_status=lambda: SimpleNamespace(unready_reason=None),
            endpoint=SimpleNamespace(
                local=build_members(3)[index].peer, overload=SimpleNamespace(shed_level=0)
            ),
            gossip=SimpleNamespace(range_map=SimpleNamespace(get_records=list)),
            membership=SimpleNamespace(replica=build_replica(1, 5, KEY_SPACE, index)),
        )
        for index in range(3)
    }
    assert find_unconverged_reason(peers) is None
    return peers


@pytest.mark.parametrize(
    ("component", "attribute", "value", "expected_reason"),
    [
        ("log", "applied_index", 4, "unapplied entries"),
        ("log", "configuration", Configuration(1, build_members(4, 3)), "differ from its members"),
        ("log", "configuration", Configuration(1, build_members(3, 2)), "2 live voters"),
        ("state", "interval", LOW, "do not tile"),
        ("state", "outgoing", "frozen", "handoff pending"),
    ],
)
def test_unconverged_ring_is_detected(peers, component, attribute, value, expected_reason):
    setattr(getattr(peers["p0"].membership.replica, component), attribute, value)
    assert expected_reason in find_unconverged_reason(peers)


def test_peer_without_a_replica_is_detected(peers):
    peers["p1"].membership.replica = None
    assert find_unconverged_reason(peers) == "peer p1 fits no range"


def test_outdated_address_is_detected(peers):
    peers["p1"].endpoint.local = PeerInfo("p1", "p1:7001", "", "")
    assert "outdated address" in find_unconverged_reason(peers)


def test_outdated_range_map_is_detected(peers):
    record = SimpleNamespace(group_id=1, version=(1, 0, 1, 1))
    peers["p1"].gossip.range_map.get_records = lambda: [record]
    assert "outdated range map" in find_unconverged_reason(peers)


def test_dead_voter_may_remain_only_if_its_peer_has_not_rejoined(peers):
    log = peers["p0"].membership.replica.log
    log.configuration = Configuration(1, build_members(4))
    assert find_unconverged_reason(peers) is None
    superseded = Member(3, peers["p0"].endpoint.local, is_voter=True)
    log.configuration = Configuration(1, (superseded, *build_members(3)))
    assert "differ from its members" in find_unconverged_reason(peers)


def test_unequal_replicas_are_a_violation(peers):
    peers["p1"].membership.replica.state.table.compute_checksum = lambda interval: 1
    with pytest.raises(ViolationError, match="different rows"):
        find_unconverged_reason(peers)


def test_repaired_disk_does_not_excuse_a_rollback():
    configuration = Configuration(1, build_members(3))
    nodes = {
        f"p{index}": SimpleNamespace(drive=SimpleNamespace(loss_time=loss_time))
        for index, loss_time in enumerate((None, 10.0, 30.0))
    }
    check_rollback(configuration, nodes, lambda _: 5.0)
    with pytest.raises(ViolationError, match=r"only \['p2'\] lost data"):
        check_rollback(configuration, nodes, lambda _: 20.0)


def test_only_a_group_of_three_voters_may_need_recover():
    monitor = OwnershipMonitor()
    monitor.observe_replica(build_replica(1, 5, KEY_SPACE))
    monitor.retire_group(1)
    monitor.groups[1].configuration = Configuration(1, build_members(4))
    for group_id in (1, 2):
        with pytest.raises(ViolationError, match="without `recover`"):
            monitor.retire_group(group_id)
