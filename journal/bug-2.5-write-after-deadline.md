# 2.5: a write started after its deadline

- **Found by** a model that reproduced the journal's known limits on real processes.
- **Symptom.** A write in a paused peer's socket revived a deleted descriptor if further bytes followed it. A leader's slow clock extended the deadline by its error.
- **Cause.** The kernel reports the age of a connection's last byte only. The leader compared the entry peer's deadline with its own clock.
- **Fix.** If input follows a write, its deadline counts from before the event loop's last stall, or from when reading paused. The leader uses the later of its own and its voters' time,
  the entry peer the earlier, and the entry peer remembers a group whose reply came from a slower clock. A write whose key is older than its timeout undoes no request with a later key.
- **Failed fix.** The first version measured the offset in a refusal against the raw clock, but added it to the corrected one. With two fast clocks no write then started.
- **Not built.** Reading the leader's clock before each write would be exact, and double each write's round trips.
- **Remainder.** A request that a proxy holds for less than its timeout looks like one from a slow clock. If most of a group's clocks step back, an entry peer learns that only from its next reply.
  Both have a test that is expected to fail. Stalls and clock errors of up to about 0.5 s go unnoticed.
- **Cost.** A timer wakes each peer 4 times a second. A client whose clock is behind by more than its timeout gets `request_expired` for descriptors that others have just written. `WriteReply` has one more field.
- **Tests.** `tests/unit/http/test_late_requests.py`, `tests/simulation/test_late_writes.py`.
