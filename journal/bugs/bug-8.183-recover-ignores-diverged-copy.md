# 8.183: `recover` chose a later term that lacked acknowledged writes

- **Found by** a model testing the fix of 8.132.
- **Symptom.** 3 of 5 voters were set back with their watermarks (1.16), and the range needed `recover`. It restored 12,000 of 12,005 descriptors, although 3 running peers had all of them in quarantine. Its plan did not say so.
- **Cause.** The logs of one group were ordered by (term, index). A later term proves nothing once the group has lost committed entries.
- **Fix.** A survey reply says which quarantined copies have diverged. Such a log is chosen if the later one has no later command or issue time. If each may have writes that the other lacks, `recover` refuses, and needs `--keep`.
- **Wrong guess.** That the recorded origin would suffice. In the simulator, the 2 members with 5 more writes recorded nothing: their replies made each new leader quarantine itself first.
  So a log has also diverged if the later one is shorter than its acknowledged index, or if its last command is acknowledged, and later in index and issue time than the other's.
- **Cost.** One flag in each report. A diverged copy is never deleted, so a much later `recover` of the same group needs `--keep` too. So does one whose later log has only an eviction or a snapshot since the logs parted.
- **Limits** (part of 1.16, from reading the code). Without a recorded origin, a later log that had outgrown the lost writes with its own looked like any leader's, and won.
  [A comparison of request records](bug-1.16-memory-snapshot.md) now finds most such logs. If only one peer has both copies, `--keep` chooses the later term.
- **Tests.** `tests/simulation/test_recovery_diverged_copies.py` and `test_later_term_wins_unless_it_may_lack_committed_writes`. On real processes, the same fault then restored 1,005 of 1,005 descriptors.
- **Retest.** On real processes, `--keep` restored either side. No ordinary `recover` asked for it: 3 runs under load whose survivors had different logs, and 60 seeds of `test_recovery_random_logs.py`.
