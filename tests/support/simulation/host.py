"""A simulated machine: its clocks, its processes and its power supply."""

import asyncio

from tests.support.simulation.interface import HEALTHY_INTERFACE
from tests.support.simulation.loop import Process

WALL_TIME_ORIGIN = 1_800_000_000.0
# The fault model's bound on the distance of a correct wall clock from UTC.
MAX_WALL_CLOCK_OFFSET = 0.25


class Host:
    def __init__(self, scheduler, name, region="local", drift=0.0, institution=""):
        self.scheduler = scheduler
        self.name = name
        self.region = region
        self.institution = institution
        self.interface = HEALTHY_INTERFACE  # Change it with `Fabric.update_interface`.
        self.processor = None  # Of the processes that start from now on.
        self.processes = []  # The live ones.
        self.boot_count = 0
        self.vm_generation = 0  # Only some hypervisors raise it as they restore a snapshot.
        self.suspend_time = 0.0
        self.wall_clock_error = 0.0  # Seconds. Assign to it to make the wall clock jump.
        self._rng = scheduler.create_rng(f"host {name}")
        self._rate = 1.0 + drift
        self._stopped_wall_time = None
        self.power_on()

    @property
    def boot_id(self):
        return f"{self.name}-{self.boot_count}"

    @property
    def drift(self):
        return self._rate - 1.0

    def start_process(self, name):
        process = Process(self, name)
        self.processes.append(process)
        if self.is_paused:
            process.pause()
        return process

    def get_time(self):
        """Return the reading of the monotonic clock."""
        if self._stopped_time is not None:
            return self._stopped_time
        return self._offset + self.scheduler.now * self._rate

    def get_wall_time(self):
        if self._stopped_wall_time is not None:
            return self._stopped_wall_time
        return WALL_TIME_ORIGIN + self.scheduler.now + self.wall_clock_error

    def set_drift(self, drift):
        """Change the monotonic clock's rate, also for the timers that are already set."""
        local_time = self.get_time()
        self._rate = 1.0 + drift
        if self._stopped_time is None:
            self.set_time(local_time + 1e-9)
        for handle in self.scheduler.take_timers(self):
            handle.process.schedule_timer(handle)

    def stop_wall_clock(self):
        self._stopped_wall_time = self.get_wall_time()

    def resume_wall_clock(self):
        """Continue from the stopped reading, so the clock is behind until it is synchronized."""
        self.wall_clock_error = self.get_wall_time() - WALL_TIME_ORIGIN - self.scheduler.now
        self._stopped_wall_time = None

    def synchronize_wall_clock(self):
        """Step the wall clock to a random correct reading, often the earliest or the latest."""
        fraction = self._rng.choice((-1, 1, self._rng.uniform(-1, 1)))
        self.wall_clock_error = 0.99 * MAX_WALL_CLOCK_OFFSET * fraction
        self._stopped_wall_time = None

    def convert_to_virtual_time(self, local_time):
        return (local_time - self._offset) / self._rate

    def pause(self, *, stop_clock, stop_wall_clock=False):
        """Freeze every process, as a hypervisor does. `stop_clock` stops the monotonic clock."""
        if self.is_paused:
            raise RuntimeError(f"host {self.name} is already paused")
        self.is_paused = True
        if stop_clock:
            self._stopped_time = self.get_time()
        if stop_wall_clock:
            self.stop_wall_clock()
        for process in self.processes:
            process.pause()

    def resume(self):
        """End the pause, unless a power loss has already ended it."""
        if not self.is_paused:
            return
        self.is_paused = False
        if self._stopped_time is not None:
            # The nanosecond keeps rounding from moving the clock backward.
            self.set_time(self._stopped_time + 1e-9)
        if self._stopped_wall_time is not None:
            self.resume_wall_clock()
        for process in self.processes:
            process.resume()

    async def stop_clock(self, duration, *, stop_wall_clock=False):
        self.pause(stop_clock=True, stop_wall_clock=stop_wall_clock)
        await asyncio.sleep(duration)
        self.resume()

    async def suspend_processes(self, duration):
        """Sleep as a laptop does: unlike after a pause, the kernel reports for how long."""
        self.pause(stop_clock=False)
        await asyncio.sleep(duration)
        self.suspend_time += duration * self._rate
        self.resume()

    def power_off(self):
        """Kill every process without closing its connections, and lose the watermarks."""
        self.is_powered = self.is_paused = False
        for process in list(self.processes):
            process.kill()

    def power_on(self):
        self.is_powered = True
        self.is_paused = False
        self.boot_count += 1
        self.set_time(self._rng.uniform(1.0, 10_000.0))

    def set_time(self, local_time):
        self._stopped_time = None
        self._offset = local_time - self.scheduler.now * self._rate
