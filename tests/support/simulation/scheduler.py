"""Virtual time: runs the callbacks of all simulated processes in an order fixed by one seed."""

import asyncio
import collections
import gc
import itertools
import math
import random
from heapq import heappop, heappush

import xxhash

from tests.support.simulation.host import Host
from tests.support.simulation.loop import Handle

# Garbage is collected at fixed callback counts, so that finalizers run at repeatable times.
_CALLBACKS_PER_COLLECTION = 1_000_000
_CALLBACKS_PER_FULL_COLLECTION = 30 * _CALLBACKS_PER_COLLECTION


class SimulationError(Exception):
    """A process raised an unhandled exception, or the simulation cannot make progress."""


class Scheduler:
    seed_variant = 0  # `pytest --seed-variant N` sets it, to run every test under another seed.

    def __init__(self, seed):
        self.seed = f"{seed}+{self.seed_variant}" if self.seed_variant else seed
        self.now = 0.0
        self.callback_count = 0
        self.ready = collections.deque()
        self.has_damaged_disk = False  # A fault has changed stored bytes.
        self.processes = []  # Dead ones included.
        self.trace = xxhash.xxh3_64()
        self._events = []
        self._sequence = itertools.count()
        self._rng_counts = collections.Counter()
        self._failure = None
        self._is_finished = False
        self._progress_time = None
        # Runs the test itself and the simulated hardware; never subject to a fault.
        self.driver = Host(self, "driver").start_process("driver")
        self.current_process = self.driver

    def create_rng(self, label):
        """Return a new generator that depends only on the seed, `label` and its earlier uses."""
        self._rng_counts[label] += 1
        return random.Random(f"{self.seed}/{label}/{self._rng_counts[label]}")

    def schedule(self, time, handle):
        heappush(self._events, (time, next(self._sequence), handle))

    def take_timers(self, host):
        """Unschedule the timers of the processes on `host`, and return them in order."""
        timers, other_events = [], []
        for event in sorted(self._events):
            handle = event[2]
            if handle.deadline is not None and handle.process.host is host:
                timers.append(handle)
            else:
                other_events.append(event)
        self._events[:] = other_events  # A sorted list is a heap.
        return timers

    def deliver_at(self, time, process, callback, *args):
        """Call `callback` in `process` at virtual `time`. Equal times keep their call order."""
        handle = Handle(process, callback, args, process.context)
        heappush(self._events, (time, next(self._sequence), handle))

    def call_later(self, delay, callback, *args):
        """Call `callback` in the driver after `delay` virtual seconds."""
        self.deliver_at(self.now + delay, self.driver, callback, *args)

    def record_failure(self, process, message, error=None):
        """End the run after the current callback. The first failure is the one reported."""
        if self._failure is None:
            detail = "" if error is None else f": {type(error).__name__}: {error}"
            self._failure = SimulationError(
                f"seed={self.seed} time={self.now:.6f} process={process.name}: {message}{detail}"
            )
            self._failure.__cause__ = error

    def compute_digest(self):
        """Return a digest of every delivered frame, the callback count and the final time."""
        summary = f"{self.trace.hexdigest()} {self.callback_count} {self.now!r}"
        return xxhash.xxh3_64_hexdigest(summary.encode())

    def run(self, coroutine):
        """Run `coroutine` in the driver, kill every process, and return the result. Call once."""
        outer_loop = asyncio._get_running_loop()
        was_collecting = gc.isenabled()
        gc.disable()
        gc.freeze()
        try:
            task = self.driver.spawn(coroutine)
            task.add_done_callback(self._finish_run)
            self._run_callbacks()
            gc.collect()  # Reports the exceptions that no task retrieved.
            if self._failure is not None:
                raise self._failure
            return task.result()
        finally:
            self._unwind_processes()
            asyncio._set_running_loop(outer_loop)
            gc.unfreeze()
            if was_collecting:
                gc.enable()

    def run_for(self, duration):
        """Run the processes for `duration` virtual seconds, and leave them suspended."""
        outer_loop, self._is_finished = asyncio._get_running_loop(), False
        self.call_later(duration, self._finish_run)
        try:
            self._run_callbacks()
        finally:
            asyncio._set_running_loop(outer_loop)
        if self._failure is not None:
            raise self._failure

    def _finish_run(self, task=None):
        self._is_finished = True

    def _run_callbacks(self):
        ready = self.ready
        current = None
        while self._failure is None and not self._is_finished:
            if not ready:
                self._advance_time()
                continue
            handle = ready.popleft()
            process = handle.process
            if handle.callback is None:
                continue
            if not process.is_unrestricted and (process.is_paused or not process.is_alive):
                process.defer(handle)
                continue
            if process is not current:
                self.current_process = current = process
                asyncio._set_running_loop(process)
            try:
                handle.context.run(handle.callback, *handle.args)
                if process.after_callback is not None:
                    process.after_callback()
            except (Exception, asyncio.CancelledError) as error:
                self.record_failure(process, "callback failed", error)
            self.callback_count += 1
            if not self.callback_count % _CALLBACKS_PER_COLLECTION:
                gc.collect(1 if self.callback_count % _CALLBACKS_PER_FULL_COLLECTION else 2)
                self._check_progress()

    def _advance_time(self):
        """Move to the next event that is not cancelled, and queue every event due at that time."""
        events = self._events
        while events and events[0][2].callback is None:
            heappop(events)
        if not events or events[0][0] == math.inf:
            self.record_failure(self.driver, "deadlock: no callback or timer is pending")
            return
        now = self.now = events[0][0]
        while events and events[0][0] == now:
            handle = heappop(events)[2]
            process = handle.process
            if not process.is_unrestricted:
                process.defer(handle)
            elif handle.deadline is not None and handle.deadline > process.host.get_time():
                process.schedule_timer(handle)  # The host's clock was stopped in the meantime.
            else:
                self.ready.append(handle)

    def _check_progress(self):
        if self._progress_time == self.now:
            self.record_failure(self.current_process, "livelock: virtual time does not advance")
        self._progress_time = self.now

    def _unwind_processes(self):
        for process in self.processes:
            process.is_alive = False
        for process in self.processes:
            self.current_process = process
            asyncio._set_running_loop(process)
            process.unwind_tasks()
        self.ready.clear()
        self._events.clear()
