# 7.2: the random workloads lacked updates, cancellations and counts

- **Found by** a model that compared the known bugs with the checks.
- **Symptom.** 10,000 seeds and the fault campaigns had passed with 2.1 and 2.3 present.
- **Cause.** The simulator judged each descriptor alone, so an emptied source was legal, and it let any repeat delete. The recorder sent no deletion by source. Neither cancelled or counted.
- **Fix.** Both have an `updates.py`, and check that a source keeps a descriptor, that a repeat or a cancelled write undoes nothing, and that a count is within its bounds.
  It runs in random seeds and in `record`. Scripted fault tests keep their workloads.
- **Cost.** A seed gives another run than before. The history format is now 4.
- **Tests.** `tests/simulation/test_update_workload.py` removes each protection, and expects a violation. `tests/faults/test_updates.py` has faulty histories.
