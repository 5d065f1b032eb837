"""`topicring bench`: load an exchange, measure it under open-loop traffic and check its answers."""

import random
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import IO, Any, TypeVar

import click
import msgspec
import uvloop
from rich.console import Console

from topicring.bench import workload
from topicring.bench.http_client import Server
from topicring.bench.measurements import Measurements, merge_measurements
from topicring.bench.report import Report, build_report, build_table
from topicring.bench.runner import run_benchmark
from topicring.bench.settings import BenchmarkError, Settings, Target
from topicring.cli.interruption import report_interruption
from topicring.cli.operator_options import EXISTING_FILE, FiniteRange, select_given_options
from topicring.cluster.local import LocalCluster
from topicring.model.api import MAX_BATCH_SIZE, MAX_K
from topicring.model.manifest import MAX_SAMPLE_ROWS, MIN_SAMPLE_ROWS
from topicring.trust.authority import Authority

F = TypeVar("F", bound=Callable[..., Any])

DEFAULT_PEER_COUNT = 10
_SAMPLE_SEED = 1 << 32  # Not that of the descriptors or of the queries.


class _PeerEntry(msgspec.Struct):
    url: str


class _UrlFile(msgspec.Struct):
    peers: list[_PeerEntry]
    token: str = ""


_NUMBER = FiniteRange(min=0)
_COUNT = click.IntRange(min=0)


def _add_setting(flag: str, value_type: Any, help_text: str, name: str = "") -> Callable[[F], F]:
    name = name or flag.lstrip("-").replace("-", "_")
    default = getattr(Settings(), name)
    return click.option(flag, name, type=value_type, default=default, help=help_text)


def _parse_rates(context: click.Context, option: click.Parameter, text: str) -> tuple[float, ...]:
    return tuple(_NUMBER.convert(part, option, context) for part in text.split(","))


def _parse_share(context: click.Context, option: click.Parameter, text: str) -> tuple[int, int]:
    number, _, count = text.partition("/")
    if not (number.isdecimal() and count.isdecimal() and 1 <= int(number) <= int(count)):
        raise click.BadParameter(f"expected I/N with 1 <= I <= N, got {text!r}")
    return int(number), int(count)


