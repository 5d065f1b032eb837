"""The `serve` command."""

import ipaddress
import re
import socket
from contextlib import nullcontext
from pathlib import Path
from typing import Any, get_args

import click
from click.core import ParameterSource

from topicring.cli.operator_options import (
    ADDRESS,
    DIRECTORY,
    EXISTING_FILE,
    OUTPUT_FILE,
    add_cors_origin_option,
)
from topicring.model.read_policy import DEFAULT_READ_POLICY, RadiusPrediction, ReadPolicy
from topicring.model.worker_names import MAX_WORKER_COUNT
from topicring.server.pid_file import hold_pid_file
from topicring.server.settings import DEFAULT_SLOW_REQUEST_MS, ProcessSettings

_SIZE_PATTERN = re.compile(r"(\d{1,15}(?:\.\d{1,9})?) ?(?:([KMGT])(I?))?(B?)", re.ASCII)
_MIN_SIZE = 16 << 20
_MIN_RATE = 32_000


def _read_byte_count(text: str) -> int | None:
    """As in coreutils, `4G` and `4GiB` are binary, and `4GB` is decimal."""
    if (match := _SIZE_PATTERN.fullmatch(text.upper())) is None:
        return None
    number, prefix, infix, unit = match.groups()
    base = 1000 if unit and not infix else 1024
    return int(float(number) * base ** " KMGT".index(prefix or " "))


def _parse_size(text: str) -> int:
    if (size := _read_byte_count(text)) is None:
        raise click.BadParameter(f"expected a size such as 512M, 1.5GiB or 20GB, got {text!r}")
    if size < _MIN_SIZE:
        raise click.BadParameter(f"expected at least 16M, got {text!r}")
    return size


