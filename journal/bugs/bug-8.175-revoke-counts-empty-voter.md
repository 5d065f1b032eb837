# 8.175: `revoke --peer` counted a voter that had just lost its disk

- **Found by** a model testing the operator's tools, which suspected it. Another reproduced it on 4 real peers.
- **Symptom.** Seconds after one of 4 voters restarted on an empty directory, the revocation of another succeeded, and left 2 copies.
- **Cause.** The range's record still listed that voter as healthy, and the [guard's](bug-4.17-revocation-stops-range.md) probe only asked for the peer's name.
- **Fix.** The probe asks whether the peer is a caught-up member of that group. Release 0.4.0 has the same call.
- **Cost.** A voter that is catching up no longer counts. The command asks it three times in 2 s, so that a change of leader causes no refusal.
- **Limit.** An emptied voter that has caught up again counts before it is promoted. It has a copy by then.
- **Not changed.** Revoking a dead voter of a range that already has under 3 running ones still needs `--force`. Its disk may have the last copy of an acknowledged write, and a revocation is permanent.
- **Test.** `test_revocation_counts_no_voter_that_has_just_lost_its_disk`.
- **Tried again** by another model, on 5 real peers. With 2 voters paused, or emptied and still starting, the command refused. It succeeded once both had all 60,000 rows again.
