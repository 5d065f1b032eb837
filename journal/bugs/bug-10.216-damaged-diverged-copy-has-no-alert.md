# 10.216: a diverged copy with a damaged segment raises no alert (open)

- **Found by** an independent tester of 10.150. A 12 s old memory snapshot led beside two lagging voters. The last holder of two acknowledged writes then restarted with one flipped bit.
- **Symptom.** It quarantined its copy and joined again. The rows were missing, and no peer warned. Without the damage, it stops the range.
- **Cause,** by reading. A copy that is corrupt at the start is quarantined before it hears a leader, so it is never marked as diverged. The owner's later term then counts as including it, also for the cleaner.
- **Not tried.** Comparing the digest at the copy's acknowledged index with the owner's log.
- **Also found.** After any recovery, a copy with a corrupt log header raises `lost_writes` and blocks `leave`, although the ring has its writes. That is the conservative rule of 10.150.
- **Test.** `test_damaged_holder_of_a_forgotten_write_raises_an_alert`, which is expected to fail.
