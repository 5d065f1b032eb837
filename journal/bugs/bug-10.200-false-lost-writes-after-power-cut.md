# 10.200: a false `lost_writes` alert after a power cut

- **Found by** an independent tester's script. A leader and a follower had one unacknowledged entry at a power cut, and returned after their removal.
- **Symptom.** Both advised `recover --restore` of the serving group itself, which drops every write since the cut.
- **Cause.** `Restoration.includes` counted any command after a fork as a possible loss. A member that is still listed truncates the same tail, by the first rule of `is_fork_newer`.
- **Fix.** If only the serving log knows the fork's index as acknowledged, only the copy's acknowledged prefix must be in that log.
- **Rejected.** Treating every such fork as included, as the report suggested. Old disks can elect a leader at an index above a copy's acknowledged one, from entries of an earlier term. That copy has real lost writes.
- **Limit.** After a false statement about a disk, a copy whose only extra entry was acknowledged, but not yet stored as acknowledged, now raises no alert. It stays in quarantine.
- **Tests.** `test_unacknowledged_entry_from_before_a_power_cut_is_no_lost_write`, and `tests/unit/recovery/test_forked_copies.py`.
