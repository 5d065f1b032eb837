"""Old disks and memory snapshots beyond the fault model. One of them ends a random run.

Each leaves a current copy of every range, so that no acknowledged write may be lost.
"""

import asyncio
import contextlib
import math
from unittest import mock

from tests.support.simulation.election_operator import attempt_election
from tests.support.simulation.gateways import check_gateways
from tests.support.simulation.history import ViolationError
from tests.support.simulation.memory_snapshot import CLOCK_MODES, MemorySnapshot
from tests.support.simulation.recoveries import SYNC_DELAY
from tests.support.simulation.recovery_operator import recover_ranges
from topicring.model.errors import TopicringError
from topicring.model.request_id import generate_request_id
from topicring.model.ring import COPY_COUNT
from topicring.recovery.copies import describe_stored_copy

_NOTICE_DELAY = 3.0
_REPAIR_DELAY = 60.0  # After which the operator runs `recover`.


async def run_rollback_fault(exchange, workload):
    rng = exchange.scheduler.create_rng("rollback")
    await asyncio.sleep(SYNC_DELAY)
    await exchange.wait_until_converged()
    await ROLLBACK_FAULTS[exchange.scenario.recovery_fault](exchange, rng, workload)
    await exchange.wait_until_converged()


async def _resume_memory_snapshot(exchange, rng, workload):
    nodes = [
        node
        for node in exchange.nodes.values()
        if node.host.processes == [node.process]
        and node.replica
        and _has_majority_without(exchange, node.replica.log.configuration, node)
    ]
    if nodes and rng.random() < 0.6:
        await _resume_old_process(exchange, rng, workload, rng.choice(nodes))
    else:
        await _restore_recent_disk(exchange, rng, workload)


async def _resume_old_process(exchange, rng, workload, node):
    """Resume any member from a snapshot that is over 15 s old. It must give up its id."""
    workload.resume()
    await asyncio.sleep(rng.uniform(0, 3))
    if (replica := node.replica) is not None:
        exchange.counters["fault.process_snapshot"] += 1
        snapshot = MemorySnapshot(exchange, node, rng.choice(CLOCK_MODES))
        if await snapshot.continue_term():
            exchange.counters["fault.snapshot_of_current_term"] += 1
        await asyncio.sleep(rng.uniform(18, 40))
        _restart_followers(exchange, node, replica.identity.group_id)
        snapshot.restore()
        await exchange.wait_until(lambda: node.replica is not replica)
        await asyncio.sleep(5)
        node.host.synchronize_wall_clock()
    await workload.stop()


def _restart_followers(exchange, restored, group_id):
    """Their new processes know nothing of the rounds that `restored` is about to forget."""
    rng = exchange.scheduler.create_rng("restarted followers")
    for node in exchange.get_group_nodes(group_id):
        if node is not restored and rng.random() < 0.5:
            node.kill()
            node.start()


async def _restore_recent_disk(exchange, rng, workload):
    """Roll back a follower's disk and watermark together, so that it keeps its member id."""
    node = rng.choice([node for node in exchange.nodes.values() if not node.is_leader])
    workload.resume()
    await asyncio.sleep(rng.uniform(0, 3))
    image, watermarks = node.drive.image, dict(node.drive.watermarks)
    membership = node.replica and (node.replica, node.replica.log.term)
    await asyncio.sleep(rng.uniform(1, 10))
    # Only the leader of the same term can notice it.
    if node.replica and not node.is_leader and membership == (node.replica, node.replica.log.term):
        exchange.counters["fault.memory_snapshot"] += 1
        log, member_id = node.replica.log, node.replica.identity.member_id
        _, last_index = describe_stored_copy(image.replica, node.info).last_position
        leader = exchange.nodes[log.leader.peer.name].replica.log if log.leader else log
        is_observed = leader.get_member_health(member_id).synced_index > last_index
        node.kill()
        node.drive.restore(image)
        node.drive.watermarks.update(watermarks)
        node.start()
        notice = asyncio.ensure_future(_is_still_leading(log.leader and leader, log.term))
        if not _has_majority_without(exchange, log.configuration, node):
            await asyncio.sleep(_REPAIR_DELAY)
            identity, nodes = node.stored_identity, exchange.nodes.values()
            # While `node` keeps its id, the group has a majority. No fork justifies `--keep`.
            has_lost_id = identity is None or identity.member_id != member_id
            if has_lost_id and not all(node.is_ready for node in nodes):
                await recover_ranges(
                    exchange, next(other_node for other_node in nodes if other_node is not node)
                )
        if is_observed:
            await exchange.wait_until(lambda: _has_new_id_or_term(node, member_id, log.term))
        if is_observed and await notice:
            await exchange.wait_until(lambda: _has_new_id_or_term(node, member_id, math.inf))
    await asyncio.sleep(5)
    await workload.stop()


