"""What the clients make of a mapping, and of a concurrency that a token's rate cannot sustain."""

import asyncio
from collections import UserDict
from types import MappingProxyType

import pytest

import topicring
from topicring.client import pacing


@pytest.mark.parametrize("mapping_type", [UserDict, MappingProxyType])
def test_mapping_is_neither_a_vector_nor_a_column(client, server, mapping_type):
    with pytest.raises(topicring.InvalidRequestError, match="sequence of numbers"):
        client.register(mapping_type({0: 0.5, 1: 0.25, 2: 0.25}), "s")
    with pytest.raises(topicring.InvalidRequestError, match="one value for each row"):
        client.register_many([[1, 2, 3]], mapping_type({"key": "source"}))
    assert not server.coordinator.rows


def test_batches_do_not_compete_for_a_low_write_rate(client_type, authority, server, monkeypatch):
    register, running, running_counts = server.coordinator.register, [], []

    async def delay_registration(*arguments, **options):
        running.append(None)
        running_counts.append(len(running))
        await asyncio.sleep(0.1)
        running.pop()
        return await register(*arguments, **options)

    monkeypatch.setattr(server.coordinator, "register", delay_registration)
    with client_type(server.url, authority.issue_token("alice", write_rate=5)) as client:
        client.register_many([[1, 2, 3]] * 60, [f"s{row}" for row in range(60)], batch_size=20)
    assert running_counts == [1, 1, 1]


def test_batch_of_wide_vectors_ends_at_a_number_of_coordinates(client, server, monkeypatch):
    register, row_counts = server.coordinator.register, []

    async def count_rows(batch, *arguments, **options):
        row_counts.append(len(batch))
        return await register(batch, *arguments, **options)

    monkeypatch.setattr(server.coordinator, "register", count_rows)
    monkeypatch.setattr(pacing.BatchSizer, "get_max_bytes", lambda *_: 1000)
    assert len(set(client.register_many([[1, 2, 3]] * 25, [f"s{row}" for row in range(25)]))) == 25
    assert sorted(row_counts) == [5, 10, 10]
