"""One end of a simulated TLS connection: an ordered stream of frames."""

import collections

from tests.support.simulation.interface import HEALTHY_INTERFACE
from topicring.transport.backlog import MAX_UNSENT_BYTES, MIN_UNSENT_BYTES, TARGET_DURATION

_SOCKET_BUFFER_BYTES = 1 << 20
_PACKET_OVERHEAD_BYTES = 90  # IP, TCP and TLS headers.
_RETRANSMISSION_TIMEOUT = 0.2
_MAX_REORDERING_DELAY = 1.0
_COALESCING_WINDOW = 1e-5


class SimulatedConnection:
    __slots__ = (
        "_acknowledged_bytes",
        "_arrival_time",
        "_blocked",
        "_delay",
        "_fabric",
        "_has_sent",
        "_is_black_hole",
        "_is_closed",
        "_network",
        "_process",
        "_receiver",
        "_remote",
        "_sent_bytes",
        "_sent_time",
        "_shaped",
        "_transmitted_bytes",
        "_unread_bytes",
        "on_drain",
        "remote_institution",
        "remote_name",
        "shaped_byte_count",
    )

    def __init__(self, network, remote_network):
        self.remote_name = remote_network.name
        self.remote_institution = remote_network.institution
        self._network = network
        self._process = network.process
        self._fabric = network.fabric
        self._delay = self._fabric.get_delay(network.process.host, remote_network.process.host)
        self._remote = self._receiver = self.on_drain = None
        self._is_closed = self._is_black_hole = self._has_sent = False
        self._arrival_time = 0.0  # Of the last event sent; later ones never arrive before it.
        self._unread_bytes = self._sent_bytes = self._acknowledged_bytes = 0
        self._blocked = None  # The events that wait for a partition to heal.
        self._sent_time = self._fabric.scheduler.now
        self._shaped = None  # The events that wait for a `Shaper`.
        self.shaped_byte_count = 0  # What remains of them to be transmitted.
        self._transmitted_bytes = 0  # Of the first of them.
        network.connections[self] = None

    @classmethod
    def open_pair(cls, client_network, server_network, create_receiver):
        client, server = cls(client_network, server_network), cls(server_network, client_network)
        client._remote, server._remote = server, client
        client._schedule_delivery(0, server._accept_connection)
        client._receiver = create_receiver(client)

    @property
    def has_backlog(self):
        if self._shaped is not None and self.shaped_byte_count > self.max_unsent_bytes:
            return True
        return self._unread_bytes > _SOCKET_BUFFER_BYTES

    @property
    def max_unsent_bytes(self):
        shapers = self._process.host.interface.uplink, self._remote._process.host.interface.downlink
        limits = [shaper.get_share() * TARGET_DURATION for shaper in shapers if shaper]
        return int(max(MIN_UNSENT_BYTES, min([MAX_UNSENT_BYTES, *limits])))

    def set_receiver(self, receiver):
        self._receiver = receiver

    def send_frame(self, frame):
        if self._is_closed or not self._process.is_alive:
            return
        fabric, frame = self._fabric, bytes(frame)
        conditions, draw = fabric.conditions, fabric.rng.random
        size = len(frame)
        fabric.frame_count += 1
        fabric.byte_count += size
        self._network.sent_byte_count += size
        if processor := self._process.processor:
            self._process.charge_cpu(processor.costs.frame + size * processor.costs.byte)
        if conditions.reset_rate and draw() < conditions.reset_rate:
            self.reset()
            return
        if self._has_sent:
            if conditions.frame_loss_rate and draw() < conditions.frame_loss_rate:
                return
            if conditions.frame_duplication_rate and draw() < conditions.frame_duplication_rate:
                self._send_out_of_order(frame)
            if conditions.frame_reordering_rate and draw() < conditions.frame_reordering_rate:
                self._send_out_of_order(frame)
                return
        self._has_sent = True
        if conditions.packet_loss_rate and draw() < conditions.packet_loss_rate:
            self.stall(_RETRANSMISSION_TIMEOUT * fabric.rng.choice((1, 1, 1, 3, 7)))
        if conditions.stall_rate and draw() < conditions.stall_rate:
            self.stall(conditions.max_stall * draw())
        self._unread_bytes += size
        self._sent_bytes += size
        self._schedule_delivery(size, self._remote._receive_frame, frame)

    def get_queued_bytes(self):
        return max(0, self._unread_bytes - self._transmitted_bytes - _SOCKET_BUFFER_BYTES)

    def get_stream_offsets(self):
        return self._acknowledged_bytes + self._transmitted_bytes, self._sent_bytes

    def get_received_bytes(self):
        return self._remote.get_stream_offsets()[0]

    def probe_congestion(self):
        """The simulated network has no TCP."""

    def get_missing_bytes(self):
        shaped = self._remote._shaped
        return max(0, shaped[0][0] - self._remote._transmitted_bytes) if shaped else 0

    def close(self):
        if not self._is_closed and self._process.is_alive:
            self._close_locally()
            self._schedule_delivery(0, self._remote._close_locally)

    def stall(self, duration):
        """Deliver nothing that is sent from now on until `duration` seconds have passed."""
        self._arrival_time = max(self._arrival_time, self._fabric.scheduler.now + duration)

    def reset(self):
        """Close both ends, and lose the frames in flight."""
        if self._blocked is not None:  # The other end learns of it only after the partition.
            self._blocked.clear()
            self.close()
            return
        self._close_locally()
        self._remote._close_locally()

    def drop_all_traffic(self):
        """Become a black hole in both directions, as when a firewall loses its state."""
        self._is_black_hole = self._remote._is_black_hole = True

    def close_remote_end(self):
        """This end stays open until its next frame is answered with a reset."""
        self._remote._close_locally()

    def handle_process_exit(self):
        self._close_locally()
        if self._process.host.is_powered:
            self._schedule_delivery(0, self._remote._close_locally)

    def retransmit(self):
        blocked, self._blocked = self._blocked, None
        self.stall(self._fabric.rng.expovariate(1 / _RETRANSMISSION_TIMEOUT))
        for event in blocked:
            self._schedule_delivery(*event)

    def transmit_bytes(self, size):
        """Pass `size` bytes through the `Shaper`. Return whether any remain."""
        shaped = self._shaped
        self.shaped_byte_count -= size
        self._transmitted_bytes += size
        while shaped and self._transmitted_bytes >= shaped[0][0] + _PACKET_OVERHEAD_BYTES:
            event = shaped.popleft()
            self._transmitted_bytes -= event[0] + _PACKET_OVERHEAD_BYTES
            self._propagate_event(*event)
        self._sent_time = self._fabric.scheduler.now
        is_abandoned = self._is_closed and self.shaped_byte_count > _SOCKET_BUFFER_BYTES
        if shaped and (is_abandoned or self._remote._is_closed):
            shaped.clear()
            self._propagate_event(0, self._remote._close_locally)
        if not shaped:
            self._shaped, self.shaped_byte_count, self._transmitted_bytes = None, 0, 0
        self._check_drain()
        return bool(shaped)

    def _check_drain(self):
        if self.on_drain is not None and not self.has_backlog:
            on_drain, self.on_drain = self.on_drain, None
            scheduler = self._fabric.scheduler
            scheduler.deliver_at(scheduler.now, self._process, on_drain)

    def _schedule_delivery(self, size, callback, *args):
        """Call `callback` at the remote end, in stream order, once `size` bytes have arrived."""
        fabric = self._fabric
        host, remote_host = self._process.host, self._remote._process.host
        shaper = None
        is_healthy = host.interface is remote_host.interface is HEALTHY_INTERFACE
        if not is_healthy and host is not remote_host:
            shaper = self._apply_interfaces(size, host.interface, remote_host.interface)
        self._sent_time = fabric.scheduler.now
        if self._is_black_hole:
            return
        if self._blocked is None and fabric.partitions and self._is_partitioned():
            self._block_stream()
        if self._blocked is not None:
            self._blocked.append((size, callback, *args))
        elif shaper is None and self._shaped is None:
            self._propagate_event(size, callback, *args)
        else:
            self.shaped_byte_count += size + _PACKET_OVERHEAD_BYTES
            if self._shaped is None:
                self._shaped = collections.deque()
                shaper.add_connection(self)
            self._shaped.append((size, callback, *args))

    def _apply_interfaces(self, size, local, remote):
        """Apply the faults of both ends' interfaces to one event. Return the slower `Shaper`."""
        fabric = self._fabric
        idle_time = fabric.scheduler.now - max(self._sent_time, self._remote._sent_time)
        idle_timeout = min(local.idle_timeout, remote.idle_timeout)
        if min(idle_time, self._network.keepalive_interval) > idle_timeout:
            self.drop_all_traffic()
        if self._blocked is None and size > min(local.max_frame_bytes, remote.max_frame_bytes):
            self._block_stream()
        if local.extra_delay:
            self.stall(self._delay + local.extra_delay)
        if local.packet_loss_rate and fabric.rng.random() < local.packet_loss_rate:
            self.stall(_RETRANSMISSION_TIMEOUT + 3 * self._delay + 2 * local.extra_delay)
        shapers = filter(None, (local.uplink, remote.downlink))
        return min(shapers, key=lambda shaper: shaper.bytes_per_second, default=None)

    def _block_stream(self):
        self._blocked = []
        self._fabric.blocked_connections.append(self)

    def _propagate_event(self, size, callback, *args):
        fabric, remote = self._fabric, self._remote
        scheduler, conditions = fabric.scheduler, fabric.conditions
        duration = size / conditions.bytes_per_second
        time = max(scheduler.now, self._process.busy_until)
        time += self._delay * (1.0 + conditions.jitter * fabric.rng.random())
        # Small frames that queue behind another arrive with it, as in one read from a socket.
        if time < self._arrival_time:
            time = self._arrival_time
        if duration > _COALESCING_WINDOW:
            time += duration
        self._arrival_time = time
        if remote._process.host.is_powered and not remote._process.host.is_paused:
            self._acknowledged_bytes += size  # Early by a round trip.
        if not remote._is_closed:
            scheduler.deliver_at(time, remote._process, callback, *args)
        elif remote._process.host.is_powered and not self._is_closed:
            scheduler.deliver_at(
                time, scheduler.driver, remote._schedule_delivery, 0, self._close_locally
            )

    def _is_partitioned(self):
        return self._fabric.is_blocked(self._process.name, self._remote._process.name)

    def _send_out_of_order(self, frame):
        if self._is_black_hole or self._is_partitioned():
            return
        scheduler, remote = self._fabric.scheduler, self._remote
        time = max(scheduler.now + self._delay, self._arrival_time)
        time += _MAX_REORDERING_DELAY * self._fabric.rng.random()
        self._unread_bytes += len(frame)
        scheduler.deliver_at(time, remote._process, remote._receive_frame, frame)

    def _accept_connection(self):
        if self._network.create_receiver is None:
            self.close()
        elif not self._is_closed:
            self._receiver = self._network.create_receiver(self)

    def _receive_frame(self, frame):
        self._remote._unread_bytes -= len(frame)
        if self._remote.on_drain is not None:
            self._remote._check_drain()
        if not self._is_closed:
            self._fabric.scheduler.trace.update(frame)
            if processor := self._process.processor:
                self._process.charge_cpu(processor.costs.frame + len(frame) * processor.costs.byte)
            self._receiver.handle_frame(frame)

    def _close_locally(self):
        if not self._is_closed:
            self._is_closed = True
            del self._network.connections[self]
            self._process.call_soon(self._notify_close)

    def _notify_close(self):
        receiver, self._receiver = self._receiver, None
        if receiver is not None:
            receiver.handle_close()
