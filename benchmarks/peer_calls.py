"""CPU per call and memory per link of the peer transport, with both ends in this process."""

import socket
import tempfile
import time
from pathlib import Path

import psutil
import uvloop

from topicring.model.manifest import Manifest
from topicring.model.ring import PeerInfo
from topicring.protocol.method import Method
from topicring.runtime.environment import SystemRuntime
from topicring.transport.endpoint import Endpoint
from topicring.transport.tls import TlsNetwork
from topicring.trust.authority import Authority

ECHO = Method(1, bytes, bytes)
LINK_COUNT = 100
CALL_COUNT = 20_000


async def start_endpoint(authority, name):
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    credentials = authority.issue_peer(name)
    contexts = credentials.create_server_context(), credentials.create_client_context()
    local = PeerInfo(name, address, "host", "region")
    endpoint = Endpoint(SystemRuntime(), TlsNetwork(address, *contexts), local, authority.manifest)
    endpoint.register(ECHO, lambda request, sender: request)
    await endpoint.start()
    return endpoint


async def run_benchmark(authority):
    caller, *callees = [await start_endpoint(authority, f"p{i}") for i in range(LINK_COUNT + 1)]
    initial_memory = psutil.Process().memory_info().rss
    for label, size in [("first call", 200), ("1 MiB call", 1 << 20)]:
        started_at = time.process_time()
        for callee in callees:
            await caller.call(callee.local, ECHO, bytes(size), 10)
        milliseconds = (time.process_time() - started_at) / LINK_COUNT * 1e3
        kibibytes = (psutil.Process().memory_info().rss - initial_memory) / LINK_COUNT / 2048
        print(f"{label}: {milliseconds:.1f} ms CPU, then {kibibytes:.0f} KiB per link end")
    for concurrency in (1, 16):
        started_at = time.process_time()
        for _ in range(CALL_COUNT // concurrency):
            calls = [caller.call(callees[0].local, ECHO, bytes(200), 2) for _ in range(concurrency)]
            for call in calls:
                await call
        microseconds = (time.process_time() - started_at) / CALL_COUNT * 1e6
        print(f"200-byte calls, {concurrency} at a time: {microseconds:.1f} us CPU each")
    for endpoint in [caller, *callees]:
        await endpoint.close()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(run_benchmark(Authority.create(Path(directory), Manifest(exchange_id="bench"))))
