"""A simulated process: an asyncio event loop whose callbacks the shared scheduler runs.

Every future and task belongs to one loop, so every callback belongs to one process. Killing a
process discards its callbacks, and pausing it defers them.
"""

import asyncio
import collections
import contextlib
import contextvars

from tests.support.simulation.cpu import Processor

# A timer fires this long after its deadline, so that rounding never makes it early.
TIMER_SLACK = 1e-6
_WORKER_TIME_SLICE = 0.004


class ProcessKilledError(Exception):
    """The process that ran the awaited coroutine was killed."""


class _Unwind(BaseException):
    """Unwinds a suspended coroutine after the simulation has ended."""


class Handle:
    """A scheduled callback. `deadline` is on the host's clock, and None except in a timer."""

    __slots__ = ("args", "callback", "context", "deadline", "process")

    def __init__(self, process, callback, args, context, deadline=None):
        self.process = process
        self.callback = callback
        self.args = args
        self.context = context
        self.deadline = deadline

    def cancel(self):
        self.callback = self.args = None

    def cancelled(self):
        return self.callback is None

    def when(self):
        return self.deadline


class Process(asyncio.AbstractEventLoop):
    def __init__(self, host, name):
        self.host = host
        self.name = name
        self.scheduler = host.scheduler
        self.is_alive = True
        self.processor = host.processor  # None: computation takes no time.
        # Alive, not paused, not slowed and without a processor: the scheduler's fast path.
        self.is_unrestricted = self.processor is None
        self.cpu_time = self.cpu_wait_time = 0.0
        self.busy_until = 0.0  # The virtual time at which the event loop's work so far ends.
        self.exit_callbacks = []  # Each is called once, just after the process is killed.
        self.after_callback = None  # If set, an invariant check that follows every callback.
        self.context = contextvars.Context()
        self._ready = self.scheduler.ready
        self._rng = self.scheduler.create_rng(f"process {name}")
        self._pause_count = 0
        self._max_lag = 0.0
        self._backlog = []
        self._cpu_share = 1.0
        self._core_index = 0
        self._due_events = collections.deque()  # They wait for the processor.
        self._worker_cost = None  # Of the worker function that is running, if any.
        # Maps each unfinished task to its waiter in another process, if any. These references
        # outlive a kill, so the garbage collector never runs a dead process's `finally` blocks.
        self._tasks = {}
        self.scheduler.processes.append(self)

    @property
    def is_paused(self):
        return self._pause_count > 0

    def spawn(self, coroutine):
        """Run `coroutine` in this process. An exception fails the simulation."""
        task = self.create_task(coroutine)
        task.add_done_callback(self._report_task_failure)
        return task

    def run(self, coroutine):
        """Run `coroutine` in this process, and return a future of the calling process.

        The future raises `ProcessKilledError` if this process is killed first. Cancelling it does
        not cancel `coroutine`.
        """
        waiter = asyncio.get_running_loop().create_future()
        self._tasks[self.create_task(coroutine)] = waiter
        if not self.is_alive:
            waiter.set_exception(ProcessKilledError(self.name))
        return waiter

    def kill(self):
        if not self.is_alive:
            return
        self.is_alive = self.is_unrestricted = False
        self._backlog.clear()
        self.host.processes.remove(self)
        for waiter in self._tasks.values():
            if waiter is not None and not waiter.done():
                waiter.set_exception(ProcessKilledError(self.name))
        for callback in self.exit_callbacks:
            callback()

    def pause(self):
        """Run nothing until the matching `resume`. Pauses nest."""
        self._pause_count += 1
        self.is_unrestricted = False

    def resume(self):
        self._pause_count -= 1
        self._release_backlog()

    def set_lag(self, max_lag):
        """Deliver timers and I/O in batches, up to `max_lag` seconds late. 0 restores the speed."""
        self._max_lag = max_lag
        self._release_backlog()

    def set_cpu_share(self, share):
        """Limit the process to `share` of one core. Its computation has a cost from now on."""
        self.processor = self.processor or Processor(self.scheduler, core_count=1)
        self.is_unrestricted = False
        self._cpu_share = share

    def charge_operation(self, name, count=1):
        """Add `count` times the field `name` of `Costs` to the running callback."""
        if self.processor is not None:
            self.charge_cpu(count * getattr(self.processor.costs, name))

    def charge_cpu(self, cost):
        self.cpu_time += cost
        if self._worker_cost is not None:
            self._worker_cost += cost
            return
        self.processor.occupy_core(self._core_index, cost)
        self.cpu_wait_time += cost / self._cpu_share - cost
        self.busy_until = max(self.busy_until, self.scheduler.now) + cost / self._cpu_share

    async def call_in_thread(self, function):
        """Call `function`. Its cost occupies a core, but not the event loop."""
        self._worker_cost = 0.0
        try:
            result = function()
        finally:
            cost, self._worker_cost = self._worker_cost, None
        while cost > 0:
            duration, processor = min(cost, _WORKER_TIME_SLICE), self.processor
            end_time = processor.occupy_core(processor.find_earliest_core(), duration)
            await asyncio.sleep(max(end_time - self.scheduler.now, duration / self._cpu_share))
            cost -= duration
        return result

    def run_next_event(self, core_index):
        """Run the oldest due event on the free core `core_index`. Return whether more are due."""
        self._core_index, events = core_index, self._due_events
        if self.is_paused or not self.is_alive:
            self._backlog[:0] = events  # They precede those that became due during the pause.
            events.clear()
        while events:
            handle = events.popleft()
            if handle.callback is None:
                continue
            if handle.deadline is not None and handle.deadline > self.time():
                self.schedule_timer(handle)
            else:
                self._ready.append(handle)
                self.charge_cpu(self.processor.costs.event)
                break
        return bool(events)

    def defer(self, handle):
        """Hold a due `handle` of a process that is not unrestricted."""
        if not self.is_alive:
            return
        if self.processor is not None and not self._pause_count and not self._max_lag:
            self._due_events.append(handle)
            if len(self._due_events) == 1:
                self.processor.request_core(self)
            return
        if not self._backlog and not self.is_paused:
            self.scheduler.call_later(self._rng.uniform(0, self._max_lag), self._release_backlog)
        self._backlog.append(handle)

    def schedule_timer(self, handle):
        due_time = max(self.host.convert_to_virtual_time(handle.deadline), self.scheduler.now)
        self.scheduler.schedule(due_time + TIMER_SLACK, handle)

    def unwind_tasks(self):
        """Finalize a dead process's coroutines. Its loop, network and disk ignore their calls."""
        while self._tasks:
            coroutine = self._tasks.popitem()[0].get_coro()
            with contextlib.suppress(
                _Unwind, Exception, asyncio.CancelledError, BaseExceptionGroup
            ):
                while True:
                    coroutine.throw(_Unwind())

    def _release_backlog(self):
        if not self.is_alive or self.is_paused:
            return
        self.is_unrestricted = not self._max_lag and self.processor is None
        backlog, self._backlog = self._backlog, []
        if self._due_events:  # Otherwise a frame could overtake an earlier one of its connection.
            self._due_events += backlog
            return
        for handle in backlog:
            if handle.deadline is not None and handle.deadline > self.time():
                self.schedule_timer(handle)
            else:
                self._ready.append(handle)

    def _finish_task(self, task):
        waiter = self._tasks.pop(task)
        if waiter is None or waiter.done():
            return
        if task.cancelled():
            waiter.set_exception(RuntimeError(f"a task of process {self.name} was cancelled"))
        elif task.exception() is not None:
            waiter.set_exception(task.exception())
        else:
            waiter.set_result(task.result())

    def _report_task_failure(self, task):
        if not task.cancelled() and task.exception() is not None:
            self.call_exception_handler({"message": "task failed", "exception": task.exception()})

    # The asyncio.AbstractEventLoop interface.

    def time(self):
        return self.host.get_time()

    def call_soon(self, callback, *args, context=None):
        handle = Handle(self, callback, args, self.context if context is None else context)
        task = self.processor and asyncio.current_task(self)
        if task and getattr(callback, "__self__", None) is task:
            # `asyncio.sleep(0)`: a real loop first handles the events that have arrived meanwhile.
            self.scheduler.schedule(max(self.busy_until, self.scheduler.now), handle)
        else:
            self._ready.append(handle)
        return handle

    def call_later(self, delay, callback, *args, context=None):
        return self.call_at(self.host.get_time() + delay, callback, *args, context=context)

    def call_at(self, when, callback, *args, context=None):
        handle = Handle(self, callback, args, self.context if context is None else context, when)
        self.schedule_timer(handle)
        return handle

    def create_future(self):
        return asyncio.Future(loop=self)

    def create_task(self, coro, **options):
        task = asyncio.Task(coro, loop=self, **options)
        self._tasks[task] = None
        task.add_done_callback(self._finish_task)
        return task

    def call_exception_handler(self, context):
        if self.is_alive:
            self.scheduler.record_failure(self, context["message"], context.get("exception"))

    def get_debug(self):
        return False

    def is_running(self):
        return self.is_alive

    def is_closed(self):
        return not self.is_alive
