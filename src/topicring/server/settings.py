"""The settings of one peer process."""

import ipaddress
import re
from dataclasses import dataclass
from pathlib import Path

from topicring.model.errors import InvalidRequestError
from topicring.model.read_policy import ReadPolicy
from topicring.transport.address import parse_address

ANY_ORIGIN = "*"
DEFAULT_SLOW_REQUEST_MS = 500

_ORIGIN_PATTERN = re.compile(r"(https?)://([a-z0-9._-]+|\[[0-9a-f:]+\])(?::(\d{1,5}))?/?", re.ASCII)
_DEFAULT_PORTS = {"http": 80, "https": 443}


@dataclass(frozen=True, kw_only=True)
class ProcessSettings:
    data_directory: Path
    runtime_directory: Path
    credentials_path: Path
    seeds: tuple[str, ...]
    peer_listen_address: str
    advertised_address: str
    http_listen_address: str
    http_certificate_path: Path | None
    http_key_path: Path | None
    is_behind_tls_proxy: bool
    trusted_proxies: tuple[ipaddress.IPv4Network | ipaddress.IPv6Network, ...] = ()
    cors_origins: tuple[str, ...] = ()
    host: str
    region: str
    log_level: str
    read_policy: ReadPolicy
    avoids_voting: bool = False
    trusts_disk: bool = False
    is_gateway: bool = False  # It ignores the listen and advertised addresses for peers.
    local_address: str | None = None  # None to detect it.
    max_memory_bytes: int | None = None
    max_disk_bytes: int | None = None
    max_bandwidth: int | None = None  # In bytes a second.
    slow_request_ms: int = DEFAULT_SLOW_REQUEST_MS

    def __post_init__(self) -> None:
        if is_wildcard_host(parse_address(self.advertised_address)[0]):
            raise InvalidRequestError(
                f"other peers cannot connect to the wildcard address {self.advertised_address}; "
                "set --advertise to this host's reachable HOST:PORT"
            )
        if self.local_address and is_wildcard_host(parse_address(self.local_address)[0]):
            raise InvalidRequestError(f"--local-address is the wildcard {self.local_address}")
        if self.is_gateway and not self.seeds:
            raise InvalidRequestError("--gateway needs --join, with peers that this host can reach")
        if (self.http_certificate_path is None) != (self.http_key_path is None):
            raise InvalidRequestError("--http-cert and --http-key must be given together")


def parse_origin(text: str) -> str:
    """Return the origin as a browser writes it in the Origin header."""
    if text == ANY_ORIGIN:
        return text
    if (match := _ORIGIN_PATTERN.fullmatch(text.lower())) is None:
        raise InvalidRequestError(
            "a CORS origin must be * or http[s]://HOST[:PORT], in ASCII and without a path or "
            f"wildcard, got {text!r}"
        )
    scheme, host, port = match.groups()
    is_default_port = port is None or int(port) == _DEFAULT_PORTS[scheme]
    return f"{scheme}://{host}" if is_default_port else f"{scheme}://{host}:{int(port)}"


def is_wildcard_host(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_unspecified
    except ValueError:
        return False
