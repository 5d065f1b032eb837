from dataclasses import replace
from types import SimpleNamespace

import pytest

from tests.support.simulation.fault_model import FaultModel
from topicring.model.ring import Member, PeerInfo
from topicring.protocol.raft_state import Configuration, Entry, HardState, SnapshotPoint
from topicring.storage.disk import Identity, Snapshot, StoredReplica


class Group:
    def __init__(self, voter_count):
        self.clock = SimpleNamespace(now=0.0)
        self.nodes = [create_node(index) for index in range(7)]
        self.model = FaultModel(self.clock, {node.name: node for node in self.nodes})
        self.apply_configuration(range(voter_count))

    def apply_configuration(self, voter_ids, learner_ids=()):
        self.clock.now += 1
        configuration = Configuration(int(self.clock.now), build_members(voter_ids, learner_ids))
        self.model.record_configuration(1, configuration)


def create_node(index):
    snapshot = Snapshot(SnapshotPoint(1, 1, Configuration(1, ())), ())
    replica = StoredReplica(Identity(1, 1, index), HardState(), snapshot, [])
    drive = SimpleNamespace(image=SimpleNamespace(replica=replica))
    host = SimpleNamespace(boot_id="", is_powered=True)
    return SimpleNamespace(
        trusts_disk=False,
        name=f"p{index}",
        stored_identity=replica.identity,
        drive=drive,
        host=host,
        is_ready=False,
    )


def build_members(voter_ids, learner_ids=()):
    """The last digit of a member's id is the index of its peer."""
    return tuple(
        Member(member_id, PeerInfo(f"p{member_id % 10}", "", "", ""), member_id in voter_ids)
        for member_id in (*voter_ids, *learner_ids)
    )


@pytest.mark.parametrize(("voter_count", "limit"), [(5, 2), (4, 2), (3, 1), (2, 0)])
def test_damage_is_limited_by_the_voter_count_and_reboots_are_not(voter_count, limit):
    group = Group(voter_count)
    admitted = [bool(group.model.admit_damage([node])) for node in group.nodes[: limit + 1]]
    assert admitted == [True] * limit + [False]
    assert group.model.admit_reboot(group.nodes)


def test_three_voters_survive_two_lost_disks_unless_the_third_missed_a_change():
    group = Group(3)
    assert not group.model.admit_damage(group.nodes[:3], is_loss=True)
    assert group.model.admit_damage(group.nodes[:2], is_loss=True)
    group = Group(3)
    group.apply_configuration([10, 1, 2])
    assert not group.model.admit_damage(group.nodes[:2], is_loss=True)


def test_damage_ends_with_its_id_but_counts_again_for_an_older_copy():
    group = Group(5)
    assert group.model.admit_damage(group.nodes[:2])
    group.apply_configuration([10, 11, 2, 3, 4])
    assert not group.model.admit_damage(group.nodes[2:3], copy_time=1.5)
    assert group.model.admit_damage(group.nodes[2:4], copy_time=2.5)


@pytest.mark.parametrize("is_powered", [True, False])
def test_voter_that_lost_power_before_its_admission_counts_as_rebooted(is_powered):
    group = Group(4)
    group.nodes[3].host.is_powered = is_powered
    group.apply_configuration([0, 1, 2, 13])
    assert group.model.admit_destruction(group.nodes[2]) == is_powered


def test_unapplied_configuration_and_one_learner_count():
    group = Group(5)
    group.apply_configuration(range(5), [5, 6])
    assert group.model.admit_damage(group.nodes[4:])
    assert not group.model.admit_damage(group.nodes[:1])
    group = Group(4)
    group.nodes[0].drive.image.replica.entries.append(Entry(2, 1, b"", build_members(range(3))))
    assert not group.model.admit_damage(group.nodes[:2])


def test_learner_stops_counting_once_its_promotion_cannot_be_pending():
    group = Group(5)
    group.apply_configuration(range(5), [5])
    assert group.model.admit_damage(group.nodes[4:6])
    group.clock.now += 10
    assert group.model.admit_damage(group.nodes[:1])


def test_lost_disk_counts_under_a_new_id_until_it_has_a_copy():
    group = Group(4)
    assert group.model.admit_damage(group.nodes[:1], is_loss=True)
    image, group.nodes[0].drive.image = group.nodes[0].drive.image, SimpleNamespace(replica=None)
    group.nodes[0].stored_identity = None
    group.apply_configuration([10, 1, 2, 3])
    assert not group.model.admit_damage(group.nodes[1:3], is_loss=True)
    group.nodes[0].drive.image = image
    assert group.model.admit_damage(group.nodes[1:3], is_loss=True)


def test_group_with_a_destroyed_voter_keeps_an_unaffected_majority():
    group = Group(5)
    assert group.model.admit_destruction(group.nodes[0])
    assert group.model.admit_reboot(group.nodes[1:2])
    assert not group.model.admit_reboot(group.nodes[2:3])
    assert not group.model.admit_destruction(group.nodes[2])
    group.apply_configuration([5, 11, 2, 3, 4])
    assert group.model.admit_reboot(group.nodes[1:])


def test_clock_faults_are_limited_to_two_institutions_or_to_wall_clocks():
    model = Group(5).model
    hosts = [SimpleNamespace(institution=name) for name in "aaabc"]
    stop = model.admit_clock_fault(hosts[:4], is_wall_only=False)
    assert not model.admit_clock_fault(hosts[4:], is_wall_only=True)
    model.end_clock_fault(stop)
    assert model.admit_clock_fault(hosts, is_wall_only=True)
    assert not model.admit_clock_fault(hosts[:1], is_wall_only=False)


def test_lost_disk_counts_while_its_peer_has_only_the_copy_of_another_group():
    group = Group(5)
    assert group.model.admit_damage(group.nodes[:1], is_loss=True)
    drive = group.nodes[0].drive
    drive.image = SimpleNamespace(replica=replace(drive.image.replica, identity=Identity(1, 2, 20)))
    group.apply_configuration([10, 1, 2, 3, 4])
    assert not group.model.admit_damage(group.nodes[1:3], is_loss=True)
