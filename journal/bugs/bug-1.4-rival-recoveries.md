# A returning peer's recovery reverts a healthy range

**Found by** a model testing the operator's tools on real processes.

**Symptom.** Two survivors each ran `recover` while the other was down. One got 4 new peers and 2,000 writes. When the other started, the range fell from 2,100 descriptors to 100.

**Cause.** Of two fences that did not know each other, the higher random generation won.

**Fix.** Rival fences stop every owner of the keys that either assigned. A further recovery that knows both then chooses for each key: a copy without a write since its
takeover ranks as the copy that it was made from, one with writes wins, and between two with writes only `recover --keep` decides. Peers run it by themselves only if they reached each side's owner.

Rejected by reasoning: letting the side with writes keep serving, because its members disagree on that while they replay their logs; and inferring writes from the deduplication records, which depends on wall clocks.
A first design took a conflict for settled once the settling fence existed. A crash before its takeover would then have let the generations decide after all, so a settlement counts only for keys of which it left a copy.

**Cost.** The healthy side stops for about 15 s, and is founded again from one copy. Fences and the snapshot header have new fields, which 0.4.0 ignores. Two fences of 0.4.0 keep the old rule, since stored ones are already settled.

**Tests.** `tests/simulation/test_rival_recoveries.py`. The tests that expected the highest generation to win now expect the rows of both sides.
