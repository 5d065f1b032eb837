"""Null markers and escapes apply only where the file's writer used them."""

import contextlib
import datetime
import io
import itertools
import json
import os
import select

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from hypothesis import given, strategies

from tests.open_bugs import mark_open_bug
from tests.unit.files.test_commands import export_rows
from tests.unit.files.test_misreads import read_metadata
from tests.unit.files.test_reader import CLEAN_CSV, EXCHANGE, encode_parquet, read_rows
from topicring.client.files.exporting import export_descriptors
from topicring.client.files.formats import InvalidFileError, ReadOptions
from topicring.client.files.reader import DescriptorReader
from topicring.client.files.sampling import read_sample
from topicring.model.api import Descriptor

ID = "0" * 96
EXPORT_HEADER = "id,publisher,source,title,metadata,v0,v1\n"


def format_old_export(cell):
    return f'{EXPORT_HEADER}"{ID}","alice","{cell}","{cell}",,1,2\n'


def read_texts(content, **options):
    ((source, _, metadata),) = read_rows(content, **options)
    return source, metadata.get("title")


@pytest.mark.parametrize("text", ["#N/A", "NULL", "\\N", "NA", "'#MeToo' tweets", "a\\\\b"])
def test_export_of_release_0_3_is_restored(text):
    assert read_texts(format_old_export(text)) == (text, text)
    assert read_texts(format_old_export(text).replace(",", "\t")) == (text, text)


@pytest.mark.parametrize("text", ["#N/A", "NULL", "'#MeToo' tweets", "-omics' data", "#1 'hit' x"])
def test_export_of_release_0_4_is_restored(text):
    assert read_texts(format_old_export(f"'{text}")) == (text, text)


@pytest.mark.parametrize("cell", ["'#1 farmers' market", "'NA"])
def test_option_decides_cell_that_both_releases_could_have_written(cell):
    assert read_texts(format_old_export(cell), has_apostrophe_escapes=False)[1] == cell
    assert read_texts(format_old_export(cell), has_apostrophe_escapes=True)[1] == cell[1:]


@pytest.mark.parametrize(
    "text",
    [
        "#1 farmers' market",
        "#farmers' market",
        "#2 5' end",
        "// a' b",
        "#rockin' data",
        "#5' UTR",
        "#l' eau",
    ],
)
def test_export_whose_apostrophe_may_be_an_escape_is_refused(text):
    content = format_old_export(f"'{text}")
    with pytest.raises(InvalidFileError, match=r"row 2.*--apostrophes escape"):
        read_rows(content)
    assert read_texts(content, has_apostrophe_escapes=True) == (text, text)


@pytest.mark.parametrize(
    "cells", list(itertools.permutations(["'NA", "'#MeToo' tweets", "#N/A"], 2))
)
def test_export_is_read_by_the_rule_of_one_release(cells):
    content = EXPORT_HEADER + "".join(
        f'"{ID}","alice","s","{cell}",,{x},2\n' for x, cell in enumerate(cells)
    )
    expected = [{"title": cell} for cell in cells]
    assert read_metadata(content, has_apostrophe_escapes=False) == expected
    if "'NA" in cells:
        with pytest.raises(InvalidFileError, match=r"row \d, column 'title'.*--apostrophes"):
            read_rows(content)
    else:
        assert read_metadata(content) == expected


@mark_open_bug("the other release writes it too")
@pytest.mark.parametrize(("cell", "text"), [("'#MeToo' x", "#MeToo' x"), ("'#MeToo", "'#MeToo")])
def test_old_export_restores_stray_apostrophe(cell, text):
    assert read_texts(format_old_export(cell))[1] == text, "open bug"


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

        def count_descriptors(self, **filters):
            return {"alice": 2}

        def list_descriptors(self, **filters):
            return iter([Descriptor(ID, text, "alice", metadata, [x, 2]) for x in (0, 1)])

    metadata, stream = {"title": text, "note": text}, io.BytesIO()
    export_descriptors(FakeClient(), stream, file_format)
    assert [row[::2] for row in read_rows(stream.getvalue())] == [(text, metadata)] * 2


