"""Each dialect is one fixed decoder, and a cell on which they differ is refused without one."""

import csv
import io
import json
import os
import random
import select
from pathlib import Path

import numpy as np
import pytest
from hypothesis import given, settings, strategies

from tests.support.file_readers import (
    CLEAN_CSV,
    EXCHANGE,
    create_reader,
    encode_parquet,
    read_metadata,
    read_rows,
)
from tests.support.files import export_rows
from topicring.files.exporting import export_descriptors
from topicring.files.formats import InvalidFileError, ReadOptions
from topicring.files.reader import DescriptorReader
from topicring.files.sampling import read_sample
from topicring.model.api import DeletionCheck, Descriptor

ID = "0" * 96
EXPORT_HEADER = "id,publisher,source,title,metadata,v0,v1\n"


# Written by `topicring export` of each release, from the descriptors in catalog.json.
EXPORT_DIRECTORY = Path(__file__).with_name("exports")


def read_texts(content, **options):
    ((source, _, metadata),) = read_rows(content, **options)
    return source, metadata.get("title")


def format_titles(titles, delimiter="\t"):
    rows = [
        ("source", "title", "v0", "v1"),
        *(("s", title, str(x), "2") for x, title in enumerate(titles)),
    ]
    return "".join(delimiter.join(row) + "\n" for row in rows)


def read_titles(content, **options):
    return [metadata.get("title") for metadata in read_metadata(content, **options)]


def describe_refusal(*arguments, **options):
    with pytest.raises(InvalidFileError) as raised:
        read_rows(*arguments, **options)
    return str(raised.value)


def read_export(release, file_format):
    return (EXPORT_DIRECTORY / f"{release}.{file_format}").read_bytes()


@pytest.mark.parametrize("file_format", ["csv", "tsv", "jsonl", "parquet"])
@pytest.mark.parametrize(
    ("release", "dialect"), [("0.3.0", "export-0.3"), ("0.4.0", "export-0.4"), ("0.5.0", None)]
)
def test_export_of_each_release_is_restored_exactly(release, dialect, file_format):
    """Bug 3.8: a stray apostrophe was removed from, or added to, a title such as #MeToo' tweets."""
    catalog = json.loads((EXPORT_DIRECTORY / "catalog.json").read_bytes())
    expected = [
        (row["source"], np.float32(row["vector"]).tobytes(), row["metadata"]) for row in catalog
    ]
    content = read_export(release, file_format)
    assert sorted(read_rows(content, file_format, dialect=dialect)) == sorted(expected)

    reader = create_reader(content, file_format, dialect=dialect)
    list(reader.read_batches())
    is_unmarked = release != "0.5.0" and file_format != "parquet"
    assert reader.records.is_completeness_unverified == is_unmarked


@pytest.mark.parametrize("file_format", ["csv", "tsv", "jsonl"])
@pytest.mark.parametrize("release", ["0.3.0", "0.4.0"])
def test_export_without_end_mark_requires_dialect(release, file_format):
    """Bug 3.4: cut at a line break, it equals a whole, smaller export."""
    lines = read_export(release, file_format).splitlines(keepends=True)
    for line_count in range(1, len(lines) + 1):
        content = b"".join(lines[:line_count])
        assert f"--dialect export-{release[:3]}" in describe_refusal(content, file_format)
        rows = read_rows(content, file_format, dialect=f"export-{release[:3]}")
        assert len(rows) == line_count - (file_format != "jsonl")


@pytest.mark.parametrize("file_format", ["csv", "tsv", "jsonl"])
def test_dialect_does_not_accept_export_that_is_known_to_be_truncated(file_format):
    content = b"".join(read_export("0.5.0", file_format).splitlines(keepends=True)[:5])
    assert "--partial-export" in describe_refusal(content, file_format, dialect="export")


def test_partial_export_accepts_reordered_json_lines():
    content = b"".join(reversed(read_export("0.5.0", "jsonl").splitlines(keepends=True)))
    assert len(read_rows(content, "jsonl", is_partial_export=True)) == 35


