"""The pace of a handoff's copy between peers with `--max-bandwidth`."""

import math

from topicring.protocol.steps import Handoff
from topicring.replica.context import ReplicaContext
from topicring.transport.bandwidth import PART_DURATION, get_limit


class HandoffPacer:
    """The rows pass the target's log, which no limit may delay. So their source is paced."""

    def __init__(self, context: ReplicaContext, handoff: Handoff) -> None:
        record = context.directory.range_map.get_record(handoff.target.group_id)
        members = record.members if record else handoff.target.members
        self._handoff_id = handoff.id
        self._limiter = context.endpoint.bandwidth
        self._target_limit = min(get_limit(member.peer) for member in members)
        if record and (leader := record.get_leader()):  # It sends each row to every other member.
            self._target_limit = min(
                self._target_limit, get_limit(leader) / max(1, len(members) - 1)
            )
        self.max_stage_bytes = PART_DURATION * min(self._limiter.limit, self._target_limit)

    @property
    def is_limited(self) -> bool:
        return self.max_stage_bytes < math.inf

    def reserve_bytes(self, byte_count: int) -> float:
        """Return the seconds to wait after a stage of `byte_count`."""
        return self._limiter.reserve_bytes(self._handoff_id, self._target_limit, byte_count)
