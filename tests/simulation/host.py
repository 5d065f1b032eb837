"""A simulated machine: its clocks, its processes and its power supply."""

import asyncio

from tests.simulation.loop import Process

WALL_TIME_ORIGIN = 1_800_000_000.0


class Host:
    def __init__(self, scheduler, name, region="local", drift=0.0):
        self.scheduler = scheduler
        self.name = name
        self.region = region
        self.processes = []  # The live ones.
        self.boot_count = 0
        self.wall_clock_error = 0.0  # Seconds. Assign to it to make the wall clock jump.
        self._rng = scheduler.create_rng(f"host {name}")
        self._rate = 1.0 + drift
        self.power_on()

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
        return WALL_TIME_ORIGIN + self.scheduler.now + self.wall_clock_error

    def convert_to_virtual_time(self, local_time):
        return (local_time - self._offset) / self._rate

    def pause(self, *, stop_clock):
        """Freeze every process, as a hypervisor does, and with `stop_clock` the clock too."""
        if self.is_paused:
            raise RuntimeError(f"host {self.name} is already paused")
        self.is_paused = True
        if stop_clock:
            self._stopped_time = self.get_time()
        for process in self.processes:
            process.pause()

    def resume(self):
        """End the pause, unless a power loss has already ended it."""
        if not self.is_paused:
            return
        self.is_paused = False
        if self._stopped_time is not None:
            # The nanosecond keeps rounding from moving the clock backward.
            self._set_time(self._stopped_time + 1e-9)
        for process in self.processes:
            process.resume()

    async def stop_clock(self, duration):
        self.pause(stop_clock=True)
        await asyncio.sleep(duration)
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
        self._set_time(self._rng.uniform(1.0, 10_000.0))

    def _set_time(self, local_time):
        self._stopped_time = None
        self._offset = local_time - self.scheduler.now * self._rate
