"""The exchange of hellos that turns an authenticated connection into a link.

The dialer sends its hello first. The acceptor always answers with its own, so that a refused
dialer can report the reason.
"""

import asyncio
from collections.abc import Callable
from typing import Literal

import msgspec

from topicring.model.manifest import Manifest
from topicring.model.ring import PeerInfo, RingId, generate_id
from topicring.runtime.environment import Runtime
from topicring.transport import frames
from topicring.transport.calls import fail_future
from topicring.transport.clock import CorrectedClock
from topicring.transport.dispatch import Body
from topicring.transport.frames import ProtocolError
from topicring.transport.method import NotSentError
from topicring.transport.network import Connection, Network, Receiver

HELLO_TIMEOUT = 10.0

Purpose = Literal["calls", "bulk", "identify"]


class IncompatiblePeerError(NotSentError):
    """The peer has another manifest, ring id or protocol version, or one side is revoked."""


class Hello(msgspec.Struct, frozen=True):
    peer: PeerInfo
    ring_id: RingId | None
    manifest_digest: bytes
    incarnation: int  # Random for each process start: clock samples do not outlive it.
    purpose: Purpose
    refusal: str | None = None  # Why the acceptor refuses the link.
    # The frame's header has the highest version.
    min_version: int = frames.MIN_PROTOCOL_VERSION


class Negotiator:
    """This process's side of every exchange. `open_link` is called for each accepted link."""

    def __init__(
        self,
        runtime: Runtime,
        network: Network,
        local: PeerInfo,
        manifest: Manifest,
        open_link: Callable[["Negotiation", Hello], Receiver],
    ) -> None:
        self.runtime = runtime
        self.clock = CorrectedClock()
        self.open_link = open_link
        self.ring_id: RingId | None = None
        self.revoked_names: frozenset[str] = frozenset()
        self.is_closed = False
        self._network = network
        self._local = local
        self._digest = manifest.compute_digest()
        self._incarnation = generate_id(runtime.rng)
        self._decoder = msgspec.msgpack.Decoder(Hello)

    async def listen(self) -> None:
        await self._network.listen(lambda connection: Negotiation(self, connection, None))

    async def dial(self, address: str, name: str | None, purpose: Purpose, timeout: float) -> Hello:
        """Connect to the peer `name`, or to any peer if it is None. Raises `NotSentError`."""
        answer: asyncio.Future[Hello] = asyncio.get_running_loop().create_future()

        def create_receiver(connection: Connection) -> Receiver:
            negotiation = Negotiation(self, connection, answer)
            if name is None or name == connection.remote_name:
                negotiation.send_hello(purpose)
            else:
                message = f"the peer at {address} is {connection.remote_name}, not {name}"
                fail_future(answer, NotSentError(message))
            return negotiation

        try:
            async with asyncio.timeout(timeout):
                await self._network.connect(address, create_receiver)
                return await answer
        except OSError as error:
            reason = str(error) or f"no answer within {timeout:g} s"
            raise NotSentError(f"cannot connect to {address}: {reason}") from error
        finally:
            answer.cancel()

    def build_hello(self, purpose: Purpose, refusal: str | None) -> Hello:
        return Hello(self._local, self.ring_id, self._digest, self._incarnation, purpose, refusal)

    def is_other_ring(self, ring_id: RingId | None) -> bool:
        return ring_id is not None and self.ring_id is not None and ring_id != self.ring_id

    def verify_hello(self, connection: Connection, version: int, body: Body) -> Hello:
        """Return the hello of the peer at the other end, if a link to it may open."""
        name = connection.remote_name
        if version < frames.MIN_PROTOCOL_VERSION:
            raise IncompatiblePeerError(
                f"{name} has protocol version {version}, not {frames.MIN_PROTOCOL_VERSION}"
            )
        try:
            hello = self._decoder.decode(body)
        except Exception as error:
            raise frames.UndecodableBodyError(error) from error
        if hello.min_version > frames.PROTOCOL_VERSION:
            problem = f"needs protocol version {hello.min_version}, not {frames.PROTOCOL_VERSION}"
        elif hello.peer.name != name:
            problem = f"uses the name {hello.peer.name!r}, which is not in its certificate"
        elif (institution := hello.peer.institution) != connection.remote_institution:
            problem = f"claims the institution {institution!r}, which is not in its certificate"
        elif name == self._local.name and hello.purpose != "identify":
            problem = "is also the name of the peer that it dialed"
        elif name in self.revoked_names:
            problem = "is revoked"
        elif hello.manifest_digest != self._digest:
            problem = f"has manifest {hello.manifest_digest.hex()}, not {self._digest.hex()}"
        elif self.is_other_ring(hello.ring_id):
            problem = f"has ring id {hello.ring_id}, not {self.ring_id}"
        elif hello.refusal is not None:
            problem = f"refused the link: {hello.refusal}"
        else:
            return hello
        raise IncompatiblePeerError(f"{name} {problem}")


