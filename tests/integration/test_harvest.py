"""`topicring harvest`, from a mock site to real peers with a real model."""

import json

import pytest
from click.testing import CliRunner

from tests.support.catalog_server import SEARCH_PATH, CatalogServer, build_package
from tests.support.client.cluster_client import client
from tests.support.encoder_models import get_model_directory
from topicring import LocalCluster
from topicring.cli.main import main
from topicring.encoder.encoder import Encoder
from topicring.files import text_vectors
from topicring.harvest import download

__all__ = ["client"]

PACKAGE_COUNT = 30
PAGE_SIZE = 8


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(3, encoder=get_model_directory()) as cluster:
        yield cluster


@pytest.fixture
def server():
    with CatalogServer(map(build_package, range(PACKAGE_COUNT)), PAGE_SIZE) as server:
        yield server


@pytest.fixture(params=["", "/catalog.ttl"], ids=["ckan", "dcat"])
def url(request, server):
    return server.url + request.param


@pytest.fixture
def run_harvest(cluster, client, tmp_path, monkeypatch):
    def run_harvest(*arguments, exit_code=0):
        environment = {"TOPICRING_URL": cluster.urls[0], "TOPICRING_TOKEN": cluster.token}
        environment["XDG_CACHE_HOME"] = str(tmp_path / "cache")
        result = CliRunner().invoke(main, ["harvest", *arguments, "--json"], env=environment)
        assert result.exit_code == exit_code, (result.output, result.exception)
        return result.output if exit_code == 1 else json.loads(result.stdout)

    monkeypatch.setattr(download, "BACKOFF_DELAYS", (0,))
    return run_harvest


def list_titles(client):
    return sorted(descriptor.metadata["title"] for descriptor in client.list_descriptors())


def count_writes(report):
    return report["embedded"], report["registered"], report["deleted"]


def test_harvest_writes_only_what_changed(client, server, url, run_harvest, tmp_path):
    assert count_writes(run_harvest(url)) == (PACKAGE_COUNT, PACKAGE_COUNT, 0)
    assert count_writes(run_harvest(url)) == (0, 0, 0)
    # CKAN's pages overlap. Other pages are complete only if a second listing agrees.
    assert (
        server.page_starts == ([0, 7, 14, 21, 28] if url == server.url else [0, 8, 16, 24] * 2) * 2
    )
    server.packages[3]["title"] = "Glacier mass balance"
    del server.packages[20]
    titles = list_titles(client)
    assert count_writes(run_harvest(url, "--dry-run")) == (1, 1, 2)
    assert list_titles(client) == titles
    assert count_writes(run_harvest(url)) == (0, 1, 2)
    assert list_titles(client) == sorted(package["title"] for package in server.packages)
    assert client.query(text="melting ice").results[0].source == f"{server.url}/dataset/00000003"
    assert not list((tmp_path / "cache" / "topicring").iterdir())


def test_harvested_fields_are_facets(client, server, run_harvest):
    server.packages[0]["issued"] = "15.01.2020"
    assert run_harvest(server.url)["omitted_dates"] == 1
    answer = client.count_facets(text="station", k=100, facets=["metadata.licence"])
    counts = {item.value: item.count for item in answer.facets["metadata.licence"]}
    assert counts == {"cc-by": 15, "cc-zero": 15}


def test_guards_of_sync_apply(client, server, run_harvest):
    run_harvest(server.url)
    server.packages[0]["license_id"] = None
    assert "--remove-field 'licence'" in run_harvest(server.url, exit_code=1)
    del server.packages[20:]
    assert "--max-delete 10" in run_harvest(server.url, "--remove-field", "*", exit_code=1)
    assert len(list_titles(client)) == PACKAGE_COUNT
    report = run_harvest(server.url, "--remove-field", "*", "--max-delete", "10")
    assert count_writes(report) == (0, 1, 10)


@pytest.mark.parametrize("response", [(500, {}, b""), (404, {}, b""), (200, {}, b'{"success": t')])
def test_failed_page_writes_nothing_and_is_resumed(client, server, url, run_harvest, response):
    run_harvest(url)
    titles = list_titles(client)
    server.packages[10]["title"] = "Cod"
    server.on_page = lambda start: response if start >= 14 else None
    assert "nothing was written" in run_harvest(url, "--max-delete", "100", exit_code=1)
    assert list_titles(client) == titles
    server.on_page, server.page_starts = lambda start: None, []
    report = run_harvest(url)
    expected = (15, [14, 21, 28]) if url == server.url else (0, [8, 16, 24] * 2)
    assert (report["resumed_records"], [start for start in server.page_starts if start]) == expected
    assert count_writes(report) == (1, 1, 1)


def test_changed_catalog_is_not_resumed(client, server, url, run_harvest):
    server.on_page = lambda start: (500, {}, b"") if start >= 14 else None
    run_harvest(url, exit_code=1)
    server.on_page = lambda start: None
    server.packages[2] |= {"title": "Cod", "metadata_modified": "2026-04-01T00:00:00"}
    assert run_harvest(url)["resumed_records"] == 0
    assert list_titles(client) == sorted(package["title"] for package in server.packages)


