"""A catalog site on loopback: CKAN's `package_search`, and the paged DCAT of its extension."""

import gzip
import http.server
import json
import threading
from urllib.parse import parse_qsl, urlsplit

SEARCH_PATH = "/api/3/action/package_search"
TURTLE_PREFIXES = """@prefix dcat: <http://www.w3.org/ns/dcat#> .
@prefix dct: <http://purl.org/dc/terms/> .
@prefix hydra: <http://www.w3.org/ns/hydra/core#> .
"""


def build_package(number, **fields):
    return {
        "id": f"{number:08x}",
        "name": f"dataset-{number}",
        "title": f"Station {number}",
        "notes": "Daily measurements.",
        "license_id": "cc-by" if number % 2 else "cc-zero",
        "metadata_modified": "2026-03-01T12:00:00.500000",
        **fields,
    }


class CatalogServer(http.server.ThreadingHTTPServer):
    """`on_page(start)` runs before each page. It may return a response to send instead.

    A response is a status, the headers and the body.
    """

    def __init__(self, packages=(), max_page_size=1_000):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.packages = list(packages)  # In the order of their ids.
        self.max_page_size = max_page_size
        self.responses = {}  # By path. The last of each list is repeated.
        self.on_page = lambda start: None
        self.page_starts = []
        self.paths = []

    def __enter__(self):
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()
        return self

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def build_response(self, path, parameters):
        self.paths.append(path)
        if responses := self.responses.get(path):
            return responses.pop(0) if len(responses) > 1 else responses[0]
        if path not in (SEARCH_PATH, "/catalog.ttl"):
            return 404, {}, b"<html><body>Not found</body></html>"
        if parameters.get("sort") == "metadata_modified desc":
            latest = max(self.packages, key=lambda item: item["metadata_modified"], default=None)
            return self._build_search_result(self.packages, [latest] if latest else [])
        start = (int(parameters.get("page", 1)) - 1) * self.max_page_size
        start = int(parameters.get("start", start))
        self.page_starts.append(start)
        if response := self.on_page(start):
            return response
        if path != SEARCH_PATH:
            return self._build_dcat_page(start)
        key, _, value = parameters.get("fq", "").partition(":")
        packages = [item for item in self.packages if item[key] == value] if key else self.packages
        row_count = min(int(parameters.get("rows", 10)), self.max_page_size)
        return self._build_search_result(packages, packages[start : start + row_count])

    def _build_search_result(self, packages, results):
        document = {"success": True, "result": {"count": len(packages), "results": results}}
        return 200, {"Content-Type": "application/json"}, json.dumps(document).encode()

    def _build_dcat_page(self, start):
        stop, number = start + self.max_page_size, start // self.max_page_size + 1
        lines = [
            TURTLE_PREFIXES,
            f"<> a hydra:PagedCollection; hydra:totalItems {len(self.packages)} .",
        ]
        if stop < len(self.packages):
            lines.append(f'<> hydra:nextPage "{self.url}/catalog.ttl?page={number + 1}" .')
        lines.append("</> a dcat:Catalog .")
        for package in self.packages[start:stop]:
            iri = f"</dataset/{package['id']}>"
            lines.append(f"</> dcat:dataset {iri} . {iri} a dcat:Dataset .")
            if package["title"]:
                lines.append(f"{iri} dct:title {json.dumps(package['title'])} .")
        return 200, {"Content-Encoding": "gzip"}, gzip.compress("\n".join(lines).encode())


class _Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        parts = urlsplit(self.path)
        status, headers, body = self.server.build_response(parts.path, dict(parse_qsl(parts.query)))
        self.send_response_only(status)
        for name, value in ({"Content-Length": len(body)} | headers).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)
