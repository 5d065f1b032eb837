# 10.126: a ring that was replaced from an early backup kept serving

**Found by** an independent tester's script.

**Symptom.** `bootstrap --replace-ring` ran from a backup that predates the first ring. When the old peers returned and reached the new ones, both rings kept answering and acknowledging writes.

**Cause.** The new ring stopped only the ids in `ring.json`, which that backup lacks.

**Fix.** The id of a replacing ring has the top bit set, which no earlier id has, followed by its founding time. Of two rings that meet, the lower is recorded as replaced, and the existing list spreads that, also to peers of release 0.6. The list still comes first.

A founding time in the hello and the gossip state was rejected: a peer of the new ring that had lost or never received it would look older than the replaced ring, and stop its own. A peer cannot have the id without the time.

**Limits.** If neither ring lists the other and both are replacements, the administrator's clocks decide. A later replacement by release 0.6's command, from a backup that lacks the ring in use, counts as the older ring.

**Test.** `test_ring_from_a_backup_that_predates_the_old_ring_stops_it`.
