"""Three times the sustainable load of each kind of write, on 5 real peers with 10 Mbit/s links.

A closed loop measures the capacity. Then `AsyncClient`s, with their own retries and defaults, start
calls at three times that rate. Needs root, iproute2, nftables and openssl.
`--python` selects the peers'
release, and `--older-python` that of every second peer.

    python benchmarks/write_overload.py single small_batches default_bulk long_rows
"""

import argparse
import asyncio
import collections
import contextlib
import json
import random
import re
import resource
import ssl
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

from gray_failures import Exchange, run_shell

from topicring import AsyncClient, BulkWriteError, Client, OutcomeUnknownError, TopicringError

PEER_COUNT = 5
CLIENT_COUNT = 3
MEGABITS_PER_SECOND = 10
OVERLOAD_FACTOR = 3
WARMUP_DURATION = 10
INITIAL_ROW_COUNT = 30_000
OUTCOMES = "saved", "refused", "unknown"
ADDRESSES = [f"10.0.0.{host}" for host in range(1, PEER_COUNT + 1)]


class Kind(NamedTuple):
    row_count: int  # Of a call.
    metadata_bytes: int
    concurrency: int  # Of each client's calls in the closed loop.


KINDS = {
    "single": Kind(1, 1000, 100),
    "small_batches": Kind(50, 1000, 8),
    "default_bulk": Kind(5000, 1000, 1),
    "long_rows": Kind(1000, 6000, 1),
}


def describe_error(error):
    return re.sub(r"[0-9a-f]{8,}|\d+", "N", str(error))[:60]


def create_client(client_type, addresses, token, certificate_path):
    context = certificate_path and ssl.create_default_context(cafile=certificate_path)
    urls = [f"{'https' if context else 'http'}://{address}:7400" for address in addresses]
    return client_type(urls, token, allow_insecure_token=True, ssl_context=context)


class MixedExchange(Exchange):
    older_python = certificate_path = None

    def enable_https(self):
        path = self.certificate_path = self.directory / "https.pem"
        names = ",".join(f"IP:{address}" for address in ADDRESSES)
        run_shell(
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 365 "
            "-subj /CN=ring "
            f"-addext subjectAltName={names} -keyout {path} -out {path} 2>/dev/null"
        )
        self.http_options = ["--http-cert", str(path), "--http-key", str(path)]

    def connect(self, host):
        return create_client(Client, [ADDRESSES[host - 1]], self._token, self.certificate_path)

    def start_peer(self, host, name=None):
        python = self._python
        self._python = self.older_python if self.older_python and host % 2 == 0 else python
        super().start_peer(host, name)
        self._python = python


class Publisher:
    def __init__(self, client, kind):
        self.client = client
        self.row_counts = collections.Counter()
        self._kind, self._rng = kind, random.Random()
        letters, rng = "abcdefghijklmnopqrstuvwxyz", random.Random(0)
        words = ["".join(rng.choices(letters, k=2 + index % 9)) for index in range(3000)]
        self._text = " ".join(self._rng.choices(words, k=200_000))  # It compresses like prose.

    async def send_call(self):
        rng, (row_count, metadata_bytes, _) = self._rng, self._kind
        vectors = [[round(rng.random(), 3) for _ in range(16)] for _ in range(row_count)]
        sources = [f"https://data.example/{rng.getrandbits(64):x}" for _ in vectors]
        offsets = (rng.randrange(len(self._text) - metadata_bytes) for _ in vectors)
        metadata = [{"description": self._text[at : at + metadata_bytes]} for at in offsets]
        try:
            if row_count == 1:
                await self.client.register(vectors[0], sources[0], metadata[0])
            else:
                await self.client.register_many(vectors, sources, metadata)
            self.row_counts["saved"] += row_count
        except BulkWriteError as error:
            for outcome in OUTCOMES:
                self.row_counts[outcome] += len(getattr(error, outcome))
            for unknown_error in error.unknown.values():
                self.row_counts[describe_error(unknown_error)] += 1
        except TopicringError as error:
            self.row_counts["unknown" if isinstance(error, OutcomeUnknownError) else "refused"] += 1
            if isinstance(error, OutcomeUnknownError):
                self.row_counts[describe_error(error)] += 1

    async def run_load(self, duration, call_rate):
        """Start calls at `call_rate`, or in a closed loop if it is None. Await all of them."""
        end_time = time.monotonic() + duration

        async def repeat_calls():
            while time.monotonic() < end_time:
                await self.send_call()

        async with self.client, asyncio.TaskGroup() as tasks:
            for _ in range(0 if call_rate else self._kind.concurrency):
                tasks.create_task(repeat_calls())
            due_time = time.monotonic()
            while call_rate and due_time < end_time:
                await asyncio.sleep(due_time - time.monotonic())
                tasks.create_task(self.send_call())
                due_time += self._rng.uniform(0.5, 1.5) / call_rate
        return self.row_counts


