"""With 3 voters, an entry commits on 2 disks, and is lost with them."""

import pytest

from tests.simulation.script import run_script
from topicring.model.errors import UnavailableError


@pytest.mark.parametrize(
    "is_durable",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, reason="2 of 3 serve reads"))],
)
def test_row_on_two_disks_is_not_listed(is_durable):
    async def script(controller):
        client, group_id = controller.client, controller.get_group_ids()[1]
        vector = client.history.get_vector(controller.get_key(controller.get_interval(group_id)))
        leader, _, third = controller.get_voters(group_id)

        async def count_listed_rows(node):
            listing = node.peer.coordinator.list_descriptors(
                bytes(48), 9, "lab", None, 3.0, is_durable
            )
            try:
                return len((await node.process.run(listing))[0])
            except UnavailableError:
                return 0

        third.kill()
        assert not await client.send_write(
            client.create_registration("lab", [vector], ["s"]), 8.0, leader
        )
        assert await count_listed_rows(leader) == 0
        third.start()

    run_script(script, [5, 3])
