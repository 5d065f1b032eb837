"""`recover` restores a range from a quarantined copy that has an unfinished handoff."""

import asyncio

import pytest

from tests.support.simulation.dispute_support import start_handoff
from tests.support.simulation.recovery_harness import sort_leader_last
from topicring.protocol.steps import SourcePhase, TargetPhase


@pytest.mark.parametrize("phase", [*SourcePhase, *TargetPhase], ids=lambda phase: phase.name)
def test_second_recovery_ends_the_handoff_of_a_quarantined_copy(harness, phase):
    @harness.run_test
    async def run_steps():
        source, target = await harness.start_groups(2)
        nodes, others = (source, target) if isinstance(phase, SourcePhase) else (target, source)
        *lost, returning, founder = sort_leader_last(nodes)

        def lose_majority():
            returning.process.pause()
            harness.destroy_nodes(lost)

        await start_handoff(harness, source, target, phase, lose_majority)
        await asyncio.sleep(30)
        await harness.recover_ranges(others[0])
        await asyncio.sleep(2)  # Gossip spreads the new owner, so the old copy is given up.
        harness.destroy_nodes([founder])
        returning.process.resume()
        await harness.wait_until(lambda: returning.drive.image.quarantined)
        takeovers = await harness.recover_ranges(others[0])
        assert not any(takeover.empty_ranges for takeover in takeovers)
        harness.add_nodes(4)
        harness.is_balancing = True
        await harness.check_nothing_is_lost()
