"""One budget for the memory that a peer holds besides its range: requests, log and handoffs.

It is what the peer's memory limit leaves beside the range and the range's reserve. A quarter is
for replication, which no request can take. See journal/memory-budget.md.
"""

import contextlib
from collections.abc import Callable, Hashable, Iterator

from topicring.model.errors import OverloadedError, TooLargeError
from topicring.runtime.diagnostics import format_bytes

# A peer whose range is full keeps this much free, so it still serves reads and deletions.
MIN_BUDGET_BYTES = 32 << 20
# More would not raise a core's throughput, and peers without a limit may share a machine.
MAX_BUDGET_BYTES = 512 << 20
# For what lives too briefly to be reserved: frames, and the copies during encoding.
TRANSIENT_BYTES = 32 << 20
REPLICATION_SHARE = 1 / 4
# An owner may hold this multiple of what is left: 89% if it is alone, and 47% beside one other.
OWNER_SHARE_FACTOR = 8
# Below those 89%, so that the largest request also fits beside some small ones.
MAX_REQUEST_SHARE = 5 / 6
# A request takes this much without a check. The limits on connections and calls bound the total.
UNCOUNTED_BYTES = 16 << 10
# A measurement takes about 0.2 ms, so it follows this many reserved bytes.
BYTES_PER_MEASUREMENT = 8 << 20
# A younger transfer is never evicted, so that a burst of healthy ones cannot evict each other.
MIN_EVICTION_AGE = 2.0


class MemoryShortageError(OverloadedError):
    """The budget has no room for a request now."""


class MemoryLimitError(TooLargeError):
    """The budget would have no room for a request even if it were the only one."""


BUDGET_ERRORS = MemoryShortageError, MemoryLimitError


class Reservation:
    """The bytes that one request holds, until `release`."""

    __slots__ = ("_budget", "_expected_bytes", "byte_count", "counted_bytes", "owner")

    def __init__(self, budget: "MemoryBudget", owner: Hashable) -> None:
        self.owner = owner
        self.byte_count = 0
        self.counted_bytes = 0  # The part that the budget has granted.
        self._budget = budget
        self._expected_bytes = 0

    def add_bytes(self, byte_count: int) -> None:
        """Raise one of BUDGET_ERRORS if they do not fit. A negative count returns bytes."""
        total_bytes = self.byte_count + byte_count
        if total_bytes > UNCOUNTED_BYTES or self.counted_bytes:
            counted_bytes = max(total_bytes - UNCOUNTED_BYTES, self._expected_bytes)
            if counted_bytes > self.counted_bytes:
                self._budget.record_demand(byte_count)
            self._budget.resize_reservation(self, counted_bytes)
        self.byte_count = total_bytes

    def expect_bytes(self, byte_count: int) -> None:
        """Hold at least about this much in all. An estimate never raises MemoryLimitError."""
        if byte_count <= UNCOUNTED_BYTES and not self.counted_bytes:
            return
        budget = self._budget
        if byte_count > self.counted_bytes:
            budget.record_demand(byte_count - self.counted_bytes)  # It may change the maximum.
        expected_bytes = min(max(byte_count - UNCOUNTED_BYTES, 0), budget.max_request_bytes)
        budget.resize_reservation(self, max(expected_bytes, self.byte_count - UNCOUNTED_BYTES))
        self._expected_bytes = expected_bytes

    def start_transfer(self, abort: Callable[[], None]) -> None:
        """Mark the bytes as held at a client's pace, until `end_transfer`.

        A later request may `abort` it, or a few slow clients would lock out all others.
        """
        self._budget.transfers[self] = self._budget.get_time(), abort

    def end_transfer(self) -> None:
        del self._budget.transfers[self]
        self.release()

    @contextlib.contextmanager
    def open_transfer(self, abort: Callable[[], None]) -> Iterator[None]:
        self.start_transfer(abort)
        try:
            yield
        finally:
            self.end_transfer()

    def release(self) -> None:
        self.byte_count = self._expected_bytes = 0
        if self.counted_bytes:
            self._budget.resize_reservation(self, 0)


def _divide_budget(total_bytes: int) -> tuple[int, int, int]:
    """Return the limits for replication, for all requests, and for one request."""
    total_bytes = min(max(total_bytes, MIN_BUDGET_BYTES), MAX_BUDGET_BYTES)
    replication_bytes = int(REPLICATION_SHARE * total_bytes)
    request_bytes = total_bytes - replication_bytes
    return replication_bytes, request_bytes, int(MAX_REQUEST_SHARE * request_bytes)


