"""Decides when a member writes a checkpoint, which shortens its log and frees obsolete files."""

import math
import random
from collections.abc import Callable

from topicring.raft.driver.applier import Applier
from topicring.raft.driver.machine import estimate_unpersisted_bytes
from topicring.storage.disk import Disk, DiskSpace

# A checkpoint writes the deletion marks of all rows, so its interval grows with the state. The
# upper limit bounds the replay at a start.
MIN_CHECKPOINT_COST = 8 << 20
_MAX_CHECKPOINT_COST = 32 << 20
_COST_SHARE = 1 / 64
# A checkpoint also writes the small segments that a load is about to merge. So within this many
# seconds of the last one, the next waits for a multiple of the cost.
_USUAL_INTERVAL = 120.0
_EARLY_COST_FACTOR = 4
# No read waits for the start of a standby member. So for this long after its log has reached the
# least cost, the log may also reach this multiple of the state, up to this cost. It then stores a
# load's rows once, and not the segments and records that are about to be dropped.
_STANDBY_DELAY = 480.0
_STANDBY_COST_SHARE = 1.5
_MAX_STANDBY_COST = 64 << 20
# All members apply the same log, so each one scales its thresholds by a random factor. Otherwise
# they would checkpoint together, and every commit would wait for a busy disk.
_THRESHOLD_FACTORS = (0.5, 1.5)
_SIZE_CHECK_PERIOD = 10.0
# With its reserve in use, a member writes a checkpoint that frees this share of the margin.
_MIN_FREED_MARGIN_SHARE = 1 / 32


class CheckpointSchedule:
    def __init__(
        self,
        peer_name: str,
        disk: Disk,
        applier: Applier,
        is_standby: Callable[[], bool] = lambda: False,
    ) -> None:
        self._peer_name = peer_name
        self._disk = disk
        self._applier = applier
        self._is_standby = is_standby
        self._min_freed_bytes = math.inf
        self._postponed_until = -math.inf
        self._max_replay_cost = math.inf
        self.begin_checkpoint()

    def begin_checkpoint(self) -> None:
        # A restart keeps the factor. With a new one, many members would checkpoint as they start.
        seed = f"{self._peer_name} {self._applier.applied_index}"
        self.factor = random.Random(seed).uniform(*_THRESHOLD_FACTORS)
        self._next_size_check = -math.inf
        self._usual_time = math.inf  # Set by the next check.
        # Since the last checkpoint. Otherwise the members that a crowd promotes would all write.
        self._was_standby = False

    def postpone(self, now: float) -> None:
        self._postponed_until = now + _SIZE_CHECK_PERIOD

    def record_space(self, space: DiskSpace | None) -> bool:
        """Return whether the reserve is in use. None stands for a measurement to ignore."""
        min_freed_bytes = math.inf
        estimate_size = self._applier.machine.estimate_size
        if space is not None and space.count_spare_bytes(estimate_size()) < space.optional_bytes:
            min_freed_bytes = _MIN_FREED_MARGIN_SHARE * space.margin_bytes
        if min(min_freed_bytes, self._min_freed_bytes) < math.inf:
            self._next_size_check = -math.inf
        self._min_freed_bytes = min_freed_bytes
        return min_freed_bytes < math.inf

    def is_due(self, now: float) -> bool:
        if now >= self._next_size_check:
            self._next_size_check = now + _SIZE_CHECK_PERIOD * self.factor
            self._update_usual_time(now)
            self._max_replay_cost = self._compute_max_replay_cost(now < self._usual_time)
        excess_cost = self._applier.replay_cost - self._max_replay_cost
        # A checkpoint copies the unapplied entries, of which a start can have many.
        return (
            excess_cost > 0
            and excess_cost > self._applier.count_unapplied_bytes()
            and now >= self._postponed_until
        )

    def _update_usual_time(self, now: float) -> None:
        is_standby = self._is_standby()
        self._was_standby |= is_standby
        if is_standby and self._applier.replay_cost < self.factor * MIN_CHECKPOINT_COST:
            self._usual_time = math.inf
        delay = _STANDBY_DELAY if is_standby else _USUAL_INTERVAL
        self._usual_time = min(self._usual_time, now + delay * self.factor)

    def _compute_max_replay_cost(self, is_early: bool) -> float:
        """The space that a checkpoint would free in files counts like that of entries.

        A merge that frees nothing calls for none: the members of a host would write together.
        """
        machine = self._applier.machine
        stored_bytes = machine.estimate_size().snapshot_bytes
        used_refs = {file.ref for file in machine.list_files()}
        refs = {file.ref for file in self._disk.list_files()}
        obsolete_bytes = sum(ref.byte_count for ref in refs - used_refs)
        freed_bytes = obsolete_bytes - estimate_unpersisted_bytes(machine)
        cost = max(_COST_SHARE * stored_bytes, MIN_CHECKPOINT_COST)
        cost = min(cost * _EARLY_COST_FACTOR if is_early else cost, _MAX_CHECKPOINT_COST)
        if is_early and self._was_standby:
            cost = max(cost, min(_STANDBY_COST_SHARE * stored_bytes, _MAX_STANDBY_COST))
        return min(self.factor * cost - max(freed_bytes, 0), self._min_freed_bytes - freed_bytes)
