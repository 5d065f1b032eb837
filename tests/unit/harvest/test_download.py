import pytest

from tests.support.catalog_server import TURTLE_PREFIXES, CatalogServer, build_package
from tests.support.http_proxy import HttpProxy
from topicring.files.formats import InvalidFileError
from topicring.harvest import download
from topicring.harvest.catalogs import open_url
from topicring.harvest.datasets import RecordBuilder
from topicring.harvest.download import Downloader, DownloadError

SUCCESS = 200, {}, b"[]"
DATES = {"Date": "Sun, 01 Mar 2026 12:00:00 GMT", "Retry-After": "Sun, 01 Mar 2026 12:00:30 GMT"}


@pytest.fixture
def server():
    with CatalogServer(map(build_package, range(4))) as server:
        yield server


@pytest.fixture
def delays(monkeypatch):
    class Clock:
        sleep = (delays := []).append

    monkeypatch.setattr(download, "time", Clock)
    return Clock.delays


def list_sources(url):
    catalog = open_url(url, Downloader(print), RecordBuilder("en", 16_384))
    return [record.source for record in catalog.fetch_page(catalog.first_url).records]


@pytest.mark.parametrize(
    ("responses", "expected_delays"),
    [
        ([(429, {"Retry-After": "7"}, b"")] * 8, [7] * 8),
        ([(503, DATES, b"")], [30]),
        ([(500, {}, b""), (502, {"Retry-After": "soon"}, b"")], [1, 2]),
        ([(200, {"Content-Length": 100}, b"[]")], [1]),
    ],
)
def test_transient_failure_is_retried(server, delays, responses, expected_delays):
    server.responses["/data.json"] = [*responses, SUCCESS]
    assert list_sources(f"{server.url}/data.json") == []
    assert delays == expected_delays


@pytest.mark.parametrize(
    ("response", "message", "request_count"),
    [
        ((403, {}, b""), "HTTP 403", 1),
        ((500, {}, b""), "in 5 attempts", 5),
        ((429, {"Retry-After": "0"}, b""), "in 21 attempts", 21),
        ((429, {"Retry-After": "86400"}, b""), "delay of 86,400 s", 1),
    ],
)
def test_retries_are_limited(server, delays, response, message, request_count):
    server.responses["/data.json"] = [response]
    with pytest.raises(DownloadError, match=message):
        list_sources(f"{server.url}/data.json")
    assert len(server.paths) == request_count


@pytest.mark.parametrize("path", ["", "/", "/api/3", "/api/3/action/package_search?start=3"])
def test_every_url_of_a_ckan_site_gives_the_same_sources(server, path):
    assert list_sources(server.url + path) == [f"{server.url}/dataset/{n:08x}" for n in range(4)]


def test_filter_of_package_search_is_kept(server):
    url = f"{server.url}/api/3/action/package_search?fq=license_id:cc-by"
    assert list_sources(url) == [f"{server.url}/dataset/{number:08x}" for number in (1, 3)]


def test_url_without_an_extension_may_redirect_to_a_document(server):
    server.responses["/catalog"] = [(302, {"Location": "/catalog.ttl"}, b"")]
    assert len(list_sources(f"{server.url}/catalog")) == 4


def test_link_to_another_host_is_not_followed(server):
    link = f"<> a dcat:Catalog; hydra:next <http://localhost:{server.server_port}/catalog.ttl> ."
    server.responses["/first.ttl"] = [(200, {}, (TURTLE_PREFIXES + link).encode())]
    with pytest.raises(InvalidFileError, match="another host"):
        list_sources(f"{server.url}/first.ttl")
    assert server.paths == ["/first.ttl"]


def test_proxy_is_used_except_for_loopback(server, monkeypatch):
    with HttpProxy({"catalog.test": server.server_address}, "user:secret") as proxy:
        monkeypatch.setenv("http_proxy", f"http://user:secret@{proxy.address}")
        assert list_sources("http://catalog.test")[0] == "http://catalog.test/dataset/00000000"
        request_count = len(proxy.request_heads)
        assert len(list_sources(server.url)) == 4
        assert len(proxy.request_heads) == request_count
