"""An export has a whole version of each source whose vectors change while it runs."""

import errno
import io
import itertools
import json
import tempfile

import pytest

from tests.unit.files.test_export_completeness import client
from topicring.client.files import listing
from topicring.client.files.exporting import export_descriptors
from topicring.model.errors import OverloadedError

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no listing shows the source")
def test_export_has_source_that_moves_during_every_listing(client, monkeypatch):
    assert export_during_updates(client, monkeypatch, range(100))[0]


def test_unchanged_index_is_listed_twice(client, monkeypatch):
    assert export_during_updates(client, monkeypatch, ())[1] == 2


@pytest.mark.parametrize(
    ("numbers", "expected_count"), [((), 4), ({2}, 4), ({2, 3}, 6), ({2, 3, 5}, 6)]
)
def test_hidden_source_prolongs_export_of_busy_index(client, monkeypatch, numbers, expected_count):
    def list_after_registration(**filters):
        if filters:
            client.register([0, 0, 0], f"new{next(indices)}")
        return list_descriptors(**filters)

    list_descriptors, indices = client.list_descriptors, itertools.count()
    monkeypatch.setattr(client, "list_descriptors", list_after_registration)
    assert export_during_updates(client, monkeypatch, numbers)[1] == expected_count


def test_refused_count_confirms_no_listing(client, monkeypatch):
    def refuse_count(**filters):
        raise OverloadedError("busy")

    monkeypatch.setattr(client, "count_descriptors", refuse_count)
    assert export_during_updates(client, monkeypatch, {1, 2})[0]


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
