# A peer stayed "receiving a range" in seed 50120

**Found by** the simulator, at 541bfb5.

**Wrong guess.** The message and an aborted handoff suggested a leftover group of a split. But the group owned a range. Its peers had only not applied
their logs, for lack of a leader.

**Cause.** The run wiped 3 of its 5 voters, at 15, 66 and 76 s, before any had a new copy. The other two rightly refused to recover: an acknowledged
write might have been on those three alone. The fault model allowed the third loss, because it took the first peer's copy of another group for a
repair.

**Fix.** The fault model compares the group. With only that change, 541bfb5 skips the third loss and passes the seed. Peers are unchanged.

**Test.** `test_lost_disk_counts_while_its_peer_has_only_the_copy_of_another_group`.
