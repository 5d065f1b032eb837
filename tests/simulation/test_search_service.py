import math

from tests.simulation.script import define_script_test
from topicring.curve.interval import KEY_SPACE, Interval, increment_key
from topicring.replica.messages import SEARCH, Redirect, SearchRequest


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
