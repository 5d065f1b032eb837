"""`topicring query`."""

import csv
import functools
import io
import json
import re
from collections.abc import Callable
from typing import Any

import click

from topicring.cli.filters import check_field_names, check_literal_values, parse_filters
from topicring.cli.options import (
    VECTOR_HELP,
    add_client_options,
    is_json_object,
    parse_json_object,
    parse_vector,
)
from topicring.cli.terminal import escape_text, format_range, print_json, print_line, print_table
from topicring.client.errors import PartialResultError
from topicring.client.queries import Distinct
from topicring.client.sync_client import Client
from topicring.files.spreadsheet import escape_cell
from topicring.model.api import (
    DEFAULT_K,
    MAX_FACET_K,
    MAX_K,
    MAX_RANGES,
    FacetResponse,
    Hit,
    QueryCall,
    QueryResponse,
)

PARTIAL_EXIT_CODE = 3
MAX_TITLE_LENGTH = 48
MAX_LISTED_RANGES = 10
_FIELD_SAMPLE_COUNT = 100


# Otherwise a negative coordinate would be an unknown option.
@click.command("query", context_settings={"ignore_unknown_options": True})
@click.argument("vector_arguments", metavar="[VECTOR]", nargs=-1)
@click.option("--vector", help=VECTOR_HELP)
@click.option("--text", help="Search in words. The exchange's encoder embeds them.")
@click.option("--like", metavar="ID", help="Use the vector of the descriptor with this id.")
@click.option(
    "-k",
    "--k",
    type=click.IntRange(1, MAX_FACET_K),
    help=f"Result count: {DEFAULT_K} by default, and at most {MAX_K} without --facet.",
)
@click.option(
    "--filter",
    "filters",
    multiple=True,
    metavar="JSON|KEY=VALUE",
    help="Conditions on publisher, source, metadata.NAME or metadata/A/B. Repeat to require all.",
)
@click.option("--distinct", type=click.Choice(["source"]), help="List each source once.")
@click.option("--max-distance", type=click.FloatRange(0), help="Omit more distant results.")
@click.option("--after", metavar="DISTANCE,ID", help="Continue after this result.")
@click.option(
    "--max-ranges",
    type=click.IntRange(1, MAX_RANGES),
    metavar="N",
    help="Search only the N most promising ranges. The answer may be partial.",
)
@click.option(
    "--fields",
    multiple=True,
    metavar="KEY",
    help="Return only this top-level metadata key. Repeatable.",
)
@click.option(
    "--facet",
    "facets",
    multiple=True,
    metavar="KEY",
    help="Count this filter key's values over the results, and list none of those. Repeatable.",
)
@click.option("--explain", is_flag=True, help="Show each call's peer, range, round and time.")
@click.option("--csv", "as_csv", is_flag=True, help="Print CSV that is safe in a spreadsheet.")
@click.option("--ids", "show_ids", is_flag=True, help="Show each result's id.")
@add_client_options
def run_query(
    client: Client,
    as_json: bool,
    vector_arguments: tuple[str, ...],
    vector: str | None,
    text: str | None,
    like: str | None,
    k: int | None,
    filters: tuple[str, ...],
    distinct: Distinct | None,
    max_distance: float | None,
    after: str | None,
    max_ranges: int | None,
    fields: tuple[str, ...],
    facets: tuple[str, ...],
    explain: bool,
    as_csv: bool,
    show_ids: bool,
) -> None:
    """Find the sources nearest to a topic.

    VECTOR is short for --vector. The exit code is 3 if the answer is partial.

    \b
    Examples:
      topicring query --text "glacier mass balance"
      topicring query v0=0.9,v3=0.4 -k 5 --ids
      topicring query --vector "$(cat vector.json)" --json
      topicring query --like ID --distinct source --csv > similar.csv
      topicring query v0=0.9 --filter publisher=noaa --filter '{"metadata.year": {"gte": 2015}}'
      topicring query v0=0.9 --filter '{"metadata.at": {"gt": {"utc": "2024-03-01T12:00:00Z"}}}'
      topicring query --text climate --filter '{"metadata.title": {"words": "ERA5"}}'
      topicring query --text climate -k 1000 --facet metadata.licence --facet publisher
    """
    for argument in vector_arguments:
        if re.match(r"-[^\d.]", argument):
            raise click.NoSuchOption(argument)
    vector_argument = " ".join(vector_arguments)
    if sum(map(bool, (vector_argument, vector, text, like))) != 1:
        raise click.UsageError("give exactly one of VECTOR, --vector, --like and --text")
    if as_csv and as_json:
        raise click.UsageError("give at most one of --csv and --json")
    if as_csv and explain:
        raise click.UsageError("--explain needs the table or --json, and not --csv")
    if facets and (distinct or after or fields or explain or show_ids):
        raise click.UsageError(
            "--facet excludes --distinct, --after, --fields, --explain and --ids"
        )
    if not facets and (k := k or DEFAULT_K) > MAX_K:
        raise click.BadParameter(
            f"{k} is not in the range 1<=x<={MAX_K}.", param_hint="'-k' / '--k'"
        )
    conditions, position = parse_filters(filters), None if after is None else _parse_after(after)
    vector_text = vector_argument or vector
    values = parse_vector(vector_text, client) if vector_text else None
    options: dict[str, Any] = {"like": like, "text": text, "filter": conditions or None}
    options |= {"max_distance": max_distance, "max_ranges": max_ranges, "allow_partial": False}
    answer: QueryResponse | FacetResponse
    try:
        if facets:
            answer = client.count_facets(values, k, facets=facets, **options)
        else:
            options |= {"distinct": distinct, "after": position, "fields": fields or None}
            answer = client.query(values, k or DEFAULT_K, explain=explain, **options)
    except PartialResultError as error:
        answer = error.answer
    is_empty = not (answer.total if isinstance(answer, FacetResponse) else answer.results)
    topic: dict[str, Any] = {"vector": values, "like": like, "text": text}
    if is_empty and not answer.partial:
        may_match = functools.partial(_may_match, client, topic)
        check_literal_values(filters, may_match)
        sample_fields = functools.cache(lambda: _sample_fields(client, topic))
        check_field_names(filters, sample_fields, may_match)
    if isinstance(answer, QueryResponse) and answer.results:
        _check_fields(fields, answer.results, lambda: _sample_fields(client, topic))
    if as_json:
        print_json(answer)
    elif isinstance(answer, FacetResponse):
        _print_facets(answer, as_csv)
    elif as_csv:
        click.echo(_format_csv(answer.results).encode(), nl=False)
    else:
        print_answer(answer, show_ids)
        if show_ids and len(answer.results) == k and not (distinct or text or answer.partial):
            print_line(f"Next page: --after {answer.results[-1].distance},{answer.results[-1].id}")
    if answer.partial:
        listed = answer.missing_ranges[:MAX_LISTED_RANGES]
        missing = ", ".join(format_range(entry.start, entry.end) for entry in listed)
        if unlisted_count := len(answer.missing_ranges) - len(listed):
            missing += f", and {unlisted_count} more that --json lists"
        print_line(
            f"PARTIAL ANSWER: these missing ranges could hold nearer sources: {missing}",
            is_error=True,
        )
        raise click.exceptions.Exit(PARTIAL_EXIT_CODE)