class MemoryBudget:
    def __init__(
        self, measure_available_memory: Callable[[], int], get_time: Callable[[], float]
    ) -> None:
        self.request_bytes = 0
        self.log_bytes = 0  # Of the log's entries in memory. Its driver sets it.
        self.captured_bytes = 0  # Of the writes that a handoff has yet to copy.
        self.range_reserve_bytes = 0  # For the range's largest merge.
        self.is_merging = False  # A merge or an index build may be using that reserve.
        self.is_short = False  # The last measurement found the range's reserve in use.
        self.trim_heap: Callable[[], None] = lambda: None  # Returns freed memory to the kernel.
        self._measure_available_memory = measure_available_memory
        self.get_time = get_time
        self._free_bytes = 0
        self._peak_free_bytes = 0  # Since the heap was last trimmed.
        self._bytes_until_measurement = 0
        self._owner_bytes: dict[Hashable, int] = {}
        # Those whose client sets the pace, oldest first: the start time, and how to end it.
        self.transfers: dict[Reservation, tuple[float, Callable[[], None]]] = {}
        self._set_total_bytes(MAX_BUDGET_BYTES)
        self._idle_request_bytes = self.max_request_bytes  # The maximum once a merge has ended.

    def get_retention_bytes(self) -> int:
        """Return how much of the applied log may stay in memory. The disk serves the rest."""
        return max(self.replication_limit - self.captured_bytes, 0)

    def measure_free_bytes(self) -> int:
        """Return the memory that would be free if the budget held nothing, and resize the budget.

        Reserved bytes need not be resident yet, so a measurement only bounds that amount. The
        last estimate stands while it is within the bounds, or reservations would raise it.
        """
        self._bytes_until_measurement = BYTES_PER_MEASUREMENT
        min_bytes = self._measure_reclaimable_bytes()
        full_bytes = MAX_BUDGET_BYTES + TRANSIENT_BYTES + self.range_reserve_bytes
        expected_bytes = min(self._peak_free_bytes, full_bytes) - TRANSIENT_BYTES // 2
        # The requests' transient copies are no loss, because the budget has left room for them.
        held_bytes = self.request_bytes + min(self.request_bytes, TRANSIENT_BYTES)
        if min_bytes + held_bytes < expected_bytes:
            self.trim_heap()  # The allocator may still have what earlier requests freed.
            min_bytes = self._measure_reclaimable_bytes()
            self._free_bytes, self._peak_free_bytes = self._peak_free_bytes, 0
        free_bytes = min(max(self._free_bytes, min_bytes), min_bytes + held_bytes)
        self._free_bytes, self._peak_free_bytes = free_bytes, max(self._peak_free_bytes, free_bytes)
        self.is_short = free_bytes <= self.range_reserve_bytes + MIN_BUDGET_BYTES
        total_bytes = free_bytes - self.range_reserve_bytes - TRANSIENT_BYTES
        self._set_total_bytes(total_bytes)
        merge_bytes = self.range_reserve_bytes if self.is_merging else 0
        *_, max_bytes = _divide_budget(total_bytes + merge_bytes)
        max_bytes = min(max_bytes, self._idle_request_bytes)
        self._idle_request_bytes = max(max_bytes, self.max_request_bytes)
        return free_bytes

    def record_demand(self, byte_count: int) -> None:
        self._bytes_until_measurement -= byte_count
        if self._bytes_until_measurement < 0:
            self.measure_free_bytes()

    def resize_reservation(self, reservation: Reservation, counted_bytes: int) -> None:
        added_bytes, owner = counted_bytes - reservation.counted_bytes, reservation.owner
        if added_bytes > 0:
            if counted_bytes > self._idle_request_bytes:
                raise MemoryLimitError(
                    f"this request needs over {format_bytes(self._idle_request_bytes)} of memory, "
                    "which is the most that this peer gives to one; send fewer queries or "
                    "descriptors in one request, or ask for fewer results or fields"
                )
            if counted_bytes > self.max_request_bytes:
                raise MemoryShortageError("a merge is using this peer's memory; retry later")
            if not self._has_capacity(self._owner_bytes.get(owner, 0) + added_bytes, added_bytes):
                self._evict_transfers(reservation, added_bytes)
        reservation.counted_bytes = counted_bytes
        self.request_bytes += added_bytes
        if owner_bytes := self._owner_bytes.pop(owner, 0) + added_bytes:
            self._owner_bytes[owner] = owner_bytes

    def _measure_reclaimable_bytes(self) -> int:
        return self._measure_available_memory() + self.log_bytes + self.captured_bytes

    def _set_total_bytes(self, total_bytes: int) -> None:
        limits = _divide_budget(total_bytes)
        self.replication_limit, self.request_limit, self.max_request_bytes = limits

    def _has_capacity(self, owner_bytes: int, added_bytes: int) -> bool:
        remaining_bytes = self.request_limit - self.request_bytes - added_bytes
        return owner_bytes <= OWNER_SHARE_FACTOR * remaining_bytes

    def _evict_transfers(self, reservation: Reservation, added_bytes: int) -> None:
        """End the oldest transfers if that frees enough. Otherwise end none, and raise."""
        owner_bytes = self._owner_bytes.get(reservation.owner, 0) + added_bytes
        max_start_time, evicted = self.get_time() - MIN_EVICTION_AGE, []
        for transfer, (start_time, abort) in self.transfers.items():
            if start_time > max_start_time:
                break
            if transfer is reservation or not transfer.counted_bytes:
                continue
            evicted.append((transfer, abort))
            added_bytes -= transfer.counted_bytes
            if transfer.owner == reservation.owner:
                owner_bytes -= transfer.counted_bytes
            if self._has_capacity(owner_bytes, added_bytes):
                for evicted_transfer, abort_transfer in evicted:
                    evicted_transfer.release()
                    abort_transfer()
                return
        raise MemoryShortageError("this peer's memory for requests is in use; retry later")
