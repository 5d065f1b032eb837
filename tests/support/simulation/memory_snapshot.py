"""A snapshot of a running peer's memory, disk, watermark and clocks, as a hypervisor takes it."""

from tests.support.simulation.host import Host

# How the host's clocks read after the restore.
CLOCK_MODES = ("unchanged", "wall_corrected", "both_advanced")


class MemorySnapshot:
    """The frozen process is the snapshot. The node goes on in a second one, under the same id.

    The node must be alone on its host.
    """

    def __init__(self, exchange, node, clock_mode):
        self._exchange, self._node, self._clock_mode = exchange, node, clock_mode
        self._state = node.drive, node.process, node.network, node.peer
        host, network = node.host, node.network
        drive = node.copy_drive(_copy_host(host))
        drive.watermarks.update(node.drive.watermarks)

        is_stopped = clock_mode != "both_advanced"
        host.pause(stop_clock=is_stopped, stop_wall_clock=is_stopped)
        self._create_receiver, network.create_receiver = network.create_receiver, None
        for connection in list(network.connections):
            connection.close_remote_end()
        node.drive, node.process, node.peer = drive, None, None
        node.start()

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


def _copy_host(host):
    copy = Host(host.scheduler, host.name, host.region, host.drift, host.institution)
    copy.boot_count, copy.wall_clock_error = host.boot_count, host.wall_clock_error
    copy.set_time(host.get_time())
    return copy