@pytest.mark.parametrize("cell", ["NULL", "\\N", "NaN"])
def test_null_marker_in_database_dump_of_export_is_empty(cell):
    assert read_texts(f"{EXPORT_HEADER}{ID},alice,s,{cell},,1,2\n") == ("s", None)
    assert read_texts(f'{EXPORT_HEADER}"{ID}","alice","s",{cell},,1,2\n') == ("s", None)
    with pytest.raises(InvalidFileError, match="column 'source'"):
        read_rows(f"{EXPORT_HEADER}{ID},alice,{cell},,,1,2\n")


@pytest.mark.parametrize("text", ["'-omics' data", "'#MeToo' tweets", "'@home'", "'tis"])
def test_opening_quotation_mark_is_text(text):
    assert read_texts(f"source,title,v0,v1\n{text},{text},1,2\n") == (text, text)


def test_apostrophe_before_formula_is_ambiguous_outside_export():
    content = "source,title,v0,v1\ns,'-80 freezer,1,2\n"
    with pytest.raises(InvalidFileError, match=r"row 2, column 'title'.*--apostrophes"):
        read_rows(content)
    assert read_texts(content, has_apostrophe_escapes=True)[1] == "-80 freezer"
    assert read_texts(content, has_apostrophe_escapes=False)[1] == "'-80 freezer"


def test_backslash_escapes_require_option():
    source, title = r"\\\\host\\a", r'"A"\tb\\N'
    content = f"source\ttitle\tv0\tv1\n{source}\t{title}\t1\t2\n"
    with pytest.raises(InvalidFileError, match=r"row 2, column 'source'.*--backslashes"):
        read_rows(content, has_quoting=False)
    assert read_texts(content, has_backslash_escapes=True) == (r"\\host\a", '"A"\tb\\N')
    assert read_texts(content, has_backslash_escapes=False, has_quoting=False) == (source, title)


def test_backslashes_are_decoded_before_apostrophe():
    content = EXPORT_HEADER + rf"{ID},alice,'\\N,'\\N,\N,1,2" + "\n"
    assert read_texts(content.replace(",", "\t"), has_backslash_escapes=True) == (r"\N", r"\N")


@pytest.mark.parametrize("delimiter", "|\t")
def test_escaped_delimiter_is_text(delimiter):
    content = "source|title|v0|v1\n" + r"a\\|b\|\\\|c|1|2" + "\n"
    texts = read_texts(content.replace("|", delimiter), has_backslash_escapes=True)
    assert texts == ("a\\", r"b|\|c".replace("|", delimiter))


@pytest.mark.parametrize(
    ("delimiter", "first_note", "cell", "title"),
    [
        (",", r"\N", '"Two\\\nlines"', "Two\nlines"),
        (",", r"\N", '"Two\\\r\nlines"', "Two\r\nlines"),
        ("\t", r"\N", "One line\\\n", "One line"),
        ("\t", "", "One line\\\n", "One line"),
        ("\t", r"\N", "A\\\n\\\n\\\tB\\\\", "A\n\n\tB\\"),
    ],
)
def test_escaped_line_break_of_mysql_requires_option(delimiter, first_note, cell, title):
    rows = [["source", "v0", "v1", "note", "title"], ["a", "1", "2", first_note, r"$\\alpha$"]]
    rows += [["b", "1", "2", "", cell], ["c", "1", "2", cell, "Last"]]
    content = "".join(delimiter.join(row) + "\n" for row in rows[:3])
    with pytest.raises(InvalidFileError, match="--backslashes"):
        read_rows(content)
    metadata = read_metadata(content + delimiter.join(rows[3]) + "\n", has_backslash_escapes=True)
    assert [fields["title"] for fields in metadata] == [r"$\alpha$", title, "Last"]


@pytest.mark.parametrize("rows", ["a\t1\t2\tC:\\", "a\t1\t2\tC:\\\nb\t1\t2\tx\n"])
def test_final_backslash_neither_hides_nor_joins_rows(rows):
    with pytest.raises(InvalidFileError):
        read_rows("source\tv0\tv1\ttitle\n" + rows, has_backslash_escapes=True)