def _may_match(client: Client, topic: dict[str, Any], conditions: dict[str, Any]) -> bool:
    """Return False if it is certain that no descriptor satisfies `conditions`."""
    try:
        answer = client.query(**topic, k=1, filter=conditions, allow_partial=False)
    except PartialResultError:
        return True
    return bool(answer.results)


def _sample_fields(client: Client, topic: dict[str, Any]) -> set[str]:
    """Return the metadata fields of the nearest descriptors."""
    try:
        answer = client.query(**topic, k=_FIELD_SAMPLE_COUNT, allow_partial=False)
    except PartialResultError as error:
        answer = error.answer
    return {name for hit in answer.results for name in hit.metadata}


def _check_fields(
    fields: tuple[str, ...], hits: list[Hit], sample_fields: Callable[[], set[str]]
) -> None:
    """Refuse a list of keys, or a filter's key. A key may itself contain a comma or a period."""
    for field in fields:
        keys = [key.strip().removeprefix("metadata.") for key in field.split(",")]
        if keys == [field] or any(field in hit.metadata for hit in hits):
            continue
        if field not in (known_keys := sample_fields()) and not known_keys.isdisjoint(keys):
            options = " ".join(f"--fields {key!r}" for key in keys if key)
            message = f"no result has the metadata key {field!r}; pass {options}"
            raise click.BadParameter(message, param_hint="--fields")


def _parse_after(text: str) -> dict[str, Any]:
    if is_json_object(text):
        return parse_json_object(text, "--after")
    try:
        distance, descriptor_id = text.split(",")
        return {"distance": float(distance), "id": descriptor_id.strip()}
    except ValueError:
        message = f"must be DISTANCE,ID, got {text!r}"
        raise click.BadParameter(message, param_hint="--after") from None


def _format_csv(hits: list[Hit]) -> str:
    """An id, a publisher and a JSON object never start with a formula character."""
    output = io.StringIO("distance,id,publisher,source,title,metadata\n")
    output.seek(0, io.SEEK_END)
    writer = csv.writer(output, quoting=csv.QUOTE_NONNUMERIC, lineterminator="\n")
    for hit in hits:
        title = escape_text(str(hit.metadata.get("title") or ""))
        cells = escape_cell(hit.source), title and escape_cell(title), json.dumps(hit.metadata)
        writer.writerow((hit.distance, hit.id, hit.publisher, *cells))
    return output.getvalue()


def _print_facets(answer: FacetResponse, as_csv: bool) -> None:
    rows = [
        (
            name,
            facet.value if isinstance(facet.value, str) else json.dumps(facet.value),
            facet.count,
        )
        for name, counts in answer.facets.items()
        for facet in counts
    ]
    if as_csv:
        output = io.StringIO("facet,value,count\n")
        output.seek(0, io.SEEK_END)
        writer = csv.writer(output, quoting=csv.QUOTE_NONNUMERIC, lineterminator="\n")
        for name, value, count in rows:
            writer.writerow((name, value and escape_cell(escape_text(value)), count))
        click.echo(output.getvalue().encode(), nl=False)
        return
    if rows:
        cells = [(name, str(count), value) for name, value, count in rows]
        print_table(["Facet", "Count", "Value"], cells, ("Count",))
        print_line()
    print_line(f"Results: {answer.total}.")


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
    if stats.calls:
        rows = list(map(_format_call, stats.calls))
        print_table(["Round", "Range", "Peer", "ms", "Error"], rows, ("Round", "ms"))
        print_line()
    print_line(
        f"Results: {len(hits)}. Ranges searched: {stats.ranges_searched}. "
        f"Peers contacted: {stats.peers_contacted}. Rounds: {stats.rounds}."
    )


def _format_call(call: QueryCall) -> tuple[str, ...]:
    duration = "no reply" if call.milliseconds is None else f"{call.milliseconds:.1f}"
    key_range = format_range(call.range.start, call.range.end)
    return str(call.round), key_range, call.peer, duration, call.error or ""


def _format_title(hit: Hit) -> str:
    title = str(hit.metadata.get("title") or "")
    return title if len(title) <= MAX_TITLE_LENGTH else title[: MAX_TITLE_LENGTH - 3] + "..."
