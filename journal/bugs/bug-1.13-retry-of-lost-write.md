# After `recover`, a retry of a lost write undoes a later one

**Found by** a model reading the documented limits, and reproduced in the simulator.

**Symptom.** A deletion with a key 55 s ahead was lost in a recovery. The descriptor was registered again, and the retry deleted it. The same happened with a correct key after the voters' clocks stepped back.

**Cause.** The new owner refused only keys from before the recovery's wall time, and lowered that floor for good when it lay in the voters' future.

**Fix.** A key from up to 60 s after the recovery may write only descriptors that have not been written differently since. So may a key that a lowered floor admits, within 2 minutes of the recovery's time.
The original floor applies again once the voters' clocks have passed it. Raising the floor by 60 s was rejected, because it refuses all writes for that long. Admitting keys that look fresh was
rejected too: a retry can arrive just at its issue time.

**What stays open.** Run 1: the recovery's clocks were an hour fast, and a new write arrives with a correct key. Run 2: they were correct, the voters' clocks step back an hour, and a lost write from an hour
before is retried. In both, the leader has the same floor and records, sees its wall clock step back by an hour, and gets the same key. So a rule accepts both or neither.
Run 1 is promised to accept writes, so no rule keeps both promises.

**Failed attempts to refuse both.** Without the limit of 2 minutes, the retry of run 2 was refused. But so was the deletion of a descriptor that had just been registered in run 1, and nothing
but real time reaching the recovery's would end that. It also covers only the writes whose records are not evicted yet. Never lowering the floor covers all, and refused every write in run 1.

**A wrong test.** The first test of run 2 used a key that was an hour old. Since the fix of 2.5 that deletion is refused before it can be lost, so the test failed in its setup, and still counted as an expected failure.
It now uses a correct key and an outage of 5 minutes, and accepts only the failure of its last assertion.

**Cost.** For 60 s after a recovery, a second, different write of one descriptor gets `request_expired`. The leader indexes the keys written in that time.

**Tests.** `tests/simulation/test_lost_write_retries.py`. The case of run 2 is expected to fail.

**Closed.** The floor is never lowered any more. Run 1 is refused instead, because [a grant](../recovery-grants.md#clocks) compares the time of a recovery with the administrator's clock.
