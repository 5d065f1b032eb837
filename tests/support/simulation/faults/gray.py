"""Gray failures: one machine answers heartbeats, and cannot do its job."""

import math

from tests.support.simulation.faults.network import hold_partition
from tests.support.simulation.interface import HEALTHY_INTERFACE, Shaper

_IDLE_TIMEOUT = 60.0
_MAX_PACKET_BYTES = 1400
_THIN_LINK_BYTES_PER_SECOND = (150e3, 1.25e6)


async def hang_disks(injector, nodes):
    injector.record_fault("hanging_disk", nodes[:2])
    drives = [node.drive for node in nodes[:2]]
    for drive in drives:
        drive.hang_writes()
    await injector.hold_fault()
    for drive in drives:
        drive.resume_writes()


async def fill_disks(injector, nodes):
    injector.record_fault("full_disk", nodes)
    drives = [node.drive for node in nodes]
    for drive in drives:
        drive.capacity_bytes = drive.image.count_bytes() + injector.rng.choice((0, 1000, 50_000))
    await injector.hold_fault()
    for drive in drives:
        drive.capacity_bytes = math.inf


async def throttle_process(injector, nodes):
    if not nodes[0].is_running:
        return
    injector.record_fault("cpu_throttle", nodes[:1])
    process = nodes[0].process
    process.set_cpu_share(injector.rng.choice((0.1, 0.01, 0.002)))
    await injector.hold_fault()
    process.set_cpu_share(1.0)


async def block_dials(injector, nodes):
    policy = injector.rng.choice(("drop", "refuse"))
    await _degrade_interface(injector, "blocked_dials", nodes[0], outbound_dials=policy)


async def close_port(injector, nodes):
    """Block inbound connections. After a restart, the node has only those that it dialed."""
    if injector.rng.random() < 0.5:
        nodes[0].kill()
        nodes[0].start()
    policy = injector.rng.choice(("drop", "refuse"))
    await _degrade_interface(injector, "closed_port", nodes[0], inbound_dials=policy)


async def drop_idle_connections(injector, nodes):
    await _degrade_interface(injector, "idle_firewall", nodes[0], idle_timeout=_IDLE_TIMEOUT)


async def limit_uplink(injector, nodes):
    await _degrade_interface(injector, "thin_uplink", nodes[0], uplink=_create_shaper(injector))


async def limit_downlink(injector, nodes):
    await _degrade_interface(injector, "thin_downlink", nodes[0], downlink=_create_shaper(injector))


async def drop_large_packets(injector, nodes):
    await _degrade_interface(
        injector, "mtu_black_hole", nodes[0], max_frame_bytes=_MAX_PACKET_BYTES
    )


async def delay_host(injector, nodes):
    await _degrade_interface(
        injector, "slow_host", nodes[0], extra_delay=0.15, packet_loss_rate=0.02
    )


async def cut_link(injector, nodes):
    """Cut the link from one node to another: a leader, if there is one besides that node."""
    others = [node for node in injector.exchange.nodes.values() if node is not nodes[0]]
    other = injector.rng.choice([node for node in others if node.is_leader] or others)
    await hold_partition(injector, "cut_link", nodes[:1], outside=frozenset([other.label]))


def _create_shaper(injector):
    return Shaper(injector.exchange.scheduler, injector.rng.choice(_THIN_LINK_BYTES_PER_SECOND))


async def _degrade_interface(injector, name, node, **changes):
    fabric, host = injector.exchange.fabric, node.host
    injector.record_fault(name, [host])
    fabric.update_interface(host, **changes)
    if "idle_timeout" in changes:
        await injector.hold_fault(changes["idle_timeout"] + 1)
    await injector.hold_fault()
    fabric.update_interface(host, **{key: getattr(HEALTHY_INTERFACE, key) for key in changes})


FAULTS = {
    "hanging_disk": hang_disks,
    "full_disk": fill_disks,
    "cpu_throttle": throttle_process,
    "blocked_dials": block_dials,
    "closed_port": close_port,
    "idle_firewall": drop_idle_connections,
    "thin_uplink": limit_uplink,
    "thin_downlink": limit_downlink,
    "mtu_black_hole": drop_large_packets,
    "slow_host": delay_host,
    "cut_link": cut_link,
}
