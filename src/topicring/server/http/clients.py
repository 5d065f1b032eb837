"""Tells clients apart by their addresses, for their fair shares of a peer."""

import functools
import ipaddress
from collections.abc import Sequence

IpNetwork = ipaddress.IPv4Network | ipaddress.IPv6Network

# One host can use any address of its subnet.
IPV6_CLIENT_PREFIX = 64
_MAX_ADDRESS_LENGTH = 64
_MAX_HOP_COUNT = 64  # A header can list 50,000 trusted addresses.
_CACHED_ADDRESS_COUNT = 1024


class ClientResolver:
    def __init__(self, trusted_proxies: Sequence[IpNetwork]) -> None:
        self._trusted_proxies = trusted_proxies
        self._classify_address = functools.lru_cache(_CACHED_ADDRESS_COUNT)(self._parse_address)

    def resolve_client(self, remote_address: str, forwarded_for: str) -> str:
        """Return the nearest address that is no trusted proxy. A client can forge earlier ones."""
        client, is_trusted = self._classify_address(remote_address)
        if not (is_trusted and forwarded_for):
            return client
        for address in reversed(forwarded_for.rsplit(",", _MAX_HOP_COUNT)[-_MAX_HOP_COUNT:]):
            forwarded, is_trusted = self._classify_address(address.strip()[:_MAX_ADDRESS_LENGTH])
            client = forwarded or client
            if not is_trusted:
                break
        return client

    def _parse_address(self, text: str) -> tuple[str, bool]:
        """Return the client, which is empty for a malformed address, and whether it is trusted."""
        try:
            address = ipaddress.ip_address(text)
        except ValueError:
            return "", False
        if address.version == 6:
            address = address.ipv4_mapped or address
        prefix = IPV6_CLIENT_PREFIX if address.version == 6 else address.max_prefixlen
        client = ipaddress.ip_network((address.packed, prefix), strict=False)
        return str(client), any(address in network for network in self._trusted_proxies)
