"""Gateways as entry points: one with direct links, and one behind a proxy that allows two peers."""

import asyncio
import os
import signal
import socket
import subprocess
import sys

import psutil
import pytest

from tests.support.faults.exchange import (
    TOPICRING,
    fetch_json,
    get_followers,
    get_loopback_host,
    run_command,
    wait_until,
)
from tests.support.faults.network import parse_address
from tests.support.http_proxy import HttpProxy

PUBLIC_ADDRESSES = ("one.test:443", "two.test:443")
# All peers listen on loopback, which the product would reach without the proxy.
PROXIED_PROGRAM = (
    sys.executable,
    "-c",
    "import runpy, topicring.runtime.proxies as proxies; proxies._is_this_host = lambda _: False;"
    "runpy.run_module('topicring', run_name='__main__')",
)


class Gateway:
    def __init__(self, exchange, name, seeds, directory, proxy=None):
        self.exchange, self.name, self.process = exchange, name, None
        self.data_directory, self.log_path = directory / name, directory / f"{name}.log"
        self.credentials_path = directory / f"{name}.json"
        with socket.create_server((get_loopback_host(3), 0)) as probe:
            address = "{}:{}".format(*probe.getsockname())
        self.url = f"http://{address}"
        self._command = [
            *(PROXIED_PROGRAM if proxy else TOPICRING),
            "serve",
            "--gateway",
            "--http-listen",
            address,
        ]
        self._command += ["--data-dir", self.data_directory, "--credentials", self.credentials_path]
        self._command += [argument for seed in seeds for argument in ("--join", seed)]
        self._environment = os.environ | ({"HTTPS_PROXY": f"a:b@{proxy.address}"} if proxy else {})

    async def start(self):
        if not self.credentials_path.exists():
            options = "--name", self.name, "--output", self.credentials_path
            directory = self.exchange.cluster.exchange_dir
            await run_command("issue-peer", "--exchange-dir", directory, *options)
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(self._command, stderr=log, env=self._environment)
        await self.wait_until_ready()

    async def wait_until_ready(self):
        await wait_until(lambda: self.fetch_json("/readyz"), f"{self.name} is ready")

    async def fetch_json(self, path):
        return await fetch_json(self.exchange.session, self.url + path)

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()


@pytest.fixture
async def exchange(start_exchange):
    return await start_exchange(10, has_load=False, group_size=5)


@pytest.fixture
async def entry_names(exchange):
    """Two followers of the first range, which alone the proxy allows."""
    first_range, _ = await exchange.wait_until_healthy()
    return get_followers(first_range)[:2]


@pytest.fixture
def proxy(exchange, entry_names):
    addresses = (parse_address(exchange.cluster.get_peer(name).address) for name in entry_names)
    with HttpProxy(dict(zip(PUBLIC_ADDRESSES, addresses, strict=True)), "a:b") as proxy:
        yield proxy


@pytest.fixture
async def gateways(exchange, proxy, tmp_path):
    gateways = (
        Gateway(exchange, "direct", [exchange.cluster.peers[0].address], tmp_path),
        Gateway(exchange, "proxied", PUBLIC_ADDRESSES, tmp_path, proxy),
    )
    try:
        await asyncio.gather(*(gateway.start() for gateway in gateways))
        exchange.gateway_urls = [gateway.url for gateway in gateways]
        yield gateways
    finally:
        for gateway in gateways:
            gateway.kill()


async def test_gateways_keep_the_promises_while_peers_and_the_proxy_fail(
    exchange, entry_names, proxy, gateways
):
    direct, proxied = gateways
    for gateway in gateways:
        assert (await gateway.fetch_json("/v1/status"))["role"] == "gateway"
        connections = psutil.Process(gateway.process.pid).net_connections("tcp")
        assert sum(connection.status == psutil.CONN_LISTEN for connection in connections) == 1
    await exchange.start_load(drift_row_count=300)

    second_leader = (await exchange.fetch_ranges(entry_names[1]))[1]["leader"]
    lost_names = {entry_names[0], second_leader} - {entry_names[1]}
    await exchange.kill_peers(*lost_names)
    await exchange.wait_for_progress()
    proxy.close_connections()
    direct.kill()
    await exchange.start_peers(*lost_names)
    await direct.start()
    await exchange.wait_for_progress()

    exchange.send_signal(signal.SIGSTOP, entry_names[1])
    await exchange.wait_for_progress()
    exchange.send_signal(signal.SIGCONT, entry_names[1])
    await exchange.verify_promises()

    assert any(head.startswith("CONNECT 127.") for head in proxy.request_heads)
    assert "are open, to 1 of" in await run_command("doctor", "--data-dir", proxied.data_directory)
    administrator = "--exchange-dir", exchange.cluster.exchange_dir
    via = "--via", exchange.cluster.peers[0].address
    assert "Renewed 12 of 12" in await run_command("renew", "--all", *administrator, *via)
    assert "installed a renewed peer certificate" in proxied.log_path.read_text()
    await run_command("leave", "--data-dir", proxied.data_directory)
    assert await asyncio.to_thread(proxied.process.wait) == 0
