"""Workers read a large file exactly as one process does, whatever a later row changes."""

import io
import json
import random

import pytest

from topicring.files import parallel, reader
from topicring.files.formats import InvalidFileError, ReadOptions, ignore_progress
from topicring.files.publishers import PublisherResolver
from topicring.files.reader import DescriptorReader
from topicring.files.rows import RowTable, hash_source
from topicring.model import api

EXCHANGE = api.Exchange("test", 2, "l2", (-1, 2), "auto", "default", None)
HEADER = "source,title,note,v0,v1\n"
TITLES = ["Ice", '"Sea, ""ice"""', '"Two\nlines"', '"Three\r\n\r\nlines"', "", "x" * 20_000]


class LocalWorker:
    """Runs in this process, and counts the blocks that it has read."""

    block_count = 0

    def close(self):
        pass

    def send_block(self, state, block):
        self._result = parallel._read_block(state, block)

    def receive_result(self):
        LocalWorker.block_count += self._result is not None
        return self._result


@pytest.fixture(autouse=True)
def use_small_blocks(monkeypatch):
    monkeypatch.setattr(reader, "_VALIDATION_ROW_COUNT", 5)
    monkeypatch.setattr(parallel, "MIN_SERIAL_ROW_COUNT", 5)
    monkeypatch.setattr(parallel, "BLOCK_LENGTH", 300)
    monkeypatch.setattr(LocalWorker, "block_count", 0)


def read_file(monkeypatch, text, file_format, core_count):
    """Return all that a command learns from the file."""
    monkeypatch.setattr(parallel, "count_cores", lambda: core_count)
    options = ReadOptions(file_format, ("note",), truncated_fields=("title",))
    file = DescriptorReader(io.BytesIO(text.encode()), EXCHANGE, options, PublisherResolver("a"))
    with RowTable() as table:
        try:
            for rows in parallel.read_encoded_rows(file, ignore_progress):
                table.append_rows(rows)
            rows = list(table.read_rows(table.find_distinct_rows()))
        except InvalidFileError as error:
            return str(error)
        hashes = table.entries[["identity", "source", "digest"]].tolist()
    counts = file.row_count, file.truncated_row_count, file.records.may_end_mid_row
    return rows, hashes, counts, file.ignored_columns, file.ambiguous_na_fields


def create_csv_lines(rng):
    return [
        f"s{index},{rng.choices(TITLES, [9, 9, 9, 9, 9, 1])[0]},n,0.5,{index}\n"
        for index in range(500)
    ]


@pytest.mark.parametrize(
    "line",
    [
        "",
        "\n",
        "a,Title,NA,0.5,1\n",
        'a,5" disk,n,0.5,1\n',
        'a,"Unclosed,n,0.5,1\n',
        'a,Title,n,"0,5",1\n',
        "a,Title,n,x,1\n",
        "a,Title,n,0.5\n",
        "s7,Other title,n,0.5,7\n",
        "a,Title,\\N,0.5,1\n" + "b,Title,n,0.5,1\n" * 100 + "c,Tab\\there,n,0.5,1\n",
        'a,"b,n,0.5,1\nc,d",n,0.5,1\n',
        "a,Title,n,0.5,1",
    ],
    ids=lambda line: repr(line[:30]),
)
@pytest.mark.parametrize("position", [200, 333, 500])
def test_csv_equals_that_of_one_process(monkeypatch, line, position):
    monkeypatch.setattr(parallel, "_Worker", LocalWorker)
    lines = create_csv_lines(random.Random(position))
    text = "".join([HEADER, *lines[:position], line, *lines[position:]])
    assert read_file(monkeypatch, text, "csv", 3) == read_file(monkeypatch, text, "csv", 1)
    assert LocalWorker.block_count > 5


@pytest.mark.parametrize(
    "line", ["\n", "{\n", '{"source":"a","vector":[1,2],"other":1}\n', '{"source":"a"}\n']
)
def test_json_lines_equal_those_of_one_process(monkeypatch, line):
    monkeypatch.setattr(parallel, "_Worker", LocalWorker)
    rows = ({"source": f"s{index}", "vector": [0.5, index], "note": "n"} for index in range(500))
    lines = [json.dumps(row) + "\n" for row in rows]
    text = "".join([*lines[:250], line, *lines[250:]])
    assert read_file(monkeypatch, text, "jsonl", 3) == read_file(monkeypatch, text, "jsonl", 1)
    assert LocalWorker.block_count > 5


@pytest.mark.parametrize("is_killed", [False, True])
def test_real_workers_read_most_blocks_and_may_die(monkeypatch, is_killed):
    def count_result(worker):
        if is_killed and len(results) == 3:
            worker._process.kill()
        results.append(receive_result(worker))
        workers.add(worker)
        return results[-1]

    receive_result, results, workers = parallel._Worker.receive_result, [], set()
    monkeypatch.setattr(parallel._Worker, "receive_result", count_result)
    text = HEADER + "".join(create_csv_lines(random.Random(0)))
    assert read_file(monkeypatch, text, "csv", 2) == read_file(monkeypatch, text, "csv", 1)
    assert sum(map(bool, results)) > 15 and results.count(None) == is_killed
    assert all(worker._process.poll() is not None for worker in workers)


def test_workers_report_the_sources_inside_quoted_cells(monkeypatch):
    monkeypatch.setattr(parallel, "_Worker", LocalWorker)
    monkeypatch.setattr(parallel, "count_cores", lambda: 3)
    text = HEADER + "".join(f's{index},"A\nt{index},B,C",n,0.5,1\n' for index in range(200))
    file = DescriptorReader(io.BytesIO(text.encode()), EXCHANGE, ReadOptions("csv"))
    list(parallel.read_encoded_rows(file, ignore_progress))
    assert LocalWorker.block_count
    expected = [hash_source(f"t{index}") for index in range(200)]
    assert list(file.records.skipped_source_hashes) == expected
