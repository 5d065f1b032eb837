"""`sync` transfers only what has changed, one partition at a time, and in the order of the keys."""

import json
import random
from collections import Counter

import pytest

from tests.support.fake_peer import create_intervals, create_record
from tests.support.files import HEADER, create_catalog, export_rows
from topicring.client.sync_client import Client
from topicring.files import applying, limits, spilling, syncing
from topicring.model import api


def format_catalog(rows):
    return HEADER + "".join(f"{source},{x},0,1,{title}\n" for (source, x), title in rows.items())


def change_catalog(rng, rows):
    """Return `rows`, a dict from a source and a coordinate to a title, with random changes."""
    changed = {}
    for (source, x), title in rows.items():
        choice = rng.choices(["keep", "edit", "move", "omit"], [rng.choice([1, 20]), 1, 3, 1])[0]
        if choice != "omit":
            new_title = title + "!" if choice == "edit" else title
            changed[source, rng.randrange(10**6) if choice == "move" else x] = new_title
    added = {(f"s{rng.randrange(100)}", rng.randrange(10**6)): "New" for _ in range(40)}
    return changed | added


def list_sources(rows):
    sources = {}
    for (source, x), title in rows.items():
        sources.setdefault(source, set()).add((x, title))
    return sources


@pytest.mark.parametrize("seed", range(8))
def test_partitioned_sync_equals_the_file(run_command, server, monkeypatch, seed):
    rng, old = random.Random(seed), {}
    monkeypatch.setattr(spilling, "PARTITION_SIZE", rng.choice([7, 40, 10**6]))
    monkeypatch.setattr(api, "DIGEST_PAGE_SIZE", 30)
    monkeypatch.setattr(api, "MAX_LOOKUP_SIZE", rng.choice([9, 2000]))
    monkeypatch.setattr(syncing, "LARGE_LOSS_COUNT", 5)
    for _ in range(4):
        new = change_catalog(rng, old)
        options = "--json", "--max-delete", len(old.keys() - new.keys()) * 2 // 3
        report = json.loads(run_command("sync", *options, content=format_catalog(new)).stdout)
        old_sources, new_sources = list_sources(old), list_sources(new)
        common = old_sources.keys() & new_sources.keys()
        expected = {
            "added": len(new_sources) - len(common),
            "withdrawn": len(old_sources) - len(common),
            "changed": sum(old_sources[name] != new_sources[name] for name in common),
            "unchanged": sum(old_sources[name] == new_sources[name] for name in common),
            "registered": len(new.items() - old.items()),
            "deleted": len(old.keys() - new.keys()),
        }
        assert {name: report[name] for name in expected} == expected
        rows = export_rows(run_command)
        assert {(row["source"], row["vector"][0]): row["metadata"]["title"] for row in rows} == new
        old = new


def test_only_changed_descriptors_are_downloaded(run_command, server, monkeypatch):
    run_command("sync", content=create_catalog(300))
    ids = {row["source"]: row["id"] for row in export_rows(run_command)}
    monkeypatch.delattr(Client, "list_descriptors")
    assert "300 unchanged" in run_command("sync", content=create_catalog(300)).stdout
    assert server.coordinator.fetched_keys == []
    content = create_catalog(299).replace("Title", "New", 1).replace("s1,1,", "s1,7,")
    assert "2 registered, 2 deleted" in run_command("sync", content=content).stdout
    expected_ids = sorted(ids[source] for source in ("s0", "s1", "s299"))
    assert [key.hex() for key in server.coordinator.fetched_keys] == expected_ids


def test_batches_hold_consecutive_keys(run_command, server, monkeypatch):
    async def record_batch(batch, *arguments):
        batches.append([batch.get_key(index) for index in range(len(batch))])
        return await register(batch, *arguments)

    register, batches = server.coordinator.register, []
    monkeypatch.setattr(server.coordinator, "register", record_batch)
    monkeypatch.setattr(limits, "DEFAULT_BATCH_SIZE", 10)
    intervals = create_intervals(1 + applying.MIN_SORTED_PEER_COUNT // 20)
    server.peer.set_records([create_record(*item, 20) for item in enumerate(intervals)])
    for title in ("Title", "New"):
        batches.clear()
        run_command("sync", content=create_catalog(95).replace("Title", title))
        keys = [key for batch in sorted(batches) for key in batch]
        assert keys == sorted(keys) and batches != sorted(batches)
        assert Counter(map(len, batches)) == {10: 9, 5: 1}
