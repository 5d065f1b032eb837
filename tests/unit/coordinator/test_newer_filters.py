"""A condition whose rule has changed is refused while its range has a live member of 0.6.0."""

import pytest
from msgspec.structs import replace

from tests.support.fake_coordinator import FakeExchange, run_in_virtual_time
from topicring.model.errors import InvalidRequestError
from topicring.model.filters import compile_filter
from topicring.model.query import ClientQuery
from topicring.model.ring import RangeLoad
from topicring.protocol.replica_messages import SelectReply

UNCHANGED_FILTER = {"metadata.at": {"gt": "2024", "lt": {"utc": "2025-01-01T00:00:00Z"}}}
TEXT_QUERY = ClientQuery(bytes(16), 1, filter=compile_filter(UNCHANGED_FILTER))
NEWER_FILTERS = [
    {"metadata.at": {"gt": {"time": "2024"}}},
    {"source": {"words": "ice"}},
    {"any_of": [{"publisher": "a"}, {"any_of": [{"source": {"words": "ice"}}]}]},
]


@pytest.mark.parametrize("conditions", NEWER_FILTERS)
@pytest.mark.parametrize(("version", "is_live"), [(6, True), (6, False), (7, True)])
@run_in_virtual_time
async def test_only_the_newer_filter_of_a_batch_is_refused(version, is_live, conditions):
    query = ClientQuery(bytes(16), 1, filter=compile_filter(conditions))
    exchange = FakeExchange(range_count=1)
    members = [
        replace(member, peer=replace(member.peer, version=version if member.id == 5 else 7))
        for member in exchange.true_map.get_record(0).members
    ]
    load = RangeLoad(unreachable_ids=() if is_live else (5,))
    exchange.update_group(0, members=tuple(members), load=load)
    exchange.gossip.merge_records(exchange.true_map.get_records())
    exchange.endpoint._handle_call = lambda peer, method, request: SelectReply(
        request.interval, [b"\x90"] * len(request.queries)
    )
    text_answer, newer_answer = await exchange.coordinator.query_many([TEXT_QUERY, query], 2.0)
    assert text_answer.missing == []
    if version == 6 and is_live:
        assert isinstance(newer_answer, InvalidRequestError)
        assert "runs on g0-4; upgrade" in str(newer_answer)
        assert [len(call.request.queries) for call in exchange.endpoint.calls] == [1]
    else:
        assert newer_answer.missing == []
