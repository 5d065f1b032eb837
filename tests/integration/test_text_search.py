"""Publishing and searching in words, against real peers and a real model."""

import csv
import json
import urllib.error
import urllib.request

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from click.testing import CliRunner
from playwright.sync_api import expect

from tests.support.browser import launch_browser
from tests.support.client.cluster_client import client
from tests.support.encoder_models import get_model_directory, link_model, require_hub
from topicring import AsyncClient, Client, InvalidRequestError, LocalCluster, UnavailableError
from topicring.cli.demo_text_data import list_text_rows
from topicring.cli.main import main
from topicring.cluster.manifest import build_manifest
from topicring.encoder.encoder import Encoder, load_encoder
from topicring.model.manifest import MIN_SAMPLE_ROWS

__all__ = ["client"]

ROWS = list_text_rows()[::10]
TEXT_OPTIONS = ("--text-column", "title", "--text-column", "description")


def write_catalog(path, rows, header=("source", "title", "description")):
    with path.open("w", newline="") as file:
        csv.writer(file).writerows([header, *rows])
    return str(path)


@pytest.fixture(scope="module", params=[384, 16])
def cluster(request, tmp_path_factory):
    options = {"encoder": get_model_directory()}
    if request.param < 384:
        path = tmp_path_factory.mktemp("sample") / "texts.csv"
        write_catalog(path, [row[1:] for row in list_text_rows()], ("title", "description"))
        options |= {"dimensions": request.param, "sample": path}
        options["text_columns"] = ("title", "description")
    with LocalCluster(3, **options) as cluster:
        yield cluster


@pytest.fixture
def run_command(cluster, client):
    def run_command(*arguments, exit_code=0):
        environment = {"TOPICRING_URL": cluster.urls[0], "TOPICRING_TOKEN": cluster.token}
        result = CliRunner().invoke(main, [*arguments, "--json"], env=environment)
        assert result.exit_code == exit_code, result.output
        return result.output if exit_code else json.loads(result.stdout)

    return run_command


@pytest.fixture
def use_other_machine(monkeypatch):
    """Make every later embedding of this process differ, as on another machine."""
    project_embeddings = Encoder.project_embeddings
    return lambda: monkeypatch.setattr(
        Encoder, "project_embeddings", lambda self, rows: project_embeddings(self, rows) + 1e-3
    )


def post_query(url, body):
    try:
        response = urllib.request.urlopen(f"{url}/v1/query", json.dumps(body).encode())
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return response.status, json.load(response)


def list_ids(client):
    return {descriptor.source: descriptor.id for descriptor in client.list_descriptors()}


async def test_every_interface_returns_the_models_own_nearest(
    cluster, client, run_command, tmp_path
):
    catalog = write_catalog(tmp_path / "catalog.csv", ROWS)
    assert run_command("import", catalog, *TEXT_OPTIONS)["embedded"] == len(ROWS)
    text = "how fast are the glaciers melting"
    encoder = load_encoder(client.get_exchange().encoder)
    vectors = encoder.embed_texts([f"{row.title}\n{row.description}" for row in ROWS])
    similarities = vectors @ encoder.embed_text(text) / np.linalg.norm(vectors, axis=1)
    expected = [ROWS[index].source for index in np.argsort(-similarities)[:20]]

    status, body = post_query(cluster.urls[1], {"text": text})  # This peer's first text.
    assert (status, [hit["source"] for hit in body["results"]]) == (200, expected)
    if encoder.spec.projection is None:
        assert body["results"][0]["metadata"]["title"].startswith("Glacier mass balance")
    assert [hit["source"] for hit in run_command("query", "--text", text)["results"]] == expected
    async with AsyncClient(cluster.urls) as async_client:
        answers = [await async_client.query(text=text), client.query(text=text)]
    answers += client.query_many(texts=[text] * 60)
    assert all([hit.source for hit in answer.results] == expected for answer in answers)

    first = client.query(text=text, k=10)
    second = client.query(first.vector, k=10, after=first.results[-1])
    assert [hit.source for hit in first.results + second.results] == expected
    assert second.vector is None


