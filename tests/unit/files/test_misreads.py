"""Text files that parse, but not as their author meant; and files in another format."""

import bz2
import gzip
import io
import json
import lzma
import zipfile

import numpy as np
import pytest

from tests.support.file_readers import (
    CLEAN_CSV,
    EXCHANGE,
    EXPECTED_ROWS,
    encode_parquet,
    read_metadata,
    read_rows,
)
from topicring.files.formats import InvalidFileError, ReadOptions
from topicring.files.reader import DescriptorReader
from topicring.files.records import MAX_LINE_LENGTH

COLUMN_ORDERS = [
    ("source", "text", "v0", "v1"),
    ("text", "source", "v0", "v1"),
    ("source", "v0", "v1", "text"),
    ("source", "text", "vector"),
]


def create_table(columns, delimiter, texts):
    rows = [
        {"source": f"s{index}", "text": text, "v0": "0.5", "v1": str(index), "vector": f"1 {index}"}
        for index, text in enumerate(texts)
    ]
    lines = [columns, *([row[name] for name in columns] for row in rows)]
    return "".join(delimiter.join(line) + "\n" for line in lines)


@pytest.mark.parametrize("delimiter", ",\t")
@pytest.mark.parametrize("columns", COLUMN_ORDERS)
@pytest.mark.parametrize("inner_texts", [[], ["Wind"]])
def test_stray_quotation_marks_do_not_merge_rows(columns, delimiter, inner_texts):
    texts = ['"Sea ice', *inner_texts, 'Pipe 5"', "Rain"]
    content = create_table(columns, delimiter, texts)
    with pytest.raises(InvalidFileError, match=f"row 2: .*lines 2 to {len(texts)}.*--dialect text"):
        read_rows(content)
    metadata = read_metadata(content, dialect="text", metadata_columns=("text",))
    assert metadata == [{"text": text} for text in texts]


@pytest.mark.parametrize("delimiter", ",\t")
@pytest.mark.parametrize("columns", COLUMN_ORDERS)
def test_multi_line_cell_is_one_cell(columns, delimiter):
    text = f"First{delimiter} second{delimiter} third\n2020\r\nlast{delimiter} 5"
    content = create_table(columns, delimiter, [f'"{text}"', "Rain"])
    metadata = read_metadata(content, metadata_columns=("text",), dialect="csv")
    assert metadata == [{"text": text}, {"text": "Rain"}]
    assert len(read_rows(content)) == 2


def test_header_cell_cannot_enclose_rows():
    with pytest.raises(InvalidFileError, match="row 1: a quoted cell encloses rows"):
        read_rows('source,v0,v1,"note\na,1,2,5"\nb,1,2,x\n')


@pytest.mark.parametrize(
    "content",
    [
        "source,v0,v1\na,1,0.",
        "source;v0;v1\na;0,5;0,25\nb;0,5;0,",
        "source,vector\na,0.5 0.25\nb,0.5 0.",
        "source,v0,v1\n" + "a,0.25,0.75\n" * 40 + "b,0.25,0.9",
        "source,v0,v1\n" + "a,0.25,0.75\n" * 40 + "b,0.25,0",
        "source,v0,v1\n" + "a,2.5e-01,7.5e-01\n" * 40 + "b,2.5e-01,9.5",
        "source,v0,v1,title\na,1,2,Sea\0\0\0",
    ],
    ids=lambda content: repr(content[-12:]),
)
def test_truncated_last_cell_is_refused(content):
    with pytest.raises(InvalidFileError, match=r"truncated|not written completely"):
        read_rows(content)


@pytest.mark.parametrize(
    "content",
    [
        "source,v0,v1\na,0.25,0.75\nb,0.25,0.5",
        "source,v0,v1\na,1.,2.\nb,1.,0.",
        "source,vector\nb,[0.5 0.]",
        "source,v0,v1\nb,1,0.\n",
        "source,v0,v1\n" + "a,0.25,0.75\n" * 40 + "b,0.25,0.95",
        "source,v0,v1\n" + "a,0.25,0.75\n" * 40 + "b,0.5,0.5",
        "source,v0,v1\n" + "a,0.25,0.75\n" * 40 + "b,0.25,0.5\n ",
    ],
    ids=lambda content: repr(content[-12:]),
)
def test_complete_last_row_is_read(content):
    assert read_rows(content)[-1][0] == "b"


