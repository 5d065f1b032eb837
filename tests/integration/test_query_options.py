"""Query options and batches on a real cluster: through HTTP, both clients and the command."""

import asyncio
import csv
import io
import json

import numpy as np
import pytest
from click.testing import CliRunner

from tests.support.faults.exchange import Exchange
from topicring import AsyncClient, Client, PartialResultWarning
from topicring.cli.query import run_query
from topicring.oracle.distances import compute_distances
from topicring.oracle.filters import count_facet, matches_filter

ROW_COUNT = 9000
FILTERS = [
    None,
    {"metadata.year": {"gte": 2015}, "metadata.tags": {"in": ["t1", "t2"]}},
    {"metadata.number": {"lt": 9}},
    {"source": {"prefix": "=s1"}, "metadata.tags": {"not_in": ["t0"]}},
    {"publisher": "nobody"},
    {"metadata/about/en": {"words": "ICE w7"}, "metadata/tags/1": {"not_in": ["t2"]}},
    {
        "any_of": [
            {"metadata/about/rare": {"exists": True}},
            {"source": "=s5", "metadata.year": 2005},
        ]
    },
]
FACETS = ["source", "metadata.year", "metadata.tags", "metadata/about/en", "metadata.absent"]


class Catalog:
    def __init__(self):
        self.vectors = np.random.default_rng(0).random((ROW_COUNT, 4))
        self.sources = [f"=s{row % 300}" for row in range(ROW_COUNT)]
        self.metadata = [
            {"number": row, "year": 2000 + row % 20, "tags": [f"t{row % 7}", f"t{row % 3}"]}
            | {
                "title": "@SUM(1)",
                "about": {"en": f"Sea-ice W{row % 90}", "rare": [] if row % 500 == 0 else None},
            }
            for row in range(ROW_COUNT)
        ]
        self.ids = []

    def find_hits(self, vector, k, filter=None, distinct=None, max_distance=np.inf):
        distances, hits = compute_distances(self.vectors, vector, "l2").tolist(), {}
        for distance, key, row in sorted(zip(distances, self.ids, range(ROW_COUNT), strict=True)):
            fields = {"publisher": "", "source": self.sources[row], "metadata": self.metadata[row]}
            if len(hits) == k or distance > max_distance:
                break
            if matches_filter(filter or {}, fields):
                hits.setdefault(self.sources[row] if distinct else key, (distance, key))
        return list(hits.values())

    def count_facets(self, vector, k, **options):
        rows = {key: row for row, key in enumerate(self.ids)}
        hit_rows = [rows[key] for _, key in self.find_hits(vector, k, **options)]
        hits = [{"source": self.sources[row], "metadata": self.metadata[row]} for row in hit_rows]
        return len(hits), {key: sorted(count_facet(key, hits), key=repr) for key in FACETS}


def list_counts(answer):
    assert not answer.partial
    counts = {key: [(facet.value, facet.count) for facet in answer.facets[key]] for key in FACETS}
    return answer.total, {key: sorted(pairs, key=repr) for key, pairs in counts.items()}


def list_ranks(answer):
    assert not answer.partial
    return [(hit.distance, hit.id) for hit in answer.results]


async def test_options_and_batches_are_exact(tmp_path):
    catalog = Catalog()
    exchange = await Exchange.create(5, tmp_path / "exchange", dimensions=4)
    try:
        url = exchange.recorder.get_urls()[0]
        async with AsyncClient(url, exchange.recorder.token) as client:
            catalog.ids = await client.register_many(
                catalog.vectors, catalog.sources, catalog.metadata
            )
            await exchange.add_peers(10)
            assert len(await exchange.wait_until_healthy()) == 3
            await check_async_client(client, catalog)
        await check_http(exchange.recorder.session, url, catalog)
        await asyncio.to_thread(check_sync_client, url, catalog)
        await asyncio.to_thread(check_command, url, catalog)
    finally:
        await exchange.close()


async def check_async_client(client, catalog):
    vectors = np.random.default_rng(1).random((2, 4))
    for conditions in FILTERS:
        for others in ({}, {"distinct": "source", "max_distance": 0.3}):
            options = {"filter": conditions, **others}
            answers = await client.query_many(vectors, 30, **options)
            for vector, answer in zip(vectors, answers, strict=True):
                expected = catalog.find_hits(vector, 30, **options)
                assert list_ranks(answer) == expected
                assert list_ranks(await client.query(vector, 30, **options)) == expected
        for k, options in ((4000, {}), (None, {"max_distance": 0.7}), (50, {"max_distance": 0.2})):
            options["filter"] = conditions
            answer = await client.count_facets(vectors[0], k, facets=FACETS, **options)
            assert list_counts(answer) == catalog.count_facets(vectors[0], k, **options)
    # A change of metadata is visible at once, in a row that an index has excluded.
    catalog.metadata[500]["number"] = -1
    await client.register(catalog.vectors[500], catalog.sources[500], catalog.metadata[500])
    answer = await client.query(like=catalog.ids[500], filter=FILTERS[2])
    assert [answer.results[0].id, len(answer.results)] == [catalog.ids[500], 10]


