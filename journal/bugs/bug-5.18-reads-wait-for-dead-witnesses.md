# Reads waited for dead clock witnesses

**Found by** a model testing regions. Ranges with a leader and a majority failed most reads with a timeout of 1 s.

**Cause.** A leased reply was withheld until every witness had timed out. A late witness was replaced by another of the same dead host, and suspected
members were asked too.

**Fix.** Suspected members are skipped, and a replacement comes from another institution first. 150 ms after the first late reading, the reply is
discarded, and the read polls the voters. No reply is used with fewer readings than before.

**Cost.** Witnesses that are that late now cause quorum reads, unless the coordinator itself lags.

**Test.** `tests/unit/coordinator/test_leases.py`.
