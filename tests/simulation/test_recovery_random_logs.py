"""Random histories in which `recover` has to compare the different logs of one group."""

import asyncio

import pytest

from tests.support.simulation.recovery_harness import preview_recovery, sort_leader_last
from tests.support.simulation.recovery_steps import (
    register_later_rows,
    restart_nodes,
    roll_back_majority,
)
from topicring.model.errors import UnavailableError
from topicring.replica.state import history


def test_recovery_needs_no_choice_without_a_rollback(harness, monkeypatch):
    @harness.run_test
    async def run_steps():
        rng = harness.scheduler.create_rng("logs")
        monkeypatch.setattr(history, "SOFT_REQUEST_LIMIT", rng.choice((4, 4096)))
        voters, neighbours = await harness.start_groups(2)
        await asyncio.sleep(rng.choice((0, history.RETENTION_MS / 1000)))
        harness.workload.resume()
        if rng.random() < 0.4:
            harness.request_handoff(*rng.sample([voters, neighbours], 2))
        running, survivors = list(voters), []
        for _ in range(2):  # Each survivor stops with another log, often as the leader.
            await asyncio.sleep(rng.uniform(0, 5))
            node = sort_leader_last(running)[rng.choice((0, -1))]
            rng.choice((node.kill, node.process.pause))()
            running.remove(node)
            survivors.append(node)
        await asyncio.sleep(rng.uniform(0, 5))
        if rng.random() < 0.5:
            survivors[rng.randrange(2)] = rng.choice(running)
        harness.destroy_nodes([node for node in voters if node not in survivors])
        for node in survivors:
            node.process.resume() if node.is_running else node.start()
        await harness.workload.stop()
        assert await harness.recover_ranges(neighbours[0])


def test_recovery_after_a_rollback_keeps_the_earlier_writes_or_is_refused(harness):
    @harness.run_test
    async def run_steps():
        rng = harness.scheduler.create_rng("logs")
        resumed, paused, earlier_keys = await roll_back_majority(harness, rng.randint(1, 6))
        later_keys = await register_later_rows(harness, resumed[0], rng.choice((0, 1, 10)))
        later, *lost = rng.sample(resumed, 3)
        harness.destroy_nodes([*lost, paused[1]])
        paused[0].host.resume()
        await asyncio.sleep(10)
        if rng.random() < 0.5:
            await restart_nodes([later])
        await asyncio.sleep(15)
        if set(later_keys) - set(earlier_keys):
            with pytest.raises(UnavailableError, match="--keep"):
                await preview_recovery(later)
        else:
            await harness.recover_ranges(later)
            await harness.wait_until(lambda: later.is_ready and paused[0].is_ready)
            assert set(earlier_keys) <= set(harness.list_stored_keys())
