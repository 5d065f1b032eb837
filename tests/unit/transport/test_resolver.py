"""`getaddrinfo` is replaced, so no test sends a DNS query."""

import asyncio
import collections
import socket
import threading
from unittest import mock

import pytest

from topicring.transport.resolver import Resolver


class FakeDns:
    def __init__(self):
        self.addresses = {}
        self.hanging_names = set()
        self.lookup_counts = collections.Counter()
        self.has_ended = threading.Event()

    def resolve_name(self, host, port, **_):
        self.lookup_counts[host] += 1
        if host in self.hanging_names:
            self.has_ended.wait()
        if host not in self.addresses:
            raise socket.gaierror("Name or service not known")
        return [(self.addresses[host], port)]


@pytest.fixture
def dns(monkeypatch):
    fake = FakeDns()
    monkeypatch.setattr(socket, "getaddrinfo", fake.resolve_name)
    yield fake
    fake.has_ended.set()


async def test_hanging_lookups_block_no_other_name(dns):
    resolver, dns.addresses["good"] = Resolver(), "127.0.0.1"
    dns.hanging_names = {f"slow-{index}" for index in range(8)}
    tasks = [asyncio.create_task(resolver.resolve_host(n, 1)) for n in [*dns.hanging_names] * 3]
    await asyncio.sleep(0)
    async with asyncio.timeout(30):
        assert await resolver.resolve_host("good", 1) == [("127.0.0.1", 1)]
    dns.has_ended.set()
    results = await asyncio.gather(*tasks, return_exceptions=True)
    assert all(isinstance(result, socket.gaierror) for result in results)
    assert set(dns.lookup_counts.values()) == {1}


async def test_last_addresses_are_used_while_the_lookup_fails_or_hangs(dns):
    resolver = Resolver()
    for address in ("127.0.0.1", "127.0.0.2"):
        dns.addresses["peer"] = address
        while await resolver.resolve_host("peer", 1) != [(address, 1)]:
            pass
    dns.addresses.clear()
    assert await resolver.resolve_host("peer", 1) == [("127.0.0.2", 1)]
    dns.hanging_names.add("peer")
    assert await resolver.resolve_host("peer", 1) == [("127.0.0.2", 1)]


async def test_failed_thread_start_is_a_failed_lookup(dns):
    resolver, dns.addresses["known"] = Resolver(), "127.0.0.1"
    addresses = await resolver.resolve_host("known", 1)
    with mock.patch("_thread.start_new_thread", side_effect=RuntimeError("can't start new thread")):
        assert await resolver.resolve_host("known", 1) == addresses
        with pytest.raises(OSError, match="new thread"):
            await resolver.resolve_host("other", 1)
