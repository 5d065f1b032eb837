"""A catalog's structure changes between two harvests, and some of its records become invalid."""

import copy
import json
import random
from pathlib import Path
from types import SimpleNamespace
from urllib.parse import parse_qsl, urlsplit

import pytest

from tests.support.catalog_server import CatalogServer, build_package
from tests.support.open_bugs import mark_open_bug
from tests.unit.harvest.generated_catalogs import (
    INVALID_JSON_FIELDS,
    SITE,
    build_data_json,
    build_dcat,
    build_schema_org,
)
from tests.unit.harvest.mirror import Mirror, encode_document
from topicring.harvest.download import Download

SEED_COUNT = 150
BUILDERS = build_data_json, build_schema_org, build_dcat
ODD_KEYS = "@id", "id", "@type", "@value", "@language", "@set", "@reverse", "@graph", "en", "\udc00"
ODD_VALUES = None, True, 0, 1e308, float("inf"), "", " ", "N/A", "\0", "\ud83c", "2020/P9999999999Y"


@pytest.fixture
def server():
    with CatalogServer() as server:
        yield server


def get_titles(mirror, sources):
    return {source: mirror.metadata.get(source, {}).get("title") for source in sources}


@pytest.mark.parametrize("build_site", BUILDERS)
def test_only_deleted_datasets_are_withdrawn_and_every_valid_one_is_published(server, build_site):
    for seed in range(SEED_COUNT):
        rng, mirror = random.Random(seed), Mirror()
        sources = [f"{SITE}/dataset/{index}" for index in range(rng.randint(5, 20))]
        first_site = rng.choice(BUILDERS)(rng, {source: f"Old {source}" for source in sources}, ())
        server.responses = first_site.responses
        mirror.harvest_url(f"{server.url}/page-0.json")
        assert set(sources) - first_site.unread_sources == mirror.metadata.keys(), seed
        old_titles = get_titles(mirror, sources)

        deleted_source = sources.pop(rng.randrange(len(sources)))
        titles = {source: f"New {source}" for source in [*sources, f"{SITE}/dataset/new"]}
        invalid_sources = set(rng.sample(sources, rng.randint(0, 3)))
        site = build_site(rng, titles, invalid_sources)
        server.responses = site.responses
        listing = mirror.harvest_url(f"{server.url}/page-0.json")
        kept_sources = invalid_sources | site.unread_sources
        expected = titles | {source: old_titles.get(source) for source in kept_sources}
        assert get_titles(mirror, titles) == expected, seed
        assert site.is_complete == (listing.defect is None), (seed, listing.defect)
        if site.is_complete:
            assert deleted_source not in mirror.metadata, seed
            named_sources = {source for source, _ in listing.invalid_records}
            assert (
                named_sources | listing.mentioned_sources >= kept_sources & mirror.metadata.keys()
            ), seed


def build_odd_value(rng, keys):
    match rng.randrange(4):
        case 0:
            return [build_odd_value(rng, keys) for _ in range(rng.randrange(3))]
        case 1:
            return {rng.choice(keys): build_odd_value(rng, keys) for _ in range(rng.randrange(3))}
    return rng.choice(ODD_VALUES)


def list_objects(value):
    children = (
        value.values() if isinstance(value, dict) else value if isinstance(value, list) else ()
    )
    return [value] * isinstance(value, dict) + [
        item for child in children for item in list_objects(child)
    ]


@pytest.mark.parametrize("name", ["data.json", "package_search.json", "schema.json", "dcat.jsonld"])
def test_any_value_in_one_record_leaves_the_other_published(name):
    sample = json.loads((Path(__file__).parent / "catalogs" / name).read_bytes())
    for seed in range(5 * SEED_COUNT):
        rng, document = random.Random(seed), copy.deepcopy(sample)
        record = next(
            item
            for item in list_objects(document)
            if "https://data.example/dataset/ice" in item.values()
        )
        objects = list_objects(record)
        keys = [*ODD_KEYS, *(key for item in objects for key in item if key != "@context")]
        for _ in range(3):
            rng.choice(objects)[rng.choice(keys)] = build_odd_value(rng, keys)
        mirror = Mirror()
        mirror.harvest_file(document)
        assert mirror.metadata["https://data.example/dataset/cod"]["title"] == "Cod", seed


