"""The choice of an entry peer for each timed request."""

import asyncio
import random

from topicring.bench.http_client import HttpClient, Server
from topicring.runtime.tasks import TaskSet

PROBE_INTERVAL = 1.0
# With fewer, concurrent requests to one peer open connections, whose handshakes set the p99.
INITIAL_CONNECTION_COUNT = 3


class EntryPool:
    """Like a load balancer, it avoids a peer that failed to respond until that peer is ready."""

    def __init__(self, client: HttpClient, rng: random.Random) -> None:
        self._client = client
        self._rng = rng
        self._available = list(client.servers)
        self._tasks = TaskSet()

    async def open_connections(self) -> None:
        async def open_connection(server: Server) -> None:
            if not await self._probe_server(server, "/livez"):
                self.suspend_server(server)

        await asyncio.gather(*map(open_connection, self._client.servers * INITIAL_CONNECTION_COUNT))

    def choose_server(self) -> Server:
        return self._rng.choice(self._available or self._client.servers)

    def suspend_server(self, server: Server) -> None:
        if server in self._available:
            self._available.remove(server)
            self._tasks.spawn(self._restore_server(server))

    async def close(self) -> None:
        await self._tasks.close()

    async def _restore_server(self, server: Server) -> None:
        while not await self._probe_server(server, "/readyz"):
            await asyncio.sleep(PROBE_INTERVAL)
        self._available.append(server)

    async def _probe_server(self, server: Server, path: str) -> bool:
        request = server.format_request("GET", path)
        status, _ = await self._client.fetch_response(server, request, PROBE_INTERVAL)
        return status == 200
