"""A hypervisor's generation counter reveals the memory snapshots that no clock does."""

import asyncio

import pytest

from tests.support.simulation.election_operator import wait_for_election
from tests.support.simulation.memory_snapshot import MemorySnapshot
from tests.support.simulation.scheduler import SimulationError
from tests.support.simulation.script import run_script
from tests.support.simulation.snapshot_steps import (
    STALE_READ,
    check_range_waits_for_holders,
    get_first_group,
    get_member_ids,
    read_repeatedly,
    wait_until_ready,
)


def run_young_restore(restored_index, has_counter, is_restarted=False, **options):
    async def script(controller):
        voters, key = get_first_group(controller)
        restored = voters.pop(restored_index)
        holders, lagging, old_ids = voters[:2], voters[2:], get_member_ids([restored])
        await asyncio.sleep(2)
        snapshot = MemorySnapshot(controller.exchange, restored, "unchanged")
        for node in lagging:
            node.kill()
        await wait_until_ready(controller, [restored, *holders])
        await controller.update_key(key, restored)
        for node in holders:
            node.host.pause(stop_clock=False)
        snapshot.restore()
        restored.host.vm_generation += has_counter
        if is_restarted:
            restored.kill()
            restored.start()
        for node in lagging:
            node.start()
        await check_range_waits_for_holders(controller, key, [restored], holders, lagging)
        assert get_member_ids([restored]) != old_ids

    run_script(script, [5, 5], request_rate=0.001, **options)


@pytest.mark.parametrize("institution_count", [0, 1], ids=["leases", "quorum reads"])
@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("restored_index", [0, 1], ids=["leader", "follower"])
def test_voter_from_a_young_snapshot_forms_no_quorum(
    restored_index, is_restarted, institution_count
):
    run_young_restore(restored_index, True, is_restarted, institution_count=institution_count)


def test_same_snapshot_gives_a_stale_answer_without_the_counter():
    with pytest.raises(SimulationError, match=STALE_READ):
        run_young_restore(1, has_counter=False)


@pytest.mark.parametrize("resumed_count", [1, 3, 5])
def test_resume_without_a_rollback_needs_no_operator_among_five_voters(resumed_count):
    async def script(controller):
        voters, key = get_first_group(controller)
        resumed, old_ids = voters[:resumed_count], get_member_ids(voters)
        for node in resumed:
            node.host.vm_generation += 1
            assert not node.replica.log.has_lease()
        await asyncio.sleep(5)
        await wait_until_ready(controller, voters)
        await controller.update_key(key, voters[0])
        assert set(old_ids) - set(get_member_ids(voters)) == set(old_ids[:resumed_count])

    run_script(script, [5], request_rate=0.001)


def test_resumed_group_of_three_waits_for_an_operator_as_after_a_reboot():
    async def script(controller):
        voters, key = get_first_group(controller)
        for node in voters:
            node.host.vm_generation += 1
        assert not await read_repeatedly(controller, key, voters, 30.0)
        await wait_for_election(controller.exchange, voters[0])
        await controller.update_key(key, voters[0])

    run_script(script, [3], request_rate=0.001)
