"""New ids, recovery elections, tombstones and forks."""

import pytest
from msgspec.structs import replace

from tests.support.raft.group import TIMING, Group
from tests.support.raft.steps import has_leader, reboot_members, replace_voter
from topicring.protocol.raft_state import Configuration, IdOrigin, Tombstone
from topicring.raft.core.local import CONFIRMATION_LIFETIME
from topicring.raft.core.timing import Timing


def confirm_disks(group, *member_ids):
    for member_id in member_ids:
        group[member_id].confirm_disk()


def write_without(group, *member_ids):
    """Acknowledge a write that `member_ids` lack. Return the earlier image of every disk."""
    group.run_for(0.1)
    images = {member_id: server.images[-1] for member_id, server in group.servers.items()}
    for member_id in member_ids:
        group[member_id].crash()
    group.commit_write()
    return images


@pytest.mark.parametrize("voter_count", [3, 5])
def test_rebooted_voter_keeps_its_log_and_gets_its_slot_under_a_new_id(voter_count):
    group = Group(voter_count).start()
    group.commit_write()
    group[3].crash()
    group.run_for(5)
    reboot_members(group, 3)
    assert group.run_until_repaired() < 0.2
    assert group[1].local.get_voter_ids().count(group[3].member_id) == 1
    assert not group.counters["snapshots"]


def test_rolled_back_voter_forms_no_quorum_with_lagging_voters():
    group = Group().start()
    images = write_without(group, 4, 5)
    group[1].crash()
    group[2].crash()
    group[3].restart_with_image(images[3])
    group[4].start()
    group[5].start()
    assert not group.run_for(30, lambda: has_leader(group))
    group[2].start()
    group.run_until(lambda: group.leader)


def test_clone_has_no_share_in_the_lease_of_the_original():
    group = Group().start()
    clone = group.add_clone(group[5], group[5].images[-1])
    group.isolate_members(5)
    assert group.commit_write() > 3
    assert not clone.has_lease


@pytest.mark.parametrize(("voter_count", "rebooted_ids"), [(5, range(1, 7)), (4, (2, 3))])
def test_all_peers_elect_a_leader_after_a_majority_reboots(voter_count, rebooted_ids):
    group = Group(voter_count, 1).start()
    images = write_without(group)
    reboot_members(group, *rebooted_ids)
    group[2].restart_with_image(images[2])
    group.run_until_repaired()
    group.commit_write()
    assert len(group.leader.log.configuration.settings.recoveries) == 1


@pytest.mark.parametrize(("voter_count", "lost_ids"), [(5, (1, 2)), (4, (1, 2))])
def test_power_cut_with_two_lost_disks_loses_nothing(voter_count, lost_ids):
    group = Group(voter_count).start()
    write_without(group, *range(4, voter_count + 1))
    reboot_members(group, *group.servers)
    for member_id in lost_ids:
        group[member_id].lose_copy()
    group.run_until_repaired()
    group.commit_write()


def test_group_of_three_waits_for_a_confirmation_of_its_two_intact_disks():
    group = Group(3).start()
    write_without(group)
    reboot_members(group, *group.servers)
    group[1].lose_copy()
    assert not group.run_for(60, lambda: has_leader(group))
    confirm_disks(group, 2, 3)
    group.run_until_repaired()
    group.commit_write()


@pytest.mark.parametrize("watermark_ids", [(), (1,), (1, 2)])
def test_one_disk_of_three_elects_nobody_even_if_it_is_confirmed(watermark_ids):
    group = Group(3).start()
    write_without(group)
    for member_id in (1, 2):
        group[member_id].lose_copy(has_watermark=member_id in watermark_ids)
    confirm_disks(group, 3)
    assert not group.run_for(30, lambda: has_leader(group))
    assert group[3].local.lacked_evidence_at > group[3].now - 5


