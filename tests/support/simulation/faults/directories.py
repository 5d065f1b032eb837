"""Faults of data directories: lost, corrupt, old, moved, cloned, failing and slow."""

import asyncio
import contextlib
import functools

from tests.support.simulation.faults.processes import cut_power, get_hosts


async def wipe_disks(injector, nodes):
    if _wipe_disks(injector, "wipe", nodes[:2]):
        await injector.restart_later(nodes[:2])


async def wipe_and_reboot(injector, nodes):
    """Let a node rejoin with an empty disk, and reboot it just after it has stored a copy."""
    node = nodes[0]
    if not _wipe_disks(injector, "wipe_and_reboot", [node]):
        return
    node.start()
    for _ in range(1000):
        replica = node.drive.image.replica
        if injector.is_stopping or (replica and replica.snapshot.point.index):
            break
        await injector.hold_fault(0.02)
    await cut_power(injector, "power_loss", [node.host])


async def wipe_in_blackout(injector, nodes):
    """Cut the power of a whole group, of which up to two members return with empty disks."""
    exchange = injector.exchange
    names = {member.peer.name for member in injector.get_members(nodes[0])}
    hosts = get_hosts(node for node in exchange.nodes.values() if node.name in names)
    if _wipe_disks(injector, "blackout_and_wipe", nodes[:2]):
        await cut_power(injector, "power_loss", hosts)
        for node in nodes[:2]:
            node.start()


async def corrupt_disk(injector, nodes):
    if _kill_for_damage(injector, "corruption", nodes[:1]):
        nodes[0].drive.corrupt()
        await injector.restart_later(nodes[:1])


def _flip_bit(file_system, path, rng):
    file_system.flip_bit(path, rng.randrange(8 * len(file_system.find_node(path).data)))


def _shorten_file(file_system, path, rng):
    file_system.truncate_file(path, rng.randrange(1, len(file_system.find_node(path).data)))


def _make_unreadable(file_system, path, rng):
    file_system.find_node(path).is_unreadable = True


FILE_DAMAGES = {"flipped bit": _flip_bit, "short": _shorten_file, "unreadable": _make_unreadable}


async def damage_file(injector, nodes):
    """Damage a file of a node, which may be running. It counts until the node has repaired it."""
    node, drive, rng = nodes[0], nodes[0].drive, injector.rng
    if drive.has_damaged_file or not (paths := [path for path, _ in drive.list_files()]):
        return
    if damages := injector.model.admit_damage([node], is_lasting=True):
        injector.record_fault("file_damage", [node])
        drive.loss_time = injector.exchange.scheduler.now
        rng.choice([_flip_bit, _flip_bit, _shorten_file])(drive.file_system, rng.choice(paths), rng)
        while node.drive.has_damaged_file and injector.exchange.nodes.get(node.label) is node:
            await asyncio.sleep(1.0)
        injector.model.end_damage(damages[0])


async def roll_back_disks(injector, nodes):
    backup = injector.take_backup()
    async with _favor_old_copies(injector, nodes[:2]):
        await _restore_backup(injector, "rollback", nodes[:2], backup)


async def restore_old_backup(injector, nodes):
    """Restore disks of any age, which may predate several configurations or a change of group."""
    await _restore_backup(injector, "old_backup", nodes[:2], injector.rng.choice(injector.backups))


async def move_directory(injector, nodes):
    """Restart a node on a copy of its directory, and later usually on the original again."""
    node, copy_time = nodes[0], injector.exchange.scheduler.now
    if not _kill_for_damage(injector, "move", [node]):
        return
    original, node.drive = node.drive, node.copy_drive(_choose_host(injector, node))
    node.start()
    async with _favor_old_copies(injector, [node]):
        is_returning = injector.rng.random() < 0.8
        if is_returning and _kill_for_damage(injector, "move_back", [node], copy_time=copy_time):
            node.drive = original
            await injector.restart_later([node])


