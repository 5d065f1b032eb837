"""The interface to authenticated frame connections, which TLS and the simulator implement."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Protocol

# Seconds after which the kernel probes an idle connection, without waking the process. Stateful
# firewalls forget a connection after as little as 60 s.
KEEPALIVE_IDLE = 30


class InvalidCertificateError(OSError):
    """The other side's certificate is expired, not yet valid, or not under a trusted root."""


class Connection(Protocol):
    on_drain: Callable[[], None] | None  # Called once, after `has_backlog` has become False.

    @property
    def remote_name(self) -> str:
        """The name in the other side's certificate, which its workers share."""

    @property
    def remote_institution(self) -> str:
        """The institution in the other side's certificate, or "" if it names none."""

    @property
    def has_backlog(self) -> bool:
        """Whether more than `max_unsent_bytes` wait for transmission, in the kernel too."""

    @property
    def max_unsent_bytes(self) -> int:
        """About what the connection transmits in 50 ms."""

    def set_receiver(self, receiver: "Receiver") -> None:
        """Replace the receiver, from the next frame on."""

    def send_frame(self, frame: bytes) -> None:
        """Queue `frame`. Does nothing once the connection is closed."""

    def get_queued_bytes(self) -> int: ...

    def get_stream_offsets(self) -> tuple[int, int]:
        """Return the bytes that the other host has acknowledged so far, and those sent."""

    def get_received_bytes(self) -> int: ...

    def probe_congestion(self) -> bool | None:
        """Return whether the path loses or queues packets; None if that is unknown."""

    def get_missing_bytes(self) -> int:
        """Return how much of a partly received frame is still to come."""

    def close(self) -> None:
        """Close the connection. Both receivers get `handle_close` in a later loop iteration."""

    def reset(self) -> None:
        """Like `close`, but discard all that is not sent yet, also in the kernel."""


@dataclass(slots=True)
class Traffic:
    """The bytes of all connections since the start, as TLS records, without handshakes."""

    sent_bytes: int = 0
    received_bytes: int = 0


class Receiver(Protocol):
    def handle_frame(self, frame: bytes | memoryview) -> None:
        """Process `frame`, which is valid only during this call."""

    def handle_close(self, rejection: str | None = None) -> None:
        """`rejection` is set if the other side has rejected the local certificate."""


# Called once for each authenticated connection, before its first frame.
ReceiverFactory = Callable[[Connection], Receiver]


class Network(Protocol):
    async def listen(self, create_receiver: ReceiverFactory) -> None: ...

    async def connect(
        self, address: str, create_receiver: ReceiverFactory, worker_number: int = 1
    ) -> None:
        """Open a connection. Raises `OSError`, or may hang: the caller sets the timeout."""

    async def close(self) -> None:
        """Stop listening."""