@pytest.mark.parametrize("is_absent_rebooted", [False, True])
@pytest.mark.parametrize("voter_count", [3, 4, 5])
def test_confirmed_majority_keeps_the_write_that_only_one_of_it_has(
    voter_count, is_absent_rebooted
):
    group = Group(voter_count).start()
    write_without(group, *range(4, voter_count + 1))
    present_ids = range(voter_count - voter_count // 2, voter_count + 1)
    absent_ids = range(1, present_ids[0])
    for member_id in absent_ids:
        group[member_id].crash()
    reboot_members(group, *present_ids)
    assert not group.run_for(30, lambda: has_leader(group))
    confirm_disks(group, *present_ids)
    group.run_until(lambda: group.leader)
    assert not group.leader.log.configuration.settings.vacant_ids
    for member_id in absent_ids:
        group[member_id].start(has_watermark=not is_absent_rebooted)
    group.run_until_repaired()
    group.commit_write()


def test_confirmed_minority_elects_nobody():
    group = Group().start()
    images = write_without(group, 4, 5)
    group[1].crash()
    group[2].crash()
    group[3].restart_with_image(images[3])
    reboot_members(group, 4, 5)
    confirm_disks(group, 4, 5)
    assert not group.run_for(30, lambda: has_leader(group))


def test_confirmation_does_not_cover_a_disk_that_its_watermark_shows_to_be_old():
    group = Group(3).trust_disks().start()
    images = write_without(group)
    group[1].crash()
    group[2].lost_position = group[2].log.last_position
    group[2].restart_with_image(images[2])
    confirm_disks(group, 2, 3)
    assert not group.run_for(30, lambda: has_leader(group))


@pytest.mark.parametrize("has_later_entries", [False, True])
def test_confirmation_does_not_cover_a_new_copy_of_an_old_snapshot(has_later_entries):
    """Voter 3 was replaced before a write that voter 2 then lost with its disk."""
    group = Group(3, 1).start()
    write_without(group)
    group[3].crash()
    replace_voter(group[1], 3, 4)
    group.run_for(5)
    group.commit_write()
    group[2].lose_copy()
    group.repair_members()
    group.run_for(5)
    group[4].crash()
    group[1].start()  # Its commit index falls to that of its snapshot.
    group[4].start()
    group[2].start_empty(group[1].log.configuration)
    group.intercept_messages(lambda sender, *_: sender == 4 and has_leader(group))
    group.run_until(lambda: group[2].images[-1].base.index)
    image = group[2].images[-1]
    assert image.base.index == 1
    group.isolate_members(2, 3)
    entries = group[3].images[-1].entries if has_later_entries else ()
    group[2].restart_with_image(image._replace(entries=entries))
    reboot_members(group, 3)
    confirm_disks(group, 2, 3)
    assert not group.run_for(30, lambda: group[2].node.leader or group[3].node.leader)


def test_new_copy_is_confirmed_once_it_has_caught_up():
    group = Group(3).start()
    write_without(group)
    group[2].lose_copy()
    group.run_until_repaired()
    group.commit_write()
    group[1].crash()
    reboot_members(group, 2, 3)
    confirm_disks(group, 2, 3)
    group.run_until(lambda: group.leader)


def test_confirmation_expires():
    group = Group(3).start()
    write_without(group)
    group[1].crash()
    group[2].crash()
    reboot_members(group, 3)
    confirm_disks(group, 3)
    group.run_for(CONFIRMATION_LIFETIME)
    group[2].start()
    assert not group.run_for(30, lambda: has_leader(group))


def test_trusted_majority_waits_for_the_lease_of_an_absent_member():
    group = Group(timing=Timing(recovery_delay=0.0)).trust_disks().start()
    group.run_for(1)
    group.isolate_members(4, 5)
    reboot_members(group, 1, 2, 3)
    group.run_until(lambda: has_leader(group))
    assert group[5].has_lease
    group.run_until(lambda: group.leader)
    assert not group[5].has_lease


def test_trusted_voters_that_all_return_get_their_slots_in_one_election():
    group = Group(3).trust_disks().start()
    write_without(group)
    group[3].sync_delay = 0.2
    reboot_members(group, 1, 2, 3)
    group.run_until(lambda: group.leader)
    assert set(group.leader.local.get_voter_ids()) == {node.member_id for node in group.running}


@pytest.mark.parametrize("origin", [IdOrigin.STALL, IdOrigin.UPGRADE])
def test_ids_that_were_lost_without_a_reboot_keep_the_election_among_all_slots(origin):
    group = Group(3).start()
    write_without(group)
    group[1].crash()
    for member_id in (2, 3):
        group[member_id].start(has_watermark=False, id_origin=origin)
    assert not group.run_for(30, lambda: has_leader(group))
    reboot_members(group, 1)
    group.run_until_repaired()


def test_trust_disk_does_not_vouch_for_a_memory_snapshot():
    group = Group().trust_disks().start()
    images = write_without(group, 4, 5)
    group[1].crash()
    group[2].crash()
    group[3].images.append(images[3])
    group[3].start(has_watermark=False, id_origin=IdOrigin.STALL)
    group[4].start()
    group[5].start()
    assert not group.run_for(30, lambda: has_leader(group))


def test_no_recovery_from_a_log_that_ends_before_a_range_record():
    group = Group(3).trust_disks().start()
    images = write_without(group)
    published_index = group[1].log.last_index
    for member_id, image in images.items():
        group[member_id].restart_with_image(image)
        group[member_id].local.get_published_index = lambda: published_index
    assert not group.run_for(30, lambda: has_leader(group))


def test_no_recovery_after_three_lost_disks_have_begun_to_copy():
    group = Group().start()
    write_without(group, 4, 5)
    for member_id in (1, 2, 3):
        group[member_id].lose_copy()
        group[member_id].start_empty(Configuration(0, ()))
    reboot_members(group, 4, 5)
    assert not group.run_for(30, lambda: has_leader(group))


def test_power_cut_in_a_joint_configuration():
    group = Group(5, 1).start()
    group.intercept_messages(lambda sender, *_: sender != 1)
    replace_voter(group[1], 5, 6)
    group.run_for(0.1)
    group.intercept_messages(lambda *_: False)
    reboot_members(group, *group.servers)
    group.run_until_repaired()
    voter_ids = group.leader.local.get_voter_ids()
    assert sorted(group.find_server(voter_id).id for voter_id in voter_ids) == [1, 2, 3, 4, 6]


def test_recovery_needs_the_peer_with_the_last_intact_copy():
    group = Group().start()
    images = write_without(group, 4, 5)
    group[3].crash()
    for member_id in (1, 2, 4, 5):
        group[member_id].restart_with_image(images[member_id])
    assert not group.run_for(30, lambda: has_leader(group))


def test_no_recovery_after_three_disks_are_lost():
    group = Group().start()
    write_without(group, 4, 5)
    for member_id in (1, 2, 3):
        group[member_id].lose_copy()
    reboot_members(group, 4, 5)
    assert not group.run_for(30, lambda: has_leader(group))


def test_no_recovery_after_three_watermarks_reveal_old_disks():
    group = Group().start()
    images = write_without(group, 4, 5)
    for member_id in (1, 2, 3):
        group[member_id].lost_position = group[member_id].log.last_position
        group[member_id].restart_with_image(images[member_id])
    reboot_members(group, 4, 5)
    assert not group.run_for(30, lambda: has_leader(group))


def test_recovery_entry_waits_for_every_elector():
    group = Group().start()
    group.run_for(0.1)
    reboot_members(group, *group.servers)
    group.run_until(lambda: has_leader(group))
    group[5].sync_delay = 10.0
    assert not group.run_for(9, lambda: group.leader)
    group.run_until(lambda: group.leader)


def test_recovery_entry_vacates_the_slots_of_ids_that_did_not_vote():
    group = Group().start()
    group.run_for(0.1)
    group[1].crash()
    group.add_clone(group[1], group[1].images[-1])
    reboot_members(group, 2, 3)
    group.run_until(lambda: has_leader(group))
    [leader] = (server for server in group.running if server.node.leader)
    assert leader.local.get_voter_ids() == [4, 5]


def test_small_group_waits_for_a_newer_log_before_it_recovers():
    group = Group(3).trust_disks().start()
    group.run_for(0.1)
    for server in group.running:
        server.peer = replace(server.peer, boot_id="next boot")
    reboot_members(group, 1, 2, 3)
    assert TIMING.recovery_delay < group.run_until(lambda: has_leader(group)) < 13


def test_removed_voter_does_not_elect_an_old_disk():
    """Voter 2 is old, 3 missed the changes, and 1 and 4 have been removed."""
    group = Group(4, 2).start()
    group[3].crash()
    old_image = group[2].images[-1]
    group[1].transfer_leadership(2)
    group.run_until(lambda: group[2].is_leader)
    for removed_id, promoted_id in [(1, 5), (4, 6)]:
        replace_voter(group[2], removed_id, promoted_id)
        group.run_for(5)
        group[removed_id].lose_copy(Tombstone(group[2].log.last_position))
    group[5].crash()
    group[6].crash()
    group[2].restart_with_image(old_image)
    group[3].start()
    assert not group.run_for(30, lambda: has_leader(group))


def test_group_outlives_a_fork_from_the_old_disks_of_its_founders():
    group = Group(3, 2).trust_disks().start()
    images = write_without(group)
    for promoted_id in (4, 5):
        members = group[1].log.configuration.members
        group[1].change_members(
            replace(member, is_voter=member.id <= promoted_id) for member in members
        )
        group.run_for(1)
    group.commit_write(b"newest")
    group.run_for(1)
    position = group[4].log.last_position

    group.checker.is_enabled = False
    group.isolate_members(1, 2, 3)
    for member_id in (1, 2, 3):
        group[member_id].restart_with_image(images[member_id])
    for _ in range(3):  # The fork gets the higher term.
        group.run_until(lambda: group.leader)
        group.commit_write()
        group.leader.start()
    group.run_until(lambda: group.leader)
    group.commit_write()
    group.run_for(1)
    group.heal_partitions()
    group.run_until_repaired()
    for member_id in (4, 5):
        entries = group[member_id].images[-1].entries
        assert [(e.term, e.index) for e in entries if e.command == b"newest"] == [position]
    [recovery] = group[1].log.configuration.settings.recoveries
    assert recovery.index > position[1]


def test_member_gives_up_an_applied_entry_that_two_lost_disks_took_with_them():
    """The survivor's uncommitted entries put the recovery beyond the end of the member's log."""
    group = Group(3, 1).start()
    old_image = group[2].images[-1]
    group.isolate_members(1)
    group[1].propose(entry_count=5)
    group.run_until(lambda: group.leader not in (None, group[1]))
    group.run_until(lambda: group[4].log.commit_index == group.leader.log.last_index)
    group.checker.is_enabled = False
    group[2].restart_with_image(old_image)
    group[2].confirm_disk()
    group[3].lose_copy()
    group.isolate_members(4)
    group.blocked_links -= {(1, 2), (2, 1), (1, 3), (3, 1)}
    group.run_until(lambda: group[1].is_leader, timeout=30)
    group.heal_partitions()
    group.run_until(lambda: not group[4].has_copy)


def test_vacant_slots_count_toward_the_size_of_a_majority():
    group = Group().start()
    group.run_for(0.1)
    reboot_members(group, *group.servers)
    for member_id in (1, 2):
        group[member_id].lose_copy()
    group.run_until(lambda: group.leader)
    leader = group.leader
    assert len(leader.log.configuration.settings.vacant_ids) == 2
    next(server for server in group.running if server is not leader).sync_delay = 2.0
    index = leader.propose()
    assert group.run_until(lambda: leader.log.commit_index >= index) > 2


def test_recovery_with_an_elector_on_another_host_ends_the_one_host_mode():
    group = Group(4).start()
    group.run_for(0.1)
    group[4].peer = replace(group[4].peer, host="other", boot_id="other")
    reboot_members(group, *group.servers)
    group.run_until(lambda: group.leader)
    assert not group.run_for(5, lambda: any(server.has_lease for server in group.running))
