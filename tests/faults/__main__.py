"""Record and check histories of any running exchange. See README.md."""

import asyncio
import functools
import gc
import json
import resource
import signal
import socket
import sys
import time
import uuid
from concurrent.futures import ProcessPoolExecutor
from contextlib import asynccontextmanager
from pathlib import Path

import click
import msgspec
import numpy as np

from tests.support.faults.checker import Checker
from tests.support.faults.churn import EVENT_CYCLES, ChurnDriver
from tests.support.faults.exchange import fetch_json
from tests.support.faults.history import Listing, Write, create_header, load_history, write_record
from tests.support.faults.recorder import Recorder, create_session
from tests.support.faults.report import check_files, summarize_reports
from tests.support.faults.updates import UPDATE_SHARE
from tests.support.faults.workload import Workload, create_topics

URL_RELOAD_INTERVAL = 5
LISTING_TIMEOUT_MS = 60_000
READ_OUTCOMES = {"Query ok", "Lookup ok", "Listing ok"}
INPUT_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
DIRECTORY = click.Path(file_okay=False, path_type=Path)
POSITIVE = click.FloatRange(0, min_open=True)

url_file_option = click.option(
    "--url-file", type=INPUT_FILE, required=True, help="A cluster.json, or one URL per line."
)
output_option = click.option(
    "--output-dir", "output_directory", type=DIRECTORY, required=True, help="For history files."
)
processes_option = click.option("--processes", "process_count", type=click.IntRange(1), default=1)
clock_error_option = click.option(
    "--clock-error",
    type=click.FloatRange(0),
    default=1.0,
    help="The largest difference between the recording hosts' wall clocks, in seconds.",
)


class UrlFile:
    """Reloads the file periodically, so that the load also reaches peers that join."""

    def __init__(self, path):
        self._path = path
        self._load_file()

    def get_urls(self):
        if time.monotonic() > self._load_time + URL_RELOAD_INTERVAL:
            self._load_file()
        return self._urls

    def _load_file(self):
        self._load_time = time.monotonic()
        text = self._path.read_text()
        if text.lstrip().startswith("{"):
            document = json.loads(text)
            self._urls, self.token = [peer["url"] for peer in document["peers"]], document["token"]
        else:
            self._urls, self.token = [url.rstrip("/") for url in text.split()], None


@asynccontextmanager
async def open_recorder(url_file, output_directory, timeout_ms, token=None):
    """Yield a recorder that writes a new history file, and the exchange's manifest."""
    async with create_session() as session:
        for url in url_file.get_urls():
            if manifest := await fetch_json(session, url + "/v1/exchange"):
                break
        else:
            raise click.ClickException("no URL in --url-file responds")
        output_directory.mkdir(parents=True, exist_ok=True)
        path = output_directory / f"{socket.gethostname()}-{uuid.uuid4().hex[:8]}.jsonl"
        with path.open("xb") as file:
            record_call = functools.partial(write_record, file)
            record_call(create_header(manifest["metric"]))
            yield Recorder(session, url_file.get_urls, token, record_call, timeout_ms), manifest


def create_topic_workload(topics_path, recorder, manifest, seed):
    topics = np.load(topics_path, "r") if topics_path else create_topics(manifest)
    return Workload(recorder, topics, seed)


def run_recorders(process_count, total_load, **options):
    load = [total / process_count for total in total_load]
    record = functools.partial(record_history, load=load, **options)
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    with ProcessPoolExecutor(process_count) as pool:
        skipped_count = sum(pool.map(record, np.random.SeedSequence().spawn(process_count)))
    click.echo(f"Skipped {skipped_count} operations because too many were in flight.")


def record_history(seed, *, create_workload, load, duration, **recorder_options):
    async def run_workload():
        async with open_recorder(**recorder_options) as (recorder, manifest):
            workload = create_workload(recorder, manifest, seed)
            loop = asyncio.get_running_loop()
            loop.call_later(duration, workload.stop_load)
            # A cancelled write would be absent from the history, although it may take effect.
            loop.add_signal_handler(signal.SIGINT, workload.stop_load)
            update_rate = UPDATE_SHARE * load[1] if workload.has_shared_sources else 0
            await asyncio.gather(
                workload.generate_load(*load), workload.generate_updates(update_rate)
            )
            return workload.skipped_count

    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    skipped_count = asyncio.run(run_workload())
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # A worker's exit would terminate the others.
    return skipped_count


@click.group(help=__doc__, context_settings={"show_default": True})
def main():
    pass


