"""Which entries are records, and when a listing proves an absence."""

import contextlib
import json
import sqlite3

import pytest

from tests.support.catalog_server import SEARCH_PATH, TURTLE_PREFIXES, CatalogServer, build_package
from tests.support.open_bugs import mark_open_bug
from tests.unit.harvest.generated_catalogs import INVALID_XML_ELEMENTS
from tests.unit.harvest.mirror import Mirror, encode_document
from topicring.files.formats import InvalidFileError
from topicring.harvest import download
from topicring.harvest.datasets import AMBIGUITY_ERROR
from topicring.harvest.state import open_state
from topicring.harvest.vocabulary import NAMESPACES

CONTEXT = {"@context": "https://schema.org"}
ENTRY = {"identifier": "a", "title": "Cod"}
TURTLE = TURTLE_PREFIXES + '<a> a dcat:Dataset; dct:title "Cod". <c> dcat:dataset <a>. '


@pytest.fixture
def server():
    with CatalogServer(map(build_package, range(12)), 4) as server:
        yield server


@pytest.fixture
def mirror():
    mirror = Mirror()
    mirror.metadata["old"] = {"title": "Old"}
    return mirror


def build_dataset(source, **fields):
    return {"@type": "Dataset", "@id": source, "name": f"Name of {source}"} | fields


def build_catalog(*datasets):
    return CONTEXT | {"@type": "DataCatalog", "dataset": datasets}


@pytest.mark.parametrize(
    ("document", "defect"),
    [
        ({"dataset": [ENTRY], "links": [{"rel": "next", "href": "?page=2"}]}, "'next'"),
        ({"dataset": [ENTRY], "pagination": {"next_page": 2}}, "'next_page'"),
        ({"dataset": [ENTRY], "meta": {"total": 2}}, "only 1 of its 2"),
        ({"dataset": [ENTRY], "catalog": ["https://coast.example/data.json"]}, "sub-catalog"),
        (TURTLE + "<c> dcat:catalog <coast>.", "sub-catalog"),
        (TURTLE + "<c> <http://www.w3.org/ns/ldp#nextPage> <2>.", "nextPage"),
        (TURTLE + "<c> hydra:previous <1>.", "previous"),
        (TURTLE + '<c> hydra:totalItems "1,000".', "no integer"),
        (TURTLE + '<c> hydra:totalItems 2. <s> a dcat:DatasetSeries; dct:title "S".', "only 1 of"),
        (
            build_catalog(build_dataset("a")) | {"hasPart": {"@set": [{"@id": "old"}], "b": 1}},
            "JSON-LD",
        ),
        ([CONTEXT | build_dataset("a"), CONTEXT | {"@type": None, "url": "b"}], "'@type'"),
    ],
)
def test_listing_with_an_unread_part_withdraws_nothing(mirror, document, defect):
    assert defect in mirror.harvest_file(document).defect
    assert {"a", "old"} <= mirror.metadata.keys()


@pytest.mark.parametrize(
    "document",
    [
        {"dataset": [ENTRY | {"keyword": ["old"], "next": "b"}], "next": None, "total": 1},
        TURTLE + '<a> dcat:keyword "old"; dcat:next <b>. <c> hydra:next "".',
    ],
)
def test_keyword_or_empty_link_prevents_no_withdrawal(mirror, document):
    assert mirror.harvest_file(document).defect is None
    assert list(mirror.metadata) == ["a"]


def test_cited_dataset_is_no_record_but_a_part_is(mirror):
    origin, part = (build_dataset(source, description="Hourly.") for source in ("other", "part"))
    parts = [part, {"@type": "Dataset", "name": "Winter", "description": "Hourly."}]
    listing = mirror.harvest_file(
        build_catalog(build_dataset("a", isBasedOn=origin, hasPart=parts))
    )
    assert sorted(mirror.metadata) == ["a", "part"]
    assert (listing.invalid_records, listing.cited_datasets.example) == ([], "other")


@pytest.mark.parametrize(
    "document",
    [
        build_catalog(build_dataset("a"), build_dataset("a", name="Old")),
        build_catalog(
            *(build_dataset("a", name="Old", license=name) for name in ("CC0", "closed"))
        ),
        TURTLE + '<a> a dcat:Dataset; dct:title "Old".',
        {"dataset": [ENTRY, ENTRY | {"title": "Old"}]},
        {"dataset": [ENTRY, ENTRY | {"title": "Old", "keyword": 7}]},
    ],
)
def test_records_with_one_identifier_keep_both_published_versions(mirror, document):
    mirror.metadata |= {"a": {"title": "Cod"}, "deleted": {"title": "Ice"}}
    assert mirror.harvest_file(document).invalid_records == [("a", AMBIGUITY_ERROR)]
    assert mirror.metadata == {"a": {"title": "Cod"}, "old": {"title": "Old"}}


