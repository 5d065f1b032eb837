"""No cut, stray quotation mark or misplaced header makes `sync` delete what a file of texts has."""

import random
import types

import msgspec
import numpy as np
import pytest

from tests.support.files import export_rows
from tests.support.open_bugs import mark_open_bug
from topicring.client.sync_client import Client
from topicring.files import text_vectors
from topicring.files.reader import DescriptorReader
from topicring.model.encoder import EncoderSpec

SOURCE_FORMATS = "10.5555/{}", "https://data.example/{}", "{}", "cod-{}", "Cod of {}"
OPTIONS = "--text-column", "title", "--max-delete", 100, "--remove-field", "*"


@pytest.fixture
def sync_text(run_command, monkeypatch):
    def get_exchange(client, get_original=Client.get_exchange):
        return msgspec.structs.replace(get_original(client), encoder=EncoderSpec("model", {}))

    def embed_texts(texts):
        return np.array([np.random.default_rng(list(text.encode())).random(3) for text in texts])

    encoder = types.SimpleNamespace(embed_texts=embed_texts)
    monkeypatch.setattr(Client, "get_exchange", get_exchange)
    monkeypatch.setattr(DescriptorReader, "declare_topic_space", lambda *_: None)
    monkeypatch.setattr(text_vectors, "load_encoder", lambda _: encoder)
    monkeypatch.setattr(text_vectors, "unload_encoder", lambda _: None)
    return lambda content, *options: run_command("sync", *OPTIONS, *options, content=content)


@pytest.mark.parametrize("seed", range(40))
def test_joined_or_skipped_row_is_not_deleted(sync_text, run_command, seed):
    rng = random.Random(seed)
    names = rng.sample(["source", "title", "notes"], 3)
    delimiter, source_format = rng.choice([",", ";", ", "]), rng.choice(SOURCE_FORMATS)
    keys = sorted(rng.choices(["1", "22", "ice", "snow", "x7"], k=6))
    rows = [
        {"source": source_format.format(key), "title": f"Rain {index}", "notes": "checked"}
        for index, key in enumerate(keys)
    ]
    rows.insert(0, {name: name for name in names})

    def format_rows():
        return "".join(delimiter.join(row[name] for name in names) + "\n" for row in rows)

    assert sync_text(format_rows()).exit_code == 0
    expected, index = export_rows(run_command), rng.randint(1, 4)
    suffix = rng.choice(["", f"{delimiter[0]} daily", f"{delimiter[0]}daily"])
    if rng.random() < 0.5:
        name = rng.choice(["title", "notes"])
        rows[index][name] = f'"Rain{suffix}'
        rows[index + rng.randint(1, 2)][name] = 'Pipes of 5"'
    else:
        rows[index]["notes"] = rng.choice(["", " checked", f'"checked{suffix}"'])
        rows.insert(0, rows.pop(index))
    result = sync_text(format_rows(), *rng.choice([(), ("--dialect", "csv")]))
    assert result.exit_code == 1 and "nothing was written" in result.stderr, format_rows()
    assert export_rows(run_command) == expected


@mark_open_bug("10.46: the file is valid CSV, and no published source shows the joined row")
def test_new_row_between_stray_quotation_marks_is_published_or_refused(sync_text, run_command):
    result = sync_text('source,title\nice,"Ice\nsnow,Pipes of 5"\nrain,Rain\n')
    sources = {row["source"] for row in export_rows(run_command)}
    assert (result.exit_code, sources) in [(0, {"ice", "snow", "rain"}), (1, set())], "open bug"


def test_title_rows_and_quoted_prose_prevent_no_withdrawal(sync_text, run_command):
    content = 'Exported,2024-05-01\nsource,title\na,"Ice\nHowever, see also\nb"\n'
    assert sync_text(content + "b,Snow\n").exit_code == sync_text(content).exit_code == 0
    assert [row["source"] for row in export_rows(run_command)] == ["a"]


@pytest.mark.parametrize("word_count", [10, 5_000])
@pytest.mark.parametrize(
    "options",
    [
        (),
        ("--text-column", "notes"),
        ("--metadata-column", "notes", "--truncate", "notes"),
        ("--metadata-column", "notes", "--truncate", "notes", "--text-column", "notes"),
    ],
)
def test_file_that_is_cut_in_its_last_cell_deletes_nothing(
    sync_text, run_command, options, word_count
):
    notes = " ".join(["word"] * word_count)
    content = f"source,title,notes\na,Ice,{notes}\n"
    assert sync_text(f"{content}b,Snow,{notes}\n", *options).exit_code == 0
    for cut_length in (2, 6, len(notes) // 10, len(notes)):
        assert "may be truncated" in sync_text(content[:-cut_length], *options).stderr
    assert len(export_rows(run_command)) == 2
    is_cell_published = "--text-column" in options or (options and word_count == 10)
    assert sync_text(content[:-1], *options).exit_code == (0 if is_cell_published else 1)
