"""Members compare their rows. `row_checks.py` fails every other run in which one is blamed."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from tests.support.row_changes import change_row
from tests.support.simulation.disk_steps import get_voters
from tests.support.simulation.script import define_script_test, run_script
from topicring.replica import verification
from topicring.replica.verification import MIN_PERIOD


def has_mismatch(node):
    return "row_mismatch" in node.peer.get_status().faults


def list_quarantining_nodes(controller):
    return [node for node in controller.exchange.nodes.values() if node.drive.image.quarantined]


def delete_row(replica):
    state = replica.state
    state.table.delete(state.table.get_key_at_rank(state.interval, 3), None)


def change_vector(replica):
    row = replica.state.table.scan(replica.state.interval, 1)
    replica.state.table.upsert(replace(row, vector_data=bytes(len(row.vector_data))))


@pytest.fixture
def no_audits():
    """They would read the changed rows."""
    with mock.patch("tests.support.simulation.run._AUDIT_INTERVAL", 1e6):
        yield


@pytest.mark.parametrize(
    ("role", "change", "peer_count"),
    [
        ("leader", change_row, 5),
        ("voter", delete_row, 5),
        ("learner", change_vector, 6),
        ("voter", change_row, 3),
    ],
)
def test_member_with_a_changed_row_stops_within_a_period_and_copies_again(
    no_audits, role, change, peer_count
):
    async def run_steps(controller):
        exchange = controller.exchange
        await asyncio.sleep(verification.DELAY_SHARE * MIN_PERIOD + 1)  # A check has just ended.
        node = next(n for n in exchange.nodes.values() if n.peer.get_status().role == role)
        replica, exchange.has_changed_rows = node.replica, True
        change(replica)
        await asyncio.sleep(MIN_PERIOD)
        assert replica.is_closed and has_mismatch(node)
        await exchange.wait_until_converged()
        await asyncio.sleep(MIN_PERIOD)
        assert list_quarantining_nodes(controller) == [node]
        assert len(node.drive.image.quarantined) == 1

    run_script(run_steps, [peer_count], request_rate=0.0)


def test_nobody_discards_a_copy_without_a_majority(no_audits):
    async def run_steps(controller):
        voters, controller.exchange.has_changed_rows = get_voters(controller), True
        state = voters[0].replica.state
        original_row = state.table.scan(state.interval, 1)
        for node, letter in zip(voters, (b"X", b"X", b"Y"), strict=False):
            change_row(node.replica, letter)
        await asyncio.sleep(3 * MIN_PERIOD)
        assert not list_quarantining_nodes(controller)
        assert [node for node in voters if has_mismatch(node)] == voters[:1]
        for node in voters:
            node.replica.state.table.upsert(original_row)
        await asyncio.sleep(3 * MIN_PERIOD)
        assert not any(map(has_mismatch, voters))

    run_script(run_steps, [5], request_rate=0.0)


def test_hashes_of_different_releases_are_not_compared(no_audits):
    async def run_steps(controller):
        exchange, node = controller.exchange, get_voters(controller)[1]

        def build_hash(release, digest):
            if exchange.scheduler.current_process is node.process:
                return row_hash_type("next", digest[::-1])
            return row_hash_type(release, digest)

        row_hash_type = verification.RowHash
        with mock.patch.object(verification, "RowHash", build_hash):
            await asyncio.sleep(MIN_PERIOD)
        assert exchange.counters["row_comparisons"] == 4
        assert not list_quarantining_nodes(controller)

    run_script(run_steps, [5], request_rate=0.0)


@define_script_test(5, request_rate=2.0)
async def test_lagging_member_is_not_blamed(controller):
    exchange, (*others, lagging) = controller.exchange, get_voters(controller)
    await asyncio.sleep(verification.DELAY_SHARE * MIN_PERIOD - 5)
    with controller.partition_nodes([lagging], others):
        await exchange.wait_until(lambda: exchange.counters["row_comparisons"] == 4)
        await asyncio.sleep(2)
    await exchange.wait_until(lambda: exchange.counters["row_comparisons"] == 5)
    assert not list_quarantining_nodes(controller)


@define_script_test(5, request_rate=0.0)
async def test_checks_do_not_count_as_writes_of_a_fork(controller):
    log = get_voters(controller)[0].replica.log
    position = log.build_lineage().command_position
    await controller.exchange.wait_until(lambda: controller.exchange.counters["row_comparisons"])
    assert log.build_lineage().command_position == position
