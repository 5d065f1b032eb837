# 7.5: simulator workers were replaced to hide a leak

- **Found by** a model reviewing the code.
- **Symptom.** A campaign's worker grew by about 25 MB for each run.
- **Cause.** `Call` had `gc=False`, but refers to its callback and its link. A killed process leaves pending calls, whose cycle the collector could not see.
- **Fix.** The collector tracks `Call`, and workers are no longer replaced.
- **Cost.** A collector header on each call.
- **Test.** `test_cycle_through_a_pending_call_is_collected`.