def test_quotation_marks_in_text_dump_require_option():
    content = 'source\ttitle\tnote\tv0\tv1\ns\t"Sea ice"\t\\N\t1\t2\n'
    with pytest.raises(InvalidFileError, match=r"row 2, column 'title'.*--backslashes"):
        read_rows(content)
    assert read_texts(content, has_backslash_escapes=True) == ("s", '"Sea ice"')
    assert read_texts(content, has_backslash_escapes=False) == ("s", "Sea ice")
    for old, new in [("\ns\t", '\n"s"\t'), ("\t", ",")]:
        assert read_texts(content.replace(old, new)) == ("s", "Sea ice")


def format_titles(titles, line_break="\n"):
    rows = ["source\ttitle\tv0\tv1", *(f"s\t{title}\t{x}\t2" for x, title in enumerate(titles)), ""]
    return line_break.join(rows)


QUOTED_TITLES = ['"Sea ice"', '"Land ice"', '"Shelf ice"']


@pytest.mark.parametrize("delimiter", "|\t")
@pytest.mark.parametrize(
    "titles",
    [
        ['"Sea ice"'] * 5,
        ['"Ice"', "Snow"],
        ["Sea ice", '"Ice, ice"'],
        [*QUOTED_TITLES, "Snow depth"],
        ['12"', *QUOTED_TITLES],
    ],
)
def test_quotation_marks_in_dump_without_backslashes_require_option(titles, delimiter):
    content = format_titles(titles).replace("\t", delimiter)
    with pytest.raises(InvalidFileError, match=r"row \d, column 'title'.*--backslashes"):
        read_rows(content)
    for options in ({"has_backslash_escapes": True}, {"has_quoting": False}):
        assert read_metadata(content, **options) == [{"title": title} for title in titles]


@pytest.mark.parametrize(
    "content",
    [
        format_titles([*QUOTED_TITLES, "Snow", ""]),  # PHP quotes each cell with a space.
        format_titles(['"Ice, Arctic"', "Sea ice"], "\r\n"),  # Excel, each with a comma.
        format_titles(['"Sea ice"', '"12"" core"', "Snow depth"]),
        format_titles(["Sea ice", '"Ice, Arctic"'], "\r\n").rstrip(),
        format_titles(['"NA"', '" Ice"', "Sea ice"]),
        format_titles(['"Sea ice"']).replace("title", '"title"'),
    ],
)
def test_quoting_that_follows_a_rule_needs_no_option(content):
    assert read_rows(content) == read_rows(content, has_backslash_escapes=False)


def test_quoting_rule_of_one_column_explains_another():
    def format_licences(*licences):
        rows = (f"{x}\t{QUOTED_TITLES[x]}\t{cell}\t1\t2\n" for x, cell in enumerate(licences))
        return "source\ttitle\tlicence\tv0\tv1\n" + "".join(rows)

    options = {"metadata_columns": ("licence",)}
    metadata = read_metadata(format_licences('"CC BY"', "CC0", '"CC BY"'), **options)
    assert metadata[0] == {"title": "Sea ice", "licence": "CC BY"}
    with pytest.raises(InvalidFileError, match=r"row 2, column 'licence'.*--backslashes"):
        read_metadata(format_licences('"CC BY"', "CC0", "CC BY"), **options)


@mark_open_bug("it equals ordinary quoted TSV")
def test_dump_with_quotation_marks_in_every_title_keeps_them_or_is_refused():
    with contextlib.suppress(InvalidFileError):
        assert read_metadata(format_titles(QUOTED_TITLES))[0] == {"title": '"Sea ice"'}, "open bug"


@pytest.mark.parametrize("title", ['5"" disks', 'The ""Big"" survey', '(""É"")'])
def test_tsv_with_only_doubled_quotation_marks_requires_option(title):
    content = format_titles(["Sea ice", title])
    for options in ({}, {"has_backslash_escapes": False}):
        with pytest.raises(InvalidFileError, match=r"row 3, column 'title'.*readr.*--no-quoting"):
            read_rows(content, **options)
    for options in ({"has_quoting": False}, {"has_backslash_escapes": True}):
        assert read_metadata(content, **options)[1] == {"title": title}


