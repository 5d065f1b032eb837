"""Recognizes the format of a catalog document by its content, and reads its records."""

import codecs
import gzip
import io
import json
import re
import reprlib
import zlib
from typing import IO, Any
from urllib.parse import urlsplit
from xml.parsers import expat

from topicring.files.formats import InvalidFileError
from topicring.files.signatures import GZIP_SIGNATURE
from topicring.harvest.datasets import Page, RecordBuilder
from topicring.harvest.json_catalogs import (
    CATALOG_KEYS,
    find_page_link,
    find_total,
    list_values,
    read_data_json,
    read_packages,
)
from topicring.harvest.vocabulary import NAMESPACES
from topicring.model.errors import InvalidRequestError

MAX_DOCUMENT_BYTES = 1 << 30

_HEAD_BYTES = 4096
_CHUNK_BYTES = 1 << 20
_JSON_PATTERN = re.compile(r'\s*(\{|\[\s*([{"]|\]\s*\Z))')
_HTML_PATTERN = re.compile(r"(?is)\s*(?><\?.*?>\s*|<!--.*?-->\s*)*<(!doctype\s+html|html|script)")
_XML_PATTERN = re.compile(r"\s*<([?!]|[\w:.-]+\s)")  # An IRI in Turtle has no space.
_XML_DECLARATION_PATTERN = re.compile(r"\A\ufeff?(<\?xml\s.*?\?>)?", re.DOTALL)
_SCHEMA_CONTEXT_PATTERN = re.compile(
    r"https?://(www\.)?schema\.org(/|/docs/jsonldcontext\.json(ld)?|/version/.*)?"
)
_DATA_JSON_CONTEXT_PATTERN = re.compile(
    r"https?://(project-open-data\.cio\.gov|resources\.data\.gov)/.*\.jsonld"
)
_DCAT_JSON_DEFECT = "CKAN's /dcat.json lists only the latest datasets; pass the URL of the site"
# The part of schema.org's context that affects the properties which are read.
_SCHEMA_CONTEXT = {
    "@vocab": NAMESPACES["schema"],
    "id": "@id",
    "type": "@type",
    "dcterms": NAMESPACES["dct"],
    **NAMESPACES,
}


def read_bounded(stream: IO[bytes] | gzip.GzipFile) -> bytes:
    data = io.BytesIO()
    while chunk := stream.read(_CHUNK_BYTES):
        data.write(chunk)
        if data.tell() > MAX_DOCUMENT_BYTES:
            raise InvalidFileError(f"it exceeds {MAX_DOCUMENT_BYTES:,} bytes; serve it in pages")
    return data.getvalue()


def decompress_document(data: bytes) -> bytes:
    if not data.startswith(GZIP_SIGNATURE):
        return data
    try:
        return read_bounded(gzip.GzipFile(fileobj=io.BytesIO(data)))
    except (EOFError, gzip.BadGzipFile, zlib.error) as error:
        raise InvalidFileError(f"the gzip data is truncated or damaged: {error}") from None


def parse_document(data: bytes, url: str | None, builder: RecordBuilder) -> Page:
    """`url` is None for a file."""
    head = data[:_HEAD_BYTES].decode(json.detect_encoding(data), "replace")
    if _JSON_PATTERN.match(head):
        return _parse_json(decode_json(data), url, builder)
    if _HTML_PATTERN.match(head):
        raise InvalidFileError("it is a web page, and not a catalog")
    if _XML_PATTERN.match(head):
        return _parse_rdf(_convert_xml(data), "rdf", url, builder)
    page = _parse_rdf(data.removeprefix(codecs.BOM_UTF8), "ttl", url, builder)
    return page._replace(is_delimited=False)


def decode_json(data: bytes) -> Any:
    """Unlike msgspec, `json` accepts what invalidates only one record, such as a lone surrogate."""
    try:
        return json.loads(data, strict=False)
    except UnicodeError as error:
        raise InvalidFileError(f"its text encoding is not UTF-8: {error}") from None
    except (ValueError, RecursionError) as error:
        raise InvalidFileError(f"it is not valid JSON, or is truncated: {error}") from None


def get_search_result(document: Any) -> tuple[list[Any], int]:
    """Return the packages and the count in a response of CKAN's `package_search`."""
    match document:
        case {"success": True, "result": {"count": int(total), "results": list(packages)}}:
            return packages, total
        case {"success": False, "error": error}:
            raise InvalidFileError(f"CKAN reports an error: {error!s:.300}")
    raise InvalidFileError(
        f"expected package_search's integer count and results, got {reprlib.repr(document)}"
    )


