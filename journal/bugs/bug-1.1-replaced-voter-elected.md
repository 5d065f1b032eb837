# 1.1: two empty disks elected a replaced voter

- **Found by** a model that reproduced the journal's known limits on real processes.
- **Symptom.** D had replaced voter C of 3. A and B lost their disks, C returned, and D was paused. C served deleted descriptors, and its new writes were later dropped.
- **Cause.** A recovery election allowed 2 electors without a copy, whatever the number of slots. Of 3 slots, those 2 are a majority, which can have changed the voters.
  Only the wait of 10 s stood in the way.
- **Fix.** `has_log_evidence`: each majority of each voter set needs an elector that vouches for the log, by its copy or by its configured id's watermark.
  A watermark that is ahead never vouches, not even for a new ring. Otherwise `status` asks for `recover`, which keeps the remaining copy.
- **Wrong guess.** In a joint configuration it seemed enough that the other electors form no quorum of *both* sets. The new set alone commits the next entry;
  `WITHOUT_EACH_SET` in `formal/evidence.pml` shows it.
- **Cost.** 3 voters that lose 2 disks need `recover`, unless one of the two hosts has kept a watermark that is not ahead of the third copy. A vote has one more field.
  Voters of 0.4.0 send no watermark, and as candidates still use the old rule.
- **Tests.** `tests/simulation/test_election_evidence.py`, `test_lost_majorities.py`, and `test_two_lost_disks_of_three_need_a_watermark_that_vouches_for_the_third`.
