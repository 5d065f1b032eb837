# 1.3: old disks form a second group

- **Found by** the design of recovery elections; a model testing replication showed it on real processes.
- **Symptom.** The founders of a group that has since grown return on old disks, elect a leader, answer from old data and take writes.
- **Cause.** A recovery election cannot ask members that its log does not list.
- **Fixed where the peers can tell.**
  - Old disks whose watermarks survive, or one old disk with empty ones, [elect nobody](bug-1.1-replaced-voter-elected.md).
  - A candidate that has a range record of its group with a later configuration holds no recovery election (`has_published_configuration`). Any running peer of the ring can supply that record.
  - The wait of 10 s was skipped after a reboot of the group's only host, although the group may have grown to other hosts. It now always applies.
- **Open.** These two runs give the founders the same disks, no watermarks and no messages:
  1. A, B and C are the whole ring. Their power fails at time t, and they restart.
  2. Their disks are copied at time t. D and E join, and writes are acknowledged. A, B and C reboot on the copies, while no other peer is reachable.

  The promises require service in the first run, so the founders serve in the second too. Only a confirmation by an operator after every power cut would prevent that.
  The same holds for one founder with the first state of a new ring, if the others have neither disks nor watermarks.
- **Cost.** A ring of 3 peers on one host serves 10 s later after a reboot.
- **Tests.** `test_no_recovery_from_a_log_that_ends_before_a_range_record`, `test_range_record_of_another_peer_prevents_a_second_group`,
  `test_small_group_waits_for_a_newer_log_before_it_recovers`. Expected to fail: the last two of `tests/unit/raft/core/test_forks.py`.
- **Closed after 0.5.0.** A group of 3 now waits for that confirmation, and a ring's first state has no exemption: see [confirmed elections](../confirmed-elections.md). Both tests pass.
