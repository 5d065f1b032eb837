"""To revoked voters that nobody reaches, their revocation equals a harmless partition."""

from tests.support.open_bugs import mark_open_bug
from tests.support.simulation.script import run_script


@mark_open_bug("no message reaches the revoked voters")
def test_revoked_majority_out_of_reach_acknowledges_no_write():
    async def write_through_revoked_leader(controller):
        [group_id] = controller.get_group_ids()
        voters, client = controller.get_voters(group_id), controller.client
        revoked, others = voters[:3], voters[3:]
        revoked_names = {node.name for node in revoked}
        with controller.partition_nodes(revoked, others):
            for node in others:
                node.process.spawn(apply_revocations(node, revoked_names))
            vector = client.history.get_vector(client.history.keys[0])
            request = client.create_registration("lab", [vector], ["source"])
            assert not await client.send_write(request, 15.0, revoked[0]), "open bug"

    run_script(write_through_revoked_leader, [5], request_rate=0.0)


async def apply_revocations(node, names):
    node.peer.endpoint.set_revocations(lambda name, _: name in names)
