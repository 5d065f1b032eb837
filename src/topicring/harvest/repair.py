"""Confines a value that the RDF parser rejects to the node that has it.

The parser reads a document as a whole. After it has failed, each part is parsed alone. A part that
still fails is removed, and its node gets `ERROR_PROPERTY`. If the part may have described other
nodes, a node without a parent gets that property too, so the document proves no absence.
"""

import json
import re
import reprlib
from collections.abc import Callable
from typing import Any
from xml.etree import ElementTree
from xml.parsers import expat

from topicring.harvest.vocabulary import NAMESPACES

ERROR_PROPERTY = "urn:topicring:error"

_RDF = f"{{{NAMESPACES['rdf']}}}"
_NODE_KEYS = frozenset(("@id", "id", "@type", "type"))
_START_TAG_PATTERN = re.compile(rb"""<(?:[^>"']|"[^"]*"|'[^']*')*+>""")

Validator = Callable[[bytes], bool]  # Returns whether the parser accepts a document.


def encode_json_ld(document: Any) -> bytes:
    """Raise ValueError for NaN or a lone surrogate."""
    return json.dumps(document, ensure_ascii=False, allow_nan=False).encode()


class JsonLdRepair:
    def __init__(self, is_valid: Validator) -> None:
        self._is_valid = is_valid
        self._errors: list[str] = []  # Those that belong to no node.

    def repair_document(self, document: Any) -> bytes:
        if isinstance(document, dict) and not self._accepts_value([document.get("@context", [])]):
            return encode_json_ld(document)  # Nothing can be read without its context.
        self._errors += self._repair_value(nodes := [document], [])
        return encode_json_ld([*nodes, {ERROR_PROPERTY: self._errors}])

    def _accepts_value(self, contexts: list[Any], value: object = None) -> bool:
        flat = [item for part in contexts for item in (part if isinstance(part, list) else [part])]
        try:
            return self._is_valid(encode_json_ld({"@context": flat, ERROR_PROPERTY: value}))
        except ValueError:
            return False

    def _repair_value(self, value: Any, contexts: list[Any]) -> list[str]:
        """Return the errors that the enclosing node must get."""
        if isinstance(value, dict) and "@value" not in value:
            return self._repair_object(value, contexts)
        if not isinstance(value, list):
            return []
        errors, items = [], []
        for item in value:
            if not self._accepts_value(contexts, item):
                errors += self._repair_value(item, contexts)
                if not self._accepts_value(contexts, item):
                    errors.append(self._describe_removal("a list", item))
                    continue
            items.append(item)
        value[:] = items
        return errors

    def _repair_object(self, fields: dict[str, Any], contexts: list[Any]) -> list[str]:
        errors, remaining = [], dict(fields)
        fields.clear()
        head: dict[str, Any] = {}  # The accepted keys that can make another invalid.
        for key in sorted(remaining, key=lambda key: (key != "@context", key not in _NODE_KEYS)):
            value = remaining[key]
            if not self._accepts_value(contexts, head | {key: value}):
                if key != "@context":
                    errors += self._repair_value(value, [*contexts, head.get("@context", [])])
                if not self._accepts_value(contexts, head | {key: value}):
                    errors.append(self._describe_removal(repr(key), value))
                    continue
            fields[key] = value
            if key == "@context" or key in _NODE_KEYS:
                head[key] = value
        if not errors or _NODE_KEYS.isdisjoint(remaining):
            return errors  # It may be a language map, which can have no property.
        fields[ERROR_PROPERTY] = errors
        return []

    def _describe_removal(self, location: str, value: object) -> str:
        error = f"{reprlib.repr(value)} in {location:.100} is not valid JSON-LD"
        if _has_node(value):
            self._errors.append(error)
        return error


def _has_node(value: object) -> bool:
    if isinstance(value, list):
        return any(map(_has_node, value))
    return isinstance(value, dict) and "@value" not in value


