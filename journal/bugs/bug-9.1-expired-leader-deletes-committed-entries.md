# 9.1: a former leader deleted committed entries when its id expired

**Symptom.** Seed 811176 ended with "a recovery dropped applied entries, although only ['p1'] lost data".

**Wrong guess.** The operator had confirmed p1's restored disk, so the confirmed election was the suspect. A trace of each member's last position cleared it: the best log had won.

**Cause.** p2 led, and committed entry 33 with p1. It restarted, and a step of its wall clock then expired its id. [An expired leader](../memory-snapshots.md) deleted the entries of its term above the commit index.
But a restart forgets that index, so p2 deleted entry 33, and its disk still counted as intact. The seed lost no acknowledged write, but a script does, with 5 voters and no lost disk:
the other two holders are down, the leader restarts and stalls, and the operator truthfully confirms the remaining majority. With two wiped disks, it needs no operator.

The consensus fuzzer had missed it, because its stall changed the id without that deletion. With the deletion, 1 of 300 seeds failed.

**Three more faults** of the same mechanism turned up while reading it. In each, a restored leader's entry at a reused position took the place of an acknowledged one:

- It synced the entry while cut off, and rebooted. The new id deleted nothing, and its log matched the group's by term and index. That replica differed for good.
- With 3 voters and one of them down, it won an election with its longer log. One witness expires no id.
- A follower's contact with the forgotten leader counted toward the 7 s after which it sets its group clock back. It then took the restored leader's entries, once the rounds had caught up.

| Option | Result |
|---|---|
| Delete nothing after a restart | A restart after the resume keeps the reused positions. |
| Mark the shortened disk as lossy | A restart and a stall would count as a lost disk. |
| Keep the led term and the commit index in the watermark | Built first. It fixed the seed and passed 1,800 fuzzer seeds, but costs a watermark write per commit, and fixes none of the other three. |
| Compare entries by content after a reboot | The leader has usually trimmed them, so it needs snapshot transfers. It does not help in an election. |
| **Sync an entry only after a follower has appended it, and drop the others on stepping down** | A reused position reaches no disk and no election, so an expired id deletes nothing. The deletion and its watermark field are gone. |

A group clock that goes back now also restarts the follower's 7 s.

**Cost.** A group on one host needs no witness. Otherwise the leader's fsync starts after the first reply, which matters if the leader's disk is needed for the third copy.
Milliseconds until an entry is on 3 disks, in the consensus harness with equal disks and links, as the median of 50:

| Round trip, fsync | 3 voters, before | After | 5 voters, before and after |
|---|---|---|---|
| 0.5, 1 | 1.5 | 2.5 | 1.5 |
| 0.5, 8 | 8.5 | 13.5 | 8.5 |
| 40, 1 | 41 | 42 | 41 |

So 3 working voters on several hosts pay one fsync, and at most the 5 ms for which a follower delays its reply. A follower that replied at once would remove that, for one more message. It was not built.

**Tests.** `test_leader_that_restarts_and_stalls_keeps_its_acknowledged_write` in the simulator, and three in `tests/unit/raft/core/test_memory_snapshots.py`, each of which failed before.
`SnapshotFuzzer` now lets the restored leader write while cut off, and then restart or reboot.
