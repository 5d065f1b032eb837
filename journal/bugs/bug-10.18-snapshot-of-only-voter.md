# 10.18: a memory snapshot of a group's only voter is not detected (open)

- **Found by** checking each way to found a group for [10.10](bug-10.10-snapshots-that-stay-undetected.md). `recover` founds a group of one voter, and then admits others.
- **Symptom.** A snapshot from that time confirms reads without the later writes, while the later voters are out of reach.
- **Cause.** In its own log it is a quorum, so it compares its clock with nobody.
- **Not tried:** letting such a group serve no read until it has 3 voters. A recovery on fewer peers could then not be read.
- **Test,** expected to fail: `test_snapshot_of_the_only_voter_confirms_no_read_after_others_have_joined`.