def test_export_moves_to_a_refitted_exchange_with_the_same_encoder(
    cluster, client, run_command, tmp_path
):
    rows = list_text_rows()[:MIN_SAMPLE_ROWS]
    run_command("import", write_catalog(tmp_path / "catalog.csv", rows), *TEXT_OPTIONS)
    export_path, text = str(tmp_path / "export.parquet"), "how fast are the glaciers melting"
    run_command("export", "--output", export_path)
    with LocalCluster(3, encoder=cluster.exchange_dir, sample=export_path) as refitted:
        run_command("import", export_path, "--url", refitted.urls[0], "--token", refitted.token)
        with Client(refitted.urls) as new_client:
            assert new_client.get_exchange().encoder == client.get_exchange().encoder
            assert list_ids(new_client).keys() == {row[0] for row in rows}
            for source, *cells in rows[:10]:
                hits = new_client.query(text="\n".join(cells), k=10).results
                assert source in [hit.source for hit in hits]
            old_hits, new_hits = (c.query(text=text).results for c in (client, new_client))
    assert [hit.source for hit in new_hits] == [hit.source for hit in old_hits]
    with pytest.raises(InvalidRequestError, match="as in the exchange"):
        build_manifest({"encoder": cluster.exchange_dir, "dimensions": 8, "sample": export_path})


def test_page_searches_in_words(cluster, client, run_command, tmp_path):
    catalog = write_catalog(tmp_path / "catalog.csv", ROWS)
    run_command("import", catalog, *TEXT_OPTIONS, "--metadata-column", "description")
    text = "<b>whales</b> & dolphins"
    hits = client.query(text=text).results
    with launch_browser() as browser:
        page, errors = browser.new_page(), []
        page.on("pageerror", lambda error: errors.append(error))
        page.goto(cluster.urls[0])
        expect(page.get_by_role("searchbox")).to_be_focused()
        expect(page.get_by_role("slider")).to_have_count(0)
        page.keyboard.type(f"{text}\n")
        for _ in range(2):
            titles = page.locator("#results .title")
            expect(titles).to_have_text([hit.metadata["title"] for hit in hits])
            expect(page.get_by_role("searchbox")).to_have_value(text)
            page.reload()
        first = page.locator("#results li").first
        expect(first.locator(".summary")).to_have_text(hits[0].metadata["description"])
        expect(first.locator(".description .muted")).to_have_text("local")
        expect(first.get_by_role("link")).to_have_attribute("href", hits[0].source)

        page.get_by_role("button", name="Add a metadata condition").click()
        page.locator(".condition input").first.fill("title")
        page.locator(".condition select").select_option("≥")
        page.locator(".condition input").last.fill("2015")
        page.get_by_role("button", name="Search", exact=True).click()
        expect(page.locator("#outdated")).to_be_hidden()
        expect(page.locator("#error")).to_be_hidden()
        assert errors == []


@pytest.mark.parametrize("command", ["sync", "import"])
def test_texts_that_the_model_does_not_distinguish_are_one_descriptor(
    client, run_command, tmp_path, command
):
    rows = [("ice", "Survey", text) for text in ("Sea ice", "sea ice", "SEA ICE")]
    run_command(command, write_catalog(tmp_path / "catalog.csv", rows), *TEXT_OPTIONS)
    (descriptor,) = client.list_descriptors()
    run_command(command, write_catalog(tmp_path / "catalog.csv", rows[::-1]), *TEXT_OPTIONS)
    assert list(client.list_descriptors()) == [descriptor]


def test_demo_verifies_a_search_in_words():
    require_hub()
    result = CliRunner().invoke(main, ["demo", "--text"])
    assert (result.exit_code, result.output.count("match brute force")) == (0, 2), result.output
    assert "Glacier mass balance, Norway" in result.output


@pytest.mark.parametrize(
    ("body", "message"),
    [
        ({"text": " "}, "non-blank"),
        ({"text": "ice", "like": "0" * 96}, "both like and text"),
        ({"text": "ice", "after": {"distance": 0, "id": "0" * 96}}, "first page's vector"),
    ],
)
def test_invalid_text_query_is_refused(cluster, body, message):
    status, response = post_query(cluster.urls[0], body)
    assert status == 400
    assert message in response["error"]["message"]


