# 10.430: on a full host, entry peers admit more queries than the readers can answer (improved, still open)

- **Found by** the runs of 1,000 peers on one machine, which missed 60 to 97% of their queries.
- **Cause.** A peer shed and stopped hedging only by its own loop lag, which a mostly idle process does not have on a full host.
- **Fix.** An entry peer also sheds by the wait of its calls to ranges that report lag. [The journal](../saturation.md) has the designs and figures.
- **Open.** At 3 times the peak rate, 1,000 peers answer about 40% of the peak rate in time, instead of 19 to 26%. The aim is 80%.
- **Test.** `tests/unit/coordinator/test_range_lag.py` covers the fix. The rest has none, because it needs the scheduler of a full host: `benchmarks/one_machine.sh overload` shows it.
