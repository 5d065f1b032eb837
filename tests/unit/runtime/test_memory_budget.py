"""The budget follows the free memory, and no sequence of requests exceeds it."""

import contextlib
import random

import pytest

from topicring.model.errors import OverloadedError, TooLargeError
from topicring.runtime.memory_budget import (
    MAX_BUDGET_BYTES,
    MIN_BUDGET_BYTES,
    MIN_EVICTION_AGE,
    TRANSIENT_BYTES,
    MemoryBudget,
    Reservation,
)

MEBIBYTE = 1 << 20


class Process:
    """Its allocator keeps what requests free, until the heap is trimmed."""

    def __init__(self, free_bytes):
        self.free_bytes, self.used_bytes, self.heap_bytes, self.time = free_bytes, 0, 0, 0.0
        self.budget = MemoryBudget(self.measure_available_memory, lambda: self.time)
        self.budget.trim_heap = self.trim_heap
        self.budget.measure_free_bytes()

    def measure_available_memory(self):
        return max(self.free_bytes - self.heap_bytes, 0)

    def trim_heap(self):
        self.heap_bytes = self.used_bytes

    def allocate_bytes(self, byte_count):
        self.used_bytes += byte_count
        self.heap_bytes = max(self.heap_bytes, self.used_bytes)

    def reserve_bytes(self, byte_count, owner="client"):
        reservation = Reservation(self.budget, owner)
        reservation.add_bytes(byte_count)
        return reservation


@pytest.mark.parametrize(
    ("free_bytes", "reserve_bytes", "expected_bytes"),
    [
        (300 * MEBIBYTE, 0, 300 * MEBIBYTE - TRANSIENT_BYTES),
        (300 * MEBIBYTE, 100 * MEBIBYTE, 200 * MEBIBYTE - TRANSIENT_BYTES),
        (0, 0, MIN_BUDGET_BYTES),
        (1 << 40, 0, MAX_BUDGET_BYTES),
    ],
)
def test_budget_is_what_the_range_leaves(free_bytes, reserve_bytes, expected_bytes):
    budget = Process(free_bytes).budget
    budget.range_reserve_bytes = reserve_bytes
    assert budget.measure_free_bytes() == free_bytes
    assert budget.request_limit + budget.replication_limit == expected_bytes


@pytest.mark.parametrize("seed", range(20))
def test_random_requests_leave_the_reserve_for_replication(seed):
    rng = random.Random(seed)
    process, requests = Process(rng.randrange(100, 600) * MEBIBYTE), []
    budget = process.budget
    limits = budget.request_limit, budget.replication_limit
    admitted_count = 0
    for _ in range(2000):
        if not requests or rng.random() < 0.2:
            requests.append(Reservation(budget, rng.randrange(5)))
        request, byte_count = rng.choice(requests), int(2 ** rng.uniform(10, 27))
        try:
            if rng.random() < 0.2:  # Reserved, but never resident.
                request.expect_bytes(byte_count)
            else:
                request.add_bytes(byte_count)
                process.allocate_bytes(byte_count)
            admitted_count += 1
            is_finished = rng.random() < 0.15
        except (OverloadedError, TooLargeError):
            is_finished = True
        assert budget.request_bytes == sum(request.counted_bytes for request in requests)
        assert budget.request_bytes <= limits[0]
        assert process.heap_bytes <= process.free_bytes - limits[1]
        if is_finished:
            process.allocate_bytes(-request.byte_count)
            request.release()
            requests.remove(request)
    assert admitted_count > 1000
    for request in requests:
        process.allocate_bytes(-request.byte_count)
        request.release()
    budget.measure_free_bytes()
    assert budget.request_bytes == 0
    assert budget.request_limit > limits[0] - TRANSIENT_BYTES


def test_largest_request_fits_again_although_the_allocator_kept_the_last_one():
    process = Process(300 * MEBIBYTE)
    byte_count = process.budget.max_request_bytes - MEBIBYTE
    for _ in range(3):
        request = process.reserve_bytes(byte_count)
        process.allocate_bytes(byte_count)
        assert process.budget.measure_free_bytes() > process.free_bytes - MEBIBYTE
        process.allocate_bytes(-byte_count)
        request.release()


def test_only_a_request_that_could_never_fit_is_too_large():
    process = Process(300 * MEBIBYTE)
    byte_count = process.budget.max_request_bytes
    with pytest.raises(TooLargeError, match="send fewer"):
        process.reserve_bytes(byte_count + MEBIBYTE)
    Reservation(process.budget, "client").expect_bytes(10 * byte_count)
    with pytest.raises(OverloadedError):
        process.reserve_bytes(byte_count)


def test_client_that_has_its_share_leaves_room_for_another():
    process = Process(300 * MEBIBYTE)
    with contextlib.suppress(OverloadedError):
        while True:
            process.reserve_bytes(MEBIBYTE, "first")
    process.reserve_bytes(process.budget.request_limit // 12, "second")


def test_log_counts_as_free_and_gives_way_to_captured_writes():
    process = Process(300 * MEBIBYTE)
    budget, retention_bytes = process.budget, process.budget.get_retention_bytes()
    budget.log_bytes, budget.captured_bytes = retention_bytes, MEBIBYTE
    process.allocate_bytes(retention_bytes + MEBIBYTE)
    assert budget.measure_free_bytes() == process.free_bytes
    assert budget.get_retention_bytes() == retention_bytes - MEBIBYTE


def test_old_transfer_is_evicted_only_if_that_makes_room():
    process, aborts = Process(300 * MEBIBYTE), []
    limit = process.budget.request_limit
    process.reserve_bytes(limit // 2, "reader")
    transfer = process.reserve_bytes(limit // 4, "slow")
    with transfer.open_transfer(lambda: aborts.append(transfer)):
        with pytest.raises(OverloadedError):
            process.reserve_bytes(limit // 3)
        process.time += MIN_EVICTION_AGE
        with pytest.raises(OverloadedError):
            process.reserve_bytes(limit // 2)
        assert not aborts
        process.reserve_bytes(limit // 3)
        assert aborts == [transfer]


def test_request_that_fits_is_not_too_large_during_a_merge():
    process, reserve_bytes = Process(500 * MEBIBYTE), 250 * MEBIBYTE
    process.budget.range_reserve_bytes = reserve_bytes
    process.budget.measure_free_bytes()
    process.reserve_bytes(100 * MEBIBYTE).release()
    process.budget.is_merging = True
    process.allocate_bytes(reserve_bytes)
    process.budget.measure_free_bytes()
    with pytest.raises(OverloadedError):
        process.reserve_bytes(100 * MEBIBYTE)
    with pytest.raises(TooLargeError):
        process.reserve_bytes(200 * MEBIBYTE)
    process.budget.is_merging = False  # The memory stays in use, so the shortage is permanent.
    with pytest.raises(TooLargeError):
        process.reserve_bytes(100 * MEBIBYTE)
