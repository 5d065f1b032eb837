"""An unfinished query of a batch names its true cause: an overload, or an outage."""

import msgspec
import pytest

from tests.support.admission import report_level
from tests.support.fake_coordinator import REFUSED, SILENT, FakeExchange, run_in_virtual_time
from topicring.coordinator.admission import MAX_COST, estimate_read
from topicring.model.errors import OverloadedError, UnavailableError
from topicring.model.query import ClientQuery
from topicring.protocol.replica_messages import SelectReply
from topicring.runtime.overload import LEVEL_COUNT

QUERY = ClientQuery(bytes(16), 1)
NO_HITS = b"\x90"


@pytest.mark.parametrize("delay", [0.3, 1.5])
@run_in_virtual_time
async def test_queries_that_a_live_range_has_no_time_for_are_overloaded(delay):
    exchange = FakeExchange(range_count=1)
    exchange.fail_group(0, SelectReply(exchange.get_interval(0), [NO_HITS]))
    exchange.endpoint.delays.default_factory = lambda: delay
    first, *_, last = await exchange.coordinator.query_many([QUERY] * 20, 2.0)
    assert (first.missing, type(last)) == ([], OverloadedError)


@run_in_virtual_time
async def test_refusal_with_a_pending_hedge_is_an_overload():
    exchange = FakeExchange(range_count=1)
    exchange.fail_group(0, OverloadedError("a costly query did not finish"))
    exchange.endpoint.delays.default_factory = lambda: 0.25
    [result] = await exchange.coordinator.query_many([QUERY], 0.3)
    assert isinstance(result, OverloadedError)


@pytest.mark.parametrize("fault", [REFUSED, SILENT])
@run_in_virtual_time
async def test_range_that_fails_after_a_reply_is_unavailable(fault):
    def reply_and_fail(*arguments):
        exchange.fail_group(0, fault)
        return SelectReply(exchange.get_interval(0), [NO_HITS])

    exchange = FakeExchange(range_count=1)
    exchange.endpoint._handle_call = reply_and_fail
    _, last = await exchange.coordinator.query_many([QUERY] * 2, 2.0)
    assert isinstance(last, UnavailableError)


@run_in_virtual_time
async def test_cut_off_peer_refuses_queries_with_options_as_unavailable():
    exchange = FakeExchange(range_count=16)
    for group_id in range(16):
        exchange.fail_group(group_id, REFUSED)
    await exchange.coordinator.query_many([QUERY], 2.0)
    with pytest.raises(UnavailableError, match="cut off"):
        for _ in range(5):
            exchange.coordinator.admission.admit_request("client", estimate_read(0, MAX_COST), 0)


@pytest.mark.parametrize("is_reported", [False, True])
@run_in_virtual_time
async def test_overloaded_range_fails_only_the_queries_that_need_it(is_reported):
    def select_hits(peer, method, request):
        hits = msgspec.msgpack.encode([(0.0, request.interval.start, b"")])
        return SelectReply(request.interval, [hits] * len(request.queries))

    exchange = FakeExchange()
    exchange.endpoint._handle_call = select_hits
    exchange.endpoint.delays.update(dict.fromkeys(exchange.get_names(1, 6), 0.2))
    if is_reported:
        await report_level(exchange, exchange.get_names(3), LEVEL_COUNT - 1)
    else:
        exchange.fail_group(3, OverloadedError("busy"))
    queries = [ClientQuery(exchange.get_vector(group_id).tobytes(), 1) for group_id in (1, 3, 6)]
    first, refused, last = await exchange.coordinator.query_many(queries, 2.0)
    assert isinstance(refused, OverloadedError)
    assert first.missing == last.missing == []
