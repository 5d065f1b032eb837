"""A peer's interface to the other peers: typed calls, one-way messages and link health."""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Iterable
from typing import Any, TypeVar, cast

from topicring.model.errors import TopicringError
from topicring.model.manifest import Manifest
from topicring.model.ring import PeerInfo, RingId
from topicring.protocol.method import Method, Reply, Request, Sender
from topicring.runtime.environment import Runtime
from topicring.transport.bandwidth import BandwidthLimiter
from topicring.transport.calls import PendingCall, refuse_request, resolve_future
from topicring.transport.congestion import MAX_SAMPLE_AGE, is_majority_congested
from topicring.transport.dispatch import encode_body
from topicring.transport.forwarding import Forwarder
from topicring.transport.frames import MAX_BODY_BYTES, RING
from topicring.transport.hello import DuplicateNameError, Hello
from topicring.transport.link import Link
from topicring.transport.nat import may_share_nat
from topicring.transport.network import Network
from topicring.transport.pool import LinkPool, Router

Argument = TypeVar("Argument")


class Endpoint:
    def __init__(
        self, runtime: Runtime, network: Network, local: PeerInfo, manifest: Manifest
    ) -> None:
        self.local = local
        self._get_time = runtime.get_time
        self._network = network
        self._pool = LinkPool(runtime, network, local, manifest)
        self.overload = self._pool.overload
        self.bandwidth = BandwidthLimiter(runtime, local)
        self.incarnation = self._pool.negotiator.incarnation
        # Set when a dial fails, or is late, although another link to that peer is open.
        self.has_diverted = self._pool.has_diverted
        self.on_revocation: Callable[[], None] = lambda: None  # Of this peer.
        self._pool.negotiator.on_revocation = self._handle_revocation
        self.on_replacement: Callable[[], None] = lambda: None  # `replaced_ring_ids` has grown.
        self._pool.negotiator.on_replacement = self._handle_replacement
        self._forwarder = Forwarder(self._pool)
        self._remotes = self._pool.remotes
        self._late_links: dict[str, Link] = {}  # By peer name.

    async def announce_startup(self) -> None:
        """Listen, but answer only `probe_startup` until `start`."""
        await self._pool.negotiator.listen(is_starting=True)

    async def start(self) -> None:
        await self._pool.negotiator.listen(is_starting=False)

    async def close(self) -> None:
        """Close every link, fail the pending calls and cancel the running handlers."""
        await self._network.close()
        await self._pool.close()

    def register(
        self,
        method: Method[Request, Reply],
        handler: Callable[[Request, Sender], Reply | Awaitable[Reply]],
    ) -> None:
        """Serve `method`. A `TopicringError` from `handler` is raised at the caller, by code."""

        def serve_in_background(request: Request, sender: Sender) -> Awaitable[object]:
            reply = cast(Awaitable[Reply], handler(request, sender))
            return self.bandwidth.delay_reply(reply, sender.peer)

        self._pool.dispatcher.register_handler(
            method, serve_in_background if method.is_background else handler
        )

    def call(
        self,
        peer: PeerInfo,
        method: Method[Request, Reply],
        request: Request,
        timeout: float,
        hold_duration: float = 0.0,
        on_sent: Callable[[], None] | None = None,
    ) -> asyncio.Future[Reply]:
        """Run the handler at `peer` at most once.

        The future may be cancelled or abandoned. It fails with the handler's error, with
        `NotSentError` or with `NoReplyError`. Its link is not probed for the first `hold_duration`.
        A request that is still queued when the future ends is dropped. `on_sent` is called when
        the request leaves this peer's queue, possibly before this method returns.
        """
        future: asyncio.Future[Reply] = asyncio.get_running_loop().create_future()
        call = PendingCall(
            method, self._get_time() + timeout, resolve_future, future, hold_duration, on_sent
        )
        self._send_request(peer, method, request, call)
        return future

    def start_call(
        self,
        peer: PeerInfo,
        method: Method[Request, Reply],
        request: Request,
        timeout: float,
        callback: Callable[[Argument, Reply | TopicringError], None],
        argument: Argument,
    ) -> None:
        """Like `call`, but pass the reply or the error to `callback(argument, result)`.

        The callback runs exactly once, and never before this method returns. It gets a reply in
        the loop iteration that receives it.
        """
        call = PendingCall(method, self._get_time() + timeout, callback, argument)
        self._send_request(peer, method, request, call)

    def send(self, peer: PeerInfo, method: Method[Request, None], message: Request) -> None:
        """Send a one-way message, which may be lost."""
        self._send_request(peer, method, message, None)

    async def identify(self, address: str, timeout: float) -> Hello:
        """Return the hello of the peer at `address`, over a new connection.

        Raises `NotSentError`, or its subclass `IncompatiblePeerError`.
        """
        return await self._pool.negotiator.dial(address, None, "identify", timeout)

    async def open_link(self, address: str, timeout: float) -> Hello:
        """Like `identify`, but keep the connection as a link, unless this peer itself answers."""
        return await self._pool.negotiator.dial(address, None, "calls", timeout)

    async def probe_address(self, peer: PeerInfo, timeout: float) -> Hello:
        """Like `identify`, but require the name of `peer`, and large packets in both directions."""
        return await self._pool.dial_peer(peer, "probe", timeout)

    async def probe_startup(self, address: str, name: str | None, timeout: float) -> bool:
        """Return whether the peer `name`, or any if it is None, is starting at `address`."""
        return await self._pool.negotiator.probe_startup(address, name, timeout)

    async def is_starting(self, peer: PeerInfo, timeout: float) -> bool:
        """Like `probe_startup`, at any address of `peer`."""
        if await self.probe_startup(peer.address, peer.name, timeout):
            return True
        is_near = may_share_nat(self.local, peer)
        return is_near and await self.probe_startup(peer.local_address, peer.name, timeout)

    def list_startup_callers(self) -> list[PeerInfo]:
        """Return the peers that have called `is_starting` on this one, at their last addresses."""
        return list(self._pool.negotiator.startup_callers.values())

    def watch_duplicates(self, callback: Callable[[DuplicateNameError], None]) -> None:
        """Call `callback` whenever a peer refuses a link, because another process has this name."""
        self._pool.negotiator.on_duplicate = callback

    def get_send_delay(self, peer: PeerInfo, byte_count: int = 0) -> float:
        """Return how long the frames ahead of a body of `byte_count` for `peer` have waited."""
        link = self.get_link(peer.name) if self._pool.backlogged_links else None
        return 0.0 if link is None else link.get_send_delay(byte_count)

    def get_backlogged_links(self) -> Collection[Link]:
        """Return a live view of the links that have a queue. It is empty while all keep up."""
        return self._pool.backlogged_links.keys()

    def probe_congestion(self) -> bool:
        """Return whether packets to or from most hosts of the links in use queue, or are lost."""
        min_time, host = self._get_time() - MAX_SAMPLE_AGE, self.local.host
        links = [link for link in self._pool.get_links() if link.used_at > min_time]
        self._pool.runtime.rng.shuffle(links)
        return is_majority_congested(
            (link.peer.host, link.probe_congestion()) for link in links if link.peer.host != host
        )

    def count_delivered_bytes(self) -> int:
        """Return the acknowledged bytes of all open links to other hosts. Each costs an ioctl."""
        return sum(link.count_delivered_bytes() for link in self._list_remote_links())

    def count_transferred_bytes(self) -> int:
        """Like `count_delivered_bytes`, with the received bytes."""
        received_bytes = sum(link.get_received_bytes() for link in self._list_remote_links())
        return received_bytes + self.count_delivered_bytes()

    def _list_remote_links(self) -> list[Link]:
        return [link for link in self._pool.get_links() if link.peer.host != self.local.host]

    def close_bulk_links(self) -> None:
        """Discard the bulk messages that have not been sent yet."""
        for link in self._pool.get_links():
            if link.is_bulk:
                link.reset()

    @property
    def ring_id(self) -> RingId | None:
        return self._pool.negotiator.ring_id

    def set_ring_id(self, ring_id: RingId) -> None:
        """Announce `ring_id`, and from now on refuse the peers of any other ring."""
        if ring_id == self.ring_id:
            return
        self._pool.negotiator.ring_id = ring_id
        for link in self._pool.get_links():
            link.send_control(RING, ring_id)
            self._pool.check_ring_id(link)

    def adopt_ring_id(self, peer: PeerInfo) -> None:
        """Take the ring id of the linked `peer`, unless this peer has one."""
        if self.ring_id is None and (link := self.get_link(peer.name)) and link.ring_id:
            self.set_ring_id(link.ring_id)

    @property
    def replaced_ring_ids(self) -> tuple[RingId, ...]:
        return self._pool.negotiator.replaced_ring_ids

    def add_replaced_ring_ids(self, ring_ids: Iterable[RingId]) -> None:
        """Name them in every later hello. Their peers, this one included, get no link."""
        self._pool.negotiator.add_replaced_ring_ids(ring_ids)

    def find_replacement_problem(self) -> str | None:
        """Return why this peer has no link, if its own ring has been replaced."""
        return self._pool.negotiator.find_ring_conflict(self.local.name, None)

    def set_revocations(self, is_peer_revoked: Callable[[str, str], bool]) -> None:
        """`is_peer_revoked` takes a peer's name and institution."""
        self._pool.negotiator.is_peer_revoked = is_peer_revoked
        if is_peer_revoked(self.local.name, self.local.institution):
            self.mark_revoked()
        self._close_revoked_links()

    def is_peer_revoked(self, peer: PeerInfo) -> bool:
        return self._pool.negotiator.is_peer_revoked(peer.name, peer.institution)

    def mark_revoked(self) -> None:
        self._pool.negotiator.mark_revoked()

    @property
    def is_revoked(self) -> bool:
        """Whether a revocation list or another peer has said that this peer is revoked."""
        return self._pool.negotiator.is_revoked

    def get_refusals(self) -> dict[str, str]:
        """Return, by address, why links to running peers that are not revoked were refused."""
        return self._pool.negotiator.refusals.get_reasons()

    def set_router(self, find_relay: Router) -> None:
        self._pool.find_relay = find_relay

    def set_relay_check(
        self, method: Method[Request, Reply], check_sender: Callable[[Sender], None]
    ) -> None:
        """Relay `method` unless `check_sender` raises. The target sees only the relay as sender."""
        self._forwarder.sender_checks[method.number] = check_sender

    def pin_links(self, names: set[str]) -> None:
        """Keep the links to exactly these peers open while they are idle. Dials nothing."""
        self._pool.pin_links(names)

    def start_dial(self, peer: PeerInfo) -> asyncio.Task[None] | None:
        """Return the task of a new dial, which never raises; None if one is in progress."""
        return None if self._pool.negotiator.is_closed else self._pool.start_dial(peer, False)

    @property
    def link_count(self) -> int:
        return self._pool.link_count

    def watch_lost_links(self, callback: Callable[[], None]) -> None:
        """Call `callback` whenever a pinned link closes."""
        self._pool.on_link_lost = callback

    def watch_blocked_links(self, callback: Callable[[PeerInfo], None]) -> None:
        """Call `callback` with each peer whose host does not acknowledge a late call's bytes."""
        self._pool.on_link_blocked = callback

    @property
    def forwarded_count(self) -> int:
        """The requests that this peer has sent through a relay."""
        return self._forwarder.forwarded_count

    def get_link(self, name: str) -> Link | None:
        """Return the link that carries non-bulk calls to the peer `name` now, if there is one."""
        remote = self._remotes.get(name)
        return None if remote is None else remote.channels[False].link

    def get_incarnation(self, name: str) -> int | None:
        """Return that of the last process of the peer `name` that had a link, if it is known."""
        if name == self.local.name:
            return self.incarnation
        return None if (remote := self._remotes.get(name)) is None else remote.incarnation

    def is_connected(self, peer: PeerInfo) -> bool:
        return self.get_link(peer.name) is not None or peer.name == self.local.name

    def get_connected_peers(self) -> list[PeerInfo]:
        """Return the other listening peers that have an open link, as their hellos gave them."""
        peers = dict.fromkeys(link.peer for link in self._pool.get_links())
        return [peer for peer in peers if peer.address and peer.name != self.local.name]

    def get_connected_gateways(self) -> list[PeerInfo]:
        peers = dict.fromkeys(link.peer for link in self._pool.get_links())
        return [peer for peer in peers if peer.is_gateway and peer.name != self.local.name]

    def has_failed_dial(self, peer: PeerInfo) -> bool:
        """Return whether the last dial failed. Unlike a suspicion, no relayed reply ends that."""
        remote = self._remotes.get(peer.name)
        return remote is not None and bool(remote.channels[False].failure)

    def is_suspected(self, peer: PeerInfo) -> bool:
        """Return whether a dial, call or link failed recently, with nothing received since."""
        remote = self._remotes.get(peer.name)
        if remote is None or remote.health.suspected_until is None:
            return False
        return remote.health.is_suspected(self._get_time())

    def is_receiving(self, name: str) -> bool:
        """Return whether a large frame is arriving from the peer `name`, or from any relay."""
        if (link := self.get_link(name)) is not None:
            return link.is_receiving()
        return any(link.is_receiving() for link in self._pool.get_links() if not link.is_bulk)

    def report_late_call(self, name: str) -> None:
        """Record that a call to the peer `name` has been hedged."""
        if (link := self.get_link(name)) is not None:
            self.find_silent_hosts()  # Drops the links that have since replied or closed.
            link.mark_late()
            self._late_links[name] = link

    def find_silent_hosts(self) -> set[str]:
        """Return the hosts of the peers that have sent nothing since a call that was hedged."""
        self._late_links = {name: link for name, link in self._late_links.items() if link.is_late()}
        return {link.peer.host for link in self._late_links.values()}

    def is_avoided_as_relay(self, peer: PeerInfo) -> bool:
        remote = self._remotes.get(peer.name)
        return remote is not None and self._get_time() < remote.health.avoided_as_relay_until

    def has_failed(self, peer: PeerInfo) -> bool:
        """Like `is_suspected`, but for a pinned peer it lasts until something is received."""
        remote = self._remotes.get(peer.name)
        return remote is not None and remote.health.suspected_until is not None

    def get_round_trip(self, peer: PeerInfo) -> float | None:
        """Return the network round-trip time: 0 on this host, None if it was not measured."""
        if peer.host == self.local.host:
            return 0.0
        remote = self._remotes.get(peer.name)
        return None if remote is None else remote.health.round_trip

    def get_pending_count(self, peer: PeerInfo) -> int:
        """Count the unanswered non-bulk calls, cancelled ones too: `peer` still runs them."""
        remote = self._remotes.get(peer.name)
        if remote is None:
            return 0
        channel = remote.channels[False]
        return len(channel.queue) if channel.link is None else channel.link.pending_count

    def _handle_replacement(self) -> None:
        for link in self._pool.get_links():
            self._pool.check_ring_id(link)
        self.on_replacement()

    def _handle_revocation(self) -> None:
        self._close_revoked_links()
        self.on_revocation()

    def _close_revoked_links(self) -> None:
        is_peer_revoked = self._pool.negotiator.is_peer_revoked
        for link in self._pool.get_links():
            if self.is_revoked or is_peer_revoked(link.peer.name, link.peer.institution):
                link.fail("one side is revoked")

    def _send_request(
        self, peer: PeerInfo, method: Method[Any, Any], request: object, call: PendingCall | None
    ) -> None:
        body = encode_body(request)
        remote = self._remotes.get(peer.name)
        if len(body) > MAX_BODY_BYTES:
            refuse_request(call, f"a request of {len(body)} bytes exceeds {MAX_BODY_BYTES}")
        elif remote is not None and (link := remote.channels[method.is_bulk].link) is not None:
            link.send_request(method, body, call)
        elif not (method.may_forward and self._forwarder.forward_request(peer, method, body, call)):
            self._pool.send_request(peer, method, body, call)
