"""examples/text_search.py, with a stand-in for the sentence model."""

import csv
import io
import json
import runpy
import sys
import types
from pathlib import Path

import numpy as np
import pytest
from click.testing import CliRunner

EXAMPLE_PATH = Path(__file__).parents[3] / "examples" / "text_search.py"


class LetterCountModel:
    def __init__(self, name):
        pass

    def encode(self, texts, normalize_embeddings):
        return np.array([[text.count(letter) for letter in "aeo"] for text in texts], float)


@pytest.fixture
def embed_catalog(monkeypatch, tmp_path):
    module = types.SimpleNamespace(SentenceTransformer=LetterCountModel)
    monkeypatch.setitem(sys.modules, "sentence_transformers", module)
    monkeypatch.chdir(tmp_path)
    np.savez("space.npz", mean=np.zeros(3), components=np.eye(3))
    main = runpy.run_path(str(EXAMPLE_PATH))["main"]

    def embed_catalog(content):
        Path("catalog.csv").write_bytes(content.encode())
        return CliRunner().invoke(main, ["embed", "catalog.csv"], catch_exceptions=False)

    return embed_catalog


def test_embed_keeps_every_column_for_import(embed_catalog, run_command):
    content = embed_catalog(
        'licence,source,vector,title,year\n"CC BY,\r\n4.0",a,[9],Sea ice,2020\nCC0,b,[9],Snow,\n'
    ).stdout_bytes
    header, *_ = csv.reader(io.StringIO(content.decode(), newline=""))
    assert header == ["licence", "source", "title", "year", "vector"]

    options = ("--metadata-column", "licence", "--number-column", "year")
    assert run_command("import", *options, content=content).exit_code == 0
    rows = map(json.loads, run_command("export").stdout.splitlines())
    assert {row["source"]: (row["vector"], row["metadata"]) for row in rows} == {
        "a": ([1, 2, 0], {"title": "Sea ice", "licence": "CC BY,\r\n4.0", "year": 2020}),
        "b": ([0, 0, 1], {"title": "Snow", "licence": "CC0"}),
    }


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("", "expected the columns source and title"),
        ("source;title\na;Ice\n", "expected the columns source and title"),
        ("source,title\na,Ice, Arctic\n", "row 2: expected 2 cells, got 3"),
        ('source,title\na,"Ice\nb,Snow\n', "not CSV"),
    ],
)
def test_embed_refuses_invalid_catalog(embed_catalog, content, message):
    result = embed_catalog(content)
    assert (result.exit_code, result.stdout) == (1, "")
    assert message in result.stderr
