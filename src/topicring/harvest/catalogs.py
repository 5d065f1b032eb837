"""The pages of a catalog: a file, a CKAN site, or a document that may link to its next page."""

import bisect
import contextlib
import re
from collections.abc import Iterator
from typing import IO, Any, Protocol
from urllib.parse import parse_qsl, quote, unquote, urlencode, urljoin, urlsplit

from topicring.files.formats import InvalidFileError
from topicring.harvest.datasets import Page, RecordBuilder
from topicring.harvest.documents import (
    decode_json,
    decompress_document,
    get_search_result,
    parse_document,
    read_bounded,
)
from topicring.harvest.download import Download, Downloader, DownloadError, RefusedDownloadError
from topicring.harvest.json_catalogs import read_packages
from topicring.model.errors import InvalidRequestError

CKAN_PAGE_SIZE = 1_000  # CKAN's default limit. A site with a lower one returns fewer.

_MAX_SEARCH_COUNT = 32  # For one page. Each step back doubles.
_MAX_CONFIRMATION_COUNT = 2  # Further downloads of one page.
_LENGTH_DEFECT = "the catalog has no Content-Length, and its length changed between downloads"
_API_PATTERN = re.compile(r"(/api(/3)?(/action(/package_search)?)?)?\Z")
_DOCUMENT_PATTERN = re.compile(r"\.(json|jsonld|rdf|xml|ttl|n3|nt|gz)\Z", re.IGNORECASE)
_PROBE_DEFECT = "the URL may be a CKAN site whose API is down; if it is none, append ? to it"


class Catalog(Protocol):
    first_url: str

    def fetch_page(self, url: str) -> Page: ...

    def get_version(self) -> object:
        """Return a value that any change to the catalog changes, or None if there is none."""


class FileCatalog:
    first_url = ""

    def __init__(self, stream: IO[bytes], builder: RecordBuilder) -> None:
        self._stream = stream
        self._builder = builder

    def fetch_page(self, url: str) -> Page:
        page = parse_document(decompress_document(read_bounded(self._stream)), None, self._builder)
        if page.next_url:
            raise InvalidFileError(
                f"it is one page of a catalog, whose next is {page.next_url:.200}; "
                "pass the catalog's URL"
            )
        return page

    def get_version(self) -> object:
        return None


class _LinkedCatalog:
    def __init__(
        self, url: str, downloader: Downloader, builder: RecordBuilder, defect: str | None = None
    ) -> None:
        self.first_url = url
        self._defect = defect
        self._downloader = downloader
        self._builder = builder
        self._hosts = {urlsplit(url).hostname}
        self._unread_pages = {url: self._download_page(url)}

    def fetch_page(self, url: str) -> Page:
        return self._unread_pages.pop(url, None) or self._download_page(url)

    def get_version(self) -> object:
        return None

    def _download_page(self, url: str) -> Page:
        with _name_invalid_page(url):
            page, (_, final_url, links, _) = self._download_whole_page(url)
            self._hosts.add(urlsplit(final_url).hostname)
            previous_link = "Link" if links.keys() & {"prev", "previous"} else None
            page = page._replace(
                next_url=page.next_url or links.get("next"),
                previous_link=page.previous_link or previous_link,
                defect=page.defect or self._defect,
            )
            if page.next_url is None:
                return page
            try:
                parts = urlsplit(urljoin(final_url, page.next_url))
            except ValueError as error:
                raise InvalidFileError(f"its link to the next page is invalid: {error}") from None
            if parts.scheme not in ("http", "https") or parts.hostname not in self._hosts:
                raise InvalidFileError(f"its next page is on another host: {page.next_url:.200}")
            return page._replace(next_url=parts.geturl())

    def _download_whole_page(self, url: str) -> tuple[Page, Download]:
        """Turtle without a length can lose its end unnoticed, so two responses must be as long.

        Their bytes may differ, in timestamps and in the order of the statements.
        """
        longest = self._downloader.download_document(url)
        page = parse_document(longest.data, longest.url, self._builder)
        if longest.is_delimited or page.is_delimited:
            return page, longest
        for _ in range(_MAX_CONFIRMATION_COUNT):
            download = self._downloader.download_document(url)
            if len(download.data) == len(longest.data):
                return page, longest
            if len(download.data) > len(longest.data):
                longest, page = download, parse_document(download.data, download.url, self._builder)
        return page._replace(defect=page.defect or _LENGTH_DEFECT), longest