def test_interrupted_embedding_is_resumed(server, run_harvest, monkeypatch):
    def embed_once(self, texts):
        monkeypatch.setattr(Encoder, "embed_texts", interrupt)
        return embed_texts(self, texts)

    def interrupt(self, texts):
        monkeypatch.setattr(Encoder, "embed_texts", embed_texts)
        raise KeyboardInterrupt

    embed_texts = Encoder.embed_texts
    monkeypatch.setattr(Encoder, "embed_texts", embed_once)
    monkeypatch.setattr(text_vectors, "_BATCH_ROW_COUNT", 20)
    assert "interrupted" in run_harvest(server.url, exit_code=1)
    assert count_writes(run_harvest(server.url)) == (10, PACKAGE_COUNT, 0)


def test_short_listing_withdraws_nothing(client, server, run_harvest):
    run_harvest(server.url)
    body = json.dumps({"success": True, "result": {"count": PACKAGE_COUNT, "results": []}})
    server.on_page = lambda start: (200, {}, body.encode()) if start == 21 else None
    server.packages[0]["title"] = "Cod"
    report = run_harvest(server.url + SEARCH_PATH, "--max-delete", "100", exit_code=3)
    assert "only 22 of its 30" in report["listing_defect"]
    assert (report["withdrawn"], report["uncovered"]) == (0, 8)
    assert list_titles(client) == sorted(package["title"] for package in server.packages)


@pytest.mark.parametrize("added_count", [0, 1], ids=["other total", "same total"])
def test_change_between_pages_withdraws_nothing(client, server, run_harvest, added_count):
    def change_catalog(start):
        if start == 16:  # A record moves to the page before.
            server.packages[1:] = server.packages[2:] + [build_package(99)] * added_count
            server.on_page = lambda start: None

    run_harvest(url := f"{server.url}/catalog.ttl")
    server.on_page = change_catalog
    report = run_harvest(url, "--max-delete", "100", exit_code=3)
    assert "changed" in report["listing_defect"]
    assert count_writes(report) == (added_count, added_count, 0)
    assert count_writes(run_harvest(url)) == (0, 0, 1)
    assert list_titles(client) == sorted(package["title"] for package in server.packages)


def test_ckan_site_that_changes_between_all_pages_loses_only_deleted_datasets(
    client, server, run_harvest
):
    def change_catalog(start):
        if start and len(server.page_starts) % 2:
            server.packages[1:] = [
                *server.packages[2:],
                build_package(100 + len(server.page_starts)),
            ]

    run_harvest(server.url)
    deleted_title = server.packages.pop(25)["title"]
    titles = {package["title"] for package in server.packages}
    server.on_page = change_catalog
    assert run_harvest(server.url)["withdrawn"] == 1
    assert deleted_title not in list_titles(client)
    assert titles <= set(list_titles(client))
    server.on_page = lambda start: None
    run_harvest(server.url, "--max-delete", "100")
    assert list_titles(client) == sorted(package["title"] for package in server.packages)


def test_mentioned_source_is_named_and_stays(client, run_harvest, tmp_path):
    path = tmp_path / "data.json"
    entries = [{"identifier": name, "title": name} for name in ("Cod", "Ice")]
    path.write_text(json.dumps({"dataset": entries}))
    run_harvest(str(path))
    path.write_text(json.dumps({"dataset": entries[:1], "archive": entries[1:]}))
    report = run_harvest(str(path), "--max-delete", "100", exit_code=3)
    assert (report["mentioned_sources"], list_titles(client)) == (["Ice"], ["Cod", "Ice"])


def test_dataset_keeps_the_landing_page_that_is_its_source(client, run_harvest, tmp_path):
    path = tmp_path / "dataset.jsonld"
    dataset = {"@context": "https://schema.org", "@type": "Dataset", "name": "Cod"}
    path.write_text(json.dumps(dataset := dataset | {"url": "https://data.example/cod"}))
    run_harvest(str(path))
    path.write_text(json.dumps(dataset | {"identifier": "doi:10.5555/cod"}))
    assert count_writes(run_harvest(str(path))) == (0, 0, 0)


def test_invalid_record_keeps_its_published_version(client, server, url, run_harvest):
    run_harvest(url)
    server.packages[5]["title"] = None
    del server.packages[6]
    report = run_harvest(url, exit_code=3)
    source = f"{server.url}/dataset/00000005"
    assert report["invalid_records"] == [{"source": source, "error": "it has no title"}]
    assert {"Station 5", "Station 6"} & set(list_titles(client)) == {"Station 5"}


def test_ambiguous_or_unidentified_record_keeps_the_published_ones(client, run_harvest, tmp_path):
    path = tmp_path / "data.json"
    entries = [{"identifier": name, "title": name} for name in ("Cod", "Ice", "Snow")]
    path.write_text(json.dumps({"dataset": entries}))
    run_harvest(str(path))
    changes = [{"identifier": "Ice", "title": "Frost"}, {"title": "Snow"}]
    path.write_text(json.dumps({"dataset": [entries[0], *entries[:2], *changes]}))
    report = run_harvest(str(path), "--max-delete", "100", exit_code=3)
    assert [record["source"] for record in report["invalid_records"]] == [None, "Ice"]
    assert list_titles(client) == ["Cod", "Ice", "Snow"]
