"""A full range accepts few cancellations, which must not keep a client from freeing its space."""

import pytest

from topicring import BulkWriteError
from topicring.model.errors import InsufficientStorageError

ROW_COUNT = 40
VECTORS = [[1, 2, index] for index in range(ROW_COUNT)]
SOURCES = [f"s{index}" for index in range(ROW_COUNT)]


class FullRange:
    """Like `RecordLimiter`: a cancelled id uses the allowance, and a deleted one refunds it."""

    def __init__(self, coordinator, monkeypatch, allowance):
        self.allowance, self.cancelled_keys = allowance, set()
        self._delete_keys = coordinator.delete
        for name in ("register", "cancel_request", "delete"):
            monkeypatch.setattr(coordinator, name, getattr(self, name))

    async def register(self, batch, *_):
        return [InsufficientStorageError("full")] * len(batch)

    async def cancel_request(self, keys, *_):
        if len(keys) > self.allowance:
            return [InsufficientStorageError("full")] * len(keys)
        self.allowance -= len(keys)
        self.cancelled_keys.update(keys)
        return [None] * len(keys)

    async def delete(self, keys, *arguments):
        assert self.cancelled_keys.issuperset(keys)
        self.allowance += len(keys)
        return await self._delete_keys(keys, *arguments)


def refuse_update(client, server, monkeypatch, allowance):
    """Return the ids of stored descriptors whose update has an unknown outcome."""
    ids = client.register_many(VECTORS, SOURCES)
    FullRange(server.coordinator, monkeypatch, allowance)
    with pytest.raises(BulkWriteError, match=f"{ROW_COUNT} unknown"):
        client.register_many(VECTORS, SOURCES, [{"title": "t"}] * ROW_COUNT)
    return ids


def test_deletions_pay_for_their_cancellations(client_type, proxied_server, monkeypatch):
    with client_type(proxied_server.url, proxied_server.token) as client:
        ids = refuse_update(client, proxied_server, monkeypatch, allowance=3)
        assert client.delete_source(SOURCES[0]) == ids[:1]
        assert client.delete_many(ids[1:]) == [True] * (ROW_COUNT - 1)
        client.settle_writes()
    assert not proxied_server.coordinator.rows


def test_deletion_waits_for_the_allowance(client_type, proxied_server, monkeypatch):
    with client_type(proxied_server.url, proxied_server.token) as client:
        ids = refuse_update(client, proxied_server, monkeypatch, allowance=0)
        cancel_request = proxied_server.coordinator.cancel_request

        async def cancel_and_refill(keys, *arguments):
            results = await cancel_request(keys, *arguments)
            cancel_request.__self__.allowance += len(keys) == 1
            return results

        monkeypatch.setattr(proxied_server.coordinator, "cancel_request", cancel_and_refill)
        assert all(client.delete_many(ids))


def test_nothing_is_deleted_without_a_cancellation(client_type, proxied_server, monkeypatch):
    with client_type(proxied_server.url, proxied_server.token) as client:
        ids = refuse_update(client, proxied_server, monkeypatch, allowance=0)
        with pytest.raises(BulkWriteError, match="could not be cancelled") as raised:
            client.delete_many(ids, timeout=2)
        assert len(raised.value.refused) == ROW_COUNT
        with pytest.raises(InsufficientStorageError):
            client.delete_source(SOURCES[0])
    assert len(proxied_server.coordinator.rows) == ROW_COUNT
