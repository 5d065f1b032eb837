"""A read hedges before its deadline, whatever the duration of other clients' calls."""

import asyncio
import contextlib

import pytest

from tests.support.fake_coordinator import SILENT, FakeExchange, run_in_virtual_time
from topicring.model.errors import OverloadedError, UnavailableError


@run_in_virtual_time
async def test_silent_member_is_hedged_after_calls_that_exceed_the_timeout():
    exchange, answer = FakeExchange(1), None
    vector, endpoint = exchange.get_vector(0), exchange.endpoint
    endpoint.delays.update(dict.fromkeys(exchange.get_names(0), 3.0))
    for _ in range(8):
        await exchange.query(vector, 1, timeout=60.0)
    endpoint.delays.clear()
    # The members share one list, so only the first that is called is silent.
    endpoint.scripts.update(dict.fromkeys(exchange.get_names(0), [SILENT]))  # noqa: RUF024
    with contextlib.suppress(UnavailableError):
        answer = await exchange.query(vector, 1, timeout=2.0)
    assert answer and not answer.missing


@pytest.mark.parametrize(("pause", "expected_type"), [(0, OverloadedError), (5, UnavailableError)])
@run_in_virtual_time
async def test_silence_of_a_range_that_has_just_refused_a_read_is_an_overload(pause, expected_type):
    exchange = FakeExchange(1)
    vector, endpoint, names = exchange.get_vector(0), exchange.endpoint, exchange.get_names(0)
    endpoint.scripts.update({name: [OverloadedError("busy")] for name in names})
    with pytest.raises(OverloadedError):
        await exchange.query(vector, 1, timeout=1.0)
    await asyncio.sleep(pause)
    endpoint.scripts.update({name: [SILENT] for name in names})
    with pytest.raises(expected_type):
        await exchange.query(vector, 1, timeout=1.0)
