"""A recovery sends no takeover once its plan may be outdated or incomplete."""

import dataclasses
from unittest import mock

import pytest
from msgspec.structs import replace

from tests.support.recovery import HIGH, LOW, PEERS, build_copy, build_replies, build_report
from topicring.fencing.fence import Fence
from topicring.gossip.range_map import RangeMap
from topicring.model.errors import OutcomeUnknownError, UnavailableError
from topicring.model.recovery import RecoveryGrant, RecoveryOptions
from topicring.recovery import procedure
from topicring.recovery.grant_check import CHECK_FENCE
from topicring.recovery.messages import SURVEY_PEER, SURVEY_READABLE_COPIES, Import
from topicring.recovery.planner import Assignment
from topicring.recovery.survey import Survey, SurveyedGroup


class FakeRing:
    """Peer a has the only surveyed copy, and peer b was unreachable in the survey."""

    def __init__(self, monkeypatch):
        copy = build_copy(build_report("a"))
        groups = [SurveyedGroup(copy.member, copy.state)]
        self.survey = Survey(build_replies(copy.member), [PEERS["b"]], groups, [], [copy])
        self.later_replies = dict(self.survey.replies)
        self.takeover_names, self.failing_names = [], set()
        context, gossip = mock.MagicMock(), mock.MagicMock(refresh_routes=mock.AsyncMock())
        context.endpoint.configure_mock(local=PEERS["a"], is_revoked=False, call=self._call_peer)
        context.endpoint.configure_mock(ring_id=1, get_refusals=dict)
        gossip.range_map = RangeMap()
        context.endpoint.find_replacement_problem.return_value = None
        context.endpoint.is_connected = lambda peer: peer.name in self.later_replies
        context.endpoint.is_starting = mock.AsyncMock(return_value=False)
        context.timing.max_lease_duration = 0.0
        context.runtime.rng.randrange = min
        self.fences = mock.Mock(fences=[], has_rivals=False, exchange_fences=mock.AsyncMock())
        self.procedure = procedure.RecoveryProcedure(context, gossip, self.fences)
        monkeypatch.setattr(procedure, "survey_peers", mock.AsyncMock(return_value=self.survey))
        monkeypatch.setattr(procedure, "LOST_PEER_TIMEOUT", 0.001)

    async def execute_plan(self):
        """Return the peers that got a takeover, or none if the plan was found to have changed."""
        report = await self.procedure.preview_recovery(RecoveryOptions())
        try:
            grant = RecoveryGrant(report.build_request(), 0.0)
            await self.procedure.recover_ranges(grant, mock.sentinel.signed_grant)
        except UnavailableError as error:
            assert "has changed since the survey" in str(error)
        return self.takeover_names

    async def _call_peer(self, peer, method, *_):
        if peer.name in self.failing_names or peer.name not in self.later_replies:
            raise UnavailableError(f"{peer.name} is down")
        if method in (SURVEY_PEER, SURVEY_READABLE_COPIES):
            return self.later_replies[peer.name]
        if method is not CHECK_FENCE:
            self.takeover_names.append(peer.name)
        return True


@pytest.fixture
def ring(monkeypatch):
    return FakeRing(monkeypatch)


async def test_unchanged_plan_is_executed(ring):
    assert await ring.execute_plan() == ["a"]


async def test_plan_that_changes_in_the_second_survey_is_not_executed(ring):
    changed = dataclasses.replace(ring.survey, unreachable_peers=[PEERS["b"], PEERS["c"]])
    procedure.survey_peers.side_effect = [ring.survey, ring.survey, changed]
    assert not await ring.execute_plan()
    ring.fences.add_fences.assert_called_with({})


async def test_copy_that_took_a_write_before_the_fence_stops_the_plan(ring):
    ring.later_replies = build_replies(build_report("a", position=(1, 11)))
    assert not await ring.execute_plan()


async def test_lost_member_that_returns_during_the_fence_stops_the_plan(ring):
    ring.later_replies |= build_replies(build_report("b", is_fenced=True))
    assert not await ring.execute_plan()


async def test_recovery_gives_up_if_a_rival_has_published(ring):
    def add_rival_fence(*_):
        ring.fences.has_rivals, ring.fences.fences = True, [Fence(10**9, (), (), (), ())]

    ring.fences.exchange_fences.side_effect = add_rival_fence
    assert not await ring.execute_plan()


async def test_peer_that_cannot_read_its_disk_stops_the_plan(ring):
    reply = ring.survey.replies["a"]
    ring.survey.replies["c"] = replace(reply, peer=PEERS["c"], member=None, tombstones=None)
    with pytest.raises(UnavailableError, match="cannot read their copies now: c"):
        await ring.execute_plan()


@pytest.mark.parametrize("is_import_failing", [False, True])
async def test_copy_is_trimmed_only_after_its_import(ring, is_import_failing):
    source, target = build_report("a"), build_report("b", 2)
    imports = [Import(source.peer, source.identity, HIGH)]
    assignments = [
        Assignment(source.peer, source.identity, source.identity, 1, LOW, LOW),
        Assignment(target.peer, target.identity, target.identity, 1, HIGH, HIGH, imports=imports),
    ]
    ring.later_replies = build_replies(source, target)
    takeovers = ring.procedure._send_takeovers(assignments, mock.Mock(), 0.0, mock.Mock())
    if is_import_failing:
        ring.failing_names.add("b")
        with pytest.raises(OutcomeUnknownError, match="still needs the copy on a"):
            await takeovers
    else:
        await takeovers
    assert ring.takeover_names == ([] if is_import_failing else ["b", "a"])


async def test_survey_is_repeated_if_it_finds_a_new_fence(ring):
    fence = Fence(100, (LOW,), (7,), (), ())
    ring.fences.fences = [fence]
    procedure.survey_peers.side_effect = [
        ring.survey,
        dataclasses.replace(ring.survey, fences=[fence]),
    ]
    survey, _ = await ring.procedure._create_plan(None, RecoveryOptions())
    assert survey.fences == [fence]


async def test_fence_names_every_peer_that_may_hold_a_fenced_copy(ring):
    await ring.execute_plan()
    [fence] = (f for call in ring.fences.add_fences.call_args_list for f in call.args[0])
    assert {peer.name for peer in fence.peers} == {"a", "b"}


async def test_surveyed_peer_that_missed_the_fence_is_called_again(ring):
    ring.fences.exchange_fences.return_value = False
    with mock.patch.object(procedure, "fetch_survey_reply") as survey_peer:
        await ring.procedure._publish_fence(mock.sentinel.fence, ring.survey, ())
    survey_peer.assert_any_call(mock.ANY, PEERS["a"], ring.fences, mock.ANY)