def _parse_json(document: Any, url: str | None, builder: RecordBuilder) -> Page:
    match document:
        case {"success": _}:
            return read_packages(*get_search_result(document), "", builder)
        case dict() if _has_data_json_context(document) and _has_catalog_list(document):
            return read_data_json(document, builder)
        case list(entries) if not any(map(_is_json_ld, entries)):
            page = read_data_json({"dataset": entries}, builder)
            is_paged = urlsplit(url or "").path.endswith("/dcat.json")
            return page._replace(defect=_DCAT_JSON_DEFECT) if is_paged else page
    try:
        _prepare_json_ld(document)
    except RecursionError as error:
        raise InvalidFileError(f"it is not valid JSON-LD: {error}") from None
    undefined_fields = [_select_undefined_fields(document)]
    defect = find_page_link(undefined_fields)
    page = _parse_rdf(document, "jsonld", url, builder)
    return page._replace(
        total=find_total(undefined_fields) if page.total is None else page.total,
        defect=page.defect or (None if page.next_url else defect),
    )


def _select_undefined_fields(document: Any) -> dict[str, Any]:
    """Return the top-level fields that the JSON-LD parser drops, because no context has them."""
    if not isinstance(document, dict):
        return {}
    contexts = [item for item in document.get("@context", ()) if isinstance(item, dict)]
    terms = {term for context in contexts for term in context}
    keys = () if "@vocab" in terms else document.keys() - terms
    return {key: document[key] for key in keys if not re.search("^@|:", key)}


def _has_catalog_list(document: dict[str, Any]) -> bool:
    return any(isinstance(document.get(key), list) for key in CATALOG_KEYS)


def _has_data_json_context(document: dict[str, Any]) -> bool:
    contexts = list(map(str, list_values(document.get("@context"))))
    return not contexts or any(map(_DATA_JSON_CONTEXT_PATTERN.fullmatch, contexts))


def _is_json_ld(entry: object) -> bool:
    if not isinstance(entry, dict):
        return False
    return any(key in ("@context", "@graph") or "://" in key for key in entry)


def _prepare_json_ld(value: Any) -> None:
    """Replace each reference to the context of schema.org, and refuse any other.

    Also turn lists into sets, and remove an `@id` or a `@language` that is no text.
    """
    if isinstance(value, list):
        for item in value:
            _prepare_json_ld(item)
    elif isinstance(value, dict):
        contexts = value.pop("@context", [])
        for key in ("@id", "@language"):
            if not isinstance(value.get(key, ""), str):
                del value[key]
        if "@list" in value:
            value["@set"] = value.pop("@list")
        _prepare_json_ld([item for item in value.values() if isinstance(item, dict | list)])
        if contexts := contexts if isinstance(contexts, list) else [contexts]:
            value["@context"] = list(map(_resolve_context, contexts))


def _resolve_context(context: object) -> object:
    if not isinstance(context, str):
        return context
    if _SCHEMA_CONTEXT_PATTERN.fullmatch(context):
        return dict(_SCHEMA_CONTEXT)
    raise InvalidFileError(
        f"it refers to the remote @context {context!r:.200}, which is never fetched; "
        "put that context into the document, or harvest the catalog as Turtle or RDF/XML"
    )


def _convert_xml(data: bytes) -> bytes:
    """Return the XML in UTF-8. The RDF parser reads only that, and does not bound entities."""
    encodings: list[str] = [json.detect_encoding(data)]

    def check_entity(name: str, is_parameter: bool, value: str | None, *_: object) -> None:
        if value is None or re.search("&(?!amp;|#)", value):
            raise InvalidFileError(f"its entity {name!r} is external or nested, and is not read")

    parser = expat.ParserCreate()
    parser.EntityDeclHandler = check_entity
    parser.XmlDeclHandler = lambda _, encoding, __: encodings.append(encoding or encodings[0])
    try:
        parser.Parse(data, True)
        text = data.decode(encodings[-1])
    except (expat.ExpatError, ValueError, LookupError) as error:
        raise InvalidFileError(f"it is not valid XML, or is truncated: {error}") from None
    return _XML_DECLARATION_PATTERN.sub("", text).encode()


def _parse_rdf(data: Any, extension: str, url: str | None, builder: RecordBuilder) -> Page:
    try:
        from topicring.harvest.rdf_catalogs import parse_rdf
    except ImportError as error:
        raise InvalidRequestError(
            f"RDF needs the extra `harvest` ({error}); run: pip install 'topicring[harvest]'"
        ) from None
    return parse_rdf(data, extension, url, builder)
