"""A client of a test module's `cluster`, from which it first deletes every descriptor."""

import pytest

from topicring import Client


@pytest.fixture
def client(cluster):
    with Client(cluster.urls, cluster.token) as client:
        client.delete_many([descriptor.id for descriptor in client.list_descriptors()])
        yield client
