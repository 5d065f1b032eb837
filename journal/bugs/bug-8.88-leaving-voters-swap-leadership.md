# 8.88: two leaving voters passed the leadership back and forth

- **Found by** a model testing the fix of 8.54.
- **Symptom.** The last 2 voters without `--no-vote` ran `leave` 0.1 s apart, and both timed out.
- **Cause.** Each new leader received its own leave request first, and transferred to the other before learning that it was leaving too.
- **Fix.** A leaving leader waits as a `--no-vote` leader does: until it has led for 2 s.
- **Cost.** `leave` on a newly elected leader takes up to 2 s longer.
- **Test.** `test_last_willing_voters_can_leave_together`.
- **Tried again** on real peers: the last 3 such voters left within 2.1 s of each other, and one was paused for 3 s. All had left after 6.3 s.
