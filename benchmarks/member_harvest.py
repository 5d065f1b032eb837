"""One member's CPU time, disk writes and memory through a load and a re-harvest, in virtual time.

Usage: python benchmarks/member_harvest.py [--minutes 10] [--delivery 0] [--searches 140]

The log is one range's share of harvest load at 1,000 peers. The member has the real state machine,
merges, log file and checkpoints, and no network. Its caches are evicted before each event. With
`--delivery 8 --searches 0` it is a standby member. The script also runs with release 0.6.0.
"""

import argparse
import asyncio
import collections
import contextlib
import gc
import heapq
import inspect
import itertools
import math
import multiprocessing
import pickle
import random
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

from topicring.bench.rows import derive_metadata, format_loaded_source
from topicring.bench.workload import generate_vectors
from topicring.curve.interval import KEY_SPACE
from topicring.model.batch import build_batch
from topicring.model.keys import sort_unique_keys, split_keys
from topicring.model.manifest import Manifest
from topicring.model.request_id import generate_request_id
from topicring.protocol.commands import AttributedWrite, encode_command
from topicring.protocol.compression import MIN_COMPRESSED_BYTES, compress_command
from topicring.protocol.raft_state import Configuration, Entry, HardState, SnapshotPoint
from topicring.protocol.replica_messages import Deletion, Registration
from topicring.raft.core.log import EntryLog
from topicring.raft.driver.applier import Applier
from topicring.raft.driver.checkpoints import CheckpointSchedule
from topicring.replica.compactor import Compactor
from topicring.replica.sealer import Sealer
from topicring.replica.state.history import RETENTION_MS
from topicring.replica.state.machine import RangeMachine
from topicring.server import memory
from topicring.server.preparation import prepare_process
from topicring.storage.disk import Identity, Snapshot
from topicring.storage.system_disk import SystemDisk

MANIFEST = Manifest(exchange_id="benchmark", metric="cosine", bounds=(-1, 2))
START_TIME = 1.8e9
LOAD_SECONDS, LOAD_BATCH_ROWS, HARVEST_START = 90, 200, 150
BATCH_RATE, BATCH_ROWS, SINGLE_WRITE_RATE, PUBLISHER_COUNT = 6.7, 15, 10, 5
HIT_COUNT = 4
EVICTION_DATA = b"\x01" * (2 << 20)
MAINTENANCE_PERIOD, TRIM_PERIOD = 4, 60


class VirtualRuntime:
    def __init__(self):
        self.now, self.rng = 0.0, random.Random(0)

    def get_time(self):
        return self.now

    async def run_in_worker(self, function):
        return function()

    run_at_low_priority = run_in_worker


def generate_writes(options):
    """Yield the time and the message of each write."""
    rng, vectors = random.Random(0), generate_vectors("embedding", options.rows + 100_000, seed=1)

    def build_request_id(now, publisher):
        return generate_request_id(START_TIME + now, rng) + publisher.encode()

    def register_rows(now, publisher, numbers, vector_indices, row_size):
        sources = [format_loaded_source(number, row_size) for number in numbers]
        metadata = [derive_metadata(f"{source}{now}", row_size) for source in sources]
        rows = build_batch(MANIFEST, publisher, vectors[vector_indices], sources, metadata)
        encoded = rows.take(sort_unique_keys(rows.keys)[0]).encode()
        return split_keys(rows.key_data), Registration(build_request_id(now, publisher), encoded)

    def delete_keys(now, publisher, keys):
        return Deletion(build_request_id(now, publisher), b"".join(sorted(keys)), publisher)

    def generate_single_writes():
        now, keys = HARVEST_START, collections.deque()
        for number in itertools.count(10**9):
            now += rng.expovariate(SINGLE_WRITE_RATE)
            if number % 2 and len(keys) > 10:
                yield now, delete_keys(now, "single", [keys.popleft()])
            else:
                index = rng.randrange(len(vectors))
                [key], write = register_rows(now, "single", [number], [index], "tiny")
                keys.append(key)
                yield now, write

    def generate_batches():
        now, catalog = HARVEST_START, {}  # Each registered source's vector index and key.
        while True:
            now += rng.expovariate(BATCH_RATE)
            first = rng.randrange(PUBLISHER_COUNT)
            publisher, indices, outdated_keys = f"harvest-{first}", {}, []
            for number in rng.sample(range(first, options.sources, PUBLISHER_COUNT), BATCH_ROWS):
                draw, (index, key) = rng.random(), catalog.pop(number, (None, None))
                if key and draw < 0.3:
                    outdated_keys.append(key)
                if not key or draw >= 0.1:
                    indices[number] = index if key and draw >= 0.3 else rng.randrange(len(vectors))
            keys, write = register_rows(now, publisher, indices, [*indices.values()], "realistic")
            catalog.update(zip(indices, zip(indices.values(), keys, strict=True), strict=True))
            yield now, write
            if outdated_keys:
                yield now, delete_keys(now, publisher, outdated_keys)

    for start in range(0, options.rows, LOAD_BATCH_ROWS):
        now, numbers = LOAD_SECONDS * start / options.rows, range(start, start + LOAD_BATCH_ROWS)
        yield now, register_rows(now, "loader", numbers, numbers, options.row_size)[1]
    writes = heapq.merge(generate_single_writes(), generate_batches(), key=lambda item: item[0])
    yield from itertools.takewhile(lambda w: w[0] < HARVEST_START + 60 * options.minutes, writes)