def test_dataset_may_have_two_names_or_be_described_twice(mirror):
    datasets = (
        build_dataset("a", name=["Cod", "Torsk"]),
        build_dataset("b", hasPart=build_dataset("c")),
    )
    assert mirror.harvest_file(build_catalog(*datasets, build_dataset("c"))).invalid_records == []
    assert sorted(mirror.metadata) == ["a", "b", "c"]


def test_identifier_is_the_source_unless_the_landing_page_is_published(mirror):
    datasets = [
        {"@type": "Dataset", "name": "Cod", "identifier": identifier, "url": url}
        for identifier, url in [("a", "shared"), ("b", "shared"), ("c", "old"), ("d", "new")]
    ]
    mirror.harvest_file(build_catalog(*datasets))
    assert sorted(mirror.metadata) == ["a", "b", "d", "old"]


def test_datasets_that_share_an_identifier_keep_their_published_landing_pages(mirror):
    mirror.metadata = {url: {"title": "Old"} for url in "ab"}
    dataset = {"@type": "Dataset", "name": "New", "identifier": "doi:10.5555/collection"}
    mirror.harvest_file(build_catalog(*(dataset | {"url": url} for url in "ab")))
    assert {url: fields["title"] for url, fields in mirror.metadata.items()} == dict.fromkeys(
        "ab", "New"
    )


def test_page_with_only_services_does_not_end_the_listing(server, mirror):
    for index in range(2):
        page = f"{TURTLE_PREFIXES} <> a dcat:Catalog; hydra:next <{index + 1}.ttl>."
        page += f"<s{index}> a dcat:DataService."
        server.responses[f"/{index}.ttl"] = [(200, {}, page.encode())]
    server.responses["/2.ttl"] = [(200, {}, TURTLE.encode())]
    mirror.harvest_url(f"{server.url}/0.ttl")
    assert list(mirror.metadata) == [f"{server.url}/a"]


def test_loop_of_pages_ends_and_withdraws_nothing(server, mirror):
    server.responses["/0.ttl"] = [(200, {"Link": "<0.ttl>; rel=next"}, TURTLE.encode())]
    assert "no new record" in mirror.harvest_url(f"{server.url}/0.ttl").defect


@pytest.mark.parametrize("path", ["", "/catalog.ttl"])
def test_shifted_dataset_is_published_or_reported(server, path):
    def change_catalog(start):
        if start:
            server.packages[1:] = [*server.packages[2:], build_package(99)]
            server.on_page = lambda start: None

    server.on_page, mirror = change_catalog, Mirror()
    listing = mirror.harvest_url(server.url + path)
    assert listing.defect or f"{server.url}/dataset/00000004" in mirror.metadata


@mark_open_bug("10.36: opaque pages of a catalog that always changes prove no absence")
def test_linked_catalog_that_changes_during_every_listing_withdraws_a_source(server, mirror):
    server.on_page = lambda start: server.packages.append(build_package(len(server.packages)))
    mirror.harvest_url(f"{server.url}/catalog.ttl")
    assert "old" not in mirror.metadata, "open bug"


@mark_open_bug("10.36: a catalog without a total that ends early looks complete")
def test_linked_catalog_that_always_loses_its_last_page_withdraws_nothing(server):
    first_page = 200, {"Link": "<1.ttl>; rel=next"}, TURTLE.encode()
    server.responses["/0.ttl"], mirror = [first_page], Mirror()
    server.responses["/1.ttl"] = [(200, {}, TURTLE.replace("<a>", "<b>").encode())]
    mirror.harvest_url(f"{server.url}/0.ttl")
    server.responses["/0.ttl"] = [(200, {}, TURTLE.encode())]
    mirror.harvest_url(f"{server.url}/0.ttl")
    assert len(mirror.metadata) == 2, "open bug"


def test_ckan_site_that_ignores_the_order_is_listed_whole(server, mirror):
    server.packages.reverse()
    assert mirror.harvest_url(server.url).defect is None
    assert len(mirror.metadata) == len(server.packages)


