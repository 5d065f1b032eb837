# 8.81: after a restart, `status` and `revoke` used the last checkpoint's members

- **Found by** a model testing trust.
- **Symptom.** With only one peer back, `status` named departed peers as voters, and `revoke` accepted 3 of the 5 real ones without `--force`.
- **Cause.** A range record describes the applied state, and a restarted member applies nothing beyond its checkpoint until a leader commits.
- **Fix.** `revoke` refuses while any record has no leader. For its own leaderless group, a peer displays the last configuration in its log.
- **Cost.** A revocation of peers can be refused during an election.
- **Test.** `tests/simulation/test_members_after_restart.py`.
- **Open.** Peers of other groups still display the checkpoint's members, and all display its descriptor count. An expected failure shows the first.
  Gossiping the logged configuration was rejected: it may be uncommitted, and its index would then outrank the true record in every map.
- **Failed attempt.** A leaderless member gossiped its logged configuration if its stored acknowledged index covered it. That passed the first expected failure, but not a second,
  in which the only returned member had stopped before the change. No running peer then knows the current voters, so no complete fix exists.
  The attempt was dropped: for a display, it would pair new members with a checkpoint's old interval in the records that routing and the fork check use. `status` now says "last known voters".
