"""A group that can still elect a leader is not dead, and a minority's copy is not complete."""

from unittest import mock

import pytest
from msgspec.structs import replace

from tests.support.recovery import PEERS, build_replies, build_report, build_state
from topicring.model.errors import UnavailableError
from topicring.protocol.raft_state import Lineage, Recovery
from topicring.recovery.messages import SURVEY_PEER
from topicring.recovery.survey import survey_peers
from topicring.storage.disk import Identity

SUSPENDED_MAJORITY = [build_report(name, is_suspended=True) for name in "ab"]


async def run_survey(*reports):
    replies = build_replies(*reports)

    async def call_peer(peer, method, *_):
        return replies.get(peer.name) if method is SURVEY_PEER else build_state()

    fences = mock.Mock(fences=[], covers=lambda *_: False)
    return await survey_peers(mock.Mock(call=call_peer), list(PEERS.values()), fences, None)


@pytest.mark.parametrize("report", [build_report("c", is_suspended=True), build_report("d", 2)])
async def test_suspended_majority_with_its_last_voter_or_an_informed_peer_is_not_dead(report):
    with pytest.raises(UnavailableError, match="can still elect one"):
        await run_survey(*SUSPENDED_MAJORITY, report)


@pytest.mark.parametrize("change", [{"is_suspended": True}, {"is_fenced": True}])
async def test_suspended_majority_with_only_uninformed_peers_can_be_recovered(change):
    survey = await run_survey(*SUSPENDED_MAJORITY, build_report("d", 2, **change))
    assert [group.is_live for group in survey.groups] == [False, False]


async def test_leader_of_a_stale_fork_does_not_make_its_group_live():
    lineage = Lineage((Recovery(5, 77, 1),), 6, 6, (1, 4))
    stale = build_report("a", position=(2, 6), lineage=lineage, confirmed_state=build_state())
    [group] = (await run_survey(stale, build_report("d"))).groups
    assert not group.is_live and group.best.peer.name == "d"


async def test_rebooted_group_is_dead_only_if_a_range_record_proves_its_logs_old():
    reports = [build_report(name, identity=Identity(1, 1, 1000 + ord(name))) for name in "abc"]
    with pytest.raises(UnavailableError, match="can still elect one"):
        await run_survey(*reports)
    [group] = (
        await run_survey(*(replace(report, published_index=11) for report in reports))
    ).groups
    assert not group.is_live


async def test_emptied_voter_does_not_count_as_a_vote_for_an_older_log():
    emptied = build_report("b", position=(0, 0), discarded_position=(1, 10))
    with pytest.raises(UnavailableError, match="can still elect one"):
        await run_survey(build_report("a"), emptied)
    [group] = (await run_survey(build_report("a", position=(1, 9)), emptied)).groups
    assert not group.is_live
