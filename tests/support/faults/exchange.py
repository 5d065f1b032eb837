"""A `LocalCluster` under recorded load, with process faults and a final check of the promises."""

import asyncio
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import aiohttp

from tests.support.faults.checker import Checker, count_outcomes
from tests.support.faults.history import History, Query, contains_id, create_header, save_history
from tests.support.faults.recorder import Recorder, create_idempotency_key, create_session
from tests.support.faults.workload import Workload, create_topics
from tests.support.waiting import wait_until_async
from topicring import LocalCluster
from topicring.model.worker_names import get_credential_name

# Both are far above the usual durations, so that a loaded machine does not fail a test.
CONDITION_TIMEOUT = 120
REQUEST_TIMEOUT_MS = 15_000
MAX_BATCH_COORDINATES = 200_000  # About 4 MB of JSON. A peer refuses a much larger body.
TOPICRING = (sys.executable, "-m", "topicring")


async def wait_until(condition, description, interval=0.1):
    """Poll `condition`, which may be asynchronous, and return its first true result."""
    return await wait_until_async(condition, CONDITION_TIMEOUT, interval, description)


async def run_command(*arguments, program=TOPICRING):
    command = [*program, *map(str, arguments)]
    result = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)
    if result.returncode:
        raise RuntimeError(f"{arguments[0]} exited with {result.returncode}: {result.stderr}")
    return result.stdout.strip()


async def fetch_json(session, url):
    """Return the body of a 200 response, or None."""
    try:
        async with session.get(url, timeout=aiohttp.ClientTimeout(30)) as response:
            return await response.json() if response.status == 200 else None
    except (aiohttp.ClientError, TimeoutError):
        return None


def get_loopback_host(index=1):
    """Return an address for this process, so that no other cluster takes a killed peer's port."""
    high, low = divmod(os.getpid(), 256)
    return f"127.{1 + high % 254}.{low}.{index}"


def get_members(key_range):
    return key_range["voters"] + key_range["learners"]


def get_followers(key_range):
    return [name for name in key_range["voters"] if name != key_range["leader"]]


