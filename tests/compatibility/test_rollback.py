"""The previous release refuses a data directory that this one has opened, and changes nothing."""

import shutil
from unittest import mock

import pytest

from tests.support.storage import LEGACY_DIRECTORY, open_disk, read_state
from topicring.storage import records
from topicring.storage.errors import UnsupportedFormatError


@pytest.mark.parametrize("has_replica", [True, False])
async def test_previous_release_refuses_a_directory_after_one_start(tmp_path, has_replica):
    shutil.copytree(LEGACY_DIRECTORY, tmp_path / "data")
    if not has_replica:
        shutil.rmtree(tmp_path / "data/replica-1")
    async with open_disk(tmp_path) as disk:
        expected = has_replica and await read_state(disk)
    with (
        mock.patch.object(records, "FORMAT_VERSION", 4),
        pytest.raises(UnsupportedFormatError, match="version 5"),
    ):
        async with open_disk(tmp_path):
            pass
    async with open_disk(tmp_path) as disk:
        assert (has_replica and await read_state(disk)) == expected
