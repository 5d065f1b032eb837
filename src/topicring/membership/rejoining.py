"""The errors after which a member quarantines its copy, and joins its group again."""

import logging
from typing import NamedTuple

from topicring.fencing.quarantine_store import CopyOrigin
from topicring.fencing.retention import RetentionSpaceError
from topicring.protocol.membership_messages import RemovalNotice
from topicring.protocol.raft_state import Lineage
from topicring.raft.core.errors import StateRollbackError
from topicring.raft.core.forks import ForkLostError
from topicring.replica.replica import Replica
from topicring.replica.verification import RowMismatchError

logger = logging.getLogger(__name__)


class Rejoining(NamedTuple):
    notice: RemovalNotice
    winner: Lineage | None = None  # The fork to which the copy has lost.
    origin: CopyOrigin | None = None


def plan_rejoining(
    replica: Replica,
    error: ForkLostError | StateRollbackError | RowMismatchError | RetentionSpaceError,
) -> Rejoining:
    """Also log the cause."""
    group_id, member_id = replica.identity.group_id, replica.identity.member_id
    last_position = replica.log.last_position
    if isinstance(error, ForkLostError):
        logger.error(
            "quarantining the replica of group %x, and copying it anew: %s. Either old disks "
            "had formed a second group, or 2 of 3 voters had lost their disks",
            group_id,
            error,
        )
        return Rejoining(RemovalNotice(group_id, member_id, group_id), winner=error.winner)
    if isinstance(error, StateRollbackError):
        logger.error(
            "quarantining the replica of group %x, and copying it anew: %s. A member has "
            "resumed from a memory snapshot, or its disk has lost synced writes",
            group_id,
            error,
        )
        notice = RemovalNotice(group_id, member_id, group_id, position=error.position)
        is_behind = last_position < error.position
        return Rejoining(notice, origin=None if is_behind else CopyOrigin.DIVERGED)
    notice = RemovalNotice(group_id, member_id, group_id, position=last_position)
    if isinstance(error, RowMismatchError):
        logger.error(
            "quarantining the replica of group %x, and copying it anew: %s", group_id, error
        )
        return Rejoining(notice)
    logger.warning(
        "quarantining the replica of group %x, and joining anew: it has keys without a "
        "live owner, and the disk has no space for a second copy",
        group_id,
    )
    return Rejoining(notice, origin=CopyOrigin.RETAINED)
