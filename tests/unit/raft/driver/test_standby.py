import asyncio

import pytest

from tests.support.raft.cluster import run_in_simulation
from topicring.model.errors import UnavailableError


async def add_standby_member(cluster):
    await cluster.found_group()
    [member] = await cluster.add_learners(1)
    await cluster.wait_until_converged()
    await set_standby_members(cluster[1], member.id)
    await cluster.wait_until(lambda: member.log.is_standby)
    await asyncio.sleep(2)
    return member


def set_standby_members(leader, *member_ids):
    async def call_log():
        leader.log.set_standby_members(member_ids)

    return leader.process.run(call_log())


async def write_past_member(leader, member):
    """Return once `member` lacks an acknowledged write."""
    while member.log.last_index == leader.log.last_index:
        await leader.propose(b"write", is_routine=True)


@run_in_simulation
async def test_poll_of_a_standby_member_fetches_the_acknowledged_writes(cluster):
    member, leader = await add_standby_member(cluster), cluster[1]
    for _ in range(3):
        await write_past_member(leader, member)
        assert not member.log.has_lease()
        async with asyncio.timeout(0.1):
            await member.poll_voters()
        assert member.log.last_index == leader.log.last_index
        await cluster.wait_until(lambda: member.log.is_standby)


@run_in_simulation
async def test_standby_member_that_lacks_a_write_answers_no_poll_until_the_next_leader(cluster):
    member, leader = await add_standby_member(cluster), cluster[1]
    await write_past_member(leader, member)
    index = leader.log.last_index
    leader.process.kill()
    with pytest.raises(UnavailableError, match="behind its voters"):
        await member.poll_voters()
    await cluster.wait_for_leader()
    await member.poll_voters()
    assert member.log.last_index >= index


@run_in_simulation
async def test_leader_reports_when_a_former_standby_member_is_ready_for_reads(cluster):
    member, leader = await add_standby_member(cluster), cluster[1]
    for _ in range(100):
        await leader.propose(b"write", is_routine=True)
        health = leader.log.get_member_health(member.id)
        assert (health.is_standby, health.is_ready_for_reads) == (True, False)
        assert health.impairment is None
        assert health.silence < 1
        await asyncio.sleep(0.1)
    await set_standby_members(leader)
    await cluster.wait_until(
        lambda: leader.log.get_member_health(member.id).is_ready_for_reads, 0.1
    )
    await cluster.wait_until(member.log.has_lease, 0.1)
    assert all(leader.log.get_member_health(s.id).is_ready_for_reads for s in cluster.servers)
