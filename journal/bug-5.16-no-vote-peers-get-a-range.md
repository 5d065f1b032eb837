# A split gave a range to `--no-vote` peers

**Found by** a model testing rebalancing: switching those peers off stopped half of the ring.

**Cause.** The range count, splits and donations counted them as possible voters.

**Fix.** The ring grows only to one range for each 5 willing peers, and a split needs 5 willing founders. Groups donate willing learners to those that
lack them, and otherwise give unwilling ones away first. Founders must also sync a new entry just before a split, as promoted learners do.

**Limit.** A machine that holds 3 of a group's only 5 learners can still fail just after they have become voters. A ring of mostly `--no-vote` peers
has fewer, larger ranges.

**Test.** `tests/simulation/test_repair.py`.

**Open.** `test_new_range_survives_the_loss_of_a_host_after_a_split` passes with 2 founders on the host, and is an expected failure with 3.
