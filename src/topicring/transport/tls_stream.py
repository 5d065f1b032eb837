"""The TLS layer under both peer links and HTTPS connections: `ssl.SSLObject` over memory BIOs.

Each subclass decrypts in a loop of its own. A link handles a record without a further Python call,
and an HTTPS connection must tell a close_notify from an error (journal/peer-transport.md).
"""

import asyncio
import ssl
from typing import cast

# The largest TLS record. A memory BIO never shrinks, so data passes through in slices of this size.
RECORD_BYTES = 16384

Buffer = bytes | bytearray | memoryview


def split_into_records(data: Buffer) -> list[Buffer]:
    if 0 < len(data) <= RECORD_BYTES:
        return [data]
    view = memoryview(data)
    return [view[start : start + RECORD_BYTES] for start in range(0, len(data), RECORD_BYTES)]


class TlsStream(asyncio.Protocol):
    """The protocol of a TCP transport. It buffers no output, so that transport has all of it."""

    __slots__ = ("_incoming", "_outgoing", "_tls", "_transport")
    _transport: asyncio.Transport

    def __init__(
        self, context: ssl.SSLContext, is_server: bool, server_name: str | None = None
    ) -> None:
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing, is_server, server_name)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def _write_records(self, data: Buffer) -> int:
        """Encrypt and write `data`, unless the connection is closing. Return the bytes written."""
        if self._transport.is_closing():
            return 0
        records = []
        for plaintext in split_into_records(data):
            self._tls.write(plaintext)
            records.append(self._outgoing.read())
        if len(records) == 1:
            self._transport.write(records[0])
            return len(records[0])
        self._transport.writelines(records)
        return sum(map(len, records))

    def _flush_control_records(self) -> None:
        """Write what OpenSSL has produced by itself: a flight of the handshake, or an alert."""
        if self._outgoing.pending and not self._transport.is_closing():
            self._transport.write(self._outgoing.read())
