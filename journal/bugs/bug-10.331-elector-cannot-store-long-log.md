# 10.331: after a power cut, a voter with a small disk cannot store its leader's log (open)

- **Found by** a simulation test, when other changes moved the times of its checkpoints. It is no regression: the test below also fails on 686dfe63, before the work on speed.
- **Symptom.** A voter with a disk of 19 MB was down while its group wrote, and then all hosts lost power. It installed a snapshot, filled its disk with later entries, and failed again after each reload. It never became ready.
- **Cause.** A restarted leader commits nothing after its checkpoint until the entry of its recovery election commits, and that needs every elector with a copy. So the voter must store the leader's whole log,
  here 16 MB, before it can apply an entry or write a checkpoint. A disk of 256 MiB or more keeps a margin of 64 MiB, which a voter's log of up to 48 MiB fits.
- **Not fixed.** In [a patch](../patches/recovery-commit-index.patch), the winner of a recovery election starts with its stored acknowledged index as its commit index. It changes a commit rule, and no independent tester has tried it.
  It should commit nothing new: those entries were on 3 disks, and a member that had not restarted would have the same index. The test below passes with it, and so did 2,081 new seeds of 7 consensus fuzzers, in which it raised the index 2,178 times. No Promela model has it.
  One simulation test sets up a leader that has applied only its checkpoint, so the patch turns the rule off there.
- **Tried.** The same rule in every election also covers a bare majority that needs the small disk. It changed the set-up of one more test, and the first violation that a mutation test finds.
- **Test.** `test_voter_with_a_small_disk_catches_up_with_a_long_log_after_a_power_cut`, which is expected to fail.
