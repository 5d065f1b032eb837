"""Record and check histories of any running exchange. See docs/promises.md."""

import asyncio
import functools
import json
import resource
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

from tests.faults.checker import Checker, count_outcomes
from tests.faults.churn import ChurnDriver
from tests.faults.exchange import fetch_json
from tests.faults.history import Listing, Query, Write, create_header, load_history, write_record
from tests.faults.recorder import Recorder, create_session
from tests.faults.workload import Workload, create_topics

URL_RELOAD_INTERVAL = 5
LISTING_TIMEOUT_MS = 60_000
INPUT_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
DIRECTORY = click.Path(file_okay=False, path_type=Path)
POSITIVE = click.FloatRange(0, min_open=True)

url_file_option = click.option(
    "--url-file", type=INPUT_FILE, required=True, help="A cluster.json, or one URL per line."
)
output_option = click.option(
    "--output-dir", "output_directory", type=DIRECTORY, required=True, help="For history files."
)
preloaded_option = click.option(
    "--preloaded",
    "preloaded_path",
    type=INPUT_FILE,
    help="A .npy file with the vectors of all descriptors that no history writes.",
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


def record_history(seed, *, preloaded_path, load, duration, **recorder_options):
    async def run_workload():
        async with open_recorder(**recorder_options) as (recorder, manifest):
            topics = np.load(preloaded_path, "r") if preloaded_path else create_topics(manifest)
            workload = Workload(recorder, topics, seed)
            asyncio.get_running_loop().call_later(duration, workload.stop_load)
            await workload.generate_load(*load)
            return workload.skipped_count

    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    return asyncio.run(run_workload())


@click.group(help=__doc__, context_settings={"show_default": True})
def main():
    pass


@main.command("record")
@url_file_option
@output_option
@preloaded_option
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
@click.option("--processes", "process_count", type=click.IntRange(1), default=1)
@click.option("--timeout-ms", type=click.IntRange(1, 300_000), default=2000, help="Per attempt.")
def record_histories(
    url_file, token, query_rate, write_rate, drift_row_count, process_count, **options
):
    """Send load, and write one history per process. A query and a lookup follow each write."""
    url_file = UrlFile(url_file)
    token = token or url_file.token
    if (write_rate or drift_row_count) and not token:
        raise click.UsageError("--write-rate and --drift-rows need --token unless they are 0")
    load = [total / process_count for total in (query_rate, write_rate, drift_row_count)]
    record = functools.partial(record_history, url_file=url_file, token=token, load=load, **options)
    with ProcessPoolExecutor(process_count) as pool:
        skipped_count = sum(pool.map(record, np.random.SeedSequence().spawn(process_count)))
    click.echo(f"Skipped {skipped_count} operations because too many were in flight.")


@main.command("list")
@url_file_option
@output_option
@click.option("--publisher", help="List only the recorders' publisher, not the preloaded data.")
@click.option(
    "--save-vectors",
    "vectors_path",
    type=click.Path(dir_okay=False),
    help="Also save the vectors, for --preloaded.",
)
def record_listing(url_file, output_directory, publisher, vectors_path):
    """Write a history that holds one full listing."""

    async def save_listing():
        context = open_recorder(UrlFile(url_file), output_directory, LISTING_TIMEOUT_MS)
        async with context as (recorder, _):
            listing = await recorder.fetch_listing(publisher)
        if listing.status != 200:
            raise click.ClickException(f"status {listing.status}: {listing.error_message}")
        if vectors_path:
            np.save(vectors_path, np.array([row.vector for row in listing.rows], np.float32))
        click.echo(f"Listed {len(listing.rows)} descriptors.")

    asyncio.run(save_listing())


@main.command("check")
@click.argument("paths", type=INPUT_FILE, nargs=-1, required=True)
@preloaded_option
@click.option(
    "--max-queries",
    type=click.IntRange(1),
    help="Compare only this many answers with --preloaded. Default: all.",
)
@click.option(
    "--clock-error",
    type=click.FloatRange(0),
    default=1.0,
    help="The largest difference between the recording hosts' wall clocks, in seconds.",
)
def check_histories(paths, preloaded_path, max_queries, clock_error):
    """Check the histories of all recorders together. Exit with 1 on a violation."""
    histories = []
    for path in paths:
        try:
            histories.append(load_history(path))
        except (ValueError, msgspec.DecodeError) as error:
            raise click.ClickException(f"{path} is not a valid history: {error}") from error
    preloaded_vectors = np.load(preloaded_path, "r") if preloaded_path else ()
    violations = Checker(histories, preloaded_vectors, clock_error).find_violations(max_queries)
    for violation in violations[:50]:
        click.echo(violation, err=True)
    summary = summarize_calls([call for history in histories for call in history.calls])
    click.echo(json.dumps(summary | {"violation_count": len(violations)}, indent=2))
    sys.exit(bool(violations))


def summarize_calls(calls):
    successes = [call for call in calls if call.status == 200]
    summary = {
        "outcomes": dict(sorted(count_outcomes(calls).items())),
        "listing_sizes": [len(call.rows) for call in successes if isinstance(call, Listing)],
    }
    for name, call_type in (("query_ms", Query), ("write_attempt_ms", Write)):
        if seconds := [call.end - call.start for call in calls if isinstance(call, call_type)]:
            quantiles = (1000 * np.quantile(seconds, [0.5, 0.99, 1])).round(1).tolist()
            summary[name] = dict(zip(("p50", "p99", "max"), quantiles, strict=True))
    return summary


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
def run_churn(data_directory, share, duration, seed):
    """Make peers of a local cluster join, leave and crash. Print one JSON line per event."""
    try:
        driver = ChurnDriver(data_directory, seed, lambda report: click.echo(json.dumps(report)))
        failure_count = asyncio.run(driver.run_events(share, duration))
    except (FileNotFoundError, ValueError) as error:
        raise click.ClickException(str(error)) from error
    sys.exit(bool(failure_count))


if __name__ == "__main__":
    main()
