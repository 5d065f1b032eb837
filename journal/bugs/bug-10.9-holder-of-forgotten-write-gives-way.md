# 10.9: the holder of a forgotten write gave up its copy, and the range went on without it

- **Found by** a review of [1.16](bug-1.16-memory-snapshot.md). It takes more than the fault model allows: a young snapshot, and silent holders.
- **Symptom.** When a holder returned, it quarantined its copy. The range kept answering without the write, and only that peer's log said so.
- **Cause.** A follower gave way to any later term that reached as far as its committed entries.
- **Fix.** [The leader gives way](../log-digests.md#who-gives-way), whatever it has acknowledged since. All copies are kept, and `recover` asks for `--keep` if both sides have writes.
- **Cost.** That range now needs an operator.
- **Limits.** A leader compares only entries that it has in memory, about 8 MiB for a silent member, and only those that the holder knows as committed. A holder that has been replaced is not asked.
- **Tests.** `test_holder_of_a_forgotten_write_stops_the_later_term_and_keeps_its_log`, `tests/simulation/test_recovery_diverged_copies.py`.