@main.command("record")
@url_file_option
@output_option
@click.option(
    "--topics", "topics_path", type=INPUT_FILE, help="Vectors to send load near, as .npy."
)
@click.option("--token", envvar="TOPICRING_TOKEN", help="Default: the token in cluster.json.")
@click.option("--query-rate", type=click.FloatRange(0), default=200.0, help="In total, per second.")
@click.option("--write-rate", type=click.FloatRange(0), default=50.0, help="In total, per second.")
@click.option(
    "--drift-rows",
    "drift_row_count",
    type=click.IntRange(0),
    default=0,
    help="Keep moving this many descriptors between topics, which causes handoffs.",
)
@click.option("--duration", type=POSITIVE, default=60.0, help="In seconds.")
@processes_option
@click.option("--timeout-ms", type=click.IntRange(1, 300_000), default=2000, help="Per attempt.")
def record_histories(
    url_file, token, topics_path, query_rate, write_rate, drift_row_count, process_count, **options
):
    """Send load, and write one history per process. A query and a lookup follow each write.

    Ctrl-C ends the load early, and waits for the requests in flight.
    """
    url_file = UrlFile(url_file)
    token = token or url_file.token
    if (write_rate or drift_row_count) and not token:
        raise click.UsageError("--write-rate and --drift-rows need --token unless they are 0")
    load = query_rate, write_rate, drift_row_count
    options["create_workload"] = functools.partial(create_topic_workload, topics_path)
    run_recorders(process_count, load, url_file=url_file, token=token, **options)


@main.command("list")
@url_file_option
@output_option
@click.option(
    "--save-vectors",
    "vectors_path",
    type=click.Path(dir_okay=False),
    help="Also save the vectors, for `record --topics`.",
)
def record_listing(url_file, output_directory, vectors_path):
    """Write a history that holds one full listing."""

    async def save_listing():
        context = open_recorder(UrlFile(url_file), output_directory, LISTING_TIMEOUT_MS)
        async with context as (recorder, _):
            listing = await recorder.fetch_listing()
        if listing.status != 200:
            raise click.ClickException(f"status {listing.status}: {listing.error_message}")
        if vectors_path:
            # The workload estimates the bounds from a prefix, which in id order is one range.
            vectors = np.array([row.vector for row in listing.rows], np.float32)
            np.save(vectors_path, np.random.default_rng(0).permutation(vectors))
        click.echo(f"Listed {len(listing.rows)} descriptors.")

    asyncio.run(save_listing())


@main.command("check")
@click.argument("paths", type=INPUT_FILE, nargs=-1, required=True)
@click.option(
    "--baseline",
    "baseline_path",
    type=INPUT_FILE,
    help="A history from `list`, taken before the recording. Default: the exchange was empty.",
)
@processes_option
@clock_error_option
def check_histories(paths, baseline_path, process_count, clock_error):
    """Check the histories of all recorders together. Exit with 1 on a violation."""
    gc.disable()  # Collections would traverse millions of acyclic objects repeatedly.
    histories = [load_valid_history(path, Write) for path in paths]
    checker = Checker(histories, load_baseline(baseline_path) if baseline_path else (), clock_error)
    exit_with_reports(check_files(checker, paths, process_count))


def exit_with_reports(reports):
    for report in reports:
        for message in report.messages:
            click.echo(message, err=True)
    click.echo(json.dumps(summarize_reports(reports), indent=2))
    if all(READ_OUTCOMES.isdisjoint(report.outcomes) for report in reports):
        raise click.ClickException("the histories hold no complete read, so nothing was checked")
    sys.exit(any(report.violation_count for report in reports))


def load_valid_history(path, call_type):
    try:
        return load_history(path, call_type)
    except (ValueError, msgspec.DecodeError) as error:
        raise click.ClickException(f"{path} is not a valid history: {error}") from error


def load_baseline(path):
    listings = load_valid_history(path, Listing).calls
    if [listing.status for listing in listings] != [200]:
        raise click.ClickException(f"--baseline {path} must hold exactly one complete listing")
    ids = [row.id for row in listings[0].rows]
    if ids != sorted(set(ids)):
        raise click.ClickException(f"P5: --baseline {path} has duplicate or unordered ids")
    return listings[0].rows


@main.command("churn")
@click.option("--data-dir", "data_directory", type=DIRECTORY, required=True, help="Of the cluster.")
@click.option(
    "--share",
    type=POSITIVE,
    default=0.1,
    help="Events per minute, as a share of the peers.",
)
@click.option("--duration", type=POSITIVE, default=600.0, help="In seconds.")
@click.option("--seed", type=int, default=0)
@click.option(
    "--events",
    "cycle_name",
    type=click.Choice(list(EVENT_CYCLES)),
    default="mixed",
    help="With `kills`, no peer leaves, and every third killed peer is a leader.",
)
def run_churn(data_directory, share, duration, seed, cycle_name):
    """Make peers of a local cluster join, leave and crash. Print one JSON line per event."""
    try:
        driver = ChurnDriver(data_directory, seed, lambda report: click.echo(json.dumps(report)))
        failure_count = asyncio.run(driver.run_events(share, duration, cycle_name))
    except (FileNotFoundError, ValueError) as error:
        raise click.ClickException(str(error)) from error
    sys.exit(bool(failure_count))


if __name__ == "__main__":
    main()
