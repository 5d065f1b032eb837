"""The faults. Each takes the injector and target nodes, applies itself, waits and undoes itself.

Faults overlap freely. One that would exceed the fault model does nothing.
"""

import functools

from tests.simulation.network import Partition
from topicring.model.ring import COPY_COUNT
from topicring.transport.clock import MIN_STOP_GAP


async def crash_nodes(injector, nodes):
    injector.record_fault("crash", nodes)
    for node in nodes:
        node.kill()
    await _restart_later(injector, nodes)


async def restart_node(injector, nodes):
    injector.record_fault("restart", nodes[:1])
    await nodes[0].stop()
    await _restart_later(injector, nodes[:1])


async def change_address(injector, nodes):
    injector.record_fault("new_address", nodes[:1])
    nodes[0].kill()
    nodes[0].port += 1
    await _restart_later(injector, nodes[:1])


async def pause_processes(injector, nodes):
    processes = [node.process for node in nodes if node.is_running]
    injector.record_fault("pause", processes)
    for process in processes:
        process.pause()
    await injector.hold_fault()
    for process in processes:
        process.resume()


async def slow_processes(injector, nodes):
    processes = [node.process for node in nodes if node.is_running]
    injector.record_fault("slow_process", processes)
    for process in processes:
        process.set_lag(injector.rng.choice((0.05, 0.3, 2.0)))
    await injector.hold_fault()
    for process in processes:
        process.set_lag(0.0)


async def pause_host(injector, nodes):
    host = nodes[0].host
    if injector.paused_host is not None or not host.is_powered:
        return
    injector.record_fault("host_pause", [host])
    injector.paused_host = host
    host.pause(stop_clock=injector.rng.random() < 0.8)
    await injector.hold_fault()
    host.resume()
    # Clocks stop on one host at a time: no lease may span the stops of two hosts.
    await injector.hold_fault(MIN_STOP_GAP)
    injector.paused_host = None


async def cut_host_power(injector, nodes):
    await _cut_power(injector, "power_loss", [node.host for node in nodes])


async def cut_all_power(injector, nodes):
    if injector.rng.random() < 0.3:
        await _cut_power(injector, "blackout", injector.exchange.hosts)


async def shift_wall_clock(injector, nodes):
    host, rng = nodes[0].host, injector.rng
    injector.record_fault("wall_clock", [host])
    host.wall_clock_error = rng.choice((-1, 1)) * 10 ** rng.uniform(0, 9)
    await injector.hold_fault()
    host.wall_clock_error = 0.0


async def wipe_disks(injector, nodes):
    if _kill_for_disk_damage(injector, "wipe", nodes[:2]):
        for node in nodes[:2]:
            node.drive.wipe()
        await _restart_later(injector, nodes[:2])


async def corrupt_disk(injector, nodes):
    if _kill_for_disk_damage(injector, "corruption", nodes[:1]):
        nodes[0].drive.corrupt()
        await _restart_later(injector, nodes[:1])


async def roll_back_disks(injector, nodes):
    backups = [(node.drive, node.drive.image) for node in nodes[:2]]
    await injector.hold_fault()
    if _kill_for_disk_damage(injector, "rollback", nodes[:2]):
        for drive, image in backups:
            drive.restore(image)
            if injector.rng.random() < 0.5:
                drive.watermarks.clear()
        await _restart_later(injector, nodes[:2])


async def fail_disk_writes(injector, nodes):
    node = nodes[0]
    if node.drive.is_failing or not injector.model.can_lose_disks([node]):
        return
    injector.record_fault("disk_failure", [node])
    node.drive.is_failing = True
    await injector.hold_fault()
    node.kill()
    node.drive.is_failing = False
    injector.model.record_disk_damage(node)
    node.start()


async def slow_disks(injector, nodes):
    injector.record_fault("slow_disk", nodes)
    extra_latency = injector.rng.choice((0.05, 0.3, 2.0))
    for node in nodes:
        node.drive.mean_latency += extra_latency
    await injector.hold_fault()
    for node in nodes:
        node.drive.mean_latency -= extra_latency


async def isolate_nodes(injector, nodes):
    await _hold_partition(injector, "partition", nodes)


async def isolate_one_way(injector, nodes):
    direction = injector.rng.choice(("inbound", "outbound"))
    await _hold_partition(injector, f"only_{direction}", nodes, **{f"blocks_{direction}": False})


async def split_network(injector, nodes):
    await _hold_partition(injector, "network_split", _choose_half(injector))


async def cut_links(injector, nodes):
    """Cut `nodes` off from only some peers, so that reachability is not transitive."""
    outside = frozenset(node.name for node in _choose_half(injector) if node not in nodes)
    await _hold_partition(injector, "partial_partition", nodes, outside=outside)


