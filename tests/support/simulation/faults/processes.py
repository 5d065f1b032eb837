"""Faults of processes and of power, and churn."""

from topicring.model.ring import COPY_COUNT


async def crash_nodes(injector, nodes):
    injector.record_fault("crash", nodes)
    for node in nodes:
        node.kill()
    await injector.restart_later(nodes)


async def crash_in_stages(injector, nodes):
    """Kill up to two voters, and their group's learners while the leader replaces those voters."""
    members = injector.get_members(nodes[0])
    voter_names = {member.peer.name for member in members if member.is_voter}
    group = [node for m in members if (node := injector.exchange.nodes.get(m.peer.name))]
    injector.rng.shuffle(group)
    voters = [node for node in group if node.name in voter_names][:2]
    learners = [node for node in group if node.name not in voter_names][
        : injector.rng.randint(1, 4)
    ]
    injector.record_fault("staggered_crash", voters + learners)
    for node in voters:
        node.kill()
    await injector.hold_fault(injector.rng.uniform(0.2, 4.0))
    killed_nodes = list(voters)
    for node in learners:
        if injector.can_kill(node):
            node.kill()
            killed_nodes.append(node)
    await injector.hold_fault(injector.rng.uniform(0.1, 10.0))
    await injector.restart_later(killed_nodes)


async def restart_node(injector, nodes):
    injector.record_fault("restart", nodes[:1])
    await nodes[0].stop()
    await injector.restart_later(nodes[:1])


async def change_address(injector, nodes):
    injector.record_fault("new_address", nodes[:1])
    nodes[0].kill()
    nodes[0].port += 1
    await injector.restart_later(nodes[:1])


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


async def pause_hosts(injector, nodes):
    hosts = [host for host in get_hosts(nodes) if host.is_powered and not host.is_paused]
    injector.record_fault("host_pause", hosts)
    for host in hosts:
        host.pause(stop_clock=False)
    await injector.hold_fault()
    for host in hosts:
        host.resume()


async def cut_host_power(injector, nodes):
    await cut_power(injector, "power_loss", get_hosts(nodes))


async def cut_all_power(injector, nodes):
    if injector.rng.random() < 0.3:
        await cut_power(injector, "blackout", injector.exchange.hosts)


async def cut_power(injector, name, hosts, duration=None):
    exchange = injector.exchange
    hosts = [host for host in hosts if host.is_powered]
    if not injector.model.admit_reboot([n for n in exchange.nodes.values() if n.host in hosts]):
        return
    injector.record_fault(name, hosts)
    for host in hosts:
        host.power_off()
    await injector.hold_fault(duration)
    for host in hosts:
        host.power_on()
        exchange.start_nodes(host)  # Includes the nodes that were added during the outage.


async def add_node(injector, nodes):
    exchange = injector.exchange
    if len(exchange.nodes) < 1.25 * exchange.scenario.peer_count + 8:
        injector.record_fault("join", [exchange.add_node()])


async def remove_node(injector, nodes):
    exchange, node = injector.exchange, nodes[0]
    others = (other for other in exchange.nodes.values() if other.name != node.name)
    remaining = {other.info.credential_name for other in others if not other.is_leaving}
    if len(remaining) >= COPY_COUNT + node.is_leaving and not exchange.get_namesakes(node):
        injector.record_fault("leave", [node])
        await node.leave()


async def replace_node(injector, nodes):
    """Destroy a node permanently, and later add a new one."""
    if injector.model.admit_destruction(nodes[0]):
        injector.record_fault("replace", nodes[:1])
        nodes[0].decommission()
        await injector.hold_fault()
        injector.exchange.add_credential()


def get_hosts(nodes):
    return list(dict.fromkeys(node.host for node in nodes))


FAULTS = {
    "crash": crash_nodes,
    "staggered_crash": crash_in_stages,
    "restart": restart_node,
    "new_address": change_address,
    "pause": pause_processes,
    "slow_process": slow_processes,
    "host_pause": pause_hosts,
    "power_loss": cut_host_power,
    "blackout": cut_all_power,
    "join": add_node,
    "leave": remove_node,
    "replace": replace_node,
}
