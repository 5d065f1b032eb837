"""Registration under a publisher that the request names."""

import pytest

from topicring.client.sync_client import Client

ROW = {"vector": [1, 2, 3], "source": "s"}


@pytest.fixture
def administrator_token(authority):
    return authority.issue_token("root", is_administrator=True)


@pytest.mark.parametrize("metadata", [None, [{}, {}, {}]])
def test_administrator_registers_with_each_publishers_own_id(
    server, authority, administrator_token, metadata
):
    publishers = ["bob", "alice", "bob"]
    vectors = [[index, 0, 0] for index in range(3)]
    with Client(server.url, administrator_token) as client:
        ids = client.register_many(vectors, ["s"] * 3, metadata, publishers=publishers)
        assert [client.get(descriptor_id).publisher for descriptor_id in ids] == publishers
    assert ids == [
        server.register_descriptor(vector, "s", authority.issue_token(publisher))
        for vector, publisher in zip(vectors, publishers, strict=True)
    ]


def test_ordinary_token_can_name_only_its_own_publisher(server):
    rows = [{**ROW, "publisher": "alice"}, {**ROW, "publisher": "bob"}]
    response = server.send_request("POST", "/v1/descriptors/batch", {"descriptors": rows})
    assert response.status == 403
    assert "descriptors[1].publisher" in response.body["error"]["message"]
    assert server.send_request("POST", "/v1/descriptors", rows[1]).status == 403
    assert not server.coordinator.rows
    assert server.send_request("POST", "/v1/descriptors", rows[0]).status == 200


@pytest.mark.parametrize("publisher", ["", 'a"b'])
def test_invalid_publisher_is_refused(server, administrator_token, publisher):
    body = {"descriptors": [ROW, {**ROW, "publisher": publisher}]}
    response = server.send_request("POST", "/v1/descriptors/batch", body, administrator_token)
    assert (response.status, server.coordinator.rows) == (400, {})
    assert "descriptors[1].publisher" in response.body["error"]["message"]
