"""A mistyped filter is refused with the right form, and any literal text can still be asked for."""

import json
import re
import shlex

import pytest
from click.testing import CliRunner

from topicring.cli.main import main
from topicring.client.sync_client import Client
from topicring.model import api
from topicring.model.errors import InvalidRequestError
from topicring.model.filters import compile_filter
from topicring.oracle.filters import matches_filter

ROWS = {
    "open": {"x": "CC0", "n": 2015, "at": "2026-03-01 12:00:00+00:00", "is open": True},
    "https://a.test/?source=b,c&d=*": {"x": "Smith, J.", "n": "2020", "size (%)": -1.5},
}


@pytest.fixture
def rows(monkeypatch):
    """Answer the command's queries with the oracle."""

    def answer_query(client, vector, k, *, filter=None, **options):
        filter = filter or {}
        compile_filter(filter)
        hits = [
            api.Hit("", source, "noaa", metadata, 0.0)
            for source, metadata in rows.items()
            if matches_filter(filter, {"publisher": "noaa", "source": source, "metadata": metadata})
        ]
        return api.QueryResponse(hits[:k], False, [], api.QueryStats(1, 1, 1))

    rows = ROWS.copy()
    monkeypatch.setattr(Client, "query", answer_query)
    return rows


def run_query(*filters):
    """Return the sources of the results, or the message of a usage error."""
    result = CliRunner().invoke(
        main, ["query", "1,2", "--json", *(f"--filter={x}" for x in filters)]
    )
    if result.exit_code == 2:
        return result.stderr
    return [hit["source"] for hit in json.loads(result.stdout)["results"]]


@pytest.mark.parametrize(
    "text",
    [
        *(f"metadata.x{sign}CC0" for sign in (" = ", "==", " =", "= ", "===", ":", ":=", " == ")),
        *(
            f"metadata.x={value}"
            for value in ("CC0 ", "CC0\n", "CC0\xa0", '"CC0"', "'CC0'", "“CC0”")
        ),
        *(
            f"{key}=CC0"
            for key in (" metadata.x", "metadata. x", 'metadata."x"', "x", "Metadata.x")
        ),
        *(f"metadata.x{sign}CC" for sign in ("=~", "~=", " ~ ", "^=")),
        *(f"metadata.n{sign}2020" for sign in ("<>", "!=", " != ", "=!", "≠", "<")),
        *(f"metadata.n{sign}2015" for sign in ("=>", ">=", " > = ", "≥", "=<", "<=")),
        "'metadata.x=CC0'",
        "source = open",
        "metadata.at>=2026-03-01T13:00:00+02:00",
        "metadata.at <= 2026-03-01",
        "metadata.at=2026-03-01T12:00:00Z",
    ],
)
def test_refusal_suggests_a_filter_that_finds_the_row(rows, text):
    message = run_query(text)
    assert isinstance(message, str)
    suggestion = re.search(r"write (.*?)(\. For exactly|$)", message, re.MULTILINE)[1]
    assert run_query(*shlex.split(suggestion)) == ["open"]


@pytest.mark.parametrize(
    ("advice", "texts"),
    [
        ("own --filter", ["x=CC0 AND metadata.n=2015", "x=CC0 and n>3", "x=CC0,publisher=noaa"]),
        ("own --filter", ["x=CC0 metadata.n=2015", "x=CC0&n=2015", "x = CC0 && metadata.n = 2015"]),
        ('"in"', ["x=CC0,MIT", "x=CC0|MIT", "x=CC0 OR MIT", "x=CC0 or MIT", "x=[CC0]", "x[0]=CC0"]),
        ('"gte"', ["n=2010..2020", "n=2010-2020", "n=gte:2015", "n[gte]=2015", "n__gte=2015"]),
        ('"gte"', ["n.gte=2015", "n=2015+", 'n={"gte": 2015}', "x=not MIT", "n gte 2015", "x"]),
        ('"gte"', ["n=..2015", "n=2015-", "n=$gte:2015", "n=2015~2020", "n=since 2015"]),
        ("expands no variable", ["x=$LICENCE", "x=${LICENCE}"]),
        ("no wildcards", ["x=CC.+", "x=CC*", "x=*", "x=CC%", "x=/CC/", "x=CC?"]),
        ("decimal point", ["n=2,015", "n=2 015", "n=-1,5", "n=+2015", "n=.5", "n>=10 000"]),
        ("2020-06-01", ["at=01/03/2026", "at=1.3.2026", "at=2026-3-1", "at>=March 1, 2026"]),
        ("exists", ["x=null"]),
        ("NAME=VALUE", ["x=", "=CC0", "metadata.x=CC0", "n+=1"]),
    ],
)
def test_value_that_is_another_condition_is_refused_with_advice(rows, advice, texts):
    for text in texts:
        assert advice in run_query(f"metadata.{text}"), text


