"""An export has a whole version of each source whose vectors change while it runs."""

import contextlib
import errno
import io
import itertools
import json
import tempfile
from collections import Counter
from string import ascii_letters
from unittest import mock

import pytest

from tests.open_bugs import mark_open_bug
from tests.unit.files.test_export_completeness import client
from topicring.client.files import listing
from topicring.client.files.exporting import export_descriptors
from topicring.client.files.formats import ignore_progress
from topicring.client.sync_client import Client
from topicring.model.api import Descriptor
from topicring.model.errors import OverloadedError, TopicringError

__all__ = ["client"]


def export_during_updates(client, monkeypatch, listing_numbers, stable_topic_count=0):
    """In each given listing, a topic moves from the last position to one behind the cursor."""

    def move_topic(old_id, vector):
        new_id = client.register(vector, "moved")
        client.delete(old_id)
        return new_id

    def list_during_update(**filters):
        nonlocal moved_id
        if next(numbers) not in listing_numbers:
            yield from list_descriptors(**filters)
            return
        yield from (row for row in list_descriptors(**filters) if row.id <= middle.id)
        moved_id = move_topic(moved_id, first.vector)
        yield from (row for row in list_descriptors(**filters) if row.id > middle.id)
        moved_id = move_topic(moved_id, last.vector)

    list_descriptors, numbers = client.list_descriptors, itertools.count(1)
    first, middle, _, last = list_descriptors()
    moved_id = client.register(last.vector, "moved")
    for index in range(stable_topic_count):
        client.register([9, 9, index], "moved")
    monkeypatch.setattr(client, "list_descriptors", list_during_update)
    stream = io.BytesIO()
    row_count = export_descriptors(client, stream, "jsonl")
    rows = list(map(json.loads, stream.getvalue().splitlines()))
    assert [row["id"] for row in rows] == sorted({row["id"] for row in rows})
    assert len(rows) == row_count
    return [row for row in rows if row["source"] == "moved"], next(numbers) - 1


@pytest.mark.parametrize("stable_topic_count", [0, 2])
@pytest.mark.parametrize("numbers", [{1}, {2}, {1, 2}, {1, 2, 3}, {2, 3, 4}, {1, 3, 4}])
def test_export_has_topic_that_moves_meanwhile(client, monkeypatch, numbers, stable_topic_count):
    rows, _ = export_during_updates(client, monkeypatch, numbers, stable_topic_count)
    assert len(rows) == 1 + stable_topic_count


@pytest.mark.parametrize("stable_topic_count", [0, 2])
def test_export_fails_if_topic_moves_during_every_listing(client, monkeypatch, stable_topic_count):
    with pytest.raises(TopicringError, match="export would be incomplete: publisher 'alice'"):
        export_during_updates(client, monkeypatch, range(100), stable_topic_count)


@mark_open_bug("it looks like a steady import")
def test_export_has_source_that_always_moves_beside_registrations(client, monkeypatch):
    register_before_each_listing(client, monkeypatch)
    with contextlib.suppress(TopicringError):
        assert export_during_updates(client, monkeypatch, range(100))[0], "open bug"


def test_stale_counts_of_release_0_4_do_not_fail_export(client, monkeypatch):
    def count_descriptors(publisher, timeout):
        return {"alice": 4 if publisher else 5}

    monkeypatch.setattr(client, "count_descriptors", count_descriptors)
    assert export_descriptors(client, io.BytesIO(), "jsonl") == 4


def test_unchanged_index_is_listed_twice(client, monkeypatch):
    assert export_during_updates(client, monkeypatch, ())[1] == 2


@pytest.mark.parametrize("stable_topic_count", [0, 2])
def test_export_continues_while_count_shows_hidden_topic(client, monkeypatch, stable_topic_count):
    rows, _ = export_during_updates(client, monkeypatch, range(12), stable_topic_count)
    assert len(rows) == 1 + stable_topic_count


def register_before_each_listing(client, monkeypatch):
    def list_after_registration(**filters):
        if filters:
            client.register([0, 0, 0], f"new{next(indices)}")
        return list_descriptors(**filters)

    list_descriptors, indices = client.list_descriptors, itertools.count()
    monkeypatch.setattr(client, "list_descriptors", list_after_registration)


@pytest.mark.parametrize("numbers", [(), {2}, {2, 3}, {2, 3, 5}, range(12)])
def test_registrations_do_not_mask_hidden_source(client, monkeypatch, numbers):
    register_before_each_listing(client, monkeypatch)
    rows, listing_count = export_during_updates(client, monkeypatch, numbers)
    assert (len(rows), listing_count) == (1, 12)


