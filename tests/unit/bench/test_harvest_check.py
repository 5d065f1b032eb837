"""The checks of the rows of a re-harvest."""

import msgspec
import numpy as np
import pytest

from topicring.bench.catalogs import ABSENT, Catalog, Changes
from topicring.bench.checker import ListingChecker, check_answers
from topicring.bench.history import Answer, History
from topicring.bench.settings import Settings
from topicring.model.api import Descriptor, Hit, QueryResponse, QueryStats

SETTINGS = Settings(descriptor_count=0, k=1)
SOURCES = np.array([3])


def build_catalog(*events):
    """Each event is (revision, sent_at, acknowledged_at) of the catalog's only row."""
    catalog = Catalog(7, 10)
    catalog.assign_rows(SOURCES)
    for revision, *times in events:
        catalog.changes.append(Changes(np.array([0]), np.array([revision]), *times))
    return catalog


def build_descriptor(revision):
    catalog = build_catalog()
    catalog.revisions[SOURCES] = revision
    [request] = catalog.build_descriptors("topics", SOURCES)
    return Descriptor("f0", request.source, "publisher", request.metadata, request.vector)


def check_answer(catalogs, descriptors):
    """Return the kinds of violation in an answer to a query that ran from time 10 to 20."""
    hits = [Hit(item.id, item.source, item.publisher, item.metadata, 0.0) for item in descriptors]
    body = msgspec.json.encode(QueryResponse(hits, False, [], QueryStats(1, 1, 1)))
    history = History([], [Answer(build_descriptor(0).vector, 10.0, 20.0, body)], catalogs)
    return {violation.kind for violation in check_answers(SETTINGS, history)}


@pytest.mark.parametrize(
    ("second_event", "revisions", "expected"),
    [
        ((1, 3, 4), [1], set()),
        ((1, 3, 4), [0], {"stale"}),
        ((1, 3, 4), [], {"stale"}),
        ((1, 3, 4), [2], {"wrong"}),
        ((1, 9, 11), [0], set()),
        ((1, 9, 11), [1], set()),
        ((1, 21, 22), [1], {"wrong"}),
        ((ABSENT, 3, 4), [], set()),
        ((ABSENT, 3, 4), [0], {"stale"}),
    ],
)
def test_visible_revision_follows_the_timing_of_the_changes(second_event, revisions, expected):
    catalog = build_catalog((0, 1, 2), second_event)
    assert check_answer([catalog], list(map(build_descriptor, revisions))) == expected


@pytest.mark.parametrize("catalogs", [[], [build_catalog((0, 1, 2))]], ids=["other", "own"])
def test_altered_metadata_is_wrong_in_any_instance(catalogs):
    descriptor = build_descriptor(0)
    assert check_answer(catalogs, [descriptor]) == set()
    descriptor.metadata["title"] = "altered"
    assert "wrong" in check_answer(catalogs, [descriptor])


@pytest.mark.parametrize(
    ("revisions", "expected"),
    [([1], []), ([], ["lost"]), ([0], ["stale"]), ([1, 1], ["duplicated"])],
)
def test_listing_must_have_the_last_revision_once(revisions, expected):
    checker = ListingChecker(SETTINGS, [], [build_catalog((0, 1, 2), (1, 3, 4))])
    violations = [*checker.check_page(list(map(build_descriptor, revisions)))]
    violations += checker.check_completeness()
    assert [violation.kind for violation in violations] == expected