@pytest.mark.parametrize(
    "value", ["=CC0", " CC0", "CC0 ", '"CC0"', ">5", "", "a,b", "it's*", "1,5"]
)
def test_refusal_gives_the_json_for_the_literal_text(rows, value):
    literal = run_query(f"metadata.x={value}").partition("this key and text, write ")[2]
    assert run_query(*shlex.split(literal)) == []
    rows["literal"] = {"x": value}
    assert run_query(*shlex.split(literal)) == ["literal"]


@pytest.mark.parametrize(
    "name", ["license", "Licence", "licences", "licence__exact", "licence.id", "licence\\"]
)
@pytest.mark.parametrize("value", ["MIT", -1e300, False])
def test_misspelt_field_is_refused_unless_a_descriptor_has_it(rows, name, value):
    rows["licensed"] = {"licence": "CC0"}
    assert "some have 'licence'" in run_query(f"metadata.{name}=CC0")
    assert run_query(json.dumps({f"metadata.{name}": "CC0"})) == []
    assert run_query("metadata.colour=CC0") == []
    rows |= {f"near{index}": {} for index in range(100)} | {"distant": {name: value}}
    assert run_query(f"metadata.{name}=CC0") == []


def test_plain_and_stored_values_are_not_refused(rows):
    first, second = ROWS
    for text in ("metadata.x=CC0", "metadata.n=2015", "metadata.is open=True"):
        assert run_query(text, "publisher=noaa") == [first]
    for text in ("metadata.x=Smith, J.", f"source={second}", "metadata.size (%)=-1.5"):
        assert run_query(text) == [second]
        assert run_query(text, "publisher=nasa") == []
    for value in (
        "MIT",
        "CC-BY-4.0",
        "Sea ice and snow",
        "2026-03-02",
        "0.5",
        "007",
        "O'Neil",
        "5a",
    ):
        assert run_query(f"metadata.x={value}") == []
    for text in ("source=https://a.test/?id=1&page=2", "metadata.is open=false", "metadata.in=a"):
        assert run_query(text) == []


DATES = ["2020/06/01", "06/01/2020", "6/1/20", "1.6.2020", "1. 6. 2020", "2020-6-1", "2020-13-45"]
DATES += ["2021-02-29", "2020-06-01T25:00", "2020-06-01 9:30", "2020-06-01 ", "2020-6", "06/2020"]
DATES += ["June 1, 2020", "Jun 2020", "1 juin 2020", "01-Jun-2020", "2020年6月1日"]
DATES += ["1-Jun-20", "01.06.20", "01-06-20", "2020/06", "2020 06 01", "2020-Jun-01", "01JUN2020"]
DATES += ["Mon, 01 Jun 2020 00:00:00 GMT", "Mon Jun  1 00:00:00 UTC 2020", "Monday, June 1, 2020"]
DATES += ["2020 June 1", "2020-Jun", "2020-06-01_10:00", "now-7d", ">=2020-06-01", "'2020-06-01'"]
NUMBERS = ["10 000", "10\u202f000", "10,000", "1,5", "1.000,5", "1.000.000", "10'000", "\u22125"]
NUMBERS += ["$5", "10k", "2.5 MB", "50%", "10$", "1.5M", ">2015", '"2015"']


@pytest.mark.parametrize("text", DATES + NUMBERS)
def test_api_refuses_a_malformed_bound_unless_it_is_marked_as_text(text):
    expected_format = "a date as 2020-06-01" if text in DATES else "a number as 10000.5"
    with pytest.raises(InvalidRequestError, match=f'{expected_format}.*"text"'):
        compile_filter({"metadata.x": {"gte": text}})
    [clause] = compile_filter({"metadata.x": {"gte": {"text": text}}})
    assert clause.boundaries[0][1:] == text.encode()
    assert compile_filter({"metadata.x": {"in": [text], "prefix": text}})


def test_api_accepts_other_text_as_a_bound():
    for text in (
        *("2020", "2020-06", "2020-06-01", "2020-06-01T", "2020-06-01 12:00:00.5+00:00", "2019-20"),
        *("1.2.3", "1.000", "10.5281/zenodo", "1234-5678", "Report 2020", "A10", "", "9" * 60_000),
        *("March", "Mars 2", "Novel 3", "now", "10.2.13", "20200601", "3M", "<b>", "10:30:00"),
    ):
        assert compile_filter({"metadata.x": {"gte": text}})
