import base64
import json
import socket
from unittest import mock

import pytest
from cryptography.hazmat.primitives.serialization import Encoding

from topicring.trust.revocation import RevocationList


def test_token_that_is_revoked_before_the_body_arrives_writes_nothing(
    server, authority, verifier, monkeypatch
):
    body = json.dumps({"ids": [server.register_descriptor([0, 0, 0])]}).encode()
    with (
        socket.create_connection(("127.0.0.1", server.port), 60) as connection,
        connection.makefile("rb") as responses,
    ):
        connection.sendall(
            f"POST /v1/descriptors/delete HTTP/1.1\r\nHost: test\r\nExpect: 100-continue\r\n"
            f"Authorization: Bearer {server.token}\r\nContent-Length: {len(body)}\r\n\r\n".encode()
        )
        assert responses.readline() + responses.readline() == b"HTTP/1.1 100 Continue\r\n\r\n"
        token_ids = frozenset([authority.decode_token(server.token).token_id])
        monkeypatch.setattr(verifier, "revocations", RevocationList(1, token_ids))
        connection.sendall(body)
        assert responses.readline().startswith(b"HTTP/1.1 401")
    assert len(server.coordinator.rows) == 1


@pytest.mark.parametrize("tag", [0x03, 0x04, 0x1E, 0x02])
def test_token_with_a_malformed_certificate_is_unauthenticated(server, authority, tag):
    common_name = b"\x06\x03\x55\x04\x03"
    certificate = authority.issuer.certificate.public_bytes(Encoding.DER)
    malformed = certificate.replace(common_name + b"\x0c", common_name + bytes([tag]))
    assert malformed != certificate
    header = json.dumps({"alg": "ES256", "x5c": [base64.b64encode(malformed).decode()]})
    encoded = base64.urlsafe_b64encode(header.encode()).rstrip(b"=").decode()
    token = f"{encoded}.{server.token.partition('.')[2]}"
    descriptor = {"vector": [0, 0, 0], "source": "s"}
    assert server.send_request("POST", "/v1/descriptors", descriptor, token).status == 401
    assert server.send_request("POST", "/v1/query", {"vector": [0, 0, 0]}, token).status == 200


def test_peer_without_the_revocations_of_its_ring_takes_no_write(server):
    server.peer.gossip.has_shared_sets = False
    server.peer.gossip.wait_for_shared_sets = mock.AsyncMock(side_effect=[False, True])
    descriptor = {"vector": [0, 0, 0], "source": "s"}
    statuses = [server.send_request("POST", "/v1/descriptors", descriptor).status for _ in range(2)]
    assert statuses == [503, 200]


def test_only_reads_need_no_token(server):
    paths = server.send_request("GET", "/openapi.json").body["paths"]
    public_names = {
        operation["operationId"]
        for methods in paths.values()
        for method, operation in methods.items()
        if method != "get" and "security" not in operation
    }
    assert public_names == {"query", "query_batch", "count_facets", "get_batch", "check_deletions"}
