"""The settings of one peer process."""

import ipaddress
from dataclasses import dataclass
from pathlib import Path

from topicring.model.errors import InvalidRequestError
from topicring.model.read_policy import ReadPolicy
from topicring.transport.address import parse_address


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
    host: str
    region: str
    log_level: str
    read_policy: ReadPolicy
    avoids_voting: bool = False
    max_memory_bytes: int | None = None
    max_disk_bytes: int | None = None

    def __post_init__(self) -> None:
        if is_wildcard_host(parse_address(self.advertised_address)[0]):
            raise InvalidRequestError(
                f"other peers cannot connect to the wildcard address {self.advertised_address}; "
                "set --advertise to this host's reachable HOST:PORT"
            )
        if (self.http_certificate_path is None) != (self.http_key_path is None):
            raise InvalidRequestError("--http-cert and --http-key must be given together")


def is_wildcard_host(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_unspecified
    except ValueError:
        return False
