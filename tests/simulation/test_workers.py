"""Rings whose hosts run several workers. Every run also checks one voter for each credential."""

import asyncio

import pytest

from tests.support.simulation.faults import DEFAULT_FAULTS
from tests.support.simulation.run import apply_load, run_scenario, start_ring
from tests.support.simulation.scenario import build_plain_scenario
from topicring.balancing.placement import REMOVE_AFTER


def run_with_workers(worker_counts, range_count, script=None):
    async def run_phases(exchange):
        await start_ring(exchange)
        async with apply_load(exchange):
            await exchange.wait_until(lambda: count_ranges(exchange) == range_count)
            await exchange.wait_until_converged()
            if script:
                await script(exchange)

    options = {"worker_counts": worker_counts, "peer_count": sum(worker_counts)}
    return run_scenario(build_plain_scenario(**options), script=run_phases)


def count_ranges(exchange):
    return len(exchange.monitor.get_owning_states())


def get_host_workers(exchange, host_index):
    return [node for node in exchange.nodes.values() if node.host is exchange.hosts[host_index]]


@pytest.mark.parametrize(
    ("worker_counts", "range_count"),
    [((3, 3, 3, 3, 3), 3), ((4, 4, 4), 1), ((5, 5, *[1] * 9), 3), ((4, 4, 4, 4, 1, 1), 2)],
)
def test_ring_has_as_many_ranges_as_its_credentials_allow(worker_counts, range_count):
    async def check_stability(exchange):
        indices = [view.configuration.index for view in exchange.monitor.groups.values()]
        await asyncio.sleep(60.0)
        assert [view.configuration.index for view in exchange.monitor.groups.values()] == indices

    async def wait_and_check_stability(exchange):
        await asyncio.sleep(90.0)
        await check_stability(exchange)

    report = run_with_workers(worker_counts, range_count, wait_and_check_stability)
    assert report.range_count == range_count


@pytest.mark.parametrize("worker_counts", [(3, 3, 3, 3, 3), (3, 3, 3, 3, 3, 1)])
def test_reboot_of_a_host_merges_no_range(worker_counts):
    async def reboot_slowly(exchange):
        host = exchange.hosts[1]
        host.power_off()
        await asyncio.sleep(REMOVE_AFTER / 3)
        assert count_ranges(exchange) == 3
        host.power_on()
        exchange.start_nodes(host)

    assert run_with_workers(worker_counts, 3, reboot_slowly).range_count == 3


def test_ranges_follow_a_lower_and_then_a_higher_worker_count():
    async def change_count(exchange):
        first, *others = get_host_workers(exchange, 2)
        await asyncio.gather(*(node.leave() for node in others))
        assert get_host_workers(exchange, 2) == [first]
        assert count_ranges(exchange) == 1
        exchange.add_worker(first)
        await exchange.wait_until(lambda: count_ranges(exchange) == 2)

    run_with_workers((3, 3, 3, 3, 3), 3, change_count)


def test_group_that_is_full_of_three_credentials_admits_others():
    async def run_phases(exchange):
        await start_ring(exchange)  # Its founders are 31 workers of the first 3 hosts.
        await exchange.wait_until(lambda: count_ranges(exchange) == 2)

    options = {"worker_counts": (15, 15, 2, 2, 2), "peer_count": 36}
    run_scenario(build_plain_scenario(**options), script=run_phases)


def test_surplus_workers_are_gateways_and_leave_room_for_other_credentials():
    async def run_phases(exchange):
        await start_ring(exchange)
        nodes = [exchange.add_worker(node) for node in [*exchange.nodes.values()] * 10]
        await exchange.wait_until(lambda: all(node.is_serving for node in nodes))
        assert sum(node.replica is None for node in nodes) == 3 * (11 - 6)
        await exchange.wait_until_converged()
        for _ in range(2):
            exchange.add_credential()
        await exchange.wait_until(lambda: count_ranges(exchange) == 2)

    options = {"worker_counts": (1, 1, 1, 2, 2), "peer_count": 3}
    run_scenario(build_plain_scenario(**options), script=run_phases)


@pytest.mark.parametrize("seed", range(3))
def test_workers_that_start_at_once_leave_room_for_other_credentials(seed):
    async def run_phases(exchange):
        founders = [exchange.add_node() for _ in range(3)]
        exchange.choose_seeds = lambda _: [node.address for node in founders]
        nodes = founders + [exchange.add_worker(node) for node in founders * 10]
        await exchange.wait_until(lambda: all(node.peer for node in nodes))
        await exchange.run_bootstrap(founders)
        await exchange.wait_until(lambda: all(node.is_serving for node in nodes))
        assert sum(node.replica is None for node in nodes) == 3 * (11 - 6)
        for _ in range(2):
            exchange.add_credential()
        await exchange.wait_until(lambda: count_ranges(exchange) == 2)

    options = {"worker_counts": (1, 1, 1, 2, 2), "peer_count": 3, "seed": seed}
    run_scenario(build_plain_scenario(**options), script=run_phases)


def test_surplus_workers_keep_the_promises_under_faults():
    async def run_phases(exchange):
        await start_ring(exchange)
        nodes = [exchange.add_worker(node) for node in [*exchange.nodes.values()][:1] * 8]
        await exchange.wait_until_converged()
        assert sum(node.replica is None for node in nodes) == 9 - 6
        async with apply_load(exchange):
            await asyncio.sleep(30.0)

    options = {"worker_counts": (1,) * 5, "peer_count": 5, "request_rate": 3.0}
    scenario = build_plain_scenario(**options, faults=DEFAULT_FAULTS, mean_fault_gap=2.0)
    counters = run_scenario(scenario, script=run_phases).counters
    assert counters["rows.acknowledged"] and any(name.startswith("fault.") for name in counters)
