"""The previous release refuses a data directory that this one has opened, and changes nothing."""

from unittest import mock

import pytest

from tests.support.storage import create_replica, open_disk, read_state
from topicring.storage import records, system_disk


async def test_previous_release_refuses_a_directory_after_one_start(tmp_path):
    def use_previous_format(module):
        return mock.patch.object(module, "FORMAT_VERSION", 3)

    with use_previous_format(records), use_previous_format(system_disk):
        async with open_disk(tmp_path) as disk:
            await create_replica(disk)
        async with open_disk(tmp_path) as disk:
            expected = await read_state(disk)
    async with open_disk(tmp_path):
        pass
    with (
        use_previous_format(records),
        pytest.raises(records.UnsupportedFormatError, match="version 4"),
    ):
        async with open_disk(tmp_path):
            pass
    async with open_disk(tmp_path) as disk:
        assert await read_state(disk) == expected
