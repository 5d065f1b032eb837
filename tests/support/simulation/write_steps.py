"""Script steps that delete by key or by source."""

from topicring.coordinator.source_deletion import SourceSelector
from topicring.model.errors import TopicringError
from topicring.model.request_id import generate_request_id
from topicring.protocol.replica_messages import AUTHORIZED_WRITE, Deletion, WriteRequest


class Portal:
    """Writes one source through a peer of the first group, and records that for the checker."""

    def __init__(self, controller):
        self.controller = controller
        self.group_ids = controller.get_group_ids()
        self.node = controller.get_voters(self.group_ids[0])[0]
        self.keys = []

    def generate_request_id(self):
        runtime = self.node.peer.runtime
        return generate_request_id(runtime.get_wall_time(), runtime.rng)

    async def register_source(self, group_index):
        controller, client = self.controller, self.controller.client
        neighbour = controller.get_key(controller.get_interval(self.group_ids[group_index]))
        vector = client.history.get_vector(neighbour)
        request = client.create_registration("lab", [vector], ["s"])
        await controller.send_write(request, self.node)
        self.keys.append(request.writes[0].key)
        return self.keys[-1]

    async def delete_source(self, request_id, kept_key=None, publisher="lab", **options):
        history = self.controller.client.history
        selector = SourceSelector(publisher, "s", kept_key, **options)
        # The checker must allow for a deletion of each; the tests assert which took effect.
        history.begin_attempt([history.add_write(key, None) for key in self.keys])
        deletion = self.node.peer.coordinator.delete_source(selector, request_id, 6.0)
        return await self.node.process.run(deletion)

    async def has_key(self, key):
        lookup = self.node.peer.coordinator.get_descriptor(key, 5.0)
        return bool(len(await self.node.process.run(lookup)))


async def delete_absent_key(controller, node, may_relay, key=None, timeout=0.5):
    """Return the reply or the error of `node`, which is in the first group."""
    own_id, other_id = controller.get_group_ids()
    caller = controller.get_voters(other_id)[0]

    async def call_node():
        request_id = int(1000 * caller.peer.runtime.get_wall_time()).to_bytes(6) + bytes(10)
        deletion = Deletion(request_id, key or controller.get_interval(own_id).start, None)
        request = WriteRequest(deletion, timeout, may_relay)
        try:
            return await caller.peer.endpoint.call(node.info, AUTHORIZED_WRITE, request, 2.0)
        except TopicringError as error:
            return error

    return await caller.process.run(call_node())