def test_export_that_another_program_saved_is_restored_with_dialect():
    content, stream = read_export("0.5.0", "csv"), io.StringIO()
    csv.writer(stream).writerows(csv.reader(io.StringIO(content.decode())))
    assert "--dialect export for" in describe_refusal(stream.getvalue())
    assert read_rows(stream.getvalue(), dialect="export") == read_rows(content)


@pytest.mark.parametrize(
    ("file_format", "dialect"),
    [("csv", "export-0.3"), ("tsv", "csv"), ("jsonl", "postgresql"), ("parquet", "text")],
)
def test_dialect_that_contradicts_the_file_is_refused(file_format, dialect):
    content = read_export("0.5.0", file_format)
    assert "omit that option" in describe_refusal(content, file_format, dialect=dialect)


@settings(derandomize=True, deadline=None, database=None)
@given(
    strategies.lists(
        strategies.sampled_from([*"'=- a#\\\",", "NA", "NULL", "#N/A", "\\N", "#a'"]),
        min_size=1,
        max_size=4,
    ).map("".join),
    strategies.sampled_from(["csv", "tsv"]),
)
def test_any_text_survives_export(text, file_format):
    class FakeClient:
        def get_exchange(self):
            return EXCHANGE

        def check_deletions(self, since, **options):
            return DeletionCheck({}, [], [])

        def list_descriptors(self, **filters):
            return iter([Descriptor(ID, text, "alice", metadata, [x, 2]) for x in (0, 1)])

    metadata, stream = {"title": text, "note": text}, io.BytesIO()
    export_descriptors(FakeClient(), stream, file_format)
    assert [row[::2] for row in read_rows(stream.getvalue())] == [(text, metadata)] * 2


@pytest.mark.parametrize("dialect", ["csv", "export"])
@pytest.mark.parametrize("cell", ["NULL", "\\N", "NaN"])
def test_null_marker_in_database_dump_of_export_is_empty(cell, dialect):
    for row in (f"{ID},alice,s,{cell},,1,2\n", f'"{ID}","alice","s",{cell},,1,2\n'):
        assert read_texts(EXPORT_HEADER + row, dialect=dialect) == ("s", None)
    content = f"{EXPORT_HEADER}{ID},alice,{cell},,,1,2\n"
    assert "column 'source'" in describe_refusal(content, dialect=dialect)


@pytest.mark.parametrize("delimiter", ",;\t")
@pytest.mark.parametrize("title", ["'-omics' data", "'#MeToo' x", "'#MeToo", "'-80 freezer", "'NA"])
def test_apostrophe_outside_export_is_text(title, delimiter):
    assert read_titles(format_titles([title], delimiter)) == [title]


@pytest.mark.parametrize(
    ("source", "title", "column"),
    [
        ("'Total", "a", "source"),
        ("'=1", "a", "source"),
        ("s", "'NULL", "title"),
        ("s", "'#REF!", "title"),
    ],
)
def test_apostrophe_that_may_protect_a_cell_requires_dialect(source, title, column):
    content, cell = f"source,title,v0,v1\n{source},{title},1,2\n", min(source, title)
    message = describe_refusal(content)
    assert f"column {column!r}" in message
    assert message.endswith(f"csv gives: {cell}\n  --dialect export gives: {cell[1:]}")
    assert read_texts(content, dialect="csv") == (source, title)
    assert read_texts(content, dialect="export") == (source.lstrip("'"), title.lstrip("'"))