@click.command("bench")
@click.option("--peers", type=click.IntRange(min=3), help="Start a local exchange of this size.")
@click.option("--group-size", type=int, help="Of the local exchange.")
@click.option(
    "--sample-size",
    type=click.IntRange(MIN_SAMPLE_ROWS, MAX_SAMPLE_ROWS),
    help="Fit the grid of the local exchange to this many vectors of the profile.",
)
@click.option(
    "--expected-peers",
    type=int,
    metavar="N",
    help="With --sample-size: the number of peers that the grid is fitted for.  [default: --peers]",
)
@click.option("--data-dir", type=Path, help="Keep the local exchange here, for later runs.")
@click.option("--url", "urls", multiple=True, help="A peer of a running exchange. Repeatable.")
@click.option("--url-file", type=EXISTING_FILE, help="A cluster.json, or one URL per line.")
@click.option("--entry-url", "entry_urls", multiple=True, help="Send timed requests only here.")
@click.option("--entry-url-file", type=EXISTING_FILE, help="The same, in the format of --url-file.")
@click.option("--token", envvar="TOPICRING_TOKEN", help="A publisher token.")
@click.option(
    "--topic-space",
    envvar="TOPICRING_TOPIC_SPACE",
    metavar="NAME",
    help="Declare the synthetic vectors as this topic space's, if the exchange requires one.",
)
@_add_setting("--profile", click.Choice(workload.PROFILES), "The distribution of vectors.")
@_add_setting("--descriptors", _COUNT, "The number of descriptors to load.", "descriptor_count")
@_add_setting("--row-size", click.Choice(["tiny", "realistic"]), "realistic adds up to 1 KiB.")
@_add_setting("--data-seed", _COUNT, "Selects the loaded descriptors.")
@_add_setting("--load", click.Choice(["auto", "always", "never"]), "auto loads an empty exchange.")
@_add_setting("--load-order", click.Choice(["random", "topic"]), "The order of the loaded rows.")
@click.option(
    "--load-share",
    default="1/1",
    callback=_parse_share,
    metavar="I/N",
    help=f"Load as instance I of N, in parts of {workload.PART_ROW_COUNT:,}. Needs --load always.",
)
@_add_setting("--load-concurrency", click.IntRange(1, 256), "Batches in flight per process.")
@_add_setting("--batch-size", click.IntRange(1, MAX_BATCH_SIZE), "Descriptors per loaded batch.")
@_add_setting("--settle-time", _NUMBER, "Seconds without a handoff that count as settled.")
@_add_setting("--settle-timeout", _NUMBER, "Seconds after which to go on unsettled.")
@_add_setting("--idle-duration", _NUMBER, "Seconds per idle CPU measurement; 0 skips it.")
@click.option(
    "--query-rate",
    "query_rates",
    default="300",
    callback=_parse_rates,
    metavar="RATE[,RATE...]",
    help="Queries per second. Each rate is one stage.",
)
@_add_setting("--write-rate", _NUMBER, "Writes per second, half of them deletions.")
@_add_setting("--harvest-rate", _NUMBER, "Changed sources per second, in batches of 500 to 1,000.")
@_add_setting(
    "--harvest-publishers", click.IntRange(1, 64), "Their senders.", "harvest_publisher_count"
)
@_add_setting("--harvest-sources", _COUNT, "Of all their catalogs.", "harvest_source_count")
@click.option(
    "--harvest-token",
    "harvest_tokens",
    multiple=True,
    help="One for each publisher of a running exchange. Repeatable.  [default: --token]",
)
@_add_setting("--hot-share", FiniteRange(0, 1), "The share of queries on --hot-topic.")
@_add_setting("--hot-topic", click.IntRange(0, workload.COLD_TOPIC_COUNT), "0 is the largest.")
@_add_setting("-k", click.IntRange(1, MAX_K), "Results per query.")
@_add_setting("--warmup", _NUMBER, "Untimed seconds before each stage.")
@_add_setting("--duration", _NUMBER, "Timed seconds per stage; 0 only loads.")
@_add_setting("--failover-timeout", _NUMBER, "Seconds after which a query tries another URL.")
@click.option("--seed", type=_COUNT, help="Selects the queries.  [default: random]")
@_add_setting("--start-at", _NUMBER, "The Unix time of the first warm-up, to align instances.")
@_add_setting("--processes", click.IntRange(1, 256), "Load generators.", "process_count")
@_add_setting("--check", _COUNT, "Answers to check by brute force.", "check_count")
@click.option("--check-listing", is_flag=True, help="Also check a final listing of everything.")
@click.option(
    "--merge",
    "report_paths",
    type=EXISTING_FILE,
    multiple=True,
    help="Run nothing; combine the JSON reports of concurrent instances. Repeatable.",
)
@click.option(
    "--output", type=click.File("wb", lazy=False), help="Also write the JSON report to this file."
)
@click.option("--json", "as_json", is_flag=True, help="Print JSON instead of tables.")
def run_bench(
    report_paths: tuple[Path, ...], output: IO[bytes] | None, as_json: bool, **options: Any
) -> None:
    """Measure an exchange under open-loop load, and check its answers.

    Without --url or --url-file, it starts a local exchange. A running exchange must be empty or
    hold only the same profile. The exit code is 1 if any result is wrong.

    \b
    Examples:
      topicring bench --peers 20 --descriptors 250000 --query-rate 1000
      topicring bench --url-file DIR/cluster.json --query-rate 1000,2000,4000 --output run.json
    """
    if report_paths:
        measurements = merge_measurements([_read_measurements(path) for path in report_paths])
    else:
        if options["load_share"] != (1, 1) and options["load"] != "always":
            raise click.UsageError("--load-share needs --load always")
        if options["seed"] is None:
            options["seed"] = random.getrandbits(32)
        settings = Settings(**{name: options.pop(name) for name in Settings.__struct_fields__})
        measurements = _measure_exchange(settings, **options)
    report = build_report(measurements)
    if as_json:
        click.echo(msgspec.json.encode(report))
    else:
        Console().print(build_table("Exchange", [report.summary]))
        if report.stages:
            Console().print(build_table("Traffic", report.stages))
    if output is not None:
        output.write(msgspec.json.encode(report))
    if measurements.violations:
        raise BenchmarkError("\n".join(["the check failed:", *measurements.violation_examples]))