def run_publisher(token, certificate_path, kind, duration, call_rate):
    client = create_client(AsyncClient, ADDRESSES, token, certificate_path)
    return asyncio.run(Publisher(client, kind).run_load(duration, call_rate))


def count_sent_bytes(host):
    output = subprocess.check_output(["ip", "-j", "-s", "link", "show", f"v{host}"])
    return json.loads(output)[0]["stats64"]["rx"]["bytes"]


def get_status(exchange, host):
    return exchange.connect(host).get_status(timeout=30)


def measure_load(exchange, kind, duration, call_rate=None):
    """Return the rows that commit each second after the warm-up, and the clients' results."""
    leader = exchange.get_voters()[0]

    def take_sample():
        return get_status(exchange, leader).descriptor_count, count_sent_bytes(leader), time.time()

    with ProcessPoolExecutor(CLIENT_COUNT) as pool:
        total_duration = WARMUP_DURATION + duration
        arguments = exchange._token, exchange.certificate_path, kind, total_duration, call_rate
        futures = [pool.submit(run_publisher, *arguments) for _ in range(CLIENT_COUNT)]
        time.sleep(WARMUP_DURATION)
        first_sample = take_sample()
        time.sleep(duration)
        rows, sent_bytes, seconds = (
            b - a for a, b in zip(first_sample, take_sample(), strict=True)
        )
        row_counts = sum((future.result() for future in futures), collections.Counter())
    uplink_share = 8 * sent_bytes / seconds / (MEGABITS_PER_SECOND * 1e6)
    print(f"  {rows / seconds:.0f} rows/s, leader's uplink {uplink_share:.0%}, {dict(row_counts)}")
    return rows / seconds, row_counts


def measure_overload(exchange, kind, duration):
    exchange.bootstrap_ring(PEER_COUNT)
    # A range trains a dictionary on its first rows, which changes the bytes of each later one.
    loading = Kind(5000, kind.metadata_bytes, 1)
    while get_status(exchange, 1).descriptor_count < INITIAL_ROW_COUNT:
        run_publisher(exchange._token, exchange.certificate_path, loading, 0.1, None)
    time.sleep(WARMUP_DURATION)
    for host in exchange.processes:
        qdisc = f"root tbf rate {MEGABITS_PER_SECOND}mbit burst 64kb latency 50ms"
        run_shell(f"tc qdisc add dev v{host} {qdisc} && tc -n h{host} qdisc add dev eth0 {qdisc}")
    first_term = get_status(exchange, 1).term
    capacity, _ = measure_load(exchange, kind, duration / 2)
    call_rate = OVERLOAD_FACTOR * capacity / kind.row_count / CLIENT_COUNT
    row_rate, row_counts = measure_load(exchange, kind, duration, call_rate)
    print(
        f"  {row_rate / capacity:.0%} of the capacity, "
        f"{row_counts['unknown'] / sum(map(row_counts.__getitem__, OUTCOMES)):.2%} unknown, "
        f"{get_status(exchange, 1).term - first_term} new terms"
    )
    exchange.print_diagnosis()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kinds", nargs="+", choices=KINDS)
    parser.add_argument("--python", default=sys.executable)
    parser.add_argument("--older-python")
    parser.add_argument("--plain-http", action="store_true", help="refusals then need cancelling")
    parser.add_argument("--duration", type=float, default=50, help="seconds after the warm-up")
    parser.add_argument("--kind-in-namespace", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if (name := arguments.kind_in_namespace) is None:
        for name in arguments.kinds:
            command = [sys.executable, "-u", *sys.argv, "--kind-in-namespace", name]
            subprocess.run(["unshare", "--net", "--mount", *command], check=True)
        return
    print(name)
    _, max_descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptors, max_descriptors))
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
        exchange = MixedExchange(arguments.python, Path(directory), cleanup)
        exchange.older_python = arguments.older_python
        if not arguments.plain_http:
            exchange.enable_https()
        measure_overload(exchange, KINDS[name], arguments.duration)


if __name__ == "__main__":
    main()
