"""The calls between the two groups of a handoff."""

import msgspec

from topicring.model.errors import TopicringError
from topicring.model.ring import GroupId, RangeRecord
from topicring.protocol.method import Method
from topicring.protocol.replica_messages import Redirect
from topicring.protocol.steps import SourcePhase, TargetStep

# For one step: covers an election, and a commit that waits out the lease of a dead member.
STEP_TIMEOUT = 12.0
# Writes may be frozen, so a step without rows is soon repeated through another member.
SMALL_STEP_TIMEOUT = 2.0
SPLIT_ROWS_TIMEOUT = 6.0  # Well within the lifetime of the founders' offers.


class HandoffRefusedError(TopicringError):
    """A step was out of sequence: for example, the target is in another handoff."""


class StepRequest(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    group_id: GroupId
    step: TargetStep
    may_relay: bool = True  # A follower passes it to its leader, which the source may not reach.


class StepReply(msgspec.Struct, array_like=True, tag=1):
    is_accepted: bool
    record: RangeRecord | None  # The target's, after the step.


class PhaseRequest(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    group_id: GroupId
    handoff_id: int
    begin_index: int


class PhaseReply(msgspec.Struct, array_like=True, tag=1):
    phase: SourcePhase | None  # None once the source has applied Abort or Finish.


PROPOSE_STEP: Method[StepRequest, StepReply | Redirect] = Method(
    30, StepRequest, StepReply | Redirect, is_bulk=True
)
# To a founder of a split's target. True once it keeps the rows as of Begin.
KEEP_SPLIT_ROWS: Method[PhaseRequest, bool] = Method(173, PhaseRequest, bool)
GET_PHASE: Method[PhaseRequest, PhaseReply | Redirect] = Method(
    31, PhaseRequest, PhaseReply | Redirect, may_forward=True
)
