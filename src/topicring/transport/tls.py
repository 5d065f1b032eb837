"""The real network: frames over TCP with mutual TLS 1.3.

Connections drive `ssl.SSLObject` themselves, because the event loop's TLS layer can neither defer
a handshake nor release the buffers that one large frame has grown (journal/peer-transport.md).
"""

import asyncio
import contextlib
import logging
import random
import socket
import ssl
import struct
import time
import weakref
from collections.abc import Callable
from typing import Any

from topicring.model.errors import InvalidRequestError
from topicring.runtime.environment import SystemRuntime
from topicring.runtime.proxies import ProxySettings
from topicring.runtime.tasks import TaskSet
from topicring.transport.address import parse_address
from topicring.transport.backlog import (
    INITIAL_UNSENT_BYTES,
    MAX_UNSENT_BYTES,
    adapt_unsent_limit,
    compute_poll_interval,
)
from topicring.transport.congestion import probe_congestion
from topicring.transport.expiry import ExpiryTimer
from topicring.transport.frames import LENGTH, LENGTH_BYTES, FrameReader, ProtocolError
from topicring.transport.network import (
    KEEPALIVE_IDLE,
    InvalidCertificateError,
    Receiver,
    ReceiverFactory,
    Traffic,
)
from topicring.transport.resolver import Resolver
from topicring.transport.shared_port import SERVER_NAMES, PassedListener
from topicring.transport.sockets import (
    bind_sockets,
    connect_socket,
    count_unacknowledged_bytes,
    count_unsent_bytes,
    is_ip_address,
    limit_connection_count,
    open_tunnel,
)
from topicring.transport.tls_stream import RECORD_BYTES, Buffer, TlsStream, split_into_records
from topicring.trust.names import identify_peer

logger = logging.getLogger(__name__)

# A frame sent this soon after another shares a write with the rest of its loop iteration.
COALESCING_WINDOW = 0.0005
HANDSHAKE_TIMEOUT = 10.0
MAX_HANDSHAKE_BYTES = 1 << 16
MAX_QUEUED_HANDSHAKES = 2048
# For accepted connections that have not presented a certificate yet.
HANDSHAKE_DESCRIPTOR_SHARE = 1 / 8
FLUSH_TIMEOUT = 5.0
# The kernel would otherwise accept megabytes for a slow path, which `get_queued_bytes` cannot see.
MAX_UNSENT_KERNEL_BYTES = 256 << 10
# Missing in builds of Python with old kernel headers.
_TCP_NOTSENT_LOWAT = getattr(socket, "TCP_NOTSENT_LOWAT", 25)
KEEPALIVE_INTERVAL = 10  # Between unanswered probes. After 9, the kernel closes the connection.
# OpenSSL's X509_V_ERR_CERT_NOT_YET_VALID and X509_V_ERR_CERT_HAS_EXPIRED.
_DATE_ERROR_CODES = (9, 10)
_pack_length, _get_time = LENGTH.pack, SystemRuntime.get_time


