# 10.142: one read error at a start quarantined an intact copy

- **Found by** an independent tester's script, which fails one read with EIO on 2 of 3 peers.
- **Symptom.** The range stopped until `recover`.
- **Cause.** A file reports EIO as damage. A running member reads it again, but a start quarantined at once.
- **Fix.** The peer reports a failed disk, and tries again every 20 s. Only the third attempt with a readable log and a writable disk quarantines, so that a bad sector still ends in a new copy.
- **Tests.** `test_read_error_at_a_start_quarantines_the_copy_only_if_it_lasts`.