async def run_clone(name, injector, nodes):
    """Run a second process with a node's certificate. Finally remove either of the two."""
    exchange, node = injector.exchange, nodes[0]
    if exchange.nodes.get(node.name) is not node or exchange.get_namesakes(node) or node.is_leaving:
        return
    damages = injector.model.admit_damage([node], copy_time=exchange.scheduler.now, is_lasting=True)
    if not damages:
        return
    injector.record_fault(name, [node])
    clone = exchange.add_clone(node, _choose_host(injector, node))
    if name == "empty_clone":
        clone.drive.wipe()
    await injector.hold_fault(injector.rng.choice((0.001, 1.0, 5.0)))
    clone.start()
    await injector.hold_fault()
    are_both_present = node.label in exchange.nodes and clone.label in exchange.nodes
    keeps_clone = injector.rng.random() < 0.3
    if injector.model.requires_service and not injector.model.is_within_limits([node]):
        # The peer was no voter when the fault began. Removing the process that now votes would be
        # a further fault.
        voters = [member for member in injector.get_members(clone) if member.is_voter]
        keeps_clone = any(member.peer.address == clone.address for member in voters)
    if are_both_present and keeps_clone:
        exchange.replace_with_clone(clone)
    else:
        clone.decommission()
    injector.model.end_damage(damages[0])


async def fail_disk_writes(injector, nodes):
    node, drive = nodes[0], nodes[0].drive
    if drive.is_failing or not (damages := injector.model.admit_damage([node], is_lasting=True)):
        return
    injector.record_fault("disk_failure", [node])
    drive.is_failing = True
    await injector.hold_fault()
    node.kill()
    drive.is_failing = False
    injector.model.end_damage(damages[0])
    node.start()


async def slow_disks(injector, nodes):
    injector.record_fault("slow_disk", nodes)
    drives, extra_latency = [node.drive for node in nodes], injector.rng.choice((0.05, 0.3, 2.0))
    for drive in drives:
        drive.mean_latency += extra_latency
    await injector.hold_fault()
    for drive in drives:
        drive.mean_latency -= extra_latency


@contextlib.asynccontextmanager
async def _favor_old_copies(injector, nodes):
    """Wait for writes, and then run the block, which returns `nodes` to old copies.

    Half of the time two other members miss those writes, and then run without the members that
    have them. That is the only way for an old copy to form a majority that lacks a write.
    """
    if injector.rng.random() < 0.5:
        await injector.hold_fault()
        yield
        return
    members = sorted(injector.get_members(nodes[0]), key=lambda member: not member.is_voter)
    others = [injector.exchange.nodes.get(member.peer.name) for member in members]
    others = [node for node in dict.fromkeys(others) if node and node not in nodes]
    lagging, current = others[: 3 - len(nodes)], others[3 - len(nodes) :]
    await injector.hold_fault(injector.rng.uniform(0.1, 5.0))
    injector.record_fault("crash", lagging)
    for node in lagging:
        node.kill()
    await injector.hold_fault(injector.rng.uniform(0.1, 8.0))
    injector.record_fault("crash", current + nodes)
    for node in current + nodes:
        node.kill()
    for node in lagging:
        node.start()
    yield
    for node in nodes:
        node.start()
    await injector.restart_later(current)


def _choose_host(injector, node):
    return node.host if injector.rng.random() < 0.4 else injector.exchange.add_spare_host(node)


def _kill_for_damage(injector, name, nodes, **options):
    if not injector.model.admit_damage(nodes, **options):
        return False
    injector.record_fault(name, nodes)
    for node in nodes:
        node.kill()
    return True


def _wipe_disks(injector, name, nodes):
    if not _kill_for_damage(injector, name, nodes, is_loss=True):
        return False
    for node in nodes:
        node.drive.wipe()
    return True


async def _restore_backup(injector, name, nodes, backup):
    nodes = [node for node in nodes if node.label in backup.images]
    if not (nodes and _kill_for_damage(injector, name, nodes, copy_time=backup.time)):
        return
    for node in nodes:
        node.drive.restore(backup.images[node.label])
        if injector.rng.random() < 0.5:
            node.drive.watermarks.clear()
    await injector.restart_later(nodes)


FAULTS = {
    "wipe": wipe_disks,
    "wipe_and_reboot": wipe_and_reboot,
    "blackout_and_wipe": wipe_in_blackout,
    "corruption": corrupt_disk,
    "file_damage": damage_file,
    "rollback": roll_back_disks,
    "old_backup": restore_old_backup,
    "move": move_directory,
    "clone": functools.partial(run_clone, "clone"),
    "empty_clone": functools.partial(run_clone, "empty_clone"),
    "disk_failure": fail_disk_writes,
    "slow_disk": slow_disks,
}
