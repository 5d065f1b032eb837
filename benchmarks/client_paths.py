"""Time each operation through HTTP, `Client`, `AsyncClient` and the CLI, and a peer's restart.

Usage: python -m benchmarks.client_paths DESCRIPTOR_COUNT [--peers 10] [--seconds 1]

Prints the median wall time of sequential calls on a local cluster. "HTTP" is the lower bound for a
client: `http.client` on an open connection, with a pre-encoded body and an unparsed response.
"""

import argparse
import asyncio
import contextlib
import functools
import http.client
import os
import statistics
import subprocess
import sys
import time

import msgspec
import numpy as np

from topicring import AsyncClient, Client, LocalCluster, TopicringError

DIMENSIONS = 16
TOPIC_COUNT = 200
MIN_SAMPLE_COUNT = 3
BATCH_SIZES = (1, 100, 10_000)
RESTART_TIMEOUT = 120


class PageCursor(msgspec.Struct):
    next_cursor: str | None


# Each `prepare_*` method of an interface does the untimed work, and returns the call to time.
class HttpInterface:
    def __init__(self, cluster):
        self._connection = http.client.HTTPConnection(cluster.urls[0].removeprefix("http://"))
        self._headers = {"Authorization": f"Bearer {cluster.token}"}

    def close(self):
        self._connection.close()

    def prepare_query(self, vector, k):
        return self._prepare_request("POST", "/v1/query", {"vector": vector.tolist(), "k": k})

    def prepare_get(self, descriptor_id):
        return self._prepare_request("GET", f"/v1/descriptors/{descriptor_id}")

    def prepare_listing(self, source):
        source_filter = f"&source={source}" if source else ""

        def list_descriptors():
            cursor = ""
            while cursor is not None:
                target = f"/v1/descriptors?limit=10000{source_filter}&cursor={cursor}"
                page = self._send_request("GET", target, None)
                cursor = msgspec.json.decode(page, type=PageCursor).next_cursor

        return list_descriptors

    def prepare_registration(self, vectors, sources):
        rows = build_rows(vectors, sources)
        if len(rows) == 1:
            return self._prepare_request("POST", "/v1/descriptors", rows[0])
        return self._prepare_request("POST", "/v1/descriptors/batch", {"descriptors": rows})

    def prepare_deletion(self, ids):
        if len(ids) == 1:
            return self._prepare_request("DELETE", f"/v1/descriptors/{ids[0]}")
        return self._prepare_request("POST", "/v1/descriptors/delete", {"ids": ids})

    def _prepare_request(self, method, target, body=None):
        encoded = body and msgspec.json.encode(body)
        return functools.partial(self._send_request, method, target, encoded)

    def _send_request(self, method, target, body):
        self._connection.request(method, target, body, self._headers)
        response = self._connection.getresponse()
        if response.status != 200:
            raise RuntimeError(f"{target} returned {response.status}: {response.read(500)!r}")
        return response.read()


class ClientInterface:
    def __init__(self, client):
        self._client = client

    def prepare_query(self, vector, k):
        return functools.partial(self._client.query, vector, k, allow_partial=False)

    def prepare_get(self, descriptor_id):
        return functools.partial(self._client.get, descriptor_id)

    def prepare_listing(self, source):
        return functools.partial(self._count_descriptors, source)

    def prepare_registration(self, vectors, sources):
        if len(sources) == 1:
            return functools.partial(self._client.register, vectors[0], sources[0])
        return functools.partial(self._client.register_many, vectors, sources)

    def prepare_deletion(self, ids):
        if len(ids) == 1:
            return functools.partial(self._client.delete, ids[0])
        return functools.partial(self._client.delete_many, ids)

    def _count_descriptors(self, source):
        return sum(1 for _ in self._client.list_descriptors(source=source))


class AsyncClientInterface(ClientInterface):
    async def _count_descriptors(self, source):
        return sum([1 async for _ in self._client.list_descriptors(source=source)])


class CommandInterface:
    def __init__(self, cluster):
        self._input_path = cluster.data_dir / "input.jsonl"
        variables = {"TOPICRING_URL": cluster.urls[0], "TOPICRING_TOKEN": cluster.token}
        self._environment = os.environ | variables

    def prepare_query(self, vector, k):
        return self._prepare_command("query", "--vector", vector.tolist(), "-k", k)

    def prepare_get(self, descriptor_id):
        return None  # The CLI has no such command.

    def prepare_listing(self, source):
        return self._prepare_command("export", *(["--source", source] if source else []))

    def prepare_registration(self, vectors, sources):
        if len(sources) == 1:
            vector = vectors[0].tolist()
            return self._prepare_command("register", "--vector", vector, "--source", sources[0])
        lines = msgspec.json.Encoder().encode_lines(build_rows(vectors, sources))
        self._input_path.write_bytes(lines)
        return self._prepare_command("import", self._input_path)

    def prepare_deletion(self, ids):
        return self._prepare_command("delete", *ids)

    def _prepare_command(self, *arguments):
        command = [sys.executable, "-m", "topicring", *map(str, arguments)]
        return functools.partial(
            subprocess.check_call, command, env=self._environment, stdout=subprocess.DEVNULL
        )


