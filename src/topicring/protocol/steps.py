"""The steps of a handoff, which moves an edge of one group's range to another group.

Each step is an entry in one group's log:

    step       log      reads of the interval      writes
    Begin      source   source                     source
    Reserve    target   source                     source
    Stage...   target   source                     source
    Freeze     source   source                     wait
    Stage...   target   source                     wait
    Seal       target   source                     wait
    Commit     source   source                     wait
    Adopt      target   both: the data is frozen   wait
    Release    source   target                     wait
    Activate   target   target                     target
    Finish     source   target                     target

Before Commit, the source may Abort, after which the target may Cancel.

A source that has released all its keys dissolves at Finish. To relocate, it instead claims an edge
of any range once Activate has succeeded, and the Reserve of that handoff takes the place of Finish.
So a live group always has keys or a handoff.

Why no key has two writable owners, and no read is stale: a step is proposed only after the
previous one is applied and on 3 disks, and is checked again when it is applied, so a late or
repeated step changes nothing. Release commits only when every lease holder of the source has
appended it, and a reader honours it from the append on. So when Activate lets the target write,
no member of the source answers for the interval.

Why no entry is lost: Seal compares the target's copy with the frozen original, and the source
deletes the original last.
"""

import enum

import msgspec

from topicring.curve.interval import Interval
from topicring.model.ring import GroupId, Member, RangeRecord
from topicring.protocol.request_records import TimeSpan


class Participant(msgspec.Struct, frozen=True, array_like=True):
    """One of the two groups, as it was when the handoff began."""

    group_id: GroupId
    generation: int  # 0 for the empty group that a split forms.
    members: tuple[Member, ...]


class Handoff(msgspec.Struct, frozen=True, array_like=True):
    id: int
    interval: Interval
    source: Participant
    target: Participant

    @property
    def generation(self) -> int:
        """The generation of both ranges afterwards."""
        return max(self.source.generation, self.target.generation) + 1

    @property
    def is_split(self) -> bool:
        return self.target.generation == 0


class SourcePhase(enum.IntEnum):
    COPYING = 0
    FROZEN = 1
    COMMITTED = 2
    RELEASED = 3


class TargetPhase(enum.IntEnum):
    RESERVED = 0
    SEALED = 1
    ADOPTED = 2


class Outgoing(msgspec.Struct, array_like=True):
    handoff: Handoff
    begin_index: int  # Of Begin in the source's log.
    phase: SourcePhase = SourcePhase.COPYING


class Incoming(msgspec.Struct, array_like=True):
    handoff: Handoff
    begin_index: int
    phase: TargetPhase = TargetPhase.RESERVED
    stage_count: int = 0


class Step(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    handoff_id: int


class Begin(Step, tag=10):
    handoff: Handoff


class Freeze(Step, tag=11):
    pass


class Commit(Step, tag=12):
    pass


class Abort(Step, tag=13):
    pass


class Release(Step, tag=14):
    target_record: RangeRecord  # Lets every member of the source redirect at once.


class Finish(Step, tag=15):
    pass


class Reserve(Step, tag=20):
    handoff: Handoff
    begin_index: int


class Stage(Step, tag=21):
    """A part of the copy. One leader sends all parts, so `sequence` orders them."""

    sequence: int
    rows: bytes  # An encoded DescriptorBatch, or empty.
    deleted_keys: bytes
    requests: dict[bytes, bytes]  # Deduplication records.


class Seal(Step, tag=22):
    stage_count: int
    row_count: int
    checksum: int
    request_floor: bytes
    evicted_spans: tuple[TimeSpan, ...] = ()


class Adopt(Step, tag=23):
    pass


class Activate(Step, tag=24):
    pass


class Cancel(Step, tag=25):
    pass


SourceStep = Begin | Freeze | Commit | Abort | Release | Finish
TargetStep = Reserve | Stage | Seal | Adopt | Activate | Cancel
