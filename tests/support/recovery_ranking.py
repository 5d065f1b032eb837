"""Builds the fences, groups and copies that a recovery ranks."""

from tests.support.recovery import HIGH, build_copy, build_replies, build_report, build_state
from topicring.curve.interval import KEY_SPACE
from topicring.fencing.fence import Fence
from topicring.recovery.ranking import choose_copies, list_copies
from topicring.recovery.survey import Survey, SurveyedGroup


def choose_copy(holders, fences=(), kept_names=(), groups=()):
    reports = [*(holder.member for holder in holders), *(group.best for group in groups)]
    survey = Survey(build_replies(*reports), [], list(groups), list(fences))
    [choice] = choose_copies([HIGH], list(list_copies(holders)), survey, kept_names)
    return choice


def build_fence(generation, known=(), live_ids=(), **options):
    return Fence(generation, (KEY_SPACE,), (1,), live_ids, (), 0, known, **options)


def build_owner_copy(name, group_id, generation):
    return build_copy(build_report(name, group_id), generation=generation)


def build_live_group(name, group_id, interval):
    state = build_state(interval)
    return SurveyedGroup(build_report(name, group_id, confirmed_state=state), state)
