# `recover` ignores an older survivor

**Found by** a model testing the operator's tools on real processes.

**Symptom.** A peer had stopped before its range split. With it and one current member running, the other half restarted empty.

**Cause.** The survey inspected only the most advanced member of each group.

**Fix.** It inspects every distinct log of a dead group. An older log ranks below the group's better ones even if it is longer, and supplies the keys that they lack.

Not changed: if the old peer's own group is live, it catches up at its start, and has no such copy by the time of the survey.

**Cost.** Each distinct log is replayed in each survey, on its own peer.

**Tests.** `test_an_older_member_restores_the_keys_that_its_group_gave_away`.
