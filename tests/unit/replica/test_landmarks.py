import asyncio
import math
from types import SimpleNamespace

import numpy as np
from msgspec.structs import replace

from tests.support.fake_coordinator import build_record, run_in_virtual_time
from tests.support.replica import MANIFEST
from tests.support.simulation.runtime import SimulatedRuntime
from topicring.curve.interval import KEY_SPACE
from topicring.gossip.range_map import RangeMap
from topicring.index.landmarks import LANDMARK_K, estimate_radius
from topicring.index.table import DescriptorTable
from topicring.model.batch import build_batch
from topicring.model.keys import sort_unique_keys
from topicring.replica.reads.landmarks import MIN_AGE, LandmarkBuilder

RECORD = build_record(1, KEY_SPACE, [])


def create_builder():
    runtime = SimulatedRuntime(asyncio.get_running_loop())
    directory = SimpleNamespace(range_map=RangeMap())
    return LandmarkBuilder(SimpleNamespace(runtime=runtime, manifest=MANIFEST, directory=directory))


def add_topic(table, center, deviation):
    vectors = np.random.default_rng(0).normal(center, deviation, (2000, MANIFEST.dimensions))
    rows = build_batch(MANIFEST, "alice", vectors, ["source"] * len(vectors))
    table.upsert(rows.take(sort_unique_keys(rows.keys)[0]))
    return rows


@run_in_virtual_time
async def test_estimates_follow_the_density_of_the_live_rows():
    table = DescriptorTable(MANIFEST)
    dense, sparse, deleted = (
        add_topic(table, *arguments) for arguments in [(0, 1e-3), (1, 0.1), (9, 0.1)]
    )
    table.delete(deleted.key_data, None)
    landmarks = await create_builder().load_landmarks(table, RECORD)
    for rows in (dense, sparse, deleted):
        for vector in map(bytes, rows.vectors[:20]):
            radius = table.search(vector, LANDMARK_K, math.inf, KEY_SPACE)[-1][0]
            assert 0.4 < estimate_radius(vector, landmarks.data, False) / radius < 2


@run_in_virtual_time
async def test_landmarks_are_built_once_until_the_range_changes():
    builder, table = create_builder(), DescriptorTable(MANIFEST)
    first, second = await asyncio.gather(*(builder.load_landmarks(table, RECORD) for _ in range(2)))
    assert first is second
    assert first.data == b""
    add_topic(table, 0, 1)
    changed = replace(RECORD, generation=2)
    assert await builder.load_landmarks(table, changed) is first
    await asyncio.sleep(MIN_AGE + 1)
    assert await builder.load_landmarks(table, RECORD) is first
    assert (await builder.load_landmarks(table, changed)).data
    assert (await builder.load_landmarks(table, replace(changed, group_id=2))).group_id == 2