def _parse_rate(text: str) -> int:
    """Return bytes a second. `Mb` is refused, because it may mean bits or bytes."""
    size, bit_unit_count = re.subn(r"(bit|bps)$", "B", text.removesuffix("/s"))
    if size.endswith("b") or (count := _read_byte_count(size)) is None:
        raise click.BadParameter(f"expected a rate such as 5M, 5MB/s or 40Mbit, got {text!r}")
    if (rate := count // 8 if bit_unit_count else count) < _MIN_RATE:
        raise click.BadParameter(f"expected at least 32kB/s, got {text!r}")
    return min(rate, 1 << 60)


def _refuse_listener_options(context: click.Context) -> None:
    for option in context.command.params:
        is_given = context.get_parameter_source(option.name or "") is ParameterSource.COMMANDLINE
        if is_given and option.name in ("peer_listen_address", "advertise", "local_address"):
            raise click.UsageError(f"--gateway accepts no peer connection: omit {option.opts[0]}")


def _parse_worker_count(text: str) -> int | None:
    """Return None for `auto`."""
    if text == "auto":
        return None
    if not (re.fullmatch("[0-9]{1,3}", text) and 1 <= int(text) <= MAX_WORKER_COUNT):
        raise click.BadParameter(f"expected auto or 1 to {MAX_WORKER_COUNT}, got {text!r}")
    return int(text)


@click.command("serve")
@click.option(
    "--data-dir", "data_directory", type=DIRECTORY, required=True, help="Holds the peer's replica."
)
@click.option(
    "--credentials", "credentials_path", type=EXISTING_FILE, required=True, help="From issue-peer."
)
@click.option(
    "--join", "seeds", type=ADDRESS, multiple=True, help="Any peer's address. Repeat for several."
)
@click.option(
    "--workers",
    "worker_count",
    type=_parse_worker_count,
    default="1",
    metavar="N|auto",
    help="Run this many peers, which share the ports and divide the memory and disk. auto is one "
    "for each core and GiB.",
)
@click.option("--region", default="default", help="Replicas are spread over regions.")
@click.option(
    "--host",
    default=socket.gethostname,
    show_default="the hostname",
    help="Names this machine. Must differ between machines, and be equal on one.",
)
@click.option(
    "--peer-listen",
    "peer_listen_address",
    type=ADDRESS,
    default="127.0.0.1:7401",
    help="Listener for other peers.",
)
@click.option(
    "--advertise",
    type=ADDRESS,
    show_default="--peer-listen",
    help="The address at which other peers reach this one.",
)
@click.option(
    "--local-address",
    type=ADDRESS,
    show_default="the private address of --peer-listen",
    help="The address at which peers behind the same NAT reach this one.",
)
@click.option(
    "--gateway",
    "is_gateway",
    is_flag=True,
    help="Hold no range and accept no peer connection: only dial out, also through HTTPS_PROXY.",
)
@click.option(
    "--http-listen",
    "http_listen_address",
    type=ADDRESS,
    default="127.0.0.1:7400",
    help="Listener for clients.",
)
@click.option(
    "--http-cert", "http_certificate_path", type=EXISTING_FILE, help="PEM chain; enables HTTPS."
)
@click.option("--http-key", "http_key_path", type=EXISTING_FILE, help="PEM key of --http-cert.")
@click.option(
    "--behind-tls-proxy",
    "is_behind_tls_proxy",
    is_flag=True,
    help="Accept tokens over plain HTTP from other hosts, because a proxy terminates TLS.",
)
@click.option(
    "--trusted-proxy",
    "trusted_proxies",
    type=ipaddress.ip_network,
    metavar="ADDRESS[/PREFIX]",
    multiple=True,
    help="Tell this proxy's clients apart by X-Forwarded-For under overload. Repeat for several.",
)
@add_cors_origin_option
@click.option(
    "--radius-prediction",
    type=click.Choice(get_args(RadiusPrediction)),
    default=DEFAULT_READ_POLICY.radius_prediction,
    help="Save a round trip per query by asking more ranges. auto does so if peers are distant.",
)
@click.option(
    "--quorum-reads",
    "uses_quorum_reads",
    is_flag=True,
    help="Poll a voter majority for each read, even with a lease. Slower; relies on no clock.",
)
@click.option(
    "--runtime-dir",
    "runtime_directory",
    type=DIRECTORY,
    default="/dev/shm",
    help="Holds the watermark. Must be on tmpfs, and survive a restart of the peer.",
)
@click.option(
    "--trust-disk",
    "trusts_disk",
    is_flag=True,
    help="State that --data-dir is never restored or cloned. A rebooted majority then resumes "
    "without `topicring recover`.",
)
@click.option(
    "--no-vote",
    "avoids_voting",
    is_flag=True,
    help="Store a range and serve reads, but vote and lead only if the group needs it.",
)
@click.option(
    "--max-memory",
    "max_memory_bytes",
    type=_parse_size,
    metavar="SIZE",
    show_default="what the machine or its cgroup has",
    help="Hold only a range that fits in this much resident memory, such as 4G.",
)
@click.option(
    "--max-disk",
    "max_disk_bytes",
    type=_parse_size,
    metavar="SIZE",
    show_default="what the file system has",
    help="Hold only a range that fits in this much of --data-dir, such as 20G.",
)
@click.option(
    "--max-bandwidth",
    type=_parse_rate,
    metavar="RATE",
    help="Limit copies of ranges in each direction, such as 5M (bytes a second) or 40Mbit.",
)
@click.option("--pid-file", type=OUTPUT_FILE, help="Holds the pid; locked while the peer runs.")
@click.option(
    "--slow-request-ms",
    type=click.IntRange(0, 10**9),
    default=DEFAULT_SLOW_REQUEST_MS,
    metavar="N",
    help="Log the ranges, peers and times of a request that takes longer.",
)
@click.option(
    "--log-level",
    type=click.Choice(["debug", "info", "warning", "error"]),
    default="info",
    envvar="TOPICRING_LOG_LEVEL",
    show_envvar=True,
)
def serve_peer(
    advertise: str | None, pid_file: Path | None, worker_count: int | None, **options: Any
) -> None:
    """Run one peer, or several workers, in the foreground.

    With an empty data directory, the peer joins through --join or waits for `bootstrap`; it never
    founds a ring. SIGTERM and SIGINT stop a peer that will return. SIGHUP reloads its
    certificates. Logs are JSON lines on standard error.

    \b
    Example:
      topicring serve --data-dir /var/lib/topicring --credentials oslo-1.credentials.json \\
          --peer-listen 0.0.0.0:7401 --advertise oslo:7401 --join bergen:7401 --region north
    """
    if options["is_gateway"]:
        _refuse_listener_options(click.get_current_context())
    advertised_address = advertise or options["peer_listen_address"]
    read_policy = ReadPolicy(options.pop("radius_prediction"), options.pop("uses_quorum_reads"))
    settings = ProcessSettings(
        advertised_address=advertised_address, read_policy=read_policy, **options
    )
    with hold_pid_file(pid_file) if pid_file else nullcontext():
        # These load numba, which `--help` should not.
        from topicring.server.process import has_other_workers, run_peer_process
        from topicring.server.streams import exit_process

        if worker_count == 1 and not has_other_workers(settings):
            run_peer_process(settings)
        else:
            from topicring.server.supervisor.supervisor import run_supervisor

            run_supervisor(settings, worker_count)
    exit_process(0)
