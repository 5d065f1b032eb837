"""What a group gives up for its standby members. Each test also runs on a group without any."""

import asyncio

import pytest

from tests.support.open_bugs import mark_open_bug
from tests.support.simulation.network import Partition
from tests.support.simulation.recovery_harness import get_keys
from topicring.model.ring import VOTER_COUNT

LEARNER_COUNT = 3
MAX_READY_DURATION = 4.0  # A lease, which lasts 3.5 s, and some slack.


def parametrize_standby(reason):
    values = [False, pytest.param(True, marks=mark_open_bug(reason))]
    return pytest.mark.parametrize("has_standby", values)


async def start_group(harness, monkeypatch, has_standby):
    """Return the voters and the learners of the ring's only group."""
    if not has_standby:
        monkeypatch.setattr("topicring.balancing.readers.MIN_STANDBY_COUNT", LEARNER_COUNT + 1)
    [voters] = await harness.start_groups(1)
    learners = harness.add_nodes(LEARNER_COUNT)
    await harness.wait_until_stable()
    await asyncio.sleep(60)
    nodes = voters + learners
    members = voters[0].replica.log.configuration.members
    voter_names = {member.peer.name for member in members if member.is_voter}
    nodes.sort(key=lambda node: node.name not in voter_names)
    voters, learners = nodes[:VOTER_COUNT], nodes[VOTER_COUNT:]
    learners.sort(key=lambda node: not node.replica.log.is_standby)
    expected = [has_standby] * (LEARNER_COUNT - 1) + [False]
    assert [node.replica.log.is_standby for node in learners] == expected
    return voters, learners


@pytest.mark.parametrize("has_standby", [False, True])
def test_recovery_from_learners_keeps_acknowledged_writes(harness, monkeypatch, has_standby):
    recover_from_learners(harness, monkeypatch, has_standby, LEARNER_COUNT)


@parametrize_standby("10.400: a standby member gets writes up to 5 s after their acknowledgement")
def test_recovery_from_any_learner_keeps_acknowledged_writes(harness, monkeypatch, has_standby):
    recover_from_learners(harness, monkeypatch, has_standby, 1)


def recover_from_learners(harness, monkeypatch, has_standby, survivor_count):
    @harness.run_test
    async def run_steps():
        voters, learners = await start_group(harness, monkeypatch, has_standby)
        expected_count = len(get_keys(learners[0])) + 10
        await harness.register_rows(10)
        harness.destroy_nodes(voters + learners[survivor_count:])
        [takeover] = await harness.recover_ranges(learners[0])
        founder = harness.exchange.nodes[takeover.peer]
        await harness.wait_until(lambda: founder.is_leader)
        assert len(get_keys(founder)) == expected_count, "open bug"


@parametrize_standby("10.401: the grant of a standby member lasts 11.5 s")
def test_isolated_learners_are_unready_after_one_lease_duration(harness, monkeypatch, has_standby):
    @harness.run_test
    async def run_steps():
        _, learners = await start_group(harness, monkeypatch, has_standby)

        def count_ready_learners():
            return sum(node.peer.get_status().unready_reason is None for node in learners)

        assert count_ready_learners() == LEARNER_COUNT
        harness.exchange.fabric.add_partition(Partition(frozenset(n.name for n in learners)))
        await asyncio.sleep(MAX_READY_DURATION)
        ready_count = count_ready_learners()
        await asyncio.sleep(4)
        assert count_ready_learners() == 0  # The limit that docs/monitoring.md states.
        assert ready_count == 0, "open bug"
