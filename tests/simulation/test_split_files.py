"""The founders of a split's new group keep their files, and get only what has changed since."""

import asyncio
from unittest import mock

from tests.support.simulation.script import define_script_test, run_script
from topicring.protocol import steps
from topicring.replica.handoff import transitions
from topicring.replica.handoff.split_rows import SplitRows
from topicring.storage.errors import DiskFullError

OPTIONS = {"initial_row_count": 3000, "request_rate": 20.0, "has_small_files": True}


async def split_and_count_staged_bytes(controller):
    """Return the new group's nodes, and the bytes of rows that each one got through the log."""
    with mock.patch.object(transitions, "_apply_stage", wraps=transitions._apply_stage) as apply:
        handoff = await controller.complete_handoff("split", controller.get_group_ids()[0])
    nodes = controller.get_voters(handoff.target.group_id)
    return nodes, sum(len(call.args[1].rows) for call in apply.call_args_list) / len(nodes)


@define_script_test(10, **OPTIONS)
async def test_split_links_the_files_of_its_founders(controller):
    nodes = list(controller.exchange.nodes.values())
    written_paths = []
    for node in nodes:
        await node.process.run(node.replica.log.request_checkpoint())
        node.drive.file_system.on_call = lambda name, path: (
            name == "write" and written_paths.append(path)
        )
    founders, staged_bytes = await split_and_count_staged_bytes(controller)
    assert staged_bytes < founders[0].replica.machine.estimate_table_size().byte_count / 10
    assert all(node.drive.list_files() for node in founders)
    assert written_paths and not [path for path in written_paths if ".file" in path]
    for node in nodes:
        node.host.power_off()
    for node in nodes:
        node.reboot()


def test_split_stages_all_rows_if_one_founder_cannot_keep_them():
    keep_capture, failures = SplitRows.keep_capture, [DiskFullError("full")]

    async def keep_or_fail(*arguments):
        if failures:
            raise failures.pop()
        await keep_capture(*arguments)

    async def split_group(controller):
        with mock.patch.object(SplitRows, "keep_capture", keep_or_fail):
            founders, staged_bytes = await split_and_count_staged_bytes(controller)
        assert staged_bytes > founders[0].replica.machine.estimate_table_size().byte_count * 0.9

    run_script(split_group, [10], **OPTIONS)


@define_script_test(10, **OPTIONS)
async def test_leader_that_fails_before_the_removal_leaves_the_learners_in_the_group(controller):
    [group_id] = controller.get_group_ids()
    leader = controller.get_voters(group_id)[0]
    identities = {node: node.stored_identity for node in controller.exchange.nodes.values()}
    await controller.begin_handoff("split", group_id)
    await controller.wait_for_step(steps.Begin, "applied", leader)
    leader.kill()
    await controller.wait_for_step(steps.Abort)
    leader.start()
    await asyncio.sleep(5)
    assert all(node.stored_identity == identity for node, identity in identities.items())
    assert not any(node.replica.split_capture for node in identities)
