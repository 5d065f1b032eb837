import asyncio
import gc
from unittest import mock

import pytest

from tests.support.batches import get_payload
from tests.support.fake_coordinator import (
    REFUSED,
    REQUEST_ID,
    SILENT,
    FakeExchange,
    get_elapsed_time,
    run_in_virtual_time,
)
from topicring.coordinator.writes import _RoutedWrite
from topicring.model.batch import build_batch
from topicring.model.errors import (
    ClockSkewError,
    OutcomeUnknownError,
    OverloadedError,
    RequestExpiredError,
    TopicringError,
    UnavailableError,
)
from topicring.protocol.replica_messages import (
    CONGESTION_MESSAGE,
    MAX_WRITE_BYTES,
    RowOutcome,
    WriteReply,
)

APPLIED, ABSENT = RowOutcome.APPLIED, RowOutcome.ABSENT


async def register_rows(exchange, rows, timeout=15.0):
    return await exchange.coordinator.register(exchange.rows.take(rows), REQUEST_ID, timeout)


@run_in_virtual_time
async def test_results_are_in_request_order():
    exchange = FakeExchange()
    assert await register_rows(exchange, range(798, -1, -2)) == [APPLIED] * 400
    assert sorted(call.name for call in exchange.endpoint.calls) == [f"g{i}-0" for i in range(8)]
    rows = [*exchange.rng.permutation(800).tolist(), 0, 1]
    keys = [exchange.keys[row] for row in rows]
    results = await exchange.coordinator.delete(keys, "publisher", REQUEST_ID, 15.0)
    assert results == [ABSENT if row % 2 else APPLIED for row in rows]
    assert exchange.endpoint.calls[-1].request.write.publisher == "publisher"


@run_in_virtual_time
async def test_empty_requests_send_nothing():
    exchange = FakeExchange()
    assert await register_rows(exchange, []) == []
    assert await exchange.coordinator.delete([], None, REQUEST_ID, 15.0) == []
    assert exchange.endpoint.calls == []


@run_in_virtual_time
async def test_last_of_repeated_keys_is_stored():
    exchange = FakeExchange()
    batch = build_batch(exchange.manifest, "p", [[0.5] * 4] * 2, ["s"] * 2, [{"v": 1}, {"v": 2}])
    assert await exchange.coordinator.register(batch, REQUEST_ID, 15.0) == [APPLIED] * 2
    assert exchange.written == {batch.get_key(0): get_payload(batch, 1)}


@run_in_virtual_time
async def test_large_batch_is_split_by_bytes_with_bounded_concurrency():
    exchange = FakeExchange(1)
    batch = build_batch(exchange.manifest, "p", exchange.rng.random((3000, 4)), ["s" * 2000] * 3000)
    exchange.endpoint.delays.default_factory = lambda: 0.1
    write = asyncio.create_task(exchange.coordinator.register(batch, REQUEST_ID, 15.0))
    await asyncio.sleep(0.0005)
    assert len(exchange.endpoint.calls) == 1
    await asyncio.sleep(0.09)
    assert len(exchange.endpoint.calls) == 16
    assert await write == [APPLIED] * 3000
    assert len(exchange.written) == 3000
    assert max(len(call.request.write.rows) for call in exchange.endpoint.calls) <= MAX_WRITE_BYTES


@run_in_virtual_time
async def test_share_of_a_range_that_fits_one_message_is_not_split():
    exchange = FakeExchange()
    batch = build_batch(exchange.manifest, "p", exchange.rng.random((800, 4)), ["s" * 900] * 800)
    assert batch.byte_count > 2 * MAX_WRITE_BYTES
    assert await exchange.coordinator.register(batch, REQUEST_ID, 15.0) == [APPLIED] * 800
    peer_names = [call.name for call in exchange.endpoint.calls]
    assert len(peer_names) == len(set(peer_names)) > 4


@pytest.mark.parametrize("old_member_fault", [None, REFUSED])
@run_in_virtual_time
async def test_stale_map_is_corrected_under_one_request_id(old_member_fault):
    exchange = FakeExchange()
    exchange.remove_route(0)
    exchange.move_boundary(2, 250)
    exchange.update_group(5, leader_id=3)
    exchange.fail_group(7, old_member_fault)
    exchange.replace_members(7)
    for rows in ([750], range(50, 150), [550], range(800)):
        assert await register_rows(exchange, rows) == [APPLIED] * len(rows)
    assert sorted(exchange.written) == exchange.keys
    assert {call.request.write.request_id for call in exchange.endpoint.calls} == {REQUEST_ID}
    assert get_elapsed_time() < 0.2


@pytest.mark.parametrize("fault", [REFUSED, SILENT, UnavailableError("no quorum")])
@run_in_virtual_time
async def test_write_reaches_the_next_leader(fault):
    exchange = FakeExchange(1)
    exchange.gossip.can_refresh = False
    exchange.endpoint.faults["g0-0"] = fault
    asyncio.get_running_loop().call_later(3.0, lambda: exchange.update_group(0, leader_id=2))
    assert await register_rows(exchange, [0]) == [APPLIED]
    assert get_elapsed_time() < 4.0
    assert len(exchange.endpoint.calls) < 50


@run_in_virtual_time
async def test_group_that_accepts_no_connection_is_refused_early():
    exchange = FakeExchange()
    exchange.fail_group(3, REFUSED)
    saved, refused = await register_rows(exchange, [450, 350])
    assert (saved, type(refused)) == (APPLIED, UnavailableError)
    assert str(exchange.get_interval(3)) in str(refused)
    assert get_elapsed_time() < 0.1


