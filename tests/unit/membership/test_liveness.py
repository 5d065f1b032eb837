"""The calls of the probes while no group has a leader. tests/simulation checks their results."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from tests.support.fake_coordinator import REFUSED, FakeExchange, run_in_virtual_time
from topicring.health.liveness import PROBE_INTERVAL, LivenessMonitor


@pytest.mark.parametrize("shed_level", [0, 1])
@run_in_virtual_time
async def test_member_without_a_lease_dials_only_its_own_group_and_none_while_shedding(shed_level):
    exchange = FakeExchange(8, row_count=80)
    endpoint, names = exchange.endpoint, exchange.get_names(*range(8))
    endpoint.faults = dict.fromkeys(names, REFUSED)
    endpoint.cold_names = set(names) - set(names[4::5])
    endpoint.overload = SimpleNamespace(shed_level=shed_level)
    log = SimpleNamespace(
        is_leader=False, is_current=lambda: False, wait_while_following=mock.AsyncMock()
    )
    state, identity = (
        SimpleNamespace(interval=exchange.get_interval(0)),
        SimpleNamespace(group_id=0),
    )
    runtime = SimpleNamespace(get_time=asyncio.get_running_loop().time)
    monitor = LivenessMonitor(
        SimpleNamespace(runtime=runtime, endpoint=endpoint),
        exchange.true_map,
        SimpleNamespace(log=log, state=state, identity=identity),
    )
    task = asyncio.create_task(monitor.run())
    await asyncio.sleep(4 * PROBE_INTERVAL)
    task.cancel()
    dialed_names = {call.name for call in endpoint.calls} & endpoint.cold_names
    assert dialed_names == set(() if shed_level else names[:4])
    assert len(monitor.leaderless_groups) == (0 if shed_level else 8)
