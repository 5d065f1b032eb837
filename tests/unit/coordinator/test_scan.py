import pytest

from tests.support.fake_coordinator import REFUSED, SILENT, FakeExchange, run_in_virtual_time
from topicring.curve.interval import KEY_SPACE_END, KEY_SPACE_START
from topicring.model.errors import UnavailableError
from topicring.protocol.replica_messages import ScanReply


async def list_pages(exchange, limit, source=None):
    pages, start = [], KEY_SPACE_START
    while start is not None:
        rows, start = await exchange.coordinator.list_descriptors(start, limit, None, source, 2.0)
        pages.append([rows.get_key(row) for row in range(len(rows))])
    return pages


@pytest.mark.parametrize("limit", [7, 100, 250, 10_000])
@run_in_virtual_time
async def test_pages_list_every_key_once_with_a_stale_map(limit):
    exchange = FakeExchange()
    exchange.move_boundary(1, 150)
    exchange.move_boundary(4, 560)
    exchange.replace_members(7)
    pages = await list_pages(exchange, limit)
    assert [key for page in pages for key in page] == exchange.keys
    assert all(len(page) == limit for page in pages[:-1])


@pytest.mark.parametrize(
    "fault", [REFUSED, SILENT, ScanReply(b"", KEY_SPACE_END), ScanReply(b"", KEY_SPACE_START)]
)
@run_in_virtual_time
async def test_failed_range_is_an_error_rather_than_a_gap(fault):
    exchange = FakeExchange()
    exchange.fail_group(3, fault)
    with pytest.raises(UnavailableError) as raised:
        await list_pages(exchange, 1000)
    assert str(exchange.get_interval(3)) in str(raised.value)
    with pytest.raises(UnavailableError):
        await exchange.coordinator.get_descriptor(exchange.keys[350], 2.0)


@run_in_virtual_time
async def test_filter_over_slow_ranges_returns_short_pages():
    exchange = FakeExchange(40)
    exchange.endpoint.delays.default_factory = lambda: 0.16
    pages = await list_pages(exchange, 100, source="source-5")
    assert len(pages) > 1
    assert sum(map(len, pages)) == 1


@run_in_virtual_time
async def test_get_returns_only_the_requested_row():
    exchange = FakeExchange()
    exchange.endpoint.faults.update(dict.fromkeys(exchange.get_names(3)[1:], SILENT))
    rows = await exchange.coordinator.get_descriptor(exchange.keys[350], 2.0)
    assert rows.encode() == exchange.rows.slice(350, 351).encode()
    for absent_key in (bytes(48), b"\xff" * 48):
        assert len(await exchange.coordinator.get_descriptor(absent_key, 2.0)) == 0