def test_latest_datasets_of_ckan_are_no_catalog(server, mirror):
    server.responses["/dcat.json"] = [(200, {}, encode_document([ENTRY]))]
    assert "/dcat.json" in mirror.harvest_url(f"{server.url}/dcat.json").defect


def test_failed_probe_for_ckan_does_not_hide_a_document(server, mirror, monkeypatch):
    monkeypatch.setattr(download, "BACKOFF_DELAYS", ())
    server.responses[f"/dcat{SEARCH_PATH}"] = [(500, {}, b"")]
    server.responses["/dcat"] = [(200, {}, encode_document([ENTRY]))]
    assert "append ?" in mirror.harvest_url(f"{server.url}/dcat").defect
    assert sorted(mirror.metadata) == ["a", "old"]
    mirror.harvest_url(f"{server.url}/dcat?")
    assert list(mirror.metadata) == ["a"]


@pytest.mark.parametrize(
    ("statement_counts", "has_defect"),
    [
        ((4, 4), False),
        ((3, 4, 4), False),
        ((2, 4, 4), False),
        ((4, 2, 4), False),
        ((2, 4, 2), True),
    ],
)
def test_turtle_without_a_length_is_confirmed(server, mirror, statement_counts, has_defect):
    statements = [
        f"<{name}> {text}."
        for name in "ab"
        for text in ('a dcat:Dataset; dct:title "Cod"', 'dcat:keyword "ice"')
    ]
    server.responses["/0.ttl"] = [
        (200, {"Content-Length": "none"}, (TURTLE_PREFIXES + " ".join(statements[:count])).encode())
        for count in statement_counts
    ]
    assert bool(mirror.harvest_url(f"{server.url}/0.ttl").defect) == has_defect
    assert bool(mirror.metadata.pop("old", None)) == has_defect
    assert [fields.get("keywords") for fields in mirror.metadata.values()] == [["ice"]] * 2
    assert len(server.paths) == len(statement_counts)


def test_json_without_a_length_is_downloaded_once(server, mirror):
    body = encode_document({"dataset": [ENTRY]})
    server.responses["/data.json"] = [(200, {"Content-Length": "none"}, body)]
    mirror.harvest_url(f"{server.url}/data.json")
    assert (list(mirror.metadata), len(server.paths)) == (["a"], 1)


@pytest.mark.parametrize(("path", "order"), [("/catalog.ttl", 1), ("", -1)])
def test_catalog_that_cannot_show_an_edit_is_not_resumed(server, path, order):
    """The CKAN site ignores `sort`."""
    server.packages, mirror = server.packages[::order], Mirror()
    server.on_page = lambda start: (403, {}, b"") if start >= 8 else None
    with contextlib.closing(sqlite3.connect(":memory:")) as database:
        with pytest.raises(download.DownloadError):
            mirror.harvest_url(server.url + path, database)
        server.on_page, server.packages[5]["title"] = lambda start: None, "Corrected"
        mirror.harvest_url(server.url + path, database)
    assert "Corrected" in [fields["title"] for fields in mirror.metadata.values()]


def test_refused_page_does_not_affect_the_next_file(mirror):
    with contextlib.closing(sqlite3.connect(":memory:")) as database:
        with pytest.raises(InvalidFileError, match="one page of a catalog"):
            mirror.harvest_file(TURTLE + "<c> hydra:next <2>.", database)
        mirror.harvest_file(TURTLE, database)
    assert list(mirror.metadata) == ["a"]


@pytest.mark.parametrize("offset", [0, 512, 4_096, 8_192])
def test_damaged_state_is_replaced(tmp_path, monkeypatch, mirror, offset):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    with open_state("key", keeps_state=True) as database:
        mirror.harvest_file(TURTLE, database)
        assert database.execute("PRAGMA synchronous").fetchone() == (2,)  # FULL.
    (path,) = (tmp_path / "topicring").iterdir()
    with path.open("r+b") as stream:
        stream.seek(offset)
        stream.write(bytes(4_096 - offset % 4_096))
    with open_state("key", keeps_state=False) as database:
        mirror.harvest_file({"dataset": [ENTRY | {"identifier": "b"}]}, database)
    assert list(mirror.metadata) == ["b"]


