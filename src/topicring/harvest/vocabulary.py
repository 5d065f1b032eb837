"""The namespaces whose terms are read, and the names by which any catalog announces other pages."""

import functools
import re

NAMESPACES = {
    "rdf": "http://www.w3.org/1999/02/22-rdf-syntax-ns#",
    "rdfs": "http://www.w3.org/2000/01/rdf-schema#",
    "skos": "http://www.w3.org/2004/02/skos/core#",
    "time": "http://www.w3.org/2006/time#",
    "dcat": "http://www.w3.org/ns/dcat#",
    "hydra": "http://www.w3.org/ns/hydra/core#",
    "locn": "http://www.w3.org/ns/locn#",
    "dct": "http://purl.org/dc/terms/",
    "dc": "http://purl.org/dc/elements/1.1/",
    "foaf": "http://xmlns.com/foaf/0.1/",
    "schema": "http://schema.org/",
}

_PREFIXES = {iri.removeprefix("http://"): prefix for prefix, iri in NAMESPACES.items()} | {
    "purl.org/dc/elements/1.1/": "dct",
    "www.schema.org/": "schema",
}
_IRI_PATTERN = re.compile(r"https?://(.*[/#])([^/#]*)")
_PAGE_LINK_PATTERN = re.compile(
    r"(?:\A|[:/#.])@?(?:has_?)?(next|prev|previous)[_-]?(page)?[_-]?(url|uri|link|cursor|token)?\Z",
    re.IGNORECASE,
)
_RELATION_PATTERN = re.compile(r"(?:\A|[:/#.])(link_?)?rel(ation(ship|_?type)?)?\Z", re.IGNORECASE)


@functools.lru_cache(maxsize=1024)
def abbreviate_iri(iri: str) -> str:
    """Return a name such as dct:title, for HTTP and for HTTPS."""
    match = _IRI_PATTERN.fullmatch(iri)
    return f"{_PREFIXES.get(match[1], match[1])}:{match[2]}" if match else iri


def is_page_link(name: str) -> bool:
    """Return whether a key or a property, of any vocabulary, names an adjacent page."""
    return _PAGE_LINK_PATTERN.search(name) is not None


def is_relation_key(name: str) -> bool:
    """Return whether the values of a key or a property name a link, as those of `rel` do."""
    return _RELATION_PATTERN.search(name) is not None


def describe_sub_catalog(name: object) -> str:
    return f"the sub-catalog {name!r:.200} does not list its datasets"


def describe_page_link(name: str) -> str:
    return f"the catalog links to another page with {name!r:.100}, which is not followed"
