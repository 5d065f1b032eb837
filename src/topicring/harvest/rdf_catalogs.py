"""The catalogs in RDF: DCAT and schema.org, with Hydra's paging.

The parser has no network access. The caller has replaced the remote contexts of JSON-LD.
"""

import collections
import itertools
import re
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

import pyoxigraph

from topicring.files.formats import InvalidFileError
from topicring.harvest.datasets import AMBIGUITY_ERROR, Dataset, Page, Record, RecordBuilder
from topicring.harvest.dates import Period, split_interval
from topicring.harvest.geometry import parse_schema_shape
from topicring.harvest.repair import ERROR_PROPERTY, JsonLdRepair, RdfXmlRepair, encode_json_ld
from topicring.harvest.vocabulary import (
    abbreviate_iri,
    describe_page_link,
    describe_sub_catalog,
    is_page_link,
    is_relation_key,
)

# Resolves the relative IRIs of a file, whose sources must not depend on its path.
_FILE_BASE = "file:///topicring-harvest/"
_FORMAT_VOCABULARY_PATTERN = re.compile("/(file-type|media-types)/")  # Of the EU and of IANA.
_DATASET_TYPES = {"dcat:Dataset", "dcat:DatasetSeries", "schema:Dataset"}
_CATALOG_TYPES = {"dcat:Catalog", "schema:DataCatalog"}
_MEMBERSHIP = "dcat:dataset", "schema:dataset"
_INCLUSION = "schema:includedInDataCatalog", "schema:includedDataCatalog"
_CONTENTS = *_MEMBERSHIP, "dcat:record", "dcat:service", "dcat:catalog"
_PARTS = "dct:hasPart", "schema:hasPart"
_WHOLES = "dct:isPartOf", "schema:isPartOf"
# A dataset's series, parts and wholes belong to its publisher, unlike its sources.
_COMPOSITION = "dcat:inSeries", "dcat:seriesMember", *_PARTS, *_WHOLES
_NEXT_PAGE = "hydra:next", "hydra:nextPage"
_PREVIOUS_PAGE = "hydra:previous", "hydra:previousPage"
_IDENTIFIER = "dct:identifier", "schema:identifier"
_LANDING_PAGE = "dcat:landingPage", "schema:url"
_TITLE = "dct:title", "schema:name"
_DESCRIPTION = "dct:description", "schema:description"
_LICENCE = "dct:license", "schema:license"
_PERIOD = "dct:temporal", "schema:temporalCoverage"
_VALUE = "schema:url", "schema:value", "rdf:value"
_NAME = "foaf:name", "schema:name", "skos:prefLabel", "rdfs:label", "dct:title"
_CITATION = frozenset(("rdf:type", "schema:sameAs", *_TITLE, *_IDENTIFIER, *_LANDING_PAGE))
_TEXTS = frozenset((*_TITLE, *_DESCRIPTION, "dcat:keyword", "schema:keywords"))
# Turtle has no structure that shows where the record with an error ends.
_REPAIRS: dict[str, type[JsonLdRepair | RdfXmlRepair]] = {
    "jsonld": JsonLdRepair,
    "rdf": RdfXmlRepair,
}


class _Literal(NamedTuple):
    language: str | None
    text: str


_Term = str | _Literal  # A string is an IRI, or "_:" and the label of a blank node.
_EMPTY_LITERALS = {_Literal(None, ""), _Literal(None, "false")}


