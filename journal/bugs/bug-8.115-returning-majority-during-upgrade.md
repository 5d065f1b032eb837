# 8.115: A returning majority with peers of 0.4.0 gave stale answers

- **Found by** a model testing the check of returning majorities.
- **Symptom.** 2 voters of 0.4.0 and an upgraded one were paused during `recover`. As they resumed, all 3 reported acknowledged descriptors as absent.
- **Cause.** Only the reader of a quorum read checked for a missed recovery, and 0.4.0 does not. The upgraded voter answered its polls.
- **Fix.** A voter that has not passed its check refuses the polls of 0.4.0.
- **Second fix.** A leader of 0.4.0, old or newly elected, still served with that voter's support. The voter now ignores all consensus messages of 0.4.0 until it has passed its check,
  or until a majority of the voters has answered it, all of them 0.4.0. Such a majority serves without it anyway. Without that exception, the first upgraded peer could not rejoin while any voter is down.
  On real peers of both releases, the returning majority gave 95 stale answers and acknowledged 95 writes in 20 s before this fix, and none after it.
- **What the first version broke.** `recover` counted the waiting voter for a candidate of 0.4.0, and refused because the group could "still elect" a leader.
- **What stays open.** A returning majority that runs 0.4.0 throughout. It runs no new code, and no message from an upgraded peer reaches it, so no change of this release can affect it.
- **Cost.** A quorum read by 0.4.0 that needs a restarted voter fails until that voter has passed its check. Peers of 0.4.0 do not report their pauses, so they cannot vouch for a restarted or paused voter.
  If a voter is down, the others of 0.4.0 are no majority, and no other upgraded peer has kept running, the range waits for that voter or for `recover`. An example is the first upgrade of a ring while 2 of its group's 5 voters are down.
- **Tests.** `test_a_majority_with_peers_of_the_previous_release_gives_no_stale_answer` and the two after it. The case of 3 peers of 0.4.0 is expected to fail.
- **Attempt to break the second fix.** Real rings of 3 and 5 were upgraded under load, with pauses of 7 s and power cuts at each step. Only the stated cost stopped a range, with 3 voters and one down. A change of voters showed 8.159.
