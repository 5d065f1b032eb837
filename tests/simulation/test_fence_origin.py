"""A peer never has the fences of a ring without that ring's id, so it carries them to no other."""

import asyncio
from unittest import mock

import pytest

from tests.support.simulation.recovery_harness import RecoveryHarness
from topicring.recovery.messages import SURVEY_PEER, SurveyRequest


@pytest.mark.parametrize("source", ["gossip", "exchange", "survey"])
def test_empty_peer_stores_the_ring_id_with_its_first_fence(monkeypatch, source):
    harness = RecoveryHarness(820000, monkeypatch)

    @harness.run_test
    async def run_steps():
        exchange, (first, second) = harness.exchange, await harness.start_groups(2)
        harness.destroy_nodes(second[2:])
        await harness.recover_ranges(second[0])
        await asyncio.sleep(5)
        returned = second[0]
        harness.destroy_nodes(first)
        second[1].decommission()
        returned.kill()
        returned.start()  # Its map has a gap, because the other group is lost.
        await harness.wait_until(lambda: returned.peer)
        endpoint, fences = returned.peer.endpoint, returned.peer.membership.fences
        exchange.has_seeds = False
        seeds = [returned.address] if source == "gossip" else []
        with mock.patch.object(exchange, "choose_seeds", return_value=seeds):
            empty = exchange.add_node()
        await harness.wait_until(lambda: empty.peer)
        if source == "exchange":
            await returned.process.run(fences.exchange_fences(empty.info, 5.0))
        elif source == "survey":

            async def send_survey():
                await endpoint.call(
                    empty.info, SURVEY_PEER, SurveyRequest(fences.fences, None), 5.0
                )

            await returned.process.run(send_survey())
        await harness.wait_until(lambda: empty.peer.membership.fences.fences)
        await asyncio.sleep(5)
        returned.kill()
        empty.kill()
        empty.start()
        await harness.wait_until(lambda: empty.peer)
        assert empty.peer.membership.fences.fences == fences.fences
        assert empty.peer.endpoint.ring_id == endpoint.ring_id
