# A split gave a range to `--no-vote` peers

**Found by** a model testing rebalancing: switching those peers off stopped half of the ring.

**Cause.** The range count, splits and donations counted them as possible voters.

**Fix.** The ring grows only to one range for each 5 willing peers, and a split needs 5 willing founders. Groups donate willing learners to those that
lack them, and otherwise give unwilling ones away first. Founders must also sync a new entry just before a split, as promoted learners do.

**One host with 3 founders.** A split chose its founders only among the learners, so a host that had 3 of 5 could stop the new range. The leader now first
exchanges voters and learners, if both groups can then lose any host, institution or region. It does so only as part of a split: at other times, the exchange
could put 2 voters at one institution for nothing. Refusing such splits was rejected, because the ring would stop growing.

**Cost.** A ring of mostly `--no-vote` peers has fewer, larger ranges. Some splits take a few more changes of voters.

**Test.** `tests/simulation/test_repair.py`.
