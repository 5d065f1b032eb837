# 10.229: small rows fill one range while the ring has room (open)

- **Found by** an independent tester's script, on 15 real peers of 0.6.0. It still fails.
- **Symptom.** One topic had rows of 8 KB, and the others had no metadata. Registrations got `insufficient_storage` with ranges of 9,000, 48,000 and 321,000 rows.
- **Cause.** `measure_sizes` balances bytes, and `CapacityModel` converts memory at the ring's mean cost of a byte. Long metadata is on the disk, so each row takes about the same memory.
- **Fix.** None yet. Measure a range by the larger of its shares of memory and of disk, from its own record.
- **Test.** `test_range_that_fills_its_memory_shifts_rows_to_a_neighbour_with_equal_bytes`, an expected failure. It passes if the balancer compares rows.