class Workload:
    """Draws new arguments for every call, from a mixture of Gaussian topics."""

    def __init__(self, client, descriptor_count):
        self._client = client
        self._rng = np.random.default_rng(0)
        self._centers = self._rng.random((TOPIC_COUNT, DIMENSIONS))
        self._row_count = 0
        vectors, self._sources = self._generate_rows(descriptor_count)
        self._ids = client.register_many(vectors, self._sources)

    def list_operations(self):
        """Yield each label with a context manager that takes an interface and gives a call."""
        for k in (1, 20, 1000):
            yield f"query, k = {k:,}", functools.partial(self._prepare_query, k)
        yield "get", self._prepare_get
        yield "list one source", functools.partial(self._prepare_listing, self._sources[0])
        yield "list all", functools.partial(self._prepare_listing, None)
        for size in BATCH_SIZES:
            yield f"register {size:,}", functools.partial(self._prepare_registration, size)
            yield f"delete {size:,}", functools.partial(self._prepare_deletion, size)

    @contextlib.contextmanager
    def _prepare_query(self, k, interface):
        (vector,), _ = self._generate_rows(1)
        yield interface.prepare_query(vector, k)

    @contextlib.contextmanager
    def _prepare_get(self, interface):
        yield interface.prepare_get(self._ids[self._rng.integers(len(self._ids))])

    @contextlib.contextmanager
    def _prepare_listing(self, source, interface):
        yield interface.prepare_listing(source)

    @contextlib.contextmanager
    def _prepare_registration(self, row_count, interface):
        rows = self._generate_rows(row_count)
        yield interface.prepare_registration(*rows)
        self._client.delete_many(self._client.register_many(*rows))  # Restores the index size.

    @contextlib.contextmanager
    def _prepare_deletion(self, row_count, interface):
        ids = self._client.register_many(*self._generate_rows(row_count))
        yield interface.prepare_deletion(ids)

    def _generate_rows(self, row_count):
        noise = self._rng.normal(0, 0.05, (row_count, DIMENSIONS))
        vectors = (self._rng.choice(self._centers, row_count) + noise).astype(np.float32)
        indices = range(self._row_count, self._row_count + row_count)
        self._row_count += row_count
        return vectors, [f"https://data.example/datasets/{index}" for index in indices]


def build_rows(vectors, sources):
    pairs = zip(vectors.tolist(), sources, strict=True)
    return [{"vector": vector, "source": source} for vector, source in pairs]


async def measure_operation(prepare_call, interface, seconds):
    """Return the median duration in milliseconds, as a table cell."""
    durations = []
    deadline = time.perf_counter() + seconds
    while len(durations) < MIN_SAMPLE_COUNT or time.perf_counter() < deadline:
        with prepare_call(interface) as call:
            if call is None:
                return ""
            start_time = time.perf_counter()
            if asyncio.iscoroutine(result := call()):
                await result
            durations.append(time.perf_counter() - start_time)
    milliseconds = 1000 * statistics.median(durations)
    return f"{milliseconds:,.{2 if milliseconds < 10 else 0}f}"


async def measure_operations(cluster, descriptor_count, seconds):
    async with AsyncClient(cluster.urls[0], cluster.token) as async_client:
        with Client(cluster.urls[0], cluster.token) as client:
            workload = Workload(client, descriptor_count)
            interfaces = {
                "HTTP": HttpInterface(cluster),
                "`Client`": ClientInterface(client),
                "`AsyncClient`": AsyncClientInterface(async_client),
                "CLI": CommandInterface(cluster),
            }
            wait_until_settled(client)
            print(f"| Milliseconds | {' | '.join(interfaces)} |\n|---|{'--:|' * len(interfaces)}")
            for label, prepare_call in workload.list_operations():
                cells = [
                    await measure_operation(prepare_call, interface, seconds)
                    for interface in interfaces.values()
                ]
                interfaces["HTTP"].close()  # Before the peer's idle timeout does.
                print(f"| {label} | {' | '.join(cells)} |", flush=True)


def wait_until_settled(client, quiet_seconds=10):
    previous = None
    while previous != (starts := [entry.start for entry in client.get_ring().ranges]):
        previous = starts
        time.sleep(quiet_seconds)


def measure_restart(cluster, peer):
    """Kill `peer`, run its command, and print the time until it is ready."""
    cluster.kill_peer(peer.name)
    start_time = time.perf_counter()
    process = subprocess.Popen(peer.command, stderr=subprocess.DEVNULL)
    try:
        with Client(peer.url) as client:
            while (elapsed := time.perf_counter() - start_time) < RESTART_TIMEOUT:
                with contextlib.suppress(TopicringError):
                    if (status := client.get_status(timeout=0.05)).ready:
                        print(f"Restart with {status.descriptor_count:,} rows: {elapsed:.2f} s")
                        return
                time.sleep(0.02)
        raise TimeoutError(f"{peer.name} is not ready after {RESTART_TIMEOUT} s")
    finally:
        process.kill()
        process.wait()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("descriptor_count", type=int)
    parser.add_argument("--peers", type=int, default=10)
    parser.add_argument("--seconds", type=float, default=1, help="minimum duration of each cell")
    options = parser.parse_args()
    with LocalCluster(peers=options.peers) as cluster:
        asyncio.run(measure_operations(cluster, options.descriptor_count, options.seconds))
        for _ in range(MIN_SAMPLE_COUNT):
            measure_restart(cluster, cluster.peers[-1])


if __name__ == "__main__":
    main()
