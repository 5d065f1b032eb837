"""Each safety rule has a scenario that fails without it."""

import math
from functools import partial

import pytest

from tests.unit.raft.core import test_deadlines as deadlines
from tests.unit.raft.core import test_digests as digests
from tests.unit.raft.core import test_discarded_copies as discarded_copies
from tests.unit.raft.core import test_elections as elections
from tests.unit.raft.core import test_forks as forks
from tests.unit.raft.core import test_leases as leases
from tests.unit.raft.core import test_membership as membership
from tests.unit.raft.core import test_memory_snapshots as snapshots
from tests.unit.raft.core import test_recovery as recovery
from topicring.protocol.raft_state import DiskTrust
from topicring.raft.core import rules
from topicring.raft.core.errors import InvariantError, StateRollbackError


def allow_all(*_):
    return True


MUTATIONS = {
    "add_drift": (lambda duration: duration, leases.test_lease_wait_allows_for_clock_drift),
    "lacks_required_entry": (
        lambda *_: False,
        partial(digests.test_restored_leader_gives_way_to_restarted_followers, 3, 0, 1, False),
    ),
    "is_entry_conflicting": (
        lambda *_: False,
        partial(
            digests.test_follower_takes_nothing_from_a_leader_that_has_reused_a_position, False
        ),
    ),
    "get_old_voter_ids": (
        lambda *_: (),
        membership.test_old_and_new_voters_cannot_commit_separately,
    ),
    "has_all_electors": (
        lambda _, names: len(names) > 3,
        recovery.test_recovery_needs_the_peer_with_the_last_intact_copy,
    ),
    "has_log_evidence": (allow_all, recovery.test_no_recovery_after_three_disks_are_lost),
    "has_published_configuration": (
        allow_all,
        recovery.test_no_recovery_from_a_log_that_ends_before_a_range_record,
    ),
    "has_own_commands": (
        lambda *_: False,
        partial(
            forks.test_clones_of_all_voters_are_rivals_if_both_have_writes, is_cold_backup=True
        ),
    ),
    "is_later_election": (
        lambda own, _, index: own.find_recovery(index) is not None,
        forks.test_fork_to_which_the_founders_return_is_not_stale,
    ),
    "may_lack_entries": (
        lambda *_: False,
        recovery.test_no_recovery_after_three_lost_disks_have_begun_to_copy,
    ),
    "list_small_sets": (
        lambda _: [],
        forks.test_old_disks_of_rebooted_founders_form_no_second_group,
    ),
    "has_trusted_majority": (allow_all, recovery.test_confirmed_minority_elects_nobody),
    "get_standing_trust": (
        lambda _, trusts_disk: DiskTrust.CONFIRMED if trusts_disk else DiskTrust.UNCONFIRMED,
        recovery.test_trust_disk_does_not_vouch_for_a_memory_snapshot,
    ),
    "is_disk_disproved": (
        lambda *_: False,
        recovery.test_confirmation_does_not_cover_a_disk_that_its_watermark_shows_to_be_old,
    ),
    "is_past_tombstone": (allow_all, recovery.test_removed_voter_does_not_elect_an_old_disk),
    "get_vacated_ids": (
        lambda *_: (),
        recovery.test_recovery_entry_vacates_the_slots_of_ids_that_did_not_vote,
    ),
    "get_recovered_index": (
        lambda electors: sorted(elector.synced_index for elector in electors)[len(electors) // 2],
        recovery.test_recovery_entry_waits_for_every_elector,
    ),
    "find_fork_index": (
        lambda *_: None,
        recovery.test_group_outlives_a_fork_from_the_old_disks_of_its_founders,
    ),
    "is_fork_newer": (
        lambda own, other, _: own.recovery_id > other.recovery_id,
        recovery.test_group_outlives_a_fork_from_the_old_disks_of_its_founders,
    ),
    "is_vote_available": (
        allow_all,
        elections.test_voter_votes_once_per_term_even_across_a_restart,
    ),
    "is_candidate_current": (allow_all, elections.test_voter_without_a_committed_entry_cannot_win),
    "get_promised_position": (
        lambda position, _: position,
        discarded_copies.test_emptied_voter_does_not_elect_a_log_that_it_had_outgrown,
    ),
    "is_copy_superseded": (
        allow_all,
        discarded_copies.test_copy_is_kept_while_it_is_the_third_of_an_acknowledged_entry,
    ),
    "get_inherited_lease_expiry": (
        lambda _: 0.0,
        partial(leases.test_new_leader_honours_the_lease_of_the_deposed_leader, is_one_host=True),
    ),
    "limit_commit_by_leases": (
        lambda index, *_: index,
        leases.test_commit_waits_for_an_unreachable_lease_holder,
    ),
    "needs_witness": (
        lambda *_: False,
        partial(snapshots.test_restored_leader_stores_no_entry_at_a_forgotten_position, False, 5),
    ),
    "can_commit": (
        allow_all,
        membership.test_entry_of_an_earlier_term_commits_only_with_one_of_the_current_term,
    ),
    "get_copied_index": (
        lambda members: max(progress.synced_index for progress in members),
        membership.test_acknowledgement_needs_three_disks_with_three_voters,
    ),
    "can_change_members": (
        allow_all,
        membership.test_change_is_refused_until_the_previous_one_and_the_term_have_committed,
    ),
    "is_status_current": (allow_all, leases.test_release_of_an_earlier_incarnation_is_ignored),
    "is_request_confirmed": (
        allow_all,
        leases.test_deposed_leader_cannot_grant_with_replayed_replies,
    ),
    "get_lease_holder_ids": (
        lambda _: range(1000),
        membership.test_member_drops_its_lease_on_appending_its_removal,
    ),
    "get_grant_index": (
        lambda commit_index, _: commit_index,
        leases.test_new_leader_grants_safely_before_it_knows_the_commit_index,
    ),
    "is_grant_usable": (allow_all, leases.test_lease_is_unusable_until_the_log_matches_the_grant),
    "has_deadline_passed": (allow_all, deadlines.test_commit_waits_although_two_clocks_jump),
    "get_timed_out_round": (
        lambda readings: sorted(value for _, value in readings)[-2],
        deadlines.test_commit_waits_although_two_clocks_jump,
    ),
    "get_lower_time": (
        lambda readings: sorted(value for _, value in readings)[-2],
        deadlines.test_commit_waits_although_two_wall_clocks_are_ahead,
    ),
    "select_readings": (
        lambda readings: sorted(value for _, value in readings),
        deadlines.test_many_members_of_one_institution_count_as_one_clock,
    ),
    "get_deadline": (
        lambda lower_time, duration: lower_time + duration,
        deadlines.test_timers_outlast_a_deadline_from_fast_wall_clocks,
    ),
    "get_highest_deadline": (
        lambda members: -math.inf,
        deadlines.test_third_leader_learns_a_deadline_that_the_second_inherited,
    ),
    "get_inherited_deadline": (
        lambda votes: -math.inf,
        deadlines.test_new_leader_waits_although_its_clock_jumps,
    ),
    "get_voted_deadline": (
        lambda deadline, _: deadline,
        deadlines.test_restarted_voter_does_not_trust_the_deadline_of_a_delayed_append,
    ),
    "get_reported_deadline": (
        lambda *_: -math.inf,
        deadlines.test_report_of_a_holder_includes_its_deadline,
    ),
    "can_use_mode": (allow_all, deadlines.test_member_on_another_host_ends_the_one_host_mode),
    "have_one_host_leases_expired": (
        allow_all,
        deadlines.test_copy_on_another_host_does_not_time_the_leases_of_one_host,
    ),
    "get_granted_mode": (
        lambda log: log.get_active_configurations()[0].settings.lease_mode,
        deadlines.test_holders_drop_their_leases_on_appending_the_quorum_mode,
    ),
    "get_awaited_mode": (
        lambda log: log.configuration.settings.lease_mode,
        deadlines.test_quorum_mode_commits_only_after_the_lease_of_an_unreachable_holder,
    ),
}


@pytest.mark.parametrize("rule", MUTATIONS)
def test_scenario_fails_without_its_rule(rule, monkeypatch):
    replacement, run_scenario = MUTATIONS[rule]
    monkeypatch.setattr(rules, rule, replacement)
    with pytest.raises((AssertionError, InvariantError, StateRollbackError, pytest.fail.Exception)):
        run_scenario()
