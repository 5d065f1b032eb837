"""Which copy a recovery restores, and when it may do so without an operator."""

import dataclasses
from types import SimpleNamespace

import pytest

from tests.support.recovery import (
    HIGH,
    LOW,
    MIDDLE,
    PEERS,
    build_copy,
    build_replies,
    build_report,
    build_state,
)
from tests.support.recovery_ranking import (
    build_fence,
    build_live_group,
    build_owner_copy,
    choose_copy,
)
from topicring.curve.interval import KEY_SPACE
from topicring.fencing.fence import CopyVersion, Dispute, Fence, Restoration
from topicring.model.errors import InvalidRequestError, UnavailableError
from topicring.protocol.raft_state import Lineage, Recovery
from topicring.protocol.steps import Incoming, Outgoing, SourcePhase, TargetPhase
from topicring.recovery.planner import _merge_choices, plan_recovery
from topicring.recovery.procedure import _build_restoration
from topicring.recovery.ranking import Choice, choose_copies, list_copies
from topicring.recovery.survey import Survey, SurveyedCopy, SurveyedGroup

HANDOFF = SimpleNamespace(interval=HIGH, generation=2, source=SimpleNamespace(generation=1))

HIGH_START = "80" * 47 + "8"  # As `--keep PEER:START` takes it.


def create_plan(reports, groups, copies):
    return plan_recovery(Survey(build_replies(*reports), [], groups, [], copies), [], PEERS["a"])


@pytest.mark.parametrize(
    ("source_phase", "target_phase", "expected_name"),
    [
        (SourcePhase.COPYING, TargetPhase.RESERVED, "a"),
        (SourcePhase.COPYING, TargetPhase.SEALED, "b"),
        (SourcePhase.FROZEN, TargetPhase.SEALED, "a"),
    ],
)
def test_sealed_target_ranks_between_a_copying_and_a_frozen_source(
    source_phase, target_phase, expected_name
):
    source = build_copy(build_report("a"), outgoing=Outgoing(HANDOFF, 5, source_phase))
    target = build_copy(build_report("b", 2), None, incoming=Incoming(HANDOFF, 5, target_phase))
    assert choose_copy([source, target]).copy.holder.name == expected_name


def test_released_keys_are_restored_from_their_source():
    source = build_copy(build_report("a"), LOW, outgoing=Outgoing(HANDOFF, 5, SourcePhase.RELEASED))
    assert choose_copy([source]).copy.holder is source


def test_copies_of_different_groups_compare_by_version_and_not_by_log_position():
    old = Restoration(LOW, CopyVersion(1, 90), 1, (7, 90), 0, Lineage((), 90, 90, (7, 90)))
    new = Restoration(LOW, CopyVersion(2, 5), 2, (1, 5), 0, Lineage((), 5, 5, (1, 5)))
    assert new.includes(old) and not old.includes(new)


@pytest.mark.parametrize("other_copies", [[], [build_owner_copy("b", 1, 1)]])
def test_rival_side_without_its_newest_copy_still_needs_a_choice(other_copies):
    fences, own = [build_fence(200), build_fence(100)], build_owner_copy("a", 2, 100)
    choice = choose_copy([own, *other_copies], fences)
    assert choice.copy is None and choice.rivals
    assert choose_copy([own, *other_copies], fences, [f"a:{HIGH_START}"]).copy.holder is own


def test_rivals_that_made_no_takeover_need_no_choice():
    choice = choose_copy([build_owner_copy("a", 1, 1)], [build_fence(200), build_fence(100)])
    assert choice.copy.holder.name == "a" and choice.is_contested and not choice.rivals


def test_settlement_that_left_no_copy_does_not_choose_between_written_rivals():
    fences = [
        build_fence(300, (200, 100), resolves_conflict=True),
        build_fence(200),
        build_fence(100),
    ]
    copies = [build_owner_copy("a", 2, 100), build_owner_copy("b", 3, 200)]
    choice = choose_copy(copies, fences)
    assert choice.copy is None and len(choice.rivals) == 2


@pytest.mark.parametrize(("live_generation", "expected_name"), [(100, "a"), (200, "b")])
def test_kept_peer_of_another_range_selects_its_own_side(live_generation, expected_name):
    fences = [build_fence(x, live_ids=(4,) if x == live_generation else ()) for x in (200, 100)]
    copies = [build_owner_copy("a", 2, 100), build_owner_copy("b", 3, 200)]
    choice = choose_copy(copies, fences, ["c"], [build_live_group("c", 4, LOW)])
    assert choice.copy.holder.name == expected_name


@pytest.mark.parametrize("is_first_contested", [False, True])
def test_merged_choice_is_contested_if_any_part_is(is_first_contested):
    first = Choice(LOW, None, is_first_contested)
    [merged] = _merge_choices([first, Choice(MIDDLE, None, not is_first_contested)])
    assert merged.is_contested


def test_undecided_rivals_are_not_merged_into_keys_without_a_copy():
    rivals = tuple(list_copies([build_owner_copy("a", 2, 100)]))
    choices = [Choice(LOW, None), Choice(MIDDLE, None, True, rivals)]
    assert _merge_choices(choices) == choices


