"""Which side of a fork gives way, when both have acknowledged their first different entry."""

import random

import pytest
from msgspec.structs import replace

from tests.support.raft.group import DiskImage, Group, create_member
from tests.support.raft.steps import reboot_members

FOUNDER_IDS, LATER_IDS = (1, 2, 3), (4, 5)


def start_group(is_cold_backup, seed=0):
    """Return the group and a backup of its founders. After a cold one, they recover.

    The founders run with `--trust-disk`, so that each restore makes that statement false.
    """
    group = Group(3, seed=seed).trust_disks().start()
    group.checker.is_enabled = False
    commit_and_sync(group, b"shared")
    images = take_backup(group)
    if is_cold_backup:
        reboot_members(group, *FOUNDER_IDS)
        group.run_until_repaired()
    return group, images


def take_backup(group):
    return {member_id: group[member_id].images[-1] for member_id in FOUNDER_IDS}


def commit_and_sync(group, command):
    """The second entry takes the acknowledged index of the first to the disks."""
    group.commit_write(command)
    group.commit_write(b"")
    group.run_for(1)


def add_voters(group):
    for member_id in LATER_IDS:
        leader = group.leader
        leader.change_members([*leader.log.configuration.members, create_member(member_id, False)])
        group.run_for(1)
        group.add_learner(member_id, leader.log.configuration)
        group.run_for(2)
        leader.change_members(replace(m, is_voter=True) for m in leader.log.configuration.members)
        group.run_for(2)


def restore_founders(group, images, wall_clock_error=0):
    group.isolate_members(*FOUNDER_IDS)
    for member_id, image in images.items():
        group[member_id].wall_clock_error = wall_clock_error
        group[member_id].restart_with_image(image)
    group.run_until(lambda: any(group[member_id].is_leader for member_id in FOUNDER_IDS), 30)


def heal_partition(group):
    group.heal_partitions()
    group.run_for(20)


def count_copies(group, command):
    images = (server.images[-1] for server in group.servers.values() if server.has_copy)
    return sum(any(entry.command == command for entry in image.entries) for image in images)


def has_rivals(group):
    return any(server.rival for server in group.servers.values())


@pytest.mark.parametrize("wall_clock_error", [-3600, 3600])
def test_wall_clock_of_the_restored_founders_does_not_decide(wall_clock_error):
    group, images = start_group(is_cold_backup=True)
    add_voters(group)
    commit_and_sync(group, b"newest")
    restore_founders(group, images, wall_clock_error)
    commit_and_sync(group, b"stale")
    heal_partition(group)
    assert count_copies(group, b"newest") >= len(LATER_IDS)
    assert not has_rivals(group)
    group.run_until_repaired()


def test_old_disks_with_a_longer_log_than_the_recovered_one_are_stale():
    group, _ = start_group(is_cold_backup=False)
    old_image = group[2].images[-1]
    group[3].crash()
    group[1].propose(b"unacknowledged")
    group.run_for(0.1)
    images = take_backup(group)
    group[1].lose_copy()
    group[2].restart_with_image(old_image)
    reboot_members(group, 3)
    group.run_until_repaired()
    add_voters(group)
    commit_and_sync(group, b"newest")
    restore_founders(group, images)
    commit_and_sync(group, b"stale")
    heal_partition(group)
    assert count_copies(group, b"newest") >= len(LATER_IDS)
    assert not has_rivals(group)


def test_fork_to_which_the_founders_return_is_not_stale():
    group, old_images = start_group(is_cold_backup=False)
    commit_and_sync(group, b"first")
    images = take_backup(group)
    restore_founders(group, old_images)
    add_voters(group)
    commit_and_sync(group, b"second")
    restore_founders(group, images)
    heal_partition(group)
    assert (count_copies(group, b"first"), count_copies(group, b"second")) == (3, 2)
    assert has_rivals(group)


