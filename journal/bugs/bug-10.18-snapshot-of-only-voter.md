# 10.18: a memory snapshot of a group's only voter is not detected (open)

- **Found by** checking each way to found a group for [10.10](bug-10.10-snapshots-that-stay-undetected.md). `recover` founds a group of one voter, and then admits others.
- **Symptom.** A snapshot from that time confirms reads without the later writes, while the later voters are out of reach.
- **Cause.** In its own log it is a quorum, so it compares its clock with nobody.
- **No rule can tell.** A recovered voter that no peer joins, and one that resumes out of reach from a snapshot of that time, have the same memory and get no message. It is the case in which all voters of a group are rolled back together.
- **Tried.** An only voter that answers no read. That refuses both runs, and `test_three_peers_that_lose_two_serve_reads_and_then_writes` failed: the last surviving peer could not be read or exported. That is worse than the bug, so it was not kept.
- **Not built.** An entry peer that knows a later configuration could refuse that voter's replies. That would protect the clients of other peers, and add a field to each reply.
- **Where the hypervisor [counts restores](../vm-generation.md),** the voter waits for an operator, as after a reboot.
- **Test,** expected to fail: `test_snapshot_of_the_only_voter_confirms_no_read_after_others_have_joined`.
