import pytest

from tests.support.fake_peer import create_intervals
from topicring import (
    AsyncClient,
    Client,
    ForbiddenError,
    OutcomeUnknownError,
    PartialDeletionError,
    UnavailableError,
)
from topicring.model.errors import InvalidRequestError

SOURCE = "https://data.test/a b?c=d&e=+é#f"


@pytest.fixture
def client(server):
    with Client(server.url, server.token) as client:
        yield client


def register_vectors(client, count):
    return sorted(client.register([index, 0, 0], SOURCE) for index in range(count))


async def test_update_keeps_one_descriptor(server, client):
    kept, *others = register_vectors(client, 3)
    async with AsyncClient(server.url, server.token) as async_client:
        assert await async_client.delete_source(SOURCE, keep=kept) == others
    with pytest.raises(ForbiddenError):
        client.delete_source(SOURCE, publisher="bob")
    assert client.delete_source(SOURCE) == [kept]


@pytest.mark.parametrize(
    "query", ["", "source=", "source=s&except=", "source=s&except=1", "source=s&exclude=1"]
)
def test_invalid_parameters_delete_nothing(server, query):
    server.register_descriptor([0, 0, 0], "s")
    assert server.send_request("DELETE", f"/v1/descriptors?{query}").status == 400
    assert len(server.coordinator.rows) == 1


def test_partial_deletion_reports_each_descriptor(server, client):
    deleted, refused, unknown = register_vectors(client, 3)
    failures = [UnavailableError("down"), OutcomeUnknownError("lost")]
    server.coordinator.row_errors = [None, *failures, failures[0], failures[0]]
    server.coordinator.missing = create_intervals(2)[1:]
    with pytest.raises(PartialDeletionError) as caught:
        client.delete_source(SOURCE)
    error = caught.value
    assert (error.deleted, [*error.refused], [*error.unknown]) == ([deleted], [refused], [unknown])
    assert error.missing_ranges[0].start.startswith("80")
    response = server.send_request("DELETE", "/v1/descriptors?source=s")
    assert (response.status, response.body["partial"]) == (207, True)


def test_changed_listing_is_finished_with_a_new_key(server, client):
    ids = register_vectors(client, 1)
    server.coordinator.row_errors = [InvalidRequestError("send a new key")]
    assert client.delete_source(SOURCE) == ids
    assert len(set(server.coordinator.request_ids[-2:])) == 2


def test_unknown_deletion_is_cancelled_for_later_registrations(server, client):
    [earlier] = register_vectors(client, 1)
    server.coordinator.error = OutcomeUnknownError("lost")
    with pytest.raises(OutcomeUnknownError):
        client.delete_source(SOURCE, timeout=0.3)
    server.coordinator.error = None
    client.register([1, 0, 0], "another source")
    assert server.coordinator.cancelled == []
    later = client.register([1, 0, 0], SOURCE)
    assert [key for _, key in server.coordinator.cancelled] == [later]
    client.settle_writes()
    guard, *listed = [key for _, key in server.coordinator.cancelled[1:]]
    assert guard not in listed and listed == sorted([earlier, later])


def test_unknown_registration_is_cancelled_before_a_deletion(server, client):
    server.coordinator.error = OutcomeUnknownError("lost")
    with pytest.raises(OutcomeUnknownError):
        client.register([1, 0, 0], SOURCE, timeout=0.3)
    server.coordinator.error = None
    client.delete_source("another source")
    assert server.coordinator.cancelled == []
    client.delete_source(SOURCE)
    assert len(server.coordinator.cancelled) == 1


def test_unknown_deletion_is_cancelled_for_the_descriptor_that_a_later_one_keeps(server, client):
    [kept] = register_vectors(client, 1)
    server.coordinator.error = OutcomeUnknownError("lost")
    with pytest.raises(OutcomeUnknownError):
        client.delete_source(SOURCE, timeout=0.3)
    server.coordinator.error = None
    client.delete_source(SOURCE, keep=kept.upper())
    assert kept in [key for _, key in server.coordinator.cancelled]
