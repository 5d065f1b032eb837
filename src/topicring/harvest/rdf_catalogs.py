"""The catalogs in RDF: DCAT and schema.org, with Hydra's paging.

The parser has no network access. The caller has replaced the remote contexts of JSON-LD.
"""

import functools
import re
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import pyoxigraph

from topicring.files.formats import InvalidFileError
from topicring.harvest.datasets import (
    Dataset,
    Page,
    Record,
    RecordBuilder,
    format_label,
    split_interval,
)
from topicring.harvest.geometry import parse_schema_shape

# Resolves the relative IRIs of a file, whose sources must not depend on its path.
_FILE_BASE = "file:///topicring-harvest/"
_PREFIXES = {
    "www.w3.org/1999/02/22-rdf-syntax-ns#": "rdf",
    "www.w3.org/2000/01/rdf-schema#": "rdfs",
    "www.w3.org/2004/02/skos/core#": "skos",
    "www.w3.org/2006/time#": "time",
    "www.w3.org/ns/dcat#": "dcat",
    "www.w3.org/ns/hydra/core#": "hydra",
    "www.w3.org/ns/locn#": "locn",
    "purl.org/dc/terms/": "dct",
    "purl.org/dc/elements/1.1/": "dct",
    "xmlns.com/foaf/0.1/": "foaf",
    "schema.org/": "schema",
    "www.schema.org/": "schema",
}
_IRI_PATTERN = re.compile(r"https?://(.*[/#])([^/#]*)")
_DATASET_TYPES = {"dcat:Dataset", "dcat:DatasetSeries", "schema:Dataset"}
_CATALOG_TYPES = {"dcat:Catalog", "schema:DataCatalog"}
_MEMBERSHIP = "dcat:dataset", "schema:dataset"
_TITLE = "dct:title", "schema:name"
_DESCRIPTION = "dct:description", "schema:description"
_LICENCE = "dct:license", "schema:license"
_NAME = "foaf:name", "schema:name", "skos:prefLabel", "rdfs:label", "dct:title"


class _Literal(NamedTuple):
    language: str | None
    text: str


_Term = str | _Literal  # A string is an IRI, or "_:" and the label of a blank node.