async def write_log(options, path):
    """Encode the writes as a leader does."""
    machine, indices = RangeMachine(MANIFEST, None, lambda _: None), itertools.count(1)
    machine.state.interval = KEY_SPACE

    async def append_command(command, _timeout=None):
        data = encode_command(sealer.seal_command(command))
        if len(data) >= MIN_COMPRESSED_BYTES:
            data = compress_command(data)
        machine.track_entries([entry := Entry(next(indices), 1, data)])
        machine.apply_entry(entry)
        pickle.dump((now, entry.index, data), file)
        await asyncio.sleep(0)

    sealer = Sealer(VirtualRuntime(), machine, append_command)
    with path.open("wb") as file:
        for now, write in generate_writes(options):
            eviction_time_ms = 1000 * int(START_TIME + now) - RETENTION_MS
            await append_command(AttributedWrite(write, eviction_time_ms, "peer-123"))


def read_deliveries(path, period):
    """Yield the time, the name and the entries of each append."""

    def read_records(file):
        while file.peek(1):
            yield pickle.load(file)

    def compute_time(record):
        return period * math.ceil(record[0] / period) if period else record[0]

    with path.open("rb") as file:
        for now, records in itertools.groupby(read_records(file), compute_time):
            yield now, "append", [Entry(index, 1, data) for _, index, data in records]


class Member:
    def __init__(self, disk, options):
        self.costs, self.longest_step = collections.Counter(), 0
        self.runtime, self.disk, self.search_count = VirtualRuntime(), disk, 0
        self.point = SnapshotPoint(0, 0, Configuration(0, ()))
        self.machine = RangeMachine(MANIFEST, None, self.record_command)
        self.machine.state.interval, self.table = KEY_SPACE, self.machine.state.table
        self.log = EntryLog(self.point, [])
        self.applier = Applier(self.machine, self.log, self.point)
        has_role = "is_standby" in inspect.signature(Compactor).parameters
        role = {"is_standby": lambda: not options.searches} if has_role else {}
        self.schedule = CheckpointSchedule(options.name, disk, self.applier, **role)
        self.written_bytes = collections.Counter()
        self.compactor = Compactor(
            self.runtime,
            lambda: self.table,
            disk.files,
            self.save_checkpoint,
            self.is_serving_queries,
            lambda: self.search_count,
            **role,
        )

    def is_serving_queries(self):
        return self.runtime.now >= HARVEST_START

    def record_command(self, command):
        self.compactor.record_command(command)
        is_batch = getattr(command, "row_count", 0) > 1
        if is_batch and self.is_serving_queries():
            self.table.is_searched = True

    @contextlib.contextmanager
    def measure(self, name):
        start_time = time.process_time()
        yield
        self.costs[name] += (duration := time.process_time() - start_time)
        if name in ("decode", "apply", "search"):
            self.longest_step = max(self.longest_step, duration)

    async def append_entries(self, entries):
        with self.measure("decode"):
            self.log.append(entries)
            self.applier.track_new_entries()
        self.log.commit_index = self.log.last_index
        while self.applier.applied_index < self.log.commit_index:
            with self.measure("apply"):
                self.applier.apply_batch()
        await self.run_merges()
        with self.measure("log"):
            await self.disk.append(HardState(1), self.log.begin_write())
            self.log.finish_write()
            self.log.trim(self.log.last_index)

    async def run_merges(self):
        while self.compactor._is_running:
            with self.measure("merge"):
                await asyncio.sleep(0)

    async def maintain(self):
        with self.measure("merge"):
            self.compactor.check_idle_table()
        await self.run_merges()
        if self.schedule.is_due(self.runtime.now):
            with self.measure("checkpoint"):
                await self.save_checkpoint()
        if self.runtime.now % TRIM_PERIOD == 0:
            with self.measure("trim"):
                memory._trim_heap()

    async def save_checkpoint(self):
        start_bytes = read_written_bytes()
        captured, self.applier.replay_cost = self.applier.capture_state(), 0
        self.schedule.begin_checkpoint()
        await self.disk.save_snapshot(await captured.persist(self.disk), keep_later_entries=True)
        del captured
        await self.disk.free_files()
        self.written_bytes["checkpoint"] += read_written_bytes() - start_bytes

    async def search(self, vector):
        with self.measure("search"):
            self.search_count += 1
            hits = self.table.search(vector, HIT_COUNT, math.inf, KEY_SPACE)
            if not isinstance(hits, list):
                hits.load_payloads()