class TlsNetwork:
    def __init__(
        self,
        listen_address: str | PassedListener | None,
        server_context: ssl.SSLContext,
        client_context: ssl.SSLContext,
        proxies: ProxySettings | None = None,
    ) -> None:
        self._proxies = proxies
        self.replace_contexts(server_context, client_context)
        self._listen_address = listen_address
        self._close_callbacks: list[Callable[[], object]] = []
        self._pacer = _HandshakePacer()
        self._expiry_timer = ExpiryTimer()
        self._resolver = Resolver()
        self.traffic = Traffic()
        self._connections: weakref.WeakSet[_TlsConnection] = weakref.WeakSet()

    def replace_contexts(
        self, server_context: ssl.SSLContext, client_context: ssl.SSLContext
    ) -> None:
        """Use these contexts for new connections."""
        for context in (server_context, client_context):
            if context.verify_mode != ssl.CERT_REQUIRED:
                raise ValueError(f"verify_mode must be CERT_REQUIRED, got {context.verify_mode!r}")
            context.minimum_version = ssl.TLSVersion.TLSv1_3
        self._server_context = server_context
        self._client_context = client_context

    def close_connections(self, period: float) -> None:
        """Close each current connection at a random time within `period` seconds."""
        for connection in self._connections:
            delay = random.SystemRandom().uniform(0, period)
            asyncio.get_running_loop().call_later(delay, connection.close)

    async def listen(self, create_receiver: ReceiverFactory) -> None:
        loop, source = asyncio.get_running_loop(), self._listen_address

        def create_protocol() -> _TlsConnection:
            return self._create_connection(self._server_context, create_receiver, None)

        def accept_connection(listener: PassedListener, tasks: TaskSet) -> None:
            with contextlib.suppress(OSError):
                tasks.spawn(_open_accepted(create_protocol, listener.accept()[0]))

        if isinstance(source, PassedListener):
            loop.add_reader(source, accept_connection, source, TaskSet(is_critical=False))
            self._close_callbacks.append(lambda: loop.remove_reader(source))
        elif source is not None:
            for bound in await bind_sockets(*parse_address(source)):
                server = await loop.create_server(
                    create_protocol, sock=bound, backlog=MAX_QUEUED_HANDSHAKES
                )
                self._close_callbacks.append(server.close)

    async def connect(
        self, address: str, create_receiver: ReceiverFactory, worker_number: int = 1
    ) -> None:
        loop = asyncio.get_running_loop()
        outcome: asyncio.Future[OSError | None] = loop.create_future()

        def create_protocol() -> _TlsConnection:
            server_name = SERVER_NAMES.get(worker_number)
            return self._create_connection(
                self._client_context, create_receiver, outcome, server_name
            )

        try:
            host, port = parse_address(address)
            if self._proxies and (proxy := self._proxies.find_proxy(f"https://{address}")):
                connected = await open_tunnel(proxy, address, self._resolver)
                _, connection = await loop.create_connection(create_protocol, sock=connected)
            elif is_ip_address(host):  # It needs no resolver thread.
                _, connection = await loop.create_connection(create_protocol, host, port)
            else:
                connected = await connect_socket(await self._resolver.resolve_host(host, port))
                _, connection = await loop.create_connection(create_protocol, sock=connected)
        except (InvalidRequestError, ValueError) as error:
            raise OSError(str(error)) from error
        # Not in `connection_made`: uvloop closes a cancelled connection without notifying it.
        connection.schedule_handshake_step()
        try:
            if failure := await outcome:
                raise failure
        except asyncio.CancelledError:
            connection.close()
            raise

    async def close(self) -> None:
        while self._close_callbacks:
            self._close_callbacks.pop()()

    def _create_connection(
        self,
        context: ssl.SSLContext,
        create_receiver: ReceiverFactory,
        outcome: asyncio.Future[OSError | None] | None,
        server_name: str | None = None,
    ) -> "_TlsConnection":
        connection = _TlsConnection(
            context,
            self._pacer,
            self._expiry_timer,
            self.traffic,
            create_receiver,
            outcome,
            server_name,
        )
        self._connections.add(connection)
        return connection


async def _open_accepted(
    create_protocol: Callable[[], asyncio.Protocol], accepted: socket.socket
) -> None:
    with contextlib.suppress(OSError):  # The dialer has given up.
        await asyncio.get_running_loop().connect_accepted_socket(create_protocol, accepted)


class _HandshakePacer:
    """Runs one handshake step per loop iteration, so that a burst of them starves no open link."""

    def __init__(self) -> None:
        self._steps: dict[Callable[[], None], None] = {}
        self._accepted: dict[_TlsConnection, None] = {}  # In their handshake, oldest first.

    def add_accepted(self, connection: "_TlsConnection") -> None:
        self._accepted[connection] = None
        limit = limit_connection_count(MAX_QUEUED_HANDSHAKES, HANDSHAKE_DESCRIPTOR_SHARE)
        if len(self._accepted) > limit:
            next(iter(self._accepted)).close()

    def remove_accepted(self, connection: "_TlsConnection") -> None:
        self._accepted.pop(connection, None)

    def schedule_step(self, step: Callable[[], None]) -> None:
        if not self._steps:
            asyncio.get_running_loop().call_soon(self._run_step)
        elif len(self._steps) >= MAX_QUEUED_HANDSHAKES:
            del self._steps[next(iter(self._steps))]  # That handshake will time out.
        self._steps[step] = None

    def _run_step(self) -> None:
        # Newest first: under overload, the oldest would time out before its next step.
        step, _ = self._steps.popitem()
        if self._steps:
            asyncio.get_running_loop().call_soon(self._run_step)
        step()