@pytest.mark.parametrize("is_published", [False, True])
@pytest.mark.parametrize(("order", "page_size"), [(-1, 4), (1, 1)])
def test_changing_ckan_site_whose_pages_cannot_overlap_hides_no_dataset(
    server, order, page_size, is_published
):
    """The site ignores `sort`, or has pages of one package. Its total stays the same."""

    def change_catalog(start):
        if start == 4:  # The package at index 4 moves to a page that was read.
            new_package = build_package(100 + len(server.page_starts))
            server.packages[:] = [*server.packages[1:], new_package]
            server.on_page = lambda start: None

    server.packages, server.max_page_size = server.packages[::order], page_size
    mirror = Mirror()
    if is_published:
        mirror.harvest_url(server.url)
    server.on_page = change_catalog
    assert "changed" in str(mirror.harvest_url(server.url).defect)
    expected = {f"{server.url}/dataset/{package['id']}" for package in server.packages}
    assert not is_published or expected <= mirror.metadata.keys()
    assert mirror.harvest_url(server.url).defect is None
    assert mirror.metadata.keys() == expected


LINKS = {"links": [{"rel": "self", "href": "?page=1"}, {"rel": "next", "href": "?page=2"}]}
SUB_CATALOG = {"@type": "DataCatalog", "@id": "https://coast.example/catalog", "name": "Coast"}
TERMS = {"title": "http://purl.org/dc/terms/title", "Dataset": "http://schema.org/Dataset"}
TYPED_TURTLE = TURTLE + "<c> a dcat:Catalog. "


@pytest.mark.parametrize(
    "document",
    [
        build_catalog(build_dataset("a")) | LINKS,
        build_catalog(build_dataset("a")) | {"links": {"rel": ["nofollow", "prev"], "href": "1"}},
        {"dataset": [ENTRY], "links": [{"relation": "nofollow next", "href": "?page=2"}]},
        {"@context": TERMS, "@graph": [{"@id": "a", "@type": "Dataset", "title": "Cod"}]} | LINKS,
        build_catalog(build_dataset("a")) | {"hasPart": SUB_CATALOG},
        build_catalog(build_dataset("a")) | {"hasPart": SUB_CATALOG["@id"]},
        build_catalog(build_dataset("a"), SUB_CATALOG),
        {"dataset": [ENTRY], "hasPart": [SUB_CATALOG]},
        {"dataset": [ENTRY], "hasPart": SUB_CATALOG["@id"]},
        {"dataset": [ENTRY], "dct:hasPart": SUB_CATALOG["@id"]},
        build_catalog(build_dataset("a")) | {"totalItems": 2},
        {
            "@context": TERMS,
            "@graph": [{"@id": "a", "@type": "Dataset", "title": "Cod"}],
            "total": 2,
        },
        TYPED_TURTLE + "<c> dct:hasPart <coast>. <coast> a dcat:Catalog; dcat:service <api>.",
        TURTLE + "<c> dct:hasPart <coast>.",
        TYPED_TURTLE + "<c> dct:hasPart <coast>. <coast> a dcat:Catalog.",
        TYPED_TURTLE + "<coast> a dcat:Catalog; dct:isPartOf <c>.",
    ],
)
def test_link_to_more_datasets_withdraws_nothing(mirror, document):
    assert mirror.harvest_file(document).defect
    assert {"a", "old"} <= mirror.metadata.keys()


@pytest.mark.parametrize(
    "document",
    [
        build_catalog(build_dataset("a", **LINKS)) | {"links": LINKS["links"][:1]},
        build_catalog(build_dataset("a")) | {"hasPart": ["a", {"@type": "WebPage", "url": "b"}]},
        build_catalog(build_dataset("a")) | {"isPartOf": SUB_CATALOG},
        {"dataset": [ENTRY], "hasPart": "a"},
        {"dataset": [], "hasPart": [{"@type": "Catalog", "dataset": [ENTRY]}]},
        TYPED_TURTLE + "<c> dct:hasPart <a>, <coast>. <coast> a dcat:Catalog; dcat:dataset <a>.",
    ],
)
def test_link_that_hides_no_dataset_prevents_no_withdrawal(mirror, document):
    assert mirror.harvest_file(document).defect is None
    assert list(mirror.metadata) == ["a"]


def test_datasets_that_share_an_identifier_have_their_landing_pages_as_sources(mirror):
    for count in range(2, 5):
        fields = {"@type": "Dataset", "name": f"Rain {count}"}
        datasets = [
            fields | {"url": f"u{index}", "identifier": ["GRANT-1", f"doi:10.5555/{index}"]}
            for index in range(count)
        ]
        listing = mirror.harvest_file(build_catalog(*datasets) | {"hydra:totalItems": count})
        assert (listing.invalid_records, listing.defect) == ([], None)
        titles = {source: metadata["title"] for source, metadata in mirror.metadata.items()}
        assert titles == {dataset["url"]: dataset["name"] for dataset in datasets}