@pytest.mark.parametrize("delimiter", "|\t")
@pytest.mark.parametrize(
    ("cell", "results"),
    [
        # Bug 8.34: a dump's titles lost their quotation marks if all had them.
        (
            '"Sea ice"',
            [
                "csv or mysql-csv gives: Sea ice",
                'text, postgresql or mysql gives: "Sea ice"',
                "readr cannot decode it",
            ],
        ),
        # Bug 8.207: readr's isolated quotation mark stayed doubled.
        (
            'a "" b',
            ['csv, text, postgresql, mysql or mysql-csv gives: a "" b', 'readr gives: a " b'],
        ),
        (
            r"C:\new",
            [
                r"csv, text or readr gives: C:\new",
                "postgresql, mysql or mysql-csv gives: C:<U+000A>ew",
            ],
        ),
        (r"\N", ["csv, postgresql, mysql or mysql-csv gives no value", r"text or readr gives: \N"]),
        (
            '"Big" survey',
            [
                "csv, mysql-csv or readr cannot decode it",
                'text, postgresql or mysql gives: "Big" survey',
            ],
        ),
    ],
)
def test_refusal_shows_result_of_each_dialect(cell, results, delimiter):
    for other_titles in ([], ['"Land ice"', '"Shelf ice"'], ['"12"" core"', r"\alpha", r"\N"]):
        heading, *lines = describe_refusal(format_titles([cell, *other_titles], delimiter)).split(
            "\n"
        )
        assert heading.startswith("row 2, column 'title'")
        assert lines == [f"  --dialect {result}" for result in results]


def test_refusal_shows_the_part_of_a_long_cell_that_differs():
    message = describe_refusal(format_titles(["x" * 300 + r"a\\b" + "y" * 300]))
    assert r"xa\\by" in message and r"xa\by" in message and len(message) < 400


@pytest.mark.parametrize("column", ["source", "metadata", "licence"])
def test_every_published_column_requires_dialect(column):
    cells = {"source": "s", "metadata": "{}", "licence": "CC0", "vector": "1 2", column: '"a"'}
    content = "\t".join(cells) + "\n" + "\t".join(cells.values()) + "\n"
    assert f"column {column!r}" in describe_refusal(content, metadata_columns=("licence",))


@pytest.mark.parametrize("cell", ['5"" disks', '"a\tb\nc ""d"""', r"C:\new", r"\N", '12"'])
def test_unpublished_cell_requires_no_dialect(cell):
    content = f"note\tsource\ttitle\tvector\n{cell}\ts\tIce\t1 2\n"
    assert read_texts(content) == ("s", "Ice")


def test_quotation_marks_in_unpublished_cells_do_not_hide_a_published_one():
    content = 'a\tb\tsource\tvector\n "\t "\t"s"\t1 2\n'
    assert "column 'source'" in describe_refusal(content)


def escape_backslashes(text, escapes):
    return text.translate(
        {ord(key): f"\\{value}" for key, value in ({"\\": "\\"} | escapes).items()}
    )


def encode_cell(text, dialect, delimiter):
    """Write `text` as the program that `dialect` names does."""
    if dialect == "csv":
        return '"' + text.replace('"', '""') + '"'
    if dialect == "postgresql":
        return escape_backslashes(text, {delimiter: delimiter, "\t": "t", "\n": "n", "\r": "r"})
    if dialect == "mysql":
        return escape_backslashes(text, {delimiter: delimiter, "\n": "\n"})
    if dialect == "mysql-csv":
        return '"' + escape_backslashes(text, {'"': '"', "\n": "\n"}) + '"'
    return text.replace('"', '""') if dialect == "readr" else text


@pytest.mark.parametrize("delimiter", ",|\t")
@pytest.mark.parametrize("dialect", ["csv", "text", "postgresql", "mysql", "mysql-csv", "readr"])
@settings(derandomize=True, deadline=None, database=None, max_examples=60)
@given(data=strategies.data())
def test_any_titles_are_restored_by_their_dialect(dialect, delimiter, data):
    characters = "\"\\'nt a" + ("" if dialect in ("text", "readr") else ",|\t\r\n")
    texts = strategies.text(characters, max_size=6).map(str.strip)
    titles = data.draw(strategies.lists(texts, min_size=1, max_size=3))
    content = format_titles([encode_cell(title, dialect, delimiter) for title in titles], delimiter)
    expected = [title or None for title in titles]
    assert read_titles(content, dialect=dialect) == expected
    is_csv = delimiter == "," and dialect == "csv"
    if dialect == "mysql" and "\r" in content:  # Only its dialect reads that as text.
        describe_refusal(content)
    elif is_csv or set('"\\').isdisjoint(content):
        assert read_titles(content) == expected
    elif delimiter != ",":
        assert "--dialect" in describe_refusal(content)


