import asyncio

from tests.simulation.script import define_script_test
from topicring.model.errors import InvalidRequestError, OutcomeUnknownError, TopicringError
from topicring.replica.messages import WRITE, Deletion, RowOutcome, WriteReply, WriteRequest


async def delete_absent_key(controller, node, may_relay, key=None):
    """Return the reply or the error of `node`, which is in the first group."""
    own_id, other_id = controller.get_group_ids()
    caller = controller.get_voters(other_id)[0]

    async def call_node():
        request_id = int(1000 * caller.peer.runtime.get_wall_time()).to_bytes(6) + bytes(10)
        deletion = Deletion(request_id, key or controller.get_interval(own_id).start, None)
        request = WriteRequest(deletion, 0.5, may_relay)
        try:
            return await caller.peer.endpoint.call(node.info, WRITE, request, 2.0)
        except TopicringError as error:
            return error

    return await caller.process.run(call_node())


@define_script_test(5, 5)
async def test_follower_relays_a_write_only_on_request(controller):
    leader, follower, *_ = controller.get_voters(controller.get_group_ids()[0])
    assert (await delete_absent_key(controller, follower, may_relay=False)).leader == leader.info
    reply = await delete_absent_key(controller, follower, may_relay=True)
    assert reply == WriteReply(bytes([RowOutcome.ABSENT]))


@define_script_test(5, 5)
async def test_leader_checks_a_relayed_write(controller):
    own_id, other_id = controller.get_group_ids()
    follower, other_key = controller.get_voters(own_id)[1], controller.get_interval(other_id).start
    redirect = await delete_absent_key(controller, follower, may_relay=True, key=other_key)
    assert [record.group_id for record in redirect.records] == [other_id]
    assert redirect.leader is None
    error = await delete_absent_key(controller, follower, may_relay=True, key=b"partial key")
    assert isinstance(error, InvalidRequestError)


@define_script_test(5, 5)
async def test_unanswered_relay_has_an_unknown_outcome(controller):
    leader, follower, *_ = controller.get_voters(controller.get_group_ids()[0])
    await controller.open_link(controller.get_voters(controller.get_group_ids()[1])[0], follower)
    with controller.partition_nodes([follower], [leader]):
        error = await delete_absent_key(controller, follower, may_relay=True)
    assert isinstance(error, OutcomeUnknownError)


@define_script_test(5, 5)
async def test_unsent_relay_is_a_redirect(controller):
    leader, follower, *_ = controller.get_voters(controller.get_group_ids()[0])
    leader.kill()
    await asyncio.sleep(0.1)
    assert (await delete_absent_key(controller, follower, may_relay=True)).leader == leader.info
    leader.start()
