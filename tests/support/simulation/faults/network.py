"""Partitions, and faults of all links."""

import functools

from tests.support.simulation.network import Partition


async def isolate_nodes(injector, nodes):
    await hold_partition(injector, "partition", nodes)


async def isolate_one_way(injector, nodes):
    direction = injector.rng.choice(("inbound", "outbound"))
    await hold_partition(injector, f"only_{direction}", nodes, **{f"blocks_{direction}": False})


async def split_network(injector, nodes):
    await hold_partition(injector, "network_split", _choose_half(injector))


async def cut_links(injector, nodes):
    """Cut `nodes` off from only some peers, so that reachability is not transitive."""
    outside = frozenset(node.label for node in _choose_half(injector) if node not in nodes)
    await hold_partition(injector, "partial_partition", nodes, outside=outside)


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


def _choose_half(injector):
    nodes = list(injector.exchange.nodes.values())
    return injector.rng.sample(nodes, len(nodes) // 2)


async def hold_partition(injector, name, nodes, **options):
    injector.record_fault(name, nodes)
    partition = Partition(frozenset(node.label for node in nodes), **options)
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
    "partition": isolate_nodes,
    "one_way_partition": isolate_one_way,
    "network_split": split_network,
    "partial_partition": cut_links,
    "black_hole": drop_connection_traffic,
    **{
        name: functools.partial(degrade_network, name, max_rates)
        for name, max_rates in _NETWORK_RATES.items()
    },
}
