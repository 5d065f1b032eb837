"""The ways to obtain a stored replica: restart, found a group, or join one."""

import dataclasses
import logging
from collections.abc import Iterable, Sequence

import msgspec

from topicring.model.ring import Member
from topicring.raft.core.modes import set_best_mode
from topicring.raft.core.state import Configuration, HardState, SnapshotPoint
from topicring.raft.driver import watermark
from topicring.raft.storage.disk import CorruptDataError, Disk, Identity, Snapshot, StoredReplica

logger = logging.getLogger(__name__)


async def load_replica(disk: Disk) -> StoredReplica | None:
    """Return the stored replica, or None if there is none or it had to be quarantined."""
    try:
        stored = await disk.load()
    except CorruptDataError as error:
        logger.error("quarantining the stored replica, which is corrupt: %s", error)
        await disk.quarantine()
        return None
    if stored is None:
        return None
    mark = watermark.read_watermark(disk)
    if mark is not None and watermark.is_rolled_back(stored, mark):
        logger.error("quarantining the stored replica, which is behind %s", mark)
        await disk.quarantine()
        return None
    if needs_recovery(mark):
        hard_state = msgspec.structs.replace(stored.hard_state, is_recovering=True)
        stored = dataclasses.replace(stored, hard_state=hard_state)
    watermark.write_watermark(disk, watermark.build_watermark(stored))
    return stored


def needs_recovery(mark: watermark.Watermark | None) -> bool:
    """Without a watermark, an intact disk cannot be distinguished from an old copy."""
    return mark is None or mark.hard_state.is_recovering


async def create_founder(
    disk: Disk, identity: Identity, members: Sequence[Member], segments: Iterable[bytes]
) -> StoredReplica:
    """Store the first state of a group. All founders must pass equal `members` and `segments`."""
    if not any(member.is_voter for member in members):
        raise ValueError(f"members of group {identity.group_id} must include a voter")
    point = SnapshotPoint(1, 1, set_best_mode(Configuration(1, tuple(members))))
    return await _create_replica(disk, identity, Snapshot(point, tuple(segments)))


async def replace_with_founder(
    disk: Disk, identity: Identity, founder: Member, segments: Iterable[bytes]
) -> StoredReplica | None:
    """Replace the stored replica by a group of one. After a crash, one of the two is usable."""
    # A watermark of either identity would quarantine the replica of the other.
    disk.write_watermark(b"")
    point = SnapshotPoint(1, 1, set_best_mode(Configuration(1, (founder,))))
    await disk.create(identity, HardState(point.term), Snapshot(point, segments))
    return await load_replica(disk)


async def create_learner(
    disk: Disk, identity: Identity, configuration: Configuration
) -> StoredReplica:
    """Store an empty member whose admission has committed in `configuration`."""
    return await _create_replica(disk, identity, Snapshot(SnapshotPoint(0, 0, configuration), ()))


async def _create_replica(disk: Disk, identity: Identity, snapshot: Snapshot) -> StoredReplica:
    stored = StoredReplica(identity, HardState(snapshot.point.term), snapshot, ())
    # The watermark goes first, so a disk with another identity is always the older of the two.
    watermark.write_watermark(disk, watermark.build_watermark(stored))
    await disk.create(identity, stored.hard_state, snapshot)
    return stored