async def drop_connection_traffic(injector, nodes):
    """Silently drop all traffic on a node's open connections. New connections work."""
    if not nodes[0].is_running:
        return
    injector.record_fault("black_hole", nodes[:1])
    connections = list(nodes[0].network.connections)
    for connection in connections:
        connection.drop_all_traffic()
    await injector.hold_fault()
    for connection in connections:
        connection.reset()


async def degrade_network(name, max_rates, injector, nodes):
    """Raise the `Conditions` fields named in `max_rates` on every link."""
    injector.record_fault(name, [])
    conditions = injector.exchange.fabric.conditions
    for field, max_rate in max_rates.items():
        setattr(conditions, field, injector.rng.uniform(0, max_rate))
    await injector.hold_fault()
    for field in max_rates:
        setattr(conditions, field, 0.0)


async def add_node(injector, nodes):
    exchange = injector.exchange
    if len(exchange.nodes) < 1.25 * exchange.scenario.peer_count + 8:
        injector.record_fault("join", [exchange.add_node()])


async def remove_node(injector, nodes):
    remaining_count = sum(not node.is_leaving for node in injector.exchange.nodes.values())
    if remaining_count > COPY_COUNT and injector.model.can_lose_disks(nodes[:1]):
        injector.record_fault("leave", nodes[:1])
        await nodes[0].leave()


async def replace_node(injector, nodes):
    """Destroy a node permanently, and later add a new one."""
    if _kill_for_disk_damage(injector, "replace", nodes[:1]):
        nodes[0].decommission()
        await injector.hold_fault()
        injector.exchange.add_node()


async def _restart_later(injector, nodes):
    await injector.hold_fault()
    for node in nodes:
        node.start()


def _kill_for_disk_damage(injector, name, nodes):
    if not injector.model.can_lose_disks(nodes):
        return False
    injector.record_fault(name, nodes)
    for node in nodes:
        node.kill()
        injector.model.record_disk_damage(node)
    return True


async def _cut_power(injector, name, hosts):
    hosts = dict.fromkeys(host for host in hosts if host.is_powered)
    nodes = injector.exchange.nodes.values()
    affected = [node for node in nodes if node.host in hosts]
    if not injector.model.can_lose_power(affected):
        return
    injector.record_fault(name, hosts)
    for host in hosts:
        host.power_off()
    for node in affected:
        injector.model.record_power_loss(node)
    await injector.hold_fault()
    for host in hosts:
        host.power_on()
    for node in nodes:  # Includes the nodes that were added during the outage.
        if node.host in hosts:
            node.start()


def _choose_half(injector):
    nodes = list(injector.exchange.nodes.values())
    return injector.rng.sample(nodes, len(nodes) // 2)


async def _hold_partition(injector, name, nodes, **options):
    injector.record_fault(name, nodes)
    partition = Partition(frozenset(node.name for node in nodes), **options)
    injector.exchange.fabric.add_partition(partition)
    await injector.hold_fault()
    injector.exchange.fabric.remove_partition(partition)


_NETWORK_RATES = {
    "packet_loss": {"packet_loss_rate": 0.2},
    "late_delivery": {"stall_rate": 0.01},
    "reset": {"reset_rate": 0.05},
    "refusal": {"refusal_rate": 0.8, "reset_rate": 0.005},
    "unreliable_frames": {
        "frame_loss_rate": 0.05,
        "frame_duplication_rate": 0.05,
        "frame_reordering_rate": 0.05,
    },
}

FAULTS = {
    "crash": crash_nodes,
    "restart": restart_node,
    "new_address": change_address,
    "pause": pause_processes,
    "slow_process": slow_processes,
    "host_pause": pause_host,
    "power_loss": cut_host_power,
    "blackout": cut_all_power,
    "wall_clock": shift_wall_clock,
    "wipe": wipe_disks,
    "corruption": corrupt_disk,
    "rollback": roll_back_disks,
    "disk_failure": fail_disk_writes,
    "slow_disk": slow_disks,
    "partition": isolate_nodes,
    "one_way_partition": isolate_one_way,
    "network_split": split_network,
    "partial_partition": cut_links,
    "black_hole": drop_connection_traffic,
    "join": add_node,
    "leave": remove_node,
    "replace": replace_node,
    **{
        name: functools.partial(degrade_network, name, max_rates)
        for name, max_rates in _NETWORK_RATES.items()
    },
}
# The last two span the run. "handoff" starts one of HANDOFF_FAULTS at a step of a handoff.
FAULT_NAMES = (*FAULTS, "handoff", "random_balancer")
HANDOFF_FAULTS = ("crash", "crash", "pause", "partition", "wipe")
# TLS never drops, repeats or reorders a frame of an open connection, and peers rely on that.
DEFAULT_FAULTS = tuple(name for name in FAULT_NAMES if name != "unreliable_frames")