def check_sync_client(url, catalog):
    with Client(url) as client:
        ranks, last_hit = [], None
        while (answer := client.query([0.5] * 4, 1000, after=last_hit)).results:
            ranks += list_ranks(answer)
            last_hit = answer.results[-1]
        assert ranks == catalog.find_hits([0.5] * 4, ROW_COUNT)
        answers = client.query_many(catalog.vectors[:2500], 1)
        assert [answer.results[0].id for answer in answers] == catalog.ids[:2500]
        assert client.query_many([]) == []
        with pytest.warns(PartialResultWarning):
            options = {"k": 1000, "max_ranges": 1, "explain": True}
            answers = [
                client.query([0.5] * 4, **options),
                *client.query_many([[0.5] * 4], **options),
            ]
        for answer in answers:
            [searched] = answer.stats.searched_ranges
            assert answer.partial and searched not in answer.missing_ranges
            assert all(searched.start <= hit.id < (searched.end or "g") for hit in answer.results)
            assert {(call.range, call.round) for call in answer.stats.calls} == {(searched, 1)}
        assert not client.query([0.5] * 4, 1000, max_ranges=3).partial
        answer = client.count_facets(like=catalog.ids[0], k=10_000, facets=FACETS)
        assert list_counts(answer) == catalog.count_facets(catalog.vectors[0], ROW_COUNT)
        with pytest.warns(PartialResultWarning):
            answer = client.count_facets([0.5] * 4, 10_000, facets=[], max_ranges=1)
        assert answer.partial and answer.missing_ranges and 0 < answer.total < ROW_COUNT
        for options in ({}, {"filter": FILTERS[1]}):
            options["fields"] = ["year", "absent"]
            for answer in (
                client.query([0.5] * 4, **options),
                *client.query_many([[0] * 4], **options),
            ):
                assert [list(hit.metadata) for hit in answer.results] == [["year"]] * 20


async def check_http(session, url, catalog):
    async def post_json(path, body):
        async with session.post(url + path, json=body) as response:
            return response.status, await response.json()

    query, after = {"vector": [0.5] * 4}, {"distance": 0, "id": catalog.ids[0]}
    queries = [{"like": catalog.ids[7], "k": 1}, {"vector": [1]}, {"like": "0" * 96}, query]
    queries.append(query | {"distinct": "source", "after": after})
    status, document = await post_json("/v1/query/batch", {"queries": queries})
    codes = [answer.get("error", {}).get("code") for answer in document["answers"]]
    assert (status, codes) == (207, [None, "invalid_request", "not_found", None, "invalid_request"])
    assert document["answers"][0]["results"][0]["id"] == catalog.ids[7]
    assert await post_json("/v1/query/batch", {"queries": []}) == (200, {"answers": []})
    for queries in ([query] * 1001, [query | {"k": 1000}] * 101):
        assert (await post_json("/v1/query/batch", {"queries": queries}))[0] == 413
    for option in (
        {"distinct": "publisher"},
        {"max_distance": -1},
        {"filter": {"year": 1}},
        {"filter": []},
        {"after": {"distance": 0, "id": "0"}},
        {"after": after, "distinct": "source"},
    ):
        status, document = await post_json("/v1/query", query | option)
        assert status == 400
        assert next(iter(option)) in document["error"]["message"]


def check_command(url, catalog):
    arguments = ["--url", url, "0.5,0.5,0.5,0.5", "-k", "1000", "--max-ranges", "1", "--explain"]
    result = CliRunner().invoke(run_query, arguments)
    assert result.exit_code == 3 and "PARTIAL ANSWER" in result.stderr
    assert result.stdout.count("Round") == 2

    def run_command(*arguments):
        result = CliRunner().invoke(run_query, ["0.5,0.5,0.5,0.5", "--url", url, *arguments])
        assert result.exit_code == 0, result.output
        return result.stdout

    filters = "--filter", "metadata.year=2015", "--filter", '{"metadata.number": {"gt": 99}}'
    conditions = {"metadata.year": 2015, "metadata.number": {"gt": 99}}
    options = "--distinct", "source", "--max-distance", "0.2"
    rows = list(csv.DictReader(io.StringIO(run_command(*filters, *options, "--csv"))))
    expected = catalog.find_hits([0.5] * 4, 20, conditions, "source", 0.2)
    assert [(float(row["distance"]), row["id"]) for row in rows] == expected != []
    assert {(row["source"][:3], row["title"]) for row in rows} == {("'=s", "'@SUM(1)")}
    assert json.loads(rows[0]["metadata"])["year"] == 2015
    arguments = "--facet", "source", "--facet", "metadata.year", "-k", "2000", *filters
    total, counts = catalog.count_facets([0.5] * 4, 2000, filter=conditions)
    assert json.loads(run_command(*arguments, "--json"))["total"] == total
    assert f"metadata.year    {total}  2015" in run_command(*arguments)
    rows = list(csv.reader(io.StringIO(run_command(*arguments, "--csv"))))
    expected_rows = [["source", f"'{value}", str(count)] for value, count in counts["source"]]
    assert sorted(rows[1:-1]) == sorted(expected_rows)
    assert "Results: 100." in run_command("--filter", "metadata/about/en=Sea-ice W7", "-k", "999")
    next_page = run_command(*filters, "--ids").split()[-2:]
    hits = json.loads(run_command(*filters, *next_page, "--json"))["results"]
    expected = catalog.find_hits([0.5] * 4, 40, conditions)[20:]
    assert [(hit["distance"], hit["id"]) for hit in hits] == expected
