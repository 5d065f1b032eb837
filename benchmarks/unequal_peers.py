"""Fill a ring of large and small peers with tiny rows, and print their use at the first refusal.

The two sizes are mixed at random, so the ring must first regroup its voters.
"""

import argparse
import asyncio
import itertools
import random
import signal
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

import psutil
import uvloop

from benchmarks.range_ceiling import encode_templates
from topicring import Client, LocalCluster
from topicring.bench.api import format_write_headers, generate_idempotency_key
from topicring.bench.http_client import HttpClient

BATCH_SIZE = 2000
CONCURRENCY = 4
REPORT_PERIOD = 15


async def load_until_refused(urls, token, row_rate, report):
    """Return the acknowledged rows. Any other failure repeats its request."""
    templates, rng, numbers = encode_templates(BATCH_SIZE), random.Random(0), itertools.count()
    statuses, start_time = Counter(), time.monotonic()

    async def send_batches(client, server):
        while not statuses["refused"]:
            number = next(numbers)
            await asyncio.sleep(start_time + number * BATCH_SIZE / row_rate - time.monotonic())
            body, status = templates[number % len(templates)].replace(b"#", b"%08d" % number), 0
            while status != 200 and not statuses["refused"]:
                headers = format_write_headers(token, generate_idempotency_key(rng))
                request = server.format_request("POST", "/v1/descriptors/batch", body, headers)
                status, reply = await client.fetch_response(server, request, 20)
                statuses["refused" if b"insufficient_storage" in reply else status] += 1
                await asyncio.sleep(0.0 if status == 200 else 0.5)

    async with HttpClient(urls) as client:
        senders = [send_batches(client, server) for server in client.servers[:CONCURRENCY]]
        load = asyncio.gather(*senders)
        while not load.done():
            await asyncio.wait([load], timeout=REPORT_PERIOD)
            summary = await asyncio.to_thread(report)
            print(f"{time.monotonic() - start_time:4.0f} s {dict(statuses)} {summary}", flush=True)
        await load
    return statuses[200] * BATCH_SIZE


def describe_ranges(client, small_names):
    def describe_range(entry):
        names = entry.voters + entry.learners
        kinds = "".join("s" if name in small_names else "L" for name in names)
        return f"{kinds} {entry.descriptor_count // 1000}k/{(entry.capacity or 0) // 1000}k"

    return ", ".join(map(describe_range, client.get_ring().ranges))


def describe_memory(processes):
    sizes = [process.memory_info().rss >> 20 for process in processes]
    return f"{min(sizes)}-{max(sizes)} MiB (mean {sum(sizes) // len(sizes)})"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=10, help="Peers of each size.")
    parser.add_argument("--large", default="3G")
    parser.add_argument("--small", default="400M")
    parser.add_argument("--option", default="--max-memory")
    parser.add_argument("--rate", type=float, default=50_000, help="Rows a second, at most.")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops the peers too.
    with tempfile.TemporaryDirectory() as directory:
        with LocalCluster(2 * options.count, directory, bounds=(0, 1)) as cluster:
            peers, token = cluster.peers, cluster.token
        random.Random(options.seed).shuffle(peers)
        limits = [options.large] * options.count + [options.small] * options.count
        processes = []
        try:
            for peer, limit in zip(peers, limits, strict=True):
                with Path(peer.log_file).open("a") as log:
                    command = [*peer.command, options.option, limit]
                    processes.append(psutil.Popen(command, stdout=subprocess.DEVNULL, stderr=log))
            time.sleep(45)
            large, small = processes[: options.count], processes[options.count :]
            urls = [peer.url for peer in peers[: options.count]]
            small_names = {peer.name for peer in peers[options.count :]}
            with Client(urls) as client:

                def report():
                    memory = f"large {describe_memory(large)}, small {describe_memory(small)}"
                    return f"{describe_ranges(client, small_names)}; {memory}"

                print(report())
                saved_count = uvloop.run(load_until_refused(urls, token, options.rate, report))
                stored_count = sum(client.count_descriptors(timeout=120).values())
            print(f"{saved_count} rows were acknowledged, and {stored_count} are stored")
            if stored_count < saved_count:
                raise SystemExit("acknowledged rows are missing")
        finally:
            for process, peer in zip(processes, peers, strict=False):
                process.kill()
                process.wait()
                peer.find_watermark_path().unlink(missing_ok=True)


if __name__ == "__main__":
    main()