class Negotiation:
    """The first receiver of a connection: it handles the hello, and then the link replaces it.

    `answer` receives the result on the dialer's side; the acceptor has none.
    """

    def __init__(
        self, negotiator: Negotiator, connection: Connection, answer: asyncio.Future[Hello] | None
    ) -> None:
        self.connection = connection
        self.is_dialer = answer is not None
        self.sent_at = 0.0  # Of the local hello, on the local clock.
        self.sent_ring_id: RingId | None = None
        self.remote_sent_at = 0.0  # Of the remote hello, on the remote clock.
        self._negotiator = negotiator
        self._answer = answer
        self._is_linked = False
        self._has_received_hello = False
        self._timer = asyncio.get_running_loop().call_later(HELLO_TIMEOUT, connection.close)
        if answer is not None:
            answer.add_done_callback(self._close_unless_linked)

    def send_hello(self, purpose: Purpose, refusal: str | None = None) -> None:
        hello = self._negotiator.build_hello(purpose, refusal)
        self.sent_at, self.sent_ring_id = self._negotiator.runtime.get_time(), hello.ring_id
        corrected_time = self.sent_at + self._negotiator.clock.correction
        header = frames.HEADER.pack(frames.HELLO, 0, frames.PROTOCOL_VERSION, corrected_time)
        self.connection.send_frame(header + msgspec.msgpack.encode(hello))

    def handle_frame(self, frame: Body) -> None:
        is_abandoned = self._answer is not None and self._answer.done()
        if self._has_received_hello or is_abandoned or self._negotiator.is_closed:
            self.connection.close()
            return
        self._has_received_hello = True
        try:
            self._handle_hello(frame)
        except ProtocolError:
            self.connection.close()
        except IncompatiblePeerError as error:
            if self._answer is None:
                self.send_hello("identify", refusal=str(error))
            else:
                fail_future(self._answer, error)

    def handle_close(self) -> None:
        self._timer.cancel()
        if self._answer is not None:
            message = (
                f"{self.connection.remote_name} sent no valid hello: it is stopping, or it does "
                "not accept this peer's certificate"
            )
            fail_future(self._answer, NotSentError(message))

    def _handle_hello(self, frame: Body) -> None:
        kind, _, version, self.remote_sent_at = frames.decode_header(frame)
        if kind != frames.HELLO:
            raise ProtocolError(f"the first frame must be a hello, got kind {kind}")
        body = frame[frames.HEADER_BYTES :]
        hello = self._negotiator.verify_hello(self.connection, version, body)
        if self._answer is None:
            self.send_hello(hello.purpose)
        else:
            self._answer.set_result(hello)
        if hello.purpose != "identify":
            self._timer.cancel()
            self._is_linked = True
            self.connection.set_receiver(self._negotiator.open_link(self, hello))

    def _close_unless_linked(self, _: asyncio.Future[Hello]) -> None:
        if not self._is_linked:
            self.connection.close()
