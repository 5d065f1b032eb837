"""Each catalog format gives the same rows."""

import codecs
import gzip
import io
import json
from pathlib import Path

import pytest

from tests.support.catalog_server import TURTLE_PREFIXES, CatalogServer
from topicring.files.formats import InvalidFileError
from topicring.harvest import documents
from topicring.harvest.catalogs import FileCatalog
from topicring.harvest.datasets import RecordBuilder
from topicring.harvest.geometry import compute_bounding_box
from topicring.harvest.vocabulary import NAMESPACES

SAMPLES = {path.name: path.read_bytes() for path in (Path(__file__).parent / "catalogs").iterdir()}
EXPECTED_METADATA = {
    "https://data.example/dataset/ice": {
        "title": "Sea ice near Tromsø",
        "description": "Daily extent.",
        "keywords": ["Arctic", "ice"],
        "url": "https://data.example/ice",
        "organization": "Polar Lab",
        "licence": "https://creativecommons.org/licenses/by/4.0/",
        "formats": ["CSV", "NETCDF"],
        "issued": "2020-01-15",
        "modified": "2026-03-01T12:00:00Z",
        "temporal_start": "1979-01-01",
        "temporal_end": "2025-12-31",
        "bbox": {"west": 10.5, "south": 69, "east": 20, "north": 81.25},
    },
    "https://data.example/dataset/cod": {"title": "Cod"},
}


START_TIME, END_TIME = "2007-12-14T18:30:00Z", "2007-12-14T20:30:00Z"


def build_period(start, end):
    return {"temporal_start": start, "temporal_end": end}


def read_records(data, language="en", max_metadata_bytes=16_384):
    data = data if isinstance(data, bytes) else json.dumps(data).encode()
    catalog = FileCatalog(io.BytesIO(data), RecordBuilder(language, max_metadata_bytes))
    records = catalog.fetch_page(catalog.first_url).records
    return [record for record in records if record.line or record.error]


def read_metadata(data, **options):
    rows = [json.loads(record.line) for record in read_records(data, **options)]
    for row in rows:
        del row["metadata"]["_text_digest"]
    return {row["source"]: row["metadata"] for row in rows}


@pytest.mark.parametrize("convert", [bytes, gzip.compress, lambda data: codecs.BOM_UTF8 + data])
@pytest.mark.parametrize("name", sorted(SAMPLES))
def test_every_format_gives_the_same_rows(name, convert):
    assert read_metadata(convert(SAMPLES[name])) == EXPECTED_METADATA
    texts = {json.loads(record.line)["text"] for record in read_records(SAMPLES[name])}
    assert texts == {"Sea ice near Tromsø\nDaily extent.\nArctic\nice", "Cod"}


@pytest.mark.parametrize("encoding", ["ISO-8859-1", "UTF-16"])
def test_xml_is_read_in_its_declared_encoding(encoding):
    data = SAMPLES["dcat.rdf"].decode().replace("utf-8", encoding).encode(encoding)
    assert read_metadata(data) == EXPECTED_METADATA


@pytest.mark.parametrize("name", sorted(SAMPLES.keys() - {"dcat.ttl"}))
def test_truncated_document_is_refused(name):
    data = SAMPLES[name].rstrip()
    for length in range(0, len(data), 7):
        with pytest.raises(InvalidFileError):
            read_records(data[:length])


def test_truncated_turtle_names_the_datasets_that_it_lacks():
    data = SAMPLES["dcat.ttl"].partition(b"<dataset/cod> a")[0]
    errors = {record.source: record.error for record in read_records(data) if record.error}
    assert errors == {"https://data.example/dataset/cod": "it has no title"}


def test_language_selects_the_texts():
    metadata = read_metadata(SAMPLES["dcat.ttl"], language="DE")["https://data.example/dataset/ice"]
    assert (metadata["title"], metadata["keywords"]) == ("Meereis bei Tromsø", ["Arctic", "Eis"])
    assert metadata["description"] == "Daily extent."
    entry = {"identifier": 7, "title": {"fr": "Morue", "de": "Dorsch", "en": ""}}
    assert read_metadata([entry], language="fr") == {"7": {"title": "Morue"}}
    assert read_metadata([entry]) == {"7": {"title": "Dorsch"}}