def test_one_copy_does_not_take_the_live_range_between_two_gaps():
    live, copy = build_live_group("b", 2, MIDDLE), build_copy(build_report("a"))
    plan = create_plan([live.best, copy.member], [live], [copy])
    assert [assignment.interval for assignment in plan.assignments] == [LOW, MIDDLE.join(HIGH)]


def test_member_of_a_live_group_exports_its_quarantined_copy():
    live = build_live_group("b", 2, LOW)
    copy = SurveyedCopy(build_report("a"), build_state(), is_quarantined=True)
    [assignment] = create_plan([live.best, build_report("a", 2)], [live], [copy]).assignments
    assert assignment.peer.name == "b" and [
        imported.peer.name for imported in assignment.imports
    ] == ["a"]


def test_ring_does_not_restart_empty_while_a_joining_peer_has_a_copy():
    live = build_live_group("b", 2, None)
    copy = SurveyedCopy(build_report("a"), build_state(), is_quarantined=True)
    with pytest.raises(UnavailableError, match="joining a group"):
        create_plan([live.best, build_report("a", 2)], [live], [copy])


def test_second_copy_on_one_peer_is_imported():
    current = build_copy(build_report("a", 2), LOW, 2)
    quarantined = SurveyedCopy(build_report("a"), build_state(), is_quarantined=True)
    [assignment] = create_plan([current.member], [], [current, quarantined]).assignments
    assert assignment.own_interval == LOW
    assert [imported.identity for imported in assignment.imports] == [quarantined.member.identity]


def test_owner_that_one_side_never_fenced_may_have_writes():
    fences = [Fence(200, (LOW,), (5,), (1,), (), 0, ()), build_fence(100)]
    choice = choose_copy([build_owner_copy("a", 2, 100), build_owner_copy("b", 1, 1)], fences)
    assert choice.copy is None and len(choice.rivals) == 2


def test_logs_of_different_groups_are_not_forks():
    old = build_copy(build_report("a", 1, recoveries=(Recovery(5, 77),)))
    new = build_copy(build_report("b", 2), generation=2)
    choice = choose_copy([old, new])
    assert not choice.rivals and choice.copy.holder is new


def test_longer_fork_does_not_include_the_writes_of_a_shorter_one():
    short = Restoration(LOW, CopyVersion(1, 9), 1, (1, 9), 0, Lineage((), 9, 9, (1, 9)))
    lineage = Lineage((Recovery(5, 77),), 90, 90, (2, 90))
    assert not Restoration(LOW, CopyVersion(1, 90), 1, (2, 90), 77, lineage).includes(short)


def build_log_copy(name, position, command_position, write_time, committed_index=0, **changes):
    lineage = Lineage((), position[1], committed_index, command_position)
    state = build_state()
    state.last_write_time = write_time
    return SurveyedCopy(build_report(name, position=position, lineage=lineage, **changes), state)


@pytest.mark.parametrize(
    ("command_position", "write_time", "committed_index", "is_diverged", "expected_name"),
    [
        ((1, 8), 8.0, 9, False, "a"),  # The last write of b was not committed.
        ((1, 8), 8.0, 10, False, "b"),
        ((1, 8), 8.0, 0, True, "b"),
        ((1, 10), 10.0, 10, True, "a"),  # The logs have the same writes.
        ((2, 12), 12.0, 10, False, "a"),  # An ordinary lagging member.
        ((2, 12), 12.0, 10, True, None),
        ((1, 9), 12.0, 10, True, None),  # A resumed leader has reused a position of term 1.
    ],
)
def test_later_term_wins_unless_it_may_lack_committed_writes(
    command_position, write_time, committed_index, is_diverged, expected_name
):
    later = build_log_copy("a", (2, 12), command_position, write_time)
    earlier = build_log_copy("b", (1, 10), (1, 10), 10.0, committed_index, is_diverged=is_diverged)
    choice = choose_copy([later, earlier])
    assert (choice.copy and choice.copy.holder.name) == expected_name
    assert bool(choice.rivals) == (expected_name is None)


@pytest.mark.parametrize(
    ("position", "command_position", "write_time", "expected_name"),
    [
        ((2, 20), (2, 20), 20.0, None),
        ((1, 20), (1, 20), 20.0, None),  # A resumed leader has continued its term.
        ((1, 20), (1, 8), 8.0, "b"),
    ],
)
def test_longer_log_does_not_win_over_lost_writes(
    position, command_position, write_time, expected_name
):
    later = build_log_copy("a", position, command_position, write_time)
    earlier = build_log_copy("b", (1, 10), (1, 10), 10.0, 10)
    choice = choose_copy([later, dataclasses.replace(earlier, has_lost_writes=True)])
    assert (choice.copy and choice.copy.holder.name) == expected_name
    assert bool(choice.rivals) == (expected_name is None)


