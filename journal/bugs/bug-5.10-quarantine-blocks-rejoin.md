# Quarantined copies keep survivors from rejoining

**Found by** a model testing the operator's tools on real processes.

**Symptom.** On peers that used a third of `--max-disk`, no survivor could rejoin after `recover`, and writes got 503.

**Cause.** The quarantined copy took the space for the new one, and nothing freed it.

**Fix.** A peer that lacks space deletes a quarantined copy whose log is a prefix of the one that a recovery restored, once 2 peers have one that is as good. Survivors count only on those ordered above them, so they cannot all delete at once. A corrupt copy goes once every range has 3 voters. Any other may hold the only copy of a write, so a warning names it.

**Cost.** The second of only two survivors with such a disk waits for a third peer.

**Tests.** The last three of `tests/simulation/test_recovery_copies.py`.