class _Graph:
    def __init__(self, quads: Iterable[pyoxigraph.Quad], builder: RecordBuilder) -> None:
        self._builder = builder
        self._nodes: dict[_Term, dict[str, list[_Term]]] = {}
        # The indices at which a property's values resume, after another property of their node.
        self._run_starts: dict[tuple[_Term, str], list[int]] = {}
        for quad in quads:
            properties = self._nodes.setdefault(node := _convert_term(quad.subject), {})
            name = abbreviate_iri(quad.predicate.value)
            if name in properties and name != next(reversed(properties)):
                properties[name] = values = properties.pop(name)
                self._run_starts.setdefault((node, name), []).append(len(values))
            properties.setdefault(name, []).append(_convert_term(quad.object))

    def read_page(self) -> Page:
        datasets = dict.fromkeys(self._find_typed_nodes(_DATASET_TYPES))
        members = dict.fromkeys(self._find_all_objects(self._nodes, *_MEMBERSHIP))
        topics = self._find_objects(
            self._find_objects(self._nodes, "dcat:record"), "foaf:primaryTopic"
        )
        members |= dict.fromkeys(node for node in topics if node in datasets)
        if not (members or datasets or self._find_typed_nodes(_CATALOG_TYPES)):
            raise InvalidFileError("it has no Dataset and no catalog of DCAT or schema.org")
        datasets = members | datasets
        next_urls = self._read_values(self._nodes, *_NEXT_PAGE)
        if len(next_urls) > 1:
            raise InvalidFileError(f"it links to several next pages: {next_urls[:2]}")
        errors, defect = self._assign_errors(datasets)
        totals = self._read_values(self._nodes, "hydra:totalItems", "schema:totalItems")
        for text in totals:
            if not re.fullmatch("[0-9]{1,18}", text):
                defect, totals = f"the catalog's total {text!r:.80} is no integer", []
        relations = self._list_page_relations(datasets)
        previous_links = [name for name in _PREVIOUS_PAGE if self._read_values(self._nodes, name)]
        previous_links += [name for name in relations if "prev" in name.lower()]
        if not next_urls and (unread := set(relations) - set(previous_links)):
            defect = defect or describe_page_link(min(unread))
        return Page(
            self._build_records(datasets, members, errors),
            max(map(int, totals), default=None),
            next(iter(next_urls), None),
            self._list_mentions(),
            defect
            or self._find_unread_catalog(datasets)
            or self._find_unread_link(datasets, bool(next_urls)),
            next(iter(previous_links), None),
            _format_terms(self._find_typed_nodes({"dcat:DataService"})),
        )

    def _build_records(
        self, datasets: dict[_Term, None], members: dict[_Term, None], errors: dict[_Term, str]
    ) -> Iterator[Record]:
        """A dataset that another only cites, as its origin for example, is not in the catalog."""
        cited = {
            term
            for node in datasets
            for terms in self._nodes.get(node, {}).values()
            for term in terms
            if term != node and term in datasets and term not in members
        }
        catalogs = {
            *self._read_values([node for node in datasets if node not in cited], *_INCLUSION),
            *_format_terms(
                [node for node in self._nodes if self._find_objects([node], *_MEMBERSHIP)]
            ),
        }
        related = set(self._find_all_objects(datasets, *_COMPOSITION))
        series = set(self._find_typed_nodes({"dcat:DatasetSeries"}))
        for node in datasets:
            is_member = node in members or bool(
                catalogs & {*self._read_values([node], *_INCLUSION)}
            )
            # Without a list of members, only a description tells a record from a citation.
            is_implied = not members and (
                node not in cited or not _CITATION.issuperset(self._nodes[node])
            )
            is_listed = is_member or (is_implied and node not in series)
            for record in self._read_dataset(node, errors.get(node)):
                is_own = is_member or is_implied or (node in related and not record.is_reference)
                if node not in cited or (record.source and is_own):
                    yield record._replace(is_listed=is_listed)
                elif record.source:
                    yield Record(record.source, is_listed=False, is_reference=True)

    def _read_dataset(self, node: _Term, error: str | None) -> list[Record]:
        """Return one record, or an invalid one for each title if several were merged."""
        dataset = self._convert_dataset([node])
        identifiers, aliases = _format_terms([node]), []
        if not identifiers:
            terms = self._find_objects([node], *_IDENTIFIER)
            # The name of an identifier without a value may be that of its scheme, such as DOI.
            identifiers = (
                self._resolve_values(terms, _VALUE) + dataset.urls + self._resolve_values(terms)
            )
            aliases = [] if self._find_objects([node], "dct:identifier") else dataset.urls[:1]
        titles: list[str | None] = [next(iter(dataset.titles), None)]
        if self._is_merged(node):
            error, titles = AMBIGUITY_ERROR, list(dict.fromkeys(dataset.titles))
        content = InvalidFileError(error) if error else dataset
        records = [
            self._builder.build_record(identifiers, "a dataset", title, content) for title in titles
        ]
        if not (dataset.titles or error):
            return [records[0]._replace(is_reference=True)]
        return [records[0].add_alias(aliases[0])] if aliases and not error else records

    def _is_merged(self, node: _Term) -> bool:
        """RDF merges the descriptions that have one IRI, as after a record was copied.

        A dataset may have several values of a property, or be described twice. So the evidence is
        a description with a value that the fullest one lacks. Once a serializer has joined the
        descriptions, only two titles with two abstracts show it.
        """
        titles = self._find_objects([node], *_TITLE)
        if len(titles) < 2:
            return False
        descriptions = self._find_objects([node], *_DESCRIPTION)
        if _has_repeated_language(set(titles)) and _has_repeated_language(set(descriptions)):
            return True
        types = self._find_objects([node], "rdf:type")
        if len(set(types)) == len(types) or not any(
            (node, name) in self._run_starts for name in _TITLE
        ):
            return False
        names = *_TITLE, *_DESCRIPTION, *_IDENTIFIER, *_LANDING_PAGE, *_LICENCE, *_PERIOD
        return any(self._has_conflicting_runs(node, name) for name in names)

    def _has_conflicting_runs(self, node: _Term, name: str) -> bool:
        """A run is the values of the property `name` in one description, and in one language."""
        terms = self._find_objects([node], name)
        bounds = 0, *self._run_starts.get((node, name), ()), len(terms)
        runs: dict[str | None, dict[int, set[object]]] = {}
        for start, stop in itertools.pairwise(bounds):
            for term in terms[start:stop]:
                language = term.language if isinstance(term, _Literal) else None
                values = (
                    self._read_periods([term]) if name in _PERIOD else self._resolve_values([term])
                )
                runs.setdefault(language, {}).setdefault(start, set()).update(values)
        return any(
            len(set().union(*sets.values())) > max(map(len, sets.values()))
            for sets in runs.values()
        )

    def _assign_errors(self, datasets: dict[_Term, None]) -> tuple[dict[_Term, str], str | None]:
        """Return the error of each dataset that lost a value to a repair, and one of no dataset."""
        nodes = [node for node, properties in self._nodes.items() if ERROR_PROPERTY in properties]
        errors = {node: self._read_values([node], ERROR_PROPERTY)[0] for node in nodes}
        parents: dict[_Term, list[_Term]] = {}
        for node, properties in self._nodes.items() if errors else ():
            for term in itertools.chain.from_iterable(properties.values()):
                parents.setdefault(term, []).append(node)
        catalogs, defect = set(self._find_typed_nodes(_CATALOG_TYPES) if errors else ()), None
        for node in nodes:  # It grows by the parents.
            if node in datasets:
                continue
            if node in catalogs or node not in parents:
                defect = errors[node]
                continue
            for parent in parents[node]:
                if parent not in errors:
                    errors[parent] = errors[node]
                    nodes.append(parent)
        return errors, defect

    def _find_unread_catalog(self, datasets: dict[_Term, None]) -> str | None:
        """Describe a part of a catalog that may be a catalog, and whose contents are absent."""
        typed_catalogs = set(self._find_typed_nodes(_CATALOG_TYPES))
        parents = {node for node in self._nodes if self._find_objects([node], *_CONTENTS)}
        catalogs = typed_catalogs | parents
        parts = self._find_objects(self._nodes, "dcat:catalog")
        parts += typed_catalogs.intersection(self._find_all_objects(catalogs, *_MEMBERSHIP))
        parts += (
            node for node in typed_catalogs if parents & {*self._find_all_objects([node], *_WHOLES)}
        )
        parts += (
            node
            for node in self._find_all_objects(catalogs, *_PARTS)
            if node in typed_catalogs or not self._find_objects([node], "rdf:type")
        )
        if not parts:
            return None
        # A service may be the only way to a catalog's datasets, so it is no listing of them.
        listings = *_MEMBERSHIP, "dcat:record", "dcat:catalog", *_PARTS
        read_nodes = {node for node in catalogs if self._find_objects([node], *listings)}
        read_nodes |= datasets.keys() - typed_catalogs
        read_nodes.update(self._find_all_objects(datasets, *_INCLUSION), _EMPTY_LITERALS)
        read_names = set(_format_terms(list(read_nodes)))
        unread = [
            _format_terms([node])
            for node in parts
            if node not in read_nodes and read_names.isdisjoint(_format_terms([node]))
        ]
        return describe_sub_catalog(min(unread)) if unread else None

    def _list_page_relations(self, datasets: dict[_Term, None]) -> list[str]:
        """Return the values such as "next" of `rel`, in the links that belong to no dataset."""
        names = {name for properties in self._nodes.values() for name in properties}
        if not (relation_names := list(filter(is_relation_key, names - {"dct:relation"}))):
            return []
        values = (self._nodes.get(node, {}).values() for node in datasets)
        own_links = {term for lists in values for terms in lists for term in terms}
        links = self._nodes.keys() - datasets.keys() - own_links
        words = " ".join(_format_terms(self._find_all_objects(links, *relation_names))).split()
        return sorted(filter(is_page_link, words))

    def _find_unread_link(self, datasets: dict[_Term, None], has_next_url: bool) -> str | None:
        """Describe a property that links to a page which may have more datasets."""
        names = {name for node in self._nodes if node not in datasets for name in self._nodes[node]}
        # DCAT's own links are between the datasets of a series.
        for name in sorted(names - {*_PREVIOUS_PAGE, "dcat:next", "dcat:prev"}):
            if is_page_link(name) and not (has_next_url and name in _NEXT_PAGE):
                nodes = (node for node in self._nodes if node not in datasets)
                if not set(self._find_objects(nodes, name)) <= _EMPTY_LITERALS:
                    return describe_page_link(name)
        return None

    def _list_mentions(self) -> Iterator[str]:
        """Yield every IRI and text, except those that are known to be no identifier."""
        yield from _format_terms(list(self._nodes))
        for properties in self._nodes.values():
            yield from _format_terms(
                [term for name in properties.keys() - _TEXTS for term in properties[name]]
            )

    def _convert_dataset(self, nodes: list[_Term]) -> Dataset:
        distributions = self._find_objects(nodes, "dcat:distribution", "schema:distribution")
        keywords = self._read_names(nodes, "schema:keywords")
        if len(keywords) == 1:  # schema.org allows one text with commas.
            keywords = list(filter(None, map(str.strip, keywords[0].split(","))))
        return Dataset(
            titles=self._read_texts(nodes, *_TITLE),
            descriptions=self._read_texts(nodes, *_DESCRIPTION),
            keywords=self._read_texts(nodes, "dcat:keyword") or keywords,
            urls=self._read_values(nodes, *_LANDING_PAGE),
            organizations=self._read_names(
                nodes, "dct:publisher", "schema:publisher", "schema:creator"
            ),
            licences=self._read_values(nodes, *_LICENCE)
            or self._read_values(distributions, *_LICENCE),
            formats=[
                text for node in (*nodes, *distributions) for text in self._read_formats(node)
            ],
            issued=self._read_values(
                nodes, "dct:issued", "schema:datePublished", "schema:dateCreated"
            ),
            modified=self._read_values(nodes, "dct:modified", "schema:dateModified"),
            periods=list(self._read_periods(self._find_objects(nodes, *_PERIOD))),
            geometries=list(self._read_geometries(nodes)),
        )

    def _read_formats(self, node: _Term) -> Iterator[str]:
        """The IRI of a format names it only if the node has no value, or is in a vocabulary."""
        names = "dct:format", "dcat:mediaType", "schema:encodingFormat", "schema:fileFormat"
        for term in self._find_objects([node], *names):
            texts = _format_terms([term])
            if not any(map(_FORMAT_VOCABULARY_PATTERN.search, texts)):
                labels = self._read_values([term], *_VALUE)
                texts = (labels or self._read_texts([term], *_NAME))[:1] or texts
            yield from texts

    def _read_periods(self, periods: list[_Term]) -> Iterator[Period]:
        def read_times(period: _Term, name: str, instant_name: str) -> list[str]:
            instants = self._find_objects([period], f"time:{instant_name}")
            return (
                self._read_values([period], f"dcat:{name}", f"schema:{name}")
                or self._read_values(instants, "time:inXSDDate", "time:inXSDDateTime")
                or [""]
            )

        for period in periods:
            if isinstance(period, _Literal):
                yield split_interval(period.text)
                continue
            starts = read_times(period, "startDate", "hasBeginning")
            ends = read_times(period, "endDate", "hasEnd")
            yield from (Period(start, ends[0]) for start in starts)
            yield from (Period(starts[0], end) for end in ends[1:])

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
            if not types.isdisjoint(map(abbreviate_iri, map(str, properties.get("rdf:type", ()))))
        ]

    def _find_all_objects(self, nodes: Iterable[_Term], *properties: str) -> list[_Term]:
        return [term for name in properties for term in self._find_objects(nodes, name)]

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
        return self._resolve_values(self._find_objects(nodes, *properties))

    def _resolve_values(
        self, terms: list[_Term], names: tuple[str, ...] = (*_VALUE, *_NAME)
    ) -> list[str]:
        """Return the texts and IRIs. A blank node stands for the first of `names` that it has."""
        values = _format_terms(terms)
        for node in filter(_is_blank, terms):
            own_terms = self._find_objects([node], *names)
            values += sorted(_format_terms(own_terms))[:1]
        return sorted(set(values))

    def _select_language(self, terms: list[_Term]) -> list[str]:
        literals = [term for term in terms if isinstance(term, _Literal)]
        return self._builder.select_language(sorted(literals, key=lambda literal: literal.text))


