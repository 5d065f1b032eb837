"""The links of one endpoint: opening them on demand, choosing among them and retiring them."""

import asyncio
import contextlib
import logging
import math
from typing import Any

from topicring.model.manifest import Manifest
from topicring.model.ring import PeerInfo
from topicring.runtime.environment import Runtime
from topicring.runtime.overload import OverloadMonitor
from topicring.runtime.tasks import TaskSet
from topicring.transport.calls import Call, CallTable, refuse_request
from topicring.transport.channel import Channel
from topicring.transport.dispatch import Dispatcher
from topicring.transport.frames import RING
from topicring.transport.health import PeerHealth
from topicring.transport.hello import Hello, IncompatiblePeerError, Negotiation, Negotiator, Purpose
from topicring.transport.link import Link
from topicring.transport.method import Method, NotSentError
from topicring.transport.network import Network, Receiver

logger = logging.getLogger(__name__)

CONNECT_TIMEOUT = 5.0
SWEEP_INTERVAL = 30.0
# After this long without a bulk link, bulk requests take the link for calls.
BULK_LINK_TIMEOUT = 1.0
# A process that answers no ping for this long loses its name to a new one.
DUPLICATE_PING_TIMEOUT = 1.0


class Remote:
    """Everything that the pool keeps for one peer name."""

    __slots__ = ("channels", "health", "incarnation", "warm_until")

    def __init__(self, name: str) -> None:
        self.channels = (Channel(name), Channel(name))  # Indexed by `is_bulk`.
        self.health = PeerHealth()
        self.incarnation: int | None = None
        self.warm_until = -math.inf

    def get_links(self) -> list[Link]:
        return self.channels[False].links + self.channels[True].links


class _LoopbackConnection:
    """Delivers a peer's frames to itself, so that local calls take the same path as remote ones."""

    has_backlog = False
    _receiver: Receiver

    def __init__(self, name: str) -> None:
        self.remote_name = name
        self.remote_institution = ""  # Only a hello is checked against it.

    def set_receiver(self, receiver: Receiver) -> None:
        self._receiver = receiver

    def send_frame(self, frame: bytes) -> None:
        asyncio.get_running_loop().call_soon(self._receiver.handle_frame, frame)

    def get_queued_bytes(self) -> int:
        return 0

    def get_missing_bytes(self) -> int:
        return 0

    def close(self) -> None:
        """There is no other side to notify."""

    def reset(self) -> None:
        """Nothing is ever queued."""