def test_ckan_site_that_changes_between_pages_loses_no_lasting_dataset(server):
    withdrawal_count = 0
    for seed in range(SEED_COUNT):
        rng, mirror = random.Random(seed), Mirror()
        numbers = rng.sample(range(1_000), 200)
        packages = server.packages = list(map(build_package, sorted(numbers[:30])))
        server.max_page_size, server.on_page = rng.randint(4, 12), lambda start: None
        mirror.harvest_url(server.url)
        deleted_id = packages.pop(rng.randrange(len(packages)))["id"]
        for package in packages:
            package["title"] = "New"
        invalid_package = rng.choice(packages)
        invalid_package |= rng.choice(INVALID_JSON_FIELDS[:2])
        initial_ids = {package["id"] for package in packages}

        def change_catalog(start, rng=rng, packages=packages, numbers=numbers):
            for _ in range(rng.choice([0, 0, 1, 3]) if len(numbers) > 33 else 0):
                if rng.random() < 0.5 and len(packages) > 5:
                    del packages[rng.randrange(len(packages))]
                else:
                    packages.append(build_package(numbers.pop()))
            packages.sort(key=lambda item: item["id"])

        server.on_page = change_catalog
        mirror.harvest_url(server.url)
        for package in packages:
            if package["id"] in initial_ids:
                title = mirror.metadata[f"{server.url}/dataset/{package['id']}"]["title"]
                assert (title == "New") == (package is not invalid_package), seed
        withdrawal_count += f"{server.url}/dataset/{deleted_id}" not in mirror.metadata
    assert withdrawal_count > SEED_COUNT // 2


def build_description(rng, version):
    """Return the properties of one version of a dataset. Any may have two values."""
    values = {
        "name": lambda text: f"Rain {text}",
        "license": lambda text: f"https://licence.example/{text}",
        "url": lambda text: f"{SITE}/{text}",
        "identifier": lambda text: {"@type": "PropertyValue", "value": text},
        "temporalCoverage": lambda text: f"20{text}",
    }
    return {
        key: [build_value(f"{version}{index}") for index in range(rng.randint(1, 2))]
        for key, build_value in values.items()
    }


def test_repeated_iri_is_invalid_only_if_its_descriptions_differ():
    for seed in range(2 * SEED_COUNT):
        rng, mirror = random.Random(seed), Mirror()
        node, fields = {"@type": "Dataset", "@id": "a"}, build_description(rng, 1)
        nodes = [node | fields] * rng.randint(1, 3) + [node] * rng.randint(0, 1)
        nodes += [node | {"name": fields["name"][0]}] * rng.randint(0, 1)
        if is_copied := rng.random() < 0.5:
            changed_field = rng.choice(list(build_description(rng, 2).items()))
            nodes.append(node | fields | dict([changed_field]))
        nodes = [dict(rng.sample(list(item.items()), len(item))) for item in nodes]
        rng.shuffle(nodes)
        listing = mirror.harvest_file({"@context": "https://schema.org", "@graph": nodes})
        assert bool(listing.invalid_records) == is_copied != bool(mirror.metadata), seed


class UnreliableCkanSite:
    """A downloader. The site changes between requests, and a page may omit a package."""

    def __init__(self, rng):
        self.ids = {self.create_id(rng) for _ in range(rng.randint(8, 20))}
        self.lasting_ids, self._page_size, self._rng = set(self.ids), rng.randint(3, 8), rng

    @staticmethod
    def create_id(rng):
        return f"{rng.getrandbits(24):06x}"

    def download_document(self, url):
        rng, parameters = self._rng, dict(parse_qsl(urlsplit(url).query))
        if rng.random() < 0.5:
            self.ids.add(self.create_id(rng))
        if rng.random() < 0.1:
            self.ids.remove(rng.choice(sorted(self.ids)))
        self.lasting_ids &= self.ids
        ids = sorted(self.ids)[int(parameters["start"]) :][: self._page_size]
        if ids and rng.random() < 0.3:
            del ids[len(ids) // 2]
        result = {"count": len(self.ids), "results": [{"id": id_, "title": "Cod"} for id_ in ids]}
        return Download(encode_document({"success": True, "result": result}), url, {}, True)


def test_ckan_site_that_changes_and_omits_packages_loses_no_lasting_dataset():
    for seed in range(10 * SEED_COUNT):
        site, mirror = UnreliableCkanSite(random.Random(seed)), Mirror()
        mirror.metadata = {f"{SITE}/dataset/{id_}": {"title": "Cod"} for id_ in site.ids}
        mirror.harvest_url(SITE, downloader=site)
        assert {f"{SITE}/dataset/{id_}" for id_ in site.lasting_ids} <= mirror.metadata.keys(), seed


@mark_open_bug("10.44: no other page shows the page size, and a new package fills the total")
def test_ckan_site_that_changes_and_always_omits_one_package_does_not_lose_it():
    ids, mirror = [f"{index:06x}" for index in range(5)], Mirror()
    omitted_id = ids[2]
    mirror.metadata = {f"{SITE}/dataset/{id_}": {"title": "Cod"} for id_ in ids}

    def download_document(url):
        start = int(dict(parse_qsl(urlsplit(url).query))["start"])
        if start:  # Once in each listing, which has 2 pages.
            ids.append(f"{len(ids):06x}")
        page_ids = [id_ for id_ in ids[start:][:5] if id_ != omitted_id]
        result = {"count": len(ids), "results": [{"id": id_, "title": "Cod"} for id_ in page_ids]}
        return Download(encode_document({"success": True, "result": result}), url, {}, True)

    mirror.harvest_url(SITE, downloader=SimpleNamespace(download_document=download_document))
    assert f"{SITE}/dataset/{ids[0]}" in mirror.metadata
    assert f"{SITE}/dataset/{omitted_id}" in mirror.metadata, "open bug"
