"""The HTTP proxy that the environment names, for the clients, the commands and a gateway."""

import base64
import ipaddress
import os
import re
from collections.abc import Callable
from dataclasses import dataclass, field
from urllib.parse import unquote_to_bytes, urlsplit

MAX_RESPONSE_HEAD_BYTES = 64 << 10

_STATUS_PATTERN = re.compile(rb"HTTP/1\.[01] (\d{3})\b")
_HEAD_END_PATTERN = re.compile(rb"\n\r?\n")


class ProxyError(OSError):
    """The proxy's URL is invalid, or the proxy is unreachable or has refused the connection."""


@dataclass(frozen=True)
class Proxy:
    variable: str  # The environment variable that names it.
    address: str  # HOST:PORT, with brackets around an IPv6 address.
    host: str
    port: int
    headers: dict[str, str] = field(repr=False)  # The credentials, if there are any.

    def __str__(self) -> str:
        return f"the proxy {self.address} ({self.variable})"

    def build_forwarding_headers(self) -> dict[str, str]:
        """Return the headers for a plain HTTP request, whose answer must not come from a cache."""
        return {**self.headers, "Cache-Control": "no-cache, no-store"}

    def build_tunnel_request(self, address: str) -> bytes:
        headers = "".join(f"{name}: {value}\r\n" for name, value in self.headers.items())
        return f"CONNECT {address} HTTP/1.1\r\nHost: {address}\r\n{headers}\r\n".encode("ascii")

    def extend_tunnel_response(self, head: bytearray, data: bytes) -> bool:
        """Append the received `data` to `head`. Return whether the tunnel is open, or raise."""
        head += data
        if data and len(head) < MAX_RESPONSE_HEAD_BYTES and not _HEAD_END_PATTERN.search(head):
            return False
        if not (match := _STATUS_PATTERN.match(head)):
            raise ProxyError(f"{self} sent no HTTP response to CONNECT, but {bytes(head[:40])!r}")
        if not 200 <= (status := int(match[1])) < 300:
            raise self.build_refusal(status)
        return True

    def build_refusal(self, status: int) -> ProxyError:
        if status == 407 and self.headers:
            remedy = "it does not accept the user name and password"
        elif status == 407:
            remedy = f"set {self.variable} to http://USER:PASSWORD@{self.address}"
        elif status >= 500:
            remedy = "it may not reach that address; if this host does, list it in NO_PROXY"
        else:
            remedy = "it may not allow that host or port; if it needs no proxy, list it in NO_PROXY"
        return ProxyError(f"{self} answered with HTTP {status}: {remedy}")

    def build_failure(self, error: Exception) -> ProxyError:
        if isinstance(error, ProxyError):
            return error
        return ProxyError(f"no connection through {self}: {str(error) or 'timed out'}")


class ProxySettings:
    """HTTP_PROXY, HTTPS_PROXY and NO_PROXY, in either case, as they were at its creation."""

    def __init__(self) -> None:
        self._urls: dict[str, str] = {}  # By scheme.
        self._is_exempt: Callable[[str, dict[str, str]], bool] = lambda *_: True
        if any(name.lower() in ("http_proxy", "https_proxy") for name in os.environ):
            import urllib.request  # Only if needed: it adds 10 ms to each command.

            self._urls = urllib.request.getproxies_environment()
            self._is_exempt = urllib.request.proxy_bypass_environment  # type: ignore[attr-defined]

    def find_proxy(self, url: str) -> Proxy | None:
        """Return the proxy for `url`, or None for a direct connection. Raises `ProxyError`."""
        if not self._urls:
            return None
        parts = urlsplit(url)
        proxy_url, host = self._urls.get(parts.scheme), parts.hostname or ""
        if not proxy_url or _is_this_host(host):
            return None
        if self._is_exempt(parts.netloc, self._urls) or self._is_exempt(host, self._urls):
            return None
        return _parse_proxy(f"{parts.scheme.upper()}_PROXY", proxy_url.strip())


def _is_this_host(host: str) -> bool:
    try:
        address = ipaddress.ip_address(host)
    except ValueError:
        return host.removesuffix(".").rpartition(".")[2] == "localhost"
    address = getattr(address, "ipv4_mapped", None) or address
    return address.is_loopback or address.is_unspecified


def _parse_proxy(variable: str, url: str) -> Proxy:
    # No message repeats the URL, which may hold a password.
    error = ProxyError(
        f"{variable} must be http://[USER:PASSWORD@]HOST[:PORT], with special characters in the "
        "user name and password percent-encoded; SOCKS and https:// proxies are not supported"
    )
    try:
        parts = urlsplit(url if "://" in url else f"http://{url}")
        host, port = parts.hostname or "", parts.port or 80
    except ValueError:
        raise error from None
    has_suffix = parts.path.strip("/") or parts.query or parts.fragment
    if parts.scheme != "http" or has_suffix or not re.fullmatch(r"[\w.:-]+", host, re.ASCII):
        raise error
    headers = {}
    if parts.username:
        credentials = unquote_to_bytes(os.fsencode(f"{parts.username}:{parts.password or ''}"))
        headers["Proxy-Authorization"] = f"Basic {base64.b64encode(credentials).decode()}"
    address = f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
    return Proxy(variable, address, host, port, headers)
