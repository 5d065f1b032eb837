"""Validates a large text file in several processes, with the same result as in one.

A worker reads a block of lines with a copy of the reader. Its rows count only if the block has no
error and has left that copy's state unchanged. Any other block goes back to the reader itself,
which so sees every line that a later one depends on, and the end of the file.

`python -m topicring.files.parallel` is a worker. It ends with its standard input.
"""

import contextlib
import gc
import os
import pickle
import subprocess
import sys
from collections import deque
from collections.abc import Iterator
from typing import IO, NamedTuple, cast

from topicring.files.formats import InvalidFileError, ProgressCallback
from topicring.files.reader import DescriptorReader
from topicring.files.records import TextRecordReader
from topicring.files.rows import EncodedRows, encode_rows

# Starting the workers takes as long as reading this many rows.
MIN_SERIAL_ROW_COUNT = 20_000
BLOCK_LENGTH = 1 << 20
MAX_WORKER_COUNT = 8  # With more, the reader's own process is the limit.

# The rows, the counts of rows and of truncated ones, the advance in row and line numbers, and the
# block's `skipped_source_hashes`.
_BlockResult = tuple[EncodedRows, int, int, int, int, bytes]


class _Worker:
    def __init__(self) -> None:
        self._process = subprocess.Popen(
            [sys.executable, "-P", "-m", __name__],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            env={**os.environ, "OPENBLAS_NUM_THREADS": "1"},
            start_new_session=True,  # Ctrl-C is for the command.
        )
        self._input = cast(IO[bytes], self._process.stdin)
        self._output = cast(IO[bytes], self._process.stdout)

    def close(self) -> None:
        self._process.kill()
        with contextlib.suppress(OSError), self._process:
            pass

    def send_block(self, state: bytes, block: list[str]) -> None:
        with contextlib.suppress(OSError):  # `receive_result` reports a worker that has ended.
            _write_message(self._input, (state, block))

    def receive_result(self) -> _BlockResult | None:
        try:
            return cast(_BlockResult | None, pickle.load(self._output))
        except (EOFError, pickle.UnpicklingError):
            return None


class _Job(NamedTuple):
    worker: _Worker
    block: list[str]


def read_encoded_rows(
    reader: DescriptorReader, on_progress: ProgressCallback
) -> Iterator[EncodedRows]:
    """Like `DescriptorReader.read_batches`, with `encode_rows` applied to each batch."""
    records, next_row_count = reader.records, MIN_SERIAL_ROW_COUNT
    worker_count, serial_row_count = min(MAX_WORKER_COUNT, count_cores()), MIN_SERIAL_ROW_COUNT
    for rows in reader.read_batches(on_progress):
        yield encode_rows(rows)
        if (
            reader.row_count >= next_row_count
            and worker_count > 1
            and isinstance(records, TextRecordReader)
            and records.can_take_blocks
        ):
            yield from _read_blocks(reader, records, worker_count, on_progress)
            # The doubling bounds the cost of a file whose blocks keep coming back.
            next_row_count, serial_row_count = (
                reader.row_count + serial_row_count,
                2 * serial_row_count,
            )


def count_cores() -> int:
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


def _read_blocks(
    reader: DescriptorReader,
    records: TextRecordReader,
    worker_count: int,
    on_progress: ProgressCallback,
) -> Iterator[EncodedRows]:
    """Yield the rows of the next blocks, up to the last but one or to one that the reader needs."""
    state, jobs = pickle.dumps(reader), deque[_Job]()
    with contextlib.ExitStack() as stack:
        blocks = deque(
            filter(None, (records.take_block(BLOCK_LENGTH) for _ in range(worker_count + 1)))
        )
        workers = []
        with contextlib.suppress(OSError):  # A limit on processes only costs time.
            for _ in range(len(blocks) - 1):
                workers.append(stack.enter_context(contextlib.closing(_Worker())))

        def start_job(worker: _Worker) -> None:
            jobs.append(_Job(worker, blocks.popleft()))
            worker.send_block(state, jobs[-1].block)

        for worker in workers:
            start_job(worker)
        while jobs and (result := jobs[0].worker.receive_result()):
            worker = jobs.popleft().worker
            if block := records.take_block(BLOCK_LENGTH):
                blocks.append(block)
                start_job(worker)
            rows, row_count, truncated_row_count, row_advance, line_advance, hashes = result
            records.skipped_source_hashes.frombytes(hashes)
            yield rows._replace(number_offset=records.row_number)
            reader.row_count += row_count
            reader.truncated_row_count += truncated_row_count
            records.row_number += row_advance
            records.line_number += line_advance
            on_progress("Validating", *records.get_progress())
    for block in reversed([*(job.block for job in jobs), *blocks]):
        records.return_block(block)


def _read_block(state: bytes, block: list[str]) -> _BlockResult | None:
    """Return None if the reader itself must read `block`."""
    reader: DescriptorReader = pickle.loads(state)
    records, initial_state = cast(TextRecordReader, reader.records), pickle.dumps(reader)
    try:
        rows = encode_rows(reader.read_block(records.read_block(block)))
    except InvalidFileError:
        return None
    if pickle.dumps(reader) != initial_state:
        return None
    counts = reader.row_count, reader.truncated_row_count
    hashes = records.skipped_source_hashes.tobytes()
    return rows, *counts, records.row_number, records.line_number, hashes


def _write_message(stream: IO[bytes], message: object) -> None:
    stream.write(pickle.dumps(message))
    stream.flush()


if __name__ == "__main__":
    gc.set_threshold(500_000)  # Rows form no cycles.
    with contextlib.suppress(EOFError):
        while True:
            _write_message(sys.stdout.buffer, _read_block(*pickle.load(sys.stdin.buffer)))
