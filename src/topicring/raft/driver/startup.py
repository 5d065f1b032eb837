"""The ways to obtain a stored replica: restart, found a group, or join one."""

import contextlib
import dataclasses
import logging
import random
from collections.abc import Iterable, Sequence

import msgspec

from topicring.model.ring import Member, generate_id
from topicring.protocol.raft_state import (
    Configuration,
    HardState,
    IdOrigin,
    Position,
    SnapshotPoint,
)
from topicring.raft.core.discard import build_empty_copy
from topicring.raft.core.modes import set_best_mode
from topicring.raft.driver import watermark
from topicring.raft.driver.applier import CapturedState
from topicring.raft.driver.machine import StateCapture
from topicring.raft.driver.watermark import Watermark
from topicring.storage.disk import Converter, Disk, Identity, Snapshot, StoredReplica
from topicring.storage.errors import CorruptDataError
from topicring.storage.files import StoredFile

logger = logging.getLogger(__name__)


async def load_replica(
    disk: Disk, rng: random.Random, convert: Converter | None = None
) -> StoredReplica | None:
    """Return the stored replica under the id that it may use; None if it is absent or corrupt."""
    is_upgrade, disk.is_from_release_0_3 = disk.is_from_release_0_3, False
    try:
        stored = await disk.load(convert)
    except CorruptDataError as error:
        await quarantine_replica(disk, error)
        return None
    if stored is None:
        return None
    found = watermark.decode_watermark(disk.read_watermark())
    mark = continue_watermark(stored, found, rng, is_upgrade)
    watermark.write_watermark(disk, mark)
    return dataclasses.replace(
        stored,
        identity=mark.identity,
        lost_position=mark.lost_position,
        id_origin=mark.id_origin,
        group_clock_offset=mark.group_clock_offset,
    )


async def quarantine_replica(disk: Disk, error: CorruptDataError) -> None:
    logger.error("quarantining the stored replica, which is corrupt: %s", error)
    await disk.quarantine(is_corrupt=True)


async def clear_replica(disk: Disk, position: Position) -> None:
    """Empty the closed replica, if its log still ends at `position`. Its watermark stays valid."""
    with contextlib.suppress(CorruptDataError):  # `load_replica` follows, and reports it.
        stored = await disk.load()
        if stored and watermark.build_watermark(stored).last_position == position:
            hard_state, point = build_empty_copy(stored.hard_state, stored.snapshot.point, position)
            await disk.create(stored.identity, hard_state, Snapshot(point, ()))


def continue_watermark(
    stored: StoredReplica, found: Watermark | None, rng: random.Random, is_upgrade: bool
) -> Watermark:
    """Return the watermark to start with. It keeps the id only of one that `stored` matches.

    Any other directory may be an old copy or a clone. With `is_upgrade`, release 0.3.0 wrote the
    directory last, so `found` does not describe it, but can still prove it outdated.
    """
    member_id, lost_position, clock_offset = None, (0, 0), None
    origin = IdOrigin.UPGRADE if is_upgrade else IdOrigin.START
    if found is not None and found.identity.group_id == stored.identity.group_id:
        lost_position = found.lost_position
        if watermark.is_rolled_back(stored, found):
            lost_position, origin = max(lost_position, found.promised_position), IdOrigin.START
            logger.warning("the data directory is older than the one that this peer last used")
        elif not is_upgrade:
            member_id, origin = found.identity.member_id, found.id_origin
            clock_offset = found.group_clock_offset
    if member_id is None:
        member_id = generate_id(rng)
        logger.info("continuing with the stored log under the new member id %x", member_id)
    return msgspec.structs.replace(
        watermark.build_watermark(stored),
        identity=msgspec.structs.replace(stored.identity, member_id=member_id),
        label_id=stored.identity.member_id,
        lost_position=lost_position,
        id_origin=origin,
        group_clock_offset=clock_offset,
    )


async def create_founder(
    disk: Disk,
    identity: Identity,
    members: Sequence[Member],
    chunks: Iterable[bytes],
    files: Sequence[StoredFile] = (),
    clock_offset: float | None = None,
) -> StoredReplica:
    """Store the first state of a group. All founders must pass equal `members` and states."""
    if not any(member.is_voter for member in members):
        raise ValueError(f"members of group {identity.group_id} must include a voter")
    point = SnapshotPoint(1, 1, set_best_mode(Configuration(1, tuple(members))))
    return await _create_replica(
        disk, identity, Snapshot(point, tuple(chunks), files), clock_offset
    )


async def replace_with_founder(
    disk: Disk, identity: Identity, founder: Member, state: StateCapture, rng: random.Random
) -> StoredReplica | None:
    """Replace the stored replica by a group of one. After a crash, one of the two is usable."""
    point = SnapshotPoint(1, 1, set_best_mode(Configuration(1, (founder,))))
    await _create_replica(disk, identity, await CapturedState(point, state).persist(disk))
    return await load_replica(disk, rng)


async def create_learner(
    disk: Disk, identity: Identity, configuration: Configuration
) -> StoredReplica:
    """Store an empty member. `configuration` is committed, or else has no members."""
    return await _create_replica(disk, identity, Snapshot(SnapshotPoint(0, 0, configuration), ()))


async def _create_replica(
    disk: Disk, identity: Identity, snapshot: Snapshot, clock_offset: float | None = None
) -> StoredReplica:
    hard_state = HardState(snapshot.point.term)
    stored = StoredReplica(identity, hard_state, snapshot, (), group_clock_offset=clock_offset)
    # The watermark goes first, so a disk with another identity is always the older of the two.
    mark = watermark.build_watermark(stored)
    watermark.write_watermark(disk, msgspec.structs.replace(mark, group_clock_offset=clock_offset))
    await disk.create(identity, stored.hard_state, snapshot)
    return stored
