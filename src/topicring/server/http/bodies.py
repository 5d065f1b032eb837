"""Receiving and sending bodies at the client's pace, under a budget for their memory."""

import contextlib
import errno
import mmap
from collections.abc import Iterator
from dataclasses import dataclass

from topicring.model import error_texts
from topicring.model.errors import ErrorReason, InvalidRequestError, OverloadedError, TooLargeError
from topicring.runtime.environment import Runtime
from topicring.server.http.connections import Connection
from topicring.server.http.parsing import Request
from topicring.server.http.responses import Response

# Bodies up to this size bypass the budget, since the number of connections bounds their total.
SMALL_BODY_BYTES = 64 << 10
MAX_TRANSFER_BYTES = 128 << 20
# Younger transfers are never evicted, so that a burst of healthy ones cannot evict each other.
MIN_EVICTION_AGE = 2.0
# A larger body gets its own mapping. Growing it on the heap would copy up to 8 MiB at once.
_MAX_HEAP_BODY_BYTES = 1 << 20

Body = bytes | bytearray | mmap.mmap


class UnsupportedEncodingError(InvalidRequestError):
    http_status = 415


@dataclass(eq=False, slots=True)
class Transfer:
    connection: Connection
    start_time: float
    byte_count: int = 0


class TransferBudget:
    """Bounds the memory of the large bodies that are being received or sent."""

    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self._transfers: list[Transfer] = []  # Oldest first.
        self.byte_count = 0

    @contextlib.contextmanager
    def open_transfer(self, connection: Connection) -> Iterator[Transfer]:
        transfer = Transfer(connection, self._runtime.get_time())
        self._transfers.append(transfer)
        try:
            yield transfer
        finally:
            self._release_transfer(transfer)

    def reserve_bytes(self, transfer: Transfer, byte_count: int) -> bool:
        """Raise the share of `transfer` to `byte_count`. Return whether the total still fits."""
        self.byte_count += byte_count - transfer.byte_count
        transfer.byte_count = byte_count
        while self.byte_count > MAX_TRANSFER_BYTES:
            oldest = next((other for other in self._transfers if other is not transfer), None)
            if oldest is None or self._runtime.get_time() - oldest.start_time < MIN_EVICTION_AGE:
                return False
            self._release_transfer(oldest)
            oldest.connection.abort()
        return True

    def _release_transfer(self, transfer: Transfer) -> None:
        self.byte_count -= transfer.byte_count
        transfer.byte_count = 0
        if transfer in self._transfers:
            self._transfers.remove(transfer)


def check_body_encoding(request: Request) -> None:
    encoding = request.get_header(b"content-encoding")
    if encoding and encoding.lower() != "identity":
        raise UnsupportedEncodingError(
            f"Content-Encoding must be identity, got {encoding[:80]!r}; send the JSON uncompressed"
        )


def check_body_size(byte_count: int, max_bytes: int) -> None:
    if byte_count > max_bytes:
        raise TooLargeError(f"body must be at most {max_bytes} bytes, got {byte_count}")


async def receive_body(
    connection: Connection, request: Request, max_bytes: int, budget: TransferBudget
) -> Body:
    body, mapping, byte_count = bytearray(), None, 0
    with budget.open_transfer(connection) as transfer:
        if request.expects_continue():
            connection.send_continue()
        try:
            while request.body or not request.is_complete:
                chunk = await connection.read_body(request)
                byte_count += len(chunk)
                check_body_size(byte_count, max_bytes)
                if byte_count > SMALL_BODY_BYTES and not budget.reserve_bytes(transfer, byte_count):
                    raise OverloadedError("too many large bodies are in transfer; retry later")
                body += chunk
                if byte_count > _MAX_HEAP_BODY_BYTES:
                    mapping = mapping or mmap.mmap(-1, max_bytes, mmap.MAP_PRIVATE)
                    mapping.write(body)
                    body.clear()
        except (OSError, MemoryError) as error:
            if isinstance(error, MemoryError) or error.errno == errno.ENOMEM:
                raise OverloadedError("this peer lacks the memory for the body") from None
            request.is_keep_alive = False
            raise InvalidRequestError(
                f"{error_texts.INCOMPLETE_BODY}{byte_count} bytes: {str(error) or 'it stalled'}",
                reason=ErrorReason.INCOMPLETE_BODY,
            ) from None
    if mapping is None:
        return body
    mapping.resize(byte_count)
    return mapping


async def send_large_response(
    connection: Connection,
    request: Request,
    response: Response,
    budget: TransferBudget,
    can_refuse: bool,
) -> None:
    with budget.open_transfer(connection) as transfer:
        if not budget.reserve_bytes(transfer, len(response.body)) and can_refuse:
            raise OverloadedError("too many large bodies are in transfer; retry later")
        await connection.stream_response(request, response)
