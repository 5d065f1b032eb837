import asyncio
import math

from tests.support.simulation.script import define_script_test
from topicring.curve.interval import KEY_SPACE, Interval, increment_key
from topicring.protocol.commands import Write
from topicring.protocol.replica_messages import SCAN, SEARCH, Redirect, ScanRequest, SearchRequest


@define_script_test(5, 5)
async def test_reply_names_its_interval_unless_it_answers_every_requested_key(controller):
    own_id, other_id = controller.get_group_ids()
    reader, caller = controller.get_voters(own_id)[1], controller.get_voters(other_id)[0]
    owned = controller.get_interval(own_id)
    key = controller.get_key(owned)
    vector = bytes(4 * controller.exchange.manifest.dimensions)

    async def search_interval(interval, generation=1 << 40):
        request = SearchRequest(
            vector, 1000, math.inf, interval.start, interval.end, generation, 0, 1.0
        )
        return await caller.peer.endpoint.call(reader.info, SEARCH, request, 5.0)

    whole = await caller.process.run(search_interval(owned))
    assert whole.interval is None and not whole.records
    single = await caller.process.run(search_interval(Interval(key, increment_key(key))))
    assert single.interval is None and [hit[1] for hit in single.hits] == [key]
    partial = await caller.process.run(search_interval(KEY_SPACE))
    assert partial.interval == owned and partial.hits == whole.hits and partial.records
    outdated = await caller.process.run(search_interval(owned, generation=0))
    assert [record.group_id for record in outdated.records] == [own_id]
    foreign = await caller.process.run(search_interval(controller.get_interval(other_id)))
    assert isinstance(foreign, Redirect)


async def scan_replica(caller, reader, interval):
    async def call_reader():
        request = ScanRequest(interval, 1000, None, None, 1.0)
        return await caller.peer.endpoint.call(reader.info, SCAN, request, 5.0)

    return await caller.process.run(call_reader())


@define_script_test(5, 5)
async def test_scan_that_starts_before_the_owned_keys_is_redirected(controller):
    low, high = (controller.get_voters(group_id)[0] for group_id in controller.get_group_ids())
    assert isinstance(await scan_replica(low, high, KEY_SPACE), Redirect)


@define_script_test(5)
async def test_leased_reply_has_its_deadline_after_waiting_for_a_pending_write(controller):
    leader, reader, *_ = voters = controller.get_voters(*controller.get_group_ids())
    for node in voters:
        node.drive.mean_latency = 0.05
    write = asyncio.create_task(controller.update_key(controller.get_key(KEY_SPACE), leader))
    await controller.wait_for_step(Write, "appended", reader)
    reply = await scan_replica(reader, reader, KEY_SPACE)
    assert not reader.replica.machine.pending
    assert reply.lease.deadline < math.inf
    await write
