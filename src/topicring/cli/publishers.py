"""`topicring publishers`."""

import click

from topicring.cli.options import add_client_options
from topicring.cli.terminal import print_json, print_table
from topicring.client.sync_client import Client


@click.command("publishers")
@click.option("--publisher", metavar="NAME", help="Count only this publisher's descriptors.")
@add_client_options
def show_publishers(client: Client, as_json: bool, publisher: str | None) -> None:
    """Count the descriptors of each publisher, largest first.

    \b
    Example:
      topicring publishers --url http://127.0.0.1:7400
    """
    counts = client.count_descriptors(publisher=publisher)
    if as_json:
        rows = [{"name": name, "descriptor_count": count} for name, count in counts.items()]
        print_json({"publishers": rows})
    else:
        cells = [(name, f"{count:,}") for name, count in counts.items()]
        print_table(("Publisher", "Descriptors"), cells, ("Descriptors",))