def test_file_that_grows_during_validation_is_refused(tmp_path):
    path = tmp_path / "catalog.csv"
    path.write_text(CLEAN_CSV)
    with path.open("rb") as stream, path.open("a") as writer:
        reader = DescriptorReader(stream, EXCHANGE, ReadOptions("csv"))
        print("c,,1,2", file=writer, flush=True)
        with pytest.raises(InvalidFileError, match="size changed"):
            list(reader.read_batches())


@pytest.mark.parametrize(
    "source",
    [
        *("#N/A", "#REF!", "#BEZUG!", "Err:502", "NULL", "NA", "n/a", "nan", "None", "\\N", "-"),
        *("(blank)", "Average", "Mean:", "MAX", "# comment", "#https://a.test", "1.23457E+15"),
    ],
)
def test_placeholder_is_not_a_source(source):
    with pytest.raises(InvalidFileError, match=r"row 2, column 'source'.*apostrophe"):
        read_rows(f"source,v0,v1\n{source},1,2\n")
    assert read_rows(f"source,v0,v1\n'{source},1,2\n", dialect="export")[0][0] == source
    exported = f"id,publisher,source,v0,v1\n{'0' * 96},alice,NA,1,2\n"
    assert read_rows(exported, dialect="csv")[0][0] == "NA"


@pytest.mark.parametrize("source", ["nan", "#N/A"])
def test_null_that_became_text_is_not_a_source_in_typed_format(source):
    row = {"source": source, "vector": [1, 2]}
    with pytest.raises(InvalidFileError, match="row 1, column 'source'"):
        read_rows(json.dumps(row), "jsonl")
    exported = {"id": "0" * 96, "publisher": "alice", **row}
    assert read_rows(json.dumps(exported), "jsonl", dialect="export")[0][0] == source


def test_placeholder_is_not_metadata():
    header = "title,source,v0,v1\n"
    content = f"{header}NULL,a,1,2\n\\N,b,1,2\nNA,c,1,2\n#1 hit,d,1,2\n'NULL,e,1,2\n"
    rows = read_metadata(content, is_na_empty=False, dialect="export")
    titles = [metadata.get("title") for metadata in rows]
    assert titles == [None, None, "NA", "#1 hit", "NULL"]
    for title, reason in (("#REF!", "spreadsheet error"), ("# Old", "starts a comment")):
        with pytest.raises(InvalidFileError, match=f"row 2.*{reason}"):
            read_rows(f"{header}{title},a,1,2\n")


def test_long_cell_in_ignored_column_is_read():
    cell = "x" * 144_000
    assert len(read_rows(f'source,v0,v1,shape\na,1,2,{cell}\nb,1,2,"{cell}"\n')) == 2


def test_equal_values_do_not_conflict():
    rows = [
        {"source": "a", "vector": [1, 2], "metadata": {"year": 2015, "open": True}},
        {"source": "a", "vector": [1.0, 2], "metadata": {"open": True, "year": 2015.0}},
    ]
    assert len(read_rows("\n".join(map(json.dumps, rows)), "jsonl")) == 1
    rows[1]["metadata"]["open"] = 1
    with pytest.raises(InvalidFileError, match="rows 1 and 2"):
        read_rows("\n".join(map(json.dumps, rows)), "jsonl")
    content = 'source;v0;v1;year;metadata\na;1;2;2015;{"year": 2015.0}\n'
    assert read_metadata(content, metadata_columns=("year",)) == [{"year": 2015}]


def test_number_column():
    cells = ["2015", "2015,0", "-0,5", "9007199254740993", "", "NA"]
    content = "source;v0;v1;Year\n" + "".join(f"s{cell};0,5;1;{cell}\n" for cell in cells)
    years = [metadata.get("year") for metadata in read_metadata(content, number_columns=("year",))]
    assert json.dumps(years) == "[2015, 2015, -0.5, 9007199254740993, null, null]"
    for cell in ("c. 2015", "1.234", "1e999"):
        with pytest.raises(InvalidFileError, match="row 8, column 'Year'"):
            read_rows(f"{content}z;1;1;{cell}\n", number_columns=("year",))


