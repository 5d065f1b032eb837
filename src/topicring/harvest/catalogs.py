"""The pages of a catalog: a file, a CKAN site, or a document that may link to its next page."""

import contextlib
import re
from collections.abc import Iterator
from typing import IO, Protocol
from urllib.parse import parse_qsl, urlencode, urljoin, urlsplit

from topicring.files.formats import InvalidFileError
from topicring.harvest.datasets import Page, RecordBuilder
from topicring.harvest.documents import (
    decode_json,
    decompress_document,
    parse_document,
    parse_search_result,
    read_bounded,
)
from topicring.harvest.download import Downloader, DownloadError, RefusedDownloadError
from topicring.model.errors import InvalidRequestError

CKAN_PAGE_SIZE = 1_000  # CKAN's default limit. A site with a lower one returns fewer.

_API_PATTERN = re.compile(r"(/api(/3)?(/action(/package_search)?)?)?/*\Z")
_DOCUMENT_PATTERN = re.compile(r"\.(json|jsonld|rdf|xml|ttl|n3|nt|gz)\Z", re.IGNORECASE)


class Catalog(Protocol):
    first_url: str

    def fetch_page(self, url: str) -> Page: ...

    def get_version(self) -> object:
        """Return a value that a change to the catalog is likely to change."""


class FileCatalog:
    first_url = ""

    def __init__(self, stream: IO[bytes], builder: RecordBuilder) -> None:
        self._stream = stream
        self._builder = builder

    def fetch_page(self, url: str) -> Page:
        if url:
            raise InvalidFileError(
                f"it is one page of a catalog, whose next is {url:.200}; pass the catalog's URL"
            )
        return parse_document(decompress_document(read_bounded(self._stream)), None, self._builder)

    def get_version(self) -> object:
        return None


class _LinkedCatalog:
    def __init__(self, url: str, downloader: Downloader, builder: RecordBuilder) -> None:
        self.first_url = url
        self._downloader = downloader
        self._builder = builder
        self._hosts = {urlsplit(url).hostname}
        page = self._download_page(url)
        self._version = None
        if page.next_url:
            self._version = page = page._replace(records=sorted(page.records, key=repr))
        self._unread_pages = {url: page}

    def fetch_page(self, url: str) -> Page:
        return self._unread_pages.pop(url, None) or self._download_page(url)

    def get_version(self) -> object:
        """CKAN's DCAT extension puts the latest changes on the first page."""
        return self._version

    def _download_page(self, url: str) -> Page:
        with _name_invalid_page(url):
            data, final_url = self._downloader.download_document(url)
            self._hosts.add(urlsplit(final_url).hostname)
            page = parse_document(data, final_url, self._builder)
            if page.next_url is None:
                return page
            try:
                parts = urlsplit(urljoin(final_url, page.next_url))
            except ValueError as error:
                raise InvalidFileError(f"its link to the next page is invalid: {error}") from None
            if parts.scheme not in ("http", "https") or parts.hostname not in self._hosts:
                raise InvalidFileError(f"its next page is on another host: {page.next_url:.200}")
            return page._replace(next_url=parts.geturl())


class _CkanCatalog:
    """Pages are in the order of the ids, which an edit does not change."""

    def __init__(self, url: str, downloader: Downloader, builder: RecordBuilder) -> None:
        parts = urlsplit(url)
        self._downloader = downloader
        self._builder = builder
        self._site_url = f"{parts.scheme}://{parts.netloc}{_API_PATTERN.sub('', parts.path)}"
        self._search_url = f"{self._site_url}/api/3/action/package_search"
        if _is_search_url(url):
            self._search_url = parts._replace(query="", fragment="").geturl()
        parameters = parse_qsl(parts.query)
        self._filters = [item for item in parameters if item[0] not in ("rows", "start", "sort")]
        self._page_size = dict(parameters).get("rows", CKAN_PAGE_SIZE)
        self.first_url = self._format_page_url(0)
        self._latest_change = self.fetch_page(self._format_url("metadata_modified desc", 1, 0))

    def fetch_page(self, url: str) -> Page:
        with _name_invalid_page(url):
            document = decode_json(self._downloader.download_document(url)[0])
            page = parse_search_result(document, self._site_url, self._builder)
        stop = int(url.rpartition("=")[2]) + len(document["result"]["results"])
        has_next = stop < (page.total or 0)
        return page._replace(next_url=self._format_page_url(stop) if has_next else None)

    def get_version(self) -> object:
        return self._latest_change

    def _format_page_url(self, start: int) -> str:
        return self._format_url("id asc", self._page_size, start)

    def _format_url(self, order: str, row_count: object, start: int) -> str:
        parameters = [*self._filters, ("sort", order), ("rows", row_count), ("start", start)]
        return f"{self._search_url}?{urlencode(parameters)}"


def open_url(url: str, downloader: Downloader, builder: RecordBuilder) -> Catalog:
    """A URL that does not name a document is first tried as a CKAN site."""
    try:
        parts = urlsplit(url)
    except ValueError as error:
        raise InvalidRequestError(f"the catalog's URL is invalid: {error}") from None
    if "@" in parts.netloc:
        raise InvalidRequestError("the catalog's URL must not have a user name or a password")
    if _is_search_url(url):
        return _CkanCatalog(url, downloader, builder)
    if parts.query or _DOCUMENT_PATTERN.search(parts.path):
        return _LinkedCatalog(url, downloader, builder)
    try:
        return _CkanCatalog(url, downloader, builder)
    except (RefusedDownloadError, InvalidFileError) as ckan_error:
        try:
            return _LinkedCatalog(url, downloader, builder)
        except (DownloadError, InvalidFileError) as error:
            raise InvalidFileError(
                f"as a CKAN site: {ckan_error}\nas a document: {error}"
            ) from None


def _is_search_url(url: str) -> bool:
    return urlsplit(url).path.rstrip("/").endswith("/package_search")


@contextlib.contextmanager
def _name_invalid_page(url: str) -> Iterator[None]:
    try:
        yield
    except InvalidFileError as error:
        raise InvalidFileError(f"{url}: {error}") from None
