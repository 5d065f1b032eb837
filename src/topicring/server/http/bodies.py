"""Receiving bodies at the client's pace, within the memory budget."""

import errno
import mmap

from topicring.model import error_texts
from topicring.model.errors import ErrorReason, InvalidRequestError, OverloadedError, TooLargeError
from topicring.runtime.memory_budget import Reservation
from topicring.server.http.connections import Connection
from topicring.server.http.parsing import Request

# A larger body gets its own mapping. Growing it on the heap would copy up to 8 MiB at once.
_MAX_HEAP_BODY_BYTES = 1 << 20

Body = bytes | bytearray | mmap.mmap


class UnsupportedEncodingError(InvalidRequestError):
    http_status = 415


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
    connection: Connection, request: Request, max_bytes: int, memory: Reservation, expansion: int
) -> Body:
    """Reserve `expansion` times each byte, so that a body which could not run is refused early."""
    body, mapping, byte_count = bytearray(), None, 0
    with memory.open_transfer(connection.abort):
        if request.expects_continue():
            connection.send_continue()
        try:
            while request.body or not request.is_complete:
                chunk = await connection.read_body(request)
                byte_count += len(chunk)
                check_body_size(byte_count, max_bytes)
                memory.add_bytes(expansion * len(chunk))
                body += chunk
                if byte_count > _MAX_HEAP_BODY_BYTES:
                    # Resource limits count the unused pages of a mapping too.
                    mapping = mapping or mmap.mmap(-1, byte_count, mmap.MAP_PRIVATE)
                    if byte_count > len(mapping):
                        mapping.resize(byte_count + _MAX_HEAP_BODY_BYTES)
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