class RdfXmlRepair:
    def __init__(self, is_valid: Validator) -> None:
        self._is_valid = is_valid
        self._orphan = ElementTree.Element(f"{_RDF}Description")  # Has the errors of no node.

    def repair_document(self, data: bytes) -> bytes:
        """The caller has checked the entities of `data`."""
        root = ElementTree.fromstring(data)
        source = _XmlSource(data, root)
        if root.tag != f"{_RDF}RDF":
            root = _wrap_element(root, "RDF")
        for node in list(root):
            if not self._repair_node(node):
                root.remove(node)
                _add_error(self._orphan, node)
        root.append(self._orphan)
        # Only ElementTree's output is known to be valid: it also normalizes the prolog.
        repaired = source.encode_document(root)
        return repaired if self._is_valid(repaired) else _encode_element(root)

    def _repair_node(self, node: ElementTree.Element) -> bool:
        """Return whether `node` is valid afterwards."""
        if self._accepts_node(node):
            return True
        self._repair_properties(node)
        return self._accepts_node(node)

    def _repair_properties(self, node: ElementTree.Element) -> None:
        if (node.text or "").strip() or any((child.tail or "").strip() for child in node):
            node.text = None
            for child in node:
                child.tail = None
            _add_error(node, node)
        for child in list(node):
            if self._accepts_node(_wrap_element(child, "Description")):
                continue
            parse_type = child.get(f"{_RDF}parseType")
            if parse_type == "Literal" and not (len(child) or (child.text or "").strip()):
                node.remove(child)  # It is valid, and has no value.
                continue
            if parse_type == "Resource":
                self._repair_properties(child)
            elif parse_type != "Literal":
                for nested_node in child:
                    self._repair_node(nested_node)
            if not self._accepts_node(_wrap_element(child, "Description")):
                node.remove(child)
                _add_error(node, child)
                if any(element.get(f"{_RDF}about") for element in child.iter()):
                    _add_error(self._orphan, child)

    def _accepts_node(self, node: ElementTree.Element) -> bool:
        return self._is_valid(_encode_element(_wrap_element(node, "RDF")))


class _XmlSource:
    """Encodes a repaired tree with the original bytes of its tags and of its unchanged elements.

    ElementTree renames prefixes and drops declarations, which are part of an XML literal's value.
    """

    def __init__(self, data: bytes, root: ElementTree.Element) -> None:
        self._data = data
        self._children = {element: list(element) for element in root.iter()}
        self._starts: dict[ElementTree.Element, int] = {}
        self._end_tag_starts: dict[ElementTree.Element, int] = {}
        parser, elements, open_elements = expat.ParserCreate(), root.iter(), []

        def open_element(*_: object) -> None:
            open_elements.append(element := next(elements))
            self._starts[element] = parser.CurrentByteIndex

        def close_element(_: str) -> None:
            self._end_tag_starts[open_elements.pop()] = parser.CurrentByteIndex

        parser.StartElementHandler, parser.EndElementHandler = open_element, close_element
        parser.Parse(data, True)
        self._prolog = data[: self._starts[root]]

    def encode_document(self, root: ElementTree.Element) -> bytes:
        if root in self._starts:
            return self._prolog + self._encode_subtree(root)
        start_tag = f'<rdf:RDF xmlns:rdf="{NAMESPACES["rdf"]}">'.encode()
        return b"".join([self._prolog, start_tag, *map(self._encode_subtree, root), b"</rdf:RDF>"])

    def _encode_subtree(self, element: ElementTree.Element) -> bytes:
        data, start = self._data, self._starts.get(element)
        if start is None or not (start_tag := _START_TAG_PATTERN.match(data, start)):
            return _encode_element(element)  # It is new, or from an entity.
        if start_tag[0].endswith(b"/>"):
            return start_tag[0]
        end_tag_start = self._end_tag_starts[element]
        stop = data.index(b">", end_tag_start) + 1
        if all(self._children.get(item) == list(item) for item in element.iter()):
            return data[start:stop]
        children = map(self._encode_subtree, element)
        return b"".join([start_tag[0], *children, data[end_tag_start:stop]])


def _wrap_element(element: ElementTree.Element, name: str) -> ElementTree.Element:
    parent = ElementTree.Element(f"{_RDF}{name}")
    parent.append(element)
    return parent


def _encode_element(element: ElementTree.Element) -> bytes:
    return ElementTree.tostring(element, "unicode").encode()


def _add_error(node: ElementTree.Element, invalid_element: ElementTree.Element) -> None:
    error = ElementTree.SubElement(node, "{urn:topicring:}error")
    error.text = f"the element {invalid_element.tag.rpartition('}')[2]!r:.100} is not valid RDF/XML"
