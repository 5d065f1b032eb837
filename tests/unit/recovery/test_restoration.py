"""A replaced group continues from its leader's copy only if that has every committed entry."""

import pytest
from msgspec.structs import replace

from tests.support.recovery import build_replies, build_report, build_state
from topicring.recovery.restoration import has_all_entries
from topicring.recovery.survey import SurveyedGroup


def build_fenced(name, position=(1, 12), group_id=1):
    return build_report(name, group_id, position, is_fenced=True)


DROPPING_LEADER = replace(build_fenced("a"), dropped_position=(1, 13))


@pytest.mark.parametrize(
    ("reports", "expected"),
    [
        pytest.param([build_fenced("a"), build_fenced("b", (1, 11))], True, id="later writes"),
        pytest.param([build_fenced("a"), build_fenced("b", (2, 11))], False, id="later leader"),
        pytest.param([build_fenced("a"), build_fenced("b", (1, 13))], False, id="lost entry"),
        pytest.param([DROPPING_LEADER, build_fenced("b", (1, 13))], True, id="dropped entry"),
        pytest.param([DROPPING_LEADER, build_fenced("b", (2, 14))], False, id="committed later"),
        pytest.param([build_fenced("b"), build_fenced("c")], False, id="silent leader"),
        pytest.param([build_fenced("a"), build_report("b")], False, id="unfenced majority"),
        pytest.param([build_fenced("a"), build_fenced("b", group_id=2)], False, id="other group"),
    ],
)
def test_the_leader_must_have_the_best_log_of_a_fenced_majority(reports, expected):
    group = SurveyedGroup(build_report("a"), build_state())
    assert has_all_entries(group, build_replies(*reports).values()) == expected
