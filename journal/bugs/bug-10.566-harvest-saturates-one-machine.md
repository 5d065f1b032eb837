# 10.566: a re-harvest saturates 1,000 peers on one machine (open)

- **Found by** the [runs at full size](../harvest-load.md), which list what was tried.
- **Symptom.** Beside a re-harvest of text-like vectors, single writes take 1 s or more.
- **Cause.** The peers and the load generator need more CPU than the machine has.
- **Test.** None: it is a figure of speed on that hardware. [The manual](../../docs/performance.md#the-main-job) has the benchmark.