@pytest.mark.parametrize(
    ("dialect", "expected"),
    [
        ("csv", [None, None, None, r"\\N"]),
        ("text", [r"\N", None, None, r"\\N"]),
        ("postgresql", [None, "NULL", "NaN", r"\N"]),
        ("mysql", [None, None, "NaN", r"\N"]),
    ],
)
def test_null_markers_of_dialect(dialect, expected):
    assert read_titles(format_titles([r"\N", "NULL", "NaN", r"\\N"]), dialect=dialect) == expected


def test_metadata_column_is_decoded_before_its_json():
    content = "source\tmetadata\tvector\n" + "a\t" + r'{"k": "\\"x\\"\\n"}' + "\t1 2\nb\t\\N\t1 2\n"
    assert read_metadata(content, dialect="postgresql") == [{"k": '"x"\n'}, {}]


@pytest.mark.parametrize(("dialect", "cell"), [("postgresql", r"\alpha"), ("readr", '5" disks')])
def test_cell_that_dialect_never_writes_is_refused(dialect, cell):
    message = describe_refusal(format_titles([cell]), dialect=dialect)
    assert message.startswith("row 2, column 'title'") and "another --dialect" in message


def test_backslashes_in_csv_are_text_whatever_other_rows_hold():
    for other_titles in ([], [r'"\N"'], [r"\alpha"], ["NULL"]):
        assert read_titles(format_titles([r"C:\\new", *other_titles], ","))[0] == r"C:\\new"


@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize(
    ("cell", "title"), [(r'"$\\alpha$"', r"$\alpha$"), ('"Two\\\nlines"', "Two\nlines")]
)
def test_csv_with_null_marker_and_escape_requires_dialect(cell, title, step):
    content = format_titles([cell, r"\N"][::step], ",")
    assert "--dialect mysql-csv gives" in describe_refusal(content)
    assert read_titles(content, dialect="mysql-csv") == [title, None][::step]
    assert read_titles(content, dialect="csv") == [cell[1:-1], None][::step]
    titles = read_titles(format_titles([r"C:\data\new", r"\N"][::step], ","))
    assert titles == [r"C:\data\new", None][::step]


def test_stray_quotation_marks_in_several_unpublished_cells_join_no_rows():
    rows = ["source v0 a b c v1", 's 1 x "y z 2', 't 1 5" "p q" 2']
    content = "".join(row.replace(" ", "\t") + "\n" for row in rows)
    assert "--dialect text" in describe_refusal(content)
    assert len(read_rows(content, dialect="text")) == 2
    assert len(read_rows(content, dialect="csv")) == 1


@pytest.mark.parametrize(
    ("cell", "title"), [("One line\\\n", "One line"), ("A\\\n\\\n\\\tB\\\\", "A\n\n\tB\\")]
)
def test_escaped_line_break_of_mysql_requires_dialect(cell, title):
    """Bug 8.193: one row's escaped line break made the backslashes of the others text."""
    content = "source\tv0\tv1\tnote\ttitle\na\t1\t2\t\t$\\\\alpha$\n"
    content += f"b\t1\t2\t\t{cell}\nc\t1\t2\t{cell}\tLast\n"
    assert "--dialect" in describe_refusal(content)
    assert read_titles(content, dialect="mysql") == [r"$\alpha$", title, "Last"]


def test_escaped_quotation_mark_of_mysql_csv_is_decoded():
    content = format_titles([r'"5\" disks, \\ and\0"', '"Two\\\nlines"', r"\N"], ",")
    assert "mysql-csv" in describe_refusal(content)
    assert read_titles(content, dialect="mysql-csv") == ['5" disks, \\ and\0', "Two\nlines", None]


@pytest.mark.parametrize("rows", ["a\t1\t2\tC:\\", "a\t1\t2\tC:\\\nb\t1\t2\tx\n"])
def test_final_backslash_neither_hides_nor_joins_rows(rows):
    with pytest.raises(InvalidFileError):
        read_rows("source\tv0\tv1\ttitle\n" + rows, dialect="mysql")


