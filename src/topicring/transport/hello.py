"""The exchange of hellos that turns an authenticated connection into a link.

The dialer sends its hello first. The acceptor always answers with its own, so that a refused
dialer can report the reason.

A name belongs to one process at a time. A hello from a new process waits until the previous one
has had the time to answer a ping, and is refused if it does.
"""

import asyncio
import functools
import logging
from collections.abc import Callable, Iterable
from typing import Literal

import msgspec

from topicring.model.clocks import LEASE_DURATION, MAX_LEASE_DURATION
from topicring.model.manifest import Manifest
from topicring.model.ring import REPLACING_RING_BIT, PeerInfo, RingId, generate_id
from topicring.model.worker_names import parse_worker_name
from topicring.protocol.method import NotSentError
from topicring.runtime.environment import Runtime
from topicring.transport import frames
from topicring.transport.calls import fail_future
from topicring.transport.dispatch import Body
from topicring.transport.frames import ProtocolError
from topicring.transport.network import Connection, InvalidCertificateError, Network, Receiver
from topicring.transport.refusals import RefusalTable

logger = logging.getLogger(__name__)

HELLO_TIMEOUT = 10.0
# More than one jumbo frame, so that a probe fails behind an MTU black hole.
PROBE_PADDING_BYTES = 10_000

# Only the first two open a link. A starting peer answers only "startup". Any other peer closes the
# connection at that one.
Purpose = Literal["calls", "bulk", "identify", "probe", "startup"]
_LINK_PURPOSES = ("calls", "bulk")


class IncompatiblePeerError(NotSentError):
    """The sides differ in manifest, ring or version, or one's certificate is revoked or expired."""


class RevokedPeerError(IncompatiblePeerError):
    """The other side is revoked."""


class DuplicateNameError(IncompatiblePeerError):
    """Another running process has the name of one side."""


class Hello(msgspec.Struct, frozen=True):
    peer: PeerInfo
    ring_id: RingId | None
    manifest_digest: bytes
    incarnation: int  # Random for each process start.
    purpose: Purpose
    refusal: str | None = None  # Why the acceptor refuses the link.
    # The frame's header has the highest version.
    min_version: int = frames.MIN_PROTOCOL_VERSION
    duplicate: PeerInfo | None = None  # The process because of which the dialer is refused.
    padding: bytes = b""
    is_receiver_revoked: bool = False
    lease_duration: float = LEASE_DURATION
    max_lease_duration: float = MAX_LEASE_DURATION
    replaced_ring_ids: tuple[RingId, ...] = ()  # The rings that `bootstrap` has replaced.
    # Set by the dialer of a worker after the first: the port may now be that of a single peer.
    receiver_name: str = ""


def describe_revocation(name: str) -> str:
    return (
        f"peer {name} is revoked, permanently; to take part again, it needs credentials with a "
        "new name and an empty data directory"
    )


def describe_replacement(name: str, ring_id: RingId) -> str:
    return (
        f"{name} belongs to ring {ring_id:016x}, which has been replaced by `bootstrap`; restart "
        "that peer, on an empty data directory if it has a copy of a range. If that ring's data is "
        "still needed, empty nothing: stop all peers of both rings, and start only that ring's"
    )


def describe_duplicate(peer: PeerInfo) -> str:
    position = "as a gateway" if peer.is_gateway else f"at {peer.address}"
    return (
        f"another process runs as peer {peer.name}, {position} on host {peer.host}; stop "
        "one of the two, or give it credentials of its own (`topicring issue-peer`)"
    )


