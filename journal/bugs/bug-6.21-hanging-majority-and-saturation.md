# 3 hanging disks of 5 were not named, and saturated hosts might lose voters

**Found by** a model reading the [journal of health](../health.md).

## Hanging disks: fixed

**Cause.** A leader times each sync from the moment at which a majority has synced, and blames only a minority. With 3 hanging disks, writes
failed and no peer reported `slow_disk`.

**Fix.** Each peer watches its own log write. After 10 to 20 s it logs a warning, and shows it in its status and as the fault `slow_disk`.
This changes no verdict, lease or vote, and only the peer itself reports it. It costs at most one timer in 10 s, and none without writes.

**Test.** `test_each_of_a_majority_of_hanging_disks_is_named_by_its_peer`, in the simulator.

## Saturation: not reproduced

- 14 real peers shared one core for 150 s, under writes and 2,500 queries a second, of which they refused 48%. The voters were the same
  in all 50 samples. That is one run.
- In the simulator, a late voter keeps its vote for twice the limit while all hosts are saturated, and loses it if they are not:
  `test_late_voters_stay_however_long_all_hosts_are_saturated`.
- Two simulated voters with 0.5% of a core, beside peers with 2%, did lose their votes. The guess was late appends, but they had been silent for
  5 s, which no leader can tell from a crash.

The run with 882 peers on 14 hosts was not repeated.

A second attempt pinned 4 of 12 real peers to one core and 8 to another, under writes for 150 s. With 40 busy loops on the first core, and
on both, the voters were the same in all 51 samples, and no write failed. Each is one run.

**[Fixed later](../write-congestion.md#known-issues).** A voter that was late for 60 s was replaced if the leader's host had spare CPU, even if its own was only saturated.

**A failed attempt.** A member reported a lack of spare CPU as lag, and a late voter with that report never counted as failed. That test passed, and so did the other
tests of health. But a voter that is neither healthy nor failed reserves a learner. In a simulated group of 6, another voter's `leave` had not ended after 300 s,
and took 43 s without the change. In a group of 8, two late voters kept their votes beside 3 timely learners. After a third voter's crash, the two writes
that followed the first took 0.3 and 0.5 s instead of 5 ms. The change was dropped: a host can stay saturated indefinitely.
