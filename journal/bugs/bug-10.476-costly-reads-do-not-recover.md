# 10.476: batches and facets do not recover from an overload (open)

- **Found by** [the overload matrix](../overload-matrix.md): `cpu --kinds query_batch facets`, and `disk --kinds facets`.
- **Symptom.** At 3 times the capacity, batches got 0 to 12% of it, and facets 4 to 29%. A client at 40% still got 429 for them 18 s after the burst had ended. Plain queries and single writes were served meanwhile, more slowly.
- **Cause.** Not diagnosed. The errors are "the ranges did not finish this query in time" and "most ranges lack CPU". Costly reads wait while the loop lags, and a CPU quota makes it lag whenever it is used up, so their work probably expires half done.
- **Test.** None but the benchmark.