def run_clones(is_cold_backup, original_command, clone_command):
    group, images = start_group(is_cold_backup)
    commit_and_sync(group, original_command)
    for member_id in FOUNDER_IDS:
        group[member_id].crash()
    for member_id, image in images.items():
        group.add_clone(group[member_id], image)
    group.run_until(lambda: group.leader, 30)
    commit_and_sync(group, clone_command)
    for member_id in FOUNDER_IDS:
        group[member_id].start()
    group.run_for(20)
    return group


@pytest.mark.parametrize("is_cold_backup", [False, True])
def test_clones_of_all_voters_are_rivals_if_both_have_writes(is_cold_backup):
    group = run_clones(is_cold_backup, b"first", b"second")
    assert (count_copies(group, b"first"), count_copies(group, b"second")) == (3, 3)
    assert has_rivals(group)


@pytest.mark.parametrize("is_cold_backup", [False, True])
@pytest.mark.parametrize("commands", [(b"write", b""), (b"", b"write"), (b"", b"")])
def test_fork_without_a_write_gives_way(is_cold_backup, commands):
    group = run_clones(is_cold_backup, *commands)
    assert count_copies(group, b"write") == 3 * any(commands)
    assert count_copies(group, b"shared") == 3
    assert not has_rivals(group)


@pytest.mark.parametrize("seed", range(30))
def test_random_fork_keeps_the_writes_of_the_earlier_side(seed):
    rng = random.Random(seed)
    group, images = start_group(rng.random() < 0.7, seed)
    growing_side = rng.choice((b"first", b"second"))
    for command in (b"first", b"second"):
        if command == growing_side:
            add_voters(group)
        commit_and_sync(group, command)
        if rng.random() < 0.3:
            reboot_members(group, *FOUNDER_IDS)
            group.run_until_repaired()
        if command == b"first" or growing_side == b"second":
            images, restored = take_backup(group), images
            restore_founders(group, restored, rng.choice((-3600, 0, 3600)))
    heal_partition(group)
    assert count_copies(group, b"first") >= 2
    assert count_copies(group, growing_side) >= 2


def test_old_disks_of_rebooted_founders_form_no_second_group():
    group, images = start_group(is_cold_backup=True)
    add_voters(group)
    commit_and_sync(group, b"newest")
    group.isolate_members(*FOUNDER_IDS)
    for member_id, image in images.items():
        group[member_id].trusts_disk = False
        group[member_id].restart_with_image(image)
    is_forked = group.run_for(
        30, lambda: any(group[member_id].is_leader for member_id in FOUNDER_IDS)
    )
    assert not is_forked


@pytest.mark.parametrize("restored_ids", [(1, 2), (2, 3)])
def test_majority_of_falsely_confirmed_founders_gives_way_by_itself(restored_ids):
    group, images = start_group(is_cold_backup=False)
    add_voters(group)
    commit_and_sync(group, b"newest")
    group.isolate_members(*restored_ids)
    for member_id in restored_ids:
        group[member_id].restart_with_image(images[member_id])
    group.run_until(lambda: any(group[member_id].is_leader for member_id in restored_ids), 30)
    heal_partition(group)
    assert not has_rivals(group)
    group.run_until_repaired()
    assert count_copies(group, b"newest") >= 3
    assert not group.leader.log.configuration.settings.recoveries


def test_founder_with_the_first_state_forms_no_second_group_with_empty_disks():
    group = Group(3)
    [image] = group[1].images
    configuration = image.base.configuration
    settings = replace(configuration.settings, is_first_group=True)
    base = replace(image.base, configuration=replace(configuration, settings=settings))
    group.start()
    group.checker.is_enabled = False
    add_voters(group)
    commit_and_sync(group, b"newest")
    group.isolate_members(*FOUNDER_IDS)
    group[1].restart_with_image(DiskImage(image.hard_state, base))
    for member_id in FOUNDER_IDS[1:]:
        group[member_id].lose_copy()
    assert not group.run_for(30, lambda: group[1].is_leader)
