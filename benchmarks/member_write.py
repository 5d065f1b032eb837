"""Time what each member of a group does for a single-row write, with cold caches.

Many forked processes take turns on one core, as the peers of a busy machine do.

    python benchmarks/member_write.py
"""

import gc
import math
import multiprocessing
import os
import random
import statistics
import time
from collections import defaultdict

import numpy as np

from topicring.curve.interval import KEY_SPACE
from topicring.index.compilation import warm_up_kernels
from topicring.model.batch import build_batch
from topicring.model.keys import sort_unique_keys
from topicring.model.manifest import Manifest
from topicring.model.request_id import generate_request_id
from topicring.protocol.commands import encode_command
from topicring.protocol.raft_state import Entry
from topicring.protocol.replica_messages import Deletion, Registration
from topicring.replica.state.history import SOFT_REQUEST_LIMIT
from topicring.replica.state.machine import RangeMachine

MANIFEST = Manifest(exchange_id="benchmark")
PROCESS_COUNT = 32
TABLE_ROWS = 125_000
ROUND_COUNT = 150
# Read between two steps, in place of the kernel, TLS and log code that a real peer runs.
EVICTION_BYTES = 2 << 20

rng = np.random.default_rng(0)


def build_rows(row_count):
    sources = [f"https://data.example/{rng.integers(1 << 60)}" for _ in range(row_count)]
    batch = build_batch(MANIFEST, "publisher", rng.random((row_count, 16)), sources)
    return batch.take(sort_unique_keys(batch.keys)[0])


def build_entry(index, command_type, *fields):
    request_id = generate_request_id(1e9 + index / 5, random.Random(index))
    return Entry(index=index, term=1, command=encode_command(command_type(request_id, *fields)))


def list_steps():
    """Return (name, function, arguments) for each step on one member."""
    machine, stored = RangeMachine(MANIFEST, None, lambda _: None), build_rows(TABLE_ROWS)
    machine.state.interval, table = KEY_SPACE, machine.state.table
    table.upsert(stored)
    for index in range(SOFT_REQUEST_LIMIT):  # From now on each write evicts a record.
        entry = build_entry(index, Deletion, rng.bytes(48), None)
        machine.track_entries([entry])
        machine.apply_entry(entry)
    steps = []
    for row in range(ROUND_COUNT):
        index = SOFT_REQUEST_LIMIT + 2 * row
        registration = build_entry(index, Registration, build_rows(1).encode())
        key = stored.get_key(rng.integers(TABLE_ROWS))
        deletion = build_entry(index + 1, Deletion, key, "publisher")
        for name, entry in (("registration", registration), ("deletion", deletion)):
            steps.append((f"decode {name}", machine.track_entries, [[entry]]))
            steps.append((f"apply {name}", machine.apply_entry, [entry]))
        vector = rng.random(16, np.float32).tobytes()
        steps.append(("search", table.search, [vector, 20, math.inf, KEY_SPACE]))
    return steps


def run_steps(steps, turn, next_turn, is_reporting):
    durations, eviction_data = defaultdict(list), b"\x01" * EVICTION_BYTES
    for name, function, arguments in steps:
        turn.acquire()
        eviction_data.find(0)
        start = time.perf_counter()
        function(*arguments)
        durations[name].append(1e6 * (time.perf_counter() - start))
        next_turn.release()
    for name, values in durations.items() if is_reporting else ():
        median, mean = statistics.median(values), statistics.fmean(values)
        print(f"{name}: median {median:.0f} us, mean {mean:.0f} us")


def main():
    warm_up_kernels(MANIFEST)
    steps = list_steps()
    gc.freeze()
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    context = multiprocessing.get_context("fork")
    turns = [context.Semaphore(index == 0) for index in range(PROCESS_COUNT)]
    for index, turn in enumerate(turns):
        context.Process(target=run_steps, args=(steps, turn, turns[index - 1], index == 0)).start()


if __name__ == "__main__":
    main()
