# 10.477: an overload of bulk writes wastes CPU, and makes outcomes unknown (open)

- **Found by** [the overload matrix](../overload-matrix.md): `cpu --kinds default_bulk long_rows source_deletion`.
- **Symptom.** With 10 clients at 3 times the capacity, completed calls were 38 to 65% of it, and 2 to 40% of the calls ended with `outcome_unknown`. Another publisher at 40% waited up to a minute, and needed up to 18 s to recover. Deletions by source completed 5% in one run. The worst runs shared their cores with other rings.
- **Cause.** Not diagnosed. The unknown outcomes are calls to the leader that timed out. An entry peer decodes a batch, and the leader receives it, before the leader can refuse it.
- **Test.** None but the benchmark.
