"""`recover` restores a range from copies whose files of deduplication records are all damaged."""

import asyncio

import pytest

from tests.support.simulation.faults.directories import FILE_DAMAGES
from tests.support.simulation.recovery_harness import get_keys
from topicring.model.errors import RequestExpiredError
from topicring.model.request_id import generate_request_id
from topicring.protocol.replica_messages import RowOutcome
from topicring.replica.state import record_run

CLOCK_LEAD = 55.0  # The request floor of the recovery does not cover such an id.


def create_request_id(node, lead=0.0):
    return generate_request_id(node.host.get_wall_time() + lead, node.peer.runtime.rng)


async def delete_key(node, key, request_id):
    [result] = await node.process.run(node.peer.coordinator.delete([key], None, request_id, 10.0))
    return result


def damage_records(node, damage, rng):
    names = {file.ref.name for file in node.replica.state.history.list_files()}
    paths = [path for path, _ in node.drive.list_files() if path.rpartition("/")[2] in names]
    assert paths
    for path in paths:
        FILE_DAMAGES[damage](node.drive.file_system, path, rng)


@pytest.mark.parametrize(
    ("damage", "restart_count"), [*((damage, 5) for damage in FILE_DAMAGES), ("flipped bit", 3)]
)
def test_recovery_keeps_every_row_and_applies_no_duplicate(
    harness, monkeypatch, damage, restart_count
):
    monkeypatch.setattr(record_run, "MAX_PART_COUNT", 4)

    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        node = nodes[0]
        key = get_keys(node)[0]
        rows = node.replica.state.table.select_keys(key).read_batch()
        deletion_id = create_request_id(node, CLOCK_LEAD)
        assert await delete_key(node, key, deletion_id) == RowOutcome.APPLIED
        await node.process.run(node.peer.coordinator.register(rows, create_request_id(node), 10.0))
        for _ in range(3):
            await harness.register_rows(5)
        await asyncio.sleep(1)
        for member in nodes:
            await member.process.run(member.replica.log.request_checkpoint())
        # The log now gets a duplicate, and a new write that was issued before the lost deletion.
        assert await delete_key(node, key, deletion_id) == RowOutcome.APPLIED
        await harness.register_rows(5)
        await asyncio.sleep(6)  # Every member has synced them.
        expected_keys = get_keys(node)
        assert key in expected_keys

        harness.destroy_nodes([], node.stored_identity.group_id)
        for member in nodes:
            damage_records(member, damage, harness.scheduler.create_rng("damage"))
        for member in nodes[:restart_count]:
            member.reboot()
        await harness.wait_until(
            lambda: all(member.drive.image.quarantined for member in nodes[:restart_count])
        )
        [takeover] = await harness.recover_ranges(node)
        assert not takeover.empty_ranges
        await harness.exchange.wait_until_converged()
        assert isinstance(await delete_key(node, key, deletion_id), RequestExpiredError)
        assert harness.list_stored_keys() == expected_keys
        assert not any(member.drive.has_damaged_file for member in nodes)
        await asyncio.sleep(CLOCK_LEAD)  # The lost issue times are refused until they have passed.
        await harness.check_nothing_is_lost()
