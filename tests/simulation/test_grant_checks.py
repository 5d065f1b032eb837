"""The other peers check a grant themselves, and never ignore a fence that is relayed or stored."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.support.simulation.recovery_harness import (
    LEADER_LOSS_DELAY,
    RecoveryHarness,
    get_keys,
    sort_leader_last,
)
from tests.support.simulation.recovery_operator import create_grant, execute_grant, preview_recovery
from tests.support.simulation.trust import sign_simulated_grant
from topicring.model.errors import ForbiddenError, OutcomeUnknownError, UnauthenticatedError
from topicring.model.recovery import GRANT_LIFETIME
from topicring.recovery import procedure
from topicring.recovery.grant_check import GrantChecker


@pytest.fixture
def harness(monkeypatch):
    return RecoveryHarness(0, monkeypatch)


async def lose_range(harness):
    """Return the live group of a ring whose other group is destroyed, with its leader last."""
    live, lost = await harness.start_groups(2)
    harness.destroy_nodes(lost)
    await asyncio.sleep(LEADER_LOSS_DELAY)
    return sort_leader_last(live)


def list_fences(nodes):
    return [fence for node in nodes for fence in node.peer.membership.fences.fences]


def test_no_fence_is_published_if_only_the_operators_peer_accepts_the_grant(harness, monkeypatch):
    @harness.run_test
    async def run_steps():
        nodes = await lose_range(harness)
        operator = nodes[0]
        check_fence = GrantChecker.check_fence

        def skip_operators_check(checker, *arguments):
            is_operator = checker._endpoint.local.name == operator.name
            return grant.request if is_operator else check_fence(checker, *arguments)

        monkeypatch.setattr(GrantChecker, "check_fence", skip_operators_check)
        grant = create_grant(operator, await preview_recovery(operator))
        request, [takeover] = grant.request, grant.request.takeovers
        old_time = grant.issued_at - GRANT_LIFETIME - 60
        expired = replace(grant, request=replace(request, survey_time=old_time), issued_at=old_time)
        cases = [
            (sign_simulated_grant(grant, None), "invalid signature"),
            (sign_simulated_grant(grant, "polar-lab"), "institution polar-lab signed"),
            (sign_simulated_grant(expired), "expired"),
        ]
        for edit, message in [
            ({"ring_id": "0" * 16}, "is for ring"),
            ({"fence_generations": [1]}, "already used"),
            ({"lost_groups": []}, "does not give up group"),
            ({"takeovers": []}, "does not reassign"),
            ({"takeovers": [replace(takeover, range="all")]}, "malformed range"),
            ({"takeovers": [replace(takeover, empty_ranges=[])]}, "does not empty"),
        ]:
            edited = replace(grant, request=replace(request, **edit))
            cases.append((sign_simulated_grant(edited), message))
        for signed_grant, message in cases:
            with pytest.raises(ForbiddenError, match=f"nothing was done: .*{message}"):
                await execute_grant(operator, grant, signed_grant)
        await asyncio.sleep(LEADER_LOSS_DELAY)
        assert not list_fences(nodes)
        await execute_grant(operator, grant)


@pytest.mark.parametrize("fault", ["invalid signature", "without a grant", "does not assign"])
@pytest.mark.parametrize("is_new_group", [False, True])
def test_no_group_is_founded_or_extended_without_a_grant(harness, monkeypatch, fault, is_new_group):
    @harness.run_test
    async def run_steps():
        live, lost = await harness.start_groups(2)
        operator = sort_leader_last(live)[0]
        harness.destroy_nodes(sort_leader_last(lost)[int(is_new_group) :])
        await asyncio.sleep(LEADER_LOSS_DELAY)
        grant = create_grant(operator, await preview_recovery(operator))
        [takeover] = grant.request.takeovers
        assert takeover.is_new_group == is_new_group and takeover.peer != operator.name
        signed_grant = sign_simulated_grant(grant, None)
        if fault == "does not assign":
            request = replace(grant.request, takeovers=[replace(takeover, peer=operator.name)])
            signed_grant = sign_simulated_grant(replace(grant, request=request))
        with monkeypatch.context() as patch:
            patch.setattr(
                operator.peer.recovery, "_request_fence_checks", lambda *_: asyncio.sleep(0)
            )
            if fault == "without a grant":
                patch.setattr(procedure, "supports_grant_check", lambda *_: False)
            with pytest.raises(OutcomeUnknownError, match=fault):
                await execute_grant(operator, grant, signed_grant)
        [fence] = operator.peer.membership.fences.fences
        replicas = filter(None, (node.replica for node in harness.exchange.nodes.values()))
        assert all(replica.state.generation < fence.generation for replica in replicas)
        assert await harness.recover_ranges(operator)


def test_fence_binds_joiners_and_restarted_peers_after_its_grant_is_invalid(harness, monkeypatch):
    def refuse_document(*_):
        raise UnauthenticatedError("the root is retired")

    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        survivor, *stopped = sort_leader_last(nodes)
        for node in stopped:
            node.kill()
        await asyncio.sleep(LEADER_LOSS_DELAY)
        await harness.recover_ranges(survivor)
        [fence] = survivor.peer.membership.fences.fences
        monkeypatch.setattr(harness.exchange.verifier.roots, "verify_document", refuse_document)
        survivor.kill()
        survivor.start()
        harness.add_nodes(2)
        for node in stopped:
            node.start()
        await harness.check_nothing_is_lost()
        nodes = list(harness.exchange.nodes.values())
        assert [f.generation for f in list_fences(nodes)] == [fence.generation] * len(nodes)
        assert all(node.replica.state.generation >= fence.generation for node in nodes)


@pytest.mark.parametrize("is_operator_older", [False, True])
def test_recovery_crosses_releases(harness, is_operator_older):
    harness.exchange.older_names = {"p0"}

    @harness.run_test
    async def run_steps():
        [[older, newer, *lost]] = await harness.start_groups(1)
        operator, founder = (older, newer) if is_operator_older else (newer, older)
        operator.kill()
        await asyncio.sleep(LEADER_LOSS_DELAY)
        await harness.register_rows(5)
        await asyncio.sleep(LEADER_LOSS_DELAY)
        harness.destroy_nodes(lost)
        await asyncio.sleep(LEADER_LOSS_DELAY)
        operator.start()
        [takeover] = await harness.recover_ranges(operator)
        assert takeover.peer == founder.name and len(get_keys(founder)) == 205