@pytest.mark.parametrize(
    ("fields", "expected", "omitted_date"),
    [
        ({"issued": 2020, "modified": "R/P1D"}, {"issued": "2020"}, None),
        ({"temporal": "R/2020-01-15/P1Y"}, {"temporal_start": "2020-01-15"}, None),
        ({"temporal": "../2020-01"}, {"temporal_end": "2020-01"}, None),
        (
            {"issued": "20201117", "modified": "2020-W01-1"},
            {"issued": "2020-11-17", "modified": "2019-12-30"},
            None,
        ),
        (
            {"issued": "2020-060", "modified": "20200101T0100+02"},
            {"issued": "2020-02-29", "modified": "2019-12-31T23:00:00Z"},
            None,
        ),
        ({"temporal": "2010-01-31/P1Y1M"}, build_period("2010-01-31", "2011-02-28"), None),
        (
            {"temporal": "PT36H/2010-01-02T12:00Z"},
            build_period("2010-01-01T00:00:00Z", "2010-01-02T12:00:00Z"),
            None,
        ),
        ({"temporal": "R3/2010-01-01/P1W"}, build_period("2010-01-01", "2010-01-22"), None),
        ({"temporal": "2010-01-01/03-31"}, build_period("2010-01-01", "2010-03-31"), None),
        *(
            ({"temporal": f"2007-12-14T{text}"}, build_period(START_TIME, END_TIME), None)
            for text in (
                "13:30-05:00/15:30",
                "13:30-05/14T15:30",
                "19:30+0100/21:30",
                "18:30Z/15:30-05:00",
                "13:30-05:00/2007-12-14T15:30",
            )
        ),
        ({"temporal": ["2020", "2019/2020-06"]}, build_period("2019", "2020"), None),
        ({"temporal": ["2000/2005", "2010/.."]}, {"temporal_start": "2000"}, None),
        (
            {"temporal": [{"endDate": "2005"}, {"startDate": "2001", "endDate": "2002"}]},
            {"temporal_end": "2005"},
            None,
        ),
        ({"temporal": ["2000/2005", "2010/now"]}, {"temporal_start": "2000"}, "'now'"),
        ({"temporal": "2010-01-01/P0.5Y"}, {"temporal_start": "2010-01-01"}, "'P0.5Y'"),
        ({"temporal": "2020/01/15"}, {}, "'2020/01/15'"),
        ({"issued": "01/02/2020"}, {}, "'01/02/2020'"),
        ({"issued": "2020-02-30"}, {}, "'2020-02-30'"),
    ],
)
def test_date_in_another_form_is_omitted_and_named(fields, expected, omitted_date):
    entries = [{"identifier": "a", "title": "Cod", **fields}]
    assert read_metadata(entries) == {"a": {"title": "Cod", **expected}}
    assert read_records(entries)[0].omitted_date == omitted_date


def test_ckan_schema_for_dcat_has_its_coverage_in_lists():
    package = {"id": "a", "title": "Cod", "spatial_coverage": [{"geom": {"coordinates": [1, 2]}}]}
    package["temporal_coverage"] = [
        {"start": "2001", "end": "2002"},
        {"start": "1999", "end": "2000"},
    ]
    metadata = read_metadata({"success": True, "result": {"count": 1, "results": [package]}})["a"]
    assert (metadata["temporal_start"], metadata["temporal_end"]) == ("1999", "2002")
    assert metadata["bbox"] == {"west": 1, "south": 2, "east": 1, "north": 2}


@pytest.mark.parametrize(
    ("language", "tags", "expected"),
    [
        ("en", ["de", "en_GB"], "en_GB"),
        ("en-GB", ["de", "en", "en-US"], "en"),
        ("pt_BR", ["pt", "pt-BR"], "pt-BR"),
        ("en-GB", ["de", "en-US"], "en-US"),
        ("en", ["de", None], None),
        ("en", ["enm", "de"], "de"),
    ],
)
def test_closest_language_is_first(language, tags, expected):
    texts = RecordBuilder(language, 1_024).select_language((tag, str(tag)) for tag in tags)
    assert texts[0] == str(expected)


