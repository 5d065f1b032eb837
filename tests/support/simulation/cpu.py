"""The cost of computation. It applies only to the processes that have a `Processor`.

A callback runs at one instant, and adds its cost to its process. Until that has elapsed, the
process handles no further timer or frame, it holds a core, and the frames it sent do not depart.
"""

import collections
import contextlib
from dataclasses import dataclass
from unittest import mock

import numpy as np

from topicring.index.capture import TableCapture
from topicring.index.table import DescriptorTable


@dataclass(frozen=True)
class Costs:
    """CPU seconds on a host with hundreds of peers, whose caches are therefore cold."""

    event: float = 20e-6  # Each timer or frame. It claims the core, so it must be positive.
    frame: float = 50e-6  # On each side. A call with TLS measured 90 to 155 µs a side.
    byte: float = 3e-9  # Of a frame, on each side.
    handshake: float = 4e-3  # On each side. Mutual TLS measured 3 to 6 ms with OpenSSL 3.0.
    http_request: float = 150e-6  # At the entry peer, even if admission refuses it.
    coordination: float = 350e-6  # Of an admitted request: planning, merging and encoding.
    search: float = 250e-6  # Of 250,000 rows.
    sync: float = 180e-6  # One SQLite commit.
    stored_row: float = 3e-6  # Each row that a replica inserts.
    copied_row: float = 1e-6  # Each row that is encoded for a snapshot, or loaded from one.


class Processor:
    """The cores of one host. Its processes take turns, one event at a time."""

    def __init__(self, scheduler, core_count, costs=None):
        self.costs = costs or Costs()
        self._scheduler = scheduler
        self._free_times = [0.0] * core_count
        self._busy_time = 0.0
        self._runnable = collections.deque()  # The processes that wait for a core.

    def occupy_core(self, core_index, duration):
        """Add `duration` seconds of work to a core, and return the time at which that ends."""
        free_time = max(self._free_times[core_index], self._scheduler.now) + duration
        self._free_times[core_index] = free_time
        self._busy_time += duration
        return free_time

    def get_spare_time(self):
        """As `Runtime.get_spare_cpu_time`."""
        idle_time = sum(max(free_time, self._scheduler.now) for free_time in self._free_times)
        return (idle_time - self._busy_time) / min(len(self._free_times), 4)

    def get_busy_time(self):
        """As `Runtime.get_host_busy_time`."""
        return self._busy_time / len(self._free_times)

    def find_earliest_core(self):
        return self._free_times.index(min(self._free_times))

    def request_core(self, process):
        """Call `process.run_next_event` once its earlier work has ended and a core is free."""
        scheduler = self._scheduler
        if process.busy_until > scheduler.now:
            scheduler.deliver_at(process.busy_until, scheduler.driver, self.request_core, process)
            return
        self._runnable.append(process)
        if len(self._runnable) == 1:
            self._assign_cores()

    def _assign_cores(self):
        scheduler, runnable = self._scheduler, self._runnable
        while runnable:
            free_time = min(self._free_times)
            if free_time > scheduler.now:
                scheduler.deliver_at(free_time, scheduler.driver, self._assign_cores)
                return
            process = runnable[0]
            has_more_events = process.run_next_event(self._free_times.index(free_time))
            runnable.popleft()
            if has_more_events:
                scheduler.deliver_at(
                    process.busy_until, scheduler.driver, self.request_core, process
                )


@contextlib.contextmanager
def charge_table_operations(scheduler):
    """Charge searches, insertions and copies to the process that performs them."""
    search, upsert = DescriptorTable.search, DescriptorTable.upsert
    export_batches, from_batches = TableCapture.export_batches, DescriptorTable.from_batches

    def charge_and_search(*args, **options):
        scheduler.current_process.charge_operation("search")
        return search(*args, **options)

    def charge_and_upsert(table, batch, *arguments):
        scheduler.current_process.charge_operation("stored_row", len(batch))
        return upsert(table, batch, *arguments)

    def export_and_charge(capture):
        # A NumPy scalar would spread to the virtual clock, and from there into messages.
        row_count = sum(int(np.count_nonzero(span.states)) for span in capture.spans)
        scheduler.current_process.charge_operation("copied_row", row_count)
        yield from export_batches(capture)

    def load_and_charge(*args):
        table = from_batches(*args)
        scheduler.current_process.charge_operation("copied_row", table.row_count)
        return table

    with (
        mock.patch.multiple(
            DescriptorTable,
            search=charge_and_search,
            upsert=charge_and_upsert,
            from_batches=staticmethod(load_and_charge),
        ),
        mock.patch.object(TableCapture, "export_batches", export_and_charge),
    ):
        yield
