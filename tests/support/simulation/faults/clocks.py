"""Faults of monotonic clocks and of wall clocks."""

import contextlib

from tests.support.simulation.fault_model import MAX_FAULTY_INSTITUTIONS
from tests.support.simulation.faults.processes import get_hosts

# A clock counts as faulty until every lease that was measured with it has expired.
_LEASE_EXPIRY_DELAY = 5.0


async def stop_clocks(injector, nodes):
    """Freeze hosts at one instant, each with its monotonic clock, its wall clock or both."""
    rng = injector.rng
    hosts = [host for host in _choose_hosts(injector, nodes) if not host.is_paused]
    kinds = rng.choice((["monotonic"], ["both"], ["wall"], ["monotonic", "both", "wall"]))
    async with _admit_fault(injector, "clock_stop", hosts, kinds == ["wall"]) as hosts:
        for host in hosts:
            kind = rng.choice(kinds)
            host.pause(stop_clock=kind != "wall", stop_wall_clock=kind != "monotonic")
        await injector.hold_fault(rng.choice((None, rng.uniform(3.0, 10.0))))
        for host in hosts:
            host.resume()
        await injector.hold_fault()  # Until the wall clocks are synchronized again.


async def change_clock_rates(injector, nodes):
    hosts = [host for host in _choose_hosts(injector, nodes) if abs(host.drift) < 0.01]
    async with _admit_fault(injector, "clock_drift", hosts, is_wall_only=False) as hosts:
        drifts = [host.drift for host in hosts]
        for host in hosts:
            host.set_drift(injector.rng.choice((-0.9, -0.5, -0.1, 0.1, 1.0, 4.0)))
        await injector.hold_fault()
        for host, drift in zip(hosts, drifts, strict=True):
            host.set_drift(drift)


async def shift_wall_clock(injector, nodes):
    await _shift_wall_clocks(injector, "wall_clock", [nodes[0].host])


async def shift_shared_wall_clock(injector, nodes):
    """Give several hosts, or all, the same wrong time, as a shared time server does."""
    hosts = injector.rng.choice((get_hosts(nodes), injector.exchange.hosts))
    await _shift_wall_clocks(injector, "shared_wall_clock", hosts)


async def _shift_wall_clocks(injector, name, hosts):
    rng = injector.rng
    error = rng.choice((-1, 1)) * 10 ** rng.uniform(-0.5, rng.choice((1, 2, 9)))
    is_stopped = rng.random() < 0.2
    async with _admit_fault(injector, name, hosts, is_wall_only=True) as hosts:
        for host in hosts:
            if is_stopped:
                host.stop_wall_clock()
            else:
                host.wall_clock_error = error
        await injector.hold_fault()


def _choose_hosts(injector, nodes):
    """Return the hosts of `nodes` in up to two institutions, or all of those institutions'."""
    institutions = list(dict.fromkeys(node.institution for node in nodes))[:MAX_FAULTY_INSTITUTIONS]
    hosts = injector.rng.choice((get_hosts(nodes), injector.exchange.hosts))
    return [host for host in hosts if host.institution in institutions and host.is_powered]


@contextlib.asynccontextmanager
async def _admit_fault(injector, name, hosts, is_wall_only):
    """Yield `hosts`, or none if the fault model forbids it. Then synchronize their wall clocks."""
    hosts = list(hosts)
    fault = injector.model.admit_clock_fault(hosts, is_wall_only=is_wall_only) if hosts else None
    if fault is None:
        yield []
        return
    injector.record_fault(name, hosts)
    yield hosts
    for host in hosts:
        host.synchronize_wall_clock()
    await injector.hold_fault(_LEASE_EXPIRY_DELAY)
    injector.model.end_clock_fault(fault)


FAULTS = {
    "clock_stop": stop_clocks,
    "clock_drift": change_clock_rates,
    "wall_clock": shift_wall_clock,
    "shared_wall_clock": shift_shared_wall_clock,
}
