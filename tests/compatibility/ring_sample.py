"""Records a replica of a real ring: `python -m tests.compatibility.ring_sample`.

Run it once in the commit of each release. Unlike `write_sample`, it covers what only a large range
stores: segment files, dictionaries, field indexes, fitted cells and wide vectors.
"""

import hashlib
import json
import subprocess
import sys
import tarfile
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from importlib import metadata
from pathlib import Path

from topicring import Client

OUTPUT_DIRECTORY = Path(__file__).with_name("rings")
DIMENSIONS = {"short": 8, "wide": 33}
ROW_COUNT = 2400
LOGGED_ROW_COUNT = 100  # The last rows, which are registered after the checkpoint.
QUIET_DURATION = 150  # A quiet range merges its segments, indexes them and writes a checkpoint.
DELETED_INDEXES = range(0, ROW_COUNT, 17)


def build_row(index, dimensions):
    """A released sample depends on this function, so it uses no library's random numbers."""
    digest = hashlib.shake_128(str(index).encode()).digest(dimensions)
    repeat_count = 750 if index % 8 else 1  # Most payloads are too long to be stored inline.
    return {
        "source": f"https://data.test/{index}",
        "vector": [(byte % 8 + index % 5) / 16 for byte in digest],
        "metadata": {"title": f"Snø {index}", "text": f"glacier mass {index % 7} " * repeat_count},
    }


def run_command(*arguments):
    subprocess.run([sys.executable, "-m", "topicring", *map(str, arguments)], check=True)


def register_rows(client, rows):
    columns = ([row[name] for row in rows] for name in ("vector", "source", "metadata"))
    client.register_many(*columns, batch_size=100, concurrency=1)


def load_ring(client, rows):
    loaded_rows, logged_rows = rows[:-LOGGED_ROW_COUNT], rows[-LOGGED_ROW_COUNT:]
    register_rows(client, loaded_rows)
    time.sleep(QUIET_DURATION)
    register_rows(client, logged_rows[:50])
    with ThreadPoolExecutor(16) as pool:  # Concurrent writes share log entries.
        list(pool.map(lambda row: client.register(**row), logged_rows[50:]))
        list(pool.map(client.delete_source, [rows[index]["source"] for index in DELETED_INDEXES]))


def write_sample(directory, dimensions, output_path):
    rows = [build_row(index, dimensions) for index in range(ROW_COUNT)]
    sample_path = directory / "sample.jsonl"
    sample_path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    options = "--data-dir", directory / "cluster"
    manifest_options = "--dimensions", dimensions, "--sample", sample_path
    run_command("cluster", "up", "--peers", 3, *manifest_options, *options)
    try:
        state = json.loads((directory / "cluster" / "cluster.json").read_text())
        data_directory = Path(state["peers"][0]["data_dir"])
        with Client(state["peers"][0]["url"], token=state["token"]) as client:
            load_ring(client, rows)
            ids = {row.source: row.id for row in client.list_descriptors()}
    finally:
        run_command("cluster", "down", *options)
    authority = json.loads((directory / "cluster" / "exchange" / "authority.json").read_text())
    expected_path = directory / "expected.json"
    expected_path.write_text(json.dumps({"manifest": authority["manifest"], "ids": ids}))
    with tarfile.open(output_path, "x:xz") as archive:
        archive.add(expected_path, expected_path.name)
        for path in [data_directory / "format.value", *data_directory.glob("replica-*")]:
            archive.add(path, f"data/{path.name}")


if __name__ == "__main__":
    OUTPUT_DIRECTORY.mkdir(exist_ok=True)
    for name, dimension_count in DIMENSIONS.items():
        with tempfile.TemporaryDirectory() as temporary_directory:
            archive_path = OUTPUT_DIRECTORY / f"{metadata.version('topicring')}-{name}.tar.xz"
            write_sample(Path(temporary_directory), dimension_count, archive_path)
