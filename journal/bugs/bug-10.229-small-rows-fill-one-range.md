# 10.229: small rows fill one range while the ring has room

- **Found by** an independent tester's script, on 15 real peers of 0.6.0.
- **Symptom.** One topic had rows of 8 KB, and the others had no metadata. Registrations got `insufficient_storage` with ranges of 9,000, 48,000 and 321,000 rows.
- **Cause.** `measure_sizes` balances bytes, and `CapacityModel` converts memory at the ring's mean cost of a byte. Long metadata is on the disk, so each row takes about the same memory.
- **Fix.** A range's size is the larger of its uses of its voters' memory and disk, at the cost of its own rows. A cut is limited by both its rows and its bytes, and the target is asked for room for the
  sampled bytes of the edge. `status` shows the capacity for a range's own rows. Bytes alone still count while a peer runs release 0.6.
- **Measured.** The script stored 535,000 rows without a refusal, in ranges of 141,000, 191,000 and 194,000.
- **Tests.** `tests/unit/balancing/test_uneven_load.py`.
