"""A file of texts has no vectors that would tell its rows from titles, headers and prose."""

import io

import pytest
from msgspec.structs import replace

from tests.support.file_readers import EXCHANGE
from topicring.files.formats import InvalidFileError, ReadOptions
from topicring.files.reader import DescriptorReader
from topicring.model.encoder import EncoderSpec

TEXT_EXCHANGE = replace(EXCHANGE, metric="cosine", encoder=EncoderSpec("model", {}))
JOINED_ROWS = 'source,text\n10.1/a,"Ice cores\n10.1/b,Wind\n10.1/c,Pipes of 4"\n'


def read_texts(content, **options):
    options = ReadOptions("csv", text_columns=("text",), **options)
    reader = DescriptorReader(io.BytesIO(content.encode()), TEXT_EXCHANGE, options)
    return {row.source: row.text for batch in reader.read_batches() for row in batch}


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (JOINED_ROWS, "joins lines 2 to 4.*--dialect csv"),
        (JOINED_ROWS.replace(",", ";"), "joins lines 2 to 4"),
        ("10.1/a,Ice\nsource,text\nzenodo.2,Wind\n", "row 1 has data but precedes the header"),
        ("source,text\na,Ice\nsource,text\nb,Wind\n", "row 3: the header is repeated"),
        ('source,text,title\na,Ice,A\n\ufeff"Source",Title,Text\nb,B,Wind\n', "header is repeated"),
    ],
)
def test_rows_are_neither_joined_nor_skipped_nor_invented(content, message):
    with pytest.raises(InvalidFileError, match=message):
        read_texts(content)


def test_title_rows_and_prose_need_no_option():
    content = 'Catalog of 2030,\nSource, the archive\nsource,text\na,"Ice\nHowever, no snow"\n'
    assert read_texts(content) == {"a": "Ice\nHowever, no snow"}


def test_dialect_accepts_lines_that_only_resemble_rows():
    content = 'source,text\na,"Ice\n1,000 cores"\n'
    assert read_texts(content, dialect="csv") == {"a": "Ice\n1,000 cores"}


@pytest.mark.parametrize("source", ["https://data.example/1", "10.5555/1", "cod", "ds-1", "17"])
def test_title_row_with_several_cells_is_no_data(source):
    content = f'Exported,2024-05-01\nVersion 2,final\nsource,text\n{source},"Ice\nSnow,rain"\n'
    assert read_texts(content) == {source: "Ice\nSnow,rain"}


def test_lines_with_the_form_of_the_sources_are_rows():
    with pytest.raises(InvalidFileError, match="joins lines 2 to 3"):
        read_texts('source,text\nds-9,"Ice\nds-10,Pipes of 4"\n')
    with pytest.raises(InvalidFileError, match="precedes the header"):
        read_texts("ds-9,Ice\nsource,text\nds-10,Wind\n")