@pytest.mark.parametrize("row_count", [5, 40], ids=["lookups", "listing"])
def test_sync_on_another_machine_embeds_only_changed_texts(
    client, run_command, tmp_path, use_other_machine, row_count
):
    rows = ROWS[:row_count]
    catalog = write_catalog(tmp_path / "catalog.csv", rows)
    run_command("sync", catalog, *TEXT_OPTIONS)
    ids = list_ids(client)
    use_other_machine()
    report = run_command("sync", catalog, *TEXT_OPTIONS, "--exact-vectors")
    assert (report["embedded"], report["registered"], report["deleted"]) == (0, 0, 0)
    assert run_command("import", catalog, *TEXT_OPTIONS)["embedded"] == 0

    report = run_command("sync", catalog, *TEXT_OPTIONS, "--metadata-column", "description")
    assert (report["embedded"], report["registered"], list_ids(client)) == (0, row_count, ids)

    write_catalog(tmp_path / "catalog.csv", [rows[0]._replace(description="Moths."), *rows[1:]])
    report = run_command("sync", catalog, *TEXT_OPTIONS, "--metadata-column", "description")
    assert (report["embedded"], report["registered"], report["deleted"]) == (1, 1, 1)


def test_import_of_texts_lists_the_publisher_once(run_command, tmp_path, monkeypatch):
    def record_listing(self, **options):
        listings.append(options)
        return list_descriptors(self, **options)

    list_descriptors, listings = Client.list_descriptors, []
    catalog = write_catalog(tmp_path / "catalog.csv", ROWS[:40])
    run_command("import", catalog, *TEXT_OPTIONS)
    monkeypatch.setattr(Client, "list_descriptors", record_listing)
    assert run_command("import", catalog, *TEXT_OPTIONS)["embedded"] == 0
    assert len(listings) == 1


def test_sync_downloads_only_the_descriptors_of_changed_sources(
    client, run_command, tmp_path, use_other_machine, monkeypatch
):
    def record_ids(self, ids, **options):
        fetched_ids.extend(ids)
        return get_many(self, ids, **options)

    def run_sync(*rows):
        fetched_ids.clear()
        path = write_catalog(tmp_path / "catalog.csv", rows, ("source", "title", "note"))
        report = run_command("sync", path, "--text-column", "title", "--metadata-column", "note")
        return report["embedded"], report["registered"], report["deleted"], len(fetched_ids)

    get_many, fetched_ids = Client.get_many, []
    monkeypatch.setattr(Client, "get_many", record_ids)
    monkeypatch.delattr(Client, "list_descriptors")
    rows = [("urn:a", "Ice", "x"), ("urn:a", "Fish", "x"), ("urn:b", "Moths", "x")]
    assert run_sync(*rows) == (3, 3, 0, 0)
    use_other_machine()
    assert run_sync(*rows) == (0, 0, 0, 0)
    assert run_sync(*rows, rows[0]) == (0, 0, 0, 2)
    assert run_sync(rows[0], ("urn:a", "Snow", "x"), rows[2]) == (1, 1, 1, 2)
    with pytest.raises(AssertionError, match="rows 2 and 5 have the same source and vector"):
        run_sync(rows[0], ("urn:a", "Snow", "x"), rows[2], ("urn:a", "Ice", "other"))
    monkeypatch.undo()


def test_formats_and_exports_give_the_same_text_digest(client, run_command, tmp_path):
    records = [
        {"source": "urn:a", "title": "Ice", "keywords": ["snow", "frost"]},
        {"source": "urn:b", "title": "Fish"},
    ]
    options = ("--text-column", "title", "--text-column", "keywords")
    (tmp_path / "a.jsonl").write_text("".join(json.dumps(record) + "\n" for record in records))
    pq.write_table(pa.Table.from_pylist(records), tmp_path / "a.parquet")
    cells = [("urn:a", " Ice", "snow\r\nfrost"), ("urn:b", "Fish", "")]
    write_catalog(tmp_path / "a.csv", cells, ("Source", "Title", "Keywords"))
    assert run_command("sync", f"{tmp_path}/a.jsonl", *options)["embedded"] == 2
    run_command("export", "--output", f"{tmp_path}/export.parquet")
    client.delete_many(list_ids(client).values())
    run_command("import", f"{tmp_path}/export.parquet")
    for name in ("a.parquet", "a.csv"):
        report = run_command("sync", f"{tmp_path}/{name}", *options)
        assert (report["embedded"], report["unchanged"]) == (0, 2)


