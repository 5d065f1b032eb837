# 10.6: a restored voter drew the same new id twice

- **Found by** an independent tester's script. The pause for the snapshot had already changed the voter's id.
- **Symptom.** The voter noticed its resume, took the id of its forgotten self, and elected a leader with two lagging voters. All five lost acknowledged writes.
- **Cause.** Ids came from a generator whose state is in the snapshot. The simulator's second process has a generator of its own, so it could not show that.
- **Fix.** Every draw of over 32 bits hashes fresh bytes from the kernel with both clocks in nanoseconds, because the kernel's state may be restored too. That covers every kind of id, with no change to a caller.
  The check of [10.8](bug-10.8-snapshot-before-first-leader.md) is a second defence.
- **Test.** `test_restored_process_draws_another_id`.
