"""Random catalogs. Each call of a builder gives the same datasets another structure."""

import json
from dataclasses import dataclass, field
from xml.sax.saxutils import escape

from tests.unit.harvest.mirror import encode_document
from topicring.harvest.vocabulary import NAMESPACES

SITE = "https://portal.example"
INVALID_JSON_FIELDS = (
    {"title": None},
    {"title": {"@value": {}}},
    {"description": "Cut \ud83c"},
    {"title": [{"@value": "Rain", "unit": "mm"}, 7], "description": "\udf27"},
)
INVALID_JSON_LD_FIELDS = (
    {"name": None},
    {"description": "Cut \ud83c"},
    {"publisher": {"@type": "Organization", "id": 17, "name": "Office"}},
    {"distribution": [{"@type": None}]},
    {"size": float("nan")},
    {"keywords": ["rain", {"@value": "snow", "unit": "mm"}]},
    {"creator": {"@context": 5, "name": "Office"}},
)
INVALID_XML_ELEMENTS = (
    '<dct:license rdf:resource="https://licence.example">Open</dct:license>',
    "<dct:abstract>Daily <b>rain</b></dct:abstract>",
    "<dcat:distribution><dcat:Distribution><size>1</size></dcat:Distribution></dcat:distribution>",
    "stray text",
)


@dataclass
class Site:
    """The responses by path. The first page is `/page-0.json`, whatever its format."""

    responses: dict = field(default_factory=dict)
    unread_sources: set = field(default_factory=set)  # Those that need not be published.
    is_complete: bool = True  # Otherwise, nothing need be withdrawn.

    def add_page(self, index, document, headers=None):
        self.responses[f"/page-{index}.json"] = [(200, headers or {}, encode_document(document))]


def build_data_json(rng, titles, invalid_sources):
    site, document = Site(), {"dataset": []}
    for source, title in titles.items():
        entry = {"@type": "Dataset", "identifier": source, "title": title}
        if source in invalid_sources:
            entry |= rng.choice(INVALID_JSON_FIELDS)
        catalog = document
        while rng.random() < 0.2:
            catalog = catalog.setdefault("catalog", [{"dataset": []}])[0]
        key, member_key = rng.choice(
            [("dataset", None)] * 4
            + [
                ("datasetSeries", "seriesMember"),
                ("service", "servesDataset"),
                ("archive", "items"),
            ]
        )
        catalog.setdefault(key, []).append({member_key: [entry]} if member_key else entry)
        if key == "archive":
            site.unread_sources.add(source)
        elif rng.random() < 0.2:
            brief_entry = rng.choice([source, {"identifier": source}])
            document.setdefault("datasetSeries", []).append({"seriesMember": [brief_entry]})
    site.add_page(0, document)
    return site


def build_schema_org(rng, titles, invalid_sources):
    site, structure = Site(), rng.choice(["members", "inclusion", "graph"])
    for index, sources, next_url, paging in _split_pages(rng, list(titles), site):
        nodes = []
        for source in sources:
            node = {"@type": "Dataset", "@id": source, "name": titles[source], "keywords": "rain"}
            if rng.random() < 0.5:
                node["description"] = "Daily totals."
            if rng.random() < 0.5:
                link = {"@id": rng.choice(list(titles))} | rng.choice([{}, {"@type": "Dataset"}])
                node[rng.choice(["isPartOf", "isBasedOn", "hasPart", "citation"])] = link
            if structure == "inclusion":
                node["includedInDataCatalog"] = {"@type": "DataCatalog", "url": SITE}
            if source in invalid_sources:
                node |= rng.choice(INVALID_JSON_LD_FIELDS)
            nodes.append(node)
        catalog = {"@type": "DataCatalog", "hydra:totalItems": len(titles)}
        if next_url and paging != "Link":
            catalog[paging] = {"@id": next_url}
        graph = [catalog | {"dataset": nodes}] if structure == "members" else [catalog, *nodes]
        document = {"@context": "https://schema.org", "@graph": graph}
        site.add_page(index, document, _build_headers(next_url, paging))
    return site


def build_dcat(rng, titles, invalid_sources):
    site, catalog = Site(), f"{SITE}/catalog"
    structure = rng.choice(["members", "all members", "records", "none"])
    format_triples = rng.choice([_format_turtle, _format_rdf_xml, _format_json_ld])
    for index, sources, next_url, paging in _split_pages(rng, list(titles), site):
        triples = [(catalog, "rdf:type", NAMESPACES["dcat"] + "Catalog")]
        for source in {"members": sources, "all members": titles}.get(structure, []):
            triples.append((catalog, "dcat:dataset", source))
        for source in sources:
            triples += [
                (source, "rdf:type", NAMESPACES["dcat"] + "Dataset"),
                (source, "dcat:keyword", "rain"),
            ]
            if source in invalid_sources and format_triples is _format_rdf_xml:
                triples.append((source, None, rng.choice(INVALID_XML_ELEMENTS)))
            if source not in invalid_sources or format_triples is _format_rdf_xml:
                triples.append((source, "dct:title", titles[source]))
            if structure == "records":
                triples += [
                    (catalog, "dcat:record", f"{source}#r"),
                    (f"{source}#r", "foaf:primaryTopic", source),
                ]
            if rng.random() < 0.5:
                name = rng.choice(["dcat:prev", "dct:isPartOf", "dct:source"])
                triples.append((source, name, rng.choice(list(titles))))
        if next_url and paging != "Link":
            triples.append((catalog, paging, next_url))
        rng.shuffle(triples)
        site.add_page(index, format_triples(triples), _build_headers(next_url, paging))
    return site


def _split_pages(rng, sources, site):
    rng.shuffle(sources)
    page_size = rng.choice([3, 7, len(sources)])
    paging = rng.choice(["hydra:next", "hydra:nextPage", "Link"] * 2 + ["foaf:nextPage"])
    if paging == "foaf:nextPage" and page_size < len(sources):
        site.unread_sources.update(sources[page_size:])
        site.is_complete = False
    for index, start in enumerate(range(0, len(sources), page_size)):
        next_url = f"/page-{index + 1}.json" if start + page_size < len(sources) else None
        yield index, sources[start : start + page_size], next_url, paging


def _build_headers(next_url, paging):
    links = f'</page-0.json>; title="a, b"; rel=first, <{next_url}>; rel="next"'
    return {"Link": links} if next_url and paging == "Link" else {}


def _expand_name(name):
    prefix, _, local_name = name.partition(":")
    return NAMESPACES[prefix] + local_name


def _is_iri(value):
    return value.startswith(("http", "/"))


def _format_turtle(triples):
    lines = []
    for subject, name, value in triples:
        term = f"<{value}>" if _is_iri(value) else json.dumps(value)
        lines.append(f"<{subject}> <{_expand_name(name)}> {term} .")
    return "\n".join(lines)


def _format_json_ld(triples):
    return [
        {"@id": subject, _expand_name(name): {"@id" if _is_iri(value) else "@value": value}}
        for subject, name, value in triples
    ]


def _format_rdf_xml(triples):
    parts = ["<rdf:RDF", *(f'xmlns:{name}="{iri}"' for name, iri in NAMESPACES.items()), ">"]
    for subject, name, value in triples:
        element = f"<{name}>{escape(value)}</{name}>" if name else value
        if _is_iri(value):
            element = f'<{name} rdf:resource="{value}"/>'
        parts.append(f'<rdf:Description rdf:about="{subject}">{element}</rdf:Description>')
    return "\n".join([*parts, "</rdf:RDF>"])