def parse_rdf(document: Any, extension: str, url: str | None, builder: RecordBuilder) -> Page:
    """`extension` names the syntax of `document`, which was downloaded from `url` or is a file.

    JSON-LD is a decoded value, and any other syntax is bytes.
    """
    syntax = pyoxigraph.RdfFormat.from_extension(extension)

    def parse_quads(data: bytes) -> Iterator[pyoxigraph.Quad]:
        # Catalogs often have an invalid IRI, such as a download's URL with a space.
        return pyoxigraph.parse(data, syntax, base_iri=url or _FILE_BASE, lenient=True)

    def is_valid(data: bytes) -> bool:
        try:
            collections.deque(parse_quads(data), maxlen=0)
        except (SyntaxError, ValueError):
            return False
        return True

    try:
        try:
            data = encode_json_ld(document) if extension == "jsonld" else document
            graph = _Graph(parse_quads(data), builder)
        except (SyntaxError, ValueError):
            if extension not in _REPAIRS:
                raise
            graph = _Graph(
                parse_quads(_REPAIRS[extension](is_valid).repair_document(document)), builder
            )
    except (SyntaxError, ValueError, RecursionError) as error:
        raise InvalidFileError(f"it is not valid {syntax and syntax.name}: {error}") from None
    return graph.read_page()


def _has_repeated_language(terms: Iterable[_Term]) -> bool:
    languages = [
        term.language for term in terms if isinstance(term, _Literal) and term.text.strip()
    ]
    return len(set(languages)) < len(languages)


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
