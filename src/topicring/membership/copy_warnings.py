"""What a peer tells its operator about a copy that it has closed or quarantined."""

import math

from topicring.curve.interval import KEY_SPACE
from topicring.fencing.fences import FenceSet
from topicring.model.ring import GroupId
from topicring.replica.verification import RowMismatchError
from topicring.runtime.environment import Runtime

MISMATCH_REPORT_DURATION = 3600.0  # The repair takes seconds, but the cause may remain.


class MismatchWarning:
    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self._end_time, self._message = -math.inf, ""

    def record_mismatch(self, group_id: GroupId, error: RowMismatchError) -> None:
        self._end_time = self._runtime.get_time() + MISMATCH_REPORT_DURATION
        self._message = (
            f"this peer quarantined its copy of group {group_id:x}: {error}; "
            "check the host's memory and installation"
        )

    def get_message(self) -> str | None:
        return self._message if self._runtime.get_time() < self._end_time else None


def describe_dispute(fences: FenceSet, has_rival_fork: bool) -> str | None:
    if has_rival_fork:
        cause = "old or cloned disks have given the group two histories"
    elif fences.is_disputed:
        first, *others = fences.list_disputed_intervals() or [KEY_SPACE]
        keys = f"{first} and {len(others)} more ranges" if others else str(first)
        problem = "has a rival" if fences.has_rivals else "gave up a serving group"
        cause = f"a recovery {problem}, so the keys {keys} are disputed"
    else:
        return None
    return (
        f"{cause}. Each side may have writes that the other lacks, and all copies are kept: "
        "choose one with `topicring recover --keep PEER`"
    )
