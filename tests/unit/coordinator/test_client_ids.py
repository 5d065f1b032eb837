"""A large plain query names its client, but only to members that can decode that."""

import pytest
from msgspec.structs import replace

from tests.support.fake_coordinator import FakeExchange, run_in_virtual_time
from topicring.coordinator.search import MAX_SMALL_K, SearchPlan
from topicring.model.query import ClientQuery
from topicring.protocol.replica_messages import ClientSearchRequest, SearchRequest


@pytest.mark.parametrize(
    ("version", "expected_type"), [(6, SearchRequest), (7, ClientSearchRequest)]
)
@run_in_virtual_time
async def test_request_names_its_client_from_protocol_version_7_on(version, expected_type):
    exchange = FakeExchange(1)
    context = exchange.coordinator._context
    [route] = context.range_map.routes
    members = tuple(
        replace(member, peer=replace(member.peer, version=7 if index else version))
        for index, member in enumerate(route.record.members)
    )
    plan = SearchPlan(context, ClientQuery(exchange.get_vector(0), MAX_SMALL_K + 1))
    plan.client_id = 5
    request = plan.build_request(route.interval, replace(route.record, members=members), 2.0)
    assert type(request) is expected_type