def test_withdrawal_does_not_mask_hidden_source(client, monkeypatch):
    def count_after_withdrawal(**options):
        if listings.call_count == 5:  # Two listings in two parts each, after the set-up's.
            client.delete(withdrawn_id)
        return count_descriptors(**options)

    withdrawn_id = list(client.list_descriptors())[2].id
    count_descriptors, listings = client.count_descriptors, mock.Mock(wraps=client.list_descriptors)
    monkeypatch.setattr(client, "list_descriptors", listings)
    monkeypatch.setattr(client, "count_descriptors", count_after_withdrawal)
    assert export_during_updates(client, monkeypatch, {1, 2})[0]


class GrowingExchange:
    """Each of the `busy_publishers` gains a descriptor whenever it is listed."""

    def __init__(self, busy_publishers):
        self.busy_publishers, self.filters = busy_publishers, []
        self.rows = [Descriptor("0" * 96, "s", "idle", {}, [0, 0])]

    def list_descriptors(self, publisher, source):
        self.filters.append(publisher)
        for name in [publisher] if publisher else self.busy_publishers:
            self.rows.append(Descriptor(f"{len(self.rows):096}"[::-1], "s", name, {}, [0, 0]))
        rows = [row for row in self.rows if publisher in (None, row.publisher)]
        return iter(sorted(rows, key=lambda row: row.id))

    def count_descriptors(self, **options):
        return Counter(row.publisher for row in self.rows)


@pytest.mark.parametrize(("publishers", "full_listing_count"), [("ab", 2), (ascii_letters, 12)])
def test_only_changing_publishers_are_listed_again(publishers, full_listing_count):
    exchange, reported_names = GrowingExchange(publishers), []
    (rows,) = listing.list_batches(exchange, None, None, ignore_progress, reported_names.extend)
    assert rows == sorted(exchange.rows, key=lambda row: row.id)
    assert exchange.filters.count(None) == full_listing_count
    assert "idle" not in exchange.filters
    assert reported_names == sorted(publishers)


def test_summary_names_publisher_that_changed_in_every_listing(run_command, monkeypatch, tmp_path):
    exchange = GrowingExchange(["portal"])
    monkeypatch.setattr(Client, "list_descriptors", exchange.list_descriptors)
    monkeypatch.setattr(Client, "count_descriptors", exchange.count_descriptors)
    arguments = "export", "--output", tmp_path / "backup.jsonl"
    assert "portal" in run_command(*arguments).stdout
    assert json.loads(run_command(*arguments, "--json").stdout)["changing_publishers"] == ["portal"]
    result = run_command("export")
    assert "portal" in result.stderr
    assert all(json.loads(line) for line in result.stdout.splitlines())


def test_export_of_one_source_continues_while_it_is_absent(client, monkeypatch):
    row = next(client.list_descriptors())
    listings = itertools.chain([[]] * 6, itertools.repeat([row]))
    monkeypatch.setattr(client, "list_descriptors", lambda **filters: iter(next(listings)))
    assert export_descriptors(client, io.BytesIO(), "jsonl", source=row.source) == 1


def test_refused_count_confirms_no_listing(client, monkeypatch):
    def refuse_count(**filters):
        raise OverloadedError("busy")

    monkeypatch.setattr(client, "count_descriptors", refuse_count)
    assert export_during_updates(client, monkeypatch, {1, 2})[0]


def test_refused_count_does_not_retract_earlier_mismatch(client, monkeypatch):
    counts = mock.Mock(side_effect=[{"alice": 5}, *[OverloadedError("busy")] * 11])
    monkeypatch.setattr(client, "count_descriptors", counts)
    assert export_during_updates(client, monkeypatch, range(12))[0]


def test_full_temporary_directory_fails_export(client, run_command, monkeypatch):
    def refuse_file(**options):
        raise OSError(errno.ENOSPC, "No space left on device")

    expected = run_command("export").stdout
    monkeypatch.setattr(listing, "_MAX_BUFFERED_BYTES", 1, raising=False)
    assert run_command("export").stdout == expected
    monkeypatch.setattr(tempfile, "TemporaryFile", refuse_file)
    result = run_command("export")
    assert (result.exit_code, result.stdout) == (1, "\nEXPORT FAILED\n")
    assert "TMPDIR" in result.stderr
