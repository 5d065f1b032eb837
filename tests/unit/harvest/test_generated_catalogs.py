"""A catalog's structure changes between two harvests, and some of its records become invalid."""

import random

import pytest

from tests.support.catalog_server import CatalogServer, build_package
from tests.unit.harvest.generated_catalogs import (
    INVALID_JSON_FIELDS,
    SITE,
    build_data_json,
    build_dcat,
    build_schema_org,
)
from tests.unit.harvest.mirror import Mirror

SEED_COUNT = 150
BUILDERS = build_data_json, build_schema_org, build_dcat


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
