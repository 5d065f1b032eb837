"""A peer's cache of which group holds which keys. For each key, the highest version wins."""

import copy
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Sequence

import msgspec
from msgspec.structs import replace

from topicring.curve.interval import KEY_SPACE, Interval
from topicring.curve.interval_set import IntervalSet
from topicring.gossip.changes import is_member_change, is_structural_change
from topicring.model.ring import GroupId, RangeRecord
from topicring.runtime.tasks import Signal


class Route(msgspec.Struct, frozen=True, gc=False):
    interval: Interval  # The part of `record.interval` for which `record` is the newest.
    record: RangeRecord


class RangeMap:
    """The routes do not depend on the order in which records are merged."""

    def __init__(self) -> None:
        self.layout_version = 0  # Rises when the route intervals change.
        self.revision = 0  # Rises with every change.
        self.structure_revision = 0  # Rises with every structural change.
        self.member_revision = 0  # Rises with those that may change the topology.
        self.structure_changed = Signal()
        self._routes: list[Route] = []
        self._starts: list[bytes] = []
        self._gaps: list[Interval] | None = None
        self._group_records: dict[GroupId, dict[bytes, RangeRecord]] = {}  # By route start.
        self._is_excluded: Callable[[RangeRecord], bool] = lambda _: False

    @property
    def routes(self) -> Sequence[Route]:
        """In key order. A new layout gets a new list, so indices into this one stay valid."""
        return self._routes

    @property
    def gaps(self) -> Sequence[Interval]:
        """The intervals for which no record is known, in key order."""
        if self._gaps is None:
            self._gaps = IntervalSet(_get_layout(self._routes)).find_gaps(KEY_SPACE)
        return self._gaps

    @property
    def is_complete(self) -> bool:
        return not self.gaps

    def copy_routes(self) -> "RangeMap":
        """Return a map that later records do not change, for another thread to read."""
        other = copy.copy(self)
        other._routes, other._starts = self._routes.copy(), self._starts.copy()
        other._group_records = {key: records.copy() for key, records in self._group_records.items()}
        return other

    def find_route(self, key: bytes) -> Route | None:
        index = bisect_right(self._starts, key) - 1
        if index >= 0 and key < self._routes[index].interval.end:
            return self._routes[index]
        return None

    def get_routes(self, interval: Interval) -> list[Route]:
        """Return the routes that overlap `interval`, unclipped."""
        first, stop = self._find_overlap(interval)
        return self._routes[first:stop]

    def get_records(self, interval: Interval = KEY_SPACE) -> tuple[RangeRecord, ...]:
        """Return the records of the routes that overlap `interval`.

        A group that gave keys away appears twice until the record of their new owner arrives.
        """
        records = (route.record for route in self.get_routes(interval))
        return tuple({(record.group_id, record.generation): record for record in records}.values())

    def get_record(self, group_id: GroupId | None) -> RangeRecord | None:
        """Return the newest record of `group_id` that still has a route."""
        if group_id is None or group_id not in self._group_records:
            return None
        return max(self._group_records[group_id].values(), key=lambda record: record.generation)

    def get_neighbours(self, interval: Interval) -> list[RangeRecord]:
        """Return the records of the nearest routes below and above `interval`."""
        first, stop = self._find_overlap(interval)
        routes = self._routes
        return [routes[index].record for index in (first - 1, stop) if 0 <= index < len(routes)]

    def merge_record(self, record: RangeRecord) -> bool:
        """Route to `record` the keys for which it is the newest. Return whether there are any."""
        if self._is_excluded(record):
            return False
        record = self._inherit_load(record)
        first, stop = self._find_overlap(record.interval)
        old_routes = self._routes[first:stop]
        new_routes = _overlay_record(old_routes, record)
        if new_routes is None:
            return False
        if _get_layout(old_routes) != _get_layout(new_routes):
            self._routes = self._routes.copy()
            self._starts[first:stop] = [route.interval.start for route in new_routes]
            self._gaps = None
            self.layout_version += 1
        known = self.get_record(record.group_id)
        self._routes[first:stop] = new_routes
        self._index_routes(old_routes, new_routes)
        self.revision += 1
        # A known record can regain keys that an excluded one had taken.
        has_new_owner = _get_owners(old_routes) != _get_owners(new_routes)
        # Last, because the waiters' conditions read the map.
        if has_new_owner or is_member_change(known, record):
            self.mark_member_change()
        elif is_structural_change(known, record):
            self.structure_revision += 1
            self.structure_changed.notify_satisfied()
        return True

    def exclude_records(self, is_excluded: Callable[[RangeRecord], bool]) -> None:
        """Remove the routes of all matching records, and refuse such records from now on."""
        self._is_excluded = is_excluded
        self._index_routes([route for route in self._routes if is_excluded(route.record)], [])
        self._routes = [route for route in self._routes if not is_excluded(route.record)]
        self._starts = [route.interval.start for route in self._routes]
        self._gaps = None
        self.layout_version += 1
        self.mark_member_change()
        self.revision += 1

    def mark_member_change(self) -> None:
        self.member_revision += 1
        self.structure_revision += 1
        self.structure_changed.notify_satisfied()

    def _find_overlap(self, interval: Interval) -> tuple[int, int]:
        first = bisect_right(self._starts, interval.start)
        if first and interval.start < self._routes[first - 1].interval.end:
            first -= 1
        return first, bisect_left(self._starts, interval.end)

    def _index_routes(self, old_routes: list[Route], new_routes: list[Route]) -> None:
        for route in old_routes:
            records = self._group_records[route.record.group_id]
            del records[route.interval.start]
            if not records:
                del self._group_records[route.record.group_id]
        for route in new_routes:
            records = self._group_records.setdefault(route.record.group_id, {})
            records[route.interval.start] = route.record

    def _inherit_load(self, record: RangeRecord) -> RangeRecord:
        """Complete a follower's record with the figures that only a leader measures."""
        known = self.get_record(record.group_id)
        if record.sequence or known is None or known.version >= record.version:
            return record
        load = replace(
            known.load, descriptor_count=record.load.descriptor_count, handoff=record.load.handoff
        )
        return replace(record, load=load)


def _get_layout(routes: list[Route]) -> list[Interval]:
    return [route.interval for route in routes]


def _get_owners(routes: list[Route]) -> list[GroupId]:
    return [route.record.group_id for route in routes]


def _overlay_record(routes: list[Route], record: RangeRecord) -> list[Route] | None:
    """Return the replacement for the overlapped `routes`, or None if `record` wins no key."""
    won_intervals = [record.interval]
    result = []
    for route in routes:
        if route.record.version >= record.version:
            result.append(route)
            won_intervals[-1:] = won_intervals[-1].subtract(route.interval)
        else:
            remainders = route.interval.subtract(record.interval)
            result += [Route(remainder, route.record) for remainder in remainders]
    if not won_intervals:
        return None
    result += [Route(interval, record) for interval in won_intervals]
    return sorted(result, key=lambda route: route.interval.start)