class Negotiator:
    """This process's side of every exchange. `open_link` is called for each accepted link.

    `find_duplicate` returns None if no other process of the hello's name is linked. Otherwise its
    future gives that process if it is running, or else None.
    """

    def __init__(
        self,
        runtime: Runtime,
        network: Network,
        local: PeerInfo,
        manifest: Manifest,
        open_link: Callable[["Negotiation", Hello], Receiver],
        find_duplicate: Callable[[Hello], asyncio.Future[PeerInfo | None] | None],
    ) -> None:
        self.runtime = runtime
        self.open_link = open_link
        self.find_duplicate = find_duplicate
        self.on_duplicate: Callable[[DuplicateNameError], None] = lambda _: None
        self.incarnation = generate_id(runtime.rng)
        self.ring_id: RingId | None = None
        self.replaced_ring_ids: tuple[RingId, ...] = ()  # Sorted, and only grows.
        self.on_replacement: Callable[[], None] = lambda: None
        self.is_peer_revoked: Callable[[str, str], bool] = lambda name, institution: False
        self.is_revoked = False  # Of this process. Revocation is permanent.
        self.on_revocation: Callable[[], None] = lambda: None
        self.refusals = RefusalTable(runtime.get_time)
        self.is_closed = False
        self.is_starting = False
        self.startup_callers: dict[str, PeerInfo] = {}  # By name. Each may itself be starting.
        self._network = network
        self._local = local
        self._digest = manifest.compute_digest()
        self._decoder = msgspec.msgpack.Decoder(Hello)

    async def listen(self, is_starting: bool) -> None:
        is_listening, self.is_starting = self.is_starting, is_starting
        if not is_listening:
            await self._network.listen(lambda connection: Negotiation(self, connection, None))

    async def probe_startup(self, address: str, name: str | None, timeout: float) -> bool:
        try:
            await self._exchange_hellos(address, name, "startup", timeout)
        except NotSentError:
            return False
        return True

    async def dial(self, address: str, name: str | None, purpose: Purpose, timeout: float) -> Hello:
        """Connect to the peer `name`, or to any peer if it is None. Raises `NotSentError`."""
        try:
            hello = await self._exchange_hellos(address, name, purpose, timeout)
        except NotSentError as error:
            # The administrator has decided that a revoked peer is lost.
            if isinstance(error, IncompatiblePeerError) and not (
                isinstance(error, RevokedPeerError)
                or (name and self.is_peer_revoked(name, name.partition("@")[2]))
            ):
                self.refusals.add_refusal(address, str(error))
            else:
                self.refusals.remove_refusal(address)
            raise
        self.refusals.remove_refusal(address)
        return hello

    def mark_revoked(self) -> None:
        if not self.is_revoked:
            self.is_revoked = True
            logger.error("%s", describe_revocation(self._local.name))
            self.on_revocation()

    def add_replaced_ring_ids(self, ring_ids: Iterable[RingId]) -> None:
        if added := set(ring_ids).difference(self.replaced_ring_ids):
            self.replaced_ring_ids = tuple(sorted(added.union(self.replaced_ring_ids)))
            self.on_replacement()

    async def _exchange_hellos(
        self, address: str, name: str | None, purpose: Purpose, timeout: float
    ) -> Hello:
        answer: asyncio.Future[Hello] = asyncio.get_running_loop().create_future()

        credential_name, worker_number = parse_worker_name(name or "")

        def create_receiver(connection: Connection) -> Receiver:
            negotiation = Negotiation(self, connection, answer, name)
            if name is None and connection.remote_name == self._local.name:
                negotiation.send_hello("identify")  # The address is an alias of this peer's own.
            elif name is None or credential_name == connection.remote_name:
                negotiation.send_hello(purpose)
            else:
                message = f"the peer at {address} is {connection.remote_name}, not {name}"
                fail_future(answer, NotSentError(message))
            return negotiation

        try:
            async with asyncio.timeout(timeout):
                await self._network.connect(address, create_receiver, worker_number)
                return await answer
        except InvalidCertificateError as error:
            raise IncompatiblePeerError(f"{name or 'the peer'} at {address}: {error}") from error
        except OSError as error:
            if name and not address:
                raise NotSentError(f"no link reaches the gateway {name}") from error
            reason = str(error) or f"no answer within {timeout:g} s"
            raise NotSentError(f"cannot connect to {address}: {reason}") from error
        finally:
            answer.cancel()

    def build_hello(
        self, purpose: Purpose, refusal: str | None, duplicate: PeerInfo | None
    ) -> Hello:
        return Hello(
            self._local,
            self.ring_id,
            self._digest,
            self.incarnation,
            purpose,
            refusal,
            duplicate=duplicate,
            padding=bytes(PROBE_PADDING_BYTES if purpose == "probe" else 0),
            replaced_ring_ids=self.replaced_ring_ids,
        )

    def find_ring_conflict(self, name: str, ring_id: RingId | None) -> str | None:
        """Return why there may be no link to the peer `name`, which has `ring_id`."""
        # Peers of a replaced ring must not form a majority among themselves.
        for each_name, each_id in ((self._local.name, self.ring_id), (name, ring_id)):
            if each_id is not None and each_id in self.replaced_ring_ids:
                return describe_replacement(each_name, each_id)
        if ring_id is not None and self.ring_id is not None and ring_id != self.ring_id:
            return f"{name} has ring id {ring_id:016x}, not {self.ring_id:016x}"
        return None

    def _accept_ring_ids(self, hello: Hello) -> str | None:
        """Return the conflict between the rings of both sides, given what either one knows."""
        if not self._local.is_command:  # A command must not carry one ring's list to another.
            self.add_replaced_ring_ids(hello.replaced_ring_ids)
            # The list lacks a ring if `bootstrap` ran from a backup that predates it. It comes
            # first because it depends on no clock.
            low_id, high_id = sorted((self.ring_id or 0, hello.ring_id or 0))
            is_replacing = high_id & REPLACING_RING_BIT and high_id not in self.replaced_ring_ids
            if is_replacing and 0 < low_id < high_id:
                self.add_replaced_ring_ids([low_id])
        return self.find_ring_conflict(hello.peer.name, hello.ring_id)

    def decode_hello(self, body: Body) -> Hello:
        try:
            return self._decoder.decode(body)
        except Exception as error:
            raise frames.UndecodableBodyError(error) from error

    def verify_hello(self, connection: Connection, version: int, body: Body) -> Hello:
        """Return the hello of the peer at the other end, if a link to it may open."""
        name = connection.remote_name
        if version < frames.MIN_PROTOCOL_VERSION:
            raise IncompatiblePeerError(
                f"{name} has protocol version {version}, not {frames.MIN_PROTOCOL_VERSION}"
            )
        hello = self.decode_hello(body)
        if hello.min_version > frames.PROTOCOL_VERSION:
            problem = f"needs protocol version {hello.min_version}, not {frames.PROTOCOL_VERSION}"
        elif hello.lease_duration > MAX_LEASE_DURATION:
            problem = f"grants leases of {hello.lease_duration} s, over {MAX_LEASE_DURATION} s"
        elif hello.max_lease_duration < LEASE_DURATION:
            problem = f"waits {hello.max_lease_duration} s for leases of {LEASE_DURATION} s"
        elif hello.peer.credential_name != name:
            problem = f"uses the name {hello.peer.name!r}, which is not in its certificate"
        elif (institution := hello.peer.institution) != connection.remote_institution:
            problem = f"claims the institution {institution!r}, which is not in its certificate"
        elif hello.peer.name == self._local.name and hello.purpose in _LINK_PURPOSES:
            problem = "is also the name of the peer that it dialed"
        elif hello.receiver_name not in ("", self._local.name):
            problem = f"has dialed {hello.receiver_name}, not {self._local.name}"
        elif self.is_peer_revoked(name, institution):
            raise RevokedPeerError(f"{name} is revoked")
        elif hello.manifest_digest != self._digest:
            problem = f"has manifest {hello.manifest_digest.hex()}, not {self._digest.hex()}"
        elif conflict := self._accept_ring_ids(hello):
            raise IncompatiblePeerError(conflict)
        elif hello.is_receiver_revoked or self.is_revoked:
            # Revoked peers must not form a majority among themselves.
            self.mark_revoked()
            raise IncompatiblePeerError(describe_revocation(self._local.name))
        elif hello.duplicate is not None:
            refusal = DuplicateNameError(describe_duplicate(hello.duplicate))
            self.on_duplicate(refusal)
            raise refusal
        elif hello.refusal is not None:
            problem = f"refused the link: {hello.refusal}"
        else:
            return hello
        raise IncompatiblePeerError(f"{name} {problem}")


