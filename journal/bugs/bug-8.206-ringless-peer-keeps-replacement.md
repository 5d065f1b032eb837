# 8.206: a peer without a ring kept a replaced ring excluded for good

- **Found by** a model testing [the fix of 8.171](bug-8.171-empty-peer-joins-replaced-ring.md) on 8 real peers.
- **Symptom.** `bootstrap --replace-ring` ran by mistake during an outage. One of the old ring's 5 peers was emptied, as its status advised.
  The new ring was then stopped, and all 5 were stopped and started, as the manual says. The ring was excluded again at once, and listed none of its 50 rows.
  A founder of a command that had not created its group did the same when it was restarted with `--join` to the old ring.
- **Cause.** A peer with a replica forgot the replacement of its ring at a start, but one without a ring kept it, and told the others again.
- **Fix.** Only a peer of another ring keeps the replaced ids across a restart. The status also names the way back, since its only advice was to empty every copy.
- **Cost.** A restarted peer without a ring knows no more than an empty one, so it can adopt the replaced ring again from a host that has had no contact with the new one.
- **Kept.** Running founders of an interrupted command still announce the replacement, which the administrator has declared. They forget it when all of them are stopped and started again.
- **Test.** `test_ring_that_was_replaced_by_mistake_serves_again_after_a_restart`.
- **Attempt to break it.** A model testing restores replaced a recovered ring of 5 real peers. Two were emptied, and reached it before and after its exclusion.
  After all 5 were stopped and started, each listed the 3,000 rows, and the new ring kept its own. An emptied peer that has joined the new ring belongs to that ring:
  it excludes the old one again, which otherwise waits for it as a missing voter (1.11). Emptying it once more restored the old ring.
