"""What a faulty peer or a careless institution cannot do, on real processes."""

import asyncio
import random
import time
from pathlib import Path

import pytest

from tests.support.cluster_commands import SOURCE, VECTOR, fetch_status
from tests.support.institutions import create_institution
from tests.support.waiting import wait_until
from topicring import Client, LocalCluster
from topicring.cli.peer_connection import open_endpoint
from topicring.model.batch import build_row
from topicring.model.errors import ForbiddenError, UnauthenticatedError, UnavailableError
from topicring.model.request_id import add_request_scope, generate_request_id
from topicring.protocol.replica_messages import (
    AUTHORIZED_WRITE,
    WRITE,
    AuthorizedWriteRequest,
    Deletion,
    Registration,
    WriteRequest,
)
from topicring.trust.authority import Authority


def send_write(credentials, peer, write, token):
    """Call `peer` as an entry peer that has checked nothing."""
    method, request = WRITE, WriteRequest(write, 20.0, True)
    if token is not None:
        request = AuthorizedWriteRequest(write, 20.0, True, token=token, entry_peer="faulty-1")
        method = AUTHORIZED_WRITE

    async def call_peer():
        async with open_endpoint(credentials, 60.0) as endpoint:
            hello = await endpoint.identify(peer.address, 30.0)
            return await endpoint.call(hello.peer, method, request, 30.0)

    return asyncio.run(call_peer())


def generate_id(scope):
    return add_request_scope(generate_request_id(time.time(), random.Random()), scope)


def test_leader_refuses_writes_that_their_token_does_not_permit(tmp_path):
    with LocalCluster(peers=3) as cluster:
        authority = Authority.load(cluster.exchange_dir)
        institution = create_institution(authority, tmp_path / "ice-lab", "ice-lab")
        credentials = institution.issue_peer("faulty-1")
        owner_token, token = authority.issue_token("owner"), institution.issue_token("ice-lab")
        expired_token = authority.issue_token("owner", lifetime=-60)
        with Client(cluster.urls, owner_token) as client:
            key = bytes.fromhex(client.register(VECTOR, SOURCE, {"revision": 1}))
            row = build_row(authority.manifest, "owner", VECTOR, SOURCE, {"revision": 2}).encode()
            follower = next(peer for peer in cluster.peers if fetch_status(peer).role == "voter")
            for write, sent_token, error_type in (
                (Registration(generate_id("ice-lab"), row), token, ForbiddenError),
                (Deletion(generate_id("ice-lab"), key, "owner"), token, ForbiddenError),
                (Deletion(generate_id(None), key, None), token, ForbiddenError),
                (Deletion(generate_id("owner"), key, "owner"), expired_token, UnauthenticatedError),
                (Deletion(generate_id(None), key, None), "", UnauthenticatedError),
                (Deletion(generate_id(None), key, None), None, UnavailableError),
            ):
                with pytest.raises(error_type, match="token"):
                    send_write(credentials, follower, write, sent_token)
            assert [hit.metadata for hit in client.query(VECTOR).results] == [{"revision": 1}]
            send_write(credentials, follower, Registration(generate_id("owner"), row), owner_token)
            assert [hit.metadata for hit in client.query(VECTOR).results] == [{"revision": 2}]

        log_paths = [Path(peer.log_file) for peer in cluster.peers]
        wait_until(lambda: any("entry peer faulty-1" in path.read_text() for path in log_paths))
        for peer in cluster.peers:
            cluster.stop_peer(peer.name)
        paths = [path for peer in cluster.peers for path in Path(peer.data_dir).rglob("*")]
        stored = b"".join(path.read_bytes() for path in paths + log_paths if path.is_file())
        assert not any(each[-40:].encode() in stored for each in (owner_token, token))
