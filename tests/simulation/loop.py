"""A simulated process: an asyncio event loop whose callbacks the shared scheduler runs.

Every future and task belongs to one loop, so every callback belongs to one process. Killing a
process discards its callbacks, and pausing it defers them.
"""

import asyncio
import contextlib
import contextvars

# A timer fires this long after its deadline, so that rounding never makes it early.
TIMER_SLACK = 1e-6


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
        self.is_unrestricted = True  # Alive, not paused and not slowed: the scheduler's fast path.
        self.exit_callbacks = []  # Each is called once, just after the process is killed.
        self.after_callback = None  # If set, an invariant check that follows every callback.
        self.context = contextvars.Context()
        self._ready = self.scheduler.ready
        self._rng = self.scheduler.create_rng(f"process {name}")
        self._pause_count = 0
        self._max_lag = 0.0
        self._backlog = []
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

    def defer(self, handle):
        """Hold a due `handle` of a process that is dead, paused or slowed."""
        if not self.is_alive:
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
        self.is_unrestricted = not self._max_lag
        backlog, self._backlog = self._backlog, []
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