async def _is_still_leading(log, term):
    """Return whether `log` leads `term` long enough to hear from a member that starts now."""
    await asyncio.sleep(_NOTICE_DELAY)
    return bool(log) and log.is_leader and log.term == term


def _has_new_id_or_term(node, member_id, term):
    """A leader that hands over before `node` has restarted cannot notice its rollback."""
    replica = node.replica
    return replica and (replica.identity.member_id != member_id or replica.log.term > term)


def _has_majority_without(exchange, configuration, node):
    """A destroyed voter keeps its slot until another peer replaces it."""
    names = {member.peer.name for member in configuration.get_slots()}
    return 2 * len(names.intersection(exchange.nodes) - {node.name}) > len(names)


async def _restore_majority(exchange, rng, workload):
    """All members of a group but one voter restart on old disks, under load."""
    images = {node: node.drive.image for node in exchange.nodes.values()}
    logs = [node.replica.log for node in images if node.replica]
    old_voter_names = {slot.peer.name for log in logs for slot in log.configuration.get_slots()}
    workload.resume()
    await asyncio.sleep(rng.uniform(1, 15))
    await workload.stop()
    await asyncio.sleep(SYNC_DELAY)
    await exchange.wait_until_converged()
    log = rng.choice(list(images)).replica.log
    intact = None
    # A destroyed voter keeps its slot until another peer replaces it. And the old disks must list
    # the intact one as a voter, or all of their voters are rolled back, which nothing can detect.
    while intact is None or intact.name not in old_voter_names:
        intact = exchange.nodes.get(rng.choice(log.configuration.get_slots()).peer.name)
    damaged = [x for x in exchange.get_group_nodes(log.identity.group_id) if x is not intact]
    exchange.counters["fault.old_majority"] += 1
    intact.process.pause()
    _restore_disks({node: images[node] for node in damaged}, rng.random() < 0.5)
    workload.resume()
    await asyncio.sleep(rng.uniform(0, 30))
    intact.process.resume()
    await workload.stop()
    await _recover_if_blocked(exchange, [intact])


async def _form_second_group(exchange, rng, workload):
    """The 3 founders reboot on their first disks while all others are paused.

    Their operator falsely confirms those disks, which forks the log.
    """
    images = exchange.founder_images
    others = [node for node in exchange.nodes.values() if node not in images]
    group_ids = {node.stored_identity.group_id for node in others}
    if len(images) != COPY_COUNT or not all(
        exchange.nodes.get(node.name) is node and node.stored_identity.group_id in group_ids
        for node in images
    ):
        await _restore_majority(exchange, rng, workload)
        return
    await check_gateways(exchange, workload)  # Replaces seeds that have all moved.
    await workload.check_service()
    await asyncio.sleep(SYNC_DELAY)
    monitor, observe_replica = exchange.monitor, exchange.monitor.observe_replica

    def observe_first_history(replica):
        if any(replica is node.replica for node in others):
            observe_replica(replica)

    with mock.patch.object(monitor, "observe_replica", observe_first_history):
        for node in others:
            node.process.pause()
        _restore_disks(images, keeps_watermarks=False)
        await asyncio.sleep(rng.uniform(5, 40))
        if any(node.is_ready for node in images):
            raise ViolationError("the restored founders serve without a confirmation")
        await attempt_election(founder := rng.choice(list(images)))
        if founder.is_ready:
            exchange.counters["fault.second_group"] += 1
            if rng.random() < 0.7:  # The history lacks this deletion, which must not survive.
                key = rng.choice(workload.client.history.keys)
                request_id = generate_request_id(founder.host.get_wall_time(), rng)
                deletion = founder.peer.coordinator.delete([key], None, request_id, 5.0)
                with contextlib.suppress(TopicringError):
                    await founder.process.run(deletion)
            if rng.random() < 0.3:  # Under new ids, the founders cannot tell which side is stale.
                _restore_disks({node: node.drive.image for node in images}, keeps_watermarks=False)
                await asyncio.sleep(rng.uniform(0, 20))
                await attempt_election(founder)
        for node in others:
            node.process.resume()
        await _recover_if_blocked(exchange, others)
        await exchange.wait_until_converged()
    for node in images:
        observe_replica(node.replica)


def _restore_disks(images, keeps_watermarks):
    for node, image in images.items():
        node.kill()
        node.drive.restore(image)
        if not keeps_watermarks:
            node.drive.watermarks.clear()
    for node in images:
        node.start()


async def _recover_if_blocked(exchange, intact_nodes):
    await asyncio.sleep(_REPAIR_DELAY)
    if not all(node.is_ready for node in exchange.nodes.values()):
        await recover_ranges(exchange, intact_nodes[0], [node.name for node in intact_nodes])


ROLLBACK_FAULTS = {
    "memory_snapshot": _resume_memory_snapshot,
    "old_majority": _restore_majority,
    "second_group": _form_second_group,
}
