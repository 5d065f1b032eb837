# A peer of 0.4.0 rejoins an upgraded group

**Found by** a model testing upgrades on real processes.

**Symptom.** A voter lost its disk, and was reinstalled with 0.4.0. It copied a state whose deduplication records it could not match, and then applied a duplicate that the others ignored.

**Cause.** A group's version is the lowest of its members', and it could fall: by the readmission of a listed peer, by a changed peer under the same id, and by a recovery election. A handoff also ignored the versions of the target's absent members.

**Fix.** The version never falls. Members ignore the log messages of an older peer, and give it no snapshot; the leader does not admit it. A handoff counts absent members. Among equal copies, `recover` founds the group on the oldest release, so that all survivors can rejoin.

**Cost.** A recovery election that needs such a peer's vote waits for its upgrade, or for `recover`.

**Tests.** `tests/simulation/test_older_release.py`.
