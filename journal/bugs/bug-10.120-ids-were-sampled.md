# 10.120: the leader recomputed only 16 ids of a write

**Found by** a model that compared the manual with the code.

**Symptom.** In the simulator, a batch of 40 rows in which one had the id of another publisher's row was accepted.

**Cause.** The sample saved CPU, on the argument that a bug garbles many rows. The manual promised more.

**Fix.** The leader recomputes every id before the append. Nothing is checked on apply, where members must agree.

**Cost.** By itself, on a shared machine, the check takes 1.1 to 1.4 µs a row with 16 dimensions and 2.8 µs with 384, against 0.1 before. A load of 380,000 rows of 16 dimensions
through a follower of 5 real peers took 38.6 µs of CPU a row (35.2 to 41.5), against 36.6 (34.6 to 42.3) with the sample: medians of 5 alternating runs, which overlap.

**Test.** `test_id_of_another_publisher_is_refused_at_every_index_of_a_batch`.
