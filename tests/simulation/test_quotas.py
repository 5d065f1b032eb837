import asyncio
from unittest import mock

import pytest

from tests.support.simulation.gateways import add_gateway
from tests.support.simulation.script import define_script_test
from topicring.coordinator.quotas import BURST_SECONDS, CHARGE_REFUNDABLE_ROWS, Charge
from topicring.model import error_texts
from topicring.model.errors import (
    OverloadedError,
    QuotaExceededError,
    TooLargeError,
    UnavailableError,
)
from topicring.protocol.method import CallError, NotSentError
from topicring.recovery.messages import SURVEY_PEER


def list_nodes(controller):
    return [node for group in controller.get_group_ids() for node in controller.get_voters(group)]


async def register_rows(controller, node, count, publisher="lab"):
    client = controller.client
    vector = client.history.get_vector(controller.get_key(node.peer.get_status().interval))
    request = client.create_registration(publisher, [vector] * count, list(map(str, range(count))))
    await controller.send_write(request, node)


@define_script_test(5, 5)
async def test_quota_counts_descriptors_over_all_ranges_and_coordinators(controller):
    nodes = list_nodes(controller)
    assert len(controller.get_group_ids()) == 2
    first, last = nodes[0].peer.coordinator, nodes[-1].peer.coordinator
    for node, count in ((nodes[0], 5), (nodes[-1], 3)):
        await node.peer.coordinator.charge_rows(Charge("lab", count, 10, 0), 5)
        await register_rows(controller, node, count)
    await asyncio.sleep(1)
    counts = await last.count_descriptors(None, 5)
    assert counts["lab"] == 8
    assert counts.total() == sum(
        nodes[index].peer.get_status().descriptor_count for index in (0, -1)
    )
    with pytest.raises(QuotaExceededError, match="has 8 descriptors, and 3 more"):
        await first.charge_rows(Charge("lab", 3, 10, 0), 5)
    # Rows that replace descriptors, or that are never written, use none of the quota.
    for _ in range(3):
        await asyncio.sleep(1)
        await first.charge_rows(Charge("lab", 2, 10, 0), 5)


@define_script_test(5)
async def test_write_rate_is_shared_by_coordinators_and_covers_small_writes(controller):
    coordinators = [node.peer.coordinator for node in list_nodes(controller)]
    admitted_count = 0
    for index in range(4000):  # Five times the rate, for 20 s.
        await asyncio.sleep(0.005)
        try:
            await coordinators[index % 5].charge_rows(Charge("lab", 2, 0, 200), 5)
            admitted_count += 2
        except OverloadedError as error:
            message = str(error)
    assert "write rate of 200" in message
    assert error_texts.infer_reason(message) == "write_rate"
    assert 200 * 20 <= admitted_count < 200 * (BURST_SECONDS + 30)
    await coordinators[0].charge_rows(Charge("other", 1000, 0, 200), 5)


@define_script_test(5, 5)
async def test_lost_range_fails_a_count_but_no_charge(controller):
    lost_id, other_id = controller.get_group_ids()
    coordinator = controller.get_voters(other_id)[0].peer.coordinator
    for node in (lost_nodes := controller.get_voters(lost_id)):
        node.kill()
    with pytest.raises(UnavailableError, match="unreachable"):
        await coordinator.count_descriptors(None, 5)
    for publisher in "abcdefgh":  # Some have their account in each range.
        await coordinator.charge_rows(Charge(publisher, 5, 10, 10), 5)
    for node in lost_nodes:
        node.start()


@define_script_test(5)
async def test_short_timeout_does_not_disable_the_quota(controller):
    nodes = list_nodes(controller)
    await register_rows(controller, nodes[0], 10)
    for timeout in (-1.0, 0.0, 1e-6, 1e-3):
        with pytest.raises((QuotaExceededError, UnavailableError)):
            await nodes[-1].peer.coordinator.charge_rows(Charge("lab", 5, 10, 0), timeout)


@define_script_test(5, 5)
async def test_limits_have_a_bounded_allowance_while_a_range_is_lost(controller):
    lost_id, other_id = controller.get_group_ids()
    coordinator = controller.get_voters(other_id)[-1].peer.coordinator
    for node in (lost_nodes := controller.get_voters(lost_id)):
        node.kill()
    for publisher in "abcdefgh":
        await coordinator.charge_rows(Charge(publisher, 100, 0, 10), 15)
        with pytest.raises(OverloadedError, match="write rate"):
            await charge_repeatedly(coordinator, Charge(publisher, 100, 0, 10), 3)
        with pytest.raises(OverloadedError, match="cannot be counted"):
            await charge_repeatedly(coordinator, Charge(publisher, 5000, 100_000, 0), 8)
    for node in lost_nodes:
        node.start()


async def charge_repeatedly(coordinator, charge, count):
    for _ in range(count):
        await coordinator.charge_rows(charge, 15)


@define_script_test(5)
async def test_no_batch_exceeds_the_burst_or_delays_a_new_token(controller):
    coordinator = list_nodes(controller)[-1].peer.coordinator
    with pytest.raises(TooLargeError, match="at most 100 descriptors"):
        await coordinator.charge_rows(Charge("lab", 10_000, 0, 10), 5)
    await coordinator.charge_rows(Charge("lab", 99, 0, 10), 5)
    with pytest.raises(OverloadedError, match="retry in 10 s"):
        await coordinator.charge_rows(Charge("lab", 100, 0, 10), 5)
    await asyncio.sleep(1)
    await coordinator.charge_rows(Charge("lab", 5000, 0, 5000), 5)