class LinkPool:
    def __init__(
        self, runtime: Runtime, network: Network, local: PeerInfo, manifest: Manifest
    ) -> None:
        self.runtime = runtime
        self.local = local
        self.call_table = CallTable(runtime)
        self.dispatcher = Dispatcher()
        self.overload = OverloadMonitor(runtime)
        self.negotiator = Negotiator(
            runtime, network, local, manifest, self._open_link, self._find_duplicate
        )
        self.remotes: dict[str, Remote] = {}
        self.tasks = TaskSet()
        self.has_diverted = asyncio.Event()
        self._sweeper: asyncio.Task[None] | None = None

    def ensure_remote(self, name: str) -> Remote:
        if self._sweeper is None:
            self._sweeper = self.tasks.spawn(self._sweep_remotes())
        if name not in self.remotes:
            self.remotes[name] = Remote(name)
        return self.remotes[name]

    def get_links(self) -> list[Link]:
        return [link for remote in self.remotes.values() for link in remote.get_links()]

    def send_when_connected(
        self, peer: PeerInfo, method: Method[Any, Any], body: bytes, call: Call | None
    ) -> None:
        if self.negotiator.is_closed:
            refuse_request(call, "the endpoint is closed")
            return
        now = self.runtime.get_time()
        remote = self.ensure_remote(peer.name)
        channel = remote.channels[method.is_bulk]
        if channel.is_diverted and (link := remote.channels[False].link) is not None:
            link.send_request(method, body, call)
            if not channel.is_backing_off(peer.address, now):
                self.start_dial(peer, method.is_bulk)
            return
        if channel.is_backing_off(peer.address, now):
            refuse_request(call, channel.failure)
            return
        channel.enqueue_request(method, body, call, now)
        if peer.name == self.local.name:
            channel.add_link(self._create_loopback_link(method.is_bulk), now, wins_tie=True)
        else:
            self.start_dial(peer, method.is_bulk)

    def start_dial(self, peer: PeerInfo, is_bulk: bool) -> asyncio.Task[None] | None:
        """Return the task of the new dial; None if `peer.address` is already being dialed."""
        remote = self.ensure_remote(peer.name)
        addresses = remote.channels[is_bulk].dialed_addresses
        if peer.address in addresses:
            return None
        addresses.append(peer.address)
        self.overload.request_sample()  # A handshake costs as much CPU as many requests.
        return self.tasks.spawn(self._dial_peer(peer, remote, is_bulk))

    def is_kept_warm(self, link: Link) -> bool:
        remote = self.remotes[link.peer.name]
        return remote.channels[False].link is link and self.runtime.get_time() < remote.warm_until

    def check_ring_id(self, link: Link) -> None:
        if self.negotiator.is_other_ring(link.ring_id):
            link.fail(f"it has ring id {link.ring_id}, not {self.negotiator.ring_id}")

    def withdraw_link(self, link: Link) -> None:
        self.remotes[link.peer.name].channels[link.is_bulk].withdraw_link(link)

    async def close(self) -> None:
        self.negotiator.is_closed = True
        for link in self.get_links():
            link.close("the endpoint is closed")
        for remote in self.remotes.values():
            for channel in remote.channels:
                channel.refuse_queue("the endpoint is closed")
        self.call_table.cancel_timer()
        await self.tasks.close()
        await self.dispatcher.close()

    async def _dial_peer(self, peer: PeerInfo, remote: Remote, is_bulk: bool) -> None:
        channel = remote.channels[is_bulk]
        purpose: Purpose = "bulk" if is_bulk else "calls"
        failure = f"the link to {peer.name} closed as soon as it opened"
        loop = asyncio.get_running_loop()
        timer = loop.call_later(BULK_LINK_TIMEOUT, self._divert_bulk, remote) if is_bulk else None
        try:
            await self.negotiator.dial(peer.address, peer.name, purpose, CONNECT_TIMEOUT)
        except NotSentError as error:
            failure = str(error)
            # The owner reports a duplicate of this process once, and not for each peer.
            if type(error) is IncompatiblePeerError and failure != channel.failure:
                logger.warning("cannot open a link: %s", failure)
        finally:
            channel.dialed_addresses.remove(peer.address)
            if timer is not None:
                timer.cancel()
        if channel.link is None:
            now = self.runtime.get_time()
            channel.extend_backoff(peer.address, failure, now, self.runtime.rng)
            if is_bulk and self._divert_bulk(remote):
                return
            remote.health.record_failure(now)
            if not channel.dialed_addresses:
                channel.refuse_queue(failure)

    def _divert_bulk(self, remote: Remote) -> bool:
        """A firewall may stop new connections, and let open ones pass."""
        link, channel = remote.channels[False].link, remote.channels[True]
        if link is None or channel.link is not None:
            return False
        channel.is_diverted = True
        channel.flush_queue(link)
        self.has_diverted.set()
        return True

    def _find_duplicate(self, hello: Hello) -> asyncio.Future[PeerInfo | None] | None:
        remote = self.remotes.get(hello.peer.name)
        if remote is None or remote.incarnation == hello.incarnation:
            return None
        # Commands have no address, and several may run with the administrator's name.
        link = next((link for link in remote.get_links() if link.peer.address), None)
        return self.tasks.spawn(self._ping_process(link, link.send_ping())) if link else None

    async def _ping_process(self, link: Link, answer: asyncio.Future[bool]) -> PeerInfo | None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(DUPLICATE_PING_TIMEOUT):
                return link.peer if await answer else None
        return None

    def _create_loopback_link(self, is_bulk: bool) -> Link:
        connection = _LoopbackConnection(self.local.name)
        link = Link(self, connection, self.local, PeerHealth(), is_bulk=is_bulk)
        connection.set_receiver(link)
        return link

    def _open_link(self, negotiation: Negotiation, hello: Hello) -> Link:
        now = self.runtime.get_time()
        remote = self.ensure_remote(hello.peer.name)
        self.negotiator.refusals.remove_refusal(hello.peer.address)
        health = remote.health
        if remote.incarnation != hello.incarnation:
            for stale_link in remote.get_links():
                stale_link.close("the peer restarted")
            remote.incarnation = hello.incarnation
        health.suspected_until = None
        if negotiation.is_dialer:
            health.record_round_trip(now - negotiation.sent_at)
        for channel in remote.channels:
            channel.reset_backoff()

        link = Link(
            self, negotiation.connection, hello.peer, health, is_bulk=hello.purpose == "bulk"
        )
        link.ring_id = hello.ring_id
        if (
            self.negotiator.ring_id is not None
            and self.negotiator.ring_id != negotiation.sent_ring_id
        ):
            link.send_control(RING, self.negotiator.ring_id)
        is_dialed_by_lower_name = negotiation.is_dialer == (self.local.name < hello.peer.name)
        remote.channels[link.is_bulk].add_link(link, now, wins_tie=is_dialed_by_lower_name)
        return link

    async def _sweep_remotes(self) -> None:
        """Retire idle links, and forget the peers about which nothing is worth keeping."""
        while True:
            await asyncio.sleep(SWEEP_INTERVAL * self.runtime.rng.uniform(0.8, 1.2))
            now = self.runtime.get_time()
            for name, remote in list(self.remotes.items()):
                links = remote.get_links()
                for link in links:
                    link.check_idleness(now)
                if not (
                    links
                    or now < remote.warm_until
                    or remote.health.is_suspected(now)
                    or any(channel.dialed_addresses for channel in remote.channels)
                ):
                    del self.remotes[name]
