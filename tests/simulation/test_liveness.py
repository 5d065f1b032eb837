"""Every peer reports the ranges that have no live leader, and no others."""

import asyncio

import pytest

from tests.support.simulation.recovery_harness import RecoveryHarness, get_replica, sort_leader_last

DETECTION_TIMEOUT = 30


@pytest.mark.parametrize("kill_counts", [(3,), (0, 5, 0), (5, 0, 5), (3, 3)])
def test_leaderless_ranges_are_reported_until_their_voters_return(kill_counts, monkeypatch):
    harness = RecoveryHarness(0, monkeypatch)

    @harness.run_test
    async def run_steps():
        groups = await harness.start_groups(len(kill_counts))
        expected_ids, killed_nodes, surviving_nodes = set(), [], []
        for nodes, kill_count in zip(map(sort_leader_last, groups), kill_counts, strict=True):
            killed_nodes += nodes[:kill_count]
            surviving_nodes += nodes[kill_count:]
        for node in killed_nodes:
            expected_ids.add(get_replica(node).identity.group_id)
            node.kill()
        await asyncio.sleep(DETECTION_TIMEOUT)
        for node in surviving_nodes:
            assert node.peer.find_leaderless_ids() == expected_ids

        for node in killed_nodes:
            node.start()
        await harness.wait_until_stable()
        for node in killed_nodes + surviving_nodes:
            assert node.peer.find_leaderless_ids() == set()


def test_election_is_not_reported(monkeypatch):
    harness = RecoveryHarness(0, monkeypatch)

    @harness.run_test
    async def run_steps():
        first, second = map(sort_leader_last, await harness.start_groups(2))
        for node in first[3:]:
            node.kill()
        for _ in range(DETECTION_TIMEOUT):
            await asyncio.sleep(1)
            assert not any(node.peer.find_leaderless_ids() for node in first[:3] + second)
