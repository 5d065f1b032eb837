"""A snapshot of a running peer's memory, disk, watermark and clocks, as a hypervisor takes it."""

import asyncio
from types import SimpleNamespace

from tests.support.simulation.host import Host
from topicring.protocol.raft_messages import VoteRequest
from topicring.raft.core.campaign import build_vote

# How the host's clocks read after the restore.
CLOCK_MODES = ("unchanged", "wall_corrected", "both_advanced")


class MemorySnapshot:
    """The frozen process is the snapshot. The node goes on in a second one, under the same id.

    The node must be alone on its host.
    """

    def __init__(self, exchange, node, clock_mode, joint_nodes=()):
        """Its links to `joint_nodes`, which get snapshots at the same time, stay open."""
        self._exchange, self._node, self._clock_mode = exchange, node, clock_mode
        self._state = node.drive, node.process, node.network, node.peer
        self._replica = node.replica
        host, network = node.host, node.network
        drive = node.copy_drive(_copy_host(host))
        drive.watermarks.update(node.drive.watermarks)

        is_stopped = clock_mode != "both_advanced"
        host.pause(stop_clock=is_stopped, stop_wall_clock=is_stopped)
        self._create_receiver, network.create_receiver = network.create_receiver, None
        for connection in list(network.connections):
            if all(connection.remote_name != other.name for other in joint_nodes):
                connection.close_remote_end()
        node.drive, node.process, node.peer = drive, None, None
        node.start()

    async def continue_term(self):
        """Let the second process lead the term of the first, which a restart alone would end.

        The snapshot then reuses positions of its own term. Return whether that was in time.
        """
        node, replica = self._node, self._replica
        frozen = replica and replica.log._node
        if not (frozen and frozen.leader) or frozen.leader.tracker.electors:
            return False
        for _ in range(100):
            await asyncio.sleep(0.01)
            if node.replica and node.replica.log._is_running and not node.replica.log.is_suspended:
                return await node.process.run(_take_over_term(node.replica.log, frozen))
        return False

    def restore(self):
        """End the second process without a trace, and resume the first."""
        node = self._node
        node.host.power_off()
        node.drive, node.process, node.network, node.peer = self._state
        node.network.create_receiver = self._create_receiver
        self._exchange.fabric.listeners[node.address] = node.network
        node.host.resume()
        if self._clock_mode == "wall_corrected":
            node.host.synchronize_wall_clock()


async def _take_over_term(driver, frozen):
    local, frozen_log, now = driver._local, frozen.local.log, driver._runtime.get_time()
    if (local.id, local.term, local.leader_id) != (frozen.local.id, frozen.local.term, None):
        return False
    if unsynced_indices := range(local.log.last_index + 1, frozen_log.last_index + 1):
        local.log.append(list(map(frozen_log.get_entry, unsynced_indices)))
    vote = build_vote(local, VoteRequest(local.term, 0, False, 0, 0), now)
    campaign = SimpleNamespace(
        get_electors=dict,
        votes={local.id: vote},
        lease_horizons={0: now + vote.lease_horizon},
        released_id=None,
    )
    driver._node._become_leader(campaign, now)
    driver._node.leader._sender.round = frozen.leader._sender.round
    driver._finish_event()
    return True


def _copy_host(host):
    copy = Host(host.scheduler, host.name, host.region, host.drift, host.institution)
    copy.boot_count, copy.wall_clock_error = host.boot_count, host.wall_clock_error
    copy.set_time(host.get_time())
    return copy