@define_script_test(5)
async def test_returning_quota_owner_counts_again(controller):
    first, second, *_, entry = list_nodes(controller)

    async def transfer_leadership(source, target):
        member_id = target.replica.identity.member_id
        await source.process.run(source.replica.log.transfer_leadership(member_id))
        await controller.exchange.wait_until(lambda: target.replica.log.is_leader)
        await asyncio.sleep(1)

    for source, target in ((first, second), (second, first)):
        await entry.peer.coordinator.charge_rows(Charge("lab", 4, 10, 0), 5)
        await transfer_leadership(source, target)
    await register_rows(controller, entry, 8)
    with pytest.raises(QuotaExceededError, match="has 8 descriptors"):
        await entry.peer.coordinator.charge_rows(Charge("lab", 4, 10, 0), 5)


@define_script_test(5, 5)
async def test_refused_rows_use_no_quota_while_a_range_is_lost(controller):
    lost_id, other_id = controller.get_group_ids()
    coordinator = controller.get_voters(other_id)[-1].peer.coordinator
    for node in (lost_nodes := controller.get_voters(lost_id)):
        node.kill()
    for publisher in "abcdefgh":
        for _ in range(6):
            refund_rows = await coordinator.charge_rows(Charge(publisher, 5000, 10_000, 0), 15)
            refund_rows(5000)
            await asyncio.sleep(0.5)
    for node in lost_nodes:
        node.start()


@define_script_test(5, 5)
async def test_sum_that_no_count_confirms_is_a_retryable_refusal(controller):
    lost_id, other_id = controller.get_group_ids()
    coordinator = controller.get_voters(other_id)[-1].peer.coordinator
    for node in (lost_nodes := controller.get_voters(lost_id)):
        node.kill()
    with pytest.raises(OverloadedError, match="cannot be counted"):
        await charge_repeatedly(coordinator, Charge("lab", 5, 10, 0), 8)
    for node in lost_nodes:
        node.start()


@define_script_test(5)
async def test_refund_after_a_count_frees_no_quota(controller):
    node = list_nodes(controller)[-1]
    charge_rows = node.peer.coordinator.charge_rows
    refund_rows = await charge_rows(Charge("lab", 10, 10, 0), 5)
    await asyncio.sleep(1)
    await charge_rows(Charge("lab", 10, 10, 0), 5)  # Its count replaces the first charge.
    await register_rows(controller, node, 10)
    refund_rows(10)
    await asyncio.sleep(1)
    with pytest.raises(QuotaExceededError):
        await charge_rows(Charge("lab", 5, 10, 0), 5)


@define_script_test(5, 5)
async def test_institution_limit_holds_within_5_seconds_through_every_coordinator(controller):
    nodes = list_nodes(controller)
    # These overlap, so the count that the fourth causes misses the first three.
    for _ in range(4):
        await nodes[0].peer.coordinator.charge_rows(Charge("@lab", 300, 1000, 0), 5)
        await asyncio.sleep(0.1)
    for index, publisher in enumerate(("lab", "a@lab", "b@lab", "c@lab", "a@other-lab")):
        await register_rows(controller, nodes[-index], 300, publisher)
    await asyncio.sleep(5)
    for node in nodes:
        charges = [Charge("lab", 1, 10_000, 0), Charge("@lab", 1, 1000, 0)]
        with pytest.raises(QuotaExceededError, match="institution lab has 1,200 descriptors"):
            await node.peer.coordinator.charge_accounts(charges, 5)


@define_script_test(5)
async def test_gateway_that_cannot_dial_the_quota_owner_shares_its_account(controller):
    leader, seed, *_ = list_nodes(controller)
    gateway = add_gateway(controller.exchange, reachable_share=0.0, seeds=[seed.address])
    await controller.exchange.wait_until(lambda: gateway.is_ready)
    endpoint = gateway.peer.endpoint

    async def dial_leader():
        with pytest.raises(CallError):
            await endpoint.call(leader.info, SURVEY_PEER, None, 5)

    await gateway.process.run(dial_leader())
    assert endpoint.is_suspected(leader.info)
    await seed.peer.coordinator.charge_rows(Charge("lab", 100, 0, 10), 5)
    with pytest.raises(OverloadedError, match="write rate"):
        await gateway.process.run(gateway.peer.coordinator.charge_rows(Charge("lab", 50, 0, 10), 5))


@define_script_test(5)
async def test_quota_owner_learns_of_the_rows_that_a_fallback_account_admitted(controller):
    leader, other, *_, entry = list_nodes(controller)
    await other.peer.coordinator.charge_rows(Charge("lab", 1, 10, 0), 5)
    call = entry.peer.endpoint.call

    def lose_charges(peer, method, *arguments):
        if method is CHARGE_REFUNDABLE_ROWS:
            raise NotSentError("unreachable")
        return call(peer, method, *arguments)

    with mock.patch.object(entry.peer.endpoint, "call", lose_charges):
        await entry.peer.coordinator.charge_rows(Charge("lab", 8, 10, 0), 5)
        await register_rows(controller, entry, 8)
        await asyncio.sleep(5)
    await asyncio.sleep(2)
    with pytest.raises(QuotaExceededError, match="has 8 descriptors"):
        await leader.peer.coordinator.charge_rows(Charge("lab", 8, 10, 0), 5)
