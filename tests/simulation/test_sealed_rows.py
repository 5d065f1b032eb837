"""Sealed rows stay readable while the dictionary, the leader and the range change."""

import asyncio
from unittest import mock

import pytest

from tests.support.simulation.disk_steps import cut_power, start_nodes
from tests.support.simulation.script import run_script
from topicring.curve.interval import KEY_SPACE
from topicring.index.compression import Dictionary
from topicring.replica import sealer

OPTIONS = {
    "initial_row_count": 400,
    "request_rate": 20.0,
    "has_small_files": True,
    "metadata_bytes": 300,
}


async def wait_for_dictionary(controller, node, previous=None):
    await controller.exchange.wait_until(
        lambda: node.is_ready and node.replica.state.dictionary not in (None, previous)
    )
    return node.replica.state.dictionary


def test_members_store_the_frames_of_their_leader():
    async def write_rows(controller):
        leader, *followers = controller.get_voters(controller.get_group_ids()[0])
        dictionary = await wait_for_dictionary(controller, leader)
        with mock.patch.object(sealer, "seal_batch", wraps=sealer.seal_batch) as seal_batch:
            await asyncio.sleep(5)
        assert seal_batch.call_count
        for node in followers:
            assert node.replica.state.table.list_dictionaries()[0].data == dictionary.data

    run_script(write_rows, [5], **OPTIONS)


@pytest.mark.parametrize("event", ["power cut", "joiner", "shift", "split"])
def test_dictionary_changes_beside_writes(event):
    async def change_dictionaries(controller):
        first_id, second_id = controller.get_group_ids()
        nodes = controller.get_voters(first_id)
        dictionary = await wait_for_dictionary(controller, nodes[0])
        nodes[0].kill()
        await wait_for_dictionary(controller, nodes[1], dictionary)
        nodes[0].start()
        if event == "power cut":
            cut_power(nodes)
            start_nodes(nodes)
        elif event == "joiner":
            nodes.append(controller.exchange.add_node())
        else:
            await controller.complete_handoff(event, second_id, first_id)
        await controller.exchange.wait_until(lambda: all(node.is_ready for node in nodes))
        await asyncio.sleep(5)
        for node in nodes:
            assert len(node.replica.state.table.scan(KEY_SPACE, 10_000))

    with mock.patch.object(Dictionary, "suits_payloads", return_value=False):
        run_script(change_dictionaries, [5, 10 if event == "split" else 5], **OPTIONS)