class _Graph:
    def __init__(self, quads: Iterable[pyoxigraph.Quad], builder: RecordBuilder) -> None:
        self._builder = builder
        self._nodes: dict[_Term, dict[str, list[_Term]]] = {}
        for quad in quads:
            properties = self._nodes.setdefault(_convert_term(quad.subject), {})
            values = properties.setdefault(_abbreviate_iri(quad.predicate.value), [])
            values.append(_convert_term(quad.object))

    def read_page(self) -> Page:
        members = self._find_objects(self._nodes, *_MEMBERSHIP)
        datasets = dict.fromkeys(self._find_typed_nodes(_DATASET_TYPES))
        if not (members or datasets or self._find_typed_nodes(_CATALOG_TYPES)):
            raise InvalidFileError("it has no Dataset and no catalog of DCAT or schema.org")
        # A dataset that another only cites, as its origin for example, is not in the catalog.
        cited = {
            term
            for node in datasets
            for terms in self._nodes[node].values()
            for term in terms
            if term != node and term in datasets and not self._find_objects([term], *_DESCRIPTION)
        }
        nodes = dict.fromkeys([*members, *(node for node in datasets if node not in cited)])
        totals = self._read_values(self._nodes, "hydra:totalItems")
        next_urls = self._read_values(self._nodes, "hydra:next", "hydra:nextPage")
        if len(next_urls) > 1:
            raise InvalidFileError(f"it links to several next pages: {next_urls[:2]}")
        total = max(
            (int(text) for text in totals if re.fullmatch("[0-9]{1,18}", text)), default=None
        )
        return Page(map(self._build_record, nodes), total, next(iter(next_urls), None))

    def _build_record(self, node: _Term) -> Record:
        dataset = self._convert_dataset([node])
        sources = _format_terms([node]) or self._read_values(
            [node], "dct:identifier", "dcat:landingPage", "schema:url", "schema:identifier"
        )
        label = format_label("a dataset", next(iter(dataset.titles), None))
        return self._builder.build_record(next(iter(sources), None), label, dataset)

    def _convert_dataset(self, nodes: list[_Term]) -> Dataset:
        distributions = self._find_objects(nodes, "dcat:distribution", "schema:distribution")
        keywords = self._read_names(nodes, "schema:keywords")
        if len(keywords) == 1:  # schema.org allows one text with commas.
            keywords = list(filter(None, map(str.strip, keywords[0].split(","))))
        starts, ends = self._read_periods(nodes)
        format_properties = "dct:format", "dcat:mediaType", "schema:encodingFormat"
        return Dataset(
            titles=self._read_texts(nodes, *_TITLE),
            descriptions=self._read_texts(nodes, *_DESCRIPTION),
            keywords=self._read_texts(nodes, "dcat:keyword") or keywords,
            urls=self._read_values(nodes, "dcat:landingPage", "schema:url"),
            organizations=self._read_names(
                nodes, "dct:publisher", "schema:publisher", "schema:creator"
            ),
            licences=self._read_values(nodes, *_LICENCE)
            or self._read_values(distributions, *_LICENCE),
            formats=[
                text
                for node in (*nodes, *distributions)
                for text in self._read_values([node], *format_properties, "schema:fileFormat")
            ],
            issued=self._read_values(
                nodes, "dct:issued", "schema:datePublished", "schema:dateCreated"
            ),
            modified=self._read_values(nodes, "dct:modified", "schema:dateModified"),
            temporal_start=starts,
            temporal_end=ends,
            geometries=list(self._read_geometries(nodes)),
        )

    def _read_periods(self, nodes: list[_Term]) -> tuple[list[str], list[str]]:
        """Return the starts and the ends."""
        periods = self._find_objects(nodes, "dct:temporal", "schema:temporalCoverage")
        intervals = [split_interval(term.text) for term in periods if isinstance(term, _Literal)]

        def read_times(name: str, instant_name: str) -> list[str]:
            instants = self._find_objects(periods, f"time:{instant_name}")
            return self._read_values(periods, f"dcat:{name}", f"schema:{name}") or (
                self._read_values(instants, "time:inXSDDate", "time:inXSDDateTime")
            )

        starts = read_times("startDate", "hasBeginning") + [start for start, _ in intervals]
        return starts, read_times("endDate", "hasEnd") + [end for _, end in intervals]

    def _read_geometries(self, nodes: list[_Term]) -> Iterator[object]:
        places = self._find_objects(nodes, "dct:spatial", "schema:spatialCoverage")
        yield from (place.text for place in places if isinstance(place, _Literal))
        for node in (*places, *self._find_objects(places, "schema:geo")):
            yield from self._read_values([node], "dcat:bbox", "locn:geometry", "dcat:centroid")
            for text in self._read_values([node], "schema:box"):
                yield parse_schema_shape(text, is_box=True)
            for text in self._read_values([node], "schema:polygon", "schema:line"):
                yield parse_schema_shape(text, is_box=False)
            point = (self._read_values([node], f"schema:{a}") for a in ("latitude", "longitude"))
            for latitude, longitude in zip(*point, strict=False):
                yield f"{latitude},{longitude}"

    def _find_typed_nodes(self, types: set[str]) -> list[_Term]:
        return [
            node
            for node, properties in self._nodes.items()
            if not types.isdisjoint(map(_abbreviate_iri, properties.get("rdf:type", ())))
        ]

    def _find_objects(self, nodes: Iterable[_Term], *properties: str) -> list[_Term]:
        """Return the values of the first of `properties` that one of `nodes` has."""
        for name in properties:
            terms = [term for node in nodes for term in self._nodes.get(node, {}).get(name, ())]
            if terms:
                return terms
        return []

    def _read_texts(self, nodes: Iterable[_Term], *properties: str) -> list[str]:
        return self._select_language(self._find_objects(nodes, *properties))

    def _read_names(self, nodes: Iterable[_Term], *properties: str) -> list[str]:
        """Return the values that are texts, and the names of the others."""
        terms = self._find_objects(nodes, *properties)
        return self._select_language([*terms, *self._find_objects(terms, *_NAME)])

    def _read_values(self, nodes: Iterable[_Term], *properties: str) -> list[str]:
        """Return the texts and IRIs. A blank node stands for its own URL, value or name."""
        terms = self._find_objects(nodes, *properties)
        values = _format_terms(terms)
        for node in filter(_is_blank, terms):
            own_terms = self._find_objects(
                [node], "schema:url", "schema:value", "rdf:value", *_NAME
            )
            values += sorted(_format_terms(own_terms))[:1]
        return sorted(set(values))

    def _select_language(self, terms: list[_Term]) -> list[str]:
        literals = [term for term in terms if isinstance(term, _Literal)]
        return self._builder.select_language(sorted(literals, key=lambda literal: literal.text))


def parse_rdf(data: bytes, extension: str, url: str | None, builder: RecordBuilder) -> Page:
    """`extension` names the syntax of `data`, which was downloaded from `url` or is a file."""
    syntax = pyoxigraph.RdfFormat.from_extension(extension)
    try:
        # Catalogs often have an invalid IRI, such as a download's URL with a space.
        quads = pyoxigraph.parse(data, syntax, base_iri=url or _FILE_BASE, lenient=True)
        return _Graph(quads, builder).read_page()
    except (SyntaxError, ValueError) as error:
        raise InvalidFileError(f"it is not valid {syntax and syntax.name}: {error}") from None


def _convert_term(term: object) -> _Term:
    if isinstance(term, pyoxigraph.Literal):
        return _Literal(term.language, term.value)
    return term.value if isinstance(term, pyoxigraph.NamedNode) else str(term)


def _is_blank(term: _Term) -> bool:
    return isinstance(term, str) and term.startswith("_:")


def _format_terms(terms: list[_Term]) -> list[str]:
    """Return the texts and the IRIs, without the blank nodes."""
    texts = (
        term.text.strip() if isinstance(term, _Literal) else term.removeprefix(_FILE_BASE)
        for term in terms
        if not _is_blank(term)
    )
    return list(filter(None, texts))


@functools.lru_cache(maxsize=1024)
def _abbreviate_iri(iri: _Term) -> str:
    match = _IRI_PATTERN.fullmatch(iri) if isinstance(iri, str) else None
    return f"{_PREFIXES.get(match[1], match[1])}:{match[2]}" if match else ""
