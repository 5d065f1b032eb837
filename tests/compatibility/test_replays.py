"""A log of any release replays to the state that its own release reached.

Otherwise members of two releases would hold different rows, or a restart would change them.
"""

import json
import tarfile
from pathlib import Path

import pytest

from tests.compatibility.replay import compute_replay_digests
from topicring.replica.state import history, range_state
from topicring.storage.system_disk import SystemDisk

REPLAY_DIRECTORY = Path(__file__).with_name("replays")


def read_recorded_digests(release):
    return json.loads((REPLAY_DIRECTORY / f"{release}.json").read_text())


async def replay_sample(release, directory):
    with tarfile.open(REPLAY_DIRECTORY / f"{release}.tar.xz") as archive:
        archive.extractall(directory, filter="data")
    disk = SystemDisk(directory / "data", directory / "watermark")
    try:
        return await compute_replay_digests(disk)
    finally:
        await disk.close()


@pytest.mark.parametrize("release", ["0.3.0", "0.4.0", "0.5.0", "0.6.0"])
async def test_directory_replays_to_the_digests_of_its_release(release, tmp_path):
    assert await replay_sample(release, tmp_path) == read_recorded_digests(release)


@pytest.mark.parametrize(
    ("module", "name", "change"),
    [
        (history, "MAX_EVICTIONS_PER_WRITE", -16),
        (history, "MAX_EVICTIONS_PER_COMMAND", -1),
        (history, "MAX_EVICTED_SPANS", -1),
        (history, "RETENTION_MS", 120_000),
        (history, "SOFT_REQUEST_LIMIT", -1),
        (history, "SOFT_ROW_LIMIT", -400),
        (history, "HARD_REQUEST_LIMIT", -1),
        (history, "HARD_ROW_LIMIT", -1024),
        (range_state, "MAX_RECORD_ROWS", 1),
    ],
)
async def test_changed_limit_changes_the_digests(monkeypatch, tmp_path, module, name, change):
    monkeypatch.setattr(module, name, getattr(module, name) + change)
    assert await replay_sample("0.5.0", tmp_path) != read_recorded_digests("0.5.0")