class _CkanCatalog:
    """Pages are in the order of the ids, which an edit does not change.

    A page starts at the last id of the previous one, which is the fragment of its URL. If deletions
    have shifted the records, it is requested again at a lower offset. So a record that exists
    during the whole listing is in it, whatever else changes.

    That holds only if no page omits a record. So all pages but the last must have one length.
    """

    def __init__(self, url: str, downloader: Downloader, builder: RecordBuilder) -> None:
        parts = urlsplit(url)
        self._downloader = downloader
        self._builder = builder
        self._site_url = (
            f"{parts.scheme}://{parts.netloc}{_API_PATTERN.sub('', parts.path.rstrip('/'))}"
        )
        self._search_url = f"{self._site_url}/api/3/action/package_search"
        if _is_search_url(url):
            self._search_url = parts._replace(query="", fragment="").geturl()
        parameters = parse_qsl(parts.query)
        self._filters = [item for item in parameters if item[0] not in ("rows", "start", "sort")]
        self._page_size = dict(parameters).get("rows", CKAN_PAGE_SIZE)
        self._page_lengths: set[int] = set()  # Of the responses that do not reach the total.
        self._max_page_length = 0
        self.first_url = self._format_page_url(0)
        latest_url = self._format_url("metadata_modified desc", 1, 0)
        packages, total = self._search_packages(latest_url)
        self._latest_change = total, packages

    def fetch_page(self, url: str) -> Page:
        url, _, fragment = url.partition("#")
        next_start, last_id, step = int(url.rpartition("=")[2]), unquote(fragment), 1
        for _ in range(_MAX_SEARCH_COUNT):
            packages, total = self._search_packages(self._format_page_url(start := next_start))
            ids, stop = _list_sorted_ids(packages), start + len(packages)
            self._page_lengths.update([len(packages)] if stop < total else ())
            self._max_page_length = max(self._max_page_length, len(packages))
            is_continuous = bool(ids) and (not start or ids[0] <= last_id)
            if last_id and start and not is_continuous and (ids or start >= total):
                next_start, step = max(0, min(start, total) - step), 2 * step
            elif last_id and len(ids) > 1 and ids[-1] <= last_id and stop < total:
                next_start = stop - 1
            else:
                break
        next_url = self._format_page_url(stop) if packages and stop < total else None
        if next_url and len(ids) > 1 and is_continuous:
            next_url = f"{self._format_page_url(stop - 1)}#{quote(ids[-1])}"
        is_continuous &= self._page_lengths <= {self._max_page_length}
        packages = packages[bisect.bisect(ids, last_id) :]
        page = read_packages(packages, total, self._site_url, self._builder)
        return page._replace(next_url=next_url, is_continuous=is_continuous)

    def _search_packages(self, url: str) -> tuple[list[Any], int]:
        with _name_invalid_page(url):
            return get_search_result(decode_json(self._downloader.download_document(url).data))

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
    if "?" in url or _DOCUMENT_PATTERN.search(parts.path):
        return _LinkedCatalog(url, downloader, builder)
    try:
        return _CkanCatalog(url, downloader, builder)
    except (DownloadError, InvalidFileError) as ckan_error:
        # The root of a CKAN site can answer with DCAT, whose sources may differ from the API's.
        is_refused = isinstance(ckan_error, RefusedDownloadError | InvalidFileError)
        try:
            return _LinkedCatalog(url, downloader, builder, None if is_refused else _PROBE_DEFECT)
        except (DownloadError, InvalidFileError) as error:
            raise InvalidFileError(
                f"as a CKAN site: {ckan_error}\nas a document: {error}"
            ) from None


def _list_sorted_ids(packages: list[Any]) -> list[str]:
    """Return [] unless each package has an id, and the site has sorted by it."""
    ids = [package.get("id") if isinstance(package, dict) else None for package in packages]
    texts = [text for text in ids if isinstance(text, str) and text and text.isprintable()]
    return texts if sorted(texts) == ids else []


def _is_search_url(url: str) -> bool:
    return urlsplit(url).path.rstrip("/").endswith("/package_search")


@contextlib.contextmanager
def _name_invalid_page(url: str) -> Iterator[None]:
    try:
        yield
    except InvalidFileError as error:
        raise InvalidFileError(f"{url}: {error}") from None