class Exchange:
    """Peers are identified by name. `close` saves the history and logs in `output_directory`."""

    def __init__(self, cluster, output_directory):
        self.cluster = cluster
        self.output_directory = output_directory
        self.session = create_session()
        self.calls = []
        self.recorder = Recorder(
            self.session, self._get_load_urls, cluster.token, self.calls.append, REQUEST_TIMEOUT_MS
        )
        self.running_names = [peer.name for peer in cluster.peers]
        self.gateway_urls = []  # Further entry points, which the test itself starts and stops.
        self.loaded_rows = []
        self.history = self.workload = self._load_task = None
        self._subprocesses = {}

    @classmethod
    async def create(cls, peer_count, output_directory, **options):
        options |= {"listen_host": get_loopback_host()}
        cluster = await asyncio.to_thread(LocalCluster, peer_count, **options)
        exchange = cls(cluster, output_directory)
        manifest = await fetch_json(exchange.session, cluster.urls[0] + "/v1/exchange")
        exchange.history = History(create_header(manifest["metric"]), exchange.calls)
        exchange.workload = Workload(exchange.recorder, create_topics(manifest), seed=1)
        return exchange

    async def close(self):
        try:
            if self._load_task:
                self._load_task.cancel()
                await asyncio.wait([self._load_task])
            await self.session.close()
            await self.kill_peers(*self.running_names)
            for process in self._subprocesses.values():
                process.kill()
                process.wait()
            shutil.copytree(Path(self.cluster.peers[0].log_file).parent, self.output_directory)
            save_history(self.history, self.output_directory / "history.jsonl")
        finally:
            self.cluster.close()

    # Inspection

    def get_url(self, name):
        return self.cluster.get_peer(name).url

    def _get_urls(self):
        return [*self.gateway_urls, *map(self.get_url, self.running_names)]

    def _get_load_urls(self):
        return self._get_urls() + self.gateway_urls * len(self.running_names)

    def get_process(self, name):
        """Return the `Popen` of a peer that `spawn_peer` has started."""
        return self._subprocesses[name]

    def get_pid(self, name):
        return (self._subprocesses.get(name) or self.cluster.get_peer(name)).pid

    def get_data_directory(self, name):
        return Path(self.cluster.get_peer(name).data_dir)

    def find_row(self, key_range):
        """Return the loaded row with the median id of `key_range`."""
        rows = [row for row in self.loaded_rows if contains_id(key_range, row.id)]
        return sorted(rows, key=lambda row: row.id)[len(rows) // 2]

    def find_queries(self, start):
        return [call for call in self.calls if isinstance(call, Query) and call.start >= start]

    async def fetch_status(self, name):
        return await fetch_json(self.session, self.get_url(name) + "/v1/status")

    async def fetch_statuses(self):
        """Return one for each worker, and None for each that does not answer."""
        statuses = []
        for host in await asyncio.gather(*map(self.fetch_status, self.running_names)):
            statuses += host.get("workers", [host]) if host else [None]
            statuses += [None] * len(host.get("stopped_workers", ()) if host else ())
        return statuses

    async def fetch_ring(self, name):
        return await fetch_json(self.session, self.get_url(name) + "/v1/ring")

    async def fetch_ranges(self, name):
        ring = await self.fetch_ring(name)
        return ring["ranges"] if ring else []

    async def is_unready(self, name):
        async with self.session.get(self.get_url(name) + "/readyz") as response:
            return response.status == 503

    # Process faults

    def send_signal(self, signal_number, *names):
        for name in names:
            os.kill(self.get_pid(name), signal_number)

    async def kill_peers(self, *names):
        # Stopping all of them first makes the failures simultaneous.
        self.send_signal(signal.SIGSTOP, *names)
        for name in names:
            self.running_names.remove(name)
            if process := self._subprocesses.pop(name, None):
                process.kill()
                await asyncio.to_thread(process.wait)
            else:
                await asyncio.to_thread(self.cluster.kill_peer, name)

    async def stop_peer(self, name):
        """Send SIGTERM to a peer that gets no load, and wait for its exit."""
        if process := self._subprocesses.pop(name, None):
            process.terminate()
            await asyncio.to_thread(process.wait)
        else:
            await asyncio.to_thread(self.cluster.stop_peer, name)

    def wipe_disks(self, *names):
        for name in names:
            shutil.rmtree(self.get_data_directory(name))

    async def start_peers(self, *names):
        for name in names:
            await asyncio.to_thread(self.cluster.start_peer, name)
            self.running_names.append(name)

    def spawn_peer(self, name, *extra_arguments, program=TOPICRING):
        """Start a stopped peer with a modified command. Later options override earlier ones."""
        peer = self.cluster.get_peer(name)
        command = [*program, *peer.command[peer.command.index("serve") :], *extra_arguments]
        with Path(peer.log_file).open("ab") as log_file:
            self._subprocesses[name] = subprocess.Popen(command, stderr=log_file)
        self.running_names.append(name)
        return self._subprocesses[name]

    async def add_peers(self, count):
        names = [peer.name for peer in await asyncio.to_thread(self.cluster.add_peers, count)]
        self.running_names += names
        return names

    async def remove_peer(self, name, program=TOPICRING):
        options = "--data-dir", self.get_data_directory(name), "--timeout", CONDITION_TIMEOUT
        await run_command("leave", *options, program=program)
        self.running_names.remove(name)

    # Load

    async def write_rows(self, rows, **options):
        """Retry one write until it is acknowledged, and return the last attempt."""
        idempotency_key = create_idempotency_key()

        async def try_write():
            write = await self.recorder.send_write(rows, idempotency_key, **options)
            return write.status == 200 and write

        return await wait_until(try_write, f"a write of {len(rows)} rows is acknowledged")

    async def write_to_range(self, key_range, **options):
        row = self.workload.create_row(self.find_row(key_range).vector)
        return (await self.write_rows([row], **options)).rows[0]

    async def load_vectors(self, vectors, batch_size=5000):
        batch_size = min(batch_size, MAX_BATCH_COORDINATES // max(map(len, vectors), default=1))
        for offset in range(0, len(vectors), batch_size):
            rows = list(map(self.workload.create_row, vectors[offset : offset + batch_size]))
            write = await self.write_rows(rows)
            self.loaded_rows += write.rows

    async def start_load(self, row_count=1000, query_rate=20, write_rate=15, drift_row_count=0):
        await self.load_vectors([self.workload.create_vector() for _ in range(row_count)])
        # The other loaded rows stay unchanged, for tests to refer to.
        self.workload.idle_rows += [self.loaded_rows.pop() for _ in range(50)]
        load = self.workload.generate_load(query_rate, write_rate, drift_row_count)
        self._load_task = asyncio.create_task(load)
        await self.wait_for_progress(5)

    async def wait_for_progress(self, count=15):
        """Wait for `count` acknowledged writes and complete answers that start from now on."""
        start = time.monotonic()

        def has_progress():
            outcomes = count_outcomes(call for call in self.calls if call.start > start)
            return min(outcomes["Write ok"], outcomes["Query ok"]) >= count

        await wait_until(has_progress, f"{count} writes and {count} queries succeed")

    # Verification

    async def wait_until_healthy(self):
        """Wait until all running peers serve in fully replicated groups, and return the ranges."""
        statuses = ranges = None

        async def fetch_healthy_ranges():
            nonlocal statuses, ranges
            statuses = await self.fetch_statuses()
            ranges = await self.fetch_ranges(self.running_names[0])
            return is_healthy(statuses, ranges) and ranges

        try:
            return await wait_until(fetch_healthy_ranges, "the exchange is healthy", interval=0.2)
        except TimeoutError as error:
            error.add_note("\n".join(map(str, [*statuses, *ranges])))
            raise

    async def verify_promises(self):
        """Require full service through every running peer, then check the whole history."""
        await self.wait_until_healthy()
        if self._load_task:
            self.workload.stop_load()
            await self._load_task
        await asyncio.gather(*map(self._verify_service, self._get_urls()))
        # Each peer prefers its own replica. A large data set is listed once, to save time.
        for url in self._get_urls()[: 1 if len(self.loaded_rows) > 5000 else None]:
            await self._record_listing(url)
        violations = Checker([self.history]).find_violations(self.history)
        print(dict(sorted(count_outcomes(self.calls).items())))
        assert not violations, "\n".join(map(str, violations[:10]))
        await wait_until(self._has_equal_replicas, "each replica's count matches the listing")

    async def _verify_service(self, url):
        rows = [self.workload.create_row(topic.tolist()) for topic in self.workload.topics[:16]]
        await self.write_rows(rows, url=url)

        async def is_answer_complete():
            return (await self.recorder.send_query(rows[0].vector, 1000, url=url)).is_complete

        await wait_until(is_answer_complete, f"{url} returns a complete answer")

    async def _record_listing(self, url):
        async def is_listing_complete():
            return (await self.recorder.fetch_listing(url=url)).status == 200

        await wait_until(is_listing_complete, f"{url} returns a listing")

    async def _has_equal_replicas(self):
        listing = await self.recorder.fetch_listing()
        return all(
            status["range"]
            and status["descriptor_count"]
            == sum(contains_id(status["range"], row.id) for row in listing.rows)
            for status in await self.fetch_statuses()
        )


def is_healthy(statuses, ranges):
    """The map is gossiped and may be stale, so it has to agree with each peer's own status."""
    if not all(status and status["ready"] for status in statuses):
        return False
    credential_count = len({get_credential_name(status["name"]) for status in statuses})
    for key_range in ranges:
        members = [status for status in statuses if status["group_id"] == key_range["group"]]
        names = {status["name"] for status in members}
        if (
            key_range["handoff"]
            or key_range["leader"] not in names
            or any(status["leader_name"] != key_range["leader"] for status in members)
            or not names <= set(get_members(key_range))
            or len(names & set(key_range["healthy_voters"])) < min(5, credential_count)
        ):
            return False
    return {status["group_id"] for status in statuses} == {
        ring_range["group"] for ring_range in ranges
    }