def read_written_bytes():
    return psutil.Process().io_counters().write_bytes


def read_anonymous_mib():
    info = psutil.Process().memory_info()
    return (info.rss - info.shared) / 2**20


async def run_member(options, directory):
    disk = SystemDisk(directory / "data", directory / "watermark")
    member = Member(disk, options)
    await disk.create(Identity(1, 1, 1), HardState(), Snapshot(member.point, ()))
    end_time, queries = HARVEST_START + 60 * options.minutes, generate_vectors("embedding", 5000, 2)
    queries = itertools.cycle(queries / np.linalg.norm(queries, axis=1, keepdims=True))
    report_times = [HARVEST_START, *range(end_time, HARVEST_START, -options.period)[::-1]]
    search_times = np.arange(HARVEST_START, end_time, 1 / (options.searches or 1e-9))[1:]
    events = heapq.merge(
        read_deliveries(directory / "log", options.delivery),
        ((now, "maintain", None) for now in range(0, end_time, MAINTENANCE_PERIOD)),
        ((now, "search", next(queries).tobytes()) for now in search_times),
        ((now, "report", None) for now in report_times),
        key=lambda event: event[0],
    )
    empty_mib, samples, totals = read_anonymous_mib(), [], collections.Counter()
    start_time, start_bytes = 0, read_written_bytes()
    for member.runtime.now, name, argument in events:
        EVICTION_DATA.find(0)
        if name == "append":
            await member.append_entries(argument)
        elif name == "search":
            await member.search(argument)
        elif name == "maintain":
            samples.append(read_anonymous_mib() - empty_mib)
            await member.maintain()
        else:
            duration, segments = member.runtime.now - start_time, member.table._segments
            costs = {key: round(1e6 * cost / duration) for key, cost in member.costs.items()}
            written_bytes = read_written_bytes() - start_bytes
            print(
                f"{member.runtime.now - HARVEST_START:4} s: {sum(costs.values())} us/s "
                f"({', '.join(f'{key} {cost}' for key, cost in sorted(costs.items()))}); "
                f"longest {1000 * member.longest_step:.1f} ms; written {written_bytes >> 20} MiB "
                f"({member.written_bytes.pop('checkpoint', 0) >> 20} by checkpoints); "
                f"memory {np.mean(samples):.0f}, max {max(samples):.0f} MiB; "
                f"{len(segments)} segments, {sum(len(s.states) - s.live_count for s in segments)} "
                f"dead rows; records of {member.machine.state.history.row_count} rows",
                flush=True,
            )
            if start_time:
                totals.update(member.costs, MiB=written_bytes / 2**20)
            start_time, start_bytes = member.runtime.now, start_bytes + written_bytes
            member.costs, member.longest_step, samples = collections.Counter(), 0, []
    duration, written_mib = 60 * options.minutes, totals.pop("MiB")
    costs = ", ".join(f"{key} {1e6 * cost / duration:.0f}" for key, cost in sorted(totals.items()))
    print(
        f"harvest: {1e6 * totals.total() / duration:.0f} us/s ({costs}); "
        f"written {1024 * written_mib / duration:.0f} KiB/s; "
        f"collections {[generation['collections'] for generation in gc.get_stats()]}"
    )
    await disk.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--minutes", type=int, default=10)
    parser.add_argument("--period", type=int, default=120, help="seconds between two reports")
    parser.add_argument("--delivery", type=float, default=0, help="seconds between two appends")
    parser.add_argument("--searches", type=float, default=140, help="a second")
    parser.add_argument("--rows", type=int, default=250_000, help="loaded first")
    parser.add_argument("--row-size", choices=("tiny", "realistic"), default="tiny")
    parser.add_argument("--sources", type=int, default=10_000, help="of the re-harvest")
    parser.add_argument("--name", default="peer", help="seeds the times of the checkpoints")
    options = parser.parse_args()
    prepare_process(MANIFEST)
    with tempfile.TemporaryDirectory() as name:
        leader = multiprocessing.get_context("fork").Process(
            target=lambda: asyncio.run(write_log(options, Path(name, "log")))
        )
        leader.start()
        leader.join()
        asyncio.run(run_member(options, Path(name)))


if __name__ == "__main__":
    main()
