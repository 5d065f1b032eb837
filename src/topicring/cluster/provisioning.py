"""Defining a cluster's peers: names, ports, credentials and the commands that start them."""

import random
import sys
from collections.abc import Sequence
from pathlib import Path

from topicring.cluster.ports import PortReservations
from topicring.cluster.state import ClusterDirectory, ClusterPeer, ClusterSettings, ClusterState
from topicring.transport.address import format_address, parse_address
from topicring.trust.authority import Authority

# -P keeps modules in the working directory from shadowing installed ones.
TOPICRING_COMMAND = (sys.executable, "-P", "-m", "topicring")

_SEED_COUNT = 8


def provision_peers(
    directory: ClusterDirectory,
    state: ClusterState,
    peer_count: int,
    reservations: PortReservations,
    running_addresses: Sequence[str],
) -> list[ClusterPeer]:
    """Define `peer_count` peers after those in `state`, and write their credentials."""
    settings = state.settings
    authority = Authority.load(Path(state.exchange_dir))
    ports = _choose_ports(settings, len(state.peers), peer_count, reservations)
    advertised_host = settings.advertise_host or settings.listen_host
    addresses = [format_address(advertised_host, port) for port in ports[1::2]]
    directory.credentials_directory.mkdir(mode=0o700, exist_ok=True)
    peers = []
    for offset, address in enumerate(addresses):
        name = build_peer_name(settings, len(state.peers) + offset)
        http_port, peer_port = ports[2 * offset : 2 * offset + 2]
        credentials_path = directory.credentials_directory / f"{name}.json"
        authority.issue_peer(name, institution=settings.institution or "").save(credentials_path)
        options = {
            "--data-dir": str(directory.data_directory / name),
            "--credentials": str(credentials_path),
            "--pid-file": str(directory.credentials_directory / f"{name}.pid"),
            "--peer-listen": format_address(settings.listen_host, peer_port),
            "--advertise": address,
            "--http-listen": format_address(settings.listen_host, http_port),
        }
        # Seeds precede the peer, so every chain of seeds leads to a founder.
        candidates = running_addresses or addresses[: max(offset, _SEED_COUNT + 1)]
        seeds = [*settings.seeds, *_choose_seeds(candidates, address)]
        peers.append(
            ClusterPeer(
                name=name,
                url=f"http://{format_address(advertised_host, http_port)}",
                address=address,
                data_dir=options["--data-dir"],
                log_file=str(directory.log_directory / f"{name}.log"),
                pid_file=options["--pid-file"],
                command=_build_command(settings, options, seeds),
            )
        )
    return peers


def build_peer_name(settings: ClusterSettings, index: int) -> str:
    return f"{settings.name_prefix}-{index:03d}"


def _choose_seeds(addresses: Sequence[str], own_address: str) -> list[str]:
    others = [address for address in addresses if address != own_address]
    return random.SystemRandom().sample(others, min(_SEED_COUNT, len(others)))


def list_ports(peers: Sequence[ClusterPeer]) -> list[int]:
    return [
        parse_address(address)[1]
        for peer in peers
        for address in (peer.address, peer.url.removeprefix("http://"))
    ]


def _choose_ports(
    settings: ClusterSettings, first_index: int, peer_count: int, reservations: PortReservations
) -> list[int]:
    if settings.base_port is None:
        return reservations.allocate_ports(settings.listen_host, 2 * peer_count)
    first_port = settings.base_port + 2 * first_index
    ports = range(first_port, first_port + 2 * peer_count)
    return reservations.claim_ports(settings.listen_host, ports)


def _build_command(
    settings: ClusterSettings, options: dict[str, str], seeds: Sequence[str]
) -> list[str]:
    command = [*TOPICRING_COMMAND, "serve"]
    shared_options = {
        "--host": settings.host,
        "--region": settings.region,
        "--radius-prediction": settings.radius_prediction,
    }
    for option, value in (options | shared_options).items():
        if value is not None:
            command += [option, value]
    if settings.is_behind_tls_proxy:
        command.append("--behind-tls-proxy")
    if settings.uses_quorum_reads:
        command.append("--quorum-reads")
    for origin in settings.cors_origins:
        command += ["--cors-origin", origin]
    for seed in seeds:
        command += ["--join", seed]
    return command