class Negotiation:
    """The first receiver of a connection: it handles the hello, and then the link replaces it.

    `answer` receives the result on the dialer's side; the acceptor has none. `dialed_name` is the
    peer that the dialer expects, if any.
    """

    def __init__(
        self,
        negotiator: Negotiator,
        connection: Connection,
        answer: asyncio.Future[Hello] | None,
        dialed_name: str | None = None,
    ) -> None:
        self._dialed_name = dialed_name
        self.connection = connection
        self.is_dialer = answer is not None
        self.sent_at = 0.0  # Of the local hello.
        self.sent_ring_id: RingId | None = None
        self._negotiator = negotiator
        self._answer = answer
        self._is_linked = False
        self._has_received_hello = False
        # While the hello waits for `find_duplicate`: the acceptor's link may send frames already.
        self._held_frames: list[bytes] | None = None
        self._timer = asyncio.get_running_loop().call_later(HELLO_TIMEOUT, connection.close)
        if answer is not None:
            answer.add_done_callback(self._close_unless_linked)

    def send_hello(
        self, purpose: Purpose, refusal: str | None = None, duplicate: PeerInfo | None = None
    ) -> None:
        hello = self._negotiator.build_hello(purpose, refusal, duplicate)
        connection = self.connection
        if self._dialed_name and self._dialed_name != connection.remote_name:
            hello = msgspec.structs.replace(hello, receiver_name=self._dialed_name)
        if self._negotiator.is_peer_revoked(connection.remote_name, connection.remote_institution):
            hello = msgspec.structs.replace(hello, is_receiver_revoked=True)
        self.sent_at, self.sent_ring_id = self._negotiator.runtime.get_time(), hello.ring_id
        header = frames.HEADER.pack(frames.HELLO, 0, frames.PROTOCOL_VERSION)
        self.connection.send_frame(header + msgspec.msgpack.encode(hello))

    def handle_frame(self, frame: Body) -> None:
        if self._held_frames is not None:
            self._held_frames.append(bytes(frame))
            return
        if self._has_received_hello or self._is_abandoned():
            self.connection.close()
            return
        self._has_received_hello = True
        try:
            self._handle_hello(frame)
        except ProtocolError:
            self.connection.close()
        except NotSentError as error:
            if self._answer is None:
                self.send_hello("identify", refusal=str(error))
            else:
                fail_future(self._answer, error)

    def handle_close(self, rejection: str | None = None) -> None:
        self._timer.cancel()
        self._held_frames = None
        if self._answer is not None and rejection:
            message = f"{self.connection.remote_name} rejects this peer's certificate: {rejection}"
            fail_future(self._answer, IncompatiblePeerError(message))
        elif self._answer is not None:
            message = (
                f"{self.connection.remote_name} sent no valid hello: it is starting or stopping, "
                "or it does not accept this peer's certificate"
            )
            fail_future(self._answer, NotSentError(message))

    def _handle_hello(self, frame: Body) -> None:
        kind, _, version = frames.decode_header(frame)
        if kind != frames.HELLO:
            raise ProtocolError(f"the first frame must be a hello, got kind {kind}")
        body = frame[frames.HEADER_BYTES :]
        if not self.is_dialer and self._negotiator.is_starting:
            # It knows neither its ring nor the revocations yet, so it acts on no hello.
            if self._negotiator.decode_hello(body).purpose != "startup":
                raise ProtocolError("this peer is still starting")
            self.send_hello("startup")
            return
        if self._dialed_name and self._dialed_name != self.connection.remote_name:
            self._check_worker_name(self._negotiator.decode_hello(body))
        hello = self._negotiator.verify_hello(self.connection, version, body)
        if not self.is_dialer and hello.purpose == "startup":
            self._negotiator.startup_callers[hello.peer.name] = hello.peer
            raise ProtocolError("this peer has started")
        if hello.purpose in _LINK_PURPOSES and (check := self._negotiator.find_duplicate(hello)):
            self._held_frames = []
            check.add_done_callback(functools.partial(self._finish_duplicate_check, hello))
        else:
            self._accept_hello(hello, ())

    def _check_worker_name(self, hello: Hello) -> None:
        """An absent worker is no refusal. A starting supervisor answers for all of its workers."""
        if hello.peer.name != self._dialed_name and hello.purpose != "startup":
            raise NotSentError(f"{hello.peer.name} runs without the worker {self._dialed_name}")

    def _finish_duplicate_check(self, hello: Hello, check: asyncio.Future[PeerInfo | None]) -> None:
        held_frames, self._held_frames = self._held_frames, None
        if held_frames is None or check.cancelled() or self._is_abandoned():
            self.connection.close()
        elif (duplicate := check.result()) is None:
            self._accept_hello(hello, held_frames)
        elif self._answer is None:
            self.send_hello("identify", duplicate=duplicate)
        else:
            fail_future(self._answer, DuplicateNameError(describe_duplicate(duplicate)))

    def _accept_hello(self, hello: Hello, later_frames: Iterable[bytes]) -> None:
        if self._answer is None:
            self.send_hello(hello.purpose)
        else:
            self._answer.set_result(hello)
        if hello.purpose in _LINK_PURPOSES:
            self._timer.cancel()
            self._is_linked = True
            link = self._negotiator.open_link(self, hello)
            self.connection.set_receiver(link)
            for frame in later_frames:
                link.handle_frame(frame)

    def _is_abandoned(self) -> bool:
        return (self._answer is not None and self._answer.done()) or self._negotiator.is_closed

    def _close_unless_linked(self, _: asyncio.Future[Hello]) -> None:
        if not self._is_linked:
            self.connection.close()