def _measure_exchange(
    settings: Settings,
    *,
    peers: int | None,
    group_size: int | None,
    sample_size: int | None,
    expected_peers: int | None,
    data_dir: Path | None,
    urls: tuple[str, ...],
    url_file: Path | None,
    entry_urls: tuple[str, ...],
    entry_url_file: Path | None,
    token: str | None,
    harvest_tokens: tuple[str, ...],
    topic_space: str | None,
) -> Measurements:
    peer_urls, file_token = _collect_urls(urls, url_file)
    entries, _ = _collect_urls(entry_urls, entry_url_file)
    token = token or file_token
    options = select_given_options({"group_size": group_size, "expected_peers": expected_peers})
    if peer_urls and (peers or sample_size or data_dir or options):
        raise click.UsageError(
            "--peers, --group-size, --sample-size, --expected-peers and --data-dir exclude --url "
            "and --url-file"
        )
    if entries and not peer_urls:
        raise click.UsageError("--entry-url and --entry-url-file need --url or --url-file")
    if peer_urls and not token and settings.has_writes:
        raise click.UsageError("--token is required, except with --load never --write-rate 0")
    startup_seconds = None
    with ExitStack() as stack:
        if not peer_urls:
            started_at = time.monotonic()
            options |= select_given_options({"topic_space": topic_space})
            cluster = _start_cluster(settings, peers, sample_size, data_dir, options)
            stack.enter_context(cluster)
            startup_seconds = time.monotonic() - started_at
            peer_urls, token = cluster.urls, cluster.token
            if settings.harvest_rate:
                authority = Authority.load(cluster.exchange_dir)
                indexes = range(settings.harvest_publisher_count)
                harvest_tokens = tuple(authority.issue_token(f"harvest-{i}") for i in indexes)
        else:
            stack.enter_context(
                report_interruption("The descriptors that it has written remain in the exchange.")
            )
        target = Target(peer_urls, entries or peer_urls, token.strip(), topic_space, harvest_tokens)
        measurements = uvloop.run(run_benchmark(target, settings, _report_progress))
    measurements.startup_seconds = startup_seconds
    return measurements


def _start_cluster(
    settings: Settings,
    peer_count: int | None,
    sample_size: int | None,
    data_dir: Path | None,
    options: dict[str, Any],
) -> LocalCluster:
    peer_count = peer_count or DEFAULT_PEER_COUNT
    _report_progress(f"Starting {peer_count} peers")
    if sample_size:
        options["sample"] = workload.generate_vectors(settings.profile, sample_size, _SAMPLE_SEED)
    metric, bounds = workload.get_metric(settings.profile), workload.get_bounds(settings.profile)
    return LocalCluster(peer_count, data_dir, metric=metric, bounds=bounds, **options)


def _collect_urls(urls: tuple[str, ...], path: Path | None) -> tuple[list[str], str]:
    """Return the validated URLs of both options, and the token if `path` is a cluster.json."""
    listed, token = [], ""
    if path is not None:
        try:
            text = path.read_text().strip()
            listed = text.split()
            if text.startswith("{"):
                content = msgspec.json.decode(text, type=_UrlFile)
                listed, token = [peer.url for peer in content.peers], content.token
        except ValueError as error:
            raise BenchmarkError(f"{path} is not a cluster.json or a URL list: {error}") from error
        if not listed:
            raise BenchmarkError(f"{path} lists no URL")
    return [Server(url).url for url in dict.fromkeys([*urls, *listed])], token


def _read_measurements(path: Path) -> Measurements:
    try:
        return msgspec.json.decode(path.read_bytes(), type=Report).measurements
    except ValueError as error:
        raise BenchmarkError(f"{path} is not a benchmark report: {error}") from error


def _report_progress(message: str) -> None:
    click.echo(message, err=True)
