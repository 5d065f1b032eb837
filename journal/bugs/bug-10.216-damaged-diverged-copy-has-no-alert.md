# 10.216: a diverged copy with a damaged segment raised no alert

- **Found by** an independent tester of 10.150. A 12 s old memory snapshot led beside two lagging voters. The last holder of two acknowledged writes then restarted with one flipped bit.
- **Symptom.** It quarantined its copy and joined again. The rows were missing, and no peer warned. Without the damage, it stops the range.
- **Cause,** by reading. A copy that is corrupt at the start is quarantined before it hears a leader, so it is never marked as diverged. The owner's later term then counts as including it, also for the cleaner.
- **Fix.** Before a quarantined copy of a serving group counts as included, or is deleted, its last 64 acknowledged requests go to that group's leader (`recovery/divergence.py`). If one has no deduplication record, the copy is marked as diverged.
  The same question showed [a worse path](bug-10.360-removed-holder-deletes-forgotten-write.md).
- **Rejected.** Comparing digests: the leader has them only for its untrimmed entries, and the check runs seconds to hours later. Records stay for at least 2 minutes, and on a quiet range for 4,096 requests.
- **Limits.** Once the records are evicted, nothing differs from a lagging copy. Nor does a copy that has not stored that the write was acknowledged. The first version of the test had only such a write, which an undamaged holder truncates too.
- **Also found.** After any recovery, a copy with a corrupt log header raises `lost_writes` and blocks `leave`, although the ring has its writes. That is the conservative rule of 10.150.
- **Test.** `test_damaged_holder_of_a_forgotten_write_raises_an_alert`.
