"""Script steps that cut the power of voters, and restart them."""

from unittest import mock

from topicring.raft.core.leader import Leader


def get_voters(controller):
    return controller.get_voters(controller.get_group_ids()[0])


async def update_first_key(controller, node):
    key = controller.client.history.keys[0]
    await controller.update_key(key, node)
    return key


def cut_power(nodes):
    for node in nodes:
        node.host.power_off()
    for node in nodes:
        node.host.power_on()


def start_nodes(nodes):
    for node in nodes:
        node.start()


# As a new leader does with the entries that it finds, and one of release 0.4.0 with all.
commit_on_two_disks = mock.patch.object(Leader, "_limit_commit_by_copies", lambda _, index: index)
