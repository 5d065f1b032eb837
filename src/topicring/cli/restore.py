"""`topicring restore`."""

import functools

import click

from topicring.cli.files import add_input_options, add_plan_options, execute_plan
from topicring.cli.options import add_client_options
from topicring.cli.query import PARTIAL_EXIT_CODE
from topicring.cli.terminal import print_line
from topicring.client.sync_client import Client
from topicring.files.reader import DescriptorReader
from topicring.files.restoring import plan_restore
from topicring.files.syncing import SyncOptions


@click.command("restore")
@click.option("--publisher", metavar="NAME", help="Restore only this publisher's descriptors.")
@add_client_options
@add_input_options
@add_plan_options
def run_restore(
    client: Client,
    as_json: bool,
    reader: DescriptorReader,
    options: SyncOptions,
    dry_run: bool,
    publisher: str | None,
) -> None:
    """Make the index, or one publisher, equal to an export.

    It registers the export's rows under their own publishers, and then deletes the descriptors
    that the export proves absent. Only an administrator can restore other publishers. The limits
    on deletions are those of `sync`. It exits with 3 if the export is incomplete, or if it keeps
    descriptors for lack of proof.

    \b
    Examples:
      topicring restore backup.parquet --dry-run
      topicring restore backup.parquet --publisher polar-institute --max-delete 500
    """
    create_plan = functools.partial(plan_restore, client, reader, publisher, options)
    if kept_count := execute_plan(client, reader, create_plan, dry_run, as_json):
        print_line(
            f"PARTIAL RESTORE: the index {'would differ' if dry_run else 'differs'} from the "
            f"export. Descriptors kept because it does not prove them absent: {kept_count:,}. "
            "Restore a complete export of this exchange, or remove them with `sync` or `delete`.",
            is_error=True,
        )
    if not reader.publishers.is_administrator:
        publisher = reader.publishers.token_publisher
    is_incomplete = reader.has_lost_record or any(
        record.may_lack_rows(publisher) for record in reader.records.export_records
    )
    if is_incomplete:
        print_line(
            "PARTIAL RESTORE: the export is incomplete, so the index may lack descriptors that "
            "existed when it was taken.",
            is_error=True,
        )
    if kept_count or is_incomplete:
        raise click.exceptions.Exit(PARTIAL_EXIT_CODE)
