# 10.331: after a power cut, a voter with a small disk could not store its leader's log

- **Found by** a simulation test, when other changes moved the times of its checkpoints. It is no regression: the test below also fails on 686dfe63, before the work on speed.
- **Symptom.** A voter with a disk of 19 MB was down while its group wrote, and then all hosts lost power. It installed a snapshot, filled its disk with later entries, and failed again after each reload. It never became ready.
- **Cause.** A restarted leader committed nothing after its checkpoint until the entry of its recovery election had committed, and that needs every elector with a copy. So the voter had to store the leader's whole log,
  here 16 MB, before it could apply an entry or write a checkpoint. A disk of 256 MiB or more keeps a margin of 64 MiB, which a voter's log of up to 48 MiB fits.
- **Fix.** The winner of a recovery election starts with its stored acknowledged index as its commit index. That commits nothing new: a member that had not restarted would have the same index.
  `formal/commits.pml` checks that the index never covers a replaced entry on the disk. 2,081 new seeds of 7 consensus fuzzers passed, in which the rule raised the index 2,178 times.
- **Tried.** The same rule in every election also covers a bare majority that needs the small disk. It changed the set-up of one more test, and the first violation that a mutation test finds.
- **Test.** `test_voter_with_a_small_disk_catches_up_with_a_long_log_after_a_power_cut`.
