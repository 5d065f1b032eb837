"""Record and check an exchange that holds the `topics` profile. See ../README.md."""

import functools
import gc
import tempfile
from pathlib import Path

import click

from tests.faults import __main__ as common
from tests.faults.full_size.checker import DigestChecker, LoadedRows
from tests.faults.full_size.listing import fetch_listing, merge_shards
from tests.faults.full_size.workload import ProfileWorkload
from tests.support.faults.history import History, Listing, Write, create_header, save_history
from tests.support.faults.report import check_files

# Each block traverses the whole tree once.
CALLS_PER_BLOCK = 200_000


@click.group(help=__doc__, context_settings={"show_default": True})
def main():
    pass


@main.command("record")
@common.url_file_option
@common.output_option
@common.processes_option
@click.option("--token", envvar="TOPICRING_TOKEN", required=True)
@click.option("--query-rate", type=click.FloatRange(0), default=0.0, help="In total, per second.")
@click.option("--write-rate", type=click.FloatRange(0), default=0.0, help="In total, per second.")
@click.option(
    "--growth-rate",
    type=click.FloatRange(0),
    default=0.0,
    help="Rows per second for the largest range, which causes handoffs.",
)
@click.option("--duration", type=common.POSITIVE, default=60.0, help="In seconds.")
@click.option("--failover-timeout", type=common.POSITIVE, help="As for `topicring bench`.")
def record_histories(url_file, query_rate, write_rate, growth_rate, failover_timeout, **options):
    """Send load, and write one history per process. A query and a lookup follow each write.

    Each line of a .operations file is [kind, scheduled Unix time, latency, is_complete].
    """
    gc.freeze()  # A full collection would count as the exchange's latency.
    common.run_recorders(
        total_load=(query_rate, write_rate, growth_rate),
        url_file=common.UrlFile(url_file),
        timeout_ms=2000,
        create_workload=functools.partial(
            ProfileWorkload,
            failover_timeout=failover_timeout,
            operations_directory=options["output_directory"],
        ),
        **options,
    )


@main.command("list")
@common.url_file_option
@common.output_option
@common.processes_option
@click.option("--shard", type=(int, int), default=(0, 1), metavar="INDEX COUNT")
def record_listing(url_file, output_directory, process_count, shard):
    """Write one shard of a full listing. Each shard can run on another host."""
    if not 0 <= shard[0] < shard[1]:
        raise click.UsageError(f"--shard needs 0 <= INDEX < COUNT, got {shard}")
    listing = fetch_listing(common.UrlFile(url_file).get_urls(), process_count, *shard)
    output_directory.mkdir(parents=True, exist_ok=True)
    save_history(History(create_header("l2"), [listing]), output_directory / f"{shard[0]}.listing")
    click.echo(f"Listed {listing.digest.row_count} loaded and {len(listing.rows)} other rows.")


@main.command("check")
@click.argument("directory", type=common.DIRECTORY)
@click.option("--descriptors", "row_count", type=click.IntRange(1), required=True)
@common.processes_option
@common.clock_error_option
def check_histories(directory, row_count, process_count, clock_error):
    """Check the histories and the listing in DIRECTORY. Exit with 1 on a violation."""
    gc.disable()  # Collections would traverse millions of acyclic objects repeatedly.
    if not (paths := sorted(directory.glob("*.jsonl"))):
        raise click.UsageError(f"{directory} holds no .jsonl history")
    histories = [common.load_valid_history(path, Write) for path in paths]
    checker = DigestChecker(histories, LoadedRows(row_count), clock_error=clock_error)
    shards = [common.load_valid_history(path, Listing) for path in directory.glob("*.listing")]
    with tempfile.NamedTemporaryFile() as listing_file:
        if shards:
            paths.insert(0, Path(listing_file.name))
            save_history(merge_shards(shards), paths[0])
        common.exit_with_reports(check_files(checker, paths, process_count, CALLS_PER_BLOCK))


if __name__ == "__main__":
    main()