def test_ckan_keywords_are_translated():
    package = {"id": "a", "title": "Cod", "tags": [{"name": "fish"}]}
    package["tags_translated"] = {"en": ["fish"], "de": ["Fisch"]}
    document = {"success": True, "result": {"count": 1, "results": [package]}}
    assert read_metadata(document, language="de")["a"]["keywords"] == ["Fisch"]


def test_objects_of_dcat_us_3_are_read_as_it_defines_them():
    entry = {
        "identifier": {"@type": "Identifier", "notation": "a"},
        "title": {"@value": "Cod", "@language": "en"},
        "landingPage": {"@type": "Document", "title": "Home", "accessURL": "https://a.example"},
        "spatial": [{"@type": "Location", "geometry": "POINT(1 2)"}, {"prefLabel": "Norway"}],
        "temporal": [{"@type": "PeriodOfTime", "startDate": "2001", "endDate": "2002"}],
    }
    expected = {"title": "Cod", "url": "https://a.example", **build_period("2001", "2002")}
    expected["bbox"] = {"west": 1, "south": 2, "east": 1, "north": 2}
    assert read_metadata({"dataset": [entry]}) == {"a": expected}


@pytest.mark.parametrize(
    ("iri", "statement", "expected"),
    [
        ("resource/format", 'rdf:value "text/csv"', "CSV"),
        ("resource/format", 'rdfs:label "CSV"', "CSV"),
        (
            "http://publications.europa.eu/resource/authority/file-type/XLS",
            'rdfs:label "Excel"',
            "XLS",
        ),
    ],
)
def test_format_may_be_a_node(iri, statement, expected):
    prefixes = "".join(f"@prefix {name}: <{NAMESPACES[name]}> ." for name in NAMESPACES)
    data = (
        f'{prefixes} <a> a dcat:Dataset; dct:title "Cod"; dct:format <{iri}>. <{iri}> {statement}.'
    )
    assert read_metadata(data.encode())["a"]["formats"] == [expected]


@pytest.mark.parametrize(
    ("spatial", "expected"),
    [
        ("POINT(200 10)", "'POINT(200 10)'"),
        ("500,60,510,61", "'500,60,510,61'"),
        ("Oslo (Norway)", None),
    ],
)
def test_unread_geometry_is_named(spatial, expected):
    (record,) = read_records([{"identifier": "a", "title": "Cod", "spatial": spatial}])
    assert record.omitted_geometry == expected


def test_empty_xml_literal_is_no_value():
    element = b'<dct:rights rdf:parseType="Literal"/><dct:description'
    data = SAMPLES["dcat.rdf"].replace(b"<dct:description", element)
    assert element in data
    assert read_metadata(data) == EXPECTED_METADATA


def test_json_ld_may_have_a_list_and_a_null_id():
    dataset = {"@context": "http://schema.org", "@type": "Dataset", "@id": None, "identifier": "a"}
    dataset |= {"name": "Cod", "keywords": {"@list": ["sea", "fish"]}}
    assert read_metadata(dataset) == {"a": {"title": "Cod", "keywords": ["fish", "sea"]}}


def test_html_in_a_description_is_text():
    data = SAMPLES["dcat.rdf"].replace(b"Daily extent.", b"<html><body>")
    assert read_metadata(data)["https://data.example/dataset/ice"]["description"] == "<html><body>"


def test_relative_iri_of_a_file_stays_relative():
    data = f'{TURTLE_PREFIXES} <dataset/1> a dcat:Dataset; dct:title "Cod" .'.encode()
    assert read_metadata(data) == {"dataset/1": {"title": "Cod"}}


