from decimal import Decimal

import numpy as np
import pyarrow as pa
import pytest
from hypothesis import given, settings, strategies

from tests.support.file_readers import (
    CLEAN_CSV,
    EXPECTED_ROWS,
    create_reader,
    encode_parquet,
    read_rows,
)
from topicring.files.decoders import EXPORT_DECODER
from topicring.files.formats import InvalidFileError
from topicring.files.records import MAX_LINE_LENGTH
from topicring.files.spreadsheet import escape_cell


@pytest.mark.parametrize(
    "content",
    [
        CLEAN_CSV,
        "\ufeff" + CLEAN_CSV,
        CLEAN_CSV.rstrip(),
        CLEAN_CSV.replace("\n", "\r\n"),
        CLEAN_CSV.replace("\n", "\r"),
        CLEAN_CSV.replace("\n", "\n,,,\n \n"),
        CLEAN_CSV.replace("\n", ",\n"),
        CLEAN_CSV.replace(",", "\t"),
        CLEAN_CSV.replace(",", ", "),
        "sep=;\n" + CLEAN_CSV.replace(",", ";").replace(".", ","),
        '"Polar" catalog; 2026\nSource,NOAA\n\n' + CLEAN_CSV,
        "Sea Level,SOURCE, Title ,ICE\n-2,a,é,1.234\n1E-03,007,,.5\n",
        'source,title,v0,v1\na,é,"1,234",-2\n007,,"0,5","0,001"\n',
        'source,title,vector\na,é,"[1.234, -2]"\n007,,[0.5 1.e-3]\n',
        'source,metadata,vector\na,{"title": "é"},"1,234; -2"\n007,,"0,5;0,001"\n',
        'source\ttitle\tvector\na\té\t1,234; -2\n007\t\t"0,5;0,001"\n',
    ],
)
def test_delimited_variant_equals_clean_file(content):
    assert read_rows(content) == EXPECTED_ROWS


def test_json_lines_rows_can_have_different_columns():
    content = (
        '\ufeff{"Source": "a", "vector": [1.234, -2], "metadata": {"title": "é"}}\r\n\r\n'
        '{"v1": "0.001", "v0": 0.5, "source": "007", "title": null}'
    )
    assert read_rows(content, "jsonl") == EXPECTED_ROWS


@pytest.mark.parametrize(
    "columns",
    [
        {"vector": [[1.234, -2], [0.5, 0.001]], "title": ["é", None], "private": [1, 2]},
        {"v0": [Decimal("1.234"), Decimal("0.5")], "v1": [-2, 0.001], "title": ["é", ""]},
        {
            "vector": ["[1.234, -2]", "[0.5, 0.001]"],
            "metadata": pa.array([[("title", "é")], None], pa.map_(pa.string(), pa.string())),
        },
    ],
)
def test_parquet_column_types(columns):
    assert read_rows(encode_parquet(source=["a", "007"], **columns), "parquet") == EXPECTED_ROWS


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("Title\nsource,v0,V1\n\na,1,x\n", "row 4, column 'V1': .* got 'x'"),
        ("source,v0,v1\na,,1\nb,nan,1\n", "row 2, column 'v0'.*\nrow 3, column 'v0'.*'nan'"),
        ("source,v0,v1\na,1,1e16\n", "row 2, column 'v1': .*1e15"),
        ("source,v0,v1\n,1,2\n", "row 2, column 'source': .*non-empty"),
        ("source,v0,v1\na ,1,2\n", "row 2, column 'source': .*whitespace"),
        ("source,v0,v1\na,1,2\nTOTAL,1,2\n", "row 3, column 'source': .*row of totals"),
        ("source,v0,v1\na,1\n", "row 2: .*column 'v1' is missing"),
        ("source,v0,v1\na,0,5,1\n", "row 2: expected 3 cells .* got 4"),
        ('source,v0,v1\na,1,2\n"b,1,2\n', "row 3: .*quotation mark"),
        ("source;v0;v1\na;0,5;1\nb;1.234;1\n", "row 3, column 'v0': .*'0,5' .row 2"),
        ("source;v0;v1\na;0.5;1\nb;1,234;1\n", "row 3, column 'v0': '1,234' has a comma"),
        ("source;v0;v1\na;1.234,5;1\n", "row 2, column 'v0': .*thousands"),
        ('source,vector\na,"[1,2,3]"\n', "row 2, column 'vector': .*length 2, got 3"),
        ("source,v0,v1,metadata\na,1,2,[]\n", "row 2, column 'metadata': .*JSON object"),
        (f"source,v0,v1,title\na,1,2,{'x' * 1024}\n", "row 2, column 'title': .*1024 bytes"),
        ('source;v0;v1;title;metadata\na;1;2;x;{"title":"y"}\n', "column 'title': .*conflicts"),
        ("source,v0,v1,title\na,0,2,x\nb,0,2,z\na,-0.0,2,y\n", "rows 2 and 4 .*different"),
        ("url,v0,v1\na,1,2\n", "no header with a 'source' column"),
        ("a,1,2\nsource,v0,v1\nz,1,2\n", "row 1 .*precedes the header"),
        ("source,v1,v2\n", "missing: ice"),
        ("source,v0,v1,v2\n", "'v2' is not an axis"),
        ("source,v0,v1,ice\n", "columns 2 and 4 both hold 'ice'"),
        ("source,v0,v1,vector\n", "both 'vector' and the axis columns"),
    ],
    ids=lambda value: value[:40],
)
def test_delimited_error_names_cause(content, message):
    with pytest.raises(InvalidFileError, match=message):
        read_rows(content)


