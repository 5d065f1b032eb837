"""Two voters that have handed over keep a leader in its role only while their cause lasts."""

import asyncio

from tests.support.simulation.health_steps import get_impairment, get_voters
from tests.support.simulation.script import define_script_test
from topicring.membership.leadership.transfer import GENERAL_CAUSE_TIMEOUT
from topicring.model.impairment import Impairment


async def delay_leader(controller, duration=5.0):
    """Return the leader, after its host has had a delay for `duration`."""
    await asyncio.sleep(5)
    leader = get_voters(controller)[0]
    with controller.degrade_interface(leader.host, extra_delay=0.15):
        await asyncio.sleep(duration)
    return leader


async def delay_two_leaders(controller):
    for _ in range(2):
        assert get_impairment(await delay_leader(controller)) is Impairment.SLOW_UPLINK


@define_script_test(5)
async def test_starved_leader_hands_over_after_two_did_for_their_uplinks(controller):
    await delay_two_leaders(controller)
    (leader := get_voters(controller)[0]).process.set_cpu_share(0.002)
    await asyncio.sleep(10)
    assert not leader.is_leader
    leader.process.set_cpu_share(1.0)


@define_script_test(5)
async def test_leader_hands_over_once_the_cause_of_earlier_handovers_has_ended(controller):
    await delay_two_leaders(controller)
    await asyncio.sleep(GENERAL_CAUSE_TIMEOUT)
    assert not (await delay_leader(controller)).is_leader


@define_script_test(5)
async def test_third_leader_stays_while_the_same_symptom_continues(controller):
    await delay_two_leaders(controller)
    assert (await delay_leader(controller, 2 * GENERAL_CAUSE_TIMEOUT)).is_leader