@pytest.mark.parametrize("error_type", [UnavailableError, OverloadedError])
@run_in_virtual_time
async def test_refusals_until_the_deadline_never_become_an_unknown_outcome(error_type):
    exchange = FakeExchange(1)
    exchange.endpoint.delays.default_factory = lambda: 0.16
    exchange.endpoint.faults["g0-0"] = error_type("the leader's reason")
    for timeout in (2.0, 2.1, 2.2, 2.3, 15.0):
        start_time = get_elapsed_time()
        [result] = await register_rows(exchange, [0], timeout)
        assert type(result) is error_type
        assert "the leader's reason" in str(result)
        assert timeout - 0.5 <= get_elapsed_time() - start_time <= timeout + 0.001


@run_in_virtual_time
async def test_timeout_before_the_first_attempt_is_named_as_the_cause():
    exchange = FakeExchange()
    for result in await register_rows(exchange, [0, 450], timeout=0.0):
        assert type(result) is UnavailableError
        assert "timeout_ms" in str(result) and "leader" not in str(result)
    assert not exchange.endpoint.calls


@pytest.mark.parametrize("error_type", [RequestExpiredError, ClockSkewError])
@run_in_virtual_time
async def test_refused_request_id_is_not_retried(error_type):
    exchange = FakeExchange(1)
    exchange.fail_group(0, error_type("refused"))
    [result] = await register_rows(exchange, [0])
    assert (type(result), len(exchange.endpoint.calls)) == (error_type, 1)


@pytest.mark.parametrize(
    "first_fault", [SILENT, OutcomeUnknownError("deposed"), TopicringError("bug"), WriteReply(b"")]
)
@pytest.mark.parametrize(
    ("later_fault", "expected_type"),
    [
        (None, RowOutcome),
        (REFUSED, OutcomeUnknownError),
        (OverloadedError("busy"), OutcomeUnknownError),
        (RequestExpiredError("expired"), OutcomeUnknownError),
    ],
)
@run_in_virtual_time
async def test_only_a_success_resolves_an_unknown_outcome(first_fault, later_fault, expected_type):
    exchange = FakeExchange(1, row_count=1)
    exchange.endpoint.scripts["g0-0"] = [first_fault]
    exchange.fail_group(0, later_fault)
    [result] = await register_rows(exchange, [0])
    assert type(result) is expected_type


@run_in_virtual_time
async def test_unknown_outcome_is_tracked_per_row_across_a_boundary_move():
    exchange = FakeExchange()
    exchange.endpoint.scripts["g3-0"] = [SILENT]
    exchange.fail_group(4, UnavailableError("no quorum"))
    exchange.move_boundary(3, 350)
    results = await register_rows(exchange, [320, 380, 450])
    assert list(map(type, results)) == [RowOutcome, OutcomeUnknownError, UnavailableError]


@run_in_virtual_time
async def test_attempt_timeout_grows_until_a_slow_leader_can_reply():
    exchange = FakeExchange(1)
    exchange.endpoint.delays["g0-0"] = 3.0
    assert await register_rows(exchange, [0]) == [APPLIED]


@run_in_virtual_time
async def test_write_takes_an_open_link_to_a_follower_rather_than_a_new_one():
    exchange = FakeExchange(1)
    exchange.endpoint.cold_names.update(["g0-0", "g0-1", "g0-3", "g0-4"])
    for rows in ([0], range(1, 800)):
        assert await register_rows(exchange, rows) == [APPLIED] * len(rows)
    assert [call.name for call in exchange.endpoint.calls] == ["g0-2"] * 2


@run_in_virtual_time
async def test_batch_that_is_late_everywhere_causes_no_further_message():
    exchange = FakeExchange(20)
    exchange.endpoint.delays.default_factory = lambda: 10.0
    exchange.endpoint.get_link = lambda _: None
    exchange.endpoint.send = exchange.gossip.refresh_routes = mock.Mock()
    assert await register_rows(exchange, range(800)) == [APPLIED] * 800
    assert len(exchange.endpoint.calls) == 20
    exchange.endpoint.send.assert_not_called()


@run_in_virtual_time
async def test_refusal_of_a_congested_leader_is_final_unless_an_attempt_may_have_been_appended():
    exchange = FakeExchange(1)
    exchange.fail_group(0, OverloadedError(CONGESTION_MESSAGE))
    [result] = await register_rows(exchange, [0])
    assert (type(result), len(exchange.endpoint.calls)) == (OverloadedError, 1)

    exchange = FakeExchange(1)
    exchange.endpoint.scripts["g0-0"] = [OutcomeUnknownError("deposed")]
    for index in range(1, 5):
        exchange.endpoint.scripts[f"g0-{index}"] = [OverloadedError(CONGESTION_MESSAGE)]
    assert await register_rows(exchange, [0]) == [APPLIED]


@pytest.mark.parametrize("fault", [None, OverloadedError(CONGESTION_MESSAGE), SILENT])
@run_in_virtual_time
async def test_finished_write_frees_its_batch_without_garbage_collection(fault):
    exchange = FakeExchange(1)
    exchange.endpoint.delays.default_factory = lambda: 0.8  # The leader is checked meanwhile.
    exchange.endpoint.scripts["g0-0"] = [fault]
    gc.collect()
    gc.disable()
    try:
        await register_rows(exchange, range(100))
        await asyncio.sleep(0.001)
        assert not [value for value in gc.get_objects() if type(value) is _RoutedWrite]
    finally:
        gc.enable()
