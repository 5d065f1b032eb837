# 10.182: `recover` did nothing while a range's voters ran a fork of a merged group

**Found** by seed 1100265 on 3c6c762e. The trigger is beyond the fault model, and 0.6.0 has the bug too. No write was lost.

**Symptom.** The 3 founders returned on their first disks, and an operator falsely confirmed them. They formed the founding group again, which had
long merged away. They were also 3 of the 5 voters of a current range, which stayed without a leader. Its members advised `topicring recover`, whose plan was empty.

**Cause.** Each side waited for the other. Such a fork ends once its leader has confirmed that live groups own all keys. And the planner
left every key with a live group that owned it, which the fork did for all keys.

**Fix.** The planner does not count a live group as an owner if it has no handoff, and current members of other groups hold all its keys at higher generations.
Quarantined and fenced copies do not count. If such a group overlaps a gap, the plan gives it up: the grant names it, and the fence covers it.
Like any fenced group, it disputes the recovery if it has taken a write since the survey.

| Option | Result |
|---|---|
| Restore the range, and leave the fork to end by itself (first attempt) | It fixed the seed. In a ring of 5 peers, the recovered group had only 2 voters, and the fork still ran after 90 s. |
| Let the fork's leader end it on the range records alone | Not tried. A group that a mistaken recovery has replaced looks the same while the new owner is down, and it has to dispute instead. |

**Limit.** Like the leader's own check, the rule trusts generations. A fork that has itself merged into a group of a higher generation, and lost its leader, would be preferred to the real group.
The rule was tested in the simulator only, and is in no formal model.

**Tests.** `test_range_is_recovered_while_most_of_its_voters_run_a_fork_of_a_merged_group` in `tests/simulation/test_forks.py`, and
`test_live_group_is_given_up_if_a_later_group_holds_all_its_keys` in `tests/unit/recovery/test_ranking.py`.
