"""The links of one endpoint: opening them on demand, choosing among them and retiring them."""

import asyncio
import contextlib
import functools
import logging
from collections.abc import Awaitable, Callable
from typing import Any

from topicring.model.manifest import Manifest
from topicring.model.ring import PeerInfo
from topicring.protocol.method import Method, NotSentError
from topicring.runtime.environment import Runtime
from topicring.runtime.overload import OverloadMonitor
from topicring.runtime.tasks import TaskSet
from topicring.transport.calls import CallTable, PendingCall, refuse_request
from topicring.transport.channel import Channel
from topicring.transport.dispatch import Dispatcher
from topicring.transport.frames import MAX_FRAME_BYTES, RING
from topicring.transport.health import PeerHealth
from topicring.transport.hello import Hello, IncompatiblePeerError, Negotiation, Negotiator, Purpose
from topicring.transport.link import Link
from topicring.transport.nat import dial_any_address
from topicring.transport.network import Network, Receiver

logger = logging.getLogger(__name__)

CONNECT_TIMEOUT = 5.0
SWEEP_INTERVAL = 20.0
# A link that is not pinned closes after this long without a request, or with a relay to its peer.
IDLE_TIMEOUT = 60.0
# Above this many links, or this many more than are pinned, it closes as soon as another opens.
MAX_LINK_COUNT = 490
MIN_UNPINNED_LINK_COUNT = 16
MIN_IDLE_TIMEOUT = 1.0
# After this long without a bulk link, bulk requests take the link for calls.
BULK_LINK_TIMEOUT = 1.0
# A process that answers no ping for this long loses its name to a new one.
DUPLICATE_PING_TIMEOUT = 1.0

# Returns the next hop toward a peer, or None to dial it. The flag is set at a relay.
Router = Callable[[PeerInfo, bool], PeerInfo | None]


class Remote:
    """Everything that the pool keeps for one peer name."""

    __slots__ = ("channels", "health", "incarnation")

    def __init__(self, name: str) -> None:
        self.channels = (Channel(name), Channel(name))  # Indexed by `is_bulk`.
        self.health = PeerHealth()
        self.incarnation: int | None = None

    def get_links(self) -> list[Link]:
        return self.channels[False].links + self.channels[True].links


class _LoopbackConnection:
    """Delivers a peer's frames to itself, so that local calls take the same path as remote ones."""

    has_backlog = False
    max_unsent_bytes = MAX_FRAME_BYTES
    on_drain: Callable[[], None] | None = None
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

    def get_stream_offsets(self) -> tuple[int, int]:
        return 0, 0

    def get_received_bytes(self) -> int:
        return 0

    def probe_congestion(self) -> bool | None:
        return None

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
        self.pinned_names: set[str] = set()
        self.find_relay: Router = lambda *_: None
        self.link_count = 0
        self.backlogged_links: dict[Link, None] = {}  # Those with a queue.
        self.on_link_lost: Callable[[], None] = lambda: None  # For pinned links.
        self.on_link_blocked: Callable[[PeerInfo], None] = lambda _: None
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

    def get_link(self, name: str) -> Link | None:
        remote = self.remotes.get(name)
        return None if remote is None else remote.channels[False].link

    def pin_links(self, names: set[str]) -> None:
        now = self.runtime.get_time()
        for name in self.pinned_names - names:
            if link := self.get_link(name):
                # The other side may not have seen the change yet.
                link.used_at = link.unpinned_at = now
        self.pinned_names = names

    def send_request(
        self, peer: PeerInfo, method: Method[Any, Any], body: bytes, call: PendingCall | None
    ) -> None:
        """Send on the open link to `peer`, or else on a new one."""
        remote = self.remotes.get(peer.name)
        if remote is not None and (link := remote.channels[method.is_bulk].link) is not None:
            link.send_request(method, body, call)
        else:
            self._send_when_connected(peer, method, body, call)

    def _send_when_connected(
        self, peer: PeerInfo, method: Method[Any, Any], body: bytes, call: PendingCall | None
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
        return self.tasks.spawn(self._run_dial(peer, remote, is_bulk))

    def dial_peer(self, peer: PeerInfo, purpose: Purpose, timeout: float) -> Awaitable[Hello]:
        dial = functools.partial(
            self.negotiator.dial, name=peer.name, purpose=purpose, timeout=timeout
        )
        return dial_any_address(self.local, peer, dial)

    def check_ring_id(self, link: Link) -> None:
        if conflict := self.negotiator.find_ring_conflict(link.peer.name, link.ring_id):
            link.fail(conflict)

    def withdraw_link(self, link: Link) -> None:
        self.remotes[link.peer.name].channels[link.is_bulk].withdraw_link(link)
        self.link_count -= link.is_closed
        if link.peer.name in self.pinned_names and not link.is_bulk:
            self.on_link_lost()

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

    async def _run_dial(self, peer: PeerInfo, remote: Remote, is_bulk: bool) -> None:
        channel = remote.channels[is_bulk]
        purpose: Purpose = "bulk" if is_bulk else "calls"
        failure = f"the link to {peer.name} closed as soon as it opened"
        loop = asyncio.get_running_loop()
        timer = loop.call_later(BULK_LINK_TIMEOUT, self._divert_bulk, remote) if is_bulk else None
        try:
            await self.dial_peer(peer, purpose, CONNECT_TIMEOUT)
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
        # Several commands may run with the administrator's name.
        link = next((link for link in remote.get_links() if not link.peer.is_command), None)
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
        self.link_count += 1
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
        if not (negotiation.is_dialer or link.is_bulk or hello.peer.host == self.local.host):
            link.measure_round_trip()
        self.link_count += 1
        limit = max(MAX_LINK_COUNT, len(self.pinned_names) + MIN_UNPINNED_LINK_COUNT)
        if self.link_count > limit:
            links = [
                link for link in self._find_idle_links(MIN_IDLE_TIMEOUT) if not link.is_finishing
            ]
            for other_link in sorted(links, key=lambda link: link.used_at)[
                :MIN_UNPINNED_LINK_COUNT
            ]:
                other_link.finish()
        return link

    def _find_idle_links(self, timeout: float) -> list[Link]:
        cutoff = self.runtime.get_time() - timeout
        return [
            link
            for name, remote in self.remotes.items()
            for link in remote.get_links()
            if not (name in self.pinned_names and link is remote.channels[False].link)
            and not link.pending_count
            and (link.used_at < cutoff or (link.unpinned_at < cutoff and self._has_relay(link)))
        ]

    def _has_relay(self, link: Link) -> bool:
        """Periodic calls prefer an open link, and would otherwise keep any link open."""
        relay = None if link.is_bulk else self.find_relay(link.peer, False)
        return relay is not None and relay.name in self.pinned_names

    async def _sweep_remotes(self) -> None:
        """Retire idle links, and forget the peers about which nothing is worth keeping."""
        while True:
            await asyncio.sleep(SWEEP_INTERVAL * self.runtime.rng.uniform(0.8, 1.2))
            for link in self._find_idle_links(IDLE_TIMEOUT):
                if link.is_finishing:  # The other side awaits a slow reply, or has failed.
                    link.start_probe()
                link.finish()
            now = self.runtime.get_time()
            for name, remote in list(self.remotes.items()):
                if not (
                    remote.get_links()
                    or name in self.pinned_names
                    or remote.health.is_suspected(now)
                    or any(channel.dialed_addresses for channel in remote.channels)
                ):
                    del self.remotes[name]
