# 10.182: `recover` does nothing while a range's voters run a fork of a merged group (open)

**Found** by seed 1100265 on 3c6c762e. The trigger is beyond the fault model, and 0.6.0 has the bug too. No write was lost.

**Symptom.** The 3 founders returned on their first disks, and an operator falsely confirmed them. They formed the founding group again, which had
long merged away. They were also 3 of the 5 voters of a current range, which stayed without a leader. Its members advised `topicring recover`, whose plan was empty.

**Cause.** Each side waited for the other. Such a fork ends once its leader has confirmed that live groups own all keys. And the planner
left every key with a live group that owned it, which the fork did for all keys.

**A fix that was undone.** The planner did not count a live group as an owner if it has no handoff, and current members of other groups hold all its keys at higher generations.
Quarantined and fenced copies do not count. If such a group overlaps a gap, the plan gives it up: the grant names it, and the fence covers it.
Like any fenced group, it disputes the recovery if it has taken a write since the survey.

| Option | Result |
|---|---|
| Restore the range, and leave the fork to end by itself (first attempt) | It fixed the seed. In a ring of 5 peers, the recovered group had only 2 voters, and the fork still ran after 90 s. |
| Let the fork's leader end it on the range records alone | Not tried. A group that a mistaken recovery has replaced looks the same while the new owner is down, and it has to dispute instead. |

**Why it was undone.** An independent tester let the fork acknowledge 50 rows first. `recover` then dropped them with exit code 0: the plan listed the fork like a dead group,
and no `lost_writes` followed, because a copy of a lower generation counts as included. The plan also omitted stopped voters that the fork listed. Without the change, `recover` refuses.
Another attempt must report the fork as a serving group with its rows. Its silent end, when the real voters restart, is older and remains.

**Remedy.** Stop the fork's peers, and run `recover`.

**Test.** `test_range_is_recovered_while_most_of_its_voters_run_a_fork_of_a_merged_group`, which is expected to fail.
