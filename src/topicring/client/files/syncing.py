"""`sync`: make a publisher's descriptors equal to a file, by writing only the difference."""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field

import msgspec
import numpy as np

from topicring.client.files.formats import ProgressCallback, ignore_progress
from topicring.client.files.importing import register_rows, write_chunks
from topicring.client.files.listing import list_batches
from topicring.client.files.reader import DescriptorReader
from topicring.client.files.rows import is_same_metadata, pack_vectors
from topicring.client.sync_client import Client
from topicring.model import api
from topicring.model.errors import InvalidRequestError

MAX_WITHDRAWN_PERCENT = 10
# Sources that stay may lose this many topics, even if that is a large share of a small catalog.
MIN_GUARDED_DESCRIPTOR_COUNT = 100

_Identity = tuple[str, bytes]  # A source and a packed vector.


class SyncRefusedError(InvalidRequestError):
    """The file may be truncated. Nothing was written."""


@dataclass
class SyncPlan:
    registrations: dict[_Identity, bytes] = field(default_factory=dict)  # The values are metadata.
    deletions: list[str] = field(default_factory=list)
    # Counts of sources.
    added: int = 0
    changed: int = 0
    withdrawn: int = 0
    unchanged: int = 0
    # Counts of descriptors: before the sync, and deleted without a new one for the same source.
    published_count: int = 0
    unreplaced_count: int = 0
    may_be_truncated: bool = False


def plan_sync(
    client: Client,
    publisher: str,
    reader: DescriptorReader,
    on_progress: ProgressCallback = ignore_progress,
) -> SyncPlan:
    """Validate the whole file and compare it with `publisher`'s descriptors. Write nothing."""
    plan = SyncPlan()
    pending = plan.registrations
    last_identity = None
    for batch in reader.read_batches(on_progress):
        pending.update({(source, vector): metadata for source, vector, metadata in batch})
        last_identity = batch[-1][:2]
    file_counts = Counter(source for source, _ in pending)
    published_sources: list[str] = []
    stale_sources = set()
    for identity, descriptor in _list_published(client, publisher, on_progress):
        published_sources.append(descriptor.source)
        if (metadata := pending.get(identity)) is None:
            plan.deletions.append(descriptor.id)
            stale_sources.add(descriptor.source)
        elif is_same_metadata(metadata, msgspec.json.encode(descriptor.metadata)):
            del pending[identity]
    published_counts = Counter(published_sources)
    _count_changes(plan, file_counts, published_counts, stale_sources)
    # A row that is truncated inside its last cell still parses, but equals no published row.
    if reader.records.may_end_mid_row and last_identity in pending:
        plan.may_be_truncated = bool(plan.deletions) or last_identity[0] in published_counts
    return plan


def check_plan(plan: SyncPlan, max_delete: int | None) -> None:
    """Raise SyncRefusedError if `plan` is what a truncated file would produce."""
    source_count = plan.changed + plan.unchanged + plan.withdrawn
    withdrawal = f"the file withdraws {plan.withdrawn:,} of {source_count:,} sources"
    hint = f"pass --max-delete {plan.withdrawn}"
    reason = None
    if plan.may_be_truncated:
        reason = "the last row is new or changed and has no line break, so it may be truncated"
        hint = "end it with a line break"
    elif max_delete is not None:
        if plan.withdrawn > max_delete:
            reason = f"{withdrawal}, more than --max-delete {max_delete}"
    elif not plan.added + plan.changed + plan.unchanged:
        reason = "the file is empty"
    elif 100 * plan.withdrawn > MAX_WITHDRAWN_PERCENT * source_count:
        reason = f"{withdrawal}, more than {MAX_WITHDRAWN_PERCENT}%"
    elif (
        plan.unreplaced_count > MIN_GUARDED_DESCRIPTOR_COUNT
        and 100 * plan.unreplaced_count > MAX_WITHDRAWN_PERCENT * plan.published_count
    ):
        reason = (
            f"the file omits {plan.unreplaced_count:,} of {plan.published_count:,} descriptors "
            f"without a replacement, more than {MAX_WITHDRAWN_PERCENT}%"
        )
    if reason:
        raise SyncRefusedError(f"{reason}; nothing was written. If the file is complete, {hint}")


def apply_plan(
    client: Client,
    plan: SyncPlan,
    max_delete: int | None = None,
    on_progress: ProgressCallback = ignore_progress,
) -> None:
    """Check `plan`, register, and delete only after every registration was acknowledged."""
    check_plan(plan, max_delete)
    rows = ((*identity, metadata) for identity, metadata in plan.registrations.items())
    register_rows(client, rows, len(plan.registrations), on_progress)
    write_chunks("Deleting", client.delete_many, plan.deletions, len(plan.deletions), on_progress)


def _list_published(
    client: Client, publisher: str, on_progress: ProgressCallback
) -> Iterator[tuple[_Identity, api.Descriptor]]:
    for batch in list_batches(client, publisher, None, on_progress):
        vectors = pack_vectors(np.array([descriptor.vector for descriptor in batch], np.float32))
        for descriptor, vector in zip(batch, vectors, strict=True):
            yield (descriptor.source, vector), descriptor


def _count_changes(
    plan: SyncPlan,
    file_counts: Counter[str],
    published_counts: Counter[str],
    stale_sources: set[str],
) -> None:
    for source in stale_sources.union(source for source, _ in plan.registrations):
        if source not in published_counts:
            plan.added += 1
        elif source not in file_counts:
            plan.withdrawn += 1
        else:
            plan.changed += 1
        plan.unreplaced_count += max(0, published_counts[source] - file_counts[source])
    plan.unchanged = len(published_counts) - plan.changed - plan.withdrawn
    plan.published_count = published_counts.total()
