# One oracle

**Problem.** The benchmark, the fault tests and the simulator each had rules for reads, and there were four
brute-force searches. Every query option would have been added to each, and they had already diverged.

| Rule | Had it | Lacked it |
|---|---|---|
| A write that was read has taken effect, so its duplicate cannot undo a later write | simulator | fault tests, benchmark |
| Distances are equal bit for bit | simulator, fault tests | benchmark (1e-12) |
| Ties are broken by id | simulator, fault tests | benchmark |
| A deletion's result reflects only writes that started before its first acknowledgement | fault tests | simulator |
| A written row is listed with its vector | simulator, fault tests | benchmark |

`topicring.oracle` has all of them. The benchmark still does not know the ids of loaded rows, so it cannot check
their ties.

One record format for all three was rejected without a trial: the simulator must raise at the faulty reply, with
the state intact, and at 50M rows a history holds digests, not rows. So each keeps a translator, and its self-tests.

The box tree's margin was absolute, and valid only near the unit cube. It is now relative to the norms, with an
absolute term for underflow, and is tested from 1e-44 to 1e15.
