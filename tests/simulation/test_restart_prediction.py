"""A restarted peer fetches landmarks as soon as it knows the ranges."""

import asyncio
from unittest import mock

import pytest

from tests.support.open_bugs import mark_open_bug
from tests.support.simulation.script import define_script_test, run_script
from topicring.coordinator.landmarks import LandmarkCache
from topicring.model.query import ClientQuery
from topicring.model.read_policy import ReadPolicy

define_test = define_script_test(5, 5, region_count=4, dimensions=16, uniform_fraction=1.0)


async def restart_follower(controller):
    node = controller.get_voters(controller.get_group_ids()[0])[1]
    await asyncio.sleep(20)
    await node.stop()
    node.read_policy = ReadPolicy()
    node.start()
    await controller.exchange.wait_until(lambda: node.peer, 0.001)
    return node


@define_test
async def test_restarted_peer_predicts_a_second_after_it_is_ready(controller):
    node, history = await restart_follower(controller), controller.client.history
    await controller.exchange.wait_until(lambda: node.is_ready, 0.01)
    await asyncio.sleep(1.0)  # A few round trips between regions.
    vector = history.get_vector(history.keys[0])
    answer = await node.process.run(
        node.peer.coordinator.query(ClientQuery(bytes(vector), 20), 2.0)
    )
    assert (len(answer.searched), answer.rounds) == (2, 1)


@pytest.mark.parametrize("seed", range(6))
def test_restarted_peer_has_all_landmarks_once_it_is_ready(seed):
    async def check_landmarks(controller):
        node = await restart_follower(controller)
        await controller.exchange.wait_until(lambda: node.is_ready, 0.001)
        landmarks = node.peer.coordinator._context.landmarks
        assert landmarks.is_predicting
        assert landmarks._entries.keys() == set(controller.get_group_ids())
        assert sum(entry.landmarks.row_count for entry in landmarks._entries.values()) == 300

    run_script(check_landmarks, (5, 5), seed=seed, region_count=3)


@define_test
async def test_silent_range_does_not_keep_a_restarted_peer_unready(controller):
    with mock.patch.object(LandmarkCache, "_fetch_landmarks", lambda *_: asyncio.sleep(60)):
        node = await restart_follower(controller)
        await asyncio.sleep(4.0)
        assert node.is_ready


@pytest.mark.parametrize("seed", range(2))
def test_restarted_peer_has_the_landmarks_of_8_distant_ranges_once_it_is_ready(seed):
    fetch_landmarks = LandmarkCache._fetch_landmarks

    async def fetch_late(*arguments):
        await asyncio.sleep(0.4)
        await fetch_landmarks(*arguments)

    async def check_landmarks(controller):
        with mock.patch.object(LandmarkCache, "_fetch_landmarks", fetch_late):
            node = await restart_follower(controller)
            await controller.exchange.wait_until(lambda: node.is_ready, 0.01)
        assert len(node.peer.coordinator.landmarks._entries) == 8

    run_script(check_landmarks, (5,) * 8, seed=seed, region_count=20, uniform_fraction=1.0)


def test_restarted_peer_stays_unready_while_more_landmarks_arrive():
    fetch_landmarks = LandmarkCache._fetch_landmarks

    async def fetch_late(*arguments):
        await asyncio.sleep(0.8)
        await fetch_landmarks(*arguments)

    async def check_landmarks(controller):
        with (
            mock.patch.object(LandmarkCache, "_fetch_landmarks", fetch_late),
            mock.patch("topicring.coordinator.landmarks.MAX_RESTART_FETCHES", 1),
        ):
            node = await restart_follower(controller)
            await controller.exchange.wait_until(lambda: node.is_ready, 0.01)
        assert len(node.peer.coordinator.landmarks._entries) == 6

    run_script(check_landmarks, (5,) * 6, region_count=20, uniform_fraction=1.0)


@mark_open_bug("a range that is silent for 2 s may be dead")
@define_test
async def test_restarted_peer_has_all_landmarks_although_fetching_them_takes_seconds(controller):
    fetch_landmarks = LandmarkCache._fetch_landmarks

    async def fetch_late(*arguments):
        await asyncio.sleep(2.0)
        await fetch_landmarks(*arguments)

    with mock.patch.object(LandmarkCache, "_fetch_landmarks", fetch_late):
        node = await restart_follower(controller)
        await controller.exchange.wait_until(lambda: node.is_ready, 0.01)
    assert len(node.peer.coordinator.landmarks._entries) == 2, "open bug"


@pytest.mark.parametrize("seed", [0, 1, 3])
def test_landmarks_are_complete_soon_after_a_restart_of_all_peers(seed):
    async def check_landmarks(controller):
        nodes = list(controller.exchange.nodes.values())
        await asyncio.sleep(20)
        for node in nodes:
            node.kill()
        for node in nodes:
            node.read_policy = ReadPolicy(radius_prediction="always")
            node.start()
        await controller.exchange.wait_until(lambda: all(node.is_ready for node in nodes), 0.01)
        await asyncio.sleep(7)
        caches = [node.peer.coordinator.landmarks._entries.values() for node in nodes]
        row_counts = [sum(entry.landmarks.row_count for entry in cache) for cache in caches]
        assert row_counts == [300] * len(nodes)

    run_script(check_landmarks, (5, 5), seed=seed, region_count=3)
