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

**Without room for both copies,** a member used to catch up anyway. It now ends its membership before that write, and quarantines its replica by a rename.
A removed member does the same instead of writing a second copy. On real processes, a removed peer with 1.5 times its size as `--max-disk` kept its copy through a power cut, and `recover` restored all 14,000 rows.
A member that catches up on a real, full disk showed [8.162](bug-8.162-member-without-room-blocks-recover.md).

**Rejected.** Checking before the log opens: the peer's own group may come back only later. Always quarantining the replica and joining as new: its group may need this vote.
Holding the write until there is room: the member syncs nothing either way, and its copy would be hidden from the survey.

**Cost.** Each distinct log is replayed in each survey, on its own peer. A removed peer joins up to 4 s later while an owner is down.
A member that missed a handoff syncs nothing for as long, plus the time to write the copy, which delays the writes of a group that needs its disk.
One without room stays out of its group until those keys have an owner again, so a group of 3 refuses writes meanwhile.

**Tests.** `test_an_older_member_restores_the_keys_that_its_group_gave_away`, `tests/simulation/test_retained_copies.py` and `tests/simulation/test_retention_durability.py`.