def test_settlement_of_other_keys_is_still_a_rival():
    settlement = Fence(200, (LOW,), (), (1,), (), 0, (), resolves_conflict=True)
    choice = choose_copy(
        [build_owner_copy("a", 1, 1), build_owner_copy("b", 2, 100)],
        [settlement, build_fence(100)],
    )
    assert choice.copy is None
    assert len(choice.rivals) == 2


@pytest.mark.parametrize(("kept_name", "expected_name"), [("b", "b"), ("c", None)])
def test_group_from_a_settlement_is_on_neither_side(kept_name, expected_name):
    fences = [
        build_fence(300, (100, 200), resolves_conflict=True),
        build_fence(200),
        build_fence(100),
    ]
    holders = [build_owner_copy("a", 2, 200), build_owner_copy("b", 3, 100)]
    state = build_state(LOW, generation=300)
    group = SurveyedGroup(build_report(kept_name, 4, confirmed_state=state), state)
    choice = choose_copy(holders, fences, [kept_name], [group])
    assert (choice.copy and choice.copy.holder.name) == expected_name


def test_listed_peer_selects_its_listed_copy_and_not_its_present_group():
    holders = [build_owner_copy("a", 2, 200), build_owner_copy("b", 3, 100)]
    group = SurveyedGroup(build_report("b", 2), holders[0].state)
    choice = choose_copy(holders, [build_fence(200), build_fence(100)], ["b"], [group])
    assert choice.copy.holder is holders[1]


@pytest.mark.parametrize("member_name", ["a", "c"])
def test_present_group_of_one_kept_peer_does_not_outrank_the_copy_of_another(member_name):
    holders = [build_owner_copy("a", 2, 200), build_owner_copy("b", 3, 100)]
    # The listed copy of b is in quarantine, since b belongs to another group now.
    groups = [
        SurveyedGroup(build_report(member_name, 2), holders[0].state),
        build_live_group("b", 4, LOW),
    ]
    choice = choose_copy(holders, [build_fence(200), build_fence(100)], [member_name, "b"], groups)
    assert choice.copy is None and len(choice.rivals) == 2


def test_peer_that_is_listed_for_two_ranges_can_be_kept_for_one():
    intervals = {"a": KEY_SPACE, "b": LOW, "c": HIGH}
    holders = [
        build_copy(build_report(name, ord(name)), interval, 200 if name == "a" else 100)
        for name, interval in intervals.items()
    ]
    replies = build_replies(*(holder.member for holder in holders))
    survey = Survey(replies, [], [], [build_fence(200), build_fence(100)])
    copies = list(list_copies(holders))
    low, _, high = choose_copies([KEY_SPACE], copies, survey, ["a", f"c:{HIGH_START}"])
    assert (low.copy.holder.name, high.copy.holder.name) == ("a", "c")
    assert next(choose_copies([HIGH], copies, survey, ["a", "c"])).copy is None
    with pytest.raises(InvalidRequestError, match="no range with several copies starts at 9"):
        list(choose_copies([KEY_SPACE], copies, survey, ["a", "c:9"]))


def choose_disputed_copy(kept_names, groups=(), is_disputer_present=True):
    """Group 1, on peer a, disputes the fence under which group 2, on peer b, has taken over."""
    holders = [build_owner_copy("b", 2, 100), build_owner_copy("a", 1, 1)]
    fence = build_fence(100, live_ids=(4,), disputes=(Dispute(1, KEY_SPACE),))
    return choose_copy(holders[: 1 + is_disputer_present], [fence], kept_names, groups)


@pytest.mark.parametrize(
    ("kept_names", "expected_name"),
    [([], None), (["a"], "a"), ([f"b:{HIGH_START}"], "b"), (["a", "b"], None), (["c"], None)],
)
def test_only_a_peer_of_one_side_decides_a_dispute(kept_names, expected_name):
    choice = choose_disputed_copy(kept_names, [build_live_group("c", 4, LOW)])
    assert (choice.copy and choice.copy.holder.name) == expected_name
    assert [copy.holder.name for copy in choice.rivals] == ["b", "a"]
    assert [copy.holder.name for copy in choice.emptied_rivals] == ["b"]


def test_side_that_restarted_a_range_empty_is_kept_only_by_naming_that_range():
    assert choose_disputed_copy(["b"]).copy is None
    assert choose_disputed_copy([f"b:{HIGH_START}"]).copy.holder.name == "b"


def test_dispute_of_an_unreachable_group_still_needs_a_choice():
    assert choose_disputed_copy([], is_disputer_present=False).copy is None
    assert choose_disputed_copy(["b"], is_disputer_present=False).copy.holder.name == "b"


@pytest.mark.parametrize("kept_name", ["a", "b"])
def test_restoration_of_a_choice_never_includes_the_rejected_copy(kept_name):
    choice = choose_disputed_copy([f"{kept_name}:{HIGH_START}"])
    restoration = _build_restoration(choice)
    redundant_names = [
        copy.holder.name
        for copy in choice.rivals
        if restoration.lineage and restoration.includes(copy.describe_source(HIGH))
    ]
    assert redundant_names == (["a"] if kept_name == "a" else [])
