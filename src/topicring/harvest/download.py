"""Downloads a catalog's documents, through the environment's proxy and with retries."""

import email.utils
import http.client
import re
import socket
import ssl
import string
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from email.message import Message
from importlib.metadata import version
from typing import NamedTuple
from urllib.parse import quote

from topicring.harvest.documents import decompress_document, read_bounded
from topicring.model.errors import TopicringError
from topicring.runtime.proxies import ProxyError, ProxySettings

SOCKET_TIMEOUT = 120.0
BACKOFF_DELAYS = 1.0, 2.0, 4.0, 8.0  # Before the retries for which the server names no delay.
MAX_RETRY_COUNT = 20  # Of one document.
MAX_RETRY_DELAY = 900.0

_ACCEPTED_TYPES = (
    "text/turtle, application/rdf+xml, application/ld+json, application/json, */*;q=0.1"
)
_LINK_PATTERN = re.compile(r'<([^<>]*)>((?:"[^"]*"|[^",<])*)')
_RELATION_PATTERN = re.compile(r';\s*rel\s*=\s*("[^"]*"|[^\s;]+)', re.IGNORECASE)


class Download(NamedTuple):
    data: bytes
    url: str  # After any redirection.
    links: dict[str, str]  # The targets in the `Link` headers of RFC 8288, by their relation.
    is_delimited: bool  # Otherwise, a broken connection looks like the end of the data.


class DownloadError(TopicringError):
    """A document of the catalog is unavailable."""


class RefusedDownloadError(DownloadError):
    """The server has answered with a status that a retry would not change."""


class _ProxyHandler(urllib.request.BaseHandler):
    """Chooses the proxy for each request, and so for each redirection."""

    def __init__(self) -> None:
        self._settings = ProxySettings()

    def default_open(self, request: urllib.request.Request) -> None:
        if proxy := self._settings.find_proxy(request.full_url):
            request.set_proxy(proxy.address, "http")
            for name, value in proxy.build_forwarding_headers().items():
                request.add_unredirected_header(name, value)


class Downloader:
    def __init__(self, on_retry: Callable[[str], None]) -> None:
        self._on_retry = on_retry
        self._opener = urllib.request.OpenerDirector()  # The default one also opens FTP and files.
        for handler in (
            _ProxyHandler(),
            urllib.request.HTTPHandler(),
            urllib.request.HTTPSHandler(),
            urllib.request.HTTPRedirectHandler(),
            urllib.request.HTTPErrorProcessor(),
            urllib.request.HTTPDefaultErrorHandler(),
            urllib.request.UnknownHandler(),
        ):
            self._opener.add_handler(handler)
        self._opener.addheaders = [
            ("User-Agent", f"topicring/{version('topicring')}"),
            ("Accept", _ACCEPTED_TYPES),
            ("Accept-Encoding", "gzip"),
        ]

    def download_document(self, url: str) -> Download:
        backoff_delays, retry_count = iter(BACKOFF_DELAYS), 0
        while True:
            try:
                return self._send_request(url)
            except urllib.error.HTTPError as error:
                error.close()
                reason = f"{url} answered with HTTP {error.code}"
                if error.code not in (408, 429) and error.code < 500:
                    raise RefusedDownloadError(reason) from None
                delay = _parse_retry_after(error.headers)
            except (OSError, http.client.HTTPException, ValueError) as error:
                cause = error.reason if isinstance(error, urllib.error.URLError) else error
                reason, delay = f"cannot download {url}: {cause!s:.300}", None
                if _is_permanent(cause):
                    raise DownloadError(reason) from None
            delay = next(backoff_delays, None) if delay is None else delay
            if delay is None or retry_count == MAX_RETRY_COUNT:
                raise DownloadError(f"{reason}, in {retry_count + 1} attempts")
            if delay > MAX_RETRY_DELAY:
                raise DownloadError(f"{reason}, and asks for a delay of {delay:,.0f} s")
            self._on_retry(f"{reason}; retrying in {delay:g} s")
            time.sleep(delay)
            retry_count += 1

    def _send_request(self, url: str) -> Download:
        with self._opener.open(quote(url, string.punctuation), timeout=SOCKET_TIMEOUT) as response:
            is_delimited = response.length is not None or response.chunked
            data = read_bounded(response)
            if response.length:
                raise ConnectionError(f"the response lacks its last {response.length:,} bytes")
            if "gzip" in response.headers.get("Content-Encoding", "").lower():
                data = decompress_document(data)  # The document may be a gzip file too.
            links = _parse_links(response.headers)
            return Download(decompress_document(data), response.url, links, is_delimited)


def _parse_links(headers: Message) -> dict[str, str]:
    links: dict[str, str] = {}
    for target, parameters in _LINK_PATTERN.findall(",".join(headers.get_all("Link", []))):
        if match := _RELATION_PATTERN.search(parameters):
            for relation in match[1].strip('"').lower().split():
                links.setdefault(relation, target.strip())
    return links


def _is_permanent(cause: object) -> bool:
    if isinstance(cause, socket.gaierror):
        return cause.errno == socket.EAI_NONAME
    permanent_types = ssl.SSLCertVerificationError, http.client.InvalidURL, ProxyError
    return isinstance(cause, (*permanent_types, ValueError, str))


def _parse_retry_after(headers: Message) -> float | None:
    """Return the delay in seconds. A date counts from the server's own `Date`."""
    value = headers.get("Retry-After", "").strip()
    if re.fullmatch(r"[0-9]+(\.[0-9]+)?", value):
        return float(value)
    retry_date, date = map(email.utils.parsedate_tz, (value, headers.get("Date", "")))
    if retry_date is None:
        return None
    now = email.utils.mktime_tz(date) if date else time.time()
    return max(0.0, email.utils.mktime_tz(retry_date) - now)
