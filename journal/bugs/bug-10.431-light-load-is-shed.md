# 10.431: after one stall, an entry peer refuses a light load for as long as the members' hosts are slow

- **Found by** an independent tester's script, in the first hours of the [shedding by the ranges' lag](../saturation.md). Release 0.6.0 does not have it.
- **Symptom.** 5 members ran for 30 of every 100 ms, and stalled once for 0.6 s. A gateway then refused 2 to 20% of 40 queries a second until the run ended, although its answers took under 100 ms.
- **Cause.** Each refusal renewed the 10 s in which a peer may shed. The lag did not come from the load, so no refusal shortened it.
- **Fix.** A refusal renews that window only if the last read took 120 ms or more. In the script, the refusals then ended within about 10 s in 3 of 3 runs, and lasted in 2 of 2 without the fix.
- **Limits.** Slow hosts whose queries take over 120 ms are still taken for an overload. We did not measure the change at saturation, where the mean latency is near that bound, and a slow read reopens the window.
- **Test.** `test_refusals_end_while_the_ranges_lag_but_every_query_is_fast`.
