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
from topicring.client import procedures
from topicring.curve.interval import KEY_SPACE_END, Interval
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


def repeat_first_deletion(server, between_copies):
    """Discard the result of the first request's first copy, and then call `between_copies`."""
    delete_source = server.coordinator.delete_source

    async def delete_twice(*arguments):
        server.coordinator.delete_source = delete_source
        await delete_source(*arguments)
        between_copies()
        return await delete_source(*arguments)

    server.coordinator.delete_source = delete_twice


def lose_response():
    raise OutcomeUnknownError("lost")


@pytest.mark.parametrize("between_copies", [lose_response, lambda: None])
def test_result_has_the_ids_that_another_copy_deleted(server, client, between_copies):
    kept, *others = register_vectors(client, 3)
    repeat_first_deletion(server, between_copies)
    assert client.delete_source(SOURCE, keep=kept) == others


def test_lost_attempt_in_a_missing_range_is_unknown(server, client):
    ids = register_vectors(client, 3)
    server.coordinator.missing = [Interval(bytes.fromhex(ids[2]), KEY_SPACE_END)]
    repeat_first_deletion(server, lose_response)
    with pytest.raises(PartialDeletionError) as caught:
        client.delete_source(SOURCE)
    assert (caught.value.deleted, list(caught.value.unknown)) == (ids[:2], ids[2:])


def test_lost_attempt_without_a_listing_is_an_error(server, client, monkeypatch):
    def refuse_listing(*_):
        raise UnavailableError("down")

    monkeypatch.setattr(procedures, "get_page", refuse_listing)
    assert register_vectors(client, 2) == client.delete_source(SOURCE)
    register_vectors(client, 2)
    repeat_first_deletion(server, lose_response)
    with pytest.raises(OutcomeUnknownError, match="complete, but its ids are unknown"):
        client.delete_source(SOURCE)

    ids = register_vectors(client, 2)
    server.coordinator.missing = [Interval(bytes.fromhex(ids[1]), KEY_SPACE_END)]
    repeat_first_deletion(server, lose_response)
    with pytest.raises(OutcomeUnknownError, match="perhaps more"):
        client.delete_source(SOURCE)
