"""Script steps that reconfigure and reboot a Raft group."""

from tests.support.raft.group import Group, create_member


def reboot_members(group, *member_ids):
    for member_id in member_ids:
        group[member_id].start(has_watermark=False)


def has_leader(group):
    return any(server.node.leader for server in group.running)


def replace_voter(leader, old_id, new_id):
    return leader.change_members(
        create_member(member.id, member.is_voter or member.id == new_id)
        for member in leader.log.configuration.members
        if member.id != old_id
    )


def start_selective_group():
    """Return a group whose routine entries are synced by members 2, 3 and 4."""
    group = Group(5, 1).start()
    group[5].sync_delay = 0.002
    group.run_for(5)
    group.commit_write()
    return group
