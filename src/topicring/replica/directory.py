"""What a replica needs from its peer's range map."""

from collections.abc import Sequence, Sized
from typing import Protocol

from topicring.curve.interval import Interval
from topicring.model.ring import GroupId, RangeRecord


class RecordLookup(Protocol):
    @property
    def routes(self) -> Sized: ...

    @property
    def is_complete(self) -> bool: ...

    def get_records(self, interval: Interval) -> tuple[RangeRecord, ...]: ...

    def get_record(self, group_id: GroupId) -> RangeRecord | None: ...


class Directory(Protocol):
    @property
    def range_map(self) -> RecordLookup: ...

    def merge_records(self, records: Sequence[RangeRecord]) -> bool: ...
