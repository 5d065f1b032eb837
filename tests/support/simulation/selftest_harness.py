from tests.support.simulation.host import Host
from tests.support.simulation.scheduler import Scheduler


def run_in_simulator(test):
    """Turn `async def test(scheduler)` into a pytest function that runs in virtual time."""

    def run_test():
        scheduler = Scheduler(seed=1)
        scheduler.run(test(scheduler))

    return run_test


def start_process(scheduler, name="a", **host_options):
    return Host(scheduler, f"host-{name}", **host_options).start_process(name)
