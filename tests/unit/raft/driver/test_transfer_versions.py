"""Snapshot transfers between peers of this release and of the previous one."""

from unittest import mock

import pytest
from msgspec.structs import replace

from tests.support.raft.cluster import Server, run_in_simulation
from tests.support.simulation.runtime import SimulatedRuntime
from topicring.model.errors import UnavailableError
from topicring.protocol.raft_methods import FETCH_TRANSFER_PART, TransferPartRequest
from topicring.raft.driver.parts import MAX_PART_BYTES, PartFetcher
from topicring.raft.driver.transfer import SnapshotSource
from topicring.transport.frames import PROTOCOL_VERSION


def set_version(version):
    get_peer = Server.peer.fget
    peer = property(lambda server: replace(get_peer(server), version=version))
    return mock.patch.object(Server, "peer", peer)


def fetch_snapshot(receiver, leader):
    term, source = leader.log.term, leader.endpoint.local
    request = TransferPartRequest(
        1, leader.id, receiver.id, 1, term, leader.id, 0, 0, MAX_PART_BYTES
    )

    async def collect_parts():
        fetcher = PartFetcher(SimulatedRuntime(receiver.process), receiver.endpoint, source, 10.0)
        part = await fetcher.fetch_part(FETCH_TRANSFER_PART, request)
        assert part.is_last
        return part

    return receiver.process.run(collect_parts())


async def fetch_snapshot_after_lost_reply(receiver, leader):
    serve_part, requests = SnapshotSource.serve_part, []

    async def serve_and_disconnect(source, request):
        part = await serve_part(source, request)
        if not requests:
            leader.endpoint.close_bulk_links()
        requests.append(request)
        return part

    with mock.patch.object(SnapshotSource, "serve_part", serve_and_disconnect):
        parts = await fetch_snapshot(receiver, leader)
    assert len(requests) == 2
    return parts


@run_in_simulation
async def test_downgraded_member_gets_no_snapshot_of_an_upgraded_group(cluster):
    with set_version(PROTOCOL_VERSION):
        await cluster.found_group()
    assert await fetch_snapshot(cluster[2], cluster[1])
    with set_version(PROTOCOL_VERSION - 1):
        await cluster[2].restart()
    with pytest.raises(UnavailableError, match="needs a later release"):
        await fetch_snapshot(cluster[2], cluster[1])


@run_in_simulation
async def test_repeated_last_part_is_accepted(cluster):
    await cluster.found_group()
    expected = await fetch_snapshot(cluster[3], cluster[1])
    assert await fetch_snapshot_after_lost_reply(cluster[2], cluster[1]) == expected