def test_name_of_an_identifier_scheme_is_no_source(mirror):
    identifier = {"@type": "PropertyValue", "name": "DOI", "propertyID": "doi"}
    dataset = {"@type": "Dataset", "name": "Cod", "identifier": identifier, "url": "a"}
    mirror.harvest_file(build_catalog(dataset))
    assert list(mirror.metadata) == ["a"]


@pytest.mark.parametrize("is_same_page", [True, False])
@pytest.mark.parametrize("is_listed_by_iri", [True, False])
def test_nested_description_has_the_source_of_the_listed_record(
    server, mirror, is_same_page, is_listed_by_iri
):
    entries = [ENTRY | {"@id": "iri"}, {"@id": "iri", "title": "Cod"}]
    listed, nested = entries[::-1] if is_listed_by_iri else entries
    pages = [{"service": [{"servesDataset": [nested]}]}, {"dataset": [listed]}]
    if is_same_page:
        pages[0] |= pages[1]
    for index, page in enumerate(pages):
        headers = {} if index or is_same_page else {"Link": "<1.json>; rel=next"}
        server.responses[f"/{index}.json"] = [(200, headers, encode_document(page))]
    mirror.harvest_url(f"{server.url}/0.json")
    assert list(mirror.metadata) == ["iri" if is_listed_by_iri else "a"]


@pytest.mark.parametrize("encode", [json.dumps, dict])
@pytest.mark.parametrize(
    ("translations", "plain_text", "expected"),
    [
        ({"en": "Fish", "fr": "Poisson"}, "Plain", "Fish"),
        ({"en": "", "fr": "Poisson"}, "Plain", "Plain"),
        ({"en": 7}, "Plain", "Plain"),
        ({"fr": "Poisson"}, None, "Poisson"),
    ],
)
def test_ckan_translation_replaces_a_value_only_in_the_requested_language(
    mirror, encode, translations, plain_text, expected
):
    package = build_package(
        1,
        title_translated=encode({"en": "Cod"}),
        tags=[{"name": plain_text}],
        extras=[{"key": "tags_translated", "value": encode(translations)}],
        organization={"title": plain_text, "title_translated": encode(translations)},
    )
    mirror.harvest_file({"success": True, "result": {"count": 1, "results": [package]}})
    (metadata,) = mirror.metadata.values()
    values = [metadata[key] for key in ("title", "keywords", "organization")]
    assert values == ["Cod", [expected], expected]


@pytest.mark.parametrize(
    ("publisher", "expected"),
    [
        ({"id": "4711", "url": "https://office.example"}, None),
        ({"id": "4711"}, None),
        ({"id": "Kantor", "en": "Office"}, "Office"),
    ],
)
def test_id_of_a_publisher_is_no_name(mirror, publisher, expected):
    mirror.harvest_file({"dataset": [ENTRY | {"publisher": publisher}]})
    assert mirror.metadata["a"].get("organization") == expected


@pytest.mark.parametrize(
    "literal",
    [
        '<h:p xmlns:h="http://www.w3.org/1999/xhtml">Daily <h:b>rain</h:b></h:p>',
        '<p xmlns="http://www.w3.org/1999/xhtml">A &amp; <br/>&#233; <![CDATA[<b>]]></p>',
        "Daily <b title='a > b'>rain</b><!-- note -->",
    ],
)
@pytest.mark.parametrize("invalid_element", INVALID_XML_ELEMENTS)
def test_repair_of_rdf_xml_changes_no_other_record(literal, invalid_element):
    declarations = " ".join(f'xmlns:{name}="{iri}"' for name, iri in NAMESPACES.items())
    mirrors = {"": Mirror(), invalid_element: Mirror()}
    for element, mirror in mirrors.items():
        mirror.harvest_file(
            f"<rdf:RDF {declarations}><dcat:Catalog><dcat:dataset>"
            '<dcat:Dataset rdf:about="a"><dct:title>Caf\u00e9</dct:title><dcat:keyword/>'
            f'<dct:description rdf:parseType="Literal">{literal}</dct:description>'
            '</dcat:Dataset></dcat:dataset><dcat:dataset><dcat:Dataset rdf:about="b">'
            f"<dct:title>Ice</dct:title>{element}</dcat:Dataset></dcat:dataset>"
            "</dcat:Catalog></rdf:RDF>"
        )
    assert mirrors[invalid_element].metadata == {"a": mirrors[""].metadata["a"]}
