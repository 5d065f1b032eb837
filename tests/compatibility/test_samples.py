import asyncio
import contextlib
import json
import shutil
from pathlib import Path
from unittest import mock

import numpy as np
import pytest

from tests.compatibility import write_sample
from tests.support.batches import assemble_batch, get_payload
from topicring.curve.interval import KEY_SPACE, KEY_SPACE_START
from topicring.fencing.quarantine_store import CopyOrigin
from topicring.model.batch import build_batch
from topicring.model.keys import decode_keys
from topicring.model.query import ClientQuery
from topicring.protocol.commands import decode_write
from topicring.protocol.replica_messages import Registration, RowOutcome
from topicring.raft.core.timing import Timing
from topicring.runtime.environment import SystemRuntime
from topicring.server.ownership import claim_data_directory
from topicring.server.peer import Peer
from topicring.server.revocations import RevocationEnforcer
from topicring.storage.system_disk import SystemDisk
from topicring.transport.network import Network
from topicring.trust.credentials import Credentials

SAMPLES = sorted((Path(__file__).parent / "samples").iterdir())
TIMEOUT = 60.0


@pytest.fixture(params=SAMPLES, ids=lambda path: path.name)
def sample(request, tmp_path):
    return shutil.copytree(request.param, tmp_path / "sample")


@pytest.fixture
def expected(sample):
    return json.loads((sample / "expected.json").read_bytes())


@contextlib.asynccontextmanager
async def start_peer(sample):
    """Yield a peer without a network once it has replayed its log, and its token verifier."""
    credentials = Credentials.load(sample / "credentials.json")
    network = mock.AsyncMock(Network)
    network.connect.side_effect = ConnectionRefusedError
    disk = SystemDisk(sample / "data", sample / "new-watermark")
    await claim_data_directory(disk, sample / "data", credentials)
    local, timing = write_sample.MEMBER.peer, Timing(recovery_delay=0.0)
    # Without a watermark it has rebooted, and a group this small then needs a confirmation. A
    # directory of 0.3.0, whose sample has that release's watermark, must start without one.
    is_rebooted = not (sample / "watermark").exists()
    verifier = credentials.create_token_verifier()
    arguments = SystemRuntime(), network, disk, credentials.manifest, local, ()
    peer = Peer(*arguments, verifier, timing, trusts_disk=is_rebooted)
    RevocationEnforcer(verifier, peer.endpoint, peer.gossip)
    await peer.start()
    try:
        identity = peer.membership.replica.identity
        assert identity.group_id == write_sample.IDENTITY.group_id
        assert identity != write_sample.IDENTITY
        async with asyncio.timeout(TIMEOUT):
            while peer.get_status().unready_reason or not peer.membership.replica.log.is_leader:
                await asyncio.sleep(0.01)
        yield peer, verifier
    finally:
        await peer.stop()


async def test_every_descriptor_is_listed_and_keeps_its_id(sample, expected):
    async with start_peer(sample) as (peer, _):
        coordinator = peer.coordinator
        rows, _ = await coordinator.list_descriptors(KEY_SPACE_START, 1000, None, None, TIMEOUT)
        listed = {}
        for row, vector in enumerate(rows.vectors.tolist()):
            payload = json.loads(get_payload(rows, row))
            fields = [payload["publisher"], payload["source"], vector, payload["metadata"]]
            listed[rows.get_key(row).hex()] = fields
        assert listed == expected["descriptors"]

        for descriptor_id, (publisher, source, vector, _) in expected["descriptors"].items():
            batch = build_batch(peer.manifest, publisher, [vector], [source])
            assert batch.get_key(0).hex() == descriptor_id
            answer = await coordinator.query(ClientQuery(bytes(batch.vectors[0]), 1), TIMEOUT)
            assert answer.hits[0][:2] == (0.0, batch.get_key(0))


async def test_retry_of_an_earlier_release_gets_its_original_outcome(sample, expected):
    async with start_peer(sample) as (peer, _):
        for request_id, ids in expected["registrations"].items():
            stored = [expected["descriptors"].get(descriptor_id) for descriptor_id in ids]
            publishers, sources, vectors, metadata = zip(*filter(None, stored), strict=True)
            rows = build_batch(peer.manifest, publishers[0], vectors, sources, metadata)
            retry = decode_write(Registration(bytes.fromhex(request_id), rows.encode()), 4)
            outcomes = peer.membership.replica.state.apply_write(retry, 0)
            assert outcomes == bytes([RowOutcome.APPLIED] * len(rows))


async def test_deduplication_records_survive(sample, expected):
    async with start_peer(sample) as (peer, _):
        state = peer.membership.replica.state
        checksum = state.table.compute_checksum(KEY_SPACE)
        for request_id, ids in expected["registrations"].items():
            keys, vectors = decode_keys(bytes.fromhex("".join(ids))), np.zeros((len(ids), 4), "f4")
            rows = assemble_batch(keys, vectors, [b"{}"] * len(ids))
            repeat = decode_write(Registration(bytes.fromhex(request_id), rows.encode()), 4)
            # The payloads differ, which only a record that is rebuilt from the log can tell.
            recorded = RowOutcome.APPLIED, RowOutcome.CONFLICT
            assert state.apply_write(repeat, 0) in [
                bytes([outcome] * len(ids)) for outcome in recorded
            ]
        assert state.table.compute_checksum(KEY_SPACE) == checksum
        assert state.history.floor == write_sample.REQUEST_FLOOR
        assert state.history.evicted_spans == (write_sample.EVICTED_SPAN,)


async def test_revocations_and_fences_survive(sample):
    async with start_peer(sample) as (peer, verifier):
        assert verifier.revocations.token_ids == {"5f0c1d2e3a4b6978"}
        assert verifier.revocations.peer_names == {"tromso"}
        assert peer.membership.fences.covers(write_sample.DEAD_GROUP_ID, 1, None)


@pytest.mark.parametrize(
    "sample", [path for path in SAMPLES if "version-1" not in path.name], indirect=True
)
async def test_recoveries_and_tombstones_survive(sample):
    async with start_peer(sample) as (peer, _):
        lineage = peer.membership.replica.log.build_lineage()
        assert lineage.recoveries[0].id == write_sample.RECOVERY_ID
        assert lineage.acknowledged_index == lineage.recoveries[0].index - 1
        tombstone = peer.membership.tombstones.get_tombstone(write_sample.OTHER_GROUP_ID)
        assert (tombstone.is_final, tombstone.winner) == (True, write_sample.WINNER)


@pytest.mark.parametrize(
    "sample", [path for path in SAMPLES if path.name >= "version-3"], indirect=True
)
async def test_retained_copies_and_replaced_rings_survive(sample):
    async with start_peer(sample) as (peer, _):
        origins = peer.membership.quarantine.origins
        assert origins == {write_sample.RETAINED_IDENTITY: CopyOrigin.RETAINED}
        assert peer.endpoint.replaced_ring_ids == (write_sample.REPLACED_RING_ID,)
