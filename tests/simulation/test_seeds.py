"""A few short simulations of the whole peer. `python -m tests.simulation` runs more."""

import gc
import os
import re
import subprocess
import sys
import weakref
from pathlib import Path

import pytest

from tests.support.simulation.faults import DEFAULT_FAULTS
from tests.support.simulation.gateways import add_gateway
from tests.support.simulation.mistaken_recovery import MISTAKEN_RECOVERY
from tests.support.simulation.rollbacks import ROLLBACK_FAULTS
from tests.support.simulation.run import apply_load, run_scenario, start_ring
from tests.support.simulation.scenario import generate_scenario
from topicring.transport.calls import PendingCall


def test_ring_without_faults_splits_and_answers_every_query_in_full():
    scenario = generate_scenario(0, peer_count=12, group_size=5, faults=(), duration=30.0)
    report = run_scenario(scenario)
    assert report.range_count == 2
    assert report.counters["queries.complete"] > 0 and report.counters["selections.complete"] > 0
    assert report.counters["selections.partial"] == report.counters["selections.unavailable"] == 0
    assert report.counters["queries.partial"] == report.counters["queries.failed"] == 0


@pytest.mark.parametrize(("seed", "peer_count"), [(1, 3), (2, 5), (3, 11), (4, 16)])
def test_promises_hold_under_faults(seed, peer_count):
    scenario = generate_scenario(
        seed, peer_count=peer_count, faults=DEFAULT_FAULTS, mean_fault_gap=3.0, duration=30.0
    )
    counters = run_scenario(scenario).counters
    assert any(name.startswith("fault.") for name in counters)
    assert counters["rows.acknowledged"] > 0 and counters["queries.complete"] > 0


def test_random_scenarios_draw_limits_unwilling_peers_and_slow_links():
    scenarios = list(map(generate_scenario, range(100)))
    assert sum(scenario.no_vote_fraction > 0 for scenario in scenarios) >= 10
    assert sum(scenario.has_resource_limits for scenario in scenarios) >= 10
    slow = [scenario for scenario in scenarios if scenario.link_bytes_per_second]
    assert len(slow) >= 5
    for scenario in slow:
        assert scenario.link_bytes_per_second <= 10e6 / 8
        assert scenario.initial_row_count * scenario.metadata_bytes > 7e6


@pytest.mark.parametrize("seed", [1, 2])
def test_damage_beyond_the_limits_of_service_gives_no_wrong_answer(seed):
    faults = ("excess_damage", "wipe", "blackout_and_wipe", "clone", "replace", "power_loss")
    scenario = generate_scenario(
        seed, peer_count=5, faults=faults, mean_fault_gap=3.0, request_rate=2.0, duration=30.0
    )
    counters = run_scenario(scenario).counters
    assert counters["rows.acknowledged"] > 0 and any(name.startswith("fault.") for name in counters)


@pytest.mark.parametrize("name", ROLLBACK_FAULTS)
def test_rollbacks_beyond_the_fault_model_lose_nothing(name):
    options = {"peer_count": 7, "founder_fraction": 0.0, "duration": 15.0, "request_rate": 3.0}
    scenarios = (generate_scenario(x, faults=(), recovery_fault=name, **options) for x in range(3))
    assert sum(run_scenario(scenario).counters[f"fault.{name}"] for scenario in scenarios) > 0


def test_gateway_gets_new_seeds_before_the_service_check_of_second_group():
    async def run_script(exchange):
        await start_ring(exchange)
        add_gateway(exchange, seeds=["p0.invalid:6999"])  # As if p0 had moved to another port.
        async with apply_load(exchange):
            await exchange.wait_until_converged()

    options = {"peer_count": 7, "founder_fraction": 0.0, "request_rate": 1.0}
    scenario = generate_scenario(0, faults=(), recovery_fault="second_group", **options)
    assert run_scenario(scenario, script=run_script).counters["queries.complete"] > 0


@pytest.mark.parametrize("seed", [51, 55])
def test_kept_side_of_a_mistaken_recovery_loses_nothing(seed):
    scenario = generate_scenario(seed, faults=(), recovery_fault=MISTAKEN_RECOVERY, duration=10.0)
    assert run_scenario(scenario).counters["recoveries"] == 2


def test_mistaken_recovery_leaves_a_serving_majority_beside_destroyed_voters():
    async def run_script(exchange):
        await start_ring(exchange)
        async with apply_load(exchange):
            await exchange.wait_until_converged()
            for node in list(exchange.nodes.values())[-2:]:
                node.decommission()

    options = {"peer_count": 5, "initial_row_count": 30, "request_rate": 3.0}
    scenario = generate_scenario(0, faults=(), recovery_fault=MISTAKEN_RECOVERY, **options)
    assert run_scenario(scenario, script=run_script).counters["recoveries"] == 2


def test_small_disks_take_writes_after_rival_recoveries():
    scenario = generate_scenario(810445)
    assert scenario.has_resource_limits
    assert run_scenario(scenario).counters["fault.rival_recoveries"] == 1


def get_replay_digest(hash_seed, *options):
    arguments = ["--seeds", "5", "--peers", "11", "--duration", "20", "--rows", "100", *options]
    result = subprocess.run(
        [sys.executable, "-m", "tests.simulation", *arguments],
        cwd=Path(__file__).parents[2],
        env={**os.environ, "PYTHONHASHSEED": hash_seed, "PYTHONPATH": os.pathsep.join(sys.path)},
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stdout[-2000:] + result.stderr
    return re.search(r"^ok .* digest=(\w+)", result.stdout, re.MULTILINE)[1]


def test_replay_depends_on_neither_the_hash_seed_nor_logging():
    assert get_replay_digest("1") == get_replay_digest("2", "--log")


def test_cycle_through_a_pending_call_is_collected():
    """A killed process leaves such cycles, and each would keep its whole run in memory."""

    def handle_reply(argument, result):
        pass

    handle_reply.pending_call = PendingCall(None, 0.0, handle_reply, None)
    reference = weakref.ref(handle_reply)
    del handle_reply
    gc.collect()
    assert reference() is None