class _TlsConnection(TlsStream):
    """One connection. `outcome` receives the result of the handshake; the server side has none."""

    # Each connection is cold when its frame arrives, and slots keep its state in one allocation.
    __slots__ = (
        "__weakref__",
        "_check_offset",
        "_coalesce_until",
        "_coalesced",
        "_create_receiver",
        "_expiry_timer",
        "_handshake_timer",
        "_has_partial_frame",
        "_has_partial_record",
        "_is_closed",
        "_outcome",
        "_pacer",
        "_reader",
        "_received_bytes",
        "_receiver",
        "_sent_bytes",
        "_traffic",
        "has_backlog",
        "max_unsent_bytes",
        "on_drain",
        "remote_institution",
        "remote_name",
    )
    _handshake_timer: asyncio.TimerHandle

    def __init__(
        self,
        context: ssl.SSLContext,
        pacer: _HandshakePacer,
        expiry_timer: ExpiryTimer,
        traffic: Traffic,
        create_receiver: ReceiverFactory,
        outcome: asyncio.Future[OSError | None] | None,
        server_name: str | None,
    ) -> None:
        super().__init__(context, outcome is None, server_name)
        self.remote_name = self.remote_institution = ""
        self.has_backlog = False
        self.max_unsent_bytes = INITIAL_UNSENT_BYTES
        self.on_drain: Callable[[], None] | None = None
        self._check_offset = INITIAL_UNSENT_BYTES  # No backlog is possible up to these sent bytes.
        self._pacer = pacer
        self._expiry_timer = expiry_timer
        self._traffic = traffic
        self._create_receiver = create_receiver
        self._outcome = outcome
        self._receiver: Receiver | None = None
        self._reader: FrameReader | None = None
        self._has_partial_frame = False
        self._has_partial_record = True  # OpenSSL may hold the start of one.
        self._is_closed = False
        self._coalesced: bytearray | None = None
        self._coalesce_until = 0.0
        self._sent_bytes = self._received_bytes = 0

    def set_receiver(self, receiver: Receiver) -> None:
        if self._reader is None:  # The connection has closed already.
            asyncio.get_running_loop().call_soon(receiver.handle_close)
        else:
            self._receiver, self._reader.handle_frame = receiver, receiver.handle_frame

    def send_frame(self, frame: bytes) -> None:
        data, now = _pack_length(len(frame)) + frame, _get_time()
        if now < self._coalesce_until or self._coalesced is not None or len(data) > RECORD_BYTES:
            self._coalesce_frame(data)
        elif not self._transport.is_closing():
            self._tls.write(data)
            self._transport.write(record := self._outgoing.read())
            self._sent_bytes += len(record)
            self._traffic.sent_bytes += len(record)
            if self._sent_bytes > self._check_offset:
                self._check_backlog()
        self._coalesce_until = now + COALESCING_WINDOW

    def get_queued_bytes(self) -> int:
        return 0 if self._is_closed else self._transport.get_write_buffer_size()

    def get_stream_offsets(self) -> tuple[int, int]:
        self._flush_frames()
        return self._sent_bytes - count_unacknowledged_bytes(self._transport), self._sent_bytes

    def get_received_bytes(self) -> int:
        return self._received_bytes

    def probe_congestion(self) -> bool | None:
        return probe_congestion(self._transport)

    def get_missing_bytes(self) -> int:
        return self._reader.missing_bytes if self._reader and self._has_partial_frame else 0

    def close(self) -> None:
        # Frames carry their length, so truncation is harmless and no close_notify is needed.
        if self._is_closed:
            return
        loop = asyncio.get_running_loop()
        self._flush_frames()
        self._transport.close()
        if self.get_queued_bytes():
            loop.call_later(FLUSH_TIMEOUT, self._transport.abort)
        self._is_closed = True
        self._expiry_timer.remove_callback(self.close)
        self._end_handshake(ConnectionResetError("connection closed during the TLS handshake"))
        if self._receiver is not None:
            loop.call_soon(self._receiver.handle_close)
        # Break the reference cycles, so that OpenSSL's memory is freed without a collection.
        self._receiver = self._reader = self.on_drain = None

    def reset(self) -> None:
        if not self._transport.is_closing():
            tcp_socket = self._transport.get_extra_info("socket")
            tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            self._transport.abort()
        self.close()

    def schedule_handshake_step(self) -> None:
        self._pacer.schedule_step(self._advance_handshake)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        tcp_socket = transport.get_extra_info("socket")
        tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, KEEPALIVE_IDLE)
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, KEEPALIVE_INTERVAL)
        tcp_socket.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, MAX_UNSENT_KERNEL_BYTES)
        self._handshake_timer = asyncio.get_running_loop().call_later(HANDSHAKE_TIMEOUT, self.close)
        if self._outcome is None:
            self._pacer.add_accepted(self)

    def connection_lost(self, exc: Exception | None) -> None:
        self.close()

    def data_received(self, data: Buffer) -> None:
        if self._reader is None:
            self._receive_handshake_data(data)
            return
        if len(data) > RECORD_BYTES:
            for chunk in split_into_records(data):
                self.data_received(chunk)
            return
        incoming = self._incoming
        self._traffic.received_bytes += (byte_count := incoming.write(data))
        self._received_bytes += byte_count
        try:
            # Each read returns a whole record, so no plaintext stays behind in OpenSSL.
            while (byte_count := incoming.pending) and self._receiver is not None:
                max_bytes = RECORD_BYTES if self._has_partial_record else byte_count
                plaintext = self._tls.read(max_bytes)
                self._has_partial_record = False
                frame = plaintext[LENGTH_BYTES:]
                # Most records hold exactly one frame, and can bypass the reader.
                if plaintext.startswith(_pack_length(len(frame))) and not self._has_partial_frame:
                    self._receiver.handle_frame(frame)
                elif plaintext and (reader := self._reader) is not None:
                    reader.feed_data(plaintext)
                    self._has_partial_frame = reader.has_partial_frame
                else:
                    self.close()
        except ssl.SSLWantReadError:
            self._has_partial_record = True
        except (ssl.SSLError, ProtocolError) as error:
            # In TLS 1.3, a client's handshake ends before the server checks its certificate.
            reason = getattr(error, "reason", None) or ""
            if "_ALERT_" in reason and self._receiver is not None:
                receiver, self._receiver = self._receiver, None
                rejection = reason.partition("_ALERT_")[2].replace("_", " ").lower()
                asyncio.get_running_loop().call_soon(receiver.handle_close, rejection)
            else:
                logger.warning("closing the connection to %s: %s", self.remote_name, error)
            self.close()

    def _coalesce_frame(self, data: bytes) -> None:
        if len(data) > RECORD_BYTES:
            self._flush_frames()
            self._write_frames(data)
        elif self._coalesced is None:
            self._coalesced = bytearray(data)
            asyncio.get_running_loop().call_soon(self._flush_frames)
        else:
            self._coalesced += data
            if len(self._coalesced) > RECORD_BYTES:
                self._flush_frames()

    def _flush_frames(self) -> None:
        data, self._coalesced = self._coalesced, None
        if data is not None:
            self._write_frames(data)

    def _write_frames(self, data: Buffer) -> None:
        self._sent_bytes += (byte_count := self._write_records(data))
        self._traffic.sent_bytes += byte_count
        if self._sent_bytes > self._check_offset:
            self._check_backlog(byte_count)

    def _check_backlog(self, written_bytes: int = 0) -> None:
        if self.has_backlog:
            return
        unsent_bytes = count_unsent_bytes(self._transport)
        if written_bytes >= self.max_unsent_bytes and not unsent_bytes:  # A fast link took it all.
            self.max_unsent_bytes = min(2 * self.max_unsent_bytes, MAX_UNSENT_BYTES)
        transmitted_bytes = self._sent_bytes - unsent_bytes
        self._check_offset = transmitted_bytes + self.max_unsent_bytes
        if self._sent_bytes > self._check_offset:
            self.has_backlog = True
            self._schedule_poll(_get_time(), transmitted_bytes)

    def _schedule_poll(self, start_time: float, start_offset: int) -> None:
        delay = compute_poll_interval(_get_time() - start_time)
        asyncio.get_running_loop().call_later(delay, self._poll_backlog, start_time, start_offset)

    def _poll_backlog(self, start_time: float, start_offset: int) -> None:
        """`start_offset` bytes had been transmitted when the backlog began at `start_time`."""
        if self._transport.is_closing():
            return
        unsent_bytes = count_unsent_bytes(self._transport)
        if unsent_bytes > self.max_unsent_bytes // 2:
            self._schedule_poll(start_time, start_offset)
            return
        offset, duration = self._sent_bytes - unsent_bytes, _get_time() - start_time
        self.max_unsent_bytes = adapt_unsent_limit(
            self.max_unsent_bytes, offset - start_offset, duration, is_empty=not unsent_bytes
        )
        self._check_offset = offset + self.max_unsent_bytes
        self.has_backlog = False
        on_drain, self.on_drain = self.on_drain, None
        if on_drain is not None:
            on_drain()

    def _receive_handshake_data(self, data: Buffer) -> None:
        if self._incoming.pending + len(data) > MAX_HANDSHAKE_BYTES:
            self.close()
        elif not self._is_closed:
            self._incoming.write(data)
            self.schedule_handshake_step()

    def _advance_handshake(self) -> None:
        if self._transport.is_closing():
            return
        try:
            try:
                self._tls.do_handshake()
            finally:
                self._flush_control_records()
            certificate: dict[str, Any] = self._tls.getpeercert() or {}
            self.remote_name, self.remote_institution = _read_subject(certificate)
        except ssl.SSLWantReadError:
            return
        except ssl.SSLError as error:
            logger.info("TLS handshake failed: %s", error)
            self._end_handshake(_convert_handshake_error(error))
            self.close()
            return
        self._end_handshake(None)
        lifetime = ssl.cert_time_to_seconds(certificate["notAfter"]) - time.time()
        self._expiry_timer.add_callback(self.close, lifetime)
        receiver = self._create_receiver(self)
        if self._is_closed:
            asyncio.get_running_loop().call_soon(receiver.handle_close)
            return
        self._receiver, self._reader = receiver, FrameReader(receiver.handle_frame)
        self.data_received(b"")

    def _end_handshake(self, failure: OSError | None) -> None:
        self._handshake_timer.cancel()
        self._pacer.remove_accepted(self)
        if self._outcome is not None and not self._outcome.done():
            self._outcome.set_result(failure)


def _convert_handshake_error(error: ssl.SSLError) -> OSError:
    if not isinstance(error, ssl.SSLCertVerificationError):
        return error
    if error.verify_code in _DATE_ERROR_CODES:
        return InvalidCertificateError(error.verify_message)
    return InvalidCertificateError(
        f"its certificate is not under a root that this peer trusts ({error.verify_message}); one "
        "of the two has missed a replacement of the root, or belongs to another exchange"
    )


def _read_subject(certificate: dict[str, Any]) -> tuple[str, str]:
    """Return the peer name and the institution."""
    attributes = [attribute for part in certificate.get("subject", ()) for attribute in part]
    subject = dict(attributes)
    if "commonName" not in subject or len(subject) < len(attributes):
        raise ssl.SSLError(f"the subject needs a common name and unique keys, got {attributes}")
    has_unit = "organizationalUnitName" in subject
    try:
        return identify_peer(subject["commonName"], subject.get("organizationName", ""), has_unit)
    except InvalidRequestError as error:
        raise ssl.SSLError(f"the subject is invalid: {error}") from error
