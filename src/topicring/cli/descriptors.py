"""`topicring register` and `topicring delete`."""

import itertools

import click
import msgspec

from topicring.cli.file_options import add_remove_field_option
from topicring.cli.interruption import report_interruption
from topicring.cli.options import (
    VECTOR_HELP,
    add_client_options,
    parse_vector,
    read_claims,
    read_publisher,
)
from topicring.cli.terminal import check_standard_stream, print_json, print_line
from topicring.client.errors import BulkWriteError, PartialDeletionError
from topicring.client.sync_client import Client
from topicring.files.field_removal import FieldRemovals, fetch_metadata
from topicring.model import api
from topicring.model.descriptor import parse_id, validate_publisher
from topicring.model.encoder import TEXT_DIGEST_FIELD
from topicring.model.errors import ForbiddenError, TopicringError
from topicring.model.json_text import decode_object
from topicring.model.source_markers import ALL_SOURCES

_DELETION_CHUNK_SIZE = 50_000


@click.command("register")
@click.option("--source", required=True, metavar="URL", help="Where the data is.")
@click.option("--vector", help=VECTOR_HELP)
@click.option("--text", help="Embed this instead, and replace the source's other descriptors.")
@click.option("--title", help="Published as the metadata field 'title'.")
@click.option("--metadata", metavar="JSON", help="A JSON object of up to 16 KiB. It is public.")
@add_remove_field_option
@add_client_options
@report_interruption("A registration that was already sent may still take effect.")
def register_descriptor(
    client: Client,
    as_json: bool,
    source: str,
    vector: str | None,
    text: str | None,
    title: str | None,
    metadata: str | None,
    removable_fields: tuple[str, ...],
) -> None:
    """Register a source under a topic, and print its id.

    If the descriptor exists, its metadata is replaced, but loses no field without --remove-field.

    \b
    Examples:
      topicring register --source https://data.example/sea-ice --vector v0=0.9 --title "Sea ice"
      topicring register --source https://data.example/sea-ice --text "Arctic sea ice extent"
    """
    if (vector is None) == (text is None):
        raise click.UsageError("give exactly one of --vector and --text")
    try:
        fields = decode_object(metadata or "{}")
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise click.BadParameter(str(error), param_hint="--metadata") from None
    if title is not None:
        fields["title"] = title
    coordinates = None if vector is None else parse_vector(vector, client)
    removals = FieldRemovals(removable_fields)
    if not removals.is_any_allowed:
        publisher = read_publisher(click.get_current_context().params["token"])
        if coordinates is None:
            replaced = client.list_descriptors(publisher=publisher, source=source)
            new_fields = [fields | {TEXT_DIGEST_FIELD: "new"}]
            removals.add_replacements(source, [item.metadata for item in replaced], new_fields)
        else:
            published_fields = fetch_metadata(client, publisher, source, coordinates)
            removals.add_replacement(source, published_fields, fields)
        removals.check_allowed("repeat their values with --title and --metadata")
    descriptor_id = client.register(coordinates, source, fields, text=text)
    if as_json:
        print_json({"id": descriptor_id})
    else:
        print_line(descriptor_id)


@click.command("delete")
@click.argument("ids", metavar="[ID]...", nargs=-1)
@click.option("--source", metavar="URL", help="Delete the publisher's descriptors of this source.")
@click.option("--except", "kept_id", metavar="ID", help="With --source: keep this descriptor.")
@click.option(
    "--publisher",
    metavar="NAME",
    help="Alone: delete all its descriptors. With --source, the default is the token's publisher.",
)
@click.option(
    "--institution",
    metavar="NAME",
    help="Delete all descriptors of the publishers NAME and *@NAME. Needs an administrator token.",
)
@click.option("--yes", is_flag=True, help="Do not ask before deleting whole publishers.")
@add_client_options
@report_interruption(
    "The deletions that were already sent are applied, or may still be. Run it again to finish."
)
def delete_descriptors(
    client: Client,
    as_json: bool,
    ids: tuple[str, ...],
    source: str | None,
    kept_id: str | None,
    publisher: str | None,
    institution: str | None,
    yes: bool,
) -> None:
    """Delete descriptors, by id, source, publisher or institution.

    \b
    Examples:
      topicring delete ID ID
      topicring delete --source https://data.example/sea-ice
      topicring delete --publisher library@polar-lab
      topicring delete --institution polar-lab
    """
    if [bool(ids), (source, publisher) != (None, None), institution is not None].count(True) != 1:
        raise click.UsageError(
            "give either ids, or --institution, or one or both of --source and --publisher"
        )
    if kept_id is not None and source is None:
        raise click.UsageError("--except needs --source")
    if institution is not None:
        _purge_institution(client, as_json, institution, is_confirmed=yes)
        return
    if publisher is not None and source is None:
        _purge_publisher(client, as_json, publisher, is_confirmed=yes)
        return
    if source is not None:
        if publisher is None:
            publisher = read_publisher(click.get_current_context().params["token"])
        _delete_source(client, as_json, source, kept_id, publisher)
        return
    _delete_ids(client, as_json, list(dict.fromkeys(parse_id(text).hex() for text in ids)))