@pytest.mark.parametrize(
    ("entry", "source", "message"),
    [
        ({"identifier": "a", "title": " "}, "a", "no title"),
        ({"identifier": "a", "title": 7}, "a", "'title' must be text"),
        ({"identifier": "a", "title": {"@type": "Text"}}, "a", "'title' must be text"),
        ({"identifier": "N/A", "title": "Cod"}, None, "record 1 'Cod': it has no identifier"),
        ({"identifier": "a", "title": "\ud800"}, "a", "surrogate"),
        ({"identifier": "a", "title": "Cod", "distribution": [7]}, "a", "in 'distribution'"),
        ({"identifier": "a", "title": "Cod", "license": "x" * 20_000}, "a", "even if truncated"),
        ({"title": "Cod"}, None, "record 1 'Cod': it has no identifier"),
        ({"identifier": "a\nb", "title": "Cod"}, None, "control characters"),
        (None, None, "record 1"),
    ],
)
def test_invalid_record_leaves_the_others_valid(entry, source, message):
    invalid, valid = read_records({"dataset": [entry, {"identifier": "b", "title": "Ice"}]})
    assert (invalid.source, invalid.line, valid.error) == (source, None, None)
    assert message in invalid.error


@pytest.mark.parametrize("limit", [1_024, 16_384])
def test_large_record_is_truncated_to_the_limit(limit):
    keywords = [f"keyword {number:04}" for number in range(2_000)]
    entry = {"identifier": "a", "title": "Cod", "description": "é" * 50_000, "keyword": keywords}
    (record,) = read_records([entry | {"license": "CC0"}], max_metadata_bytes=limit)
    metadata = json.loads(record.line)["metadata"]
    encoded = json.dumps(metadata, ensure_ascii=False, separators=(",", ":")).encode()
    assert record.is_truncated
    assert limit - 2 <= len(encoded) <= limit
    assert metadata["keywords"] == keywords[: limit // 4 // 15]
    assert (metadata["title"], metadata["licence"]) == ("Cod", "CC0")
    assert metadata["description"].endswith("é…")


@pytest.mark.parametrize(
    ("geometries", "expected"),
    [
        (["60.5, 10"], (10, 60.5, 10, 60.5)),
        (["170,-20,-170,-10"], (170, -20, -170, -10)),
        (["170,-20,-170,-10", "0,0,1,1"], (-180, -20, 180, 1)),
        (["POINT Z (1 2 300)", {"type": "Point", "coordinates": [-5, 6]}], (-5, 2, 1, 6)),
        ([{"bbox": [1, 2, 0, 3, 4, 100]}], (1, 2, 3, 4)),
        (["<http://www.opengis.net/def/crs/EPSG/0/28992> POINT(1 2)"], None),
        (["500000,6000000,510000,6010000", "nan,0,1,1", "1,2,3", "{", {}, [], 7, None], None),
        ([{"coordinates": "abc"}, {"coordinates": [[]]}, "POLYGON EMPTY"], None),
    ],
)
def test_bounding_box(geometries, expected):
    box = compute_bounding_box(geometries, [])
    assert (box and tuple(box.values())) == expected


@pytest.mark.parametrize(
    ("template", "message"),
    [
        ('{"@context": "URL", "@type": "Dataset"}', "remote @context"),
        ('{"@context": "http://schema.org", "about": {"@context": ["URL"]}}', "remote @context"),
        ('{"@context": {"@version": 1.1, "@import": "URL"}, "@type": "Dataset"}', "JSON-LD"),
        ('<!DOCTYPE r [<!ENTITY e SYSTEM "URL">]><r>&e;</r>', "entity 'e'"),
        ('<!DOCTYPE r [<!ENTITY % e SYSTEM "URL"> %e;]><r/>', "entity 'e'"),
        ('<!DOCTYPE r [<!ENTITY a "aa"><!ENTITY b "&a;&a;">]><r/>', "entity 'b'"),
        ('<!DOCTYPE r SYSTEM "URL"><r xmlns="urn:x:"/>', "no Dataset"),
        ("<!DOCTYPE html><html></html>", "web page"),
        ('{"error": "maintenance"}', "no Dataset"),
        ('{"success": false, "error": {"message": "Access denied"}}', "Access denied"),
    ],
)
def test_unusable_document_is_refused_without_a_request(template, message):
    with CatalogServer() as server, pytest.raises(InvalidFileError, match=message):
        read_records(template.replace("URL", f"{server.url}/context").encode())
    assert server.paths == []


def test_decompressed_size_is_limited(monkeypatch):
    monkeypatch.setattr(documents, "MAX_DOCUMENT_BYTES", 1_000)
    with pytest.raises(InvalidFileError, match="exceeds 1,000 bytes"):
        read_records(gzip.compress(b" " * 2_000))