def test_json_lines_with_doubled_backslashes_hold_those_backslashes():
    """PostgreSQL's text COPY of JSON is also valid JSON Lines, with other values."""
    line = json.dumps({"source": "s", "title": "a\nb", "vector": [1, 2]}).replace("\\", "\\\\")
    assert read_metadata(line + "\n", "jsonl") == [{"title": r"a\nb"}]


def test_command_prints_one_line_for_each_result(run_command):
    content = 'source\ttitle\tvector\ns\t"C:\\\\"\t1 2 3\n'
    result = run_command("sync", content=content)
    assert result.exit_code == 1 and not export_rows(run_command)
    assert '\n    --dialect text gives: "C:\\\\"\n' in result.stderr
    assert run_command("sync", "--dialect", "postgresql", content=content).exit_code == 0
    assert r'"\"C:\\\""' in run_command("export").stdout


def test_json_vector_makes_grouped_number_ambiguous():
    content = "source;records;vector\na;12,500;[0.5, 1]\n"
    with pytest.raises(InvalidFileError, match=r"'12,500'.*thousands"):
        read_rows(content, number_columns=("records",))
    metadata = read_metadata(content + "b;0,5;[0.5, 1]\n", number_columns=("records",))
    assert metadata == [{"records": 12.5}, {"records": 0.5}]


def test_unquoted_na_is_empty_among_quoted_strings():
    content = '"source","title","v0","v1"\n"a ""b""",NA,1,2\n"c","NA",1,2\n'
    assert read_metadata(content) == [{}, {"title": "NA"}]


def test_na_title_among_unquoted_strings_requires_option():
    content = "source,title,v0,v1\na,NA,1,2\n"
    with pytest.raises(InvalidFileError, match=r"row 2, column 'title'.*--na"):
        read_rows(content)
    assert read_metadata(content, is_na_empty=True) == [{}]
    assert read_metadata(content, is_na_empty=False) == [{"title": "NA"}]


@pytest.mark.parametrize("command", ["import", "sync"])
def test_ambiguous_na_does_not_replace_published_value(run_command, command):
    content = "source,country,vector\na,NA,1 2 3\nb,NO,1 2 3\n"
    arguments = (command, "--metadata-column", "country")
    assert run_command(*arguments, content=content).exit_code == 0
    content = content.replace("NO", "NA")
    assert "--na" in run_command(*arguments, content=content).stderr
    assert "--remove-field" in run_command(*arguments, "--na", "empty", content=content).stderr
    assert run_command(*arguments, "--na", "text", content=content).exit_code == 0


@pytest.mark.parametrize("value", [None, "", " ", [], {}])
@pytest.mark.parametrize(("command", "x"), [("import", 1), ("sync", 1), ("sync", 5)])
def test_emptied_json_value_is_a_removal(run_command, tmp_path, command, x, value):
    def write_catalog(x, licences):
        rows = [
            {"source": "s", "vector": [x, y, 0], "metadata": {"licence": licence}}
            for y, licence in enumerate(licences)
        ]
        path.write_text("\n".join(map(json.dumps, rows)))

    path = tmp_path / "catalog.jsonl"
    write_catalog(1, ["CC0", "CC0"])
    run_command("import", path)
    before = export_rows(run_command)
    write_catalog(x, ["CC0", value])
    assert "'licence' from 1" in run_command(command, path).stderr
    assert export_rows(run_command) == before
    assert run_command(command, path, "--remove-field", "licence").exit_code == 0


def test_sync_checks_fields_of_source_whose_new_vector_was_imported(run_command):
    run_command("import", content="source,title,vector\na,Ice,1 2 3\n")
    run_command("import", content="source,vector\na,4 5 6\n")
    assert "'title' from 1" in run_command("sync", content="source,vector\na,4 5 6\n").stderr


def test_text_is_not_taken_for_tar_archive():
    assert len(read_rows("source,v0,v1,title\na,1,2,".ljust(255, "x") + "Ajustar el\n")) == 1


def test_import_does_not_shorten_title_in_truncated_file(run_command):
    content = "source,vector,title\na,1 2 3,Sea ice\n"
    run_command("import", content=content)
    assert "truncated" in run_command("import", content=content[:-3]).stderr
    assert run_command("import", content=content[:-3] + "sland").exit_code == 0


