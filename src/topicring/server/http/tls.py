"""The TLS layer of an HTTPS connection.

The event loop's own layer cannot write after the client's EOF or close_notify, and hides the
buffer of its TCP transport. This one buffers nothing, so a connection behaves as without TLS.
"""

import asyncio
import contextlib
import socket
import ssl
from collections.abc import Callable
from typing import Any, cast

from topicring.transport.tls_records import RECORD_BYTES, encrypt_records, split_into_records


class TlsTransport(asyncio.Protocol, asyncio.Transport):
    """The protocol of a TCP transport, and after the handshake the transport of another one."""

    _tcp: asyncio.Transport

    def __init__(
        self, context: ssl.SSLContext, create_protocol: Callable[[], asyncio.Protocol]
    ) -> None:
        self._handshake_ended = asyncio.Event()  # With any result.
        self.has_received_eof = False
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_side=True)
        self._create_protocol = create_protocol
        self._protocol: asyncio.Protocol | None = None
        self._has_sent_eof = False

    async def run_handshake(self, accepted: socket.socket, timeout: float) -> None:
        await asyncio.get_running_loop().connect_accepted_socket(lambda: self, accepted)
        try:
            async with asyncio.timeout(timeout):
                await self._handshake_ended.wait()
        finally:
            if self._protocol is None:
                self.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._tcp = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._handshake_ended.set()
        protocol, self._protocol = self._protocol, None  # Breaks the reference cycle.
        if protocol is not None:
            protocol.connection_lost(exc)

    def data_received(self, data: bytes) -> None:
        if self.has_received_eof or self._has_sent_eof:
            return
        chunks: list[bytes] = []
        is_open = True
        try:
            for ciphertext in split_into_records(data):
                self._incoming.write(ciphertext)
                if not (is_open := self._read_records(chunks)):
                    break
        except ssl.SSLError:
            self._flush_records()  # The alert.
            self.has_received_eof = True
            asyncio.get_running_loop().call_soon(self.abort)  # uvloop writes after this callback.
            return
        self._flush_records()
        self.has_received_eof = not is_open
        if chunks and self._protocol is not None:
            self._protocol.data_received(b"".join(chunks))
        if not is_open and not self.eof_received():
            self.close()

    def eof_received(self) -> bool:
        self.has_received_eof = True
        return self._protocol is not None and bool(self._protocol.eof_received())

    def pause_writing(self) -> None:
        if self._protocol is not None:
            self._protocol.pause_writing()

    def resume_writing(self) -> None:
        if self._protocol is not None:
            self._protocol.resume_writing()

    def write(self, data: bytes | bytearray | memoryview) -> None:
        try:
            records = encrypt_records(self._tls, self._outgoing, data)
        except ssl.SSLError:
            self.abort()
        else:
            self._tcp.write(b"".join(records))

    def can_write_eof(self) -> bool:
        return True

    def write_eof(self) -> None:
        self._send_close_notify()
        self._tcp.write_eof()

    def close(self) -> None:
        self._send_close_notify()
        self._tcp.close()

    def abort(self) -> None:
        self._tcp.abort()

    def is_closing(self) -> bool:
        return self._tcp.is_closing()

    def pause_reading(self) -> None:
        self._tcp.pause_reading()

    def resume_reading(self) -> None:
        self._tcp.resume_reading()

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        return self._tls if name == "ssl_object" else self._tcp.get_extra_info(name, default)

    def get_write_buffer_size(self) -> int:
        return self._tcp.get_write_buffer_size()

    def set_write_buffer_limits(self, high: int | None = None, low: int | None = None) -> None:
        self._tcp.set_write_buffer_limits(high, low)

    def _read_records(self, chunks: list[bytes]) -> bool:
        """Append the available plaintext to `chunks`. Return False after a close_notify."""
        try:
            if self._protocol is None:
                self._tls.do_handshake()
                self._protocol = self._create_protocol()
                self._protocol.connection_made(self)
                self._handshake_ended.set()
            while chunk := self._tls.read(RECORD_BYTES):
                chunks.append(chunk)
        except ssl.SSLWantReadError:
            return True
        except ssl.SSLZeroReturnError:
            pass
        return False

    def _send_close_notify(self) -> None:
        if not self._has_sent_eof:
            self._has_sent_eof = True
            with contextlib.suppress(ssl.SSLError):  # It would wait for the client's.
                self._tls.unwrap()
            self._flush_records()

    def _flush_records(self) -> None:
        if self._outgoing.pending and not self._tcp.is_closing():
            self._tcp.write(self._outgoing.read())
