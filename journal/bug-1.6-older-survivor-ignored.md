# `recover` ignores an older survivor

**Found by** a model testing the operator's tools on real processes.

**Symptom.** A peer had stopped before its range split. With it and one current member running, the other half restarted empty.

**Cause.** The survey inspected only the most advanced member of each group.

**Fix.** It inspects every distinct log of a dead group. An older log ranks below the group's better ones even if it is longer, and supplies the keys that they lack.

That fix missed an old peer whose own group is live: it caught up or was removed before any survey, and so dropped the keys.
A member now captures its replica in memory whenever it is out of contact. When it has caught up, is removed or is surveyed, it asks the owners of the keys that it has lost.
Unless they commit an entry, it quarantines the capture, which `recover` then uses. It deletes that copy once they do.

A peer that stopped between catching up and that check still lost the capture. So the log write or snapshot that drops the keys now waits for the check and for the copy.
This part was tested only in the simulator.

**Failed first.** A capture at every change of leader made members check owners, and keep copies, during plain balancing.

**Rejected.** Checking before the log opens: the peer's own group may come back only later. Quarantining the replica and joining as new: its group may need this vote.

**Cost.** Each distinct log is replayed in each survey, on its own peer. A removed peer joins up to 4 s later while an owner is down, plus the time to write the copy.
A member that missed a handoff syncs nothing for as long, which delays the writes of a group that needs its disk.

**Open.** A member without room for both copies still catches up. Holding its write for good would stop a group that needs it, so that was not tried.

**Tests.** `test_an_older_member_restores_the_keys_that_its_group_gave_away`, `tests/simulation/test_retained_copies.py`, and `tests/simulation/test_retention_durability.py`, whose last test is expected to fail.
