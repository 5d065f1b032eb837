"""CPU and elapsed time of the storage operations, in the system's temporary directory."""

import random
import tempfile
import time
from pathlib import Path

import uvloop

from topicring.bench.workload import format_source, generate_vectors
from topicring.model.batch import build_batch
from topicring.model.keys import sort_unique_keys
from topicring.model.manifest import Manifest
from topicring.protocol.raft_state import Configuration, Entry, HardState, SnapshotPoint
from topicring.raft.driver.applier import CapturedState
from topicring.replica.state.range_state import RangeState
from topicring.replica.state.snapshot import RangeCapture
from topicring.storage.disk import Identity, Snapshot
from topicring.storage.system_disk import SystemDisk

ROW_COUNT = 125_000


def build_state():
    vectors, manifest = generate_vectors("topics", ROW_COUNT, 1), Manifest(exchange_id="bench")
    sources = [format_source(index) for index in range(ROW_COUNT)]
    batch, state = build_batch(manifest, "publisher", vectors, sources, None), RangeState(manifest)
    state.table.upsert(batch.take(sort_unique_keys(batch.keys)[0]))
    return state


async def measure_operations(label, operations):
    cpu_start, start, count = time.process_time(), time.monotonic(), 0
    for operation in operations:
        await operation
        count += 1
    cpu, elapsed = time.process_time() - cpu_start, time.monotonic() - start
    print(f"{label}: {cpu / count * 1e3:.3f} ms CPU, {elapsed / count * 1e3:.2f} ms elapsed")


async def run_benchmark(directory):
    disk = SystemDisk(directory / "data", directory / "watermark")
    configuration = Configuration(0, ())
    await disk.create(
        Identity(1, 1, 1), HardState(), Snapshot(SnapshotPoint(0, 0, configuration), [])
    )
    for size, indices in [(300, range(1, 1001)), (1 << 20, range(1001, 1031))]:
        command = random.randbytes(size)
        appends = (disk.append(HardState(1), [Entry(index, 1, command)]) for index in indices)
        await measure_operations(f"append of {size} bytes", appends)
    captured = CapturedState(SnapshotPoint(1030, 1, configuration), RangeCapture(build_state()))

    async def save_checkpoint():
        await disk.save_snapshot(await captured.persist(disk), keep_later_entries=True)

    await measure_operations("checkpoint of new rows", [save_checkpoint()])
    await measure_operations("checkpoint without new rows", [save_checkpoint()])
    await disk.close()
    stored_bytes = sum(path.stat().st_size for path in directory.glob("data/*/*"))
    print(f"stored bytes per row: {stored_bytes / ROW_COUNT:.0f}")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        uvloop.run(run_benchmark(Path(name)))