def test_catalog_id_of_96_characters_is_not_a_descriptor_id():
    assert len(read_rows(f"id,publisher,source,v0,v1\n{'x' * 96},Polar Institute,s,1,2\n")) == 1


@pytest.mark.parametrize("file_format", ["csv", "parquet"])
def test_file_rewritten_with_same_size_is_refused(tmp_path, file_format):
    content = {"csv": CLEAN_CSV.encode(), "parquet": encode_parquet(source=["a"], vector=[[1, 2]])}
    path = tmp_path / "catalog"
    path.write_bytes(content[file_format])
    os.utime(path, (0, 0))
    with path.open("rb") as stream:
        reader = DescriptorReader(stream, EXCHANGE, ReadOptions(file_format))
        path.write_bytes(content[file_format])
        with pytest.raises(InvalidFileError, match="changed while it was read"):
            list(reader.read_batches())


def test_rewrite_that_keeps_modification_time_is_refused(tmp_path):
    def write_catalog(source):
        path.write_text(f"source,v0,v1\n{source},1,2\n")
        os.utime(path, (0, 0))

    path = tmp_path / "catalog"
    write_catalog("a")
    with path.open("rb") as stream:
        reader = DescriptorReader(stream, EXCHANGE, ReadOptions("csv"))
        write_catalog("b")
        with pytest.raises(InvalidFileError, match="changed while it was read"):
            list(reader.read_batches())


def test_pause_in_non_blocking_pipe_is_not_its_end(monkeypatch):
    def write_last_row(*arguments):
        writer.write(b"c,,1,2\n")
        writer.close()

    read_descriptor, write_descriptor = os.pipe()
    os.set_blocking(read_descriptor, False)
    monkeypatch.setattr(select, "select", write_last_row)
    with os.fdopen(read_descriptor, "rb") as stream, os.fdopen(write_descriptor, "wb", 0) as writer:
        writer.write(CLEAN_CSV.encode())
        (rows,) = DescriptorReader(stream, EXCHANGE, ReadOptions("csv")).read_batches()
    assert len(rows) == 3


def test_sample_needs_only_valid_vectors(tmp_path):
    path = tmp_path / "sample.tsv"
    path.write_text(f"source\ttitle\tv0\tv1\na\\\\b\t{'x' * 2_000}\t1\t2\nb\tNA\t1\t3\n")
    assert read_sample(path, EXCHANGE, 10).tolist() == [[1, 2], [1, 3]]


@pytest.mark.parametrize(
    "content",
    [
        CLEAN_CSV.encode("cp1252"),
        CLEAN_CSV.encode("utf-16"),
        b"source;v0;v1\na;1.234;1\n",
        b'source,v0,v1\n"a,1,2\n',
        b'source,v0,v1\n"a,1,2\nb",1,2\n',
        encode_parquet(source=["a"]),
    ],
    ids=range(6),
)
def test_sample_error_advises_no_option_of_import(tmp_path, content):
    path = tmp_path / "sample.csv"
    path.write_bytes(content)
    with pytest.raises(InvalidFileError) as raised:
        read_sample(path, EXCHANGE, 10)
    assert " --" not in str(raised.value).replace(" --dialect", "")


def test_stray_quotation_marks_after_spaced_tabs_join_no_rows():
    """Axis columns are on both sides of the ignored text, so a joined row has a whole vector."""
    rng, accepted_count = random.Random(0), 0
    cells = ["x", "x", '"y', '5"', '"q"', 'a "b', '"', '""']
    for _ in range(1500):
        rows = [[f"s{row}", str(row), *rng.choices(cells, k=3), str(row + 5)] for row in range(3)]
        lines = [["source", "v0", "a", "b", "c", "v1"], *rows]
        try:
            result = read_rows("".join("\t ".join(line) + "\n" for line in lines))
        except InvalidFileError:
            continue
        accepted_count += 1
        expected = [(f"s{row}", np.float32([row, row + 5]).tobytes()) for row in range(3)]
        assert [row[:2] for row in result] == expected, rows
    assert accepted_count > 100
