"""`topicring query`."""

import re

import click

from topicring.cli.options import VECTOR_HELP, add_client_options, parse_vector
from topicring.cli.terminal import format_range, print_json, print_line, print_table
from topicring.client.errors import PartialResultError
from topicring.client.sync_client import Client
from topicring.model.api import DEFAULT_K, MAX_K, Hit, QueryResponse

PARTIAL_EXIT_CODE = 3
MAX_TITLE_LENGTH = 48


# Otherwise a negative coordinate would be an unknown option.
@click.command("query", context_settings={"ignore_unknown_options": True})
@click.argument("vector_arguments", metavar="[VECTOR]", nargs=-1)
@click.option("--vector", help=VECTOR_HELP)
@click.option("--like", metavar="ID", help="Use the vector of the descriptor with this id.")
@click.option("-k", "--k", type=click.IntRange(1, MAX_K), default=DEFAULT_K, help="Result count.")
@click.option("--ids", "show_ids", is_flag=True, help="Show each result's id.")
@add_client_options
def run_query(
    client: Client,
    as_json: bool,
    vector_arguments: tuple[str, ...],
    vector: str | None,
    like: str | None,
    k: int,
    show_ids: bool,
) -> None:
    """Find the sources nearest to a topic.

    VECTOR is short for --vector. The exit code is 3 if the answer is partial.

    \b
    Examples:
      topicring query v0=0.9,v3=0.4 -k 5 --ids
      topicring query --vector "$(cat vector.json)" --json
      topicring query --like ID
    """
    for argument in vector_arguments:
        if re.match(r"-[^\d.]", argument):
            raise click.NoSuchOption(argument)
    vector_argument = " ".join(vector_arguments)
    if sum(map(bool, (vector_argument, vector, like))) != 1:
        raise click.UsageError("give exactly one of VECTOR, --vector and --like")
    text = vector_argument or vector
    values = parse_vector(text, client) if text else None
    try:
        answer = client.query(values, k, like=like, allow_partial=False)
    except PartialResultError as error:
        answer = error.answer
    if as_json:
        print_json(answer)
    else:
        print_answer(answer, show_ids)
    if answer.partial:
        missing = ", ".join(format_range(entry.start, entry.end) for entry in answer.missing_ranges)
        print_line(
            f"PARTIAL ANSWER: these missing ranges could hold nearer sources: {missing}",
            is_error=True,
        )
        raise click.exceptions.Exit(PARTIAL_EXIT_CODE)


def print_answer(answer: QueryResponse, show_ids: bool = False) -> None:
    hits = answer.results
    columns = {
        "#": [str(rank) for rank in range(1, len(hits) + 1)],
        "Distance": [f"{hit.distance:#.4g}" for hit in hits],
        "Title": [_format_title(hit) for hit in hits],
        "Publisher": [hit.publisher for hit in hits],
        "Id": [hit.id for hit in hits if show_ids],
        "Source": [hit.source for hit in hits],
    }
    shown = {header: cells for header, cells in columns.items() if any(cells)}
    if hits:
        print_table(list(shown), list(zip(*shown.values(), strict=True)), ("#", "Distance"))
        print_line()
    stats = answer.stats
    print_line(
        f"Results: {len(hits)}. Ranges searched: {stats.ranges_searched}. "
        f"Peers contacted: {stats.peers_contacted}. Rounds: {stats.rounds}."
    )


def _format_title(hit: Hit) -> str:
    title = str(hit.metadata.get("title") or "")
    return title if len(title) <= MAX_TITLE_LENGTH else title[: MAX_TITLE_LENGTH - 3] + "..."
