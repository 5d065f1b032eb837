"""An HTTPS connection as a transport.

The event loop's TLS layer cannot write after the client's EOF or close_notify, and hides the
buffer of its TCP transport. This buffers nothing, so a connection behaves as without TLS.
"""

import asyncio
import contextlib
import socket
import ssl
import time
from collections.abc import Callable
from typing import Any, cast

from topicring.transport.tls_stream import RECORD_BYTES, Buffer, TlsStream, split_into_records


class TlsTransport(TlsStream):
    """The protocol of a TCP transport, and after the handshake the transport of another one."""

    def __init__(
        self,
        context: ssl.SSLContext,
        create_protocol: Callable[[], asyncio.Protocol],
        record_step: Callable[[float], None] = lambda _: None,
    ) -> None:
        """`record_step` gets the seconds that each step of the handshake has taken."""
        super().__init__(context, is_server=True)
        self._handshake_ended = asyncio.Event()  # With any result.
        self.has_received_eof = False
        self._create_protocol = create_protocol
        self._record_step = record_step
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
            self._flush_control_records()  # The alert.
            self.has_received_eof = True
            asyncio.get_running_loop().call_soon(self.abort)  # uvloop writes after this callback.
            return
        self._flush_control_records()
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

    def write(self, data: Buffer) -> None:
        try:
            self._write_records(data)
        except ssl.SSLError:
            self.abort()

    def write_eof(self) -> None:
        self._send_close_notify()
        self._transport.write_eof()

    def close(self) -> None:
        self._send_close_notify()
        self._transport.close()

    def abort(self) -> None:
        self._transport.abort()

    def is_closing(self) -> bool:
        return self._transport.is_closing()

    def pause_reading(self) -> None:
        self._transport.pause_reading()

    def resume_reading(self) -> None:
        self._transport.resume_reading()

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        return self._tls if name == "ssl_object" else self._transport.get_extra_info(name, default)

    def get_write_buffer_size(self) -> int:
        return self._transport.get_write_buffer_size()

    def set_write_buffer_limits(self, high: int | None = None, low: int | None = None) -> None:
        self._transport.set_write_buffer_limits(high, low)

    def _read_records(self, chunks: list[bytes]) -> bool:
        """Append the available plaintext to `chunks`. Return False after a close_notify."""
        try:
            if self._protocol is None:
                start_time = time.monotonic()
                try:
                    self._tls.do_handshake()
                finally:
                    self._record_step(time.monotonic() - start_time)
                self._protocol = self._create_protocol()
                self._protocol.connection_made(cast(asyncio.Transport, self))
                self._handshake_ended.set()
            # Each read returns a whole record. Reading until an exception would cost one more.
            while self._incoming.pending:
                if not (chunk := self._tls.read(RECORD_BYTES)):
                    return False
                chunks.append(chunk)
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLZeroReturnError:
            return False
        return True

    def _send_close_notify(self) -> None:
        if not self._has_sent_eof:
            self._has_sent_eof = True
            with contextlib.suppress(ssl.SSLError):  # It would wait for the client's.
                self._tls.unwrap()
            self._flush_control_records()
