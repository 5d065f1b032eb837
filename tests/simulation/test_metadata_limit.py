"""Metadata over 1 KiB is refused until no group has a peer of release 0.5."""

import asyncio

import numpy as np
import pytest

from topicring.model.batch import build_batch
from topicring.model.errors import InvalidRequestError


def test_limit_rises_after_the_last_upgrade(harness):
    @harness.run_test
    async def run_steps():
        harness.exchange.older_names = {"p1", "p7"}
        groups = await harness.start_groups(2)
        await check_limits([node for nodes in groups for node in nodes])


async def check_limits(nodes):
    manifest, version = nodes[0].peer.manifest, max(node.version for node in nodes)
    vectors, source = np.ones((2, manifest.dimensions)), '","metadata":' + "s" * 2000

    def check_metadata(node, byte_count):
        metadata = [None, {"a": "x" * (byte_count - 8)}]
        batch = build_batch(manifest, "lab", vectors, ["a", source], metadata)
        node.peer.coordinator.check_metadata_sizes(batch)

    older_nodes = [node for node in nodes if node.version < version]
    assert older_nodes
    for older_node in older_nodes:
        for node in (node for node in nodes if node.version == version):
            assert node.peer.coordinator.get_metadata_limit() == 1024
            check_metadata(node, 1024)
            with pytest.raises(InvalidRequestError, match=r"descriptors\[1\].* 0.6, got 1025"):
                check_metadata(node, 1025)
        older_node.kill()
        older_node.version = version
        older_node.start()
        await asyncio.sleep(30)
    for node in nodes:
        assert node.peer.coordinator.get_metadata_limit() == 16_384
        check_metadata(node, 16_384)
