"""Peer URLs: validation, and the choice of the next one to try."""

import ipaddress
import itertools
import math
import re
from collections.abc import Sequence
from urllib.parse import urlsplit

from topicring.model.errors import InvalidRequestError

# For this many seconds after a failure, a URL is chosen only if all others have failed too.
FAILURE_COOLDOWN = 30.0
# A peer's first batch opens a link to the leader of every range, so batches reuse a few peers.
MAX_ROTATED_URLS = 16


def normalize_url(url: str) -> str:
    try:
        parts = urlsplit(url)
        is_valid = parts.scheme in ("http", "https") and bool(parts.hostname) and parts.port != 0
    except ValueError:
        is_valid = False
    if not is_valid or re.search(r"[^!-~]|[?#@]", url):
        raise InvalidRequestError(f"url must be http(s)://HOST[:PORT][/PREFIX], got {url!r}")
    return url.rstrip("/")


def is_confidential(url: str) -> bool:
    """Return whether a request to `url` is encrypted or stays on this host."""
    parts = urlsplit(url)
    if parts.scheme == "https" or parts.hostname == "localhost":
        return True
    try:
        return ipaddress.ip_address(parts.hostname or "").is_loopback
    except ValueError:
        return False


class PeerSelector:
    """Thread-safe without a lock: each update is one atomic operation, and is only a hint."""

    def __init__(self) -> None:
        self._failure_times: dict[str, float] = {}
        self._rotation = itertools.count()

    def choose_url(self, urls: Sequence[str], now: float, should_rotate: bool) -> str:
        """Prefer the first URL, whose connection is warm; rotate to spread bulk work."""
        if should_rotate:
            start = next(self._rotation) % min(len(urls), MAX_ROTATED_URLS)
            urls = [*urls[start:], *urls[:start]]
        for url in urls:
            if now - self._failure_times.get(url, -math.inf) > FAILURE_COOLDOWN:
                return url
        return min(urls, key=lambda url: self._failure_times.get(url, -math.inf))

    def record_failure(self, url: str, now: float) -> None:
        self._failure_times[url] = now

    def record_success(self, url: str) -> None:
        self._failure_times.pop(url, None)
