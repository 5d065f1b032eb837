"""A leader refuses what the token of a write does not permit, whatever the entry peer did."""

import asyncio

import msgspec
from msgspec.structs import replace

from tests.support.batches import get_payload
from tests.support.simulation.script import define_script_test
from topicring.coordinator.source_deletion import SourceSelector
from topicring.model.batch import build_batch, build_row
from topicring.model.errors import ForbiddenError, UnauthenticatedError
from topicring.model.keys import sort_unique_keys
from topicring.model.request_id import add_request_scope, generate_request_id
from topicring.model.source_markers import compute_marker_key
from topicring.protocol.commands import AttributedWrite
from topicring.protocol.replica_messages import (
    AUTHORIZED_WRITE,
    MARKER_PUBLISHER,
    Deletion,
    Registration,
    RowOutcome,
    WriteReply,
    WriteRequest,
)


class EntryPeer:
    """Sends writes to a follower, which relays them."""

    def __init__(self, controller):
        [group_id] = controller.get_group_ids()
        self.leader, self.follower, self.node, *_ = controller.get_voters(group_id)
        self.key = controller.client.history.keys[0]
        self.owner, self.source = controller.client.origins[self.key]
        self.vector = controller.client.history.get_vector(self.key)

    def generate_id(self, scope):
        runtime = self.node.peer.runtime
        return add_request_scope(generate_request_id(runtime.get_wall_time(), runtime.rng), scope)

    async def send_write(self, write, token):
        """Return the reply or the error."""
        request = WriteRequest(write, 2.0, True, token=token, entry_peer="entry")

        async def call_follower():
            call = self.node.peer.endpoint.call(self.follower.info, AUTHORIZED_WRITE, request, 3.0)
            return (await asyncio.gather(call, return_exceptions=True))[0]

        return await self.node.process.run(call_follower())


@define_script_test(5, request_rate=0.0)
async def test_token_changes_nothing_of_another_publisher(controller):
    entry, manifest = EntryPeer(controller), controller.exchange.manifest
    key, owner, own_id = entry.key, entry.owner, entry.generate_id("other")
    owner_row = build_row(manifest, owner, entry.vector, entry.source, {"changed": True})
    own_row = build_row(manifest, "other", entry.vector, entry.source, None)
    sources = list(map(str, range(100)))
    batch = build_batch(manifest, ["other"] * 99 + [owner], [entry.vector] * 100, sources)
    stored = get_payload(await entry.node.process.run(_get_row(entry)), 0)
    for write in (
        Registration(own_id, owner_row.encode()),
        Registration(own_id, batch.take(sort_unique_keys(batch.keys)[0]).encode()),
        Registration(own_id, replace(own_row, key_data=key).encode()),
        Registration(own_id, replace(owner_row, key_data=own_row.key_data).encode()),
        Registration(own_id, replace(own_row, payloads=own_row.payloads[:-1] + b",").encode()),
        Registration(entry.generate_id(owner), own_row.encode()),
        Deletion(own_id, key, None),
        Deletion(own_id, key, owner),
        Deletion(own_id, compute_marker_key(owner, entry.source), MARKER_PUBLISHER),
        Deletion(entry.generate_id(owner), key, ""),  # A cancellation.
        Deletion(entry.generate_id(None), key, "#guard"),
        Deletion(own_id[:16], key, ""),  # A record without a scope matches every publisher.
    ):
        assert isinstance(await entry.send_write(write, "other"), ForbiddenError), write
    assert get_payload(await entry.node.process.run(_get_row(entry)), 0) == stored


@define_script_test(5, request_rate=0.0)
async def test_id_of_another_publisher_is_refused_at_every_index_of_a_batch(controller):
    entry, manifest = EntryPeer(controller), controller.exchange.manifest
    stored = get_payload(await entry.node.process.run(_get_row(entry)), 0)
    batch = build_batch(manifest, "other", [entry.vector] * 400, list(map(str, range(400))))
    batch = batch.take(sort_unique_keys(batch.keys)[0])
    position = sum(batch.get_key(index) < entry.key for index in range(len(batch)))
    row_count = 40
    assert row_count <= position <= len(batch) - row_count
    for index in range(row_count):
        rows = batch.slice(position - index, position - index + row_count)
        key_data = rows.key_data.replace(rows.get_key(index), entry.key)
        write = Registration(entry.generate_id("other"), replace(rows, key_data=key_data).encode())
        assert isinstance(await entry.send_write(write, "other"), ForbiddenError), index
    for write in (
        Registration(entry.generate_id("other"), batch.encode()),
        Deletion(entry.generate_id("other"), batch.key_data, "other"),
    ):
        assert isinstance(await entry.send_write(write, "other"), WriteReply)
    assert get_payload(await entry.node.process.run(_get_row(entry)), 0) == stored


def _get_row(entry):
    return entry.node.peer.coordinator.get_descriptor(entry.key, 5.0)


@define_script_test(5, request_rate=0.0)
async def test_retry_of_an_applied_write_is_answered_after_its_token_is_revoked(controller):
    entry = EntryPeer(controller)
    deletion = Deletion(entry.generate_id("other"), entry.key, "other")
    for _ in range(2):
        reply = await entry.send_write(deletion, "other")
        assert isinstance(reply, WriteReply) and list(reply.outcomes) == [RowOutcome.FORBIDDEN]
        controller.exchange.verifier.revoked_tokens.add("other")
    new_deletion = replace(deletion, request_id=entry.generate_id("other"))
    assert isinstance(await entry.send_write(new_deletion, "other"), UnauthenticatedError)

    chunks = (chunk for drive in controller.exchange.drives for _, chunk in drive.sync_records)
    commands = [chunk for chunk in chunks if deletion.request_id in chunk]
    writes = [msgspec.msgpack.decode(command, type=AttributedWrite) for command in commands]
    assert {write.entry_peer for write in writes} == {"entry"}


@define_script_test(5, request_rate=0.0)
async def test_coordinator_reports_a_refusal_without_a_retry(controller):
    entry = EntryPeer(controller)
    coordinator, run = entry.node.peer.coordinator, entry.node.process.run
    start_time = controller.exchange.scheduler.now
    deletion = coordinator.delete([entry.key], None, entry.generate_id(None), 15.0, token="other")
    assert isinstance((await run(deletion))[0], ForbiddenError)
    selector, request_id = SourceSelector(entry.owner, entry.source), entry.generate_id("other")
    results, _ = await run(coordinator.delete_source(selector, request_id, 15.0, token="other"))
    assert results and all(isinstance(result, ForbiddenError) for result in results.values())
    assert controller.exchange.scheduler.now < start_time + 5
