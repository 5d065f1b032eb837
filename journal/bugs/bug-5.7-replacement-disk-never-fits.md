# A range did not fit an empty disk of the same size

**Found by** a model testing replication, with compressible rows that used a tenth of each disk.

**Cause.** A member needed its compressed files plus the uncompressed range. A joiner needed the uncompressed range twice.

**Fix.** The leader publishes its stored bytes, and both use the members' rule. A copy needs only a quarter of the margins, so a range that refuses
writes can still be copied. Members now also keep the joiner's 32 MiB of memory. Tightening the write rule instead would have left existing ranges
without repair.

**Cost.** A range near a memory limit refuses registrations 32 MiB earlier. Records have one more field.

**Test.** `tests/simulation/test_capacity.py`.