@pytest.mark.parametrize(
    ("content", "options", "message"),
    [
        ("source,title\nurn:a,Ice\nurn:b, \n", "--text-column title", "row 3, column 'title'"),
        ("source,title\nurn:a,Ice\n", "--text-column abstract", "'abstract' is missing"),
        ("source,title\nurn:a,Ice\n", "", "pass --text-column"),
        ('source,title\nurn:a,"Ice\nurn:b,Fish"\n', "--text-column title", "quot"),
    ],
)
def test_invalid_file_writes_nothing(client, run_command, tmp_path, content, options, message):
    (tmp_path / "a.csv").write_text(content)
    assert message in run_command("import", f"{tmp_path}/a.csv", *options.split(), exit_code=1)
    assert not list_ids(client)


async def test_registering_a_text_replaces_the_source_and_keeps_an_unchanged_vector(
    cluster, client, run_command, use_other_machine
):
    first_id = client.register(text="sea ice", source="urn:a", metadata={"title": "Ice"})
    use_other_machine()
    arguments = ("register", "--source", "urn:a", "--text")
    assert run_command(*arguments, "sea ice", "--title", "Sea ice")["id"] == first_id
    assert "title" in run_command(*arguments, "cod", exit_code=1)
    async with AsyncClient(cluster.urls, cluster.token) as async_client:
        second_id = await async_client.register(text="cod", source="urn:a")
    assert list_ids(client) == {"urn:a": second_id} != {"urn:a": first_id}
    with pytest.raises(InvalidRequestError, match="declares none"):
        client.register(client.get(second_id).vector, "urn:b")


def test_peer_with_an_altered_model_refuses_text_and_answers_vectors(tmp_path):
    model = link_model(tmp_path / "model")
    sample = [row.title for row in list_text_rows()]
    with LocalCluster(3, encoder=model, dimensions=4, sample=sample) as cluster:
        (model / "tokenizer.json").unlink()
        (model / "tokenizer.json").write_text("{}")
        with Client(cluster.urls) as client:
            with pytest.raises(UnavailableError, match=r"tokenizer\.json .* pins"):
                client.query(text="ice", timeout=4)
            assert not client.query([1, 0, 0, 0]).partial


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ("--dimensions 16", "pass --sample and --text-column"),
        ("--metric l2", "omit metric"),
        ("--text-column title", "--sample file"),
    ],
)
def test_init_refuses_options_that_the_encoder_cannot_honour(tmp_path, options, message):
    arguments = ["init", "--exchange-dir", f"{tmp_path}/exchange", *options.split()]
    result = CliRunner().invoke(main, [*arguments, "--encoder", str(get_model_directory())])
    assert result.exit_code == 1
    assert message in result.output
    assert not (tmp_path / "exchange").exists()


@pytest.mark.parametrize("uses_sync", [False, True])
def test_vector_with_copied_metadata_is_not_taken_for_that_of_the_text(
    client, run_command, tmp_path, uses_sync
):
    rows = ROWS[:8]
    catalog = write_catalog(tmp_path / "catalog.csv", rows)
    run_command("sync", catalog, *TEXT_OPTIONS)
    client.topic_space = client.get_exchange().topic_space
    expected = {item.source: item.vector for item in client.list_descriptors()}
    for item in list(client.list_descriptors()):
        client.register([-value for value in item.vector], item.source, item.metadata)
    if uses_sync:
        run_command("sync", catalog, *TEXT_OPTIONS)
    else:
        for row in rows:
            client.register(text=f"{row.title}\n{row.description}", source=row.source)
    items = list(client.list_descriptors())
    assert len(items) == len(rows)
    assert all(np.allclose(item.vector, expected[item.source], atol=1e-4) for item in items)