@pytest.mark.parametrize("titles", [['5"" disks', '3" disks'], ['Images with alt=""', 'f("")']])
def test_doubled_quotation_marks_are_text_beside_a_single_one_or_as_empty_string(titles):
    assert read_metadata(format_titles(titles)) == [{"title": title} for title in titles]


def test_doubled_quotation_marks_are_accepted_if_unpublished(tmp_path):
    content = format_titles(['5"" disks'])
    assert len(read_rows(content.replace("title", "note"))) == 1
    path = tmp_path / "sample.tsv"
    path.write_text(content.replace("\ns\t", '\ns""\t'))
    assert len(read_sample(path, EXCHANGE, 10)) == 1


@mark_open_bug("bug 8.207: it equals an empty string in TSV without quoting")
def test_isolated_quotation_mark_that_readr_doubled_is_restored_or_refused():
    with contextlib.suppress(InvalidFileError):
        assert read_metadata(format_titles(['a "" b'])) == [{"title": 'a " b'}], "open bug"


def test_quotation_mark_that_readr_doubled_is_restored_or_refused():
    with contextlib.suppress(InvalidFileError):
        assert read_metadata(format_titles(['5"" disks'])) == [{"title": '5" disks'}], "open bug"


@mark_open_bug("bug 8.208: it equals JSON Lines with a literal backslash")
def test_json_lines_in_text_dump_are_restored_or_refused():
    line = json.dumps({"source": "s", "title": "a\nb", "vector": [1, 2]}).replace("\\", "\\\\")
    with contextlib.suppress(InvalidFileError):
        assert read_metadata(line + "\n", "jsonl") == [{"title": "a\nb"}], "open bug"


@pytest.mark.parametrize("value", [datetime.time(10), {"a": [datetime.time(10)]}])
def test_time_with_zone_from_duckdb_is_refused_only_if_published(value):
    def encode_times(writer, has_zone):
        stream = io.BytesIO()
        table = pa.table({"source": ["s"], "vector": [[1, 2]], "t": [value]})
        pq.write_table(table, stream, store_schema=False, write_time_adjusted_to_utc=has_zone)
        return stream.getvalue().replace(b"parquet-cpp", writer.ljust(len("parquet-cpp")))

    with pytest.raises(InvalidFileError, match=r"column 't' .* TIMETZ"):
        read_rows(encode_times(b"DuckDB", True), "parquet", metadata_columns=("t",))
    assert len(read_rows(encode_times(b"DuckDB", True), "parquet")) == 1
    for content in (encode_times(b"DuckDB", False), encode_times(b"parquet-cpp", True)):
        assert "10:00:00" in str(read_metadata(content, "parquet", metadata_columns=("t",)))


@mark_open_bug("bug 8.209: pyarrow 20 marks local times as UTC too")
def test_parquet_time_in_utc_keeps_its_zone():
    stream = io.BytesIO()
    table = pa.table({"source": ["s"], "vector": [[1, 2]], "t": [datetime.time(10)]})
    pq.write_table(table, stream, store_schema=False, write_time_adjusted_to_utc=True)
    metadata = read_metadata(stream.getvalue(), "parquet", metadata_columns=("t",))
    assert metadata == [{"t": "10:00:00Z"}], "open bug"


def test_final_backslash_before_complete_row_is_text():
    content = "source\tv0\tv1\ttitle\na\t1\t2\tD:\\\nb\t1\t2\tC:\\new\n"
    assert [fields["title"] for fields in read_metadata(content)] == ["D:\\", "C:\\new"]


@pytest.mark.parametrize(("delimiter", "source"), [("\t", r"\\host\data"), (",", r"C:\new")])
def test_backslashes_that_no_dump_writes_are_text(delimiter, source):
    content = f"source,title,v0,v1\n{source},\\beta,1,2\n".replace(",", delimiter)
    assert read_texts(content) == (source, "\\beta")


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
    assert " --" not in str(raised.value)
