# 2.5: a write started after its deadline

- **Found by** a model that reproduced the journal's known limits on real processes.
- **Symptom.** A write in a paused peer's socket revived a deleted descriptor if further bytes followed it. A leader's slow clock extended the deadline by its error.
- **Cause.** The kernel reports the age of a connection's last byte only. The leader compared the entry peer's deadline with its own clock.
- **Fix.** If input follows a write, its deadline counts from before the event loop's last stall, or from when reading paused. The leader uses the later of its own and its voters' time,
  the entry peer the earlier, and the entry peer remembers a group whose reply came from a slower clock. A write whose key is older than its timeout undoes no request with a later key.
- **Failed fix.** The first version measured the offset in a refusal against the raw clock, but added it to the corrected one. With two fast clocks no write then started.
- **Not built.** Reading the leader's clock before each write would be exact, and double each write's round trips.
- **Second fix.** Three gaps remained, each shown in the simulator. The first was also shown on real peers, after 120,000 rows.
  - The comparison of keys covered 16,384 rows. The leader now scans the other records in slices, if any has a later key.
  - A write that was older than a span of evicted records, but not in it, passed. It now gets `request_expired`.
  - Voters whose clocks had just fallen behind extended the deadline by their whole error. Such a deadline is further away than the request's timeout, so the leader refuses it, and an entry peer that still waits retries with the offset.
- **Failed attempt.** Comparing the keys of every write would stop one that is held for less than its timeout. But concurrent writes arrive out of key order too:
  with 8 clients on one descriptor, one clock and no fault, 241 of 800 registrations got `request_expired`, against none. Any lower age limit refuses slow concurrent writes, which was bug 8.39.
  Acknowledging such a write without applying it would lose the later write of a client with a slow clock.
- **Remainder.** So a request that a proxy holds for less than its timeout is applied: the peers receive the same bytes at the same time as for a new write from a slow clock.
  And an attempt that the network delays by about the voters' clock error, within 0.5 s and its timeout, looks punctual. Both have a test that is expected to fail.
  The leader gets the same message, at the same reading of its clock, from an entry peer whose clock is as slow as the voters' and whose attempt is not delayed. A clock of the leader that has always been slow shows no step,
  so only a round trip before each write tells the two apart.
  In both, the late write had an unknown outcome, and cancelling its key stops it. Stalls and clock errors of up to about 0.5 s go unnoticed.
- **Cost.** A timer wakes each peer 4 times a second. A client whose clock is behind by more than its timeout gets `request_expired` for descriptors that others have just written. `WriteReply` has one more field.
  Scans run one at a time. A write with a scan took 0.1 s after 120,000 rows, and the scan alone up to 2 s at the records' limits. 400 connections whose keys were older than 40,000 rows
  of their own publisher completed 531 writes instead of 16,596, and 116 got 429; another publisher's median stayed at 0.17 s.
- **Tests.** `tests/unit/http/test_late_requests.py`, `tests/simulation/test_late_writes.py`, `tests/unit/replica/test_issue_times.py`.

**Closed as semantics.** A write that never completed is concurrent with later ones. The two expected failures became tests, ending in `unless_cancelled`, of the effect and its remedy.
