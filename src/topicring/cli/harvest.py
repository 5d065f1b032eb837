"""`topicring harvest`."""

import contextlib
import dataclasses
import functools
import re
import tempfile
from pathlib import Path
from typing import Any, BinaryIO, cast

import click

from topicring.cli.file_options import STANDARD_STREAM, add_remove_field_option
from topicring.cli.files import add_plan_options, execute_plan, read_publishers, report_invalid_file
from topicring.cli.options import add_client_options
from topicring.cli.progress import show_progress
from topicring.cli.query import PARTIAL_EXIT_CODE
from topicring.cli.terminal import check_standard_stream, escape_text, print_line
from topicring.client.sync_client import Client
from topicring.files.formats import ReadOptions
from topicring.files.reader import DescriptorReader
from topicring.files.syncing import SyncOptions, plan_sync
from topicring.files.text_vectors import TextVectors
from topicring.harvest.catalogs import Catalog, FileCatalog, open_url
from topicring.harvest.datasets import TEXT_COLUMN, RecordBuilder
from topicring.harvest.download import Downloader, DownloadError
from topicring.harvest.listing import CatalogCoverage, Listing
from topicring.harvest.state import open_state
from topicring.model.encoder import require_encoder

_URL_PATTERN = re.compile("https?://", re.IGNORECASE)
_FILE_TYPE = click.Path(exists=True, dir_okay=False, allow_dash=True, path_type=Path)


def _parse_location(context: click.Context, parameter: click.Parameter, text: str) -> object:
    return text if _URL_PATTERN.match(text) else _FILE_TYPE.convert(text, parameter, context)


@click.command("harvest")
@click.argument("location", metavar="FILE_OR_URL", callback=_parse_location)
@add_client_options
@click.option(
    "--language",
    default="en",
    metavar="TAG",
    help="The language to publish, where a record has its texts in several.",
)
@add_remove_field_option
@add_plan_options
def run_harvest(
    client: Client,
    as_json: bool,
    location: str | Path,
    language: str,
    options: SyncOptions,
    dry_run: bool,
) -> None:
    """Make the publisher's descriptors equal to a DCAT, CKAN or schema.org catalog.

    DCAT may be data.json, JSON-LD, RDF/XML or Turtle. For CKAN, pass the URL of the site or of its
    package_search. Titles, descriptions and keywords are embedded with the exchange's encoder.
    The limits on deletions are those of `sync`. A repeated harvest reuses its work. It exits with
    3 if a record is invalid or only mentioned, or the listing is incomplete.

    \b
    Examples:
      topicring harvest https://data.example/data.json --dry-run
      topicring harvest https://ckan.example --remove-field '*'
    """
    publishers, exchange = read_publishers(), client.get_exchange()
    spec = require_encoder(exchange.encoder)
    builder = RecordBuilder(language, exchange.max_metadata_bytes)
    options = dataclasses.replace(options, field_remedy="restore their values in the catalog")
    with contextlib.ExitStack() as stack:
        stack.enter_context(report_invalid_file(location))
        stack.push(_report_download_error)
        state_key = f"{exchange.exchange_id} {publishers.token_publisher}"
        database = stack.enter_context(open_state(state_key, keeps_state=dry_run))
        rows = cast(BinaryIO, stack.enter_context(tempfile.TemporaryFile()))
        with show_progress() as on_progress:
            listing = Listing(_open_catalog(location, builder, stack), database)
            listing.fetch_records(repr(builder), on_progress)
        listing.write_rows(
            rows, functools.partial(_list_sources, client, publishers.token_publisher)
        )
        rows.seek(0)
        _print_warnings(listing)
        read_options = ReadOptions("jsonl", text_columns=(TEXT_COLUMN,))
        vectors = TextVectors(spec, database)
        reader = DescriptorReader(rows, exchange, read_options, publishers, vectors)
        reader.truncated_row_count = listing.truncated_count
        coverage = CatalogCoverage(listing=listing)
        create_plan = functools.partial(plan_sync, client, reader, options, coverage=coverage)
        get_fields = functools.partial(_describe_listing, listing)
        execute_plan(client, reader, create_plan, dry_run, as_json, get_fields)
    reasons = []
    if count := len(listing.invalid_records):
        reasons.append(f"Invalid records, whose published versions stay: {count:,}.")
    for source in sorted(listing.mentioned_sources):
        print_line(f"Still mentioned, without a record: {source}", is_error=True)
    if count := len(listing.mentioned_sources):
        reasons.append(
            f"Mentioned sources, which stay until `topicring delete --source`: {count:,}."
        )
    if listing.defect:
        reasons.append(f"No source is withdrawn, because {listing.defect}.")
    if reasons:
        print_line(" ".join(["PARTIAL HARVEST.", *reasons]), is_error=True)
        raise click.exceptions.Exit(PARTIAL_EXIT_CODE)


def _open_catalog(
    location: str | Path, builder: RecordBuilder, stack: contextlib.ExitStack
) -> Catalog:
    if isinstance(location, str):
        return open_url(location, Downloader(functools.partial(print_line, is_error=True)), builder)
    if location == STANDARD_STREAM:
        check_standard_stream(0)
    return FileCatalog(stack.enter_context(click.open_file(location, "rb")), builder)


def _list_sources(client: Client, publisher: str) -> set[str]:
    return {item.source for item in client.list_descriptors(publisher=publisher, durable=True)}


def _report_download_error(error_type: object, error: BaseException | None, _: object) -> None:
    if isinstance(error, DownloadError):
        message = f"{error}; nothing was written. Run it again"
        raise click.ClickException(escape_text(message))


def _print_warnings(listing: Listing) -> None:
    for source, error in listing.invalid_records:
        print_line(f"Invalid record: {f'{source}: ' if source else ''}{error}", is_error=True)
    for subject, omissions in (
        ("Records with a date that is omitted because it is not ISO 8601", listing.omitted_dates),
        ("Records with a geometry that is omitted from bbox", listing.omitted_geometries),
        ("Datasets that are only cited, and so are not published", listing.cited_datasets),
    ):
        if omissions.count:
            print_line(
                f"{subject}: {omissions.count:,}, such as {omissions.example}", is_error=True
            )


def _describe_listing(listing: Listing) -> dict[str, Any]:
    return {
        "invalid_records": [record._asdict() for record in listing.invalid_records],
        "listing_defect": listing.defect,
        "omitted_dates": listing.omitted_dates.count,
        "omitted_geometries": listing.omitted_geometries.count,
        "cited_datasets": listing.cited_datasets.count,
        "mentioned_sources": sorted(listing.mentioned_sources),
        "resumed_records": listing.resumed_count,
    }
