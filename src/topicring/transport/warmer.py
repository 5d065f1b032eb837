"""Keeps chosen links open, and measures their round-trip times."""

import asyncio
import contextlib
import math
from dataclasses import dataclass

from topicring.model.ring import PeerInfo
from topicring.transport.pool import LinkPool, Remote

WARM_DURATION = 300.0
CHECK_INTERVAL = 5.0
PING_INTERVAL_RANGE = (100.0, 125.0)
REDIAL_INTERVAL = 5.0
DIAL_PAUSE = 0.1
# Handshakes must not add to an overload, but must not stop during one either.
MAX_DIAL_PAUSE = 30.0
LAG_RECHECK_INTERVAL = 3.0
# A check visits every warm link, which is too costly to repeat after each dial.
DIALING_CHECK_INTERVAL = 1.0


@dataclass(slots=True)
class _WarmPeer:
    peer: PeerInfo
    remote: Remote
    next_dial_time: float
    next_ping_time: float

    @property
    def has_failed(self) -> bool:
        """Unlike a suspicion, this lasts until a frame arrives."""
        return self.remote.health.suspected_until is not None


class LinkWarmer:
    def __init__(self, pool: LinkPool) -> None:
        self._pool = pool
        self._runtime = pool.runtime
        self._peers: dict[str, _WarmPeer] = {}
        self._needs_check = asyncio.Event()
        self._task: asyncio.Task[None] | None = None
        self._redial: asyncio.Task[None] | None = None  # The last dial of a peer that had failed.

    def warm_link(self, peer: PeerInfo) -> None:
        if peer.name == self._pool.local.name or self._pool.negotiator.is_closed:
            return
        now = self._runtime.get_time()
        remote = self._pool.ensure_remote(peer.name)
        remote.warm_until = now + WARM_DURATION
        known = self._peers.get(peer.name)
        if known is None or known.peer != peer or known.remote is not remote:
            # On this host the round trip counts as 0.
            ping_time = math.inf if peer.host == self._pool.local.host else now
            self._peers[peer.name] = _WarmPeer(peer, remote, now, ping_time)
            self._needs_check.set()
        if self._task is None:
            self._task = self._pool.tasks.spawn(self._maintain_links())

    async def _maintain_links(self) -> None:
        while True:
            self._needs_check.clear()
            now = self._runtime.get_time()
            if unconnected := self._check_links(now):
                # Peers that have not failed go first, so that a dead region delays no other.
                unconnected.sort(key=lambda warm: (warm.has_failed, warm.next_dial_time))
                for warm in unconnected:
                    if self._runtime.get_time() > now + DIALING_CHECK_INTERVAL:
                        break
                    if warm.remote.channels[False].link is None and self._may_dial(warm):
                        await self._dial_peer(warm)
                continue
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(CHECK_INTERVAL):
                    await self._needs_check.wait()

    def _check_links(self, now: float) -> list[_WarmPeer]:
        """Ping the links that are due, and return the peers that are due for a dial."""
        unconnected = []
        for warm in list(self._peers.values()):
            link = warm.remote.channels[False].link
            if now >= warm.remote.warm_until:
                del self._peers[warm.peer.name]
            elif link is None:
                if now >= warm.next_dial_time and self._may_dial(warm):
                    unconnected.append(warm)
            elif now >= warm.next_ping_time:
                warm.next_ping_time = now + self._runtime.rng.uniform(*PING_INTERVAL_RANGE)
                link.start_probe()
        return unconnected

    def _may_dial(self, warm: _WarmPeer) -> bool:
        """Dials that hang during a partition would all start their handshakes when it heals."""
        return not warm.has_failed or self._redial is None or self._redial.done()

    async def _dial_peer(self, warm: _WarmPeer) -> None:
        warm.next_dial_time = self._runtime.get_time() + REDIAL_INTERVAL
        if dial := self._pool.start_dial(warm.peer, is_bulk=False):
            if warm.has_failed:
                self._redial = dial
                dial.add_done_callback(lambda _: self._needs_check.set())
            await self._wait_for_spare_capacity()

    async def _wait_for_spare_capacity(self) -> None:
        overload, deadline = self._pool.overload, self._runtime.get_time() + MAX_DIAL_PAUSE
        while self._runtime.get_time() < deadline:
            overload.request_sample()
            await asyncio.sleep(DIAL_PAUSE)
            if overload.has_spare_capacity():
                return
            await asyncio.sleep(LAG_RECHECK_INTERVAL)
