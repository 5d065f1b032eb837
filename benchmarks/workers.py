"""The highest query rate of a few large hosts, each pinned to its own cores of this machine.

    python benchmarks/workers.py --data-dir /tmp/one --workers 1 -- --query-rate 10000,15000
    python benchmarks/workers.py --data-dir /tmp/all --workers auto -- --query-rate 40000,60000

The arguments after `--` go to `topicring bench`, which may run on every core. A second run on the
same directory skips the load.
"""

import contextlib
import os
import subprocess
import sys
import time
from pathlib import Path

import click

from topicring import Client
from topicring.model.errors import TopicringError

TOPICRING = (sys.executable, "-m", "topicring")
START_TIMEOUT = 150
UNLIMITED = ("--quota", 0, "--write-rate", 0)


def run_command(*arguments):
    command = [*TOPICRING, *map(str, arguments)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def is_settled(url):
    """Return whether all workers of the host run, and are ready."""
    with contextlib.suppress(TopicringError), Client(url, timeout=2) as client:
        host = client.get_status()
        return not host.stopped_workers and all(peer.ready for peer in host.workers or [host])
    return False


@click.command()
@click.option("--data-dir", "directory", type=click.Path(path_type=Path), required=True)
@click.option("--hosts", "host_count", default=5)
@click.option("--cores", "core_count", default=6, help="Of each host.")
@click.option("--workers", default="auto")
@click.option("--descriptors", "descriptor_count", default=10_000_000)
@click.argument("bench_arguments", nargs=-1)
def main(directory, host_count, core_count, workers, descriptor_count, bench_arguments):
    exchange = "--exchange-dir", directory / "exchange"
    is_new, cores = not directory.exists(), sorted(os.sched_getaffinity(0))
    addresses = [f"127.0.0.{index + 1}:7401" for index in range(host_count)]
    urls = [f"http://127.0.0.{index + 1}:7400" for index in range(host_count)]
    if is_new:
        run_command("init", *exchange, "--dimensions", 16, "--metric", "l2", "--bounds", 0, 1)
    with contextlib.ExitStack() as cleanup:
        for index, (address, url) in enumerate(zip(addresses, urls, strict=True)):
            name, credentials = f"host-{index}", directory / f"host-{index}.json"
            if is_new:
                options = "--name", name, "--institution", name, "--output", credentials
                run_command("issue-peer", *exchange, *options)
            own_cores = [cores[(index * core_count + i) % len(cores)] for i in range(core_count)]
            command = ["taskset", "-c", ",".join(map(str, own_cores)), *TOPICRING, "serve"]
            command += ["--data-dir", directory / name, "--credentials", credentials]
            command += ["--host", name, "--workers", workers, "--peer-listen", address]
            command += ["--http-listen", url.removeprefix("http://")]
            log_file = cleanup.enter_context((directory / f"{name}.log").open("ab"))
            process = cleanup.enter_context(subprocess.Popen(command, stderr=log_file))
            cleanup.callback(process.terminate)
        if is_new:
            run_command("bootstrap", *exchange, "--first-ring", "--timeout", 600, *addresses)
        settled_count, deadline = 0, time.monotonic() + START_TIMEOUT
        while settled_count < 5:  # Further workers start once the first is in the ring.
            settled_count = settled_count + 1 if all(map(is_settled, urls)) else 0
            if time.monotonic() > deadline:
                raise click.ClickException(f"the hosts are not ready; see the logs in {directory}")
            time.sleep(0.5)
        token = run_command("issue-token", *exchange, "--publisher", "bench", *UNLIMITED)
        arguments = ["--token", token, "--descriptors", descriptor_count, *bench_arguments]
        print(run_command("bench", *(f"--url={url}" for url in urls), *arguments))


if __name__ == "__main__":
    main()