@pytest.mark.parametrize(
    ("file_format", "content", "message"),
    [
        ("jsonl", '{"source": "a", "vector": [true, 0.5]}', "row 1, column 'vector': .*True"),
        ("jsonl", '{"source": 7, "vector": [1, 2]}', "row 1, column 'source'"),
        ("jsonl", '\n{"vector": [1, 2]}', "row 2: column 'source' is missing"),
        ("jsonl", '{"source": "a", "vector": [NaN, 1]}', "row 1: JSON has no NaN"),
        ("jsonl", '[{"source": "a"}]', "a JSON array"),
        ("jsonl", "x\n" * 1000, "row 20: .*\nvalidation stopped"),
        ("jsonl", "x" * (MAX_LINE_LENGTH + 1), "line 1 is longer"),
        ("parquet", encode_parquet(source=["a"], vector=[[1, None]]), "row 1, column 'vector'"),
        ("parquet", encode_parquet(source=["a"], v0=[1], v1=[np.nan]), "row 1, column 'v1'"),
        ("parquet", CLEAN_CSV, "not readable as Parquet"),
    ],
    ids=lambda value: str(value[:20]),
)
def test_typed_format_error_names_cause(file_format, content, message):
    with pytest.raises(InvalidFileError, match=message):
        read_rows(content, file_format)


@pytest.mark.parametrize(("delimiter", "separator"), [(";", "."), ("\t", ",")])
def test_ambiguous_number_requires_decimal_option(delimiter, separator):
    content = f"source|title|v0|v1\na|é|1{separator}234|-2\n".replace("|", delimiter)
    with pytest.raises(InvalidFileError, match=r"row 2, column 'v0'.*--decimal"):
        read_rows(content)
    assert read_rows(content, decimal_separator=separator) == EXPECTED_ROWS[:1]


@pytest.mark.parametrize("encoding", ["cp1252", "utf-16"])
def test_other_encoding_requires_option(encoding):
    with pytest.raises(InvalidFileError, match="--encoding"):
        read_rows(CLEAN_CSV.encode(encoding))
    assert read_rows(CLEAN_CSV.encode(encoding), encoding=encoding) == EXPECTED_ROWS


def test_only_named_columns_are_published():
    content = "source,v0,v1,LICENCE,email,\na,1,2,CC0,a@data.test,x\n"
    reader = create_reader(content, metadata_columns=("licence",))
    [[row]] = reader.read_batches()
    assert row.metadata == b'{"licence":"CC0"}'
    assert reader.ignored_columns == ["email", "(unnamed column 6)"]
    with pytest.raises(InvalidFileError, match="'license' is not in the file"):
        read_rows(content, metadata_columns=("license",))


@settings(derandomize=True, deadline=None, database=None, max_examples=300)
@given(
    strategies.lists(strategies.sampled_from([*"'=+-@ \ta#", "Total", "NA"]), max_size=4).map(
        "".join
    )
)
def test_escape_is_reversible_and_never_starts_formula(text):
    cell = escape_cell(text)
    assert (cell[1:] if EXPORT_DECODER.has_apostrophe_escape(cell) else cell.strip()) == text
    assert not cell.lstrip().startswith(tuple("=+-@"))
