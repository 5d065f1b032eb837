"""Marks a quarantined copy as diverged if its group has forgotten one of its writes."""

import logging

from topicring.fencing.forgotten_writes import (
    RequestSample,
    can_compare_with_group,
    has_group_forgotten,
    sample_requests,
)
from topicring.fencing.quarantine_store import CopyOrigin, QuarantineStore
from topicring.model.manifest import Manifest
from topicring.recovery.copies import list_commands, load_quarantined_log
from topicring.recovery.messages import MemberReport
from topicring.recovery.replay import LogReplay
from topicring.replica.context import ReplicaContext
from topicring.storage.disk import StoredReplica
from topicring.storage.errors import CorruptDataError
from topicring.storage.files import Content

logger = logging.getLogger(__name__)


async def check_divergence(
    context: ReplicaContext, store: QuarantineStore, name: str, report: MemberReport
) -> bool:
    """Return whether the copy in the directory `name` has diverged. Raises `TopicringError`."""
    identity, range_map = report.identity, context.directory.range_map
    if store.origins.get(identity) is CopyOrigin.DIVERGED:
        return True
    if not can_compare_with_group(range_map, identity.group_id):
        return False
    key = identity, report.last_position
    if key not in store.request_samples:
        try:
            stored = await load_quarantined_log(context, name)
            store.request_samples[key] = await context.runtime.run_in_worker(
                lambda: _sample_acknowledged_requests(context.manifest, stored)
            )
        except CorruptDataError as error:
            logger.warning("cannot replay the log of %s: %s", name, error)
            store.request_samples[key] = {}
    sample = store.request_samples[key]
    if not await has_group_forgotten(context, identity.group_id, report.lineage, sample):
        store.request_samples[key] = {}  # One comparison suffices.
        return False
    logger.error("group %x has forgotten an acknowledged write of %s", identity.group_id, name)
    await store.mark_diverged(identity)
    return True


def _sample_acknowledged_requests(manifest: Manifest, stored: StoredReplica) -> RequestSample:
    content = Content(stored.snapshot.chunks, stored.snapshot.files)
    replay = LogReplay(manifest, content, has_rows=False)
    for index, command in list_commands(stored, manifest):
        if index > stored.hard_state.acknowledged_index:
            break
        replay.apply_command(command, index)
    return sample_requests(replay.state.history)