@pytest.mark.parametrize("character", ["x", "海", "\\", "🌊"])
def test_truncation_fills_the_limit(character):
    text = character * 2_000
    content = f"source,v0,v1,title,abstract\na,1,2,Ice,{text}\nb,1,2,Wind,Short\n"
    with pytest.raises(InvalidFileError, match="pass --truncate 'abstract'"):
        read_rows(content, metadata_columns=("abstract",))
    options = {"metadata_columns": ("abstract",), "truncated_fields": ("Abstract", "title")}
    first, second = read_metadata(content, **options)
    assert (first["title"], second) == ("Ice", {"title": "Wind", "abstract": "Short"})
    assert first["abstract"] == text[: len(first["abstract"]) - 1] + "…"
    assert 1020 < len(json.dumps(first, ensure_ascii=False, separators=",:").encode()) <= 1024


def test_gzip_is_read_unless_it_is_truncated():
    content = gzip.compress(CLEAN_CSV.encode())
    assert read_rows(content) == EXPECTED_ROWS
    for length in range(2, len(content)):
        with pytest.raises(InvalidFileError, match="gzip data is truncated"):
            read_rows(content[:length])


def encode_workbook():
    stream = io.BytesIO()
    with zipfile.ZipFile(stream, "w") as archive:
        archive.writestr("xl/workbook.xml", "")
    return stream.getvalue()


def encode_array():
    stream = io.BytesIO()
    np.save(stream, np.ones((2, 2)))
    return stream.getvalue()


FOREIGN_CONTENTS = {
    "xlsx": encode_workbook(),
    "NumPy": encode_array(),
    "bzip2": bz2.compress(b"a"),
    "xz": lzma.compress(b"a"),
    "HTML": b"<!DOCTYPE html>\n<title>502</title>",
    "JSON array": b'[{"source": "' + b"x" * MAX_LINE_LENGTH + b'"}]',
}


@pytest.mark.parametrize("file_format", ["csv", "jsonl", "parquet"])
@pytest.mark.parametrize("cause", FOREIGN_CONTENTS)
def test_other_format_is_named(file_format, cause):
    with pytest.raises(InvalidFileError, match=cause):
        read_rows(FOREIGN_CONTENTS[cause], file_format)


@pytest.mark.parametrize("cause", FOREIGN_CONTENTS)
def test_other_format_with_unknown_extension_is_named(run_command, tmp_path, cause):
    path = tmp_path / "catalog.data"
    path.write_bytes(FOREIGN_CONTENTS[cause])
    assert cause in run_command("import", path).stderr


@pytest.mark.parametrize("encoding", ["utf-16", "utf-16-le", "utf-16-be", "utf-32"])
def test_wide_encoding_is_named(encoding):
    with pytest.raises(InvalidFileError, match=f"pass --encoding {encoding}$"):
        read_rows(CLEAN_CSV.encode(encoding))
    assert read_rows(CLEAN_CSV.encode(encoding), encoding=encoding) == EXPECTED_ROWS


def test_parquet_is_named_when_read_as_text():
    with pytest.raises(InvalidFileError, match="--format parquet"):
        read_rows(encode_parquet(source=["a"]))


@pytest.mark.parametrize(("delimiter", "number"), [("\t", "1.250"), (";", "1,250"), ("|", "1.250")])
def test_only_a_comma_as_the_delimiter_implies_a_decimal_separator(delimiter, number):
    content = f"source v0 v1 count\na 1 2 950\nb 1 2 {number}\n".replace(" ", delimiter)
    with pytest.raises(InvalidFileError, match="may be a decimal or a thousands separator"):
        read_rows(content, number_columns=("count",))
    rows = read_metadata(content, number_columns=("count",), decimal_separator=number[1])
    assert rows == [{"count": 950}, {"count": 1.25}]