def _delete_ids(client: Client, as_json: bool, ids: list[str]) -> None:
    failure = None
    try:
        deleted = dict(enumerate(client.delete_many(ids)))
    except BulkWriteError as error:
        deleted, failure = error.deleted, error
    errors = failure.refused | failure.unknown if failure else {}
    if as_json:
        results = [
            _describe_failure(key, errors[row])
            if row in errors
            else api.BatchResult(key, deleted[row])
            for row, key in enumerate(ids)
        ]
        print_json(api.BatchResponse(results))
    else:
        deleted_count = sum(deleted.values())
        print_line(f"Deleted: {deleted_count}. Already absent: {len(deleted) - deleted_count}.")
        for row in sorted(errors):
            print_line(f"{ids[row]}: {errors[row].code}")
    if failure:
        raise failure


def _describe_failure(descriptor_id: str, error: TopicringError) -> api.BatchResult:
    return api.BatchResult(descriptor_id, error=api.ErrorDetail(error.code, str(error)))


def _delete_source(
    client: Client, as_json: bool, source: str, kept_id: str | None, publisher: str
) -> None:
    failure = None
    try:
        ids = client.delete_source(source, keep=kept_id, publisher=publisher)
    except PartialDeletionError as error:
        ids, failure = error.deleted, error
    errors = failure.refused | failure.unknown if failure else {}
    if as_json:
        results = [api.BatchResult(key, deleted=True) for key in ids] + [
            _describe_failure(key, error) for key, error in errors.items()
        ]
        missing_ranges = failure.missing_ranges if failure else []
        print_json(api.SourceDeletionResponse(results, failure is not None, missing_ranges))
    elif ids or failure:
        print_line(f"Deleted: {len(ids)}.")
        for key, row_error in errors.items():
            print_line(f"{key}: {row_error.code}")
    else:
        noun = "descriptor" if kept_id is None else "other descriptor"
        print_line(f"Publisher {publisher} has no {noun} with source {source}")
    if failure:
        raise failure


def _purge_publisher(client: Client, as_json: bool, publisher: str, is_confirmed: bool) -> None:
    claims = read_claims(click.get_current_context().params["token"])
    if claims.publisher != publisher and not claims.is_administrator:
        raise ForbiddenError(
            f"the token is of publisher {claims.publisher!r}; only an administrator token can "
            f"delete the descriptors of {publisher!r}"
        )
    remaining = _count_institution_descriptors(client, publisher)
    count = remaining.pop(publisher)
    if remaining:
        print_line(
            f"Warning: this keeps the descriptors of {_format_counts(remaining)}. To delete them "
            f"too, run `topicring delete --institution {publisher}` with an administrator token.",
            is_error=True,
        )
    if not is_confirmed:
        _confirm_purge(f"Delete all {count:,} descriptors of {publisher}?")
    deleted, failure = _delete_published(client, [publisher])
    if as_json:
        print_json({"deleted_count": deleted[publisher], "remaining_publishers": remaining})
    else:
        print_line(f"Deleted: {deleted[publisher]}.")
    if failure:
        raise failure


def _purge_institution(client: Client, as_json: bool, institution: str, is_confirmed: bool) -> None:
    if not read_claims(click.get_current_context().params["token"]).is_administrator:
        raise ForbiddenError("--institution needs an administrator token")
    counts = _count_institution_descriptors(client, institution)
    if not is_confirmed:
        _confirm_purge(f"Delete all descriptors of {_format_counts(counts)}?")
    deleted, failure = _delete_published(client, list(counts))
    if as_json:
        print_json({"deleted_count": sum(deleted.values()), "publishers": deleted})
    else:
        print_line(f"Deleted: {sum(deleted.values())}, of {_format_counts(deleted)}.")
    if failure:
        raise failure


def _count_institution_descriptors(client: Client, institution: str) -> dict[str, int]:
    """Return the counts of the publisher `institution`, and of each NAME@`institution`."""
    validate_publisher(institution)
    counts = client.count_descriptors().items()
    return {institution: 0} | {
        name: count for name, count in counts if f"@{name}".endswith(f"@{institution}")
    }


def _format_counts(counts: dict[str, int]) -> str:
    return ", ".join(f"{publisher} ({count:,})" for publisher, count in counts.items())


def _confirm_purge(question: str) -> None:
    check_standard_stream(0)
    click.confirm(question, abort=True, err=True)


def _delete_published(
    client: Client, publishers: list[str]
) -> tuple[dict[str, int], TopicringError | None]:
    """Delete all their descriptors. Return the acknowledged counts, and what ended that early."""
    counts = dict.fromkeys(publishers, 0)
    for publisher in publishers:
        try:
            ids = (item.id for item in client.list_descriptors(publisher=publisher, durable=True))
            while chunk := list(itertools.islice(ids, _DELETION_CHUNK_SIZE)):
                counts[publisher] += sum(client.delete_many(chunk))
            # Stops late registrations of unlisted ids. Last, so its failure prevents no deletion.
            client.delete_source(ALL_SOURCES, publisher=publisher)
        except TopicringError as error:
            if isinstance(error, BulkWriteError):
                counts[publisher] += sum(error.deleted.values())
            return counts, TopicringError(
                f"{sum(counts.values())} descriptors were deleted; run it again to finish. "
                f"A request for publisher {publisher} failed: {error}"
            )
    return counts, None
