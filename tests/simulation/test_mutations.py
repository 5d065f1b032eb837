"""The simulator can fail: with one safety rule removed, its checkers report a broken promise."""

import functools
import math

import pytest

from tests.simulation import test_clock_stops as clock_stops
from tests.simulation import test_leaderless_reads as leaderless_reads
from tests.simulation import test_query_options as query_options
from tests.simulation import test_quorum_reads as quorum_reads
from tests.simulation import test_scenarios as scenarios
from tests.simulation import test_wall_clocks as wall_clocks
from tests.support.simulation.scheduler import SimulationError
from topicring.coordinator.batch_search import _RoundPlan
from topicring.coordinator.search import SearchPlan
from topicring.protocol.steps import SourcePhase
from topicring.raft.core import rules
from topicring.raft.core.progress import LeaseBound
from topicring.raft.driver.watermark import build_watermark
from topicring.replica.reads.freshness import find_readable_interval
from topicring.replica.reads.scans import scan_table
from topicring.replica.state.range_state import RangeState

STALE_READ = "has stale or unwritten value"


def ignore_freeze(state, get_writable_interval=RangeState.writable_interval.fget):
    is_frozen = state.outgoing and state.outgoing.phase is SourcePhase.FROZEN
    return state.interval if is_frozen else get_writable_interval(state)


def ignore_answered_interval(plan, interval, reply, accept_reply=SearchPlan.accept_reply):
    reply.interval = interval
    accept_reply(plan, interval, reply)


def ignore_selected_interval(plan, interval, reply, accept_reply=_RoundPlan.accept_reply):
    ignore_answered_interval(plan, interval, reply, accept_reply)


def bind_rollback_scenario(has_watermark):
    scenario = scenarios.test_rolled_back_voter_forms_no_quorum_with_lagging_voters
    return functools.partial(scenario, has_watermark)


def bind_wall_clock_scenario(error, skewed_side):
    scenario = wall_clocks.test_shared_wrong_wall_clock_gives_no_stale_read
    return functools.partial(scenario, error, skewed_side)


def limit_commit_by_deadlines(index, followers, now, limit=rules.limit_commit_by_leases):
    for follower in followers:
        follower.lease = LeaseBound(-math.inf, follower.lease.deadline, follower.lease.round)
    return limit(index, followers, now)


def stop_both_clocks():
    """A replica whose wall clock keeps running would notice the deadline by itself."""
    clock_stops.test_leader_and_follower_whose_clocks_stopped_give_no_stale_answer(True)


# The attribute, its replacement, a scenario that passes unmutated, and the expected violation.
MUTATIONS = {
    "lease_wait": (
        "topicring.raft.core.rules.limit_commit_by_leases",
        lambda index, *_: index,
        scenarios.test_write_waits_for_the_lease_of_an_isolated_reader,
        STALE_READ,
    ),
    "deadline_check": (
        "topicring.raft.core.rules.is_before_deadline",
        lambda *_: True,
        stop_both_clocks,
        STALE_READ,
    ),
    "third_reading": (
        "topicring.raft.core.rules.get_upper_time",
        lambda readings: sorted(time for _, time in readings)[1],
        stop_both_clocks,
        STALE_READ,
    ),
    "monotonic_expiry_of_holder": (
        "topicring.raft.driver.log.ReplicatedLog.get_lease_deadline",
        lambda log: log._local.lease.deadline,
        bind_wall_clock_scenario(-10, "both"),
        STALE_READ,
    ),
    "monotonic_expiry_of_leader": (
        "topicring.raft.core.rules.limit_commit_by_leases",
        limit_commit_by_deadlines,
        bind_wall_clock_scenario(30, "writer"),
        STALE_READ,
    ),
    "repeated_search": (
        "topicring.raft.core.rules.is_search_current",
        lambda *_: True,
        quorum_reads.test_quorum_read_includes_a_write_that_arrives_during_its_poll,
        STALE_READ,
    ),
    "log_comparison": (
        "topicring.raft.core.rules.has_committed_entries",
        lambda _, positions: len(positions) >= 3,
        leaderless_reads.test_logs_of_the_voters_reveal_that_a_lease_has_expired,
        STALE_READ,
    ),
    "third_disk": (
        "topicring.raft.core.rules.get_copied_index",
        lambda members: max(progress.synced_index for progress in members),
        scenarios.test_acknowledgement_waits_for_a_slow_third_disk,
        "2 durable copies",
    ),
    "freeze": (
        "topicring.replica.state.range_state.RangeState.writable_interval",
        property(ignore_freeze),
        scenarios.test_write_after_the_seal_reaches_the_target,
        f"({STALE_READ}|is missing)",  # A query with a filter may be the first to read the key.
    ),
    "pending_release": (
        "topicring.replica.service.find_readable_interval",
        lambda state, _: find_readable_interval(state, ()),
        scenarios.test_reader_honours_a_release_that_it_has_not_applied,
        STALE_READ,
    ),
    "pending_write": (
        "topicring.replica.service.scan_table",
        lambda state, _, *args: scan_table(state, (), *args),
        scenarios.test_reads_are_fresh_before_the_first_commit_of_a_new_leader,
        STALE_READ,
    ),
    "deduplication": (
        "topicring.replica.state.history.RequestHistory.record_outcomes",
        lambda *_: None,
        scenarios.test_repeated_registration_does_not_undo_a_deletion_after_a_merge,
        STALE_READ,
    ),
    "deduplication_handoff": (
        "topicring.replica.handoff.copier.group_records",
        lambda *_: iter(()),
        scenarios.test_repeated_registration_does_not_undo_a_deletion_after_a_merge,
        STALE_READ,
    ),
    "coverage": (
        "topicring.coordinator.search.SearchPlan.accept_reply",
        ignore_answered_interval,
        scenarios.test_query_routed_by_an_outdated_map_covers_the_moved_keys,
        "is missing",
    ),
    "batch_coverage": (
        "topicring.coordinator.batch_search._RoundPlan.accept_reply",
        ignore_selected_interval,
        query_options.test_batch_routed_by_an_outdated_map_covers_the_moved_keys,
        "is missing",
    ),
    "pending_metadata": (
        "topicring.replica.reads.filtered_search.may_change_hits",
        lambda *_: False,
        functools.partial(query_options.test_pending_metadata_change_is_waited_for, 1),
        "is missing",
    ),
    "pending_write_of_view": (
        "topicring.replica.reads.filtered_search.Write",
        type(None),
        functools.partial(query_options.test_pending_metadata_change_is_waited_for, 2),
        "is missing",
    ),
    "watermark": (
        "topicring.raft.driver.watermark.is_rolled_back",
        lambda *_: False,
        bind_rollback_scenario(has_watermark=True),
        STALE_READ,
    ),
    "new_id": (
        "topicring.raft.driver.startup.continue_watermark",
        lambda stored, *_, **__: build_watermark(stored),
        bind_rollback_scenario(has_watermark=False),
        STALE_READ,
    ),
}


@pytest.mark.parametrize("rule", MUTATIONS)
def test_checkers_detect_a_removed_rule(rule, monkeypatch):
    attribute, replacement, run_scenario, expected_violation = MUTATIONS[rule]
    monkeypatch.setattr(attribute, replacement)
    with pytest.raises(SimulationError, match=f"ViolationError: .*{expected_violation}"):
        run_scenario()
